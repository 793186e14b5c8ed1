package ledger

import (
	"os"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger/codec"
)

// Release 0.1.0 wrote the file, for a block with this account root.
func TestReceiptOfVersion1VerifiesAndCannotBeChanged(t *testing.T) {
	var root chain.Hash
	file, err := os.ReadFile("testdata/receipt-v1.bin")
	if err != nil || root.UnmarshalText([]byte("a5009adddfa5433b312416472964f9bf1c4b2b2632098e7145131df56bb15cfe")) != nil {
		t.Fatal(err)
	}
	for offset := -1; offset < len(file)-4; offset++ {
		modified := slices.Clone(file[:len(file)-4])
		if offset >= 0 {
			modified[offset] ^= 1
		}
		var executed ExecutedTransaction
		receipt, err := DecodeReceipt(codec.AppendChecksum(modified))
		if err == nil {
			executed, err = receipt.Verify(root)
		}
		isGenuine := slices.Equal(executed.Outputs, []Output{{1, 3}, {1, 300}}) && slices.Equal(executed.Outcomes, []Outcome{OutcomeConfirmed, OutcomeInsufficientFunds})
		if err == nil && !isGenuine || offset < 0 && err != nil {
			t.Errorf("with offset %d changed, Verify returned %+v and error %v", offset, executed, err)
		}
	}
}
