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

func TestPoolOffersAFreezeBeforeABulkEnrolment(t *testing.T) {
	f, enrolment := newOfficeFixture(t, 2, 100), ledger.UnsignedTransaction{Kind: ledger.KindEnrol}
	for index := range 10 {
		enrolment.Keys = append(enrolment.Keys, derivePublicKey(10+index))
	}
	freeze := f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindFreeze, Account: 1})
	var pool Pool
	pool.Add(f.checkTransactions(f.signUnsigned(enrolment), f.signPayment(0, ledger.Output{Recipient: 1, Amount: 1}), freeze))
	if selected := pool.Select(testMaxBodyBytes, 1); len(selected) != 3 || !bytes.Equal(selected[0], freeze) {
		t.Errorf("the first of %d transactions is not the freeze", len(selected))
	}
}
