package chain

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
)

// Invariant: an open proposal has the effect that its approvers saw, and each bit of its Approvers belongs to the vote
// key that set it. Periods are counted in blocks, so that nothing expires during a halt.

const (
	// ProposalLifetime is how long a proposal stays open.
	ProposalLifetime = 14 * 24 * time.Hour
	// maxClosedProposals is the number of outcomes that the directory remembers.
	maxClosedProposals = 32
	// maxOpenProposals allows for the proposals of former members, which stay until they expire.
	maxOpenProposals = 1 << 16
)

// Governance is the part of a Directory that decides roster changes. It is empty before format 5.
type Governance struct {
	Height        uint64 // of the block that produced it
	ProposalCount uint32
	Proposals     []OpenProposal   // in ascending order of Number
	Closed        []ClosedProposal // the latest ones, in the order of closing
	Members       []MemberRecord   // indexed by ValidatorID
	MoveBudget    uint64           // of networkMoveRate
}

// OpenProposal is a proposal that members can approve.
type OpenProposal struct {
	Number uint32
	// Author is a member's name, or empty if the network proposes to remove absent members.
	Author       string
	Proposal     *Proposal
	Hash         Hash // of Proposal
	OpenHeight   uint64
	ExpiryHeight uint64 // the last block that can carry it out
	Approvers    Bitmap

	size int // of the encoded Proposal
}

// ProposalState says whether a proposal is open, or else why it closed.
type ProposalState uint8

// The proposal states.
const (
	ProposalOpen ProposalState = iota
	ProposalApplied
	ProposalCancelled
	ProposalExpired
	ProposalSuperseded // by a conflicting roster change, or by the office's change of the role keys
	ProposalObsolete   // an absent member that it removes has returned
)

func (s ProposalState) String() string {
	return [...]string{"open", "applied", "cancelled", "expired", "superseded", "obsolete"}[s]
}

// ClosedProposal is the outcome of a proposal.
type ClosedProposal struct {
	Number uint32
	State  ProposalState
	Height uint64
}

// MemberRecord holds what Governance knows about one ValidatorID.
type MemberRecord struct {
	LastMotion       Hash // Motion.ID
	LastMotionHeight uint64
	MotionBudget     uint64 // of motionByteRate
	MoveBudget       uint64 // of the member's address changes
	// SilentSince is 0 for a live member. For another it is the last height at which it was live or signed an action.
	SilentSince uint64
}

// GetRecord returns the record of id, which is zero before the first block of format 5.
func (g *Governance) GetRecord(id ValidatorID) MemberRecord {
	if int(id) < len(g.Members) {
		return g.Members[id]
	}
	return MemberRecord{}
}

func (g *Governance) findProposal(number uint32) int {
	return slices.IndexFunc(g.Proposals, func(open OpenProposal) bool { return open.Number == number })
}

// GetProposal returns the open proposal with number, or an error that says what became of it.
func (g *Governance) GetProposal(number uint32) (OpenProposal, error) {
	if index := g.findProposal(number); index >= 0 {
		return g.Proposals[index], nil
	}
	if closed, found := g.GetOutcome(number); found {
		return OpenProposal{}, fmt.Errorf("proposal %d is %s since block %d", number, closed.State, closed.Height)
	}
	return OpenProposal{}, fmt.Errorf("no proposal %d is open", number)
}

// GetOutcome returns the outcome of a recently closed proposal.
func (g *Governance) GetOutcome(number uint32) (closed ClosedProposal, found bool) {
	if index := slices.IndexFunc(g.Closed, func(closed ClosedProposal) bool { return closed.Number == number }); index >= 0 {
		return g.Closed[index], true
	}
	return closed, false
}

func hashProposal(encoded []byte) Hash { return ComputeHash("proposal", encoded) }

// CountBlocks returns the number of block intervals in period, and at least 1.
func (p *Parameters) CountBlocks(period time.Duration) uint64 {
	return uint64(max(1, period/p.BlockInterval))
}

func (g *Governance) openProposal(roster *Roster, author string, proposal *Proposal) {
	encoded := proposal.Append(nil)
	g.ProposalCount++
	g.Proposals = append(g.Proposals, OpenProposal{
		Number: g.ProposalCount, Author: author, Proposal: proposal, Hash: hashProposal(encoded), size: len(encoded),
		OpenHeight: g.Height, ExpiryHeight: g.Height + roster.Parameters.CountBlocks(ProposalLifetime),
	})
}

func (g *Governance) closeProposals(state ProposalState, isAffected func(OpenProposal) bool) {
	g.Proposals = slices.DeleteFunc(g.Proposals, func(open OpenProposal) bool {
		if !isAffected(open) {
			return false
		}
		g.Closed = append(g.Closed, ClosedProposal{open.Number, state, g.Height})
		return true
	})
	g.Closed = g.Closed[max(0, len(g.Closed)-maxClosedProposals):]
}

// startBlock makes g, a copy of its parent's, the modifiable state of the block at height.
func (g *Governance) startBlock(height uint64, roster *Roster) {
	records := make([]MemberRecord, len(roster.Members))
	copy(records, g.Members)
	g.Height, g.Members, g.Proposals, g.Closed = height, records, slices.Clone(g.Proposals), slices.Clone(g.Closed)
}

// applyMotions verifies the motions of the block after parent, and records who has signed its actions.
func (d *Directory) applyMotions(scheme Scheme, chainID Hash, parent *Directory, actions Actions) error {
	var signers Bitmap
	for index, motion := range actions.Motions {
		if !CanAddMotion(actions.Motions[:index], motion) {
			return fmt.Errorf("motion of validator %d is its second, or exceeds the block's limits", motion.Validator)
		}
		if err := parent.CheckMotion(scheme, chainID, motion); err != nil {
			return err
		}
		d.Governance.applyMotion(d.Roster, motion)
		signers.Set(motion.Validator)
	}
	for _, announcement := range actions.MixKeys {
		signers.Set(announcement.Validator)
	}
	if d.Roster.Format >= Format5 {
		d.recordPresence(signers)
	}
	return nil
}

// CheckProposal returns the change that carries out open and the roster after it, or an error unless the next block may hold it.
func (d *Directory) CheckProposal(open OpenProposal) (change RosterChange, next *Roster, err error) {
	if stake := d.Roster.SumStake(open.Approvers); !d.Roster.IsQuorum(stake) {
		return change, nil, fmt.Errorf("approved stake %d of %d is not more than two-thirds", stake, d.Roster.totalStake)
	}
	if open.Proposal.Upgrade != nil {
		if err := d.CheckUpgradeSigners(open.Approvers); err != nil {
			return change, nil, err
		}
	}
	return open.Proposal.ComputeRoster(d.Roster)
}

// useApprovals reports whether change carries out an approved proposal. It then closes each proposal with that effect.
func (d *Directory) useApprovals(change RosterChange) (isApproved bool) {
	encoded := change.Append(nil)
	hasEffect := func(open OpenProposal) bool {
		built, err := open.Proposal.BuildChange(d.Roster)
		return err == nil && slices.Equal(built.Append(nil), encoded)
	}
	isApproved = slices.ContainsFunc(d.Governance.Proposals, func(open OpenProposal) bool {
		_, _, err := d.CheckProposal(open)
		return err == nil && hasEffect(open)
	})
	if isApproved {
		d.Governance.closeProposals(ProposalApplied, hasEffect)
	}
	return isApproved
}

// followRoster keeps the invariant across the change from before to after.
func (g *Governance) followRoster(before, after *Roster) {
	g.Members = append(g.Members, make([]MemberRecord, len(after.Members)-len(g.Members))...)
	var replaced Bitmap
	for id, member := range before.Members {
		if member.VoteKey != after.Members[id].VoteKey {
			replaced.Set(ValidatorID(id))
			g.Members[id] = MemberRecord{LastMotionHeight: g.Height}
		}
	}
	for index := range g.Proposals {
		g.Proposals[index].Approvers = g.Proposals[index].Approvers.Subtract(replaced)
	}
	g.closeProposals(ProposalSuperseded, func(open OpenProposal) bool { return open.Proposal.conflictsWith(before, after) })
}

// finishBlock closes and opens the proposals that are due after the block.
func (d *Directory) finishBlock() {
	d.Governance.closeProposals(ProposalExpired, func(open OpenProposal) bool { return open.ExpiryHeight <= d.Governance.Height })
	d.proposeAbsentRemoval()
}

// appendSummary appends all of g but the contents of its proposals, which their hashes cover.
func (g *Governance) appendSummary(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(appendUvarints(buffer, g.Height, g.MoveBudget), g.ProposalCount)
	buffer = appendUvarints(buffer, uint64(len(g.Members)))
	for _, record := range g.Members {
		buffer = appendUvarints(append(buffer, record.LastMotion[:]...), record.LastMotionHeight, record.MotionBudget, record.MoveBudget, record.SilentSince)
	}
	buffer = appendUvarints(buffer, uint64(len(g.Closed)))
	for _, closed := range g.Closed {
		buffer = appendUvarints(buffer, uint64(closed.Number), uint64(closed.State), closed.Height)
	}
	buffer = appendUvarints(buffer, uint64(len(g.Proposals)))
	for _, open := range g.Proposals {
		buffer = wire.AppendSized(appendUvarints(buffer, uint64(open.Number)), []byte(open.Author))
		buffer = open.Approvers.Append(appendUvarints(append(buffer, open.Hash[:]...), open.OpenHeight, open.ExpiryHeight))
	}
	return buffer
}

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// Append appends the binary form.
func (g *Governance) Append(buffer []byte) []byte {
	buffer = g.appendSummary(buffer)
	for _, open := range g.Proposals {
		buffer = open.Proposal.Append(buffer)
	}
	return buffer
}

// readGovernanceSummary reads what appendSummary appends.
func readGovernanceSummary(reader *wire.Reader) Governance {
	g := Governance{Height: reader.Uvarint(), MoveBudget: reader.Uvarint(), ProposalCount: reader.Uint32()}
	g.Members = wire.ReadList(reader, MaxValidators, func(reader *wire.Reader) MemberRecord {
		return MemberRecord{ReadHash(reader), reader.Uvarint(), reader.Uvarint(), reader.Uvarint(), reader.Uvarint()}
	})
	g.Closed = wire.ReadList(reader, maxClosedProposals, func(reader *wire.Reader) ClosedProposal {
		return ClosedProposal{uint32(reader.Bounded(math.MaxUint32)), ProposalState(reader.Bounded(uint64(ProposalObsolete))), reader.Uvarint()}
	})
	g.Proposals = wire.ReadList(reader, maxOpenProposals, func(reader *wire.Reader) OpenProposal {
		return OpenProposal{
			Number: uint32(reader.Bounded(math.MaxUint32)), Author: readName(reader), Hash: ReadHash(reader),
			OpenHeight: reader.Uvarint(), ExpiryHeight: reader.Uvarint(), Approvers: ReadBitmap(reader),
		}
	})
	return g
}

// readContents reads the contents of the proposals of g, up to the first that does not match its hash.
func (g *Governance) readContents(reader *wire.Reader) {
	for index := range g.Proposals {
		open := &g.Proposals[index]
		open.Proposal = ReadProposal(reader)
		encoded := open.Proposal.Append(nil)
		if open.size = len(encoded); hashProposal(encoded) != open.Hash {
			reader.Fail("proposal %d does not match its hash", open.Number)
			return
		}
	}
}
