//go:build e2e

package office_test

import (
	"context"
	"testing"

	"github.com/chromedp/chromedp"
)

const (
	screenWidth  = 360
	screenHeight = 640
)

// browser is a phone-sized tab in Chromium or Chrome from PATH.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T, flags ...chromedp.ExecAllocatorOption) *browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.DisableGPU, chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true))
	allocator, cancelAllocator := chromedp.NewExecAllocator(t.Context(), append(options, flags...)...)
	t.Cleanup(cancelAllocator)
	ctx, cancel := chromedp.NewContext(allocator)
	t.Cleanup(cancel)
	requireNoError(t, chromedp.Do(ctx, chromedp.EmulateViewport(screenWidth, screenHeight, chromedp.EmulateMobile)))
	return &browser{t, ctx}
}

// submitSteps runs steps, of which the last loads a page.
func (b *browser) submitSteps(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, stepTimeout)
	defer cancel()
	_, err := chromedp.RunResponse(ctx, steps...)
	requireNoError(b.t, err)
}
