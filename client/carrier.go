package client

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/outbox"
)

// The outbox group of a carried payment is paymentGroupFlag and the payer's account; that of a query is
// queryGroupFlag and the record's number.
const (
	paymentGroupFlag outbox.Group = 1 << 62
	queryGroupFlag   outbox.Group = 1 << 63
)

// carriedRecord is a Carried whose Status is not StatusUnconfirmed.
type carriedRecord struct {
	Carried
	Number uint64      `json:"number"`
	Code   requestCode `json:"code"`
	// ScanHeight is that of the latest header at Carry.
	ScanHeight uint64 `json:"scan_height,omitempty"`
	// SendCount is outbox.Item.SendCount. It is stored once the code is overdue.
	SendCount int `json:"send_count,omitempty"`
}

// carriedCode is a carriedRecord with its volatile state.
type carriedCode struct {
	carriedRecord
	// committed is the code as the Store has it.
	committed Carried
	isOverdue bool
}

// carrierState holds the codes of other accounts.
type carrierState struct {
	codes      []*carriedCode // by number
	nextNumber uint64
	changed    []*carriedCode
	scans      map[outbox.Group]*carriedScan
}

// carriedScan pages back from a confirmation to a transaction that it had no room or no memory for.
type carriedScan struct {
	historyScan
	// sequences lists the transactions that the scan looks for.
	sequences []uint64
	// sealedKey and private are the confirmation's fields for the payer.
	sealedKey  *ledger.SealedViewKey
	private    []byte
	cursor     outbox.Lagged[ledger.Checkpoint]
	isFinished bool
}

// isLookingFor also covers the closed codes for which the scan's first packet had no room.
func (s *carriedScan) isLookingFor(sequence uint64) bool {
	return slices.Contains(s.sequences, sequence) || s.hasClosed(sequence)
}

// hasClosed reports whether an entry of the page has moved the ledger's window past sequence.
func (s *carriedScan) hasClosed(sequence uint64) bool {
	closesSequence := func(entry ledger.SentEntry) bool {
		return entry.Sequence >= ledger.WindowSize && entry.Sequence-ledger.WindowSize >= sequence
	}
	return slices.ContainsFunc(s.page.Sent, closesSequence)
}

// provesVoid reports whether code, whose number no entry of the page has, has not executed and never will. Had it
// executed before the page, it would have closed every number that is ledger.WindowSize lower.
func (s *carriedScan) provesVoid(code *carriedCode, genesis *chain.Genesis) bool {
	precedesCode := func(entry ledger.SentEntry) bool { return entry.Sequence+ledger.WindowSize <= code.Sequence }
	isComplete := s.page.Start.Count == 0 || slices.ContainsFunc(s.page.Sent, precedesCode)
	isOld := !ledger.Transaction(code.Code.Data).IsCurrent() && s.header.isCurrentFormat(genesis)
	return s.proof.HasAccountLeaf() && isComplete && (isOld || s.hasClosed(code.Sequence))
}

func (c *carriedCode) takeSnapshot() Carried {
	snapshot := c.committed
	if c.isOverdue {
		snapshot.Status = snapshot.Status.markOverdue()
	}
	return snapshot
}

func (c *carriedCode) isOpen() bool { return !c.Status.IsFinal() }

func (c *carriedCode) getGroup() outbox.Group {
	if c.IsQuery {
		return queryGroupFlag | outbox.Group(c.Number)
	}
	return paymentGroupFlag | outbox.Group(c.Sender.GetIndex())
}

func (c *carriedCode) buildItem() outbox.Item {
	item := outbox.Item{Group: c.getGroup(), ID: c.Number, Data: c.Code.Data}
	if item.Group&queryGroupFlag == 0 {
		item = outbox.NewTransactionItem(item.Group, item.ID, item.Data, ledger.PackingComplete)
	}
	item.HasViewKey, item.SendCount = c.Code.HasViewKey, c.SendCount
	return item
}

// stageSendCounts lets the next session continue the turns and the backoff of the overdue codes among items.
func (w *wallet) stageSendCounts(items []outbox.Item) {
	for _, code := range w.carrier.listOpen(items[0].Group) {
		index := slices.IndexFunc(items, func(item outbox.Item) bool { return item.ID == code.Number })
		if index >= 0 && code.isOverdue {
			code.SendCount = items[index].SendCount
			w.stageCarried(code)
		}
	}
}

func (w *wallet) stageCarried(code *carriedCode) {
	w.stage(formatRecordKey(carriedPrefix, code.Number), encodeRecord(&code.carriedRecord))
}

func (s *carrierState) countOpen() (count int) {
	for _, code := range s.codes {
		if code.isOpen() {
			count++
		}
	}
	return count
}

func (s *carrierState) findByID(id string) *carriedCode {
	if index := slices.IndexFunc(s.codes, func(code *carriedCode) bool { return code.ID == id }); index >= 0 {
		return s.codes[index]
	}
	return nil
}

func (s *carrierState) listOpen(group outbox.Group) []*carriedCode {
	return slices.DeleteFunc(slices.Clone(s.codes), func(code *carriedCode) bool {
		return !code.isOpen() || code.getGroup() != group
	})
}

func (w *wallet) loadCarried(key string, data []byte) error {
	loaded := new(carriedCode)
	if err := decodeRecord(key, data, &loaded.carriedRecord); err != nil {
		return err
	}
	loaded.Code.isQuery = loaded.IsQuery
	described, err := loaded.Code.describe()
	if err != nil || described.Sender != loaded.Sender || loaded.Number < w.carrier.nextNumber {
		return fmt.Errorf("%w: record %q has an invalid code or number", ErrStoreCorrupt, key)
	}
	loaded.Sequence = described.Sequence // Version 0.2.0 did not store it.
	loaded.committed = loaded.Carried
	w.indexCarried(loaded, w.config.WallClock().Sub(loaded.CreatedAt))
	return nil
}

// indexCarried adds a code that was scanned age ago.
func (w *wallet) indexCarried(added *carriedCode, age time.Duration) {
	w.carrier.codes, w.carrier.nextNumber = append(w.carrier.codes, added), added.Number+1
	if !added.isOpen() {
		return
	}
	w.outbox.Put(added.buildItem())
	w.addDeadline(age, func() {
		added.isOverdue = true
		if added.committed.Status == StatusSent && slices.Contains(w.carrier.codes, added) {
			queueCallback(w, w.config.OnCarriedUpdate, added.takeSnapshot())
		}
	})
}

// markCarried adds a code to the next commit. It must follow the change.
func (w *wallet) markCarried(changed *carriedCode) {
	w.stageCarried(changed)
	if !slices.Contains(w.carrier.changed, changed) {
		w.carrier.changed = append(w.carrier.changed, changed)
	}
}

// publishCarried follows a successful commit.
func (w *wallet) publishCarried() {
	for _, changed := range w.carrier.changed {
		changed.committed = changed.Carried
		queueCallback(w, w.config.OnCarriedUpdate, changed.takeSnapshot())
	}
	w.carrier.changed = nil
}

func (w *wallet) removeCarried(removed *carriedCode) {
	w.carrier.codes = slices.DeleteFunc(w.carrier.codes, func(code *carriedCode) bool { return code == removed })
	w.stage(formatRecordKey(carriedPrefix, removed.Number), nil)
	if removed.SaleID != "" && removed.Status == StatusConfirmed {
		w.stageAccount()
		w.account.RemovedSaleHeight = max(w.account.RemovedSaleHeight, removed.ProofHeight)
	}
}

// finishCarried records an outcome that the reply to packet proved, and prunes the oldest other final code.
func (w *wallet) finishCarried(packet uint64, header certifiedHeader, code *carriedCode, status Status) {
	prunable := slices.DeleteFunc(slices.Clone(w.carrier.codes), func(other *carriedCode) bool {
		return other.isOpen() || w.config.KeepSaleCodes && other.SaleID != ""
	})
	if len(prunable) >= w.config.HistoryLimit {
		w.removeCarried(prunable[0])
	}
	code.Status, code.Time = status, w.config.Network.genesis.GetSlotStart(header.proof.Header.Slot)
	code.ProofHeight = header.proof.Header.Height
	w.outbox.Resolve(code.getGroup(), code.Number, packet)
	w.markCarried(code)
	w.dateCarried(code)
}

// dateCarried sets AlreadyPaid if the wallet's incoming payments prove that code had executed before it was scanned.
func (w *wallet) dateCarried(code *carriedCode) {
	if code.AlreadyPaid || code.Status != StatusConfirmed || code.Recipient != AccountFromIndex(w.book.Number) {
		return
	}
	index := slices.IndexFunc(w.incoming, code.Matches)
	isRead := w.account.IncomingHeight >= code.ProofHeight && len(w.incoming) >= w.config.HistoryLimit
	if index < 0 && isRead && w.incoming[0].Index < w.account.IncomingCount {
		index = w.config.HistoryLimit - 1 // The code's payment precedes the latest ones.
	}
	if index >= 0 && w.incoming[index].Height <= code.ScanHeight {
		code.AlreadyPaid, code.Time, code.ProofHeight = true, w.incoming[index].Time, w.incoming[index].Height
		w.markCarried(code)
	}
}

// setScan makes the packets of group ask for the page before that of scan, which the reply to packet extended.
func (s *carrierState) setScan(group outbox.Group, scan *carriedScan, packet uint64) {
	if s.scans == nil {
		s.scans = make(map[outbox.Group]*carriedScan)
	}
	s.scans[group] = scan
	scan.cursor.Set(scan.page.Start, packet)
}

// takeCursor returns Submission.End for sent, and counts the request. Codes that the scan does not look for get none,
// because only a submission without one is answered with a new proof.
func (s *carrierState) takeCursor(sent *sentRequest) ledger.Checkpoint {
	group, packet := sent.group, sent.packet
	maps.DeleteFunc(s.scans, func(other outbox.Group, scan *carriedScan) bool {
		if len(s.listOpen(other)) > 0 {
			return scan.isTimedOut()
		}
		return scan.isTimedOut() || !scan.isFinished || scan.cursor.Get(packet).Count == 0
	})
	scan := s.scans[group]
	needsScan := func(transaction ledger.Transaction) bool {
		contents, _ := transaction.Decode() // describe has decoded it.
		return scan.isLookingFor(contents.Sequence)
	}
	if scan == nil || !slices.ContainsFunc(sent.transactions, needsScan) {
		return ledger.Checkpoint{}
	}
	scan.countRequest()
	return scan.cursor.Get(packet)
}

func (w *wallet) handleCarriedAnswer(sent *sentRequest, data []byte) error {
	if sent.group&queryGroupFlag != 0 {
		return w.handleCarriedQueryAnswer(sent, data)
	}
	confirmation, err := ledger.DecodeConfirmation(data, uint32(sent.group), sent.transactions)
	if err != nil {
		return err
	}
	if confirmation.Proof == nil {
		if scan := w.carrier.scans[sent.group]; scan != nil && scan.prependPage(&confirmation.Page) {
			for _, code := range w.carrier.listOpen(sent.group) {
				if scan.isLookingFor(code.Sequence) {
					w.outbox.NoteProgress(sent.group, code.Number, sent.packet)
				}
			}
			w.applyCarriedPage(sent, scan)
		}
		return nil
	}
	return w.awaitHeader(sent.packet, w.expandHeight(confirmation.Proof), func(header certifiedHeader) error {
		if !confirmation.Verify(header.proof.Header.AccountRoot) {
			return errWrongRoot
		}
		scan := &carriedScan{sealedKey: confirmation.SealedKey, private: confirmation.Private}
		scan.sequences = confirmation.ListOmitted(sent.transactions)
		scan.provenPage = provenPage{header: header, proof: confirmation.Proof, page: confirmation.Page}
		w.applyCarriedPage(sent, scan)
		return nil
	})
}

// applyCarriedPage finishes the codes whose sequence numbers the scan's page has, and continues the scan if
// others may precede it.
func (w *wallet) applyCarriedPage(sent *sentRequest, scan *carriedScan) {
	needsOlderPage := false
	for _, code := range w.carrier.listOpen(sent.group) {
		contents, _ := ledger.Transaction(code.Code.Data).Decode()
		hasSequence := func(entry ledger.SentEntry) bool { return entry.Sequence == contents.Sequence }
		if offset := slices.IndexFunc(scan.page.Sent, hasSequence); offset >= 0 {
			w.settleCarried(sent.packet, code, scan, offset)
		} else if scan.provesVoid(code, w.config.Network.genesis) {
			w.settleCarried(sent.packet, code, scan, len(scan.page.Sent))
		} else if scan.isLookingFor(contents.Sequence) {
			needsOlderPage = scan.page.Start.Height > 0 && scan.proof.HasAccountLeaf()
		}
	}
	switch current := w.carrier.scans[sent.group]; {
	case needsOlderPage && (current == nil || current == scan || current.isFinished):
		w.carrier.setScan(sent.group, scan, sent.packet)
	case !needsOlderPage && current != nil && (current == scan || len(w.carrier.listOpen(sent.group)) == 0):
		current.isFinished = true
		current.cursor.Set(ledger.Checkpoint{}, sent.packet)
	}
}

// settleCarried finishes code, whose sequence number is that of scan.page.Sent[offset]. An offset past the last
// entry marks an expired code.
func (w *wallet) settleCarried(packet uint64, code *carriedCode, scan *carriedScan, offset int) {
	transaction, status := ledger.Transaction(code.Code.Data), StatusCancelled
	confirmation := ledger.Confirmation{
		Proof: scan.proof, Page: scan.page.RedactFrom(offset), SealedKey: scan.sealedKey, Private: scan.private,
	}
	outcomes, verdict := []ledger.Outcome(nil), ledger.VerdictDifferent
	if offset < len(scan.page.Sent) {
		outcomes, verdict = scan.page.Sent[offset].Match(transaction)
	}
	switch verdict {
	case ledger.VerdictSame:
		if !code.IsTakeover {
			status, code.Reason = convertOutcome(outcomes[0])
		}
		code.AlreadyPaid = code.Reason == ReasonAlreadyPaid
		entry := &confirmation.Page.Sent[0]
		entry.Transaction, entry.Outcomes = transaction, ledger.SummarizeOutcomes(outcomes)
	case ledger.VerdictDifferent:
	default:
		return
	}
	if status == StatusCancelled && !code.IsCancel {
		code.Reason = ReasonCodeVoid
	}
	fields := confirmation.AppendTo(wire.AppendSized(nil, transaction), []ledger.Transaction{transaction})
	code.ReceiptCode = w.config.Network.encodeReplyCode(ReceiptCodePrefix, scan.header, code.Code.RosterEpoch, fields)
	w.finishCarried(packet, scan.header, code, status)
}

func (w *wallet) handleCarriedQueryAnswer(sent *sentRequest, data []byte) error {
	height, err := ledger.ReadAnswerHeight(data)
	if err != nil {
		return err
	}
	return w.awaitHeader(sent.packet, height, func(header certifiedHeader) error {
		for _, code := range w.carrier.listOpen(sent.group) {
			code.ReceiptCode = w.config.Network.encodeReplyCode(BalanceReplyPrefix, header, code.Code.RosterEpoch, data)
			w.finishCarried(sent.packet, header, code, StatusConfirmed)
		}
		return nil
	})
}
