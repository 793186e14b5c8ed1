//go:build e2e

package office_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"image"
	"image/draw"
	"image/png"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"github.com/bilvana/mixledger/internal/wallet/qr"
)

// readingTime is a person's pause before a tap. It is the input under test, and waits for nothing.
const readingTime = 700 * time.Millisecond

var doubleTapGaps = []time.Duration{100 * time.Millisecond, 175 * time.Millisecond, 250 * time.Millisecond}

// pageScript runs before each page. It replaces the page's clock with one that only taps advance, because a busy
// machine delivers a touch late: by readingTime after aimAt, and otherwise by the longest gap of a double tap. It also
// marks a page whose navigation has started.
var pageScript = fmt.Sprintf(`
	Date.now = () => Number(sessionStorage.testTime ?? 1e12);
	addEventListener("mousedown", () => {
		sessionStorage.testTime = Date.now() + (sessionStorage.isAimed ? %d : %d);
		delete sessionStorage.isAimed;
	}, true);
	addEventListener("beforeunload", () => { window.isUnloading = true; });
	addEventListener("pageshow", () => { window.isUnloading = false; });`, readingTime.Milliseconds(), slices.Max(doubleTapGaps).Milliseconds())

// phone is a browser with a touch screen and a camera. Its user taps everything twice.
type phone struct {
	*browser
	cameraPath string
	tapCount   int
}

func startPhone(t *testing.T, url string) *phone {
	p := &phone{cameraPath: filepath.Join(t.TempDir(), "camera.y4m")}
	p.browser = startBrowser(t, chromedp.Flag("use-fake-ui-for-media-stream", true), chromedp.Flag("use-fake-device-for-media-stream", true),
		chromedp.Flag("use-file-for-fake-video-capture", p.cameraPath))
	p.writeVideo(image.NewGray(image.Rect(0, 0, 2, 2)))
	_, err := chromedp.Call(p.ctx, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: pageScript})
	requireNoError(t, err)
	p.submitSteps(chromedp.EmulateViewport(screenWidth, screenHeight, chromedp.EmulateMobile, chromedp.EmulateTouch), chromedp.Navigate(url))
	return p
}

func (p *phone) evaluate(expression string) (string, error) {
	ctx, cancel := context.WithTimeout(p.ctx, stepTimeout/2)
	defer cancel()
	return chromedp.Run(ctx, chromedp.Evaluate[string](expression))
}

// takeScreenshot repeats its request, since Chromium may never answer one that the page's own reload interrupts.
func (p *phone) takeScreenshot() []byte {
	const attemptTimeout = 5 * time.Second
	for deadline := time.Now().Add(stepTimeout); ; {
		ctx, cancel := context.WithTimeout(p.ctx, attemptTimeout)
		screenshot, err := chromedp.Run(ctx, chromedp.CaptureScreenshot())
		if cancel(); err == nil || time.Now().After(deadline) {
			requireNoError(p.t, err)
			return screenshot
		}
	}
}

// waitForValue returns the first result of expression that is not empty.
func (p *phone) waitForValue(expression string) string {
	p.t.Helper()
	for deadline, ticks := time.Now().Add(stepTimeout), time.Tick(50*time.Millisecond); time.Now().Before(deadline); <-ticks {
		// A navigation can interrupt the call.
		if value, err := p.evaluate(fmt.Sprintf(`document.readyState === "complete" && !window.isUnloading && (%s) || ""`, expression)); err == nil && value != "" {
			return value
		}
	}
	text, _ := p.evaluate("location.pathname + document.body.innerText")
	p.t.Fatalf("the page never had %s:\n%s", expression, text)
	return ""
}

// waitForText returns once the page shows expected[0]. It then checks the rest and what must hold on every page, and
// saves a screenshot, which go test -artifacts keeps.
func (p *phone) waitForText(screenshotName string, expected ...string) string {
	p.t.Helper()
	text := p.waitForValue(fmt.Sprintf("document.body.innerText.includes(%q) && document.body.innerText", expected[0]))
	requireText(p.t, text, expected...)
	isTooWide := p.waitForValue(fmt.Sprintf("String(document.documentElement.scrollWidth > %d)", screenWidth)) == "true"
	if isTooWide || strings.Contains(strings.ToLower(text), "fail") || strings.Contains(text, " --") {
		p.t.Errorf("%s is too wide, speaks of failure or names a flag:\n%s", screenshotName, text)
	}
	screenshot := p.takeScreenshot()
	requireNoError(p.t, os.WriteFile(filepath.Join(p.t.ArtifactDir(), screenshotName+".png"), screenshot, 0o600))
	return text
}

// findCentre scrolls to an element and returns its position on the screen.
func (p *phone) findCentre(selector string) (x, y float64) {
	p.t.Helper()
	position := p.waitForValue(fmt.Sprintf(`(element => {
		element?.scrollIntoView({block: "nearest"});
		const box = element?.getBoundingClientRect();
		return box?.height && (box.x + box.width / 2) + " " + (box.y + box.height / 2);
	})(document.querySelector(%q))`, selector))
	_, err := fmt.Sscan(position, &x, &y)
	requireNoError(p.t, err)
	return x, y
}

// aimAt returns the position of an element after the pause for reading.
func (p *phone) aimAt(selector string) (x, y float64) {
	p.t.Helper()
	p.findCentre(selector)
	requireNoError(p.t, chromedp.Do(p.ctx, chromedp.Sleep(readingTime)))
	p.waitForValue(`sessionStorage.isAimed = "true"`)
	return p.findCentre(selector)
}

func (p *phone) tapOnce(selector string) {
	p.t.Helper()
	x, y := p.aimAt(selector)
	p.tapAt(x, y, 0)
}

func (p *phone) tapTwice(selector string) {
	p.t.Helper()
	x, y := p.aimAt(selector)
	p.tapCount++
	p.tapAt(x, y, doubleTapGaps[p.tapCount%len(doubleTapGaps)])
	p.tapAt(x, y, 0)
}

// tapAt touches the screen and then pauses. Chromium may never acknowledge a touch that a navigation interrupts, so a
// missing acknowledgement is no error; the next check of the page shows what the tap did.
func (p *phone) tapAt(x, y float64, pause time.Duration) {
	p.t.Helper()
	const acknowledgementTimeout = 2 * time.Second
	for _, event := range []input.DispatchTouchEventParams{
		{Type: input.DispatchTouchEventTypeTouchStart, TouchPoints: []*input.TouchPoint{{X: x, Y: y}}},
		{Type: input.DispatchTouchEventTypeTouchEnd, TouchPoints: []*input.TouchPoint{}},
	} {
		ctx, cancel := context.WithTimeout(p.ctx, acknowledgementTimeout)
		_, err := chromedp.Call(ctx, input.DispatchTouchEvent, event)
		if cancel(); !errors.Is(err, context.DeadlineExceeded) {
			requireNoError(p.t, err)
		}
	}
	requireNoError(p.t, chromedp.Do(p.ctx, chromedp.Sleep(pause)))
}

func (p *phone) typeText(name, text string) {
	p.t.Helper()
	p.findCentre("[name=" + name + "]")
	_, err := p.evaluate(fmt.Sprintf("document.querySelector('[name=%s]').value = %q", name, text))
	requireNoError(p.t, err)
}

func (p *phone) chooseFile(path string) {
	p.t.Helper()
	p.findCentre("[name=file]")
	requireNoError(p.t, chromedp.Do(p.ctx, chromedp.SetUploadFiles(chromedp.CSS("[name=file]"), []string{path})))
}

func (p *phone) goBack() {
	p.t.Helper()
	_, err := p.evaluate(`history.back(), ""`)
	requireNoError(p.t, err)
}

// writeVideo sets what the camera shows when it next starts.
func (p *phone) writeVideo(screens ...image.Image) {
	video := fmt.Appendf(nil, "YUV4MPEG2 W%d H%d F10:1 Ip A1:1 C420jpeg\n", 480, screenHeight)
	for _, screen := range screens {
		frame := image.NewGray(image.Rect(0, 0, 480, screenHeight))
		draw.Draw(frame, frame.Rect.Add(image.Pt(60, 0)), screen, image.Point{}, draw.Src)
		video = append(append(append(video, "FRAME\n"...), frame.Pix...), bytes.Repeat([]byte{128}, len(frame.Pix)/2)...)
	}
	requireNoError(p.t, os.WriteFile(p.cameraPath, video, 0o600))
}

// pointCameraAt records the other phone's screen, without scrolling it, until it has shown every part of its code.
func (p *phone) pointCameraAt(other *phone) {
	p.t.Helper()
	var screens []image.Image
	partCount := other.waitForValue(`(parts => parts.length && parts.every(part => part.complete) && String(parts.length))([...document.querySelectorAll(".qr img")])`)
	// Only its contents tell which part a screenshot has, since the parts can make a whole cycle while it is taken.
	for seen, deadline := map[string]bool{}, time.Now().Add(stepTimeout); fmt.Sprint(len(seen)) != partCount; {
		if time.Now().After(deadline) {
			p.t.Fatalf("the screen has shown %d of %s parts", len(seen), partCount)
		}
		screenshot := other.takeScreenshot()
		screen, err := png.Decode(bytes.NewReader(screenshot))
		requireNoError(p.t, err)
		if part, err := qr.Decode(screenshot); err == nil && !seen[part] {
			seen[part], screens = true, append(screens, screen, screen, screen, screen)
		}
	}
	p.writeVideo(screens...)
}
