package state

import (
	"bytes"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/ledger"
)

func TestPoolSharesItsLimitsBetweenAccounts(t *testing.T) {
	f := newFixture(t, 4, 100)
	row := ledger.Output{Recipient: 3, Amount: 1}
	first, second, third, other := f.signPayment(0, row), f.signPayment(0, row), f.signPayment(0, row), f.signPayment(1, row)
	var pool Pool
	requireSelected := func(maxBytes int, expected ...ledger.Transaction) {
		t.Helper()
		if selected := pool.Select(maxBytes, 1); !bytes.Equal(slices.Concat(selected...), slices.Concat(expected...)) {
			t.Fatalf("selected %d transactions, expected %d specific ones", len(selected), len(expected))
		}
	}
	pool.Add(f.checkTransactions(third, second, other, first, third))
	requireSelected(1000, first, second, third, other)
	requireSelected(2*len(first), first, other)
	if removedCount := pool.Limit(3*len(first), 1); removedCount != 1 {
		t.Fatalf("removedCount is %d, expected 1", removedCount)
	}
	f.commitBlock(first)
	pool.Prune(f.state, 2)
	pool.Add(f.checkTransactions(third))
	requireSelected(1000, second, third, other)
	f.commitBlock(second)
	if expiredCount := pool.Prune(f.state, 2); expiredCount != 1 {
		t.Fatalf("expiredCount is %d, expected 1", expiredCount)
	}
	requireSelected(1000, third)
}
