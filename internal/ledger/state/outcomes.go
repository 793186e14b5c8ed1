package state

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"

	"github.com/bilvana/mixledger/internal/base/prefetch"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/sha256batch"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/merkle"
)

// candidateRange is a cyclic range of the candidates for items.
type candidateRange struct{ candidateCount, first, count int }

// selectCandidates returns at most maxCount candidates. seed chooses the first, so that no account is always left out.
func selectCandidates(candidateCount, maxCount int, seed *ledger.TreeSeed) candidateRange {
	if candidateCount <= maxCount {
		return candidateRange{candidateCount, 0, candidateCount}
	}
	salt := seed.DeriveSalt()
	return candidateRange{candidateCount, int(binary.BigEndian.Uint32(salt[:]) % uint32(candidateCount)), maxCount}
}

// findItem returns the offset in the range of the candidate at index, and whether it is selected.
func (s candidateRange) findItem(index int) (int, bool) {
	offset := index - s.first
	if offset < 0 {
		offset += s.candidateCount
	}
	return offset, offset < s.count
}

// outcomeTree is the item tree of one block: first the items of its sent entries, then those of the credited accounts.
type outcomeTree struct {
	// credited lists in ascending order the accounts that a single payment has paid.
	credited       []uint32
	sent, received candidateRange
	nodes          merkle.ItemTree
	// payees has one element for each received item.
	payees []ledger.PayeeState
	// sealedBalances is parallel to sentLog.accounts, or empty if the tree is too deep for them.
	sealedBalances [][ledger.SealedBalanceSize]byte
}

func (t *outcomeTree) countItems() int { return t.sent.count + t.received.count }

func (t *outcomeTree) getSealedBalance(sender int) []byte {
	if len(t.sealedBalances) == 0 {
		return nil
	}
	return t.sealedBalances[sender][:]
}

// noteCredit makes account a candidate for a received item if entry is a single payment's.
func (e *executor) noteCredit(account uint32, entry *ledger.ReceivedEntry) {
	if e.summary.Format >= chain.Format5 && entry.OrderID != (ledger.OrderID{}) {
		credited := &e.sentLog.outcomes.credited
		*credited = append(growBuffer(*credited, 1), account)
	}
}

// computeItems returns the block's items, concatenated. It requires the final accounts and seed, and an empty e.dirty.
func (e *executor) computeItems() []byte {
	log, tree := e.sentLog, &e.sentLog.outcomes
	for _, account := range tree.credited {
		e.dirty.addNumber(account)
	}
	tree.credited = e.dirty.appendNumbers(tree.credited[:0])
	clear(e.dirty)
	tree.sent = selectCandidates(log.entries.length, merkle.MaxItems, &e.tree.seed)
	tree.received = selectCandidates(len(tree.credited), merkle.MaxItems-tree.sent.count, &e.tree.seed)
	items := resetBuffer(e.tree.items, tree.countItems()*merkle.ItemSize)[:tree.countItems()*merkle.ItemSize]

	var queue sha256batch.Queue
	var buffer [96]byte
	setItem := func(index int, preimage []byte, end *ledger.Checkpoint) {
		item := items[index*merkle.ItemSize:]
		queue.Add((*[32]byte)(item), preimage)
		*(*chain.Hash)(item[merkle.DigestSize:]) = end.Accumulator
	}
	getAccount := func(accounts []uint32, index int) *ledger.Account {
		if index+prefetch.Distance < len(accounts) {
			prefetch.RequestValue(e.peekAccount(accounts[index+prefetch.Distance]))
		}
		return e.peekAccount(accounts[index])
	}
	itemDepth, _ := merkle.ComputeItemLayout(tree.countItems())
	salt := e.tree.seed.DeriveSalt()
	for sender, number := range log.accounts {
		start, first, end := log.getSenderEntries(sender)
		account := getAccount(log.accounts, sender)
		if itemDepth <= ledger.MaxBalanceDepth {
			tree.sealedBalances = append(tree.sealedBalances, account.SealBalance(&salt))
		}
		for index := first; index < end; index++ {
			if offset, isSelected := tree.sent.findItem(index); isSelected {
				entry := log.entries.getElement(index)
				preimage := ledger.AppendSentItem(
					buffer[:0], number, start.Count+uint64(index-first), uint64(end-1-index), entry.sequence, &entry.digest, tree.getSealedBalance(sender))
				setItem(offset, preimage, &account.Sent)
			}
		}
	}
	tree.payees = resetBuffer(tree.payees, tree.received.count)[:tree.received.count]
	for index, account := range tree.credited {
		if offset, isSelected := tree.received.findItem(index); isSelected {
			payee := getAccount(tree.credited, index)
			tree.payees[offset] = ledger.PayeeState{SentCount: payee.Sent.Count, Balance: payee.Balance}
			blinding := payee.ViewKey.DeriveItemBlinding(payee.Received.Count)
			setItem(tree.sent.count+offset, ledger.AppendReceivedItem(buffer[:0], account, blinding, payee.Received.Count, tree.payees[offset]), &payee.Received)
		}
	}
	queue.Flush()
	e.tree.items = items
	return items
}

// maxItemAge is the number of headers before the latest that every phone has.
const maxItemAge = 3

// findProofHeight returns the latest height whose root covers the items of log, and whether a phone has that header.
func (r stateReader) findProofHeight(log *sentLog) (uint64, bool) {
	latest := r.getSummary().Height
	height := latest
	if r.pending != nil && r.pending.changes.tree.isRebuilt() && log.height < latest {
		height--
	}
	for _, kept := range slices.Backward(r.state.upperTrees) {
		if kept.height <= log.height || height+maxItemAge < latest {
			break
		}
		height = kept.height - 1
	}
	return height, log.outcomes.countItems() > 0 && height+maxItemAge >= latest
}

// buildItemConfirmation returns the confirmation that proves the most transactions of submission with an item of logs, in at most
// cap(scratch) bytes, or nil. Bit i of closed is set if transaction i can no longer execute.
func (r stateReader) buildItemConfirmation(logs []*sentLog, submission *ledger.Request, head ledger.Checkpoint, closed uint8, scratch []byte) *ledger.Confirmation {
	for logIndex, log := range slices.Backward(logs) {
		height, isProvable := r.findProofHeight(log)
		start, first, end := log.findEntries(submission.Account)
		builder := itemConfirmationBuilder{logs[:logIndex+1], submission, height, start.Count + uint64(end-first), head.Count, closed, scratch}
		if isProvable && first < end {
			if confirmation := builder.buildBest(first, end); confirmation != nil {
				return confirmation
			}
		}
	}
	return nil
}

// itemConfirmationBuilder builds confirmations from the tree of the last of logs.
type itemConfirmationBuilder struct {
	logs       []*sentLog
	submission *ledger.Request
	height     uint64
	// endCount is the length of the sent chain after that block, and headCount its present length.
	endCount, headCount uint64
	closed              uint8
	scratch             []byte
}

// buildBest returns a confirmation from the account's entries of the log, which are those from first to end, or nil. It prefers one
// that has the accumulator and all later entries, unless that leaves out more of the submitted transactions.
func (b *itemConfirmationBuilder) buildBest(first, end int) *ledger.Confirmation {
	log, whole := b.logs[len(b.logs)-1], b.build(end-1, end, true)
	for index := end - 1; index >= first && (whole == nil || whole.Omitted != 0); index-- {
		if !slices.Contains(b.submission.Sequences, log.entries.getElement(index).sequence) {
			continue
		}
		if partial := b.build(index, end, false); partial != nil && (whole == nil || bits.OnesCount8(partial.Omitted) < bits.OnesCount8(whole.Omitted)) {
			return partial
		}
	}
	return whole
}

// build returns the confirmation with the item of the log's entry at index, or nil if there is none or it does not fit.
func (b *itemConfirmationBuilder) build(index, end int, hasAccumulator bool) *ledger.Confirmation {
	log, known := b.logs[len(b.logs)-1], b.submission.Submission.Transactions
	offset, isSelected := log.outcomes.sent.findItem(index)
	if !isSelected {
		return nil
	}
	sender, _ := slices.BinarySearch(log.accounts, b.submission.Account)
	item := &ledger.SentItem{
		LaterCount: uint64(end - 1 - index), SealedBalance: slices.Clone(log.outcomes.getSealedBalance(sender)), IsSuperseded: b.endCount < b.headCount,
	}
	if item.Path, item.AccumulatorNode = log.outcomes.nodes.BuildPath(offset); hasAccumulator {
		item.AccumulatorNode = nil
	}
	confirmation := &ledger.Confirmation{Proof: &ledger.AccountProof{Height: b.height, Number: b.submission.Account, Item: item}}
	confirmation.Page.Start.Count = b.endCount
	room := cap(b.scratch) - len(confirmation.AppendTo(b.scratch, known))
	computeSize := func(entry *ledger.SentEntry) int { return len(entry.AppendShortForm(b.scratch, known)) }
	// The second attempt leaves room for Omitted.
	for _, maxSize := range [...]int{room, room - 1} {
		page := ledger.Page{Start: ledger.Checkpoint{Count: b.endCount - 1 - item.LaterCount}}
		if item.LaterCount > 0 {
			page.Sent = []ledger.SentEntry{discloseEntry(b.submission, log.getEntry(index))}
		} else if page = buildRecentPage(b.logs, b.submission, maxSize, computeSize); !hasSequence(page.Sent, log.entries.getElement(index).sequence) {
			return nil
		}
		confirmation.Page, confirmation.Omitted = page, findOmitted(b.submission, b.closed, page.Sent)
		if len(confirmation.AppendTo(b.scratch, known)) <= cap(b.scratch) {
			return confirmation
		}
	}
	return nil
}

// arrivalsPath proves an account's received chain after the block at blockHeight.
type arrivalsPath struct {
	blockHeight uint64
	// missingKey is the account's view key if the wallet lacks it, and otherwise nil.
	missingKey *ledger.ViewKey
	ledger.Arrivals
}

// listArrivalsPaths returns those that logs have for account, newest first and without a page.
func (r stateReader) listArrivalsPaths(logs []*sentLog, account uint32, missingKey *ledger.ViewKey) (paths []arrivalsPath) {
	for _, log := range slices.Backward(logs) {
		tree := &log.outcomes
		index, isCredited := slices.BinarySearch(tree.credited, account)
		offset, isSelected := tree.received.findItem(index)
		if height, isProvable := r.findProofHeight(log); isProvable && isCredited && isSelected {
			path, _ := tree.nodes.BuildPath(tree.sent.count + offset)
			paths = append(paths, arrivalsPath{log.height, missingKey, ledger.Arrivals{Height: height, Path: path, PayeeState: tree.payees[offset]}})
		}
	}
	return paths
}

// countEntries returns the number of entries, which ascend by height, that the block of p or an earlier one has added.
func (p *arrivalsPath) countEntries(entries []ledger.ReceivedEntry) int {
	return sort.Search(len(entries), func(index int) bool { return entries[index].Height > p.blockHeight })
}

// encodePage returns the answer of size bytes that proves page, which ends the received chain, up to the block of p, or nil.
func (p *arrivalsPath) encodePage(page ledger.Page, hasStart bool, size int) []byte {
	arrivals, count := p.Arrivals, p.countEntries(page.Received)
	if count == 0 || count*minArrivalSize > size {
		return nil
	}
	arrivals.Page = ledger.Page{Start: page.Start, Received: page.Received[:count]}
	arrivals.HasStart, arrivals.IsSuperseded = hasStart, count < len(page.Received)
	if p.missingKey != nil {
		arrivals.Blinding = new(p.missingKey.DeriveItemBlinding(page.Received[count-1].Index + 1))
	}
	return padAnswer(arrivals.AppendTo(nil), size)
}

// encodeNewest is encodePage for the longest suffix of page that fits and has no entry below knownCount.
func (p *arrivalsPath) encodeNewest(page ledger.Page, knownCount uint64, size int) []byte {
	for ; len(page.Received) > 0; page.Received = page.Received[1:] {
		if page.Start.Count > knownCount {
			if answer := p.encodePage(page, true, size); answer != nil {
				return answer
			}
		}
		page.Start.AppendReceived(&page.Received[0])
	}
	return nil
}

// encodeArrivals returns the answer with the entries after the query's end, or nil. If they exceed size, it has the newest,
// and the answer to the query's repeat has the oldest. A path that leaves no room for a start proves the oldest blocks instead.
func (r *reply) encodeArrivals(size int) []byte {
	unknown := ledger.Page{Received: r.arrivalsWalk.listUnknown()}
	for index := range r.arrivals {
		path := &r.arrivals[index]
		if answer := path.encodePage(unknown, false, size); answer != nil {
			return answer
		}
		if index > 0 || r.arrivalsWalk.page == nil {
			continue
		}
		if newest := path.encodeNewest(*r.arrivalsWalk.page, r.arrivalsWalk.knownCount, size); newest != nil && r.repeatsOverflow(unknown, size) {
			return ledger.EncodeBacklog(unknown.Received, size)
		} else if newest != nil {
			return newest
		}
	}
	return nil
}

// repeatsOverflow reports whether the query repeats one of the previous height, whose answer could not hold its part of unknown.
func (r *reply) repeatsOverflow(unknown ledger.Page, size int) bool {
	previous := slices.IndexFunc(r.arrivals, func(path arrivalsPath) bool { return path.blockHeight < r.statement.Height })
	return r.request.Selector == ledger.PreviousHeight && previous >= 0 &&
		r.arrivals[previous].countEntries(unknown.Received) > 0 && r.arrivals[previous].encodePage(unknown, false, size) == nil
}
