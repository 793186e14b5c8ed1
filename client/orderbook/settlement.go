package orderbook

import (
	"cmp"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
)

// maxScanDistance is the number of unknown entries beyond which a replaced wallet does not look for its own among them.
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
	// IsPartial marks the proof of one entry. End then has no accumulator, and the history may be longer.
	IsPartial bool
	// IsNew is set if End is that of the answer to a request of this session, and not that of a scan.
	IsNew bool
	// PrecedingOrderEnd exceeds the number of each order that an earlier session had entered when it received End.
	PrecedingOrderEnd uint64
	// IsCurrentFormat is set if no transaction of an earlier release can execute after End.
	IsCurrentFormat bool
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

// ApplyProof gives the outcomes to the transactions that executed, and queues the rows of those that never will.
func (b *Book) ApplyProof(proof Proof) Result {
	b.ProvenCount = max(b.ProvenCount, proof.End.Count)
	if proof.End.Count >= b.UnknownEnd {
		b.UnknownHeight = min(b.UnknownHeight, proof.MaxHeight)
	}
	if !proof.IsPartial {
		proof.Page = b.extendPage(proof.Page, proof.Window)
	}
	result := Result{Page: proof.Page}
	for offset := range proof.Page.Sent {
		b.settleEntry(&proof, offset, &result)
	}
	b.foldSettled()
	hasOtherNumber := proof.Window != nil && proof.Window.GetUsedEnd() > b.NextSequence
	if hasOtherNumber || b.TakeoverSequence == 0 && b.countUnexplained() > len(b.Transactions) {
		b.IsReplaced = true
	}
	if !proof.IsPartial {
		b.advanceBase(&proof, &result)
	}
	if result.IsComplete && b.Base.Count >= b.ProvenCount {
		b.finishWaiting(&proof)
	}
	if proof.Packet == 0 {
		b.endsWithCode = b.hasSequenceGap()
	}
	b.finishTakeover()
	b.reviewForgotten(proof.Packet)
	if b.IsReplaced {
		b.abandonQueued() // Also if the wallet continues, since the other one may have paid those debts.
		b.foldSettled()   // The proof may be older than the own entries.
		b.IsReplaced = !b.hasHighestSequence()
	}
	b.state.Set(b.getSigningState(), proof.Packet)
	return result
}

// hasHighestSequence reports whether every proven entry is accounted for, and the Book has signed the highest number among
// them. Of any number of wallets, that holds for the one that the others cannot tell from their successor.
func (b *Book) hasHighestSequence() bool {
	return b.Base.Count >= b.ProvenCount && b.OwnSequenceEnd > 0 && b.OwnSequenceEnd >= b.BaseSequenceEnd
}

// abandonQueued dismisses the queued rows of a replaced wallet, which never signs them. The ledger has no refusal of
// them, so another wallet can pay their IDs.
func (b *Book) abandonQueued() {
	for _, order := range b.Orders {
		for index := range order.Rows {
			if row := &order.Rows[index]; row.Status == StatusQueued {
				b.MarkChanged(order)
				row.Status, row.IsAbandoned = StatusDismissed, true
			}
		}
	}
}

// finishWaiting follows a proof that leaves no entry unexplained.
func (b *Book) finishWaiting(proof *Proof) {
	b.hasNewProof = b.hasNewProof || proof.IsNew
	for _, order := range b.Orders {
		if order.NeedsProof && (proof.Packet == 0 || proof.Packet >= order.proofPacket) && (proof.IsNew || order.Number < proof.PrecedingOrderEnd) {
			b.MarkChanged(order)
			order.NeedsProof, order.firstPacket = false, addReplyLag(proof.Packet)
		}
	}
}

// reviewForgotten queues the rows that the ledger has just called forgotten, if the Book now knows that no other wallet
// has paid them. That follows the first transactions after an upgrade.
func (b *Book) reviewForgotten(packet uint64) {
	for _, order := range b.changes.Orders {
		if order.IsFinal() || !order.HasForgottenRow() {
			continue
		}
		if order.Since < b.UnknownEnd {
			b.ForgottenEnd = max(b.ForgottenEnd, order.Since+1)
			continue
		}
		for index := range order.Rows {
			if row := &order.Rows[index]; row.isForgotten() && b.getSigningState().isActive {
				row.requeue(packet)
				order.Code = ""
			}
		}
	}
}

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
	position, isSettled := b.findSettled(index)
	isAccounted := isSettled || index < b.Base.Count
	transaction := b.findTransaction(entry.Sequence)
	if transaction == nil {
		b.IsReplaced = b.IsReplaced || !isAccounted && entry.Sequence >= b.TakeoverSequence
		return
	}
	version, outcomes, verdict := transaction.matchEntry(entry)
	if verdict == ledger.VerdictSame && !isAccounted {
		b.Settled = slices.Insert(b.Settled, position, SettledEntry{index, entry.Sequence, entry.Digest})
		b.OwnSequenceEnd = max(b.OwnSequenceEnd, entry.Sequence+1)
	}
	contents, _ := version.Decode()
	switch {
	case verdict == ledger.VerdictUnknown:
	case verdict == ledger.VerdictDifferent:
		b.IsReplaced = b.IsReplaced || !isAccounted
		b.releaseRows(proof.Packet, transaction)
	case len(contents.Outputs) == 0 || outcomes[0] == ledger.OutcomeStaleCheck:
		b.releaseRows(proof.Packet, transaction)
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
	b.updateRows(transaction, func(order *Order, row *Row, outputIndex int) {
		order.FinalAt, row.TransactionID, row.OutputIndex = proof.Time, id, outputIndex
		if row.setOutcome(outcomes[outputIndex]); row.isForgotten() {
			return
		}
		if order.OutcomeEnd == 0 {
			order.outcomePacket = addReplyLag(proof.Packet)
		}
		order.OutcomeEnd = max(order.OutcomeEnd, entryIndex+1)
	})
}

// releaseRows queues the rows of a transaction that will never give them an outcome.
func (b *Book) releaseRows(packet uint64, transaction *Transaction) {
	b.updateRows(transaction, func(order *Order, row *Row, _ int) {
		row.requeue(packet)
		order.Code = ""
	})
	b.removeTransaction(packet, transaction)
}

// foldSettled moves Base over the own entries that follow it.
func (b *Book) foldSettled() {
	for len(b.Settled) > 0 && b.Settled[0].Index == b.Base.Count && b.Settled[0].Digest != [32]byte{} {
		next := b.Settled[0]
		b.Base.AppendSent(&ledger.SentEntry{Sequence: next.Sequence, Digest: next.Digest}, 0)
		b.BaseSequenceEnd, b.Settled, b.TakeoverSequence = max(b.BaseSequenceEnd, next.Sequence+1), b.Settled[1:], 0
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
	// A replaced wallet reads back to Base, which shows the outcomes of its own transactions and any fork.
	if b.IsReplaced && hasUnread {
		result.IsComplete = unexplainedCount > len(b.Transactions)+maxScanDistance
		return
	}
	// Without a window, the result would depend on whether the next packet's transactions were signed before this reply.
	if hasUnread && proof.Window == nil && proof.Packet != 0 {
		return
	}
	var void []*Transaction
	for _, transaction := range b.Transactions {
		mayBeClosed := transaction.mayBeClosed(proof.Window)
		if transaction.isInPage(&proof.Page) || hasUnread && mayBeClosed {
			return
		}
		isClosed := proof.Window != nil && mayBeClosed || transaction.Sequence+ledger.WindowSize < sequenceEnd
		if isClosed || transaction.isOld() && proof.IsCurrentFormat {
			void = append(void, transaction)
		}
	}
	result.IsComplete = true
	if unexplainedCount > 0 {
		b.addUnknown(proof, ownCount, sequenceEnd)
	}
	if ownCount > 0 {
		b.TakeoverSequence = 0
	}
	for _, transaction := range void {
		b.releaseRows(proof.Packet, transaction)
	}
	b.Base, b.BaseSequenceEnd, b.Settled = proof.End, sequenceEnd, b.Settled[ownCount:]
	if b.IsUpgrading && proof.IsCurrentFormat {
		b.finishUpgrade()
	}
}

// addUnknown accounts for entries between Base and the proof's end that the Book did not sign. The first ownCount of
// Settled are the others. Only a wallet that is taking over tolerates them, and only before its own.
func (b *Book) addUnknown(proof *Proof, ownCount int, sequenceEnd uint64) {
	areOwnLast := ownCount == 0 || b.Settled[0].Index == proof.End.Count-uint64(ownCount)
	b.IsReplaced = b.IsReplaced || b.TakeoverSequence == 0 || sequenceEnd > b.NextSequence || !areOwnLast
	// Own entries can precede the last unknown one, if the Book continues with the highest sequence number.
	b.UnknownEnd, b.UnknownHeight = proof.End.Count, proof.MaxHeight
	for _, own := range slices.Backward(b.Settled[:ownCount]) {
		if own.Index == b.UnknownEnd-1 {
			b.UnknownEnd--
		}
	}
}

// finishUpgrade follows the first accounted proof of format 5. An earlier release could sign any number of codes
// without a proof. Their numbers are free again, or the wallet could not sign within its limit.
func (b *Book) finishUpgrade() {
	if b.IsUpgrading = false; len(b.Transactions) == 0 && b.NextSequence >= b.BaseSequenceEnd+ledger.WindowSize {
		b.NextSequence = b.BaseSequenceEnd
	}
}

func (t *Transaction) mayBeClosed(window *ledger.SequenceWindow) bool {
	return window == nil || t.Sequence < window.End && !window.IsOpen(t.Sequence)
}

func (t *Transaction) isInPage(page *ledger.Page) bool {
	return slices.ContainsFunc(page.Sent, func(entry ledger.SentEntry) bool { return entry.Sequence == t.Sequence })
}
