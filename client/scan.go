package client

import (
	"cmp"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/orderbook"
)

// maxSettledEntries is the number of own entries after the book's base from which the wallet reads the history
// in between, so that the base advances before signing has to wait for it.
const maxSettledEntries = ledger.WindowSize / 2

// maxInferredCodes is the number of open codes whose every order the book tries. More can explain entries that it does not
// infer, and maxSettledEntries then bounds the wait for the history.
const maxInferredCodes = 4

// applySentPage gives the book the proven end of the sent history, and reports whether earlier entries would tell
// nothing more. packet is 0 if it came in a code. isNew is orderbook.Proof.IsNew.
func (w *wallet) applySentPage(packet uint64, proven provenPage, isNew bool) (isComplete bool) {
	end, page := proven.proof.Sent, proven.page
	if !proven.proof.IsPartial() && w.holdSentPage(&page) != nil {
		return true // Recorded in w.failure.
	}
	maxHeight := proven.header.proof.Header.Height
	if proven.window != nil { // Only a statement proves end.Height.
		maxHeight = cmp.Or(end.Height, maxHeight)
	}
	var orderEnd uint64
	if part := w.parts.joined; part != nil && part.packet == 0 {
		orderEnd = part.OrderEnd
	}
	wasReplaced := w.book.IsReplaced
	result := w.book.ApplyProof(orderbook.Proof{
		Packet: packet, Time: w.config.Network.genesis.GetSlotStart(proven.header.proof.Header.Slot),
		MaxHeight: maxHeight, Page: page, End: end, Window: proven.window, IsPartial: proven.proof.IsPartial(), IsNew: isNew,
		IsCurrentFormat: proven.header.isCurrentFormat(w.config.Network.genesis), CheckedOrderEnd: orderEnd,
	})
	w.stageAccount()
	proven.page = result.Page
	for _, execution := range result.Executions {
		w.subtractPaid(result.Page.Start.Count+uint64(execution.Offset), execution)
		if w.stageReceipt(&proven, execution); execution.Offset == len(proven.page.Sent)-1 {
			w.adoptSealedBalance(&proven.header.proof.Header, proven.proof)
		}
	}
	if w.book.IsReplaced && !wasReplaced {
		for _, order := range w.book.Orders {
			if order.HasPendingRow() { // The commit reports the others.
				w.notifyPayment(order)
			}
		}
	}
	if scan := w.queries.scan; scan != nil && result.IsComplete && (scan.proof.Sent.Count <= w.book.Base.Count || w.book.IsReplaced) {
		w.queries.scan = nil
	}
	if result.IsComplete && (w.book.Base.Count >= w.book.ProvenCount || w.book.IsReplaced) {
		w.account.NeedsScan = false
	}
	return result.IsComplete
}

// completePage gives a verified confirmation that lacks its accumulator the one that the wallet's own entries lead to. It
// reports whether they contradict it, so that only the history can explain the difference.
func (w *wallet) completePage(confirmation *ledger.Confirmation, accountRoot chain.Hash) (isContradicted bool) {
	page, isCompletable := confirmation.GetUnprovenPage()
	matchesEnd := func(end ledger.Checkpoint) bool { return confirmation.MatchesEnd(accountRoot, end) }
	switch base := w.book.Base; {
	case !isCompletable || confirmation.Proof.Sent.Count < base.Count:
		return false
	case confirmation.Proof.Sent.Count == base.Count:
		return !matchesEnd(base)
	}
	page, isFound := w.book.InferStart(page, matchesEnd)
	if isFound {
		confirmation.CompletePage(page)
	}
	return !isFound
}

// hasUnresolved reports whether a confirmation, which left entries unexplained, calls for reading them.
func (w *wallet) hasUnresolved(sent *sentRequest, confirmation *ledger.Confirmation) bool {
	closed := confirmation.ListOmitted(sent.transactions)
	for _, entry := range confirmation.Page.Sent {
		closed = append(closed, entry.Sequence)
	}
	return len(w.book.Settled) > maxSettledEntries || slices.ContainsFunc(closed, w.book.IsSending)
}

// startScan pages back from the start of proven, until the book has what it needs.
func (w *wallet) startScan(proven provenPage) {
	switch {
	case w.queries.scan != nil:
	case proven.window == nil || proven.page.Start.Height == 0:
		w.account.NeedsScan = true
	default:
		w.queries.scan = &historyScan{provenPage: proven}
	}
}

// advanceScan consumes a page that continues the scan.
func (w *wallet) advanceScan(packet uint64, page *ledger.Page) {
	scan := w.queries.scan
	if slices.ContainsFunc(page.Sent, isOpaque) || !scan.prependPage(page) {
		return
	}
	// The scan's proof can be of any age, so it does not check an order.
	if !w.applySentPage(packet, scan.provenPage, false) && scan.page.Start.Count <= w.book.Base.Count {
		// A scan that reaches the base and is not complete has had a false outcome summary.
		w.queries.scan, w.account.NeedsScan = nil, true
	}
}

func isOpaque(entry ledger.SentEntry) bool { return entry.ID == [32]byte{} }
