package state

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/bilvana/mixledger/internal/base/parallel"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/curve"
	"github.com/bilvana/mixledger/internal/ledger"
)

// minParallelAnswers is the number of answers that justifies one more goroutine.
const minParallelAnswers = 512

// maxSealedConfirmations bounds the key exchanges for first payments in one batch, which delay every reply of
// the slot. A wallet that gets none has its outcome, and reads its balance with its next payment or query.
const maxSealedConfirmations = 512

// pageReserve is the room for Confirmation.Omitted and for a second byte of the entry count.
const pageReserve = 2

// reply is an answer under construction.
type reply struct {
	request   *ledger.Request
	statement *ledger.Statement // nil if the request gets no answer
	// confirmation is set for a submission, and answer for a query.
	confirmation   *ledger.Confirmation
	answer         *ledger.Answer
	walk           *walk
	needsSealedKey bool
	// isAuthentic is set if the query or a submitted transaction is the account's. minSequence is the lowest sequence
	// number of such a transaction, and bounds how far back the submission may page.
	isAuthentic bool
	minSequence uint64
}

// AnswerBatch answers requests from one committed height. Each answer has exactly size bytes. It is nil for
// an unknown account, a request that the account's key did not sign, an unavailable page, and in format 1.
//
// Only requests for a page read history, which may be nil. Those reads are bounded per call; when the
// bound is reached, pages are shorter. Senders choose the order of requests, so pages are read in a random one.
func (s *State) AnswerBatch(requests []ledger.Request, history BlockSource, size int) [][]byte {
	return s.answerBatch(nil, requests, history, size)
}

func (s *State) answerBatch(view *View, requests []ledger.Request, history BlockSource, size int) [][]byte {
	replies := make([]reply, len(requests))
	var queries []*reply
	for index := range requests {
		if replies[index].request = &requests[index]; requests[index].Query != nil {
			queries = append(queries, &replies[index])
		}
	}
	s.verifySignatures(queries)
	dropForged(queries)
	reader, unproven := s.buildStatements(view, replies, size)
	reader.source = history
	s.verifySignatures(unproven)
	reader.findExecuted(unproven)
	dropForged(unproven)
	sealedCount := 0
	for index := range replies {
		current := &replies[index]
		if current.needsSealedKey {
			sealedCount++
			current.needsSealedKey = sealedCount <= maxSealedConfirmations
		}
	}
	for _, index := range rand.Perm(len(replies)) {
		if current := &replies[index]; current.statement != nil {
			current.planPage(reader, size)
		}
	}
	reader.completeWalks(1)
	reader.buildPages()

	sealed := make([][]byte, len(replies))
	parallel.RunRanges(len(replies), minParallelAnswers, func(start, end int) { sealReplies(sealed[start:end], replies[start:end], size) })
	return sealed
}

// verifySignatures marks each reply as authentic whose query, or any of whose transactions, has a valid signature.
func (s *State) verifySignatures(replies []*reply) {
	if len(replies) == 0 {
		return
	}
	var keys [][32]byte
	var items []curve.SignedMessage
	addItem := func(key [32]byte, message ledger.SignedMessage, signature *[64]byte) {
		keys, items = append(keys, key), append(items, curve.SignedMessage{Message: message[:], Signature: signature})
	}
	for _, current := range replies {
		if query := current.request.Query; query != nil {
			addItem(query.Key, query.ComputeSignedMessage(s.chainID), &query.Signature)
		}
		for _, transaction := range current.request.Submission.Transactions {
			_, signature := transaction.SplitSignatures()
			addItem(current.statement.Key, transaction.ComputeSignedMessage(s.chainID), (*[64]byte)(signature))
		}
	}
	expanded, verdicts := make([]curve.VerifyKey, len(keys)), make([]bool, len(keys))
	curve.ExpandKeys(expanded, keys)
	for index := range items {
		items[index].Key = &expanded[index]
	}
	areAllValid := curve.VerifyBatch(items, verdicts)
	for _, current := range replies {
		sequences := current.request.Sequences
		if current.request.Query != nil {
			sequences = []uint64{math.MaxUint64}
		}
		for index, sequence := range sequences {
			if areAllValid || verdicts[index] {
				current.markAuthentic(sequence)
			}
		}
		verdicts = verdicts[len(sequences):]
	}
}

func (r *reply) markAuthentic(sequence uint64) {
	if !r.isAuthentic || sequence < r.minSequence {
		r.isAuthentic, r.minSequence = true, sequence
	}
}

// findExecuted marks each other submission as authentic if one of its transactions is in the latest maxPageReads blocks
// of its account. A key that has been replaced since signed that transaction. The search gets a third of the reads.
func (r *historyReader) findExecuted(submissions []*reply) {
	searches := make(map[*reply]*walk)
	for _, index := range rand.Perm(len(submissions)) {
		current := submissions[index]
		if current.isAuthentic {
			continue
		}
		statement := current.statement
		if closed := slices.DeleteFunc(slices.Clone(current.request.Sequences), statement.Sequences.IsOpen); len(closed) > 0 {
			searches[current] = &walk{
				key: ledger.GetSentKey(statement.Number), maxSize: math.MaxInt32,
				submission: current.request, minSequence: slices.Min(closed),
			}
			r.planWalk(searches[current], statement.Sent, ledger.Checkpoint{})
		}
	}
	r.completeWalks(3)
	r.discardWalks()
	for current, search := range searches {
		for _, blockSegment := range search.segments {
			for _, entry := range blockSegment.sent {
				if discloseEntry(current.request, entry).Transaction != nil {
					current.markAuthentic(entry.Sequence)
				}
			}
		}
	}
}

// dropForged clears each reply that is not authentic.
func dropForged(replies []*reply) {
	for _, current := range replies {
		if !current.isAuthentic {
			*current = reply{request: new(ledger.Request)}
		}
	}
}

// buildStatements sets the statement and the confirmation of each reply that has one. It returns the history
// of the same height, and the submissions whose signature must still be checked.
func (s *State) buildStatements(view *View, replies []reply, size int) (reader *historyReader, unproven []*reply) {
	var lookupKeys [][32]byte
	for _, current := range replies {
		if query := current.request.Query; query != nil && query.Kind == ledger.QueryFind {
			lookupKeys = append(lookupKeys, query.Key)
		}
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	source, isCurrent := s.openReader(view)
	if !isCurrent {
		return source.newHistoryReader(), nil
	}
	owners, logs, scratch := source.findAccounts(lookupKeys), source.listSentLogs(), make([]byte, 0, max(size, 0))
	for index := range replies {
		current := &replies[index]
		number, query := current.request.Account, current.request.Query
		if query != nil && query.Kind == ledger.QueryFind {
			number = owners[query.Key]
		}
		if len(current.request.Sequences) > 0 || query != nil && number < source.getSummary().AccountCount && source.getAccount(number).Key == query.Key {
			current.statement = source.buildStatement(number)
		}
		if current.statement != nil && query == nil && !current.planConfirmation(source, logs, scratch) {
			unproven = append(unproven, current)
		}
	}
	return source.newHistoryReader(), unproven
}

// planConfirmation builds the answer to a submission from memory. It reports whether a submitted transaction
// is among its entries. The unguessable R of that transaction then authorizes the answer, with no signature check.
// The capacity of scratch is the size of an answer.
func (r *reply) planConfirmation(source stateReader, logs []*sentLog, scratch []byte) (isProven bool) {
	submission, account := &r.request.Submission, &r.statement.Account
	if r.confirmation = new(ledger.Confirmation); submission.End.Count > 0 {
		return false
	}
	confirmation := r.confirmation
	confirmation.Proof, confirmation.Page.Start = r.statement.GetProof(), account.Sent
	computeRoom := func() int { return cap(scratch) - len(confirmation.AppendTo(scratch, submission.Transactions)) }
	confirmation.Page = buildRecentPage(logs, r.request, account.Sent, computeRoom()-pageReserve)
	for index, sequence := range r.request.Sequences {
		hasSequence := func(entry ledger.SentEntry) bool { return entry.Sequence == sequence }
		isClosed := !account.Sequences.IsOpen(sequence) || source.getSummary().Format >= chain.Format5 && !submission.Transactions[index].IsCurrent()
		if isClosed && !slices.ContainsFunc(confirmation.Page.Sent, hasSequence) {
			confirmation.Omitted |= 1 << index
		}
	}
	if confirmation.Omitted == 0 {
		confirmation.Page.Start.Height = 0 // It dates another payment, and only a cursor needs it.
	}
	r.needsSealedKey = !submission.HasViewKey && computeRoom() >= len(ledger.SealedViewKey{})
	if len(confirmation.Page.Sent) == 0 {
		if leaf := source.findRecentLeaf(r.request); leaf != nil {
			r.confirmation, r.needsSealedKey = leaf.buildConfirmation(r.request, r.statement.Height), false
		}
	}
	return slices.ContainsFunc(r.confirmation.Page.Sent, func(entry ledger.SentEntry) bool { return entry.Transaction != nil })
}

// planPage starts the answer to a query, and the walk for the page that a request asks for.
func (r *reply) planPage(reader *historyReader, size int) {
	statement, query := r.statement, r.request.Query
	if query == nil {
		if end := r.request.Submission.End; end.Count > 0 {
			r.walk = &walk{
				key: ledger.GetSentKey(statement.Number), maxSize: size - 1, submission: r.request, minSequence: r.minSequence,
			}
			reader.planWalk(r.walk, statement.Sent, end)
		}
		return
	}
	r.answer, r.needsSealedKey = &ledger.Answer{Height: statement.Height, ViewKey: statement.ViewKey}, !query.HasViewKey
	key, head := ledger.GetSentKey(statement.Number), statement.Sent
	if query.Kind == ledger.QueryReceived {
		key, head = ledger.GetReceivedKey(statement.Number), statement.Received
	}
	hasPage := query.Kind == ledger.QuerySent || query.Kind == ledger.QueryReceived
	if !hasPage || query.End.Count == 0 {
		r.answer.Statement = statement
	}
	room := size - r.answer.ComputeSize(r.needsSealedKey)
	if room < 0 {
		r.answer.Statement = nil
	} else if hasPage {
		r.walk = &walk{key: key, maxSize: room}
		reader.planWalk(r.walk, head, query.End)
	}
}

func sealReplies(sealed [][]byte, replies []reply, size int) {
	var accounts []*ledger.Account
	for _, current := range replies {
		if current.needsSealedKey {
			accounts = append(accounts, &current.statement.Account)
		}
	}
	sealedKeys := ledger.SealViewKeys(accounts)
	for index := range replies {
		var sealedKey *ledger.SealedViewKey
		current := &replies[index]
		if current.needsSealedKey {
			sealedKey, sealedKeys = sealedKeys[0], sealedKeys[1:]
		}
		if current.statement != nil {
			sealed[index] = current.sealAnswer(sealedKey, size)
		}
	}
}

func (r *reply) sealAnswer(sealedKey *ledger.SealedViewKey, size int) []byte {
	var page *ledger.Page
	if r.walk != nil {
		page = r.walk.page
	}
	if r.answer != nil {
		if r.answer.Page = page; r.walk != nil && page == nil && r.answer.Statement == nil || r.answer.ComputeSize(sealedKey != nil) > size {
			return nil
		}
		return r.answer.Seal(sealedKey, size)
	}
	buffer := make([]byte, 0, size)
	switch confirmation := r.confirmation; {
	case confirmation.Proof != nil:
		if len(confirmation.AppendTo(buffer, r.request.Submission.Transactions)) > size {
			return nil
		}
		if confirmation.SealedKey = sealedKey; confirmation.Proof.RecentLeaf == 0 {
			confirmation.EncryptPrivate(&r.statement.Account)
		}
	case page == nil:
		return nil
	default:
		confirmation.Page = *page
	}
	clear(buffer[:size])
	return r.confirmation.AppendTo(buffer, r.request.Submission.Transactions)[:size]
}
