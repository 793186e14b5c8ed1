package signer

import (
	"cmp"
	"encoding/binary"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
)

const (
	// FileName is the prefix of the two files that hold the signing state.
	FileName = "signing"

	// formatWithoutJoin is the signing state of 0.3.0 and 0.4.0.
	formatWithoutJoin = 3
	fileFormat        = 4
)

// Record is an upper bound on what a validator has signed.
type Record struct {
	Height uint64
	State  tendermint.State
	// ProposedRound is the highest round of Height in which the validator has sent a stripe or a proposal.
	ProposedRound tendermint.Round
	// LockCertificate is the prevote quorum behind the lock, or nil.
	LockCertificate *protocol.Certificate
	// ParentCertificate decided the height before. The validator may no longer vote there, so its peers would stall
	// if the record of that block were damaged and held the only certificate.
	ParentCertificate *protocol.Certificate
}

func newRecord(height uint64, parent *protocol.Certificate) Record {
	return Record{Height: height, State: tendermint.NewState(), ProposedRound: tendermint.NoRound, ParentCertificate: parent}
}

// CompareVotes orders votes by height, round and type.
func CompareVotes(a, b chain.Vote) int {
	return cmp.Or(cmp.Compare(a.Height, b.Height), cmp.Compare(a.Round, b.Round), cmp.Compare(a.Type, b.Type))
}

// IsLock reports whether vote is a precommit for a block.
func IsLock(vote chain.Vote) bool { return vote.Type == chain.Precommit && vote.Block != chain.Hash{} }

// getPosition returns the height, round and step of the record in the form of a vote.
func (r Record) getPosition() chain.Vote {
	return chain.Vote{Height: r.Height, Round: uint32(r.State.Round), Type: chain.VoteType(r.State.Step)}
}

// Includes reports whether the record is at or past the step of vote.
func (r Record) Includes(vote chain.Vote) bool { return CompareVotes(vote, r.getPosition()) <= 0 }

// BuildVote returns the vote of voteType that the record's state has cast in its round.
func (r Record) BuildVote(voteType chain.VoteType) chain.Vote {
	values := [...]chain.Hash{chain.Prevote: r.State.PrevoteValue, chain.Precommit: r.State.PrecommitValue}
	return chain.Vote{Type: voteType, Height: r.Height, Round: uint32(r.State.Round), Block: values[voteType]}
}

// fileState is the content of the signing state's files.
type fileState struct {
	chainID chain.Hash
	key     chain.VoteKey // zero in formatWithoutKey
	// isStale means that the validator may have signed something that record does not cover.
	isStale bool
	// witnessedHeight is the highest height at which such a vote is known to exist.
	witnessedHeight uint64
	record          Record
	// hasJoined means that the latest approval of a restart is that of JoinRestart.
	hasJoined bool
}

func (s *fileState) encode() []byte {
	buffer := append(append([]byte{fileFormat}, s.chainID[:]...), s.key[:]...)
	buffer = wire.AppendBool(buffer, s.isStale)
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, s.witnessedHeight), s.record.Height)
	buffer = binary.BigEndian.AppendUint32(s.record.State.AppendTo(buffer), uint32(s.record.ProposedRound))
	buffer = protocol.AppendOptionalCertificate(protocol.AppendOptionalCertificate(buffer, s.record.LockCertificate), s.record.ParentCertificate)
	return wire.AppendBool(buffer, s.hasJoined)
}

func readFileState(reader *wire.Reader) (s fileState) {
	format := reader.Uint8()
	if format < formatWithoutKey || format > fileFormat {
		reader.Fail("signing state has format %d, expected at most %d", format, fileFormat)
	}
	reader.Fill(s.chainID[:])
	if format > formatWithoutKey {
		reader.Fill(s.key[:])
	}
	s.isStale, s.witnessedHeight, s.record.Height = reader.Bool(), reader.Uint64(), reader.Uint64()
	state, err := tendermint.DecodeState(reader.Bytes(tendermint.EncodedStateSize))
	if err != nil {
		reader.Fail("%v", err)
	}
	s.record.State, s.record.ProposedRound = state, tendermint.Round(reader.Uint32())
	s.record.LockCertificate, s.record.ParentCertificate = protocol.ReadOptionalCertificate(reader), protocol.ReadOptionalCertificate(reader)
	s.hasJoined = format > formatWithoutJoin && reader.Bool()
	if format < formatWithoutJoin && s.record.wasRepaired() {
		s.isStale, s.witnessedHeight = true, max(s.witnessedHeight, s.record.Height)
	}
	return s
}
