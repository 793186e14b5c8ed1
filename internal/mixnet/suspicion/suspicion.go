// Package suspicion certifies, within one slot and without a block, that mixes have failed.
//
// Late in a slot, and at once after a failure of many mixes, each validator that suspects a live member signs its suspects and sends them to the
// entries. An entry aggregates a third of the stake's signatures of one set and passes the certificate to its
// phones, which leave those mixes out of their next route. As with a block's liveness reports, less than a
// third of the stake cannot remove an honest mix. See journal/suspicion-certificates.md.
package suspicion

import (
	"encoding/binary"
	"errors"
	"sync"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
)

// Certificate states that its signers suspected all of its suspects in Slot.
type Certificate struct {
	Slot uint64
	chain.LivenessReport
}

// Append appends the binary form.
func (c Certificate) Append(buffer []byte) []byte {
	return c.LivenessReport.Append(binary.AppendUvarint(buffer, c.Slot))
}

// ReadCertificate reads a Certificate.
func ReadCertificate(reader *wire.Reader) Certificate {
	return Certificate{reader.Uvarint(), chain.ReadLivenessReport(reader)}
}

// AppliesTo reports whether a packet that names slot is routed around the suspects.
func (c *Certificate) AppliesTo(slot uint64) bool { return slot == c.Slot || slot == c.Slot+1 }

// Supersedes reports whether c is of another slot than known, which may be nil, or names a further suspect.
func (c *Certificate) Supersedes(known *Certificate) bool {
	return known == nil || known.Slot != c.Slot || c.Suspects.Subtract(known.Suspects) != chain.Bitmap{}
}

func (c *Certificate) buildSignBytes(chainID chain.Hash, roster *chain.Roster) []byte {
	content := binary.AppendUvarint(binary.BigEndian.AppendUint32(nil, roster.Epoch), c.Slot)
	return chain.BuildSignBytes(chainID, "suspicion", c.Suspects.Append(content))
}

// Sign returns member self's statement: a Certificate with one signer.
func Sign(
	signer chain.Signer, chainID chain.Hash, roster *chain.Roster, self chain.ValidatorID, slot uint64, suspects chain.Bitmap,
) Certificate {
	statement := Certificate{Slot: slot, LivenessReport: chain.LivenessReport{Suspects: suspects}}
	statement.Signers.Set(self)
	statement.Signature = signer.Sign(statement.buildSignBytes(chainID, roster))
	return statement
}

// Phase separates the two certificates that a slot can have. Faulty members can time the early statements, and so use up
// an entry's attempts, but that leaves the regular certificate intact. The signature does not cover the phase.
type Phase uint8

// The regular statements follow the slot's heartbeats, and the early ones a sweep.
const (
	PhaseRegular Phase = iota
	PhaseEarly
	PhaseCount
)

func readPhase(reader *wire.Reader) Phase { return Phase(reader.Bounded(uint64(PhaseCount - 1))) }

// Statement is what a validator sends an entry.
type Statement struct {
	Certificate
	Phase Phase
}

// Append appends the binary form.
func (s Statement) Append(buffer []byte) []byte {
	return append(s.Certificate.Append(buffer), byte(s.Phase))
}

// ReadStatement reads a Statement.
func ReadStatement(reader *wire.Reader) Statement {
	return Statement{ReadCertificate(reader), readPhase(reader)}
}

// Request asks a validator to sign Suspects, which are among those of its statement of Phase.
type Request struct {
	Slot     uint64
	Suspects chain.Bitmap
	Phase    Phase
}

// Append appends the binary form.
func (r Request) Append(buffer []byte) []byte {
	return append(r.Suspects.Append(binary.AppendUvarint(buffer, r.Slot)), byte(r.Phase))
}

// ReadRequest reads a Request.
func ReadRequest(reader *wire.Reader) Request {
	return Request{reader.Uvarint(), chain.ReadBitmap(reader), readPhase(reader)}
}

// ErrInvalid reports a certificate that less than a third of the stake has validly signed.
var ErrInvalid = errors.New("suspicion certificate lacks the signatures of a third of the stake")

// Verifier checks certificates and remembers recent ones, so that clients that share it check each once.
// It is safe for concurrent use.
type Verifier struct {
	ChainID chain.Hash
	Scheme  chain.Scheme

	mutex    sync.Mutex
	verified map[Certificate]chain.Hash // the roster's hash
}

// Verify returns ErrInvalid unless a third of roster's stake has signed certificate.
func (v *Verifier) Verify(roster *chain.Roster, certificate Certificate) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.verified[certificate] == roster.Hash() {
		return nil
	}
	signers := certificate.Signers.Intersect(roster.Occupied())
	if !roster.IncludesHonest(roster.SumStake(signers)) ||
		!roster.VerifyAggregate(v.Scheme, certificate.Signers, certificate.buildSignBytes(v.ChainID, roster),
			certificate.Signature) {
		return ErrInvalid
	}
	if v.verified == nil || len(v.verified) >= chain.MaxValidators {
		v.verified = make(map[Certificate]chain.Hash)
	}
	v.verified[certificate] = roster.Hash()
	return nil
}
