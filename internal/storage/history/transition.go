package history

import (
	"context"
	"fmt"
	"slices"
	"sort"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/storage/store"
)

// FindTransition returns the transition in the first coded block whose header names a roster after epoch. The caller
// verifies it. The error matches store.ErrNotFound if the share's proofs show no such block.
func (s *Service) FindTransition(ctx context.Context, epoch uint32) (chain.Transition, error) {
	var starts []uint64
	for number := range s.tip.Load().countSegments() {
		if start := number * store.HeightsPerSegment; s.share.getFiles(start).hasIndex() {
			starts = append(starts, start)
		}
	}
	var height uint64 // The search visits the segments that have such a block in descending order.
	sort.Search(len(starts), func(index int) bool {
		proofs, _ := s.share.loadProofs(starts[index]) // An error unlists the file for the next call.
		position := slices.IndexFunc(proofs, func(proof []byte) bool { return chain.ReadHeader(wire.NewReader(proof)).RosterEpoch > epoch })
		if position >= 0 {
			height = getFirstHeight(starts[index]) + uint64(position)
		}
		return position >= 0
	})
	record, err := s.ReadRecordPrivately(ctx, height)
	if err != nil {
		return chain.Transition{}, err
	}
	block, err := blocksync.ParseRecord(record)
	if err != nil {
		return chain.Transition{}, err
	}
	if block.Actions.Change == nil {
		return chain.Transition{}, fmt.Errorf("transition of roster epoch %d: %w", epoch, store.ErrNotFound)
	}
	return chain.Transition{Proof: block.Proof, Change: block.Actions.Change.Change}, nil
}
