package state

import (
	"math"
	"math/bits"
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

const (
	// minArrivalSize is the least size of a single payment's entry in ledger.Arrivals.
	minArrivalSize = 14
	// startArrivalCount entries take no more room than the start that would replace them in ledger.Arrivals.
	startArrivalCount = 2
	// maxArrivalsWalkSize bounds the bytes of the unread entries that a ledger.QueryArrivals visits.
	maxArrivalsWalkSize = 2048
	// minNewestPageRoom, beyond ledger.Answer.ComputeSizeBound, lets a statement show an arrival itself.
	minNewestPageRoom = 48
)

// reply is an answer under construction.
type reply struct {
	request   *ledger.Request
	statement *ledger.Statement // nil if the request gets no answer
	// confirmation is set for a submission, and answer for a query.
	confirmation *ledger.Confirmation
	answer       *ledger.Answer
	// One of arrivals takes the place of answer if its entries fit, and otherwise secondPart does, if it is set.
	arrivals           []arrivalsPath
	secondPart         []byte
	walk, arrivalsWalk *walk
	// search is the walk of findExecuted.
	search         *walk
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
// bound is reached, pages are shorter. A caller with a deadline passes a PageSource that LoadPages has filled. Senders choose the order of requests, so pages are read in a random one.
func (s *State) AnswerBatch(requests []ledger.Request, history BlockSource, size int) [][]byte {
	return s.answerBatch(nil, requests, history, size)
}

func (s *State) answerBatch(view *View, requests []ledger.Request, history BlockSource, size int) [][]byte {
	replies, reader := s.planReplies(view, requests, history, false, size)
	reader.buildPages()
	sealed := make([][]byte, len(replies))
	parallel.RunRanges(len(replies), minParallelAnswers, func(start, end int) { sealReplies(sealed[start:end], replies[start:end], size) })
	return sealed
}

// LoadResult tells how far LoadPages has come with a request.
type LoadResult uint8

// Load results.
const (
	// LoadComplete means that the cache has all entries that the answer needs, which may be none.
	LoadComplete LoadResult = iota
	// LoadLacksBlock means that the source lacks a block.
	LoadLacksBlock
	// LoadUnfinished means that the call has reached its bound on reads. Another call continues from the cache.
	LoadUnfinished
)

// LoadPages adds to source.Cache the entries that AnswerBatch needs for requests and size.
func (s *State) LoadPages(requests []ledger.Request, source PageSource, size int) []LoadResult {
	replies, _ := s.planReplies(nil, requests, source, true, size)
	results := make([]LoadResult, len(replies))
	for index := range replies {
		for _, current := range [...]*walk{replies[index].search, replies[index].walk, replies[index].arrivalsWalk} {
			switch {
			case current == nil:
			case current.isWaiting:
				results[index] = LoadUnfinished
			case current.lacksBlock:
				results[index] = max(results[index], LoadLacksBlock)
			}
		}
	}
	return results
}

// MayReadBlocks reports whether the answer to request may need entries from blocks.
func (s *State) MayReadBlocks(request *ledger.Request) bool {
	if query := request.Query; query != nil {
		return query.Kind == ledger.QuerySent || query.Kind == ledger.QueryReceived || query.Kind == ledger.QueryArrivals
	}
	account, _ := s.GetAccount(request.Account)
	isClosed := func(sequence uint64) bool { return !account.Sequences.IsOpen(sequence) }
	return request.Submission.End.Count > 0 || slices.ContainsFunc(request.Sequences, isClosed)
}

// planReplies does all of answerBatch that depends on the state or on history.
func (s *State) planReplies(view *View, requests []ledger.Request, history BlockSource, fillsCache bool, size int) ([]reply, *historyReader) {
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
	reader.setSource(history)
	reader.fillsCache = fillsCache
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
	return replies, reader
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
	for _, index := range rand.Perm(len(submissions)) {
		current := submissions[index]
		if current.isAuthentic {
			continue
		}
		statement := current.statement
		if closed := slices.DeleteFunc(slices.Clone(current.request.Sequences), statement.Sequences.IsOpen); len(closed) > 0 {
			current.search = &walk{
				key: ledger.GetSentKey(statement.Number), maxSize: math.MaxInt32,
				submission: current.request, minSequence: slices.Min(closed),
			}
			r.planWalk(current.search, statement.Sent, ledger.Checkpoint{})
		}
	}
	r.completeWalks(3)
	r.discardWalks()
	for _, current := range submissions {
		if current.search == nil {
			continue
		}
		for _, blockSegment := range current.search.segments {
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
			*current = reply{request: new(ledger.Request), search: current.search}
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
		if current.statement == nil {
			continue
		}
		if query != nil {
			current.planAnswer(source, logs, size)
		} else if !current.planConfirmation(source, logs, scratch) {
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
	var closed uint8
	for index, sequence := range r.request.Sequences {
		if !account.Sequences.IsOpen(sequence) || source.getSummary().Format >= chain.Format5 && !submission.Transactions[index].IsCurrent() {
			closed |= 1 << index
		}
	}
	proof := r.statement.GetProof()
	room := r.planAccountProof(proof, logs, closed, scratch)
	omittedCount, hasBalance := bits.OnesCount8(r.confirmation.Omitted), room >= account.ComputePrivateBound()
	if omittedCount > 0 || !hasBalance {
		// An item has the balance for an owner that has its view key, which the account's proof may bring.
		item := source.buildItemConfirmation(logs, r.request, account.Sent, closed, scratch)
		isAsGood := item != nil && bits.OnesCount8(item.Omitted) == omittedCount && !hasBalance && !r.needsSealedKey && !item.Proof.Item.IsSuperseded
		if isAsGood || item != nil && (room < 0 || bits.OnesCount8(item.Omitted) < omittedCount) {
			r.confirmation, r.needsSealedKey = item, false
		} else if room < 0 {
			proof.Path.RemoveUpperPath()
			r.planAccountProof(proof, logs, closed, scratch)
		}
	}
	r.planSecondPart(source, r.confirmation.Proof.HasAccountLeaf() && !proof.Path.IsWhole())
	isDisclosed := func(entry ledger.SentEntry) bool { return entry.Transaction != nil }
	return slices.ContainsFunc(r.confirmation.Page.Sent, isDisclosed)
}

// planAccountProof sets the confirmation that has proof, and returns the room for its private half, which is negative if it does not fit.
func (r *reply) planAccountProof(proof *ledger.AccountProof, logs []*sentLog, closed uint8, scratch []byte) int {
	submission := &r.request.Submission
	confirmation := &ledger.Confirmation{Proof: proof, Page: ledger.Page{Start: r.statement.Sent}}
	computeRoom := func() int { return cap(scratch) - len(confirmation.AppendTo(scratch, submission.Transactions)) }
	computeSize := func(entry *ledger.SentEntry) int { return len(entry.AppendTo(scratch, submission.Transactions)) }
	if page := buildRecentPage(logs, r.request, computeRoom()-pageReserve, computeSize); len(page.Sent) > 0 {
		confirmation.Page = page
	}
	if confirmation.Omitted = findOmitted(r.request, closed, confirmation.Page.Sent); confirmation.Omitted == 0 {
		confirmation.Page.Start.Height = 0 // It dates another payment, and only a cursor needs it.
	}
	room := computeRoom()
	r.confirmation, r.needsSealedKey = confirmation, !submission.HasViewKey && room >= len(ledger.SealedViewKey{})
	if r.needsSealedKey {
		return room - len(ledger.SealedViewKey{})
	}
	return room
}

// planSecondPart sets the second part that the request asks for. One of the previous height is useless if this answer is whole.
func (r *reply) planSecondPart(source stateReader, isFirstPart bool) {
	if selector := r.request.Selector; selector > ledger.PreviousHeight || selector == ledger.PreviousHeight && isFirstPart {
		r.secondPart = source.buildSecondPart(selector, r.statement.Number)
		r.needsSealedKey = r.needsSealedKey && r.secondPart == nil
	}
}

// planAnswer starts the answer to a query.
func (r *reply) planAnswer(source stateReader, logs []*sentLog, size int) {
	statement, query := r.statement, r.request.Query
	r.answer, r.needsSealedKey = &ledger.Answer{Height: statement.Height, ViewKey: statement.ViewKey}, !query.HasViewKey
	if query.End.Count > 0 && (query.Kind == ledger.QuerySent || query.Kind == ledger.QueryReceived) {
		return
	}
	r.answer.Statement = statement
	room := size - r.answer.ComputeSizeBound(r.needsSealedKey)
	// A page that is left out costs an offline wallet another pair of codes.
	if r.answer.IsFirstPart = room < 0 || room < minNewestPageRoom && query.Kind == ledger.QueryReceived; r.answer.IsFirstPart {
		statement.Path.RemoveUpperPath()
	}
	r.planSecondPart(source, r.answer.IsFirstPart)

	isLive := query.Kind == ledger.QueryArrivals && query.End.Height <= statement.Height && statement.Height-query.End.Height < ledger.ArrivalsLifetime
	if !isLive || room >= minNewestPageRoom || query.End.Count >= statement.Received.Count {
		return
	}
	var missingKey *ledger.ViewKey
	if !query.HasViewKey {
		missingKey = &statement.ViewKey
	}
	r.arrivals = source.listArrivalsPaths(logs, statement.Number, missingKey)
}

// planPage starts the walk for the page that a request asks for.
func (r *reply) planPage(reader *historyReader, size int) {
	statement, query := r.statement, r.request.Query
	switch {
	case query == nil:
		if end := r.request.Submission.End; end.Count > 0 {
			r.walk = &walk{
				key: ledger.GetSentKey(statement.Number), maxSize: size - 1, submission: r.request, minSequence: r.minSequence,
			}
			reader.planWalk(r.walk, statement.Sent, end)
		}
		return
	case r.arrivals != nil:
		r.arrivalsWalk = &walk{
			key: ledger.GetReceivedKey(statement.Number), maxSize: maxArrivalsWalkSize, knownCount: query.End.Count,
			hasKnownStart: statement.Received.Count-query.End.Count <= startArrivalCount,
		}
		reader.planWalk(r.arrivalsWalk, statement.Received, ledger.Checkpoint{})
	}
	room := size - r.answer.ComputeSize(r.needsSealedKey)
	switch {
	case room < 0:
		r.answer.Statement = nil
	case r.secondPart != nil:
	case query.Kind == ledger.QuerySent:
		r.walk = &walk{key: ledger.GetSentKey(statement.Number), maxSize: room}
		if r.answer.Statement == nil && !r.needsSealedKey { // A sealed key is random, and two exits must seal equal bytes.
			r.walk.maxLongSize = ledger.MaxTailSize
		}
		reader.planWalk(r.walk, statement.Sent, query.End)
	case query.Kind == ledger.QueryReceived:
		r.walk = &walk{key: ledger.GetReceivedKey(statement.Number), maxSize: room}
		reader.planWalk(r.walk, statement.Received, query.End)
	case query.Kind == ledger.QueryArrivals && query.End.Count < statement.Received.Count:
		r.walk = &walk{key: ledger.GetReceivedKey(statement.Number), maxSize: room, knownCount: query.End.Count}
		reader.planWalk(r.walk, statement.Received, ledger.Checkpoint{})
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

func (r *reply) sealQueryAnswer(sealedKey *ledger.SealedViewKey, size int) []byte {
	answer := r.answer
	switch excess := answer.ComputeSize(sealedKey != nil) - size; {
	case r.walk != nil && answer.Page == nil && answer.Statement == nil:
		return nil
	case excess <= 0:
		return answer.Seal(sealedKey, size)
	case answer.Statement != nil || sealedKey != nil || excess > ledger.MaxTailSize:
		return nil
	}
	// The page has one long entry, so every exit builds the same.
	selector := r.request.Selector
	if answer.IsFirstPart = true; selector == 0 {
		return answer.Seal(nil, size+ledger.MaxTailSize)[:size]
	}
	answer.Height = selector.GetHeight(answer.Height)
	if answer.ComputeSize(false) > size+ledger.MaxTailSize {
		return nil
	}
	return padAnswer(ledger.AppendSecondPart(nil, answer.Height, answer.Seal(nil, size+ledger.MaxTailSize)[size:]), size)
}

// padAnswer returns size bytes, or nil if encoded is longer.
func padAnswer(encoded []byte, size int) []byte {
	if len(encoded) > size {
		return nil
	}
	return append(encoded, make([]byte, size-len(encoded))...)
}

func (r *reply) sealAnswer(sealedKey *ledger.SealedViewKey, size int) []byte {
	var page *ledger.Page
	if r.arrivals != nil {
		if answer := r.encodeArrivals(size); answer != nil {
			return answer
		}
	}
	if r.walk != nil {
		page = r.walk.page
	}
	if r.secondPart != nil {
		return padAnswer(r.secondPart, size)
	}
	if r.answer != nil {
		r.answer.Page = page
		return r.sealQueryAnswer(sealedKey, size)
	}
	buffer := make([]byte, 0, size)
	switch confirmation := r.confirmation; {
	case confirmation.Proof != nil:
		if len(confirmation.AppendTo(buffer, r.request.Submission.Transactions)) > size {
			return nil
		}
		if confirmation.SealedKey = sealedKey; confirmation.Proof.HasAccountLeaf() {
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
