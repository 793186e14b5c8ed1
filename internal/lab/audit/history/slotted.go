package history

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/audit/posterior"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
)

// computeCarryOverShare returns the share of packets whose delays outlast their slot's hand-off.
func (sim *simulation) computeCarryOverShare() float64 {
	// retransmittedShare are late because a link has lost them twice.
	const retransmittedShare = 1e-4
	inTime := posterior.ComputeErlangCDF(chain.LayerCount, sim.toHopDelays(sim.parameters.HandoffOffset-meshTransit))
	return max(1-inTime/posterior.ComputeErlangCDF(chain.LayerCount, route.MaxDelaySum), retransmittedShare)
}

// slottedModel holds the likelihoods of the slotted schedule. Phones that are on time look alike, so evidence is
// about the few that were not, or about entries.
type slottedModel struct{}

func (slottedModel) listPackets(e *episode, phone int) iter.Seq[packet] {
	return func(yield func(packet) bool) {
		for number := firstSlot; yield(e.getSlot(number).attacked[phone]); {
			number++
		}
	}
}

// getAcceptance returns the probability, given its arrival time, that the entry forwarded the frame of phone.
func (e *episode) getAcceptance(s *slot, phone int) float64 {
	return math.Exp(-e.toHopDelays(s.lateness[phone]))
}

func (slottedModel) observeBlock(e *episode, a *attack, c realPacket) {
	current, previous := e.getSlot(c.block), e.getSlot(c.block-1)
	carriedOver := e.computeCarryOverShare() + e.getLateHandoffShare()
	for _, phone := range current.latePhones {
		if _, found := previous.lateness[phone]; !found {
			a.belief.ScalePhone(phone, (1-carriedOver)*e.getAcceptance(current, phone)+carriedOver)
		}
	}
	// A phone that missed the previous slot has had twice as long to make a payment.
	for _, phone := range previous.latePhones {
		before := e.getAcceptance(previous, phone)
		a.belief.ScalePhone(phone, (1-carriedOver)*e.getAcceptance(current, phone)*(2-before)+carriedOver*before+excluded)
	}
	readyOffset := c.ready - e.getSlotStart(c.slot)
	index := slices.IndexFunc(e.handoffOffsets, func(offset time.Duration) bool { return readyOffset <= offset })
	isProposer := e.drawEvent(a.ProposerShare)
	if c.block != c.slot || a.knowsEntry() || !isProposer && !a.Stripes {
		return
	}
	e.observeFlows(a, current, a.TimesCohorts, func(f *flows) []float64 {
		counts := make([]float64, e.LayerSize)
		for exit, handoffs := range f.byHandoff {
			if exit == c.exit || !isProposer {
				addScaled(counts, handoffs[index], 1)
			}
		}
		return counts
	})
}

// observeFlows weighs each group by the share of the packets of its entry and cohort that countPackets attributes to the
// observation. With knowsCohort it leaves the other cohorts as they are.
func (e *episode) observeFlows(a *attack, s *slot, knowsCohort bool, countPackets func(*flows) []float64) {
	var total, totalSent float64
	counts := map[chain.Cohort][]float64{}
	for _, cohort := range e.cohorts {
		if counts[cohort] != nil || knowsCohort && cohort != e.getCohort(a.owner) {
			continue
		}
		f := e.getFlows(s, cohort)
		counts[cohort] = countPackets(f)
		for entry, count := range counts[cohort] {
			total, totalSent = total+count, totalSent+f.sentCounts[entry]
		}
	}
	for group := range e.groupCount {
		cohort, entry := e.getCohort(group), e.getEntry(group, s.number)
		if counts[cohort] != nil && s.flows[cohort].sentCounts[entry] > 0 {
			a.belief.ScaleGroup(group, counts[cohort][entry]/s.flows[cohort].sentCounts[entry]*totalSent/total+excluded)
		}
	}
}

func (slottedModel) observeExit(e *episode, a *attack, c realPacket, knowsDeparture bool) {
	s := e.getSlot(c.slot)
	for _, phone := range s.latePhones {
		likelihood := e.getAcceptance(s, phone)
		if knowsDeparture {
			if likelihood = 0; e.getSlotStart(c.slot)+s.lateness[phone] <= c.entryDeparture {
				likelihood = 1
			}
		}
		a.belief.ScalePhone(phone, likelihood+excluded)
	}
	if a.Entry {
		e.observeMiddle(a, e.getFirstEntry(s), c)
	} else if !a.knowsEntry() {
		e.observeFlows(a, s, true, func(f *flows) []float64 { return f.byPhone[a.owner] })
	}
}

// observeMiddle uses that an entry knows which of its packets it sent to c's middle, and when.
func (e *episode) observeMiddle(a *attack, packets []packet, c realPacket) {
	weights, total, sentCount := make([]float64, len(packets)), 0.0, 0.0
	for index, p := range packets {
		if !p.isForwarded || e.getCohort(index*e.LayerSize) != e.getCohort(a.owner) {
			continue
		}
		sentCount++
		if p.middle == c.middle && p.middleArrival <= c.middleDeparture {
			weights[index] = math.Exp(-e.toHopDelays(c.middleDeparture - p.middleArrival))
			total += weights[index]
		}
	}
	for index, weight := range weights {
		a.belief.ScalePhone(index*e.LayerSize, weight/total*sentCount+excluded)
	}
}
