package chain

import (
	"encoding/binary"
	"fmt"

	"github.com/bilvana/mixledger/internal/base/wire"
)

// Header is the part of a block that a phone verifies. Every field describes the state after the block,
// so RosterHash names the roster that signs the next height. Its hash is the block's ID.
type Header struct {
	Height          uint64
	Slot            uint64 // in which the block was built; from format 3 on, its prevoters vouch for it
	AccountRoot     Hash
	RosterEpoch     uint32
	RosterHash      Hash
	MixKeyEpoch     uint32
	MixKeysHash     Hash
	NextMixKeysHash Hash
	Live            Bitmap   // the members that phones route through
	CutLinks        CutLinks // the links between them that phones avoid
	ExtensionHash   Hash
}

// Append appends the binary form.
func (h Header) Append(buffer []byte) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, h.Height), h.Slot)
	buffer = append(buffer, h.AccountRoot[:]...)
	buffer = append(binary.BigEndian.AppendUint32(buffer, h.RosterEpoch), h.RosterHash[:]...)
	buffer = append(binary.BigEndian.AppendUint32(buffer, h.MixKeyEpoch), h.MixKeysHash[:]...)
	buffer = append(buffer, h.NextMixKeysHash[:]...)
	return append(appendWithSection(buffer, h.Live, []byte(h.CutLinks)), h.ExtensionHash[:]...)
}

// ReadHeader reads a Header.
func ReadHeader(reader *wire.Reader) Header {
	header := Header{
		Height: reader.Uvarint(), Slot: reader.Uvarint(), AccountRoot: ReadHash(reader),
		RosterEpoch: reader.Uint32(), RosterHash: ReadHash(reader),
		MixKeyEpoch: reader.Uint32(), MixKeysHash: ReadHash(reader), NextMixKeysHash: ReadHash(reader),
	}
	live, cutLinks := readWithSection(reader, maxHeaderBitmapBytes)
	header.Live, header.CutLinks, header.ExtensionHash = live, CutLinks(cutLinks), ReadHash(reader)
	return header
}

// Hash returns the block's ID.
func (h Header) Hash() Hash { return ComputeHash("header", h.Append(make([]byte, 0, 256))) }

// HeaderExtension is the part of a block's header that only validators and auditors need.
type HeaderExtension struct {
	Parent        Hash // ID of the previous block; Genesis.Header's at height 1
	BodyHash      Hash
	ResultsHash   Hash
	SystemRoot    Hash // ledger state outside the account tree
	ActionsHash   Hash
	DirectoryHash Hash
	Proposer      ValidatorID
	Round         uint32 // in which the block was first proposed
}

func (d *HeaderExtension) listHashes() []*Hash {
	return []*Hash{&d.Parent, &d.BodyHash, &d.ResultsHash, &d.SystemRoot, &d.ActionsHash, &d.DirectoryHash}
}

// Append appends the binary form.
func (d HeaderExtension) Append(buffer []byte) []byte {
	for _, hash := range d.listHashes() {
		buffer = append(buffer, hash[:]...)
	}
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(buffer, uint16(d.Proposer)), d.Round)
}

// ReadHeaderExtension reads a HeaderExtension.
func ReadHeaderExtension(reader *wire.Reader) (d HeaderExtension) {
	for _, hash := range d.listHashes() {
		*hash = ReadHash(reader)
	}
	d.Proposer, d.Round = ValidatorID(reader.Uint16()), reader.Uint32()
	return d
}

// Hash returns the value of Header.ExtensionHash.
func (d HeaderExtension) Hash() Hash { return ComputeHash("detail", d.Append(nil)) }

// VoteType tells a prevote from a precommit.
type VoteType uint8

// The vote types.
const (
	Prevote VoteType = iota + 1
	Precommit
)

// Vote is the content of a vote. The zero Block is a vote for nil.
type Vote struct {
	Type   VoteType
	Height uint64
	Round  uint32
	Block  Hash
}

// Append appends the binary form.
func (v Vote) Append(buffer []byte) []byte {
	buffer = binary.AppendUvarint(append(buffer, byte(v.Type)), v.Height)
	return append(binary.BigEndian.AppendUint32(buffer, v.Round), v.Block[:]...)
}

// ReadVote reads a Vote.
func ReadVote(reader *wire.Reader) Vote {
	vote := Vote{VoteType(reader.Uint8()), reader.Uvarint(), reader.Uint32(), ReadHash(reader)}
	if vote.Type != Prevote && vote.Type != Precommit {
		reader.Fail("unknown vote type %d", vote.Type)
	}
	return vote
}

// SignBytes returns the message that a validator signs to cast the vote.
func (v Vote) SignBytes(chainID Hash) []byte { return BuildSignBytes(chainID, "vote", v.Append(nil)) }

// Certificate aggregates equal votes of one round.
type Certificate struct {
	Round     uint32
	Signers   Bitmap
	Signature Signature
}

// Append appends the binary form.
func (c Certificate) Append(buffer []byte) []byte {
	return append(c.Signers.Append(binary.BigEndian.AppendUint32(buffer, c.Round)), c.Signature[:]...)
}

// ReadCertificate reads a Certificate.
func ReadCertificate(reader *wire.Reader) Certificate {
	return Certificate{reader.Uint32(), ReadBitmap(reader), ReadSignature(reader)}
}

// BlockProof shows that a block is saved: a quorum precommitted its header. Height 0 has an empty Certificate.
type BlockProof struct {
	Header      Header
	Certificate Certificate
}

// Append appends the binary form.
func (p BlockProof) Append(buffer []byte) []byte {
	return p.Certificate.Append(p.Header.Append(buffer))
}

// ReadBlockProof reads a BlockProof.
func ReadBlockProof(reader *wire.Reader) BlockProof {
	return BlockProof{ReadHeader(reader), ReadCertificate(reader)}
}

// Verify checks the certificate against roster, which the saved header of the previous height names. A caller that
// does not hold that header must use RosterChain.VerifyHeader.
func (p BlockProof) Verify(scheme Scheme, chainID Hash, roster *Roster) error {
	// Precommits that are no quorum of the height's own roster can be one of the next.
	if p.Header.Height <= roster.ChangeHeight {
		return fmt.Errorf("roster epoch %d signs only above height %d, not height %d", roster.Epoch, roster.ChangeHeight, p.Header.Height)
	}
	vote := Vote{Precommit, p.Header.Height, p.Certificate.Round, p.Header.Hash()}
	err := roster.VerifyQuorum(scheme, p.Certificate.Signers, vote.SignBytes(chainID), p.Certificate.Signature)
	if err != nil {
		return fmt.Errorf("certificate of height %d: %w", p.Header.Height, err)
	}
	return nil
}
