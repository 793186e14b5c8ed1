package walletweb

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/inprocess"
)

func TestOpeningHomePollsOnceAndShowsNewMoney(t *testing.T) {
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		payer, page := n.OpenPhone(0), openPage(t, n.GetPhoneConfig(1))
		n.ConfirmPayment(payer, "first", 1, 123)
		page.openPath("", "Checking…")
		n.WaitUntil("the payment on Home", func() bool { page.updatePath(""); return page.hasText("+1.23 XTS") && !page.hasText("Checking…") })

		time.Sleep(20 * time.Second) // The packet after an answer repeats its query.
		n.ConfirmPayment(payer, "second", 1, 234)
		for range 6 {
			time.Sleep(10 * time.Second)
			if page.updatePath(""); page.hasText("Checking…") || page.hasText("+2.34 XTS") {
				t.Fatal("an update of the open page started a query")
			}
		}

		page.submitForm("request", nil, nil)
		n.WaitUntil("the second payment", func() bool { page.updatePath(""); return page.hasText("+2.34 XTS") })
		n.ConfirmPayment(payer, "third", 1, 345)
		n.WaitUntil("a payment during an open sale", func() bool { page.updatePath(""); return page.hasText("+3.45 XTS") })
	})
}
