package state

import (
	"bytes"
	"testing"

	"github.com/bilvana/mixledger/internal/ledger"
)

// An answer that depended on a forged request's rows would disclose the payout's.
func TestOnlyAPayersSignatureGetsThePayoutsAmounts(t *testing.T) {
	f := newFixture(t, 4, 100)
	rows := []ledger.Output{{Recipient: 2, Amount: 5}, {Recipient: 3, Amount: 7}}
	f.requireApproval(approval{name: "week", payers: []uint32{0}, rows: rows}, ledger.OutcomeConfirmed)
	for name, testCase := range map[string]struct {
		payout          string
		account, signer int
		amount          uint64
		isUnpacked      bool
	}{
		"approved":        {"week", 0, 0, 7, true},
		"other amount":    {"week", 0, 0, 8, false},
		"other payout":    {"month", 0, 0, 7, false},
		"no payer":        {"week", 1, 1, 7, false},
		"forged":          {"week", 0, 1, 7, false},
		"unknown account": {"week", 4, 1, 7, false},
	} {
		signed := f.signUnsigned(ledger.UnsignedTransaction{
			Kind: ledger.KindPayout, Account: uint32(testCase.account), Payout: ledger.DerivePayoutID(testCase.payout),
			Outputs: []ledger.Output{rows[0], {Recipient: 3, Amount: testCase.amount}},
			Orders:  []ledger.OrderPart{{ID: ledger.OrderID{1}, RowCount: 2, IsList: true}},
		}, deriveKey(testCase.signer))
		submission := ledger.Submission{Transactions: []ledger.Transaction{signed}, Packings: []ledger.Packing{ledger.PackingRecipients}}
		requests := f.state.DecodeRequests([][]byte{submission.Encode()})
		answer := ledger.SetUnpackFailures(make([][]byte, 1), requests, 100)[0]
		if bytes.Equal(requests[0].Transactions, signed) != testCase.isUnpacked || ledger.IsUnpackFailureOf(answer, signed) == testCase.isUnpacked {
			t.Errorf("%s: the request is %+v, and its answer %x", name, requests[0], answer)
		}
	}
}
