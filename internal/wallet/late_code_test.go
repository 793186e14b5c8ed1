package wallet

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/ledger"
)

// The reply to a balance code is from the block of an old payment, or from the next one. A sale begins offline 5
// minutes later, and the seller scans the reply just after connecting. All validators and clocks are correct.
func TestOldPaymentIsNoArrivalWithAProofFromItsOwnBlock(t *testing.T) {
	for name, blockDistance := range map[string]uint64{"control": 1, "same block": 0} {
		t.Run(name, func(t *testing.T) {
			phonenet.Run(t, 1, phonenet.UseShortDelays, func(t *testing.T, n *phonenet.Network) {
				config := buildPhoneConfig(n, 1)
				seller := openSession(t, config, false)
				waitForIncoming(n, seller, 0)
				n.Require(seller.Client.Close())
				seller = openSession(t, config, true)
				n.Require(seller.Client.RequestIncoming())
				code := must(seller.Client.SignHistoryCode())

				buyer, carrier := openSession(t, buildPhoneConfig(n, 0), false), openSession(t, buildPhoneConfig(n, 2), false)
				time.Sleep(3 * phonenet.SlotLength)
				n.AdvanceToOffset(phonenet.CommitOffset + time.Second)
				must(buyer.Pay(Order{Key: "old", Outputs: []ledger.Output{{Recipient: 1, Amount: 5}}}))
				time.Sleep(time.Duration(blockDistance) * phonenet.SlotLength)
				carried := must(carrier.Client.Carry(code))
				time.Sleep(5 * time.Minute)

				sale := must(seller.CreateSale(5))
				n.Require(seller.Client.Close())
				seller = openSession(t, config, false)
				n.WaitUntil("the seller has the latest header", time.Minute, func() bool {
					return seller.Client.GetHealth().Height > 30
				})
				n.Require(seller.Client.RequestIncoming())
				must(seller.Client.AcceptReceiptCode(must(carrier.Client.GetCarried(carried.ID)).ReceiptCode))
				incoming, proofHeight := seller.Client.ListIncoming(), seller.Client.GetBalance().Height
				if len(incoming) != 1 || incoming[0].Height+blockDistance != proofHeight {
					t.Fatalf("the proof of height %d has the payments %+v, expected one %d blocks earlier",
						proofHeight, incoming, blockDistance)
				}
				if arrivals := must(seller.GetSale(sale.ID)).Arrivals; len(arrivals) > 0 {
					t.Errorf("the sale has the arrivals %+v, expected none", arrivals)
				}
			})
		})
	}
}

// The buyer of an old sale paid directly, and shows the code only after a history's worth of other sales. Meanwhile an
// open sale is paid directly. The seller has read the old payment before, or has not.
func TestLateCodeOfAnOldSaleHidesNoNewArrival(t *testing.T) {
	t.Parallel()
	const historyLimit = 2
	for name, isOldPaymentRead := range map[string]bool{"control": false, "old payment is read": true} {
		t.Run(name, func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				buyer, seller := openSession(t, n.GetPhoneConfig(0), false), openSeller(t, n, historyLimit)
				n.QueryBalance(buyer.Client.(*client.Client))
				old, open := must(seller.CreateSale(3)), must(seller.CreateSale(5))
				oldPayment := signSaleCode(buyer, old)
				must(buyer.SendDirectly(oldPayment.Key))
				waitForOutcome(n, buyer, oldPayment.Key)
				if isOldPaymentRead {
					waitForIncomingCount(n, seller, 1)
					n.WaitUntil("the end of the query", func() bool { return !seller.Client.GetBalance().QueryPending })
				}
				for range historyLimit {
					sale := must(seller.CreateSale(1))
					collectAndWait(n, seller, sale, signSaleCode(buyer, sale).Code)
				}
				n.ConfirmPayment(buyer.Client.(*client.Client), "new", 1, 5)
				collectAndWait(n, seller, old, oldPayment.Code)
				pruneSales(seller)

				n.WaitUntil("the new payment is read", func() bool {
					n.RequireNoError(seller.Client.RequestIncoming())
					incoming := seller.Client.ListIncoming()
					return len(incoming) > 0 && incoming[0].Amount == 5
				})
				if sale, err := seller.CloseSale(open.ID, ledger.FormatAccount(0)); err != nil || !sale.IsPaid {
					t.Errorf("accepting the new payment has the error %v, expected a paid sale", err)
				}
			})
		})
	}
}
