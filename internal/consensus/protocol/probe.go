package protocol

import (
	"encoding/binary"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
)

// DiskState is what a validator knows about its own signing state.
type DiskState uint8

// The disk states.
const (
	DiskUnchecked DiskState = iota // peers have not yet confirmed that it lacks no votes
	DiskStale                      // it may lack votes
	DiskIntact                     // it is confirmed, but only for a restart
	DiskTrusted
)

var diskStateNames = [...]string{"unchecked", "stale", "intact", "trusted"}

func (d DiskState) String() string { return diskStateNames[d] }

// Probe asks a peer what it knows of the sender's past votes.
type Probe struct {
	// Nonce ties the reply to the sender's current process.
	Nonce uint64
	// RosterEpoch names a roster whose keys the sender holds.
	RosterEpoch uint32
	// Signed holds the height, round and step that the sender's signing state had when the process started.
	Signed chain.Vote
	// Resumed is that of the sender's chain. A receiver on another chain replies as an empty disk does.
	Resumed ResumedChain
}

// GetKind implements Message.
func (*Probe) GetKind() Kind { return KindProbe }

func (p *Probe) appendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer, p.Nonce), p.RosterEpoch)
	buffer = appendInteger(binary.BigEndian.AppendUint32(binary.AppendUvarint(buffer, p.Signed.Height), p.Signed.Round), int(p.Signed.Type))
	return p.Resumed.appendTo(buffer)
}

func (p *Probe) readFrom(reader *wire.Reader) {
	*p = Probe{reader.Uint64(), reader.Uint32(), chain.Vote{
		Height: reader.Bounded(maxHeight), Round: reader.Uint32(), Type: chain.VoteType(readInteger(reader, int(chain.Precommit))),
	}, readResumedChain(reader)}
}

// SignerKey is the vote key of one signer of a witness.
type SignerKey struct {
	ID         chain.ValidatorID
	Key        chain.VoteKey
	Possession chain.Signature
}

// Append appends the binary form.
func (k SignerKey) Append(buffer []byte) []byte {
	return append(append(appendInteger(buffer, int(k.ID)), k.Key[:]...), k.Possession[:]...)
}

func readSignerKey(reader *wire.Reader) (k SignerKey) {
	k.ID = chain.ValidatorID(readInteger(reader, chain.MaxValidators-1))
	reader.Fill(k.Key[:])
	k.Possession = chain.ReadSignature(reader)
	return k
}

// ProbeReply answers a Probe.
type ProbeReply struct {
	Nonce  uint64
	Height uint64 // of the sender's last block
	// Horizon exceeds every height at which the sender has precommitted a block, if Disk is at least DiskIntact.
	Horizon uint64
	Disk    DiskState
	// Witness holds the receiver's latest vote that the sender saw, or is nil. Without signers it is that vote alone.
	Witness *Certificate
	// Keys describes the signers of Witness if their roster is not that of Probe.RosterEpoch.
	Keys []SignerKey
	// HasReachedThird means that the sender has the blocks of a third of the stake that is trusted or has said so too.
	HasReachedThird bool
	// IsOriginal means that the sender's disk is not stale, and that a check of its identity has shown it to be no copy.
	IsOriginal bool
}

// GetKind implements Message.
func (*ProbeReply) GetKind() Kind { return KindProbeReply }

func (p *ProbeReply) appendTo(buffer []byte) []byte {
	buffer = binary.AppendUvarint(binary.BigEndian.AppendUint64(buffer, p.Nonce), p.Height)
	buffer = appendInteger(binary.AppendUvarint(buffer, p.Horizon), int(p.Disk))
	buffer = wire.AppendList(AppendOptionalCertificate(buffer, p.Witness), p.Keys)
	return wire.AppendBool(wire.AppendBool(buffer, p.HasReachedThird), p.IsOriginal)
}

func (p *ProbeReply) readFrom(reader *wire.Reader) {
	*p = ProbeReply{
		Nonce: reader.Uint64(), Height: reader.Bounded(maxHeight), Horizon: reader.Bounded(maxHeight),
		Disk:    DiskState(readInteger(reader, int(DiskTrusted))),
		Witness: ReadOptionalCertificate(reader), Keys: wire.ReadList(reader, chain.MaxValidators, readSignerKey),
		HasReachedThird: reader.Bool(), IsOriginal: reader.Bool(),
	}
}
