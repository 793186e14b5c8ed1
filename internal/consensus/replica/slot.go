package replica

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
)

// A validator prevotes a new block only if its own clock, or the clocks of a third of the stake, agree with
// Header.Slot. Every quorum includes an honest validator, and so does every third, so a certified slot lies within
// slotTolerance of the honest validators' network times during its height. A block that has a prevote quorum is not
// checked again, so no clock affects locks or safety.
//
// Honest validators hold over two-thirds of the stake. So a third of the stake is at or before their median time, and
// a third at or after it, and all of them accept that time once they have exchanged Status messages.
//
// The slot must also exceed the parent's, because wallets and the ledger date a block by counting heights. That rule is
// waived if the height began long before the parent's slot by the lowest supported time, so it delays no block for long.

// slotTolerance covers the error of network time, and the delay of a Status.
const slotTolerance = 5 * time.Second

// maxParentLead is how long after its commit a slot can start while clocks are right. A greater slot is timely at most
// maxParentLead - slotTolerance plus one block interval after that commit, which bounds the recovery from a clock jump.
const maxParentLead = slotTolerance * 3 / 2

// peerClock holds the network times that a peer has claimed at one height.
type peerClock struct {
	// offset is the latest claim minus the local time of its receipt, so the delay of that Status lowers it.
	offset        time.Duration
	earliestClaim time.Time
}

// recordPeerTime notes the time in a member's Status of this height.
func (s *schedule) recordPeerTime(id chain.ValidatorID, unixMilliseconds int64) {
	if unixMilliseconds == 0 {
		return
	}
	if s.peerClocks == nil {
		s.peerClocks = make(map[chain.ValidatorID]peerClock)
	}
	claim := time.UnixMilli(unixMilliseconds)
	earliestClaim := gridtimer.Earliest(cmp.Or(s.peerClocks[id].earliestClaim, claim), claim)
	s.peerClocks[id] = peerClock{claim.Sub(s.clock.now), earliestClaim}
}

// findSupportedOffsets returns the lowest clock offset that a third of the stake does not exceed, and the highest that
// a third reaches. Both are this validator's own until that much stake has claimed one.
// The offsets apply to instant, and date no peer before its earliest claim, however long its Status was delayed.
func (s *schedule) findSupportedOffsets(instant time.Time) (lowest, highest time.Duration) {
	offsets := make(map[chain.ValidatorID]time.Duration)
	for id, peer := range s.peerClocks {
		offsets[id] = max(peer.offset, peer.earliestClaim.Sub(instant))
	}
	if s.self != noValidator {
		offsets[s.self] = s.clock.offset
	}
	ascending := slices.SortedFunc(maps.Keys(offsets), func(a, b chain.ValidatorID) int {
		return cmp.Compare(offsets[a], offsets[b])
	})
	findThird := func(ids iter.Seq2[int, chain.ValidatorID]) time.Duration {
		var stake uint64
		for _, id := range ids {
			stake += s.roster.Members[id].Stake
			if s.roster.IncludesHonest(stake) {
				return offsets[id]
			}
		}
		return s.clock.offset
	}
	return findThird(slices.All(ascending)), findThird(slices.Backward(ascending))
}

// getMinSlot returns the slot after the parent's, or 0 if the parent's exceeds maxParentLead by a clock with offset.
func (s *schedule) getMinSlot(offset time.Duration) uint64 {
	genesis, latest := s.config.Genesis, s.enteredAt.Add(offset).Add(maxParentLead)
	if s.height == 1 || latest.Before(genesis.Time) || s.proof.Header.Slot > genesis.GetSlot(latest) {
		return 0
	}
	return s.proof.Header.Slot + 1
}

// getSupportedMinSlot is getMinSlot by the earlier of this validator's clock and the lowest supported one.
func (s *schedule) getSupportedMinSlot() uint64 {
	lowest, _ := s.findSupportedOffsets(s.enteredAt)
	return s.getMinSlot(min(lowest, s.clock.offset))
}

// isAwaitingGenesis reports whether it is too early to judge a proposal of block 1. No slot precedes slot 0, so
// isSlotTimely would accept it at any earlier time, and prevotes for nil would start the next rounds.
func (s *schedule) isAwaitingGenesis() bool {
	return s.height == 1 && !s.clock.hasReached(s.getSlotStart().Add(-slotTolerance))
}

// isSlotTimely reports whether this validator vouches for slot, in a block that is new in the current round.
func (s *schedule) isSlotTimely(slot uint64) bool {
	roundStart := cmp.Or(s.startedAt, s.clock.now)
	lowest, _ := s.findSupportedOffsets(roundStart)
	_, highest := s.findSupportedOffsets(s.clock.now)
	earliest := roundStart.Add(min(lowest, s.clock.offset)).Add(-s.parameters.HandoffOffset - slotTolerance)
	latest := s.clock.now.Add(max(highest, s.clock.offset)).Add(slotTolerance)
	minSlot := s.getSupportedMinSlot()
	return max(minSlot, s.config.Genesis.GetSlot(earliest)) <= slot && slot <= s.config.Genesis.GetSlot(latest)
}

// getProposalSlot returns Header.Slot of a block proposed now: the latest slot whose hand-off is over. A proposer
// whose clock has no support takes the nearest time that has.
func (s *schedule) getProposalSlot() uint64 {
	genesis, offset := s.config.Genesis, s.clock.offset
	lowest, highest := s.findSupportedOffsets(s.clock.now)
	if lowest <= highest {
		offset = min(max(offset, lowest-slotTolerance/2), highest+slotTolerance/2)
	}
	now := s.clock.now.Add(offset)
	handoffSlot := genesis.GetSlot(now.Add(-s.parameters.HandoffOffset))
	minSlot := max(s.getMinSlot(offset), s.getSupportedMinSlot())
	// A validator that began the height later may not waive ascending slots, so the waiver ends once it is not needed.
	if next := s.proof.Header.Slot + 1; s.height > 1 && next <= genesis.GetSlot(now.Add(slotTolerance)) {
		minSlot = next
	}
	return max(handoffSlot, min(s.getSlot(), genesis.GetSlot(now)), minSlot)
}
