package client

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/client/outbox"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

var errWrongRoot = fmt.Errorf("%w: answer does not match the certified account root", ErrInvalidProof)

// answerProcessor verifies each answer, from a packet or a code, and gives what it proves to the component that it concerns.
type answerProcessor struct {
	config         *Config
	genesis        *chain.Genesis
	key            ed25519.PrivateKey
	link           guardLink
	committer      committer
	batch          *recordBatch
	callbacks      *callbackQueue
	book           *orderbook.Book
	blockClock     *blockClock
	viewKeys       *viewKeyCache
	balance        *balanceTracker
	packets        *packetLog
	parts          *partTable
	carrier        *codeCarrier
	fork           *forkDetector
	headers        *headerWaitList
	history        *paymentHistory
	paidLog        *paidLog
	scanner        *sentScanner
	carriedScanner *carriedScanner
	reader         *accountReader
	planner        *queryPlanner
}

// handleAnswer processes the answer to a packet. An error means that it was forged, damaged or for a block
// that was not saved.
func (a *answerProcessor) handleAnswer(packet uint64, data []byte) error {
	sent := a.packets.findRequest(packet)
	if sent == nil || a.committer.hasFailed() {
		return nil
	}
	if a.book.NoteUnpackFailure(packet, sent.transactions, data) {
		return a.committer.commit()
	}
	err := a.applyAndCommit(packet, func() error { return a.handlePart(sent, data) })
	if err == nil && sent.group == outbox.OwnGroup {
		a.packets.unansweredCount = 0
	}
	return errors.Join(err, a.retryAnswers())
}

// handlePart processes the answer to sent, which may be a first or a second part.
func (a *answerProcessor) handlePart(sent *sentRequest, data []byte) (err error) {
	firstHeight, isFirstPart := ledger.ReadFirstPart(data)
	height, tail, isSecondPart := ledger.ReadSecondPart(data)
	defer func() {
		if sent.isGuarded && (isFirstPart || isSecondPart || err != nil) {
			a.link.RecordQueryPart(err == nil)
		}
	}()
	if a.reader.noteBacklog(sent, data); isFirstPart {
		return a.handleFirstPart(sent, firstHeight, data)
	}
	if !isSecondPart {
		a.parts.endParts(sent.request, sent.packet)
		return a.handleWholeAnswer(sent, data)
	}
	for _, part := range slices.Clone(a.parts.waiting) {
		if part.Group == sent.group && part.Height == height && part.Data != nil {
			if err := a.joinParts(part, tail, max(sent.packet, part.packet)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (a *answerProcessor) handleFirstPart(sent *sentRequest, height uint64, data []byte) error {
	a.parts.endParts(sent.request, sent.packet)
	if len(sent.transactions) > 0 {
		contents, _ := sent.transactions[0].Decode() // The wallet has decoded it before.
		confirmation, err := ledger.DecodeConfirmation(data, contents.Account, sent.transactions)
		if err != nil || len(confirmation.Page.Sent) == 0 && confirmation.Omitted == 0 {
			return err // Without an error, no transaction has executed yet.
		}
	}
	part := a.parts.addPart(sent, height, data, a.history.nextNumber)
	return a.headers.awaitHeader(sent.packet, height, func(header certifiedHeader) error {
		part.Header = header.encode()
		a.parts.stageParts()
		return nil
	})
}

// joinParts processes part with the tail from the reply to packet.
func (a *answerProcessor) joinParts(part *firstPart, tail []byte, packet uint64) error {
	data := ledger.JoinParts(part.Data, tail)
	a.parts.endParts(part.Request, packet)
	a.parts.joined, part.Data = part, nil
	defer func() { a.parts.joined = nil }()
	return a.handleWholeAnswer(&sentRequest{packet: packet, group: part.Group, transactions: part.Transactions}, data)
}

// handleWholeAnswer processes an answer that needs no other part.
func (a *answerProcessor) handleWholeAnswer(sent *sentRequest, data []byte) error {
	switch {
	case sent.group != outbox.OwnGroup:
		return a.carriedScanner.handleCarriedAnswer(sent, data)
	case len(sent.transactions) > 0:
		return a.handleConfirmation(sent, data)
	case ledger.IsArrivals(data) || ledger.IsBacklog(data):
		return a.reader.handleArrivals(sent, data)
	}
	return a.handleQueryAnswer(sent, data)
}

// applyAndCommit runs a change that the reply to packet causes, or a code if packet is 0.
func (a *answerProcessor) applyAndCommit(packet uint64, apply func() error) error {
	if a.committer.hasFailed() {
		return a.committer.getFailure()
	}
	a.planner.freezeQuery(packet)
	before, query := a.reader.getBalance(), a.planner.planQuery().query
	err := apply()
	a.carrier.settleFromIncoming(packet)
	a.planner.noteQueryProgress(packet, query)
	a.book.SetBalance(packet, a.balance.Proven.Amount)
	if commitErr := a.committer.commit(); commitErr != nil {
		return commitErr
	}
	if balance := a.reader.getBalance(); balance != before {
		queueCallback(a.callbacks, a.config.OnAccountUpdate, balance)
	}
	return err
}

// retryAnswers processes the answers that lacked their header.
func (a *answerProcessor) retryAnswers() error {
	return a.headers.processWaiting(func(answer waitingAnswer, header certifiedHeader) error {
		if a.committer.hasFailed() {
			return nil
		}
		return a.applyAndCommit(answer.packet, func() error {
			if err := a.fork.holdHeader(header); err != nil {
				return err
			}
			return answer.apply(header)
		})
	})
}

func (a *answerProcessor) handleConfirmation(sent *sentRequest, data []byte) error {
	confirmation, err := ledger.DecodeConfirmation(data, a.book.Number, sent.transactions)
	if err != nil {
		return err
	}
	if confirmation.Proof == nil {
		return errors.New("confirmation has no proof")
	}
	return a.headers.awaitHeader(sent.packet, a.headers.expandHeight(confirmation.Proof), func(header certifiedHeader) error {
		proven, isComplete, err := a.applyConfirmation(sent.packet, header, confirmation)
		if err == nil && !isComplete && (a.book.IsReplaced || a.scanner.hasUnresolved(sent, confirmation)) {
			// The owner's pages disclose what a confirmation leaves opaque.
			proven.page = ledger.Page{Start: proven.proof.Sent}
			a.scanner.startScan(proven)
		}
		return err
	})
}

// applyConfirmation verifies a confirmation for the wallet's account and applies it like applySentPage.
func (a *answerProcessor) applyConfirmation(
	packet uint64, header certifiedHeader, confirmation *ledger.Confirmation,
) (_ provenPage, isComplete bool, _ error) {
	if !confirmation.Verify(header.proof.Header.AccountRoot) {
		return provenPage{}, false, errWrongRoot
	}
	isContradicted := a.scanner.completePage(confirmation, header.proof.Header.AccountRoot)
	if err := a.fork.holdConfirmation(header, confirmation); err != nil {
		return provenPage{}, false, err
	}
	if confirmation.SealedKey != nil && a.viewKeys.ViewKey == nil {
		a.viewKeys.setViewKey(confirmation.SealedKey.Open(a.key), packet)
	}
	proven := provenPage{header: header, proof: confirmation.Proof, page: confirmation.Page}
	if confirmation.Proof.HasAccountLeaf() {
		if statement := confirmation.OpenStatement(ledger.GetPublicKey(a.key), a.viewKeys.current); statement != nil {
			a.applyStatement(packet, header, statement)
			proven.proof, proven.window = statement.GetProof(), &statement.Sequences
		} else if confirmation.SealedKey == nil && (a.viewKeys.ViewKey == nil || confirmation.HasWholePrivate()) {
			a.viewKeys.requestViewKey(packet)
		}
	}
	item := confirmation.Proof.Item
	isComplete = a.scanner.applySentPage(packet, proven, a.parts.getAskedPacket(packet) != 0 && (item == nil || !item.IsSuperseded))
	// Only the history shows whose the other entries are. Open codes may explain them once their receipt codes arrive.
	hasOtherEntry := isContradicted || proven.window == nil && !confirmation.Proof.IsPartial() && !isComplete && a.book.HasUnexplained()
	hasLaterEntry := item != nil && item.IsSuperseded && a.book.ProvenCount == confirmation.Proof.Sent.Count
	isSuspect := a.book.IsTakingOver() || a.book.CountOpenCodes() <= maxInferredCodes
	if hasOtherEntry && packet != 0 && isSuspect || (hasOtherEntry || hasLaterEntry) && len(a.book.Transactions) == 0 {
		a.scanner.needsScan = true
	}
	return proven, isComplete, a.committer.getFailure()
}

func (a *answerProcessor) handleQueryAnswer(sent *sentRequest, data []byte) error {
	answer, err := a.viewKeys.openAnswer(sent.packet, data)
	switch {
	case err != nil:
	case answer.Statement != nil:
		return a.headers.awaitHeader(sent.packet, answer.Height, func(header certifiedHeader) error {
			return a.applyQueryAnswer(sent.packet, header, answer)
		})
	case answer.Page != nil:
		a.applyPage(sent.packet, answer.Page)
	}
	return err
}

// applyPage gives a page without a statement to whichever reading it continues. Any other is a repeat or a forgery.
func (a *answerProcessor) applyPage(packet uint64, page *ledger.Page) {
	a.reader.applyReceivedPage(packet, page)
	a.scanner.advanceScan(packet, page)
	a.paidLog.advanceReading(page, nil)
}

// applyQueryAnswer verifies an answer that has a statement and applies it. packet is 0 for a code.
func (a *answerProcessor) applyQueryAnswer(packet uint64, header certifiedHeader, answer *ledger.Answer) error {
	statement := answer.Statement
	isOtherAccount := a.reader.isNumberKnown() && statement.Number != a.book.Number
	if !statement.Verify(header.proof.Header.AccountRoot) || isOtherAccount && a.book.Synchronized {
		return errWrongRoot
	}
	if isOtherAccount { // The statement was opened with the wallet's key, so it is that key's account.
		return a.committer.recordFailure(fmt.Errorf("%w: it names %s, and the key belongs to %s",
			ErrWrongAccount, AccountFromIndex(a.book.Number), AccountFromIndex(statement.Number)))
	}
	if err := a.fork.holdHistories(header, &statement.Sent, &statement.Received, answer.Page); err != nil {
		return err
	}
	isNew := a.parts.getAskedPacket(packet) != 0 || packet == 0 && statement.Height > a.balance.Proven.Height // A code can be scanned again.
	a.applyStatement(packet, header, statement)
	proven := provenPage{header, statement.GetProof(), ledger.Page{Start: statement.Sent}, &statement.Sequences}
	if page := answer.Page; page != nil && len(page.Sent) > 0 && page.Verify(statement.Sent) {
		proven.page = *page
	} else if page != nil {
		a.reader.applyReceivedPage(packet, page)
	}
	if a.committer.hasFailed() {
		return a.committer.getFailure()
	}
	if !a.scanner.applySentPage(packet, proven, isNew) {
		a.scanner.startScan(proven)
	}
	if (isNew || packet != 0) && !a.committer.hasFailed() {
		a.paidLog.advanceReading(&proven.page, &statement.Sent)
	}
	return a.committer.getFailure()
}

// applyStatement adopts a verified statement. It ends a request only if the balance is then at least as recent.
func (a *answerProcessor) applyStatement(packet uint64, header certifiedHeader, statement *ledger.Statement) {
	a.batch.stageAccount()
	a.viewKeys.adoptViewKey(packet, statement)
	slot := header.proof.Header.Slot
	a.blockClock.addAnchor(clockAnchor{statement.Height, slot})
	isOutdated := statement.Sent.Count < a.book.ProvenCount || statement.Height < a.balance.Proven.Height
	if !a.balance.adoptBalance(&header.proof.Header, statement.Balance, statement.Frozen, statement.Sent.Count) {
		return
	}
	a.balance.Proven.AccountCount = max(a.balance.Proven.AccountCount, statement.AccountCount)
	a.paidLog.Reading.IsActive = a.paidLog.Reading.IsActive || !isOutdated
	// An own payment can execute between the two parts of every statement, so the requests must not wait for a newer one.
	if packet != 0 || !isOutdated {
		a.reader.advanceQueries(packet, statement, a.genesis.GetSlotStart(slot))
	}
	if !a.book.Synchronized {
		// A key replacement after the last entry has left its mark if that entry is of format 6.
		isKeyUsed := !statement.Sequences.IsKeyUnused() && header.hasFormat(a.genesis, statement.Sent.Height, chain.Format6)
		a.book.Synchronize(packet, statement, isKeyUsed)
	}
}

func (a *answerProcessor) applyBalanceReply(header certifiedHeader, sealed []byte) error {
	answer, err := a.viewKeys.openAnswer(0, sealed)
	switch {
	case err != nil:
		return fmt.Errorf("%w: %w", ErrUnreadableReply, err)
	case answer.Statement == nil && answer.Page != nil:
		a.applyPage(0, answer.Page)
		return a.committer.getFailure()
	case answer.Statement == nil:
		return fmt.Errorf("%w: it had room only for the view key", ErrUnreadableReply)
	}
	answer.Statement.Height = header.proof.Header.Height
	return a.applyQueryAnswer(0, header, answer)
}
