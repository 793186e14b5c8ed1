package orderbook

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/outbox"
)

// maxScanDistance is the number of foreign entries beyond which the Book does not look for its own among them.
const maxScanDistance = 256

// Proof is a verified view of the sent history.
type Proof struct {
	// Packet is the one that the proof answers, or 0 if it came in a code.
	Packet uint64
	Time   time.Time
	// MaxHeight is at least the height of each entry before End.
	MaxHeight uint64
	// Page ends at End.
	Page ledger.Page
	End  ledger.Checkpoint
	// Window is the account's at End, or nil if the proof does not disclose it.
	Window *ledger.SequenceWindow
	// IsPartial marks the proof of a ledger.RecentEntry, whose End is not that of the history.
	IsPartial bool
	// IsNew is set if End is that of the answer to a request of this release, and not that of a scan.
	IsNew bool
}

// Execution is a transaction of the Book that is Result.Page.Sent[Offset].
type Execution struct {
	Offset      int
	Transaction ledger.Transaction
	Outcomes    []ledger.Outcome
}

// Result is the effect of a Proof.
type Result struct {
	// Page is that of the proof, extended by the entries that the Book has inferred.
	Page       ledger.Page
	Executions []Execution
	// IsComplete reports that earlier entries would tell nothing more.
	IsComplete bool
}

// Synchronize starts a restored wallet at the end of its account's history. An order that was not entered just now may
// have executed anywhere in that history, so it keeps the limit of an empty one.
func (b *Book) Synchronize(packet uint64, statement *ledger.Statement) {
	for _, order := range b.Orders {
		order.delayAfter(packet)
		if statement.Sent.Count > 0 && (order.isLoaded || order.IsOverdue) {
			b.fixLimit(order)
		}
	}
	if statement.Sent.Count > 0 {
		b.addUnread(statement.Sent.Count, nil)
	}
	b.Number, b.Synchronized, b.KeyStart = statement.Number, true, statement.Sent.Count
	if b.config.IsKeyGenerated {
		b.ReplacedEnd = statement.Sent.Count
	}
	b.Base, b.BaseSequenceEnd = statement.Sent, statement.Sequences.End
	b.baseCount.Set(b.Base.Count, packet)
	b.NextSequence = max(b.NextSequence, statement.Sequences.End)
	for _, order := range b.Orders {
		if !order.IsLimitFixed {
			b.MarkChanged(order)
			b.startLimit(order)
		}
	}
}

// ApplyProof gives the outcomes to the transactions that executed, and queues the rows of those that never will.
func (b *Book) ApplyProof(proof Proof) Result {
	blocked := slices.DeleteFunc(slices.Clone(b.Orders), func(order *Order) bool {
		return !b.needsProof(order) && !b.awaitsStart(order) && !b.awaitsRefused(order, math.MaxUint64)
	})
	if proof.Packet == 0 {
		b.firstUnexplainedPacket = 0
	} else if b.countUnexplained() <= 0 {
		b.firstUnexplainedPacket = proof.Packet + outbox.ReplyLag
	}
	if proof.End.Count >= b.ProvenCount {
		b.ProvenCount, b.ProvenHeight = proof.End.Count, proof.MaxHeight
	}
	if proof.Window != nil {
		b.NextSequence = max(b.NextSequence, proof.Window.End)
	}
	if proof.Window != nil && proof.IsNew {
		b.KeyStart = min(b.KeyStart, proof.End.Count) // Only the account's current key opens a statement.
	}
	if !proof.IsPartial {
		proof.Page = b.extendPage(proof.Page, proof.Window)
	}
	result := Result{Page: proof.Page}
	for offset := range proof.Page.Sent {
		b.settleEntry(&proof, offset, &result)
	}
	b.foldSettled()
	if !proof.IsPartial {
		b.advanceBase(&proof, &result)
	}
	if proof.Window != nil {
		b.startCursor(proof.End)
	}
	if result.IsComplete && proof.IsNew && b.Base.Count >= b.ProvenCount {
		b.finishCheck()
	}
	b.baseCount.Set(b.Base.Count, proof.Packet)
	for _, order := range blocked {
		order.delayAfter(proof.Packet)
	}
	b.holdExpired()
	return result
}

// delayAfter keeps the reply to packet from changing the packet after it.
func (o *Order) delayAfter(packet uint64) {
	if packet != 0 {
		o.firstPacket = max(o.firstPacket, packet+outbox.ReplyLag)
	}
}

// finishCheck follows a proof that leaves no entry unexplained. An order that is still past its limit then has more
// than limitDistance unused codes before it, and only an executed transaction changes that.
func (b *Book) finishCheck() {
	b.FirstUnchecked = 0
	// A cancelled transaction of an earlier release can still queue rows, which complete a part.
	b.NeedsCheck = slices.ContainsFunc(b.Transactions, func(transaction *Transaction) bool {
		return b.isSentByPhone(transaction) && !transaction.Signed.HasParts()
	})
	if slices.ContainsFunc(b.Transactions, b.isSentByPhone) {
		return
	}
	for _, order := range b.Orders {
		order.needsWindowAdvance = !order.IsLimitFixed && b.NextSequence > b.getLimit(order)
	}
}

// IsUnsettled reports whether the Book still has a transaction with sequence.
func (b *Book) IsUnsettled(sequence uint64) bool { return b.findTransaction(sequence) != nil }

func (b *Book) findSettled(index uint64) (int, bool) {
	return slices.BinarySearchFunc(b.Settled, index, func(entry SettledEntry, index uint64) int {
		return cmp.Compare(entry.Index, index)
	})
}

// matchEntry returns the version of the transaction that entry is, if any.
func (t *Transaction) matchEntry(entry *ledger.SentEntry) (ledger.Transaction, []ledger.Outcome, ledger.Verdict) {
	result := ledger.VerdictDifferent
	for _, version := range t.listVersions() {
		switch outcomes, verdict := entry.Match(version); verdict {
		case ledger.VerdictSame:
			return version, outcomes, verdict
		case ledger.VerdictUnknown:
			result = verdict
		}
	}
	return nil, nil, result
}

// settleEntry applies proof.Page.Sent[offset] to the transaction with the same sequence number.
func (b *Book) settleEntry(proof *Proof, offset int, result *Result) {
	entry, index := &proof.Page.Sent[offset], proof.Page.Start.Count+uint64(offset)
	b.NextSequence = max(b.NextSequence, entry.Sequence+1)
	transaction := b.findTransaction(entry.Sequence)
	if transaction == nil {
		return
	}
	version, outcomes, verdict := transaction.matchEntry(entry)
	if position, found := b.findSettled(index); verdict == ledger.VerdictSame && !found && index >= b.Base.Count {
		b.Settled = slices.Insert(b.Settled, position, SettledEntry{index, entry.Sequence, entry.Digest})
	}
	contents, _ := version.Decode()
	switch {
	case verdict == ledger.VerdictUnknown:
	case len(contents.Outputs) == 0:
		b.releaseRows(proof.Packet, transaction)
	case outcomes[0] == ledger.OutcomeStaleCheck:
		b.releaseRefused(proof.Packet, transaction)
	default:
		b.applyOutcomes(proof, index, transaction, version, outcomes)
		b.removeTransaction(proof.Packet, transaction)
		result.Executions = append(result.Executions, Execution{offset, version, outcomes})
	}
}

func (b *Book) applyOutcomes(
	proof *Proof, entryIndex uint64, transaction *Transaction, version ledger.Transaction, outcomes []ledger.Outcome,
) {
	id := version.ComputeID().String()
	var previous *Order
	b.updateRows(transaction, func(order *Order, row *Row, outputIndex int) {
		if outcomes[outputIndex] == ledger.OutcomeOrderConflict {
			row.Status, row.TransactionID, order.Code, order.HasConflict = StatusHeld, "", "", true
			if order.CancelRequested {
				row.Status = StatusQueued
				order.delayAfter(proof.Packet)
			}
			return
		}
		if order != previous && outputIndex > 0 {
			if order.FirstOutputs == nil {
				order.FirstOutputs = make(map[string]int)
			}
			order.FirstOutputs[id] = outputIndex
		}
		if order.FinalAt.IsZero() {
			order.ExecutionIndex = entryIndex
		}
		previous, order.FinalAt = order, proof.Time
		row.TransactionID = id
		row.setOutcome(outcomes[outputIndex])
		// A repeat is not checked, and the order may differ from the other copy's in its later parts.
		if version.IsListStart() && row.Outcome.IsFirstExecution() {
			order.NeedsStart, order.HasStarted = false, true
		}
	})
}

func (b *Book) removeTransaction(packet uint64, transaction *Transaction) {
	b.Transactions = slices.DeleteFunc(b.Transactions, func(other *Transaction) bool { return other == transaction })
	b.markTransaction(transaction.Sequence, nil)
	b.config.Outbox.Resolve(outbox.OwnGroup, transaction.Sequence, packet)
}

// releaseRows queues the rows of a transaction whose sequence number is closed. Another copy may have paid them.
func (b *Book) releaseRows(packet uint64, transaction *Transaction) {
	b.updateRows(transaction, func(order *Order, row *Row, _ int) {
		row.Status, row.TransactionID, order.Code = StatusQueued, "", ""
		order.delayAfter(packet)
		if order.IsUntagged {
			b.NeedsCheck, b.FirstUnchecked = true, 0
		}
	})
	b.removeTransaction(packet, transaction)
}

// releaseRefused queues the rows of a refused transaction for a new check or comparison. That holds them if the
// conflicting entry is another copy's, even after ResolveHeld, which has confirmed only the entries before it.
func (b *Book) releaseRefused(packet uint64, transaction *Transaction) {
	b.updateRows(transaction, func(order *Order, _ *Row, _ int) {
		if !order.IsUntagged && !order.HasStarted && !order.NeedsStart {
			order.HasSeenForeign, order.IsResolved = false, false
			b.requireComparison(order)
			return
		}
		b.addRefused(order, packet)
		order.IsUntagged = true
		if order.IsLimitFixed {
			order.Limit = 0
		}
	})
	b.releaseRows(packet, transaction)
}

// foldSettled moves Base over the own entries that follow it.
func (b *Book) foldSettled() {
	for len(b.Settled) > 0 && b.Settled[0].Index == b.Base.Count && b.Settled[0].Digest != [32]byte{} {
		next := b.Settled[0]
		b.Base.AppendSent(&ledger.SentEntry{Sequence: next.Sequence, Digest: next.Digest}, 0)
		b.BaseSequenceEnd, b.Settled = max(b.BaseSequenceEnd, next.Sequence+1), b.Settled[1:]
	}
}

// advanceBase moves Base to the end of the proof, unless an entry before that may be an unsettled one of the Book.
func (b *Book) advanceBase(proof *Proof, result *Result) {
	if proof.End.Count < b.Base.Count {
		result.IsComplete = true
		return
	}
	sequenceEnd := b.BaseSequenceEnd
	for _, entry := range proof.Page.Sent {
		sequenceEnd = max(sequenceEnd, entry.Sequence+1)
	}
	if proof.Window != nil {
		sequenceEnd = proof.Window.End
	}
	ownCount, _ := b.findSettled(proof.End.Count)
	unexplainedCount := int(proof.End.Count-b.Base.Count) - ownCount
	hasUnread := unexplainedCount > 0 && proof.Page.Start.Count > b.Base.Count
	isFarBehind := proof.Window != nil && unexplainedCount > len(b.Transactions)+maxScanDistance
	var closed []*Transaction
	for _, transaction := range b.Transactions {
		mayBeClosed := transaction.mayBeClosed(proof.Window)
		if !isFarBehind && (transaction.isInPage(&proof.Page) || hasUnread && mayBeClosed) {
			return
		}
		if proof.Window != nil && mayBeClosed || transaction.Sequence+ledger.WindowSize < sequenceEnd {
			closed = append(closed, transaction)
		}
	}
	result.IsComplete = true
	if unexplainedCount > 0 {
		b.addUnread(proof.End.Count, b.Settled[:ownCount])
		b.fixLimits()
	}
	for _, transaction := range closed {
		b.releaseRows(proof.Packet, transaction)
	}
	b.Base, b.BaseSequenceEnd, b.Settled = proof.End, sequenceEnd, b.Settled[ownCount:]
}

func (t *Transaction) mayBeClosed(window *ledger.SequenceWindow) bool {
	return window == nil || t.Sequence < window.End && !window.IsOpen(t.Sequence)
}

func (t *Transaction) isInPage(page *ledger.Page) bool {
	return slices.ContainsFunc(page.Sent, func(entry ledger.SentEntry) bool { return entry.Sequence == t.Sequence })
}

// IsSending reports whether this phone still sends a transaction with sequence.
func (b *Book) IsSending(sequence uint64) bool {
	transaction := b.findTransaction(sequence)
	return transaction != nil && b.isSentByPhone(transaction)
}
