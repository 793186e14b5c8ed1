package state

import (
	"github.com/bilvana/mixledger/internal/base/parallel"
	"github.com/bilvana/mixledger/internal/crypto/curve"
	"github.com/bilvana/mixledger/internal/ledger"
)

// minParallelAnswers is the number of answers that justifies one more goroutine.
const minParallelAnswers = 128

// AnswerBatch answers requests from one committed height. Each answer has exactly
// size bytes and is sealed to the account's current key. It is nil for an unknown
// account, a query that the current key did not sign, or an unavailable page.
//
// Only pages and rejections read history, which may be nil. Those reads are
// bounded per call; when the bound is reached, answers are shorter.
func (s *State) AnswerBatch(requests []ledger.Request, history BlockSource, size int) [][]byte {
	return s.answerBatch(nil, requests, history, size)
}

func (s *State) answerBatch(view *View, requests []ledger.Request, history BlockSource, size int) [][]byte {
	authentic := s.verifyQueries(requests)
	statements, reader := s.buildStatements(view, requests, authentic)
	reader.source = history

	answers := make([]ledger.Answer, len(requests))
	for index, statement := range statements {
		if statement != nil {
			reader.planAnswer(&answers[index], &requests[index], statement, size-ledger.SealOverhead)
		}
	}
	reader.completeAnswers()

	sealed, keys := make([][]byte, len(requests)), make([][32]byte, len(requests))
	parallel.RunRanges(len(requests), minParallelAnswers, func(start, end int) {
		for index := start; index < end; index++ {
			if answers[index] != (ledger.Answer{}) {
				sealed[index], keys[index] = answers[index].AppendTo(make([]byte, 0, max(size, 0))), statements[index].Key
			}
		}
		ledger.SealAnswers(sealed[start:end], keys[start:end], size)
	})
	return sealed
}

// verifyQueries reports for each request whether it is a query that its own key signed.
func (s *State) verifyQueries(requests []ledger.Request) []bool {
	var indexes []int
	var keys [][32]byte
	for index, request := range requests {
		if request.Query != nil {
			indexes, keys = append(indexes, index), append(keys, request.Query.Key)
		}
	}
	authentic := make([]bool, len(requests))
	if len(keys) == 0 {
		return authentic
	}
	expanded := make([]curve.VerifyKey, len(keys))
	curve.ExpandKeys(expanded, keys)
	items, verdicts := make([]curve.SignedMessage, len(keys)), make([]bool, len(keys))
	for offset, index := range indexes {
		query := requests[index].Query
		message := query.ComputeSignedMessage(s.chainID)
		items[offset] = curve.SignedMessage{Key: &expanded[offset], Message: message[:], Signature: &query.Signature}
	}
	allValid := curve.VerifyBatch(items, verdicts)
	for offset, index := range indexes {
		authentic[index] = allValid || verdicts[offset]
	}
	return authentic
}

// buildStatements returns the statement of each request that gets an answer, and
// a history reader for the same height.
func (s *State) buildStatements(view *View, requests []ledger.Request, authentic []bool) ([]*ledger.Statement, *historyReader) {
	var lookupKeys [][32]byte
	for index, request := range requests {
		if authentic[index] && request.Query.Kind == ledger.QueryFind {
			lookupKeys = append(lookupKeys, request.Query.Key)
		}
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	statements := make([]*ledger.Statement, len(requests))
	source, isCurrent := s.openReader(view)
	if !isCurrent {
		return statements, source.newHistoryReader()
	}
	owners := source.findAccounts(lookupKeys)
	for index, request := range requests {
		number, query := request.Account, request.Query
		if query != nil && query.Kind == ledger.QueryFind {
			number = owners[query.Key]
		}
		if query == nil || authentic[index] && number < source.getSummary().AccountCount && source.getAccount(number).Key == query.Key {
			statements[index] = source.buildStatement(number)
		}
	}
	return statements, source.newHistoryReader()
}
