package walletweb

import (
	"fmt"
	"testing"

	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/ledger"
)

func TestReviewShowsWhatYesPays(t *testing.T) {
	t.Parallel()
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		page := openPage(t, n.GetPhoneConfig(0))
		page.uploadList("", []uint32{1, unknownAccount})
		page.submitForm("confirm", nil, nil)
		page.waitForText(n, "Partly paid")
		page.followLink("pay?")
		form := page.body
		page.submitForm("pay", map[string]string{"recipient": ledger.FormatAccount(1), "amount": "1"}, nil, "already has a row for the account")
		page.body = form
		page.submitForm("pay", map[string]string{"recipient": ledger.FormatAccount(2), "amount": "1"}, nil)
		page.submitForm("confirm", nil, nil)
		page.waitForText(n, "1 of 2 rows paid now")

		// The file lacks the correction.
		page.uploadList("", []uint32{1, unknownAccount}, "1.00 XTS to "+ledger.FormatAccount(2), `name="paid_since"`)
		page.submitForm("confirm", nil, nil, "nothing was paid")

		// Next week's file has the same name, other amounts and a further account.
		file := fmt.Appendf(nil, "account,amount\n%s,2\n%s,2\n%s,2\n", ledger.FormatAccount(1), ledger.FormatAccount(2), ledger.FormatAccount(3))
		page.openPath("list")
		if page.submitForm("list", nil, file, "paid these people other amounts"); page.hasText(`id="confirm"`) {
			t.Errorf("the file can be confirmed under its default name:\n%s", page.body)
		}
		page.submitForm("list", map[string]string{"name": "<b>upload"}, file, `class="figure">2.00 XTS`, `id="refused"`)
		page.submitForm("confirm", nil, nil)
		page.waitForText(n, "1 of 3 rows paid now (2.00 XTS)")
		page.requireSpent(n, 400)
	})
}
