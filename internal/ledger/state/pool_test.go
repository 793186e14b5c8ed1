package state

import (
	"bytes"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/ledger"
)

func TestPool(t *testing.T) {
	f := newFixture(t, 4, 100)
	a, b, c, d := f.signPayment(0, ledger.Output{Recipient: 1, Amount: 1}), f.signPayment(1, ledger.Output{Recipient: 0, Amount: 1}), f.signPayment(2, ledger.Output{Recipient: 0, Amount: 1}), f.signPayment(3, ledger.Output{Recipient: 0, Amount: 1})
	pool := NewPool(3*len(a), 2)
	requireTaken := func(taken []byte, expected ...ledger.Transaction) {
		t.Helper()
		if !bytes.Equal(taken, slices.Concat(expected...)) {
			t.Fatalf("took %d bytes, expected %d specific transactions", len(taken), len(expected))
		}
	}
	if droppedCount := pool.Add(f.checkTransactions(a, b, a, c, d)); droppedCount != 1 {
		t.Fatalf("droppedCount is %d, expected 1", droppedCount)
	}
	requireTaken(pool.TakeNew(2*len(a)), a, b)
	requireTaken(pool.TakeNew(1000), c)
	requireTaken(pool.TakeNew(1000))
	requireTaken(pool.TakeAll(1000), a, b, c)
	f.commitBlock(b)
	pool.Prune(f.state)
	pool.Add(f.checkTransactions(d))
	requireTaken(pool.TakeNew(1000), a, c, d)
	f.commitBlock(a)
	if expiredCount := pool.Prune(f.state); expiredCount != 1 {
		t.Fatalf("expiredCount is %d, expected 1", expiredCount)
	}
	requireTaken(pool.TakeNew(1000), d)
}
