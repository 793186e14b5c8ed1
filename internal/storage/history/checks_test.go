package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/storage/store"
)

func listAllColumns() columnSet { return columnSet(bytes.Repeat([]byte{0xff}, columnCount/8)) }

// findIncompleteShare describes a running, truthful validator that lacks its share or has an old segment to delete.
func (n *testNetwork) findIncompleteShare() error {
	for _, v := range n.listValidators() {
		if v.stop == nil || v.isPassive || v.behavior != answersTruthfully {
			continue
		}
		t, status := v.service.tip.Load(), v.service.GetStatus(0)
		if status.HeldCount < status.SegmentCount {
			return fmt.Errorf("%s has status %+v", v.member.Name, status)
		}
		starts, err := v.blocks.ListSegments()
		requireNoError(n.t, err)
		if !v.service.keepsAllBlocks(t) && len(starts) > 0 && !v.service.isRecent(t, starts[0]) {
			return fmt.Errorf("%s has segment %d whole, with status %+v", v.member.Name, starts[0], status)
		}
	}
	return nil
}

// requireAllBlocks reads every block through v, as an export does, and verifies it.
func (n *testNetwork) requireAllBlocks(v *testValidator) {
	n.t.Helper()
	for height := uint64(1); height <= n.getHeight(); height++ {
		record, logError := v.blocks.Read(height)
		err := logError
		if err != nil {
			record, err = v.service.ReadRecord(context.Background(), height)
		}
		if errors.Is(logError, store.ErrCorrupt) && errors.Is(err, store.ErrNotFound) {
			// The segment is not coded, and the replica fetches a block that a read finds corrupt.
			n.backfillBlocks(v, height)
			record, err = v.blocks.Read(height)
		}
		requireNoError(n.t, err)
		n.requireBlock(height, record)
	}
}

func (n *testNetwork) requireBlock(height uint64, actual store.Record) {
	n.t.Helper()
	block, proof := n.chain[height], chain.ReadBlockProof(wire.NewReader(actual.Proof))
	expected := block.record
	if proof.Header != block.header || verifyTestProof(proof, block.signingEpoch) != nil || actual.Height != height ||
		!bytes.Equal(actual.Body, expected.Body) || !bytes.Equal(actual.Results, expected.Results) ||
		!bytes.Equal(actual.Extension, expected.Extension) || !bytes.Equal(actual.Actions, expected.Actions) {
		n.t.Fatalf("block %d differs from the saved one", height)
	}
}
