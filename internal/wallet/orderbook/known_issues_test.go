package orderbook

import (
	"fmt"
	"testing"

	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/ledger"
)

// Another copy has paid the same rows under a key that a birthday search pairs with the order's.
func TestKnownIssueListWithTheTagAndRowsOfAnotherIsReportedPaid(t *testing.T) {
	book, order := buildResolvedList(0, 10, firstPart)
	for number, isUsed := 0, map[ledger.OrderTag]bool{}; ; number++ {
		order.Key = fmt.Sprint(number)
		book.assignSeed(order)
		tag := order.getTag(Span{})
		if isUsed[tag] {
			book.Foreign[0].Parts[0].Tag = tag[:]
			break
		}
		isUsed[tag] = true
	}
	var violation error
	if book.adoptForeignRows(order); order.Rows[0].Status == StatusConfirmed {
		violation = fmt.Errorf("the key %s has paid nothing, and its row is confirmed", order.Key)
	}
	knownissue.ExpectFailure(t, violation)
}
