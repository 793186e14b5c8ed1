//go:build e2e

package office_test

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
)

func TestEndToEndProposalIsSeenByTheOfficeAndApprovedWithOneButton(t *testing.T) {
	t.Parallel()
	const stale = "This page is"
	m := startNetwork(t, 4, 1, getFastParameters())
	validators, page := m.cluster.Validators, startBrowser(t)
	m.runCommand("roster propose %s --stake validator-000=2 --stake validator-001=2 --stake validator-002=2 --stake validator-003=2", validators[1].Directory)
	m.runCommand("roster approve %s 1", validators[1].Directory)
	m.runCommand("roster approve %s 1", validators[2].Directory)

	const prefix = "The network's page is at "
	_, line := m.startUntilLine("office network --listen 127.0.0.1:0 --key @registrar", prefix)
	page.submitSteps(chromedp.Navigate(strings.TrimPrefix(line, prefix)))
	page.waitForStatusPage("office-proposal", "Approved by stake 2 of 4", "Approve as")
	page.waitForStatusPage("office-summaries", "4 of 4 members have a current one", stale)

	page.submitSteps(chromedp.Navigate(m.runCommand("login %s", validators[0].Directory)))
	page.waitForStatusPage("operator-proposal", "Approve as validator-000", stale)
	// A refresh may replace the button between the steps of chromedp.Click.
	_, err := chromedp.Run(page.ctx, chromedp.Evaluate[bool](`document.querySelector("button").click(), true`))
	requireNoError(t, err)
	page.waitForStatusPage("operator-approved", "Proposal 1 is approved", stale)
	page.waitForStatusPage("operator-applied", "of 8 votes reliably", "Not approved")
}
