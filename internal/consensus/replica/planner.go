package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/dissemination"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

const (
	// capacityDelay lets the Capacity messages arrive, and capacityTimeout those of a quorum that is slow.
	capacityDelay, capacityTimeout = 250 * time.Millisecond, time.Second
	// A block has a range for every defaultAccountsPerRange accounts, or for every bytesPerRange of the block before.
	defaultAccountsPerRange, bytesPerRange = 10_000, 256 << 10
	// A range is taken over laneTimeout after its builder's longest wait for exits, once no shard has arrived for
	// shardTimeout.
	laneTimeout, shardTimeout = 350 * time.Millisecond, 250 * time.Millisecond
)

// planner divides a new block among builders, checks their lanes, and takes over the ranges of those that fail.
type planner struct {
	*roundInfo
	builder *builder
	relay   *shardRelay
	actions actionCollector

	capacities     dissemination.Capacities
	started, paced chain.Bitmap // the members in capacities, and those that have asked for pacing
	exitDelays     []time.Duration
	isSlow         bool // a quorum has a much faster uplink
	requiresProofs bool // some member has asked for Merkle paths
	// substitutedAt is when the failed relays were named, or zero.
	substitutedAt time.Time
}

func newPlanner(r *roundState) *planner {
	return &planner{
		roundInfo: r.roundInfo, builder: r.builder, relay: r.relay, capacities: make(dissemination.Capacities),
		actions: actionCollector{
			roundInfo: r.roundInfo, guard: r.voter.guard, reports: reportTable{}, hopReports: reportTable{},
			readiness: make(map[chain.ValidatorID][]chain.Hash),
		},
	}
}

func (p *planner) handleMessage(from chain.ValidatorID, message protocol.RoundMessage) {
	capacity, isCapacity := message.(*protocol.Capacity)
	if !isCapacity {
		p.actions.handleMessage(from, message)
		return
	}
	if p.started.Has(from) || capacity.UplinkBitsPerSecond == 0 {
		return
	}
	p.capacities[from] = capacity.UplinkBitsPerSecond
	p.started.Set(from)
	if capacity.RequiresPacing {
		p.paced.Set(from)
	}
	if p.peers.exits.Has(from) {
		p.exitDelays = append(p.exitDelays, capacity.HandoffDelay)
	}
	ownRate := p.config.UplinkBitsPerSecond
	p.requiresProofs = p.requiresProofs || capacity.RequiresProofs
	p.isSlow = p.isSlow || capacity.UplinkBitsPerSecond > ownRate && p.capacities.IsSlow(p.roster, ownRate)
}

func (p *planner) computeMedianDelay() time.Duration {
	if len(p.exitDelays) == 0 {
		return 0
	}
	slices.Sort(p.exitDelays)
	return p.exitDelays[(len(p.exitDelays)-1)/2]
}

// isAwaitingCapacities waits for every member that delivers while that costs no time, and for a quorum a little longer.
func (p *planner) isAwaitingCapacities() bool {
	const planLeadPercent = 35 // of the hand-off offset
	awaited := p.peers.selectDelivering(p.directory.Live)
	if exits := p.listRoutedExits(); awaited.Intersect(exits) == (chain.Bitmap{}) {
		awaited = awaited.Union(p.peers.removeSuspects(exits)) // The degraded exits carry every payment.
	}
	if awaited.Subtract(p.started) == (chain.Bitmap{}) {
		return false
	}
	timeout := capacityDelay
	if !p.roster.IsQuorum(p.roster.SumStake(p.started)) {
		timeout = capacityTimeout
	}
	latest := p.schedule.getSlotStart().Add(p.parameters.HandoffOffset * (100 - planLeadPercent) / 100)
	return !p.clock.isDue(gridtimer.Latest(latest, p.schedule.startedAt.Add(timeout)))
}

// listParticipants returns the first of several sets, from the most to the least likely to deliver, that is a quorum.
func (p *planner) listParticipants() (participants chain.Bitmap) {
	roster := p.roster
	for _, participants = range [...]chain.Bitmap{
		p.peers.selectDelivering(p.started.Intersect(p.directory.Live)), p.started,
		p.peers.selectDelivering(p.directory.Live), p.peers.removeSuspects(roster.Occupied()), roster.Occupied(),
	} {
		participants = participants.Intersect(roster.Occupied())
		if roster.IsQuorum(roster.SumStake(participants)) && participants.Count() > 1 {
			break
		}
	}
	return participants
}

// createPlan returns nil while it waits for Capacity messages.
func (p *planner) createPlan() *protocol.Plan {
	if p.isAwaitingCapacities() {
		return nil
	}
	participants, exits := p.listParticipants(), p.listLinkedExits()
	plan := &protocol.Plan{
		Ranges: []protocol.Range{{Builder: p.self}}, Paced: p.paced,
		Exits:     cmp.Or(participants.Intersect(exits), p.started.Intersect(exits)),
		HasProofs: p.requiresProofs || p.streams.failedCount > 0, HasFullRedundancy: p.streams.needsFullRedundancy(),
	}
	participants.Clear(p.self)
	p.capacities.SelectRelays(plan, p.roster, participants, p.config.UplinkBitsPerSecond)
	plan.BlockBytes = p.streams.getBlockBudget(plan)

	accountCount := p.state.GetSummary().AccountCount
	accountsPerRange := cmp.Or(p.config.AccountsPerRange, defaultAccountsPerRange)
	rangeCount := p.streams.loads.chooseRangeCount(int(accountCount)/accountsPerRange, plan.BlockBytes)
	for _, builder := range p.drawBuilders(p.listBuilderCandidates(plan, participants), rangeCount-1) {
		plan.Ranges = append(plan.Ranges, protocol.Range{Builder: builder})
	}
	for index, end := range p.streams.loads.splitAccounts(accountCount, len(plan.Ranges)) {
		plan.Ranges[index].End = end
	}
	return plan
}

// listBuilderCandidates prefers the validators with fast links, but only while they hold two-thirds of the
// participants' stake. Faulty validators can make honest ones ask for pacing, and could then censor every range.
func (p *planner) listBuilderCandidates(plan *protocol.Plan, participants chain.Bitmap) chain.Bitmap {
	totalStake := p.roster.SumStake(participants)
	fastRelays := plan.Relays.Subtract(plan.HalfRelays).Subtract(plan.Paced)
	for _, preferred := range [...]chain.Bitmap{fastRelays, plan.Relays} {
		if p.roster.SumStake(preferred) >= totalStake-totalStake/3 {
			return preferred
		}
	}
	return participants
}

// drawBuilders gives each range to a candidate with the probability of its share of their stake, since a builder can
// omit the transactions of its range and learns which exit held each. The draws are evenly spaced over the stake, so a
// candidate gets two ranges only if it holds more than one range's share.
func (p *planner) drawBuilders(candidates chain.Bitmap, count int) (builders []chain.ValidatorID) {
	shuffle := func(ids []chain.ValidatorID) []chain.ValidatorID {
		p.random.Shuffle(len(ids), func(a, b int) { ids[a], ids[b] = ids[b], ids[a] })
		return ids
	}
	totalStake, offset := float64(p.roster.SumStake(candidates)), p.random.Float64()
	var stake uint64
	for _, id := range shuffle(slices.Collect(candidates.All())) {
		stake += p.roster.Members[id].Stake
		for len(builders) < count && float64(len(builders))+offset <= float64(stake)/totalStake*float64(count) {
			builders = append(builders, id)
		}
	}
	return shuffle(builders)
}

// advance performs at most one long computation. It returns the proposal once every range has a valid part, and
// until then the ranges to take over.
func (p *planner) advance() (proposal *protocol.Proposal, takenOver protocol.RangeSet) {
	first, stream := p.builder.jobs[0], p.builder.stream
	if !first.isBuilt() {
		return nil, p.takenOver
	}
	takenOver = p.takenOver
	var missing protocol.RangeSet
	for index := range p.plan.Ranges {
		if stream.admitted[index] != nil {
			continue
		}
		if job := p.builder.jobs[index]; job.isBuilt() {
			p.admitPart(index, job.part)
		} else if part, isRestored := stream.findDeclaredPart(index); takenOver.Has(index) {
			continue
		} else if !isRestored {
			missing |= 1 << index
		} else if p.clock.startComputation() && !p.checkLane(index, part) {
			p.countDrop("invalid lane")
			takenOver |= 1 << index
		}
	}
	if missing != 0 && p.hasLaneTimedOut(first) {
		if missing &^= p.substituteRelays(missing); missing != 0 {
			p.countSlowPath("range taken over")
		}
		takenOver |= missing
		if p.shards.HasCorruptStripe() {
			p.streams.recordCorruption()
		}
	}
	// Validators wait long for the block of a proposal, so it must not overtake this validator's own shards.
	if slices.Contains(stream.admitted[:len(p.plan.Ranges)], nil) || !p.clock.hasReached(p.builder.dealtAt) {
		return nil, takenOver
	}
	proposal = &protocol.Proposal{Slot: p.schedule.getProposalSlot()}
	for _, part := range stream.admitted[:len(p.plan.Ranges)] {
		proposal.Parts = append(proposal.Parts, *part)
	}
	proposal.Parts = append(proposal.Parts, p.builder.dealLane(p.getActionsLane(), p.actions.selectActions(p.started).Append(nil)))
	return proposal, takenOver
}

// substituteRelays names the failed relays, once, if they explain some of the missing ranges, and returns those.
func (p *planner) substituteRelays(missing protocol.RangeSet) protocol.RangeSet {
	var parts []protocol.Part
	for index := range p.plan.Ranges {
		if part := p.builder.stream.declared[index]; part != nil && missing.Has(index) {
			parts = append(parts, *part)
		}
	}
	explained, failed := p.shards.FindFailedRelays(parts)
	if !p.setFailedRelays(failed) {
		return 0
	}
	return explained
}

// substituteSuspects names the suspected relays if they are many, and reports whether it has. Once the proposer has all
// lanes, only that shows a failure which leaves the later waves without the block.
func (p *planner) substituteSuspects() bool {
	suspects := p.plan.Relays.Subtract(p.peers.removeSuspects(p.plan.Relays))
	return p.shards.NeedsSubstitutes(suspects) && p.setFailedRelays(suspects)
}

func (p *planner) setFailedRelays(failed chain.Bitmap) (isAccepted bool) {
	if isAccepted = p.shards.SetFailedRelays(failed); isAccepted {
		p.countSlowPath("relays substituted")
		p.substitutedAt = p.clock.now
	}
	return isAccepted
}

func (p *planner) admitPart(rangeIndex int, part protocol.Part) {
	p.builder.stream.admitted[rangeIndex] = &part
	p.emit(proposalProgressed)
}

// checkLane admits part if it is a valid chunk of the range at index.
func (p *planner) checkLane(rangeIndex int, part protocol.Part) bool {
	parsed, ranges := p.builder.stream.parsePart(part), p.plan.Ranges
	parsed.verify()
	if parsed.isInvalid || p.builder.body.AdmitChunk(parsed.chunk, ranges[rangeIndex-1].End, ranges[rangeIndex].End) != nil {
		return false
	}
	p.admitPart(rangeIndex, part)
	return true
}

// hasLaneTimedOut waits while shards arrive, but no longer than one uplink would need for a block whose ranges all had
// the size of the largest one so far.
func (p *planner) hasLaneTimedOut(first *rangeJob) bool {
	largestSize := 0
	for _, part := range p.builder.stream.admitted {
		if part != nil {
			largestSize = max(largestSize, part.Size)
		}
	}
	uploadTime := p.computeUploadTime(largestSize * len(p.plan.Ranges))
	slowdown := p.clock.getSlowdown() / 4
	earliest := gridtimer.Latest(first.deadline, p.substitutedAt.Add(shardTimeout)).Add(max(laneTimeout, uploadTime/3) + slowdown)
	return p.clock.isDue(gridtimer.Latest(earliest, gridtimer.Earliest(p.relay.lastShardAt.Add(shardTimeout+slowdown), earliest.Add(uploadTime))))
}
