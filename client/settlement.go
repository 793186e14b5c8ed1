package client

import (
	"cmp"
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/outbox"
)

// Settlement has two steps. A transaction that appears in a proven page gets its outcomes at once. A
// transaction that can no longer execute is released only when the wallet has accounted for every entry
// of the sent history, because an entry that it does not know may have paid the same rows.

// maxInferenceHashes bounds the search of inferEntries.
const maxInferenceHashes = 4096

// maxSettledEntries is the number of own entries after the base from which the wallet scans the history in between.
const maxSettledEntries = 256

// applySentPage applies the proven end of the account's sent history, and reports whether the wallet has
// accounted for every entry before it. packet is 0 if it came in a code.
func (w *wallet) applySentPage(packet uint64, proven provenPage) (isComplete bool) {
	account := &w.account
	w.stageAccount()
	account.ProvenCount = max(account.ProvenCount, proven.proof.Sent.Count)
	if proven.proof.RecentLeaf != 0 {
		w.settleEntry(packet, &proven, 0)
		w.foldSettled()
		return false
	}
	if state := &w.queries; state.firstProofPacket == 0 && packet != 0 && !w.isResumedProof(&proven) {
		state.firstProofPacket, state.firstProofCount = packet, proven.proof.Sent.Count
	}
	if start := proven.page.Start; start.Count > account.Base.Count {
		if inferred := w.inferEntries(start); inferred != nil {
			proven.page = ledger.Page{Start: account.Base, Sent: slices.Concat(inferred, proven.page.Sent)}
		}
	}
	for offset := range proven.page.Sent {
		w.settleEntry(packet, &proven, offset)
	}
	return w.advanceBase(packet, &proven)
}

// foldSettled moves the base over the finished entries that follow it.
func (w *wallet) foldSettled() {
	for account := &w.account; len(account.Settled) > 0; account.Settled = account.Settled[1:] {
		next := account.Settled[0]
		if next.Index != account.Base.Count || next.Digest == [32]byte{} || !w.isSettled(next.Sequence) {
			return
		}
		account.Base.AppendSent(&ledger.SentEntry{Sequence: next.Sequence, Digest: next.Digest}, 0)
		account.BaseSequenceEnd = max(account.BaseSequenceEnd, next.Sequence+1)
	}
}

// startScan pages back from the end of proven, until it has settled sequences or, if that is empty, to the base.
// The owner's pages disclose what a confirmation leaves opaque.
func (w *wallet) startScan(proven provenPage, sequences []uint64) {
	if scan := w.queries.scan; scan != nil {
		if len(sequences) == 0 {
			scan.sequences, scan.isStaged = nil, scan.isStaged && scan.sequences == nil
		}
		return
	}
	if proven.proof.RecentLeaf != 0 || proven.page.Start.Height == 0 || slices.ContainsFunc(proven.page.Sent, isOpaque) {
		w.requestScan()
		return
	}
	w.queries.scan = &historyScan{provenPage: proven, sequences: sequences}
}

// requestScan makes the wallet query the end of its sent history, until an answer has accounted for every entry.
func (w *wallet) requestScan() {
	w.account.NeedsScan = true
	w.stageAccount()
}

// scanIfUnresolved starts a scan if a confirmation, which left entries unexplained, did not settle what the phone sent.
func (w *wallet) scanIfUnresolved(sent *sentRequest, proven provenPage, confirmation *ledger.Confirmation) {
	closed := confirmation.ListOmitted(sent.transactions)
	for _, entry := range proven.page.Sent {
		if transaction := w.findTransaction(entry.Sequence); transaction != nil && (transaction.Cancel != nil || !w.isCode(transaction)) {
			closed = append(closed, entry.Sequence)
		}
	}
	if len(w.account.Settled) > maxSettledEntries || w.account.Fence != nil {
		w.startScan(proven, nil)
	} else if closed = slices.DeleteFunc(closed, w.isSettled); len(closed) > 0 {
		w.startScan(proven, closed)
	}
}

func (w *wallet) isSettled(sequence uint64) bool { return w.findTransaction(sequence) == nil }

// advanceScan consumes a page that continues the scan. Any other page is a repeat or a forgery, and is ignored.
func (w *wallet) advanceScan(packet uint64, page *ledger.Page) {
	scan := w.queries.scan
	if slices.ContainsFunc(page.Sent, isOpaque) || !scan.prependPage(page) {
		return
	}
	isComplete := w.applySentPage(packet, scan.provenPage)
	if len(scan.sequences) > 0 {
		scan.sequences = slices.DeleteFunc(scan.sequences, w.isSettled)
		isComplete = isComplete || len(scan.sequences) == 0
	}
	if isComplete || scan.page.Start.Count <= w.account.Base.Count {
		// A scan that reaches the base and is not complete has had a false outcome summary.
		w.queries.scan, w.account.NeedsScan = nil, !isComplete
	}
}

func isOpaque(entry ledger.SentEntry) bool { return entry.ID == [32]byte{} }

// inferEntries returns the entries from the base to end if they are all the wallet's own, and otherwise nil.
// It tries the likely outcomes of its transactions in the likely order first, and so needs no history
// to prove any number of confirmed transactions of any age.
func (w *wallet) inferEntries(end ledger.Checkpoint) []ledger.SentEntry {
	account := &w.account
	if end.Count-account.Base.Count > uint64(len(w.transactions)+len(account.Settled)) {
		return nil
	}
	entries, isUsed := make([]ledger.SentEntry, end.Count-account.Base.Count), make([]bool, len(w.transactions))
	candidates := make([][]ledger.SentEntry, len(w.transactions))
	remainingHashes := maxInferenceHashes + len(entries)
	var searchFrom func(ledger.Checkpoint) bool
	tryEntry := func(position ledger.Checkpoint, entry ledger.SentEntry) bool {
		entries[position.Count-account.Base.Count] = entry
		position.AppendSent(&entry, 0)
		remainingHashes--
		return searchFrom(position)
	}
	searchFrom = func(position ledger.Checkpoint) bool {
		if position.Count == end.Count {
			return position.Accumulator == end.Accumulator
		}
		if index, found := account.findSettled(position.Count); found {
			return tryEntry(position, ledger.SentEntry{Sequence: account.Settled[index].Sequence, Digest: account.Settled[index].Digest})
		}
		for i := 0; i < len(w.transactions) && remainingHashes > 0; i++ {
			if isUsed[i] {
				continue
			}
			if isUsed[i] = true; candidates[i] == nil {
				candidates[i] = w.transactions[i].listLikelyEntries()
			}
			if slices.ContainsFunc(candidates[i], func(entry ledger.SentEntry) bool { return tryEntry(position, entry) }) {
				return true
			}
			isUsed[i] = false
		}
		return false
	}
	if !searchFrom(account.Base) {
		return nil
	}
	return entries
}

// listLikelyEntries returns the entries that the transaction's versions have if every row is confirmed,
// and that of a single payment that exceeds the balance.
func (t *transactionRecord) listLikelyEntries() (entries []ledger.SentEntry) {
	for _, version := range t.listVersions() {
		entry, _ := ledger.NewSentEntry(version, nil) // Every version was signed or checked by this wallet.
		if entries = append(entries, entry); !version.IsPacked() {
			entries = append(entries, ledger.SentEntry{Sequence: t.Sequence, ID: entry.ID, IsFormat1: true})
		}
	}
	if t.countRows() == 1 {
		rejected, _ := ledger.NewSentEntry(t.Signed, ledger.SummarizeOutcomes([]ledger.Outcome{ledger.OutcomeInsufficientFunds}))
		entries = append(entries, rejected)
	}
	return entries
}

func (a *accountRecord) findSettled(index uint64) (int, bool) {
	return slices.BinarySearchFunc(a.Settled, index, func(entry settledEntry, index uint64) int { return cmp.Compare(entry.Index, index) })
}

func (w *wallet) findTransaction(sequence uint64) *transactionRecord {
	index, found := slices.BinarySearchFunc(w.transactions, sequence, func(t *transactionRecord, sequence uint64) int {
		return cmp.Compare(t.Sequence, sequence)
	})
	if !found {
		return nil
	}
	return w.transactions[index]
}

// matchEntry returns the version of the transaction that entry is, if any. The verdict is VerdictDifferent if it is none of them.
func (t *transactionRecord) matchEntry(entry *ledger.SentEntry) (ledger.Transaction, []ledger.Outcome, ledger.Verdict) {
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

func isCancel(transaction ledger.Transaction) bool {
	contents, err := transaction.Decode()
	return err == nil && contents.Kind == ledger.KindCancel
}

// settleEntry applies proven.page.Sent[offset] to the wallet's transaction with the same sequence number.
func (w *wallet) settleEntry(packet uint64, proven *provenPage, offset int) {
	account, entry, index := &w.account, &proven.page.Sent[offset], proven.page.Start.Count+uint64(offset)
	w.adoptSequenceEnd(entry.Sequence+1, index+1)
	transaction := w.findTransaction(entry.Sequence)
	if transaction == nil || index < account.Base.Count {
		return
	}
	version, outcomes, verdict := transaction.matchEntry(entry)
	if position, found := account.findSettled(index); verdict == ledger.VerdictSame && !found {
		account.Settled = slices.Insert(account.Settled, position, settledEntry{index, entry.Sequence, entry.Digest})
	}
	switch {
	case verdict == ledger.VerdictSame && !isCancel(version):
		w.subtractPaid(index, w.applyOutcomes(transaction, version, outcomes))
		w.stageReceipt(proven, offset, version, outcomes)
		w.removeTransaction(packet, transaction)
	case verdict != ledger.VerdictUnknown && w.isCode(transaction):
		w.releaseRows(packet, transaction) // A code is never signed again, so the rest of the history is irrelevant.
	}
}

// applyOutcomes finishes the rows of transaction, whose version executed, and returns the amount that moved.
func (w *wallet) applyOutcomes(transaction *transactionRecord, version ledger.Transaction, outcomes []ledger.Outcome) (paid uint64) {
	id := version.ComputeID().String()
	var previous *payment
	w.updateRows(transaction, func(owner *payment, row *Row, outputIndex int) {
		if owner != previous && outputIndex > 0 {
			if owner.FirstOutputs == nil {
				owner.FirstOutputs = make(map[string]int)
			}
			owner.FirstOutputs[id] = outputIndex
		}
		previous = owner
		status, reason := convertOutcome(outcomes[outputIndex])
		if row.TransactionID, row.Reason = id, reason; status == StatusConfirmed {
			paid += row.Amount
		}
		w.setRowStatus(row, status)
	})
	return paid
}

// subtractPaid corrects a balance that was proven before the sent entry at index. If the payment
// exceeds that balance, unknown payments have come in.
func (w *wallet) subtractPaid(index, paid uint64) {
	if balance := &w.account.Balance; index >= w.account.BalanceSentCount {
		balance.Known, balance.Amount = balance.Known && paid <= balance.Amount, balance.Amount-min(paid, balance.Amount)
	}
}

func (w *wallet) removeTransaction(packet uint64, transaction *transactionRecord) {
	w.transactions = slices.DeleteFunc(w.transactions, func(other *transactionRecord) bool { return other == transaction })
	w.stage(formatRecordKey(transactionPrefix, transaction.Sequence), nil)
	w.outbox.Resolve(outbox.OwnGroup, transaction.Sequence, packet)
}

// releaseRows handles a transaction that is proven never to execute. A code is cancelled, and other rows are queued again.
func (w *wallet) releaseRows(packet uint64, transaction *transactionRecord) {
	w.updateRows(transaction, func(owner *payment, row *Row, _ int) {
		owner.isScreened = false
		if row.Status, row.TransactionID, owner.firstPacket = StatusQueued, "", packet+outbox.ReplyLag; owner.Code != "" {
			w.setRowStatus(row, StatusCancelled)
		}
	})
	w.removeTransaction(packet, transaction)
}

// advanceBase moves the base to the end of the page and releases the transactions that lost, if the page
// reaches back to the base and every entry is known. It reports whether nothing before that end is unexplained.
func (w *wallet) advanceBase(packet uint64, proven *provenPage) bool {
	account, page, end := &w.account, &proven.page, proven.proof.Sent
	if end.Count < account.Base.Count || page.Start.Count > account.Base.Count {
		return end.Count < account.Base.Count
	}
	var foreign []foreignEntry
	isResumed := w.isResumedProof(proven)
	usedSequences, sequenceEnd := map[uint64]bool{}, account.BaseSequenceEnd
	for offset := int(account.Base.Count - page.Start.Count); offset < len(page.Sent); offset++ {
		entry := &page.Sent[offset]
		usedSequences[entry.Sequence], sequenceEnd = true, max(sequenceEnd, entry.Sequence+1)
		if _, isOwn := account.findSettled(page.Start.Count + uint64(offset)); isOwn {
			continue
		}
		if transaction := w.findTransaction(entry.Sequence); transaction != nil {
			if _, _, verdict := transaction.matchEntry(entry); verdict != ledger.VerdictDifferent {
				return false
			}
		}
		if isOpaque(*entry) {
			return false
		}
		foreign = append(foreign, foreignEntry{entry, proven, offset})
	}
	for _, transaction := range slices.Clone(w.transactions) {
		if usedSequences[transaction.Sequence] || transaction.Sequence+ledger.WindowSize < sequenceEnd {
			w.releaseRows(packet, transaction)
		}
	}
	account.Base, account.BaseSequenceEnd = end, sequenceEnd
	account.Settled = slices.DeleteFunc(account.Settled, func(entry settledEntry) bool { return entry.Index < end.Count })
	if scan := w.queries.scan; scan != nil && scan.proof.Sent.Count <= end.Count {
		w.queries.scan = nil
	}
	w.applyForeign(foreign)
	w.settleFence(packet, foreign)
	// A code or a resumed scan may be old, so it cannot show that nothing has happened since.
	if packet != 0 && !isResumed {
		w.finishCheck()
	}
	w.finishCancelled()
	return true
}
