package client

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/outbox"
)

// maxWaitingAnswers bounds the answers that arrived before the header that proves them. A header may be six slots
// late before the connection counts it as missing.
const maxWaitingAnswers = 12

var errWrongRoot = fmt.Errorf("%w: answer does not match the certified account root", ErrInvalidProof)

// certifiedHeader is a verified block proof and the roster changes that lead to its signers.
type certifiedHeader struct {
	proof       chain.BlockProof
	transitions []chain.Transition
}

// encode returns the block proof and the roster changes, as receipts and scan records hold them.
func (h *certifiedHeader) encode() []byte {
	return wire.AppendList(h.proof.Append(nil), h.transitions)
}

// isCurrentFormat reports whether the block is of format 5 or later, which admits no transaction of an earlier release.
func (h *certifiedHeader) isCurrentFormat(genesis *chain.Genesis) bool {
	header := &h.proof.Header
	startsFormat := func(transition chain.Transition) bool {
		change := &transition.Change
		return change.RestartHeight > 0 && change.Format >= chain.Format5 && transition.Proof.Header.Height < header.Height
	}
	// The header certifies only the changes that lead to its roster.
	certified := h.transitions[:min(uint64(len(h.transitions)), uint64(header.RosterEpoch))]
	return genesis.Format >= chain.Format5 || slices.ContainsFunc(certified, startsFormat)
}

// readCertifiedHeader reads the result of encode, and does not verify it.
func readCertifiedHeader(reader *wire.Reader) certifiedHeader {
	header := certifiedHeader{proof: chain.ReadBlockProof(reader)}
	header.transitions = wire.ReadList(reader, maxReceiptTransitions, chain.ReadTransition)
	return header
}

// waitingAnswer is a decoded, unverified answer. An exit answers before the block is certified, so
// the header at height may come later, or be that of another block.
type waitingAnswer struct {
	packet, height uint64
	apply          func(certifiedHeader) error
}

// provenPage is the end of a sent history, verified against header.
type provenPage struct {
	header certifiedHeader
	proof  *ledger.AccountProof
	page   ledger.Page
	// window is nil unless the wallet has the account's statement at proof.
	window *ledger.SequenceWindow
}

// handleAnswer processes the answer to a packet. An error means that it was forged, damaged or for a block
// that was not saved.
func (w *wallet) handleAnswer(packet uint64, data []byte) error {
	w.mutex.Lock()
	defer w.unlock()
	index := slices.IndexFunc(w.packets.sent, func(sent *sentRequest) bool { return sent.packet == packet })
	if index < 0 || w.failure != nil {
		return nil
	}
	sent := w.packets.sent[index]
	if w.book.NoteUnpackFailure(packet, sent.transactions, data) {
		return w.commit()
	}
	return errors.Join(w.applyAndCommit(packet, func() error { return w.handlePart(sent, data) }), w.processWaiting())
}

// handleWholeAnswer processes an answer that needs no other part.
func (w *wallet) handleWholeAnswer(sent *sentRequest, data []byte) error {
	switch {
	case sent.group != outbox.OwnGroup:
		return w.handleCarriedAnswer(sent, data)
	case len(sent.transactions) > 0:
		return w.handleConfirmation(sent, data)
	case ledger.IsArrivals(data) || ledger.IsBacklog(data):
		return w.handleArrivals(sent, data)
	}
	return w.handleQueryAnswer(sent, data)
}

// expandHeight completes and returns the height of a decoded proof.
func (w *wallet) expandHeight(proof *ledger.AccountProof) uint64 {
	latest, _ := w.link.GetLatestHeader()
	proof.ExpandHeight(latest.Height)
	return proof.Height
}

// applyAndCommit runs a change that the reply to packet causes, or a code if packet is 0.
func (w *wallet) applyAndCommit(packet uint64, apply func() error) error {
	if w.failure != nil {
		return w.failure
	}
	w.freezeQuery(packet)
	before, query := w.getBalance(), w.planQuery().query
	err := apply()
	w.noteQueryProgress(packet, query)
	w.book.SetBalance(packet, w.account.Balance.Amount)
	if commitErr := w.commit(); commitErr != nil {
		return commitErr
	}
	if balance := w.getBalance(); balance != before {
		queueCallback(w, w.config.OnAccountUpdate, balance)
	}
	return err
}

// awaitHeader has apply called with the certified header at height: at once if that came with a first part, and otherwise by processWaiting.
func (w *wallet) awaitHeader(packet, height uint64, apply func(certifiedHeader) error) error {
	if header, isKnown := w.parts.getHeader(); isKnown && header.proof.Header.Height == height {
		if err := w.holdHeader(header); err != nil {
			return err
		}
		return apply(header)
	}
	if len(w.waiting) == maxWaitingAnswers {
		w.waiting = slices.Delete(w.waiting, 0, 1)
	}
	w.waiting = append(w.waiting, waitingAnswer{packet, height, apply})
	return nil
}

// retryAnswers processes the answers that lacked their header.
func (w *wallet) retryAnswers() error {
	w.mutex.Lock()
	defer w.unlock()
	return w.processWaiting()
}

func (w *wallet) processWaiting() (err error) {
	// The flag is set before the lookup, so a header that arrives in between causes a retry.
	w.awaitsHeader.Store(true)
	w.waiting = slices.DeleteFunc(w.waiting, func(answer waitingAnswer) bool {
		proof, transitions, found := w.link.FindHeader(answer.height)
		if found && w.failure == nil {
			err = errors.Join(err, w.applyAndCommit(answer.packet, func() error {
				if err := w.holdHeader(certifiedHeader{proof, transitions}); err != nil {
					return err
				}
				return answer.apply(certifiedHeader{proof, transitions})
			}))
		}
		return found || answer.packet+requestLifetimePackets < w.packets.last
	})
	if len(w.waiting) == 0 {
		w.waiting = nil
		w.awaitsHeader.Store(false)
	}
	return err
}

func (w *wallet) handleConfirmation(sent *sentRequest, data []byte) error {
	confirmation, err := ledger.DecodeConfirmation(data, w.book.Number, sent.transactions)
	if err != nil {
		return err
	}
	if confirmation.Proof == nil {
		return errors.New("confirmation has no proof")
	}
	return w.awaitHeader(sent.packet, w.expandHeight(confirmation.Proof), func(header certifiedHeader) error {
		proven, isComplete, err := w.applyConfirmation(sent.packet, header, confirmation)
		if err == nil && !isComplete && (w.book.IsReplaced || w.hasUnresolved(sent, confirmation)) {
			// The owner's pages disclose what a confirmation leaves opaque.
			proven.page = ledger.Page{Start: proven.proof.Sent}
			w.startScan(proven)
		}
		return err
	})
}

// applyConfirmation verifies a confirmation for the wallet's account and applies it like applySentPage.
func (w *wallet) applyConfirmation(
	packet uint64, header certifiedHeader, confirmation *ledger.Confirmation,
) (_ provenPage, isComplete bool, _ error) {
	if !confirmation.Verify(header.proof.Header.AccountRoot) {
		return provenPage{}, false, errWrongRoot
	}
	isContradicted := w.completePage(confirmation, header.proof.Header.AccountRoot)
	if err := w.holdConfirmation(header, confirmation); err != nil {
		return provenPage{}, false, err
	}
	if confirmation.SealedKey != nil && w.account.ViewKey == nil {
		w.setViewKey(confirmation.SealedKey.Open(w.key), packet)
	}
	proven := provenPage{header: header, proof: confirmation.Proof, page: confirmation.Page}
	if confirmation.Proof.HasAccountLeaf() {
		if statement := confirmation.OpenStatement(ledger.GetPublicKey(w.key), w.viewKey); statement != nil {
			w.applyStatement(packet, header, statement)
			proven.proof, proven.window = statement.GetProof(), &statement.Sequences
		} else if confirmation.SealedKey == nil && (w.account.ViewKey == nil || confirmation.HasWholePrivate()) {
			w.requestViewKey(packet)
		}
	}
	item := confirmation.Proof.Item
	isComplete = w.applySentPage(packet, proven, w.parts.getAskedPacket(packet) != 0 && (item == nil || !item.IsSuperseded))
	// Only the history shows whose the other entries are. Open codes may explain them once their receipt codes arrive.
	hasOtherEntry := isContradicted || proven.window == nil && !confirmation.Proof.IsPartial() && !isComplete && w.book.HasUnexplained()
	hasLaterEntry := item != nil && item.IsSuperseded && w.book.ProvenCount == confirmation.Proof.Sent.Count
	isSuspect := w.book.IsTakingOver() || w.book.CountOpenCodes() <= maxInferredCodes
	if hasOtherEntry && packet != 0 && isSuspect || (hasOtherEntry || hasLaterEntry) && len(w.book.Transactions) == 0 {
		w.account.NeedsScan = true
	}
	return proven, isComplete, w.failure
}

func (w *wallet) setViewKey(viewKey ledger.ViewKey, packet uint64) {
	w.viewKey, w.isViewKeyCurrent = viewKey, true
	w.hasViewKey.Set(true, packet)
}

// requestViewKey makes later requests ask for the view key, which the ledger may have rotated. The old key still opens
// the answers to earlier requests, in case the one that it did not open was damaged.
func (w *wallet) requestViewKey(packet uint64) {
	if w.account.ViewKey != nil {
		w.stageAccount()
		w.account.ViewKey = nil
	}
	if w.isViewKeyCurrent {
		w.isViewKeyCurrent = false
		w.hasViewKey.Set(false, packet)
	}
}

// openAnswer decrypts the answer to a query.
func (w *wallet) openAnswer(packet uint64, data []byte) (*ledger.Answer, error) {
	answer, err := ledger.OpenAnswerWithViewKey(w.key, w.viewKey, data)
	switch {
	case err != nil:
		w.requestViewKey(packet)
	case w.account.ViewKey == nil && answer.Statement == nil:
		w.setViewKey(answer.ViewKey, packet)
	}
	return answer, err
}

func (w *wallet) handleQueryAnswer(sent *sentRequest, data []byte) error {
	answer, err := w.openAnswer(sent.packet, data)
	switch {
	case err != nil:
	case answer.Statement != nil:
		return w.awaitHeader(sent.packet, answer.Height, func(header certifiedHeader) error {
			return w.applyQueryAnswer(sent.packet, header, answer)
		})
	case answer.Page != nil:
		w.applyPage(sent.packet, answer.Page)
	}
	return err
}

// applyPage gives a page without a statement to whichever reading it continues. Any other is a repeat or a forgery.
func (w *wallet) applyPage(packet uint64, page *ledger.Page) {
	w.applyReceivedPage(packet, page)
	w.advanceScan(packet, page)
	w.advanceListReading(page, nil)
}

// applyQueryAnswer verifies an answer that has a statement and applies it. packet is 0 for a code.
func (w *wallet) applyQueryAnswer(packet uint64, header certifiedHeader, answer *ledger.Answer) error {
	statement := answer.Statement
	isOtherAccount := w.isNumberKnown() && statement.Number != w.book.Number
	if !statement.Verify(header.proof.Header.AccountRoot) || isOtherAccount && w.book.Synchronized {
		return errWrongRoot
	}
	if isOtherAccount { // The statement was opened with the wallet's key, so it is that key's account.
		w.failure = fmt.Errorf("%w: it names %s, and the key belongs to %s",
			ErrWrongAccount, AccountFromIndex(w.book.Number), AccountFromIndex(statement.Number))
		return w.failure
	}
	if err := w.holdHistories(header, &statement.Sent, &statement.Received, answer.Page); err != nil {
		return err
	}
	isNew := w.parts.getAskedPacket(packet) != 0 || packet == 0 && statement.Height > w.account.Balance.Height // A code can be scanned again.
	w.applyStatement(packet, header, statement)
	proven := provenPage{header, statement.GetProof(), ledger.Page{Start: statement.Sent}, &statement.Sequences}
	if page := answer.Page; page != nil && len(page.Sent) > 0 && page.Verify(statement.Sent) {
		proven.page = *page
	} else if page != nil {
		w.applyReceivedPage(packet, page)
	}
	if w.failure != nil {
		return w.failure
	}
	if !w.applySentPage(packet, proven, isNew) {
		w.startScan(proven)
	}
	if (isNew || packet != 0) && w.failure == nil {
		w.advanceListReading(&proven.page, &statement.Sent)
	}
	return w.failure
}

// applyStatement adopts a verified statement. It ends a request only if the balance is then at least as recent.
func (w *wallet) applyStatement(packet uint64, header certifiedHeader, statement *ledger.Statement) {
	account := &w.account
	w.stageAccount()
	if account.ViewKey == nil {
		account.ViewKey, account.ViewKeyHeight = slices.Concat(statement.Key[:], statement.ViewKey[:]), 0
		w.setViewKey(statement.ViewKey, packet)
	}
	if statement.ViewKey == w.viewKey {
		account.ViewKeyHeight = max(account.ViewKeyHeight, statement.Height)
	}
	slot := header.proof.Header.Slot
	w.clock.addAnchor(clockAnchor{statement.Height, slot})
	isOutdated := statement.Sent.Count < w.book.ProvenCount || statement.Height < account.Balance.Height
	if !w.adoptBalance(&header.proof.Header, statement.Balance, statement.Frozen, statement.Sent.Count) {
		return
	}
	account.Balance.AccountCount = max(account.Balance.AccountCount, statement.AccountCount)
	account.Reading.IsActive = account.Reading.IsActive || !isOutdated
	// An own payment can execute between the two parts of every statement, so the requests must not wait for a newer one.
	if packet != 0 || !isOutdated {
		w.advanceQueries(packet, statement, w.config.Network.genesis.GetSlotStart(slot))
	}
	if !w.book.Synchronized {
		w.book.Synchronize(packet, statement)
		account.NeedsLatestList = statement.Sent.Count > 0 || w.book.IsTakingOver()
	}
}
