//go:build e2e

package audit

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/bilvana/mixledger/internal/lab/audit/carrying"
	"github.com/bilvana/mixledger/internal/lab/audit/history"
)

func TestEndToEndPageFitsAPhoneScreen(t *testing.T) {
	const screenWidth = 360
	var report Report
	var historyErr, carryingErr error
	report.History, historyErr = history.Run(t.Context(), history.Scale{Phones: 40, LayerSize: 4, Transactions: 3, Accounts: 2, LinkFrames: 10}, history.ListExperiments()[:3], 2)
	report.Carrying, carryingErr = carrying.Run(t.Context(), carrying.Scale{Phones: 40, PhonesPerEntry: 10, Payments: 3}, 2)
	directory := t.TempDir()
	if err := errors.Join(historyErr, carryingErr, report.Write(directory)); err != nil {
		t.Fatal(err)
	}
	allocator, cancelAllocator := chromedp.NewExecAllocator(t.Context(), append(chromedp.DefaultExecAllocatorOptions[:], chromedp.Flag("disable-component-update", true))...)
	defer cancelAllocator()
	ctx, cancel := chromedp.NewContext(allocator)
	defer cancel()
	if err := chromedp.Do(ctx, chromedp.EmulateViewport(screenWidth, 640), chromedp.Navigate("file://"+filepath.Join(directory, HTMLFile))); err != nil {
		t.Fatal(err)
	}
	if width, err := chromedp.Run(ctx, chromedp.Evaluate[int]("document.documentElement.scrollWidth")); err != nil || width > screenWidth {
		t.Errorf("the page is %d px wide (%v), expected at most %d", width, err, screenWidth)
	}
}
