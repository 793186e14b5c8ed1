package system

import (
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/ledger"
)

// A validator serves the snapshot that it has installed, and its peers refuse one of another size.
func TestPayoutWithAnEmptyHistoryIsRefused(t *testing.T) {
	encoded := NewCandidate("week", []ledger.Output{{Recipient: 1, Amount: 5}}).Encode()
	if _, err := DecodePayout(encoded); err != nil {
		t.Fatal(err)
	}
	if _, err := DecodePayout(slices.Concat([]byte{flagHistory, 0, 0}, encoded[1:])); err == nil {
		t.Error("a second encoding of the payout decodes, expected an error")
	}
}
