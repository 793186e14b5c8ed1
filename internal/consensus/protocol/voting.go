package protocol

import (
	"encoding/binary"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
)

const (
	maxStatusVotes        = 2
	maxStatusCertificates = 4
)

func readVoteContent(reader *wire.Reader) chain.Vote {
	vote := chain.ReadVote(reader)
	if vote.Height > maxHeight || vote.Round > MaxRound || (vote.Type != chain.Prevote && vote.Type != chain.Precommit) {
		reader.Fail("vote of type %d at height %d and round %d", vote.Type, vote.Height, vote.Round)
	}
	return vote
}

// Vote is the sender's own vote.
type Vote struct {
	Vote      chain.Vote
	Signature chain.Signature
}

// GetKind implements Message.
func (*Vote) GetKind() Kind { return KindVote }

// GetPosition implements RoundMessage.
func (v *Vote) GetPosition() Position { return Position{v.Vote.Height, tendermint.Round(v.Vote.Round)} }

// Append appends the binary form without the kind.
func (v *Vote) Append(buffer []byte) []byte { return append(v.Vote.Append(buffer), v.Signature[:]...) }

func (v *Vote) appendTo(buffer []byte) []byte { return v.Append(buffer) }
func (v *Vote) readFrom(reader *wire.Reader)  { *v = *readVote(reader) }

func readVote(reader *wire.Reader) *Vote {
	return &Vote{readVoteContent(reader), chain.ReadSignature(reader)}
}

// Certificate is the aggregate of equal votes. As a message it needs a quorum of Signers.
type Certificate struct {
	Vote      chain.Vote
	Signers   chain.Bitmap
	Signature chain.Signature
}

// GetKind implements Message.
func (*Certificate) GetKind() Kind { return KindCertificate }

// GetPosition implements RoundMessage.
func (c *Certificate) GetPosition() Position {
	return Position{c.Vote.Height, tendermint.Round(c.Vote.Round)}
}

// Append appends the binary form without the kind.
func (c *Certificate) Append(buffer []byte) []byte {
	return append(c.Signers.Append(c.Vote.Append(buffer)), c.Signature[:]...)
}

func (c *Certificate) appendTo(buffer []byte) []byte { return c.Append(buffer) }
func (c *Certificate) readFrom(reader *wire.Reader)  { *c = *readCertificate(reader) }

func readCertificate(reader *wire.Reader) *Certificate {
	return &Certificate{readVoteContent(reader), chain.ReadBitmap(reader), chain.ReadSignature(reader)}
}

// AppendOptionalCertificate appends certificate, which may be nil.
func AppendOptionalCertificate(buffer []byte, certificate *Certificate) []byte {
	if certificate == nil {
		return wire.AppendBool(buffer, false)
	}
	return certificate.Append(wire.AppendBool(buffer, true))
}

// ReadOptionalCertificate reads what AppendOptionalCertificate wrote.
func ReadOptionalCertificate(reader *wire.Reader) *Certificate {
	if !reader.Bool() {
		return nil
	}
	return readCertificate(reader)
}

// SnapshotOffer describes the sender's newest snapshot. The zero value means none.
type SnapshotOffer struct {
	Height      uint64
	Size        int
	RosterEpoch uint32
	// ContentHash is the SHA-256 of the content.
	ContentHash chain.Hash
}

// Status is the slow path of voting and the trigger of catch-up. Its Position
// is the height after the sender's last block, and the sender's round.
type Status struct {
	Position
	Step         tendermint.Step
	Voting       bool // false if Round and Step must not count towards thresholds
	Reply        bool // true if the receiver must not answer
	Snapshot     SnapshotOffer
	Votes        []*Vote // the sender's own in Round
	Certificates []*Certificate
	// UnixMilliseconds is the sender's network time, or 0.
	UnixMilliseconds int64
	// Resumed is that of the sender's chain.
	Resumed ResumedChain
	// Diverted means that only a pending restart keeps the sender from voting in the ordinary rounds.
	Diverted bool
	// Approved means that the sender takes part in the restart rounds with its operator's approval, and not by joining.
	Approved bool
}

// GetKind implements Message.
func (*Status) GetKind() Kind { return KindStatus }

func (s *Status) appendTo(buffer []byte) []byte {
	buffer = appendInteger(s.appendPosition(buffer), int(s.Step))
	for _, flag := range [...]bool{s.Voting, s.Diverted, s.Approved, s.Reply} {
		buffer = wire.AppendBool(buffer, flag)
	}
	buffer = appendInteger(binary.AppendUvarint(buffer, s.Snapshot.Height), s.Snapshot.Size)
	buffer = append(binary.BigEndian.AppendUint32(buffer, s.Snapshot.RosterEpoch), s.Snapshot.ContentHash[:]...)
	buffer = wire.AppendList(wire.AppendList(buffer, s.Votes), s.Certificates)
	return s.Resumed.appendTo(binary.BigEndian.AppendUint64(buffer, uint64(s.UnixMilliseconds)))
}

func (s *Status) readFrom(reader *wire.Reader) {
	*s = Status{
		Position: readPosition(reader), Step: tendermint.Step(readInteger(reader, int(tendermint.StepPrecommit))),
		Voting: reader.Bool(), Diverted: reader.Bool(), Approved: reader.Bool(), Reply: reader.Bool(),
		Snapshot: SnapshotOffer{
			Height: reader.Bounded(maxHeight), Size: readInteger(reader, MaxSnapshotSize), RosterEpoch: reader.Uint32(), ContentHash: chain.ReadHash(reader),
		},
		Votes:            wire.ReadList(reader, maxStatusVotes, readVote),
		Certificates:     wire.ReadList(reader, maxStatusCertificates, readCertificate),
		UnixMilliseconds: int64(reader.Uint64()), Resumed: readResumedChain(reader),
	}
}
