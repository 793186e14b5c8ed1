//go:build e2e

package office_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// desk is a browser on an office computer with a camera.
type desk struct {
	*phone
	// pageTimes holds the server's response time for each page that waitForPage has named.
	pageTimes map[string]time.Duration
}

func startDesk(t *testing.T) *desk {
	d := &desk{startPhone(t, "about:blank"), make(map[string]time.Duration)}
	requireNoError(t, chromedp.Do(d.ctx, chromedp.EmulateViewport(1100, 1000)))
	return d
}

func (d *desk) openPage(url string) { d.submitSteps(chromedp.Navigate(url)) }

// runScript runs statements once the page has an element that matches selector, which they know as "element".
func (d *desk) runScript(selector, statements string) {
	d.t.Helper()
	d.waitForValue(fmt.Sprintf(`document.querySelector(%q) && "found"`, selector))
	_, err := d.evaluate(fmt.Sprintf(`{ const element = document.querySelector(%q); %s; }; ""`, selector, statements))
	requireNoError(d.t, err)
}

// clickElement returns at once if the click does not leave the page.
func (d *desk) clickElement(selector string) {
	d.t.Helper()
	d.runScript(selector, `element.click()`)
}

// followElement clicks a link or a form's button, after which no waitForValue sees the present page.
func (d *desk) followElement(selector string) {
	d.t.Helper()
	d.runScript(selector, `if (!element.checkVisibility()) throw "the element is not visible"; window.isUnloading = true; element.click()`)
}

// submitForm fills in the fields that namesAndValues lists, in the form of the button with selector, and clicks that.
func (d *desk) submitForm(selector string, namesAndValues ...string) {
	d.t.Helper()
	for index := 0; index < len(namesAndValues); index += 2 {
		d.runScript(selector, fmt.Sprintf(`element.form.elements.namedItem(%q).value = %q`, namesAndValues[index], namesAndValues[index+1]))
	}
	d.followElement(selector)
}

func (d *desk) chooseFile(selector, path string) {
	d.t.Helper()
	d.runScript(selector, "")
	requireNoError(d.t, chromedp.Do(d.ctx, chromedp.SetUploadFiles(chromedp.CSS(selector), []string{path})))
}

func (d *desk) getText(selector string) string {
	d.t.Helper()
	return d.waitForValue(fmt.Sprintf(`(element => element?.value || element?.innerText)(document.querySelector(%q))`, selector))
}

// waitForPage returns once the page shows expected[0]. It then checks the rest, and saves the page's response time and
// a screenshot, which go test -artifacts keeps.
func (d *desk) waitForPage(name string, expected ...string) string {
	d.t.Helper()
	text := d.waitForValue(fmt.Sprintf(`(text => text.includes(%q) && text)(document.body.innerText.replaceAll("\u00a0", " "))`, expected[0]))
	requireText(d.t, text, expected...)
	milliseconds, err := strconv.Atoi(d.waitForValue(`String(Math.ceil(performance.getEntriesByType("navigation")[0].responseEnd))`))
	requireNoError(d.t, err)
	d.pageTimes[name] = time.Duration(milliseconds) * time.Millisecond
	requireNoError(d.t, os.WriteFile(filepath.Join(d.t.ArtifactDir(), name+".png"), d.takeScreenshot(), 0o600))
	return text
}
