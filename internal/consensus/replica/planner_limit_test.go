package replica

import (
	"testing"

	"github.com/bilvana/mixledger/internal/consensus/protocol"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
)

func TestChunksOfAllRangesFitTheReadsOfOneBlock(t *testing.T) {
	if protocol.MaxRangeCount > ledgerstate.MaxChunkCount {
		t.Errorf("a plan has up to %d ranges, and a block has room for the reads of %d", protocol.MaxRangeCount, ledgerstate.MaxChunkCount)
	}
}
