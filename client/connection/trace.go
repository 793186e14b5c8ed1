package connection

import (
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// Fate is what became of a slotted payload packet, as far as the phone can tell.
type Fate string

// The fates. The first that applies is reported.
const (
	FateLateRequest  Fate = "late_request"        // the wallet was too slow, and the packet left as cover
	FateLateBlock    Fate = "late_block"          // the slot's frame came without a block of that slot
	FateUnproven     Fate = "unproven_answer"     // the answer failed verification
	FateAnswered     Fate = "answered"            // the exit's reply arrived
	FateFailover     Fate = "failover"            // the entry failed
	FateLostDownlink Fate = "lost_downlink_frame" // the slot's frame never arrived
	FateLateFrame    Fate = "late_frame"          // the entry did not forward the packet
	FateDeadMix      Fate = "dead_mix"            // no reply, and its middle or exit was excluded afterwards
	FateMissingReply Fate = "missing_reply"       // no reply, through mixes that stayed live
)

// PacketReport describes one slotted payload packet. It names neither its path nor its contents.
type PacketReport struct {
	// PreparedAt is when the wallet selected the contents, and BoundaryAt the slot boundary that the packet preceded.
	PreparedAt, BoundaryAt time.Time
	HasRequest             bool
	Fate                   Fate
}

// packetTrace collects the evidence for a PacketReport. Nothing that the phone sends depends on it.
type packetTrace struct {
	PacketReport
	slot    uint64
	session *session
	mixes   chain.Bitmap
	wasCut  bool // a link of its path was cut when it was drawn

	isRequestLate, hasFrame, lacksBlock, isForwarded, isAnswered, isUnproven, hasExcludedMix bool
}

// startTrace returns the trace of a packet that is being sent. A resend through a new entry replaces the first.
func (c *Connection) startTrace(packet *payloadPacket) *packetTrace {
	if packet.trace == nil {
		packet.trace = new(packetTrace)
		c.traces = append(c.traces, packet.trace)
	}
	report := PacketReport{
		PreparedAt: packet.preparedAt,
		BoundaryAt: packet.boundaryAt,
		HasRequest: packet.request != nil,
	}
	*packet.trace = packetTrace{PacketReport: report, slot: packet.slot, session: c.entries.current}
	return packet.trace
}

// traceFrame follows every frame from source.
func (c *Connection) traceFrame(now time.Time, source *session, isSlotFrame bool) {
	live := c.getCertifiedView(now).Live
	minAge := c.genesis.Parameters.BlockInterval * lateProofPercent / 200
	var answered *packetTrace
	for _, trace := range c.traces {
		trace.hasExcludedMix = trace.hasExcludedMix || trace.mixes.Subtract(live) != chain.Bitmap{}
		if isSlotFrame && trace.session == source && now.Sub(trace.BoundaryAt) > minAge {
			answered = trace
		}
	}
	if answered != nil && !answered.hasFrame {
		// The header of a roster change is verified only after a download.
		answered.hasFrame, answered.lacksBlock = true, c.lightClient.Header().Slot < answered.slot && source.latestProof == nil
	}
}

// reportTraces reports the packets whose boundary precedes limit.
func (c *Connection) reportTraces(limit time.Time) {
	for ; len(c.traces) > 0 && c.traces[0].BoundaryAt.Before(limit); c.traces = c.traces[1:] {
		if trace := c.traces[0]; c.config.OnPacketReport != nil {
			trace.Fate = trace.classifyFate(c.entries.current)
			c.config.OnPacketReport(trace.PacketReport)
		}
	}
}

func (t *packetTrace) classifyFate(current *session) Fate {
	switch {
	case t.isRequestLate:
		return FateLateRequest
	case t.lacksBlock:
		return FateLateBlock
	case t.isUnproven:
		return FateUnproven
	case t.isAnswered:
		return FateAnswered
	case t.session != current:
		return FateFailover
	case !t.hasFrame:
		return FateLostDownlink
	case !t.isForwarded:
		return FateLateFrame
	case t.hasExcludedMix:
		return FateDeadMix
	}
	return FateMissingReply
}
