package wallet

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
)

// The seller's entry delivers the header of a direct answer after a later payment, and then gives the time of that
// answer. The payment's own proof is a late balance code, and the offline wallet has no network time.
func TestOldPaymentIsNoArrivalAfterADelayedAnswer(t *testing.T) {
	for name, isDelivered := range map[string]bool{"control": false, "delayed answer": true} {
		t.Run(name, func(t *testing.T) {
			phonenet.Run(t, 2, phonenet.UseShortDelays, func(t *testing.T, n *phonenet.Network) {
				config, faulty, honest := buildPhoneConfig(n, 1), n.Validators[0], n.Validators[1]
				n.Update(func() { honest.IsDead = true })
				time.Sleep(2 * phonenet.SlotLength)
				seller := openSession(t, config, false)
				waitForIncoming(n, seller, 0)
				code := must(seller.Client.SignBalanceCode())
				time.Sleep(3 * phonenet.SlotLength)

				var link *phonelink.Session
				var delayedFrames [][]byte
				n.Update(func() {
					faulty.AcceptFrame = func(session *phonelink.Session, _ []byte) bool {
						link = session
						return true
					}
					faulty.RewriteFrame = func(_ *phonelink.Session, frame []byte) []byte {
						downlink := must(message.DecodeDownlink(frame, n.Chain.Proof.Header))
						if downlink.Proof != nil && !faulty.IsPartitioned {
							delayedFrames = append(delayedFrames, message.Downlink{Proof: downlink.Proof}.Encode())
						}
						downlink.Proof = nil
						return downlink.Encode()
					}
				})
				n.Require(seller.Client.RequestIncoming())
				time.Sleep(3 * phonenet.SlotLength)
				partitionTime := time.Now()
				n.Update(func() { faulty.IsPartitioned = true })
				time.Sleep(3 * phonenet.SlotLength)
				contents := ledger.UnsignedTransaction{Kind: ledger.KindPayment, Account: 2}
				contents.Outputs = []ledger.Output{{Recipient: 1, Amount: 5}}
				seed := phonenet.GetAccountSeed(2)
				signed := must(contents.Sign(n.Chain.Genesis.ID(), ed25519.NewKeyFromSeed(seed[:])))
				n.Update(func() { n.Pool.Add(must(n.State.Check(signed))) })
				time.Sleep(4 * phonenet.SlotLength)
				var lastLink *phonelink.Session
				n.Update(func() { faulty.AcceptFrame, faulty.RewriteFrame, lastLink = nil, nil, link })
				if isDelivered {
					previousHeight := seller.Client.GetBalance().Height
					for _, frame := range delayedFrames {
						n.Require(lastLink.Send(frame, time.Minute))
					}
					n.WaitUntil("the delayed answer is applied", phonenet.SlotLength, func() bool {
						return seller.Client.GetBalance().Height > previousHeight
					})
				}
				n.Require(seller.Client.Close())

				n.Update(func() { faulty.PhoneClockSkew = time.Until(partitionTime) })
				seller = openSession(t, config, false)
				n.WaitUntil("the seller is connected", time.Minute, func() bool {
					return seller.Client.GetHealth().Connected
				})
				sale := must(seller.CreateSale(5))
				n.Require(seller.Client.Close())
				n.Update(func() { faulty.PhoneClockSkew, faulty.IsPartitioned, honest.IsDead = 0, false, false })
				time.Sleep(3 * phonenet.SlotLength)

				carrier := openSession(t, buildPhoneConfig(n, 0), false)
				carried := must(carrier.Client.Carry(code))
				n.WaitUntil("the balance code has a reply", 5*time.Minute, func() bool {
					carried = must(carrier.Client.GetCarried(carried.ID))
					return carried.ReceiptCode != ""
				})
				time.Sleep(5 * time.Minute)
				seller = openSession(t, config, false)
				n.Require(seller.Client.RequestIncoming())
				must(seller.Client.AcceptReceiptCode(carried.ReceiptCode))
				n.WaitUntil("the payment is read", 5*time.Minute, func() bool {
					return len(seller.Client.ListIncoming()) == 1
				})
				n.Require(seller.Client.Close())
				if arrivals := must(openSession(t, config, true).GetSale(sale.ID)).Arrivals; len(arrivals) > 0 {
					t.Errorf("the sale has the arrivals %+v, expected none", arrivals)
				}
			})
		})
	}
}
