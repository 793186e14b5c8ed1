package history

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/lab/audit/posterior"
)

// stream holds the frames that one phone has sent so far in an episode.
type stream struct {
	episode *episode
	frames  []frame
}

// frame is one uplink frame under the Poisson schedule. An observer does not see isPayload.
type frame struct {
	arrival time.Duration
	// exposure is the expected time, in slots, since the previous payload frame. A new payment is in a frame with a
	// probability proportional to it.
	exposure             float64
	isPayload, isDropped bool
}

// poissonModel holds the likelihoods of the Poisson schedule. They use the times at the entry and ignore the flows
// between layers, so they understate an adversary that already succeeds.
type poissonModel struct{}

// getStream returns the frames of phone, up to one that arrives after end. Independent link delays leave a Poisson
// stream Poisson.
func (e *episode) getStream(phone int, end time.Duration) []frame {
	stream := &e.streams[phone]
	if stream.episode != e {
		stream.episode, stream.frames = e, append(stream.frames[:0], frame{})
	}
	slotLength := float64(e.parameters.BlockInterval)
	framesPerSlot := 1 + slotLength/float64(e.parameters.PhoneLoopInterval) + slotLength/float64(e.parameters.PhoneDropInterval)
	for last := stream.frames[len(stream.frames)-1]; last.arrival <= end; stream.frames = append(stream.frames, last) {
		unsentShare := 1 - 1/framesPerSlot
		if last.isDropped {
			unsentShare = 1
		}
		gap := 1 + e.random.DrawExponential(time.Duration(slotLength/framesPerSlot))
		last = frame{
			arrival: last.arrival + gap, exposure: float64(gap)/slotLength + unsentShare*last.exposure,
			isPayload: e.drawEvent(1 / framesPerSlot), isDropped: e.isFrameDropped(phone),
		}
	}
	return stream.frames
}

func (poissonModel) listPackets(e *episode, phone int) iter.Seq[packet] {
	offered := e.getSlotStart(firstSlot-1) + time.Duration(e.random.Int64N(int64(e.parameters.BlockInterval)))
	return func(yield func(packet) bool) {
		var f frame
		for index := 1; ; index++ {
			if f = e.getStream(phone, f.arrival)[index]; !f.isPayload || f.arrival < offered {
				continue
			}
			p := e.routePacket(phone, int(f.arrival/e.parameters.BlockInterval), f.arrival)
			if p.isDelivered = p.isDelivered && !f.isDropped; !yield(p) {
				return
			}
		}
	}
}

// weighFrames scales each candidate by the sum of kernel over its frames from start to end. newShare is the
// probability that the packet was the payment's first.
func (e *episode) weighFrames(a *attack, start, end time.Duration, newShare float64, kernel func(arrival time.Duration) float64) {
	for _, phone := range a.listCandidates(e.Phones) {
		stream, likelihood := e.getStream(int(phone), end), excluded
		first, _ := slices.BinarySearchFunc(stream, start, func(f frame, at time.Duration) int { return int(f.arrival - at) })
		for _, f := range stream[first:] {
			if f.arrival > end {
				break
			}
			if !f.isDropped {
				likelihood += (newShare*f.exposure + 1 - newShare) * kernel(f.arrival)
			}
		}
		a.belief.ScalePhone(int(phone), likelihood)
	}
}

// estimateNewShare returns the share of executed transactions that were in their payment's first packet.
func (e *episode) estimateNewShare() float64 {
	return 0.99 * (1 - e.Condition.DeadMiddleShare) * (1 - e.Threat.ReplyDropShare) / float64(max(e.Condition.ListPackets, 1))
}

func (poissonModel) observeBlock(e *episode, a *attack, c realPacket) {
	interval, lateShare := e.parameters.BlockInterval, e.getLateHandoffShare()
	cutoff := e.getSlotStart(c.block) + e.parameters.HandoffOffset - 4*homeProfile.Delay
	e.weighFrames(a, cutoff-5*interval/2, cutoff, e.estimateNewShare(), func(arrival time.Duration) float64 {
		var readyBy [3]float64
		for blocks := range readyBy {
			readyBy[blocks] = posterior.ComputeErlangCDF(3, e.toHopDelays(cutoff-time.Duration(blocks)*interval-arrival))
		}
		return (1-lateShare)*(readyBy[0]-readyBy[1]) + lateShare*(readyBy[1]-readyBy[2])
	})
}

func (poissonModel) observeExit(e *episode, a *attack, c realPacket, knowsDeparture bool) {
	end := c.middleDeparture - 2*homeProfile.Delay
	if knowsDeparture {
		end = c.entryDeparture
	}
	// The exit cannot tell a payment's first packet from its repeat.
	e.weighFrames(a, end-e.parameters.BlockInterval/2, end, e.estimateNewShare()/2, func(arrival time.Duration) float64 {
		delays := e.toHopDelays(end - arrival)
		if knowsDeparture {
			return math.Exp(-delays)
		}
		return delays * math.Exp(-delays)
	})
}
