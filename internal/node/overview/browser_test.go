//go:build e2e

package overview

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

func TestEndToEndPageOf240MembersInABrowser(t *testing.T) {
	routes := newTestNetwork(t, 240).buildRoutes()
	routes.HandleFunc("POST /proposals/7/approve", func(response http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") != "Bearer CURRENT" {
			http.Error(response, "expired token", http.StatusUnauthorized)
		}
	})
	server := httptest.NewServer(routes)
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.DisableGPU)...)
	defer cancel()
	ctx, cancel = chromedp.NewContext(ctx)
	defer cancel()
	runSteps := func(steps ...chromedp.Action[chromedp.Void]) {
		t.Helper()
		if err := chromedp.Do(ctx, steps...); err != nil {
			t.Fatal(err)
		}
	}
	waitUntil := func(condition string) {
		t.Helper()
		for ticks := time.Tick(100 * time.Millisecond); ; <-ticks {
			if isTrue, err := chromedp.Run(ctx, chromedp.Evaluate[bool](condition)); err != nil {
				t.Fatalf("%s: %v", condition, err)
			} else if isTrue {
				return
			}
		}
	}
	saveScreenshot := func(name string, width int64) {
		runSteps(chromedp.EmulateViewport(width, 1100))
		waitUntil("document.documentElement.scrollWidth <= innerWidth")
		image, err := chromedp.Run(ctx, chromedp.CaptureScreenshot())
		if err == nil {
			err = os.WriteFile(filepath.Join(t.ArtifactDir(), name+".png"), image, 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	const isButtonHidden = `!document.querySelector("button").checkVisibility()`
	runSteps(chromedp.Navigate(server.URL + "/network"))
	waitUntil(`document.querySelectorAll("#members tbody tr").length == 240 && document.images.length == 0 && ` + isButtonHidden)
	saveScreenshot("phone", 360)

	runSteps(chromedp.Navigate(server.URL+"/network?1#token=EXPIRED"), chromedp.Click("button"))
	waitUntil(`document.body.innerText.includes("not confirmed. Error: expired token") && ` + isButtonHidden)
	runSteps(chromedp.Navigate(server.URL + "/network?2#token=CURRENT"))
	saveScreenshot("desktop", 1280)
	runSteps(chromedp.Click("button"))
	waitUntil(`document.body.innerText.includes("Proposal 7 is approved") && !location.href.includes("CURRENT") && document.cookie == ""`)

	server.Close()
	waitUntil(`document.body.innerText.includes("This page is")`)
}
