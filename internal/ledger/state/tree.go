package state

import (
	"slices"

	"github.com/bilvana/mixledger/internal/base/prefetch"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/merkle"
)

// typicalLinksSize exceeds the mean size in bytes of an account's two links.
const typicalLinksSize = 16

// treeChange is a block's effect on the account tree.
type treeChange struct {
	// loaded lists the overlay's accounts in ascending order. Until finishAccounts it is a scratch buffer.
	loaded []uint32
	// encodedLinks holds the links of each overlayLeaf, and obsolete ones.
	encodedLinks []byte

	seed   ledger.TreeSeed
	update merkle.DigestUpdate
	// nodes and recent are valid if isRebuilt.
	nodes  merkle.SaltedTree
	recent []ledger.RecentEntry
	// isConversion marks the first block after format 1, and the first after format 4.
	isConversion bool

	levelsV1     []merkle.LevelUpdate
	links, items []byte // here only so that the buffers are reused
}

func (t *treeChange) isRebuilt() bool { return len(t.update.Indexes) > 0 || t.isConversion }

// buildTree derives the tree and the account root from the accounts, the recent entries, tree.Seed and tree.Nodes.RootPath.
func (s *State) buildTree() {
	if s.summary.Format == chain.Format1 {
		s.buildTreeV1()
		return
	}
	var extra merkle.DigestUpdate
	appendRecentLeaves(&extra, uint32(len(s.accounts)), s.recent)
	appendOrdersLeaf(&extra, uint32(len(s.accounts)+len(s.recent)), computeOrdersLeaf(s.orders.appendPageDigests(nil)))
	s.tree = ledger.BuildAccountTree(s.tree.Seed, s.accounts, extra.Digests, s.tree.Nodes.RootPath)
	s.summary.AccountRoot = s.tree.Nodes.ComputeRoot()
	s.keepUpperTree()
}

// maxUpperTreeBytes bounds the trees whose second parts a State can still give: 32 with two million accounts, and those of
// nearly three hours with 60,000.
const maxUpperTreeBytes = 33 << 20

// maxUpperTrees is a day of blocks.
const maxUpperTrees = 8640

// upperTree is the top of the account tree from height until the next change.
type upperTree struct {
	height uint64
	nodes  *merkle.UpperTree
}

func (s *State) keepUpperTree() {
	nodes := s.tree.Nodes.CopyUpperTree()
	maxCount := min(maxUpperTreeBytes/nodes.ComputeSize(), maxUpperTrees)
	s.upperTrees = append(slices.Delete(s.upperTrees, 0, max(len(s.upperTrees)+1-maxCount, 0)), upperTree{s.summary.Height, nodes})
}

// startTreeChange runs before the block's transactions.
func (e *executor) startTreeChange() {
	e.tree.seed, e.tree.encodedLinks = e.state.tree.Seed, e.tree.encodedLinks[:0]
	e.sentLog = newSentLog(e.summary.Height, e.sentLog)
	e.tree.isConversion = e.orders.dropsParent || e.parent.Format == chain.Format1 && e.summary.Format != chain.Format1
	e.convertAccountsV1()
	if e.summary.Format != chain.Format1 && e.summary.Height >= ledger.ViewKeyLifetime {
		e.rotateViewKeys()
	}
}

// rotateViewKeys replaces the view keys of at most eight accounts, so that a former reader of the ledger, who does not
// know the current seed, loses each key within ledger.ViewKeyLifetime blocks.
func (e *executor) rotateViewKeys() {
	for number := uint32(e.summary.Height % ledger.ViewKeyLifetime); number < e.summary.AccountCount; number += ledger.ViewKeyLifetime {
		account := e.editAccount(number)
		account.ViewKey = e.tree.seed.DeriveViewKey(number, account.Key)
	}
}

// hashDirtyAccounts updates the accumulators and the overlayLeaf of every dirty account.
func (e *executor) hashDirtyAccounts() {
	e.chains.computeAccumulators()
	change, parentDigests := &e.tree, e.state.tree.Digests
	numbers := e.dirty.appendNumbers(change.loaded[:0])
	clear(e.dirty)
	digests := resetBuffer(change.update.Digests, len(numbers)*merkle.DigestSize)[:len(numbers)*merkle.DigestSize]
	if e.summary.Format != chain.Format1 {
		ledger.ComputeLeafDigests(digests, func(offset int) *ledger.Account { return e.peekAccount(numbers[offset]) })
	}
	links := growBuffer(change.encodedLinks, len(numbers)*typicalLinksSize)
	for offset, number := range numbers {
		if offset+prefetch.Distance < len(numbers) {
			prefetch.RequestValue(e.getParentAccount(numbers[offset+prefetch.Distance]))
			prefetch.RequestValue(e.getLeaf(numbers[offset+prefetch.Distance]))
		}
		before, after, leaf := e.getParentAccount(number), e.getAccountAt(e.indexes[number]-1), e.getLeaf(number)
		after.unhashedCounts = [2]uint32{}
		sentOffset := len(links)
		links = ledger.AppendLink(links, &before.Sent, &after.Sent)
		receivedOffset := len(links)
		links = ledger.AppendLink(links, &before.Received, &after.Received)
		leaf.digest, leaf.linkOffset = chain.Hash(digests[offset*merkle.DigestSize:]), uint32(sentOffset)
		leaf.linkSizes = [2]uint8{uint8(receivedOffset - sentOffset), uint8(len(links) - receivedOffset)}
		// The seed must not depend on which unchanged accounts the executor happened to load. A link implies a new count.
		start := int(number) * merkle.DigestSize
		leaf.isChanged = len(links) > sentOffset || start >= len(parentDigests) || leaf.digest != chain.Hash(parentDigests[start:])
	}
	change.loaded, change.encodedLinks, change.update.Digests = numbers, links, digests
}

// finishAccounts computes the links of Results and the account root.
func (e *executor) finishAccounts() {
	e.hashDirtyAccounts()
	change := &e.tree
	for _, number := range e.numbers {
		e.dirty.addNumber(number)
	}
	numbers := e.dirty.appendNumbers(resetBuffer(change.loaded, len(e.numbers)))
	clear(e.dirty)
	leafCount := len(numbers) + 2*len(e.state.recent)
	indexes, digests := resetBuffer(change.update.Indexes, leafCount), resetBuffer(change.update.Digests, leafCount*merkle.DigestSize)
	e.results.SetLinkBuffer(resetBuffer(change.links, typicalLinksSize*len(numbers)))
	for offset, number := range numbers {
		if offset+4*prefetch.Distance < len(numbers) {
			prefetch.RequestValue(e.getLeaf(numbers[offset+4*prefetch.Distance]))
			upcoming := e.getLeaf(numbers[offset+2*prefetch.Distance])
			prefetch.RequestBytes(change.encodedLinks[upcoming.linkOffset:][:upcoming.linkSizes[0]+upcoming.linkSizes[1]])
		}
		leaf := e.getLeaf(number)
		links := change.encodedLinks[leaf.linkOffset:]
		e.results.AddLink(ledger.GetSentKey(number), links[:leaf.linkSizes[0]])
		e.results.AddLink(ledger.GetReceivedKey(number), links[leaf.linkSizes[0]:][:leaf.linkSizes[1]])
		if leaf.isChanged {
			indexes, digests = append(indexes, number), append(digests, leaf.digest[:]...)
		}
	}
	change.loaded, change.links, change.update = numbers, e.results.GetLinkBuffer(), merkle.DigestUpdate{Indexes: indexes, Digests: digests}
	if e.summary.Format == chain.Format1 {
		e.updateTreeV1()
	} else {
		e.rebuildTree()
	}
}

func (e *executor) rebuildTree() {
	change := &e.tree
	if !change.isRebuilt() {
		return
	}
	accountCount, changedCount := e.summary.AccountCount, len(change.update.Indexes)
	ordersLeaf, freeLeafCount := e.orders.finish(e.parentOrders), ledger.MaxAccounts-int(accountCount)
	if ordersLeaf != (chain.Hash{}) {
		freeLeafCount = max(freeLeafCount-1, 0)
	}
	if change.recent = change.recent[:0]; e.summary.Format < chain.Format5 {
		change.recent = listRecentEntries(change.recent, e.state.recent, e.sentLog, freeLeafCount)
	}
	appendRecentLeaves(&change.update, accountCount, change.recent)
	appendOrdersLeaf(&change.update, accountCount+uint32(len(change.recent)), ordersLeaf)
	change.seed = change.seed.Advance(change.update.Digests)
	var items []byte
	if e.summary.Format >= chain.Format5 {
		items = e.computeItems()
	}
	shape := merkle.Shape{AccountCount: accountCount, ExtraCount: uint32(len(change.update.Indexes) - changedCount)}
	_, shape.RootDepth = merkle.ComputeItemLayout(len(items) / merkle.ItemSize)
	if change.nodes.Build(change.seed.DeriveSalt(), shape, e.state.tree.Digests, change.update); len(items) > 0 {
		e.sentLog.outcomes.nodes.Build(items, &change.nodes)
	}
	e.summary.AccountRoot = change.nodes.ComputeRoot()
}

// appendOrdersLeaf adds the last leaf of the tree, unless no account has an order record.
func appendOrdersLeaf(update *merkle.DigestUpdate, index uint32, leaf chain.Hash) {
	if leaf != (chain.Hash{}) {
		update.Indexes, update.Digests = append(update.Indexes, index), append(update.Digests, leaf[:]...)
	}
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
		size := int(change.nodes.GetShape().CountLeaves()) * merkle.DigestSize
		s.tree.Digests = slices.Grow(s.tree.Digests, max(size-len(s.tree.Digests), 0))[:size]
		change.update.Apply(s.tree.Digests, 0)
		s.recent, change.recent = change.recent, s.recent
		s.treeV1, s.tree.Seed, s.tree.Nodes, change.nodes = nil, change.seed, change.nodes, s.tree.Nodes
		s.keepUpperTree()
	}
}
