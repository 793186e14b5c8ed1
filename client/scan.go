package client

import (
	"cmp"
	"slices"

	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// maxSettledEntries is the number of own entries after the book's base from which the wallet reads the history
// in between, so that the base advances before signing has to wait for it.
const maxSettledEntries = ledger.WindowSize / 2

// maxInferredCodes is the number of open codes whose every order the book tries. More can explain entries that it does not
// infer, and maxSettledEntries then bounds the wait for the history.
const maxInferredCodes = 4

// provenPage is the end of a sent history, verified against header.
type provenPage struct {
	header certifiedHeader
	proof  *ledger.AccountProof
	page   ledger.Page
	// window is nil unless the wallet has the account's statement at proof.
	window *ledger.SequenceWindow
}

// historyScan pages a sent history backwards from a proven end.
type historyScan struct {
	provenPage
	// isStaged is set while the stored record is current.
	isStaged bool
	// requestCount counts the requests, of any session, since the page was last extended.
	requestCount int
}

func (s *historyScan) countRequest() { s.requestCount, s.isStaged = s.requestCount+1, false }

func (s *historyScan) isTimedOut() bool { return s.requestCount >= pageTimeoutPackets }

// prependPage adds page if it ends where the scan's page starts, and reports whether it does.
func (s *historyScan) prependPage(page *ledger.Page) bool {
	if s == nil || len(page.Sent) == 0 || !page.Verify(s.page.Start) {
		return false
	}
	s.page = ledger.Page{Start: page.Start, Sent: slices.Concat(page.Sent, s.page.Sent)}
	s.isStaged, s.requestCount = false, 0
	return true
}

// sentScanner gives the book the proofs of the account's sent history, and pages back if the book needs earlier entries.
type sentScanner struct {
	genesis          *chain.Genesis
	discardsReceipts bool
	batch            *recordBatch
	book             *orderbook.Book
	balance          *balanceTracker
	parts            *partTable
	fork             *forkDetector
	reporter         *paymentReporter

	// needsScan makes the wallet query the end of its sent history, from which a scan can start.
	needsScan bool
	scan      *historyScan // nil unless it is paging
}

// applySentPage gives the book the proven end of the sent history, and reports whether earlier entries would tell
// nothing more. packet is 0 if it came in a code. isNew is orderbook.Proof.IsNew.
func (s *sentScanner) applySentPage(packet uint64, proven provenPage, isNew bool) (isComplete bool) {
	end, page := proven.proof.Sent, proven.page
	if !proven.proof.IsPartial() && s.fork.holdSentPage(&page) != nil {
		return true // Recorded in fork.err.
	}
	maxHeight := proven.header.proof.Header.Height
	if proven.window != nil { // Only a statement proves end.Height.
		maxHeight = cmp.Or(end.Height, maxHeight)
	}
	var orderEnd uint64
	if part := s.parts.joined; part != nil && part.packet == 0 {
		orderEnd = part.OrderEnd
	}
	wasReplaced := s.book.IsReplaced
	result := s.book.ApplyProof(orderbook.Proof{
		Packet: packet, Time: s.genesis.GetSlotStart(proven.header.proof.Header.Slot),
		MaxHeight: maxHeight, Page: page, End: end, Window: proven.window, IsPartial: proven.proof.IsPartial(), IsNew: isNew,
		IsCurrentFormat: proven.header.isCurrentFormat(s.genesis), PrecedingOrderEnd: orderEnd,
	})
	s.batch.stageAccount()
	proven.page = result.Page
	for _, execution := range result.Executions {
		s.balance.subtractPaid(result.Page.Start.Count+uint64(execution.Offset), execution)
		if s.stageReceipt(&proven, execution); execution.Offset == len(proven.page.Sent)-1 {
			s.balance.adoptSealedBalance(&proven.header.proof.Header, proven.proof)
		}
	}
	if s.book.IsReplaced != wasReplaced {
		for _, order := range s.book.Orders {
			if order.HasPendingRow() { // The commit reports the others.
				s.reporter.notifyPayment(order)
			}
		}
	}
	if scan := s.scan; scan != nil && result.IsComplete && (scan.proof.Sent.Count <= s.book.Base.Count || s.book.IsReplaced) {
		s.scan = nil
	}
	if result.IsComplete && (s.book.Base.Count >= s.book.ProvenCount || s.book.IsReplaced) {
		s.needsScan = false
	}
	return result.IsComplete
}

// completePage gives a verified confirmation that lacks its accumulator the one that the wallet's own entries lead to. It
// reports whether they contradict it, so that only the history can explain the difference.
func (s *sentScanner) completePage(confirmation *ledger.Confirmation, accountRoot chain.Hash) (isContradicted bool) {
	page, isCompletable := confirmation.GetUnprovenPage()
	matchesEnd := func(end ledger.Checkpoint) bool { return confirmation.MatchesEnd(accountRoot, end) }
	switch base := s.book.Base; {
	case !isCompletable || confirmation.Proof.Sent.Count < base.Count:
		return false
	case confirmation.Proof.Sent.Count == base.Count:
		return !matchesEnd(base)
	}
	page, isFound := s.book.InferStart(page, matchesEnd)
	if isFound {
		confirmation.CompletePage(page)
	}
	return !isFound
}

// hasUnresolved reports whether a confirmation, which left entries unexplained, calls for reading them.
func (s *sentScanner) hasUnresolved(sent *sentRequest, confirmation *ledger.Confirmation) bool {
	closed := confirmation.ListOmitted(sent.transactions)
	for _, entry := range confirmation.Page.Sent {
		closed = append(closed, entry.Sequence)
	}
	return len(s.book.Settled) > maxSettledEntries || slices.ContainsFunc(closed, s.book.IsSending)
}

// startScan pages back from the start of proven, until the book has what it needs.
func (s *sentScanner) startScan(proven provenPage) {
	switch {
	case s.scan != nil:
	case proven.window == nil || proven.page.Start.Height == 0:
		s.needsScan = true
	default:
		s.scan = &historyScan{provenPage: proven}
	}
}

// advanceScan consumes a page that continues the scan.
func (s *sentScanner) advanceScan(packet uint64, page *ledger.Page) {
	scan := s.scan
	if slices.ContainsFunc(page.Sent, isOpaque) || !scan.prependPage(page) {
		return
	}
	// The scan's proof can be of any age, so it does not release an order with NeedsProof.
	if !s.applySentPage(packet, scan.provenPage, false) && scan.page.Start.Count <= s.book.Base.Count {
		// A scan that reaches the base and is not complete has had a false outcome summary.
		s.scan, s.needsScan = nil, true
	}
}

// expireScan abandons a scan whose next page no exit has supplied.
func (s *sentScanner) expireScan() {
	if s.scan != nil && s.scan.isTimedOut() {
		// Whatever still needs the scan starts it again. An idle wallet must not query for ever.
		s.scan, s.needsScan = nil, false
		s.batch.stageAccount()
	}
}

// stageReceipt stores the receipt for an execution in proven.page.
func (s *sentScanner) stageReceipt(proven *provenPage, execution orderbook.Execution) {
	offset, transaction, outcomes := execution.Offset, execution.Transaction, execution.Outcomes
	if !s.discardsReceipts && slices.ContainsFunc(outcomes, ledger.Outcome.IsFirstExecution) {
		receipt := ledger.NewReceipt(proven.header.encode(), proven.proof, &proven.page, offset, transaction, outcomes)
		s.batch.stage(receiptPrefix+transaction.ComputeID().String(), encodeRecord(receipt.Encode()))
	}
}

func isOpaque(entry ledger.SentEntry) bool { return entry.ID == [32]byte{} }
