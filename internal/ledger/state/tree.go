package state

import (
	"github.com/bilvana/mixledger/internal/base/parallel"
	"github.com/bilvana/mixledger/internal/base/prefetch"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/sha256batch"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/merkle"
)

// treeChange is a block's effect on the account tree.
type treeChange struct {
	// loaded lists the overlay's accounts in ascending order, and overlayIndexes their indexes in changeSet.accounts.
	loaded, overlayIndexes []uint32

	seed   ledger.TreeSeed
	update merkle.DigestUpdate
	// nodes and recent are valid if isRebuilt.
	nodes  merkle.SaltedTree
	recent []ledger.RecentEntry
	// isConversion marks the first block of format 2.
	isConversion bool

	levelsV1 []merkle.LevelUpdate
	links    []byte // here only so that the buffer is reused
}

func (t *treeChange) isRebuilt() bool { return len(t.update.Indexes) > 0 || t.isConversion }

// buildTree derives the tree and the account root from the accounts, the recent entries and tree.Seed.
func (s *State) buildTree() {
	if s.summary.Format == chain.Format1 {
		s.treeV1 = ledger.BuildTree(s.accounts)
		s.summary.AccountRoot = s.treeV1.ComputeRoot()
		return
	}
	var extra merkle.DigestUpdate
	appendRecentLeaves(&extra, uint32(len(s.accounts)), s.recent)
	s.tree = ledger.BuildAccountTree(s.tree.Seed, s.accounts, extra)
	s.summary.AccountRoot = s.tree.Nodes.ComputeRoot()
}

// startTreeChange runs before the block's transactions. The first block of format 2 changes every account.
func (e *executor) startTreeChange() {
	e.tree.seed = e.state.tree.Seed
	if spare := e.sentLog; spare != nil {
		*spare = sentLog{height: e.summary.Height, accounts: spare.accounts[:0], senders: spare.senders[:0], entries: spare.entries[:0]}
	} else {
		e.sentLog = &sentLog{height: e.summary.Height}
	}
	if e.tree.isConversion = e.parent.Format == chain.Format1 && e.summary.Format != chain.Format1; e.tree.isConversion {
		for number := range e.parent.AccountCount {
			e.loadAccount(number)
		}
		e.tree.seed = ledger.ConvertAccounts(e.accounts)
	}
}

// finishAccounts computes the accumulators, the links and the account root, and clears State.overlayIndexes.
func (e *executor) finishAccounts() {
	e.chains.computeAccumulators(e.accounts)
	change, indexes, set := &e.tree, e.state.overlayIndexes, newAccountSet(e.summary.AccountCount)
	if e.summary.Format != chain.Format1 {
		for index, number := range e.newKeyOwners {
			e.editAccount(number).ViewKey = change.seed.DeriveViewKey(number, e.newKeys[index])
		}
	}
	for _, number := range e.numbers {
		set.addNumber(number)
	}
	change.loaded, change.overlayIndexes = set.appendNumbers(resetBuffer(change.loaded, len(e.numbers))), resetBuffer(change.overlayIndexes, len(e.numbers))
	e.results.SetLinkBuffer(resetBuffer(change.links, 16*len(change.loaded)))
	for offset, number := range change.loaded {
		if offset+prefetch.Distance < len(change.loaded) {
			upcoming := change.loaded[offset+prefetch.Distance]
			prefetch.RequestValue(e.getParentAccount(upcoming))
			prefetch.RequestValue(&e.accounts[indexes[upcoming]-1])
		}
		change.overlayIndexes = append(change.overlayIndexes, indexes[number]-1)
		e.results.AddLinks(number, e.getParentAccount(number), &e.accounts[indexes[number]-1])
		indexes[number] = 0
	}
	if change.links = e.results.GetLinkBuffer(); e.summary.Format == chain.Format1 {
		e.updateTreeV1()
	} else {
		e.rebuildTree()
	}
}

func (e *executor) getLoadedAccount(offset int) *ledger.Account {
	return &e.accounts[e.tree.overlayIndexes[offset]]
}

func (e *executor) rebuildTree() {
	change, parent := &e.tree, e.state.tree.Digests
	size := len(change.loaded) * merkle.DigestSize
	digests := resetBuffer(change.update.Digests, size+len(e.state.recent)*2*merkle.DigestSize)[:size]
	ledger.ComputeLeafDigests(digests, e.getLoadedAccount)
	// The seed must not depend on which unchanged accounts the executor happened to load.
	change.update = merkle.DigestUpdate{Indexes: resetBuffer(change.update.Indexes, len(change.loaded)+2*len(e.state.recent)), Digests: digests[:0]}
	for offset, number := range change.loaded {
		digest, start := digests[offset*merkle.DigestSize:][:merkle.DigestSize], int(number)*merkle.DigestSize
		if start >= len(parent) || chain.Hash(digest) != chain.Hash(parent[start:]) {
			change.update.Indexes, change.update.Digests = append(change.update.Indexes, number), append(change.update.Digests, digest...)
		}
	}
	if change.isRebuilt() {
		change.recent = listRecentEntries(change.recent, e.state.recent, e.sentLog, ledger.MaxAccounts-int(e.summary.AccountCount))
		appendRecentLeaves(&change.update, e.summary.AccountCount, change.recent)
		change.seed = change.seed.Advance(change.update.Digests)
		change.nodes.Build(change.seed.DeriveSalt(), merkle.Shape{AccountCount: e.summary.AccountCount, ExtraCount: uint32(len(change.recent))}, parent, change.update)
		e.summary.AccountRoot = change.nodes.ComputeRoot()
	}
}

func (e *executor) updateTreeV1() {
	leaves := merkle.LevelUpdate{Indexes: e.tree.loaded, Nodes: make([]chain.Hash, len(e.tree.loaded))}
	parallel.RunRanges(len(leaves.Nodes), merkle.MinParallelHashes, func(start, end int) {
		var queue sha256batch.Queue
		for offset := start; offset < end; offset++ {
			e.getLoadedAccount(offset).QueueLeaf(&queue, &leaves.Nodes[offset])
		}
		queue.Flush()
	})
	e.tree.levelsV1 = make([]merkle.LevelUpdate, merkle.ComputeDepth(e.summary.AccountCount)+1)
	e.tree.levelsV1[0] = leaves
	e.summary.AccountRoot = e.state.treeV1.ComputeUpdate(e.tree.levelsV1, e.summary.AccountCount)
}

// commitTree requires the mutex and the new summary. It leaves the old nodes and an expired log in changes, for reuse.
func (s *State) commitTree(changes *changeSet) {
	change := &changes.tree
	if s.summary.Format == chain.Format1 {
		s.treeV1.ApplyUpdate(change.levelsV1)
		return
	}
	s.sentLogs, changes.sentLog = appendSentLog(s.sentLogs, changes.sentLog)
	if change.isRebuilt() {
		s.tree.Digests = append(s.tree.Digests, make([]byte, len(s.accounts)*merkle.DigestSize-len(s.tree.Digests))...)
		change.update.Apply(s.tree.Digests, 0)
		s.recent, change.recent = change.recent, s.recent
		s.treeV1, s.tree.Seed, s.tree.Nodes, change.nodes = nil, change.seed, change.nodes, s.tree.Nodes
	}
}
