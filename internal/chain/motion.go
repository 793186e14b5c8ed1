package chain

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
)

// MotionKind is what a Motion does.
type MotionKind uint8

// The motion kinds.
const (
	MotionOpen     MotionKind = iota + 1 // opens Motion.Proposal, without approving it
	MotionApprove                        // adds the signer to the approvers
	MotionWithdraw                       // removes the signer from the approvers
	MotionCancel                         // closes a proposal of the signer
)

const (
	// MotionLifetime is the number of blocks after Motion.Height that may hold the motion.
	MotionLifetime = 60
	// MaxMemberProposals bounds one author's open proposals, and maxMemberProposalBytes their size.
	MaxMemberProposals     = 4
	maxMemberProposalBytes = 20 << 10
)

// motionByteRate bounds what one member adds to the blocks: 35 kB at once, and as much in 8,640 blocks.
var motionByteRate = rateLimit{unitsPerPeriod: 4, periodBlocks: 1, burstUnits: 4 * 8640}

// Motion is one member's signed statement about a proposal.
type Motion struct {
	Validator ValidatorID
	// Height is that of the signer's last block. A motion is void once a later block holds one of the same member, so
	// none is replayed or reordered.
	Height uint64
	Kind   MotionKind
	// Proposal is set for MotionOpen. The other kinds set Number and Hash, as in the OpenProposal.
	Proposal  *Proposal
	Number    uint32
	Hash      Hash
	Signature Signature
}

func (m Motion) appendContent(buffer []byte) []byte {
	buffer = binary.AppendUvarint(binary.BigEndian.AppendUint16(buffer, uint16(m.Validator)), m.Height)
	if buffer = append(buffer, byte(m.Kind)); m.Kind == MotionOpen {
		return m.Proposal.Append(buffer)
	}
	return append(binary.BigEndian.AppendUint32(buffer, m.Number), m.Hash[:]...)
}

// SignBytes returns the message that Signature signs.
func (m Motion) SignBytes(chainID Hash) []byte {
	return BuildSignBytes(chainID, "motion", m.appendContent(nil))
}

// ID returns the value of MemberRecord.LastMotion after a block that holds m.
func (m Motion) ID() Hash { return ComputeHash("motion", m.appendContent(nil)) }

// Append appends the binary form.
func (m Motion) Append(buffer []byte) []byte {
	return append(m.appendContent(buffer), m.Signature[:]...)
}

// ReadMotion reads a Motion.
func ReadMotion(reader *wire.Reader) Motion {
	m := Motion{Validator: ValidatorID(reader.Uint16()), Height: reader.Uvarint(), Kind: MotionKind(reader.Uint8())}
	switch m.Kind {
	case MotionOpen:
		m.Proposal = ReadProposal(reader)
	case MotionApprove, MotionWithdraw, MotionCancel:
		m.Number, m.Hash = reader.Uint32(), ReadHash(reader)
	default:
		reader.Fail("unknown motion kind %d", m.Kind)
	}
	m.Signature = ReadSignature(reader)
	return m
}

// CanAddMotion reports whether a block that holds motions has room for motion. It holds one for each member at most.
func CanAddMotion(motions []Motion, motion Motion) bool {
	return len(motions) < MaxMotions && !slices.ContainsFunc(motions, func(other Motion) bool { return other.Validator == motion.Validator }) &&
		len(motion.Append(wire.AppendList(nil, motions))) <= maxMotionBytes
}

// CheckMotion returns an error unless the next block may hold motion. The block's other motions do not matter.
func (d *Directory) CheckMotion(scheme Scheme, chainID Hash, motion Motion) error {
	g, id := &d.Governance, motion.Validator
	record := g.GetRecord(id)
	switch {
	case d.Roster.Format < Format5:
		return fmt.Errorf("proposals need ledger format 5, and the network has format %d", d.Roster.Format)
	case motion.Height < record.LastMotionHeight || motion.Height > g.Height || g.Height-motion.Height >= MotionLifetime:
		return fmt.Errorf("motion of validator %d from height %d is not valid after height %d", id, motion.Height, g.Height)
	case !d.Roster.VerifySignature(scheme, id, motion.SignBytes(chainID), motion.Signature):
		return fmt.Errorf("motion of validator %d has an invalid signature", id)
	}
	size, author := len(motion.Append(nil)), d.Roster.Members[id].Name
	var err error
	if motion.Kind == MotionOpen {
		err = d.checkOpening(author, motion.Proposal)
	} else {
		err = d.checkReference(author, motion)
	}
	// A member can always undo a motion that the limit has admitted.
	open, _ := g.GetProposal(motion.Number)
	if err != nil || motion.Kind == MotionCancel || motion.Kind == MotionWithdraw && open.Approvers.Has(id) {
		return err
	}
	if wait := motionByteRate.getWaitBlocks(record.MotionBudget, g.Height, size); wait > 0 {
		return fmt.Errorf("validator %s has used its budget for proposals and approvals; try again in %d blocks", author, wait)
	}
	return nil
}

func (d *Directory) checkOpening(author string, proposal *Proposal) error {
	encoded := proposal.Append(nil)
	count, size, hash := 1, len(encoded), hashProposal(encoded)
	for _, open := range d.Governance.Proposals {
		if open.Author == author {
			if open.Hash == hash {
				return fmt.Errorf("the same change is open as proposal %d", open.Number)
			}
			count, size = count+1, size+open.size
		}
	}
	if count > MaxMemberProposals || size > maxMemberProposalBytes {
		return fmt.Errorf("validator %s would have %d open proposals of %d bytes, expected at most %d and %d; cancel one, or propose less",
			author, count, size, MaxMemberProposals, maxMemberProposalBytes)
	}
	return proposal.Validate(d.Roster)
}

// ErrAlreadyApproved reports a repeated approval.
var ErrAlreadyApproved = errors.New("the validator has already approved the proposal")

func (d *Directory) checkReference(signer string, motion Motion) error {
	open, err := d.Governance.GetProposal(motion.Number)
	switch {
	case err != nil:
		return err
	case open.Hash != motion.Hash:
		return fmt.Errorf("proposal %d has the hash %s, not %s", open.Number, open.Hash, motion.Hash)
	case motion.Kind == MotionApprove && open.Approvers.Has(motion.Validator):
		return ErrAlreadyApproved
	case motion.Kind != MotionCancel: // A withdrawal without an approval still voids one that is in transit.
		return nil
	case open.Author != signer:
		return fmt.Errorf("only its author can cancel proposal %d", open.Number)
	}
	others := open.Approvers
	if others.Clear(motion.Validator); d.Roster.IncludesHonest(d.Roster.SumStake(others)) {
		return fmt.Errorf("members with a third of the stake have approved proposal %d, so it can be cancelled only after they withdraw", open.Number)
	}
	return nil
}

// applyMotion carries out a motion that CheckMotion accepted for the parent block. g must not share its lists.
func (g *Governance) applyMotion(roster *Roster, motion Motion) {
	record := &g.Members[motion.Validator]
	record.LastMotion, record.LastMotionHeight = motion.ID(), g.Height
	record.MotionBudget = motionByteRate.charge(record.MotionBudget, g.Height, len(motion.Append(nil)))
	if motion.Kind == MotionOpen {
		g.openProposal(roster, roster.Members[motion.Validator].Name, motion.Proposal)
		return
	}
	switch index := g.findProposal(motion.Number); {
	case index < 0: // An earlier motion of this block cancelled it.
	case motion.Kind == MotionApprove:
		g.Proposals[index].Approvers.Set(motion.Validator)
	case motion.Kind == MotionWithdraw:
		g.Proposals[index].Approvers.Clear(motion.Validator)
	default:
		g.closeProposals(ProposalCancelled, func(open OpenProposal) bool { return open.Number == motion.Number })
	}
}
