package wallet

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/phonenet"
)

// One payment precedes a sale and one follows it, among halts, backdated blocks, reopens and wrong clocks. The sale can
// always accept the new one, and on a correct clock the old one is hidden or has a warning.
func TestRandomArrivals(t *testing.T) {
	runSeeds(t, func(run *randomRun) {
		n, skews := run.network, []time.Duration{0, 0, 40 * time.Second, 5 * time.Minute, -40 * time.Second, -time.Hour}
		saleSkew, entrySkew := pickElement(run, skews), pickElement(run, skews)
		readSkew := pickElement(run, skews)
		run.logStep("skews of the sale, the reading and the entry:", saleSkew, readSkew, entrySkew)
		config := buildPhoneConfig(n, 1)
		config.WallClock = func() time.Time { return time.Now().Add(readSkew) }
		seller := openSession(run.T, config, false)
		waitForIncoming(n, seller, 0)
		reopenWallet := func(isOffline bool) {
			n.Require(seller.Client.Close())
			seller = openSession(run.T, config, isOffline)
			run.logStep("open, offline:", isOffline)
		}
		advanceTime := func(isHalted bool) {
			duration := time.Duration(run.random.Int64N(int64(pickElement(run, skews[2:4]))))
			run.logStep("wait", duration, "halted:", isHalted)
			n.Update(func() { n.IsHalted = isHalted })
			time.Sleep(duration)
		}
		drawBool := func() bool { return run.random.IntN(2) == 0 }

		reopenWallet(drawBool())
		commitPayment(n, 0)
		advanceTime(drawBool())
		slotLag := pickElement(run, []uint64{0, 0, 2, 4, 9})
		if slotLag > 0 {
			n.Update(func() { n.IsHalted = true })
			time.Sleep(time.Duration(slotLag+1) * phonenet.SlotLength)
		}
		n.Update(func() { n.Validators[0].PhoneClockSkew = entrySkew })
		reopenWallet(drawBool())
		time.Sleep(time.Duration(run.random.IntN(3)) * time.Second)
		sale := createSkewedSale(n, seller, saleSkew)
		n.Update(func() { n.Validators[0].PhoneClockSkew = 0 })
		reopenWallet(drawBool())
		if drawBool() {
			advanceTime(slotLag > 0 || drawBool())
		}
		run.logStep("pay with a slot lag of", slotLag)
		commitPayment(n, slotLag)
		advanceTime(drawBool())
		n.Update(func() { n.IsHalted = false })
		time.Sleep(phonenet.SlotLength)
		if seller.IsOffline || drawBool() {
			reopenWallet(false)
		}
		waitForIncoming(n, seller, 2)

		sale = must(seller.GetSale(sale.ID))
		for _, arrival := range slices.Concat(sale.Arrivals, sale.OtherArrivals) {
			if saleSkew == 0 && arrival.Index == 0 && !arrival.PredatesSale {
				run.reportViolation("the old payment has no warning: %+v", arrival)
			}
		}
		isListed := strings.Contains(seller.GetSnapshot().FormatActivity(), "arrival-1:")
		if paid, err := seller.CloseSale(sale.ID, "arrival-1"); !isListed || !paid.IsPaid {
			run.reportViolation("the new payment is hidden (%v): %+v", err, seller.Client.ListIncoming()[0])
		}
	})
}
