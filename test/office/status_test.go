//go:build e2e

package office_test

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// waitForStatusPage returns once the open page shows expected and not absent, and saves a screenshot.
func (b *browser) waitForStatusPage(screenshotName, expected, absent string) {
	b.t.Helper()
	var text string
	for deadline, ticks := time.Now().Add(stepTimeout), time.Tick(100*time.Millisecond); !strings.Contains(text, expected) || strings.Contains(text, absent); <-ticks {
		var err error
		if text, err = chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.body.innerText")); err != nil || time.Now().After(deadline) {
			b.t.Fatalf("%s: expected %q without %q; error %v:\n%s", screenshotName, expected, absent, err, text)
		}
	}
	if width, err := chromedp.Run(b.ctx, chromedp.Evaluate[int]("document.documentElement.scrollWidth")); err != nil || width > screenWidth {
		b.t.Errorf("%s is %d pixels wide; error %v", screenshotName, width, err)
	}
	image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	requireNoError(b.t, err)
	requireNoError(b.t, os.WriteFile(filepath.Join(b.t.ArtifactDir(), screenshotName+".png"), image, 0o600))
}

func TestEndToEndStatusPageUnderFaults(t *testing.T) {
	t.Parallel()
	const noAnswer = "does not answer"
	validators := startNetwork(t, 4, 1, getFastParameters()).cluster.Validators
	page := startBrowser(t)
	page.submitSteps(chromedp.Navigate("http://" + validators[0].AdminAddress))
	page.waitForStatusPage("healthy", "1 more validator may fail", noAnswer)

	requireNoError(t, validators[0].SetPaused(true))
	page.waitForStatusPage("frozen", noAnswer, "halted")
	requireNoError(t, validators[0].SetPaused(false))
	validators[3].Kill()
	page.waitForStatusPage("one-down", "Unreachable\tvalidator-003 (warning)", noAnswer)
	validators[2].Kill()
	page.waitForStatusPage("halted", "no quorum: it reaches only stake 2 of 4", noAnswer)

	validators[0].Kill()
	page.waitForStatusPage("stopped", noAnswer, "This site")
	for _, validator := range validators {
		requireNoError(t, validator.Start())
	}
	page.waitForStatusPage("recovered", "State\tready", noAnswer)
}

func TestEndToEndIdleAdminConnectionsAreEvicted(t *testing.T) {
	t.Parallel()
	const connectionCount = 300
	validator := startNetwork(t, 3, 1, getFastParameters()).cluster.Validators[0]
	var connections []net.Conn
	for range connectionCount {
		connection, err := net.Dial("tcp", validator.AdminAddress)
		requireNoError(t, err)
		defer connection.Close()
		_, err = io.WriteString(connection, "GET /healthz HTTP/1.1\r\nHost: validator\r\n\r\n")
		requireNoError(t, err)
		_, err = connection.Read(make([]byte, 1))
		requireNoError(t, err)
		connections = append(connections, connection)
	}
	requireNoError(t, connections[0].SetReadDeadline(time.Now().Add(30*time.Second)))
	if _, err := io.Copy(io.Discard, connections[0]); err != nil {
		t.Fatalf("the oldest of %d idle connections is still open: %v", connectionCount, err)
	}
	if _, _, err := validator.FetchStatus(t.Context()); err != nil {
		t.Fatal(err)
	}
}
