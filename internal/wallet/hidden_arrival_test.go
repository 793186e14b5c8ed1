package wallet

import (
	"cmp"
	"crypto/ed25519"
	"math"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/ledger"
)

// The only payment follows the sale. The seller's phone is off until it reads that payment.
func TestNewPaymentIsAnArrivalWhateverTheClocksShow(t *testing.T) {
	const skew = 5 * time.Minute
	for name, c := range map[string]struct {
		beginsOffline bool
		// saleSkew and readSkew are the errors of the phone's clock at the sale and when it reads the payment.
		saleSkew, readSkew, entrySkew time.Duration
		// haltDuration is that of a halt that ends just after the sale.
		haltDuration time.Duration
		// slotError is added to the slot of the payment's block.
		slotError uint64
		// isInSameSlot puts the payment in the block of the sale's slot, and otherwise it is in the next.
		isInSameSlot bool
		// selector is set if the clocks date the payment before the sale, so that its account does not select it.
		selector string
	}{
		"control":                      {},
		"offline control":              {beginsOffline: true},
		"fast clock, offline":          {beginsOffline: true, saleSkew: skew, readSkew: skew},
		"slow clock, offline":          {beginsOffline: true, saleSkew: -time.Hour, readSkew: -time.Hour},
		"fast clock that is corrected": {saleSkew: skew},
		"future time of the entry":     {entrySkew: skew},
		"halt":                         {haltDuration: skew},
		"halt, offline":                {beginsOffline: true, haltDuration: skew},
		"slot within its tolerance":    {slotError: math.MaxUint64},
		"fast clock and fast entry":    {saleSkew: skew, readSkew: skew, entrySkew: skew, selector: "arrival-0"},
		"same slot":                    {isInSameSlot: true},
	} {
		t.Run(name, func(t *testing.T) {
			phonenet.Run(t, 1, phonenet.UseShortDelays, func(t *testing.T, n *phonenet.Network) {
				config, entry := buildPhoneConfig(n, 1), n.Validators[0]
				config.WallClock = func() time.Time { return time.Now().Add(c.readSkew) }
				seller := openSession(t, config, false)
				waitForIncoming(n, seller, 0)
				n.Require(seller.Client.Close())
				n.Update(func() { n.IsHalted = c.haltDuration > 0 || c.slotError != 0 })
				time.Sleep(c.haltDuration + 2*phonenet.SlotLength)

				n.Update(func() { entry.PhoneClockSkew = c.entrySkew })
				seller = openSession(t, config, c.beginsOffline)
				n.WaitUntil("the seller is connected", time.Minute, func() bool {
					return c.beginsOffline || seller.Client.GetHealth().Connected
				})
				n.AdvanceToOffset(phonenet.CommitOffset - time.Second)
				sale := createSkewedSale(n, seller, c.saleSkew)
				n.Require(seller.Client.Close())
				if !c.isInSameSlot {
					time.Sleep(phonenet.SlotLength)
				}

				contents := ledger.UnsignedTransaction{Kind: ledger.KindPayment, Account: 2}
				contents.Outputs = []ledger.Output{{Recipient: 1, Amount: 5}}
				seed := phonenet.GetAccountSeed(2)
				signed := must(contents.Sign(n.Chain.Genesis.ID(), ed25519.NewKeyFromSeed(seed[:])))
				n.Update(func() {
					entry.PhoneClockSkew, n.IsHalted, n.SlotError = 0, false, c.slotError
					n.Pool.Add(must(n.State.Check(signed)))
				})
				time.Sleep(phonenet.SlotLength)
				n.Update(func() { n.SlotError = 0 })
				time.Sleep(2 * phonenet.SlotLength)

				seller = openSession(t, config, false)
				waitForIncoming(n, seller, 1)
				if paid, err := seller.CloseSale(sale.ID, cmp.Or(c.selector, ledger.FormatAccount(2))); err != nil || !paid.IsPaid {
					t.Errorf("accepting the payment has the error %v, expected a paid sale", err)
				}
			})
		})
	}
}

// A halt leaves it open whether the payment precedes the sale, and the phone's clock is slow.
func TestPaymentOfUnknownAgeHasAWarning(t *testing.T) {
	const skew = -time.Hour
	phonenet.Run(t, 1, phonenet.UseShortDelays, func(t *testing.T, n *phonenet.Network) {
		config := buildPhoneConfig(n, 1)
		config.WallClock = func() time.Time { return time.Now().Add(skew) }
		buyer, seller := openSession(t, buildPhoneConfig(n, 0), false), openSession(t, config, false)
		waitForIncoming(n, seller, 0)
		n.Require(seller.Client.Close())
		payDirectly(n, buyer, "old", ledger.Output{Recipient: 1, Amount: 5})
		n.Update(func() { n.IsHalted = true })
		time.Sleep(5 * time.Minute)
		seller = openSession(t, config, true)
		sale := createSkewedSale(n, seller, skew)
		n.Require(seller.Client.Close())
		n.Update(func() { n.IsHalted = false })
		time.Sleep(2 * phonenet.SlotLength)

		seller = openSession(t, config, false)
		waitForIncoming(n, seller, 1)
		if label := seller.GetOverview().DescribeSale(must(seller.GetSale(sale.ID))).Label; label != "May be old" {
			t.Errorf("the sale has the label %q, expected %q", label, "May be old")
		}
	})
}

// CreatedAt is from the entry's clock or, offline, from the phone's. Either may be wrong by skew.
func TestSaleIsWatchedByThePhonesClock(t *testing.T) {
	for name, skew := range map[string]time.Duration{"control": 0, "slow clock": -time.Hour, "fast clock": time.Hour} {
		t.Run(name, func(t *testing.T) {
			phonenet.Run(t, 1, phonenet.UseShortDelays, func(t *testing.T, n *phonenet.Network) {
				seller := openSession(t, buildPhoneConfig(n, 1), false)
				waitForIncoming(n, seller, 0)
				id := must(seller.CreateSale(5)).ID
				n.Require(seller.updateState(func(state *localState) {
					state.Sales[0].CreatedAt = state.Sales[0].CreatedAt.Add(skew)
				}))
				if !must(seller.WatchSale(must(seller.GetSale(id)))) {
					t.Error("a new sale is not watched")
				}
				time.Sleep(saleWatchDuration + time.Second)
				if must(seller.WatchSale(must(seller.GetSale(id)))) {
					t.Errorf("the sale is watched after %v", saleWatchDuration)
				}
			})
		})
	}
}

// Validators compare a slot with the start of its round, so after a few failed rounds a faulty proposer can send its
// block 40 s after the start of the slot that it claims. The seller is online, and so has that block's header.
func TestNewPaymentInABackdatedBlockIsAnArrival(t *testing.T) {
	for name, slotLag := range map[string]uint64{"control": 0, "backdated block": 4} {
		t.Run(name, func(t *testing.T) {
			phonenet.Run(t, 1, phonenet.UseShortDelays, func(t *testing.T, n *phonenet.Network) {
				seller := openSession(t, buildPhoneConfig(n, 1), false)
				waitForIncoming(n, seller, 0)
				n.Update(func() { n.IsHalted = true })
				time.Sleep(time.Minute)
				n.AdvanceToOffset(phonenet.CommitOffset + time.Second)
				sale := must(seller.CreateSale(5))
				commitPayment(n, slotLag)
				time.Sleep(2 * phonenet.SlotLength)
				waitForIncoming(n, seller, 1)
				if arrivals := must(seller.GetSale(sale.ID)).Arrivals; len(arrivals) != 1 {
					t.Errorf("the sale has %d arrivals, expected 1", len(arrivals))
				}
			})
		})
	}
}

// commitPayment ends any halt with a block in which account 2 pays 5 to account 1. Its slot is early by slotLag.
func commitPayment(n *phonenet.Network, slotLag uint64) {
	contents := ledger.UnsignedTransaction{Kind: ledger.KindPayment, Account: 2}
	contents.Sequence = uint64(len(n.ListExecuted(2)))
	contents.Outputs = []ledger.Output{{Recipient: 1, Amount: 5}}
	seed := phonenet.GetAccountSeed(2)
	signed := must(contents.Sign(n.Chain.Genesis.ID(), ed25519.NewKeyFromSeed(seed[:])))
	n.Update(func() {
		n.IsHalted, n.SlotError = false, -slotLag
		n.Pool.Add(must(n.State.Check(signed)))
	})
	time.Sleep(phonenet.SlotLength)
	n.Update(func() { n.SlotError = 0 })
}
