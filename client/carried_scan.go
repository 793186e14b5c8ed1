package client

import (
	"maps"
	"slices"

	"github.com/bilvana/mixledger/client/outbox"
	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// carriedScanner proves the outcomes of carried codes from the answers to their packets.
type carriedScanner struct {
	network *Network
	genesis *chain.Genesis
	outbox  *outbox.Outbox
	carrier *codeCarrier
	headers *headerWaitList

	scans map[outbox.Group]*carriedScan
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

// isLookingFor also includes the closed codes for which the scan's first packet had no room.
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

// setScan makes the packets of group ask for the page before that of scan, which the reply to packet extended.
func (s *carriedScanner) setScan(group outbox.Group, scan *carriedScan, packet uint64) {
	if s.scans == nil {
		s.scans = make(map[outbox.Group]*carriedScan)
	}
	s.scans[group] = scan
	scan.cursor.Set(scan.page.Start, packet)
}

// takeCursor returns Submission.End for sent, and counts the request. Codes that the scan does not look for get none,
// because only a submission without one is answered with a new proof.
func (s *carriedScanner) takeCursor(sent *sentRequest) ledger.Checkpoint {
	group, packet := sent.group, sent.packet
	maps.DeleteFunc(s.scans, func(other outbox.Group, scan *carriedScan) bool {
		if len(s.carrier.listOpen(other)) > 0 {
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

func (s *carriedScanner) handleCarriedAnswer(sent *sentRequest, data []byte) error {
	if sent.group&queryGroupFlag != 0 {
		return s.handleCarriedQueryAnswer(sent, data)
	}
	confirmation, err := ledger.DecodeConfirmation(data, uint32(sent.group), sent.transactions)
	if err != nil {
		return err
	}
	if confirmation.Proof == nil {
		if scan := s.scans[sent.group]; scan != nil && scan.prependPage(&confirmation.Page) {
			for _, code := range s.carrier.listOpen(sent.group) {
				if scan.isLookingFor(code.Sequence) {
					s.outbox.NoteProgress(sent.group, code.Number, sent.packet)
				}
			}
			s.applyCarriedPage(sent, scan)
		}
		return nil
	}
	return s.headers.awaitHeader(sent.packet, s.headers.expandHeight(confirmation.Proof), func(header certifiedHeader) error {
		if !confirmation.Verify(header.proof.Header.AccountRoot) {
			return errWrongRoot
		}
		scan := &carriedScan{sealedKey: confirmation.SealedKey, private: confirmation.Private}
		scan.sequences = confirmation.ListOmitted(sent.transactions)
		scan.provenPage = provenPage{header: header, proof: confirmation.Proof, page: confirmation.Page}
		s.applyCarriedPage(sent, scan)
		return nil
	})
}

// applyCarriedPage finishes the codes whose sequence numbers the scan's page has, and continues the scan if
// others may precede it.
func (s *carriedScanner) applyCarriedPage(sent *sentRequest, scan *carriedScan) {
	needsOlderPage := false
	for _, code := range s.carrier.listOpen(sent.group) {
		contents, _ := ledger.Transaction(code.Code.Data).Decode()
		hasSequence := func(entry ledger.SentEntry) bool { return entry.Sequence == contents.Sequence }
		if offset := slices.IndexFunc(scan.page.Sent, hasSequence); offset >= 0 {
			s.settleCarried(sent.packet, code, scan, offset)
		} else if scan.provesVoid(code, s.genesis) {
			s.settleCarried(sent.packet, code, scan, len(scan.page.Sent))
		} else if scan.isLookingFor(contents.Sequence) {
			needsOlderPage = scan.page.Start.Height > 0 && scan.proof.HasAccountLeaf()
		}
	}
	switch current := s.scans[sent.group]; {
	case needsOlderPage && (current == nil || current == scan || current.isFinished):
		s.setScan(sent.group, scan, sent.packet)
	case !needsOlderPage && current != nil && (current == scan || len(s.carrier.listOpen(sent.group)) == 0):
		current.isFinished = true
		current.cursor.Set(ledger.Checkpoint{}, sent.packet)
	}
}

// settleCarried finishes code, whose sequence number is that of scan.page.Sent[offset]. An offset past the last
// entry marks an expired code.
func (s *carriedScanner) settleCarried(packet uint64, code *carriedCode, scan *carriedScan, offset int) {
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
	code.ReceiptCode = s.network.encodeReplyCode(ReceiptCodePrefix, scan.header, code.Code.RosterEpoch, fields)
	s.carrier.finishCarried(packet, scan.header, code, status)
}

func (s *carriedScanner) handleCarriedQueryAnswer(sent *sentRequest, data []byte) error {
	height, err := ledger.ReadAnswerHeight(data)
	if err != nil {
		return err
	}
	return s.headers.awaitHeader(sent.packet, height, func(header certifiedHeader) error {
		for _, code := range s.carrier.listOpen(sent.group) {
			code.ReceiptCode = s.network.encodeReplyCode(BalanceReplyPrefix, header, code.Code.RosterEpoch, data)
			s.carrier.finishCarried(sent.packet, header, code, StatusConfirmed)
		}
		return nil
	})
}
