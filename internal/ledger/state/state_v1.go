package state

import (
	"slices"

	"github.com/bilvana/mixledger/internal/base/parallel"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/sha256batch"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/merkle"
	"github.com/bilvana/mixledger/internal/ledger/system"
)

func (s *State) buildTreeV1() {
	s.treeV1 = ledger.BuildTree(s.accounts)
	s.summary.AccountRoot = s.treeV1.ComputeRoot()
}

func (e *executor) updateTreeV1() {
	e.tree.update.Indexes = e.tree.update.Indexes[:0]
	leaves := merkle.LevelUpdate{Indexes: e.tree.loaded, Nodes: make([]chain.Hash, len(e.tree.loaded))}
	parallel.RunRanges(len(leaves.Nodes), merkle.MinParallelHashes, func(start, end int) {
		var queue sha256batch.Queue
		for offset := start; offset < end; offset++ {
			e.peekAccount(e.tree.loaded[offset]).QueueLeaf(&queue, &leaves.Nodes[offset])
		}
		queue.Flush()
	})
	e.tree.levelsV1 = make([]merkle.LevelUpdate, merkle.ComputeDepth(e.summary.AccountCount)+1)
	e.tree.levelsV1[0] = leaves
	e.summary.AccountRoot = e.state.treeV1.ComputeUpdate(e.tree.levelsV1, e.summary.AccountCount)
}

// convertAccountsV1 changes every account in the first block after format 1, and none in any other block.
func (e *executor) convertAccountsV1() {
	if e.parent.Format != chain.Format1 || e.summary.Format == chain.Format1 {
		return
	}
	converted := slices.Clone(e.state.accounts)
	e.tree.seed = ledger.ConvertAccounts(converted)
	for number := range converted {
		*e.editAccount(uint32(number)) = converted[number]
	}
}

// convertSystemV1 converts the system state if the next block is the first after format 1.
func (s *State) convertSystemV1(editor *system.Editor) {
	if s.summary.Format == chain.Format1 && s.next.protocol.Format != chain.Format1 {
		editor.ConvertFormat1(s.accounts, s.officeLog)
	}
}
