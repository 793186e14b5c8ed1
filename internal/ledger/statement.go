package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger/codec"
	"github.com/bilvana/mixledger/internal/ledger/merkle"
)

// maxSearchHashes bounds the search of ResolveOutcomes over alternative IDs.
const maxSearchHashes = 1 << 14

// ErrHistoryNeeded means that a statement does not prove the wallet's own
// transactions: a different transaction took a sequence number, or rejections
// were left out. The wallet then pages QuerySent back from Statement.Sent to its
// checkpoint, compares the IDs, and adopts Statement.Sent as its checkpoint.
var ErrHistoryNeeded = errors.New("ledger: sent history is needed")

// Rejection holds the outcomes of a transaction that had a rejected row.
type Rejection struct {
	Sequence uint64
	Outcomes OutcomeSummary
}

// Statement is an account with its Merkle path. No field is trustworthy until
// ComputeRoot equals AccountRoot of the certified header at Height.
type Statement struct {
	Height uint64
	Number uint32
	// AccountCount lets a wallet refuse an unknown recipient without asking anybody.
	AccountCount uint32
	Account
	Path []chain.Hash
	// Rejections is an input of ResolveOutcomes and is not covered by ComputeRoot.
	Rejections []Rejection
}

// ComputeRoot returns the account root that the statement implies, or the zero
// hash if Number or the length of Path contradicts AccountCount.
func (s *Statement) ComputeRoot() chain.Hash {
	if s.Number >= s.AccountCount || len(s.Path) != merkle.ComputeDepth(s.AccountCount) {
		return chain.Hash{}
	}
	node := chain.Hash(sha256.Sum256(s.AppendTo(nil)))
	for level := range s.Path {
		if s.Number>>level&1 == 0 {
			node = sha256.Sum256(merkle.JoinPair(&node, &s.Path[level])[:])
		} else {
			node = sha256.Sum256(merkle.JoinPair(&s.Path[level], &node)[:])
		}
	}
	return merkle.HashRoot(s.AccountCount, &node)
}

// ResolveOutcomes proves the outcomes of the wallet's transactions, however many
// and however old, from a statement whose root the caller has verified.
//
// base is the wallet's durable checkpoint: zero for a new account, otherwise Sent
// of the statement that it last resolved or restored from. The submission's
// firstSequence must not exceed base.Count. candidates[i] lists the IDs that the
// wallet signed for sequence number base.Count+i: a payment, perhaps also its cancel.
//
// It returns the entries from base.Count to Sent.Count-1. If there are none, the
// statement is not newer than base and the wallet must keep base.
func (s *Statement) ResolveOutcomes(base Checkpoint, candidates [][]chain.Hash) ([]SentEntry, error) {
	if s.Sent.Count <= base.Count {
		return nil, nil
	}
	if s.Sent.Count-base.Count > uint64(len(candidates)) {
		return nil, ErrHistoryNeeded
	}
	entries := make([]SentEntry, s.Sent.Count-base.Count)
	for _, rejection := range s.Rejections {
		if rejection.Sequence >= base.Count && rejection.Sequence < s.Sent.Count {
			entries[rejection.Sequence-base.Count].Outcomes = rejection.Outcomes
		}
	}
	remainingHashes := maxSearchHashes + len(entries)
	var searchFrom func(Checkpoint) bool
	searchFrom = func(position Checkpoint) bool {
		if position.Count == s.Sent.Count {
			return position.Accumulator == s.Sent.Accumulator
		}
		index := position.Count - base.Count
		for _, id := range candidates[index] {
			if remainingHashes--; remainingHashes < 0 {
				return false
			}
			entries[index].Sequence, entries[index].ID = position.Count, id
			next := position
			if next.AppendSent(&entries[index], 0); searchFrom(next) {
				return true
			}
		}
		return false
	}
	if !searchFrom(base) {
		return nil, ErrHistoryNeeded
	}
	return entries, nil
}

// appendFields encodes everything but Key, which an answer omits.
func (s *Statement) appendFields(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, s.Height)
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(s.Number)), uint64(s.AccountCount))
	buffer = s.Account.appendFields(buffer)
	for level := range s.Path {
		buffer = append(buffer, s.Path[level][:]...)
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(s.Rejections)))
	for _, rejection := range s.Rejections {
		buffer = wire.AppendSized(binary.AppendUvarint(buffer, s.Sent.Count-rejection.Sequence), rejection.Outcomes)
	}
	return buffer
}

func (s *Statement) readFields(reader *wire.Reader) {
	s.Height, s.Number = reader.Uvarint(), codec.ReadAccountNumber(reader)
	if s.AccountCount = uint32(reader.Bounded(MaxAccounts)); s.Number >= s.AccountCount {
		reader.Fail("account number is not below the account count")
	}
	s.Account.readFields(reader)
	s.Path = make([]chain.Hash, merkle.ComputeDepth(s.AccountCount))
	for level := range s.Path {
		reader.Fill(s.Path[level][:])
	}
	for range codec.ReadCount(reader, math.MaxInt, 2) {
		s.Rejections = append(s.Rejections, Rejection{s.Sent.Count - reader.Uvarint(), readSummary(reader)})
	}
}

// Encode returns the statement with its key, for use outside an answer.
func (s *Statement) Encode() []byte {
	return s.appendFields(slices.Clone(s.Key[:]))
}

// DecodeStatement inverts Statement.Encode.
func DecodeStatement(data []byte) (*Statement, error) {
	statement, reader := new(Statement), wire.NewReader(data)
	reader.Fill(statement.Key[:])
	statement.readFields(reader)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("ledger: decode statement: %w", err)
	}
	return statement, nil
}
