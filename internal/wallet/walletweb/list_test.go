package walletweb

import (
	"fmt"
	"html"
	"regexp"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet"
)

const unknownAccount = 5000

// uploadList submits a file that pays 1 to each account. An empty name leaves that of the file.
func (p *testPage) uploadList(name string, accounts []uint32, expected ...string) {
	p.t.Helper()
	file := []byte("account,amount\n")
	for _, account := range accounts {
		file = fmt.Appendln(file, ledger.FormatAccount(account)+",1")
	}
	p.openPath("list")
	p.submitForm("list", map[string]string{"name": name}, file, expected...)
}

// followLink opens the first link whose address starts with prefix.
func (p *testPage) followLink(prefix string, expected ...string) {
	p.t.Helper()
	p.openPath(html.UnescapeString(regexp.MustCompile(`href="(` + regexp.QuoteMeta(prefix) + `[^"]*)"`).FindStringSubmatch(p.body)[1]), expected...)
}

func (p *testPage) requireSpent(n *inprocess.Network, expected uint64) {
	p.t.Helper()
	if spent := inprocess.OpeningBalance - n.QueryBalance(p.session.Client.(*client.Client)); spent != expected {
		p.t.Errorf("the account has spent %d, expected %d", spent, expected)
	}
}

func TestFileOfOneNameIsCorrectedOrRenamed(t *testing.T) {
	t.Parallel()
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		page := openPage(t, n.GetPhoneConfig(0))
		page.uploadList("", []uint32{1, 2, unknownAccount}, "3.00 XTS")
		page.submitForm("confirm", nil, nil)
		page.waitForText(n, "Partly paid")

		page.uploadList("", []uint32{1, 2, 3}, "already have a list named", "nothing now: 2. Rows to pay now: 1", `class="figure">1.00 XTS`)
		review := page.body
		for range 2 {
			page.body = review
			page.submitForm("confirm", nil, nil)
			page.waitForText(n, "1 of 3 rows paid now")
		}
		if page.hasText("Not paid") {
			t.Errorf("the corrected list has an unpaid row:\n%s", page.body)
		}

		// The next week's file has the same name and rows.
		if page.uploadList("", []uint32{1, 2, 3}, "nothing now: 3. Rows to pay now: 0"); page.hasText(`id="confirm"`) {
			t.Errorf("a paid list can be confirmed:\n%s", page.body)
		}
		page.followLink("list?draft=", "upload.csv")
		page.submitForm("list", map[string]string{"name": "week-2"}, nil, `class="figure">3.00 XTS`)
		page.submitForm("confirm", nil, nil, "rows in question: 3, in all 3.00 XTS", "upload”: pay only")
		page.requireSpent(n, 300)
		page.submitForm("confirm", map[string]string{"latest": "new"}, nil)
		page.waitForText(n, "Paid, and verified")

		page.uploadList("renamed", []uint32{1, 2, 3, 4})
		page.submitForm("confirm", map[string]string{"latest": "key:week-2"}, nil, "already have a list named “week-2”", "nothing now: 3. Rows to pay now: 1")
		page.submitForm("confirm", nil, nil)
		page.waitForText(n, "1 of 4 rows paid now")
		page.requireSpent(n, 700)

		_ = page.session.Client.Close()
		config := n.GetPhoneConfig(0)
		config.Credentials.Restored, config.Store = true, new(client.MemoryStore)
		page = openPage(t, config)
		page.uploadList("unknown name", []uint32{1, 2, 3, 4, 5})
		page.submitForm("confirm", nil, nil, "continues by itself")
		page.waitForText(n, "data-continue")
		page.submitForm("continue", nil, nil, "would no longer do what you saw", "This is the list “earlier-list-")
		answer := regexp.MustCompile(`value="(key:[^"]*)"`).FindStringSubmatch(page.body)[1]
		page.submitForm("confirm", map[string]string{"latest": answer}, nil, "nothing now: 4. Rows to pay now: 1")
		page.submitForm("confirm", nil, nil)
		page.waitForText(n, "1 of 5 rows paid now")
		page.requireSpent(n, 800)
	})
}

func TestCancelledRowIsCorrectedOnceAndOnlyWithATick(t *testing.T) {
	t.Parallel()
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		page := openPage(t, n.GetPhoneConfig(0))
		page.uploadList("week", []uint32{4, 1})
		page.submitForm("confirm", nil, nil)
		page.submitForm("payment", map[string]string{"change": "cancel"}, nil)
		page.waitForText(n, "Try the unpaid rows again (2)")
		cancelled := page.body
		page.followLink("pay?")
		form := page.body
		page.submitForm("pay", map[string]string{"recipient": ledger.FormatAccount(2), "amount": "1"}, nil, "Cancelled earlier: 1")
		page.submitForm("confirm", nil, nil, "nothing was paid")
		page.submitForm("confirm", map[string]string{"cancelled": "on"}, nil)
		page.waitForText(n, "Paid, and verified")

		page.body = form
		page.submitForm("pay", map[string]string{"recipient": ledger.FormatAccount(3), "amount": "1"}, nil, `role="alert"`)
		page.body = cancelled
		page.submitForm("retry", nil, nil, `role="alert"`)
		page.requireSpent(n, 200)
	})
}

func TestListWithOtherTextAsksForItsNameTotalAndMarks(t *testing.T) {
	page := openPage(t, buildOfflineConfig())
	fields := map[string]string{"rows": fmt.Sprintf("<i>March\naccount,amount,note\n%s,1,left\n%s,2,\n%s,3,\n",
		ledger.FormatAccount(1), ledger.FormatAccount(2), ledger.FormatAccount(3))}
	page.submitForm("list", fields, nil, `name="ignore" value="column-C"`, `name="total"`, "<i>March")
	if strings.Contains(page.body, "<i>") || page.hasText("6.00") {
		t.Errorf("the page has unescaped input, or reveals the total:\n%s", page.body)
	}
	fields["ignore"], fields["total"] = "column-C", "6 XTS"
	page.submitForm("list", fields, nil, "give the list a name")
	fields["name"] = "march"
	page.submitForm("list", fields, nil, "Do you want to pay this?", "6.00 XTS")
}

func TestStoredHeldPaymentIsNeverCalledUnpaidOrSentUnasked(t *testing.T) {
	for _, status := range []client.Status{client.StatusHeld, client.StatusDismissed} {
		page := openPageWithPayment(t, client.Payment{Key: "rent", Status: status})
		if page.openPath("payment?key=rent", "May be paid"); page.hasText("no money") || page.hasText("Correct this row") {
			t.Errorf("a %s payment reads:\n%s", status, page.body)
		}
		if status == client.StatusHeld {
			page.submitForm("retry", nil, nil, "the money did not arrive")
			page.submitForm("confirm", nil, nil, "nothing was paid")
		}
	}
}

func TestRestoredWalletTakesOverAndTheReplacedOneSaysSo(t *testing.T) {
	t.Parallel()
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		replaced, carrier := openPage(t, n.GetPhoneConfig(0)), openPage(t, n.GetPhoneConfig(1))
		restored := openRestoredPage(t, n, carrier)
		restored.openPath("", "Stop the earlier phone now")
		restored.submitForm("take-over", nil, nil)
		carrier.carryQuery(n, restored, "scan?expect=receipt")
		if restored.openPath(""); restored.hasText("earlier phone") {
			t.Errorf("the takeover has not ended:\n%s", restored.body)
		}
		replaced.submitForm("refresh", nil, nil)
		replaced.waitForText(n, "Another phone")
		for _, path := range []string{"", "history", "more", "scan", "pay", "list", "request", "verify", "wipe"} {
			replaced.openPath(path, "Another phone", "restore it from the recovery phrase")
		}
	})
}

// fixedClient has one payment.
type fixedClient struct {
	wallet.Client
	payment client.Payment
}

func (c fixedClient) GetPayment(string) (client.Payment, error) { return c.payment, nil }

func (c fixedClient) PlanOrder(order client.Order, _ bool) (client.Plan, error) {
	plan := client.Plan{Previous: &c.payment, StartsAttempt: true, Outputs: order.Outputs}
	for _, output := range order.Outputs {
		plan.Rows = append(plan.Rows, client.Row{Output: output, Status: client.StatusQueued})
	}
	return plan, nil
}

func TestConfirmationOfNewKeysIsOfferedOnlyWhereItHelps(t *testing.T) {
	for _, isKeyOld := range []bool{false, true} {
		page, expectedKind := openPage(t, buildOfflineConfig()), wallet.KindForgottenKey
		row := client.Row{Status: client.StatusRejected, Reason: client.ReasonKeyMayBeForgotten}
		row.Recipient, row.Amount = client.AccountFromIndex(1), 100
		payment := client.Payment{Key: "week", Status: row.Status, Rows: []client.Row{row}, IsList: true, IsKeyOld: isKeyOld}
		page.session.Client = fixedClient{page.session.Client, payment}
		if page.openPath("payment?key=week"); page.hasText(`id="retry"`) == isKeyOld || page.hasText("Ask the office who was paid") != isKeyOld {
			t.Errorf("with IsKeyOld %v the payment is:\n%s", isKeyOld, page.body)
		}
		if page.uploadList("week", []uint32{1}); page.hasText(`name="new_keys"`) == isKeyOld {
			t.Errorf("with IsKeyOld %v the review is:\n%s", isKeyOld, page.body)
		}
		if isKeyOld {
			expectedKind = wallet.KindForgottenOldKey
		}
		if kind := wallet.GetErrorKind(wallet.CheckForgotten(payment)); kind != expectedKind {
			t.Errorf("the commands' error has the kind %s, expected %s", kind, expectedKind)
		}
	}
}

func TestRepeatedAccountIsPaidOnlyByChoiceAndNotUnderAPayout(t *testing.T) {
	page := openPage(t, buildOfflineConfig())
	fields := map[string]string{"name": "march", "rows": fmt.Sprintf("account,amount\n%[1]s,1\n%[1]s,2\n", ledger.FormatAccount(1))}
	page.submitForm("list", fields, nil, `name="ignore" value="repeated-accounts"`, "rows 2, 3")
	fields["ignore"], fields["payout"] = "repeated-accounts", "week"
	page.submitForm("list", fields, nil, "a payout pays each account once")
	fields["payout"] = ""
	page.submitForm("list", fields, nil, "Do you want to pay this?", "3.00 XTS", "To account <b>"+ledger.FormatAccount(1))
}
