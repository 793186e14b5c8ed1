package wallet

import (
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/ledger"
)

// preemptedClient calls afterRead before it returns the result of GetCarried.
type preemptedClient struct {
	Client
	afterRead func()
}

func (c preemptedClient) GetCarried(id string) (client.Carried, error) {
	defer c.afterRead()
	return c.Client.GetCarried(id)
}

// The proof of a code arrives before DiscardCarried, or after it has read the code. Another sale has a direct payment.
func TestCodeThatIsConfirmedDuringItsDiscardStaysWithItsSale(t *testing.T) {
	t.Parallel()
	for name, isConcurrent := range map[string]bool{"control": false, "concurrent": true} {
		t.Run(name, func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				buyer, seller := openSession(t, n.GetPhoneConfig(0), true), openSeller(t, n, 0)
				direct, carried := must(seller.CreateSale(5)), must(seller.CreateSale(5))
				n.QueryBalance(seller.Client.(*client.Client))
				n.ConfirmPayment(n.OpenPhone(2), "direct", 1, 5)
				id, inner := must(seller.Collect(carried.ID, signSaleCode(buyer, carried).Code)).Carried.ID, seller.Client
				waitForProof := func() {
					n.WaitUntil("the proof", func() bool { return must(inner.GetCarried(id)).Status.IsFinal() })
				}
				if !isConcurrent {
					waitForProof()
				}
				seller.Client = preemptedClient{inner, waitForProof}
				requireNoError(t, seller.DiscardCarried(id))
				if !must(seller.GetSale(carried.ID)).IsPaid {
					t.Error("the sale of the confirmed code is not paid")
				}
				waitForIncomingCount(n, seller, 2)
				_, err := seller.CloseSale(direct.ID, ledger.FormatAccount(2))
				requireNoError(t, err)
			})
		})
	}
}
