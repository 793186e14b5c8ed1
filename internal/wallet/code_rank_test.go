package wallet

import (
	"slices"
	"testing"

	"github.com/bilvana/mixledger/client"
)

// In every sequence of up to five codes of one buyer, the sale is paid if any code has paid it, and otherwise open if
// any code is. It lists arrivals only if all have failed.
func TestSaleOutcomeDoesNotDependOnTheOrderOfCodes(t *testing.T) {
	spentSequence := uint64(1)
	accepted := []client.IncomingPayment{{Sequence: &spentSequence}}
	paid, open := client.Carried{Status: client.StatusConfirmed}, client.Carried{Status: client.StatusSent}
	spent := client.Carried{Status: client.StatusConfirmed, Sequence: spentSequence}
	choices := []client.Carried{paid, open, spent, {Status: client.StatusRejected}, {Status: client.StatusCancelled}}
	var checkExtensions func(codes []client.Carried, shown client.Carried)
	checkExtensions = func(codes []client.Carried, shown client.Carried) {
		var sale Sale
		sale.setCarried(shown, accepted)
		isPaid := slices.Contains(codes, paid)
		isOpen := !isPaid && slices.Contains(codes, open)
		isFailed := !isPaid && !isOpen && !slices.Contains(codes, spent)
		if sale.IsPaid != isPaid || sale.IsOpen() != isOpen || sale.hasFailedCode() != isFailed {
			t.Fatalf("the sale shows %+v for the codes %+v", shown, codes)
		}
		if len(codes) == 5 {
			return
		}
		for _, later := range choices {
			next := shown
			if replacesCode(later, shown, accepted) {
				next = later
			}
			checkExtensions(append(slices.Clip(codes), later), next)
		}
	}
	for _, first := range choices {
		checkExtensions([]client.Carried{first}, first)
	}
}

// hasFailedCode reports whether the sale's code moved no money. Its buyer may still pay the order directly.
func (s Sale) hasFailedCode() bool { return s.Carried != nil && hasFailed(*s.Carried) }
