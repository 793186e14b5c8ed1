package connection

import (
	"cmp"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
	"github.com/bilvana/mixledger/internal/mixnet/suspicion"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
)

const (
	// maxPromptDirectoryRequests keeps a long download within the entry's rate limit.
	maxPromptDirectoryRequests = 6
	// replyTimeoutSlots covers the slowest reply under either schedule.
	replyTimeoutSlots = 2
)

// schedule is the state of the sending streams. Each payload packet passes three fixed
// times: its envelope is built, the wallet prepares its request, and it is sent with
// whatever is ready by then.
type schedule struct {
	leadFraction float64 // drawn once
	extension    route.LeadExtension
	// nominalAt is when the next payload packet of the slotted schedule is due by the local clock alone.
	nominalAt time.Time
	next      *payloadPacket
	exits     route.ExitSelector
	guard     guardState
	// probeCountdown is the number of payload packets before the next one with a probe.
	probeCountdown int
	// last is the latest payload packet of the slotted schedule, until the entry acknowledges it.
	last                         *payloadPacket
	lastSlot                     uint64
	lastSendTime, lastBoundaryAt time.Time
	// lastSession carried the latest payload packet, until its slot's frame arrives.
	lastSession *session

	loopAt, dropAt time.Time
	turnState
	// suspicion is the latest verified certificate of failed mixes, or nil.
	suspicion *suspicion.Certificate

	directoryAt           time.Time
	directoryRequestCount int
}

type payloadPacket struct {
	// slot is the boundary that the packet precedes. It is unused under the Poisson schedule.
	slot uint64
	// boundaryAt is the start of slot. The boundary of cohort precedes it by that cohort's offset.
	sendAt, boundaryAt time.Time
	cohort             chain.Cohort
	// gap is the scheduled time since the previous packet.
	gap time.Duration
	// slew moves schedule.nominalAt towards sendAt.
	slew     time.Duration
	hasProbe bool
	// isSkipped is set while the entry's Share does not admit the phone in slot.
	isSkipped bool
	// isExitTest makes the packet cover without asking the wallet: see route.ExitSelector.
	isExitTest bool
	// isClosed does the same outside the service hours.
	isClosed bool
	// mayTestGuard allows cover instead of a query for a suspected guard. Otherwise a probe or the draw of isExitTest
	// already makes half of the replies those to cover.
	mayTestGuard bool
	// hasOverduePing is set once the phone has pinged for the frame of the slot before.
	hasOverduePing bool
	// buildLead is how long before sendAt the envelope is built. It is random, which
	// spreads the public-key work of clients that share a machine.
	buildLead   time.Duration
	envelope    *envelope
	isAnnounced bool
	// isPreparing fixes slot and sendAt. The wallet then sets requestNumber and request.
	isPreparing   bool
	requestNumber uint64
	request       []byte
	// isGuarded is set if request may leave only in a guard layer.
	isGuarded bool
	// frame is that of the last path.
	frame      []byte
	preparedAt time.Time
	trace      *packetTrace
}

// getParameters returns the parameters of the latest verified roster.
func (c *Connection) getParameters() *chain.Parameters {
	return c.lightClient.GetView().Roster.Parameters
}

func (c *Connection) isSlotted() bool { return c.genesis.Parameters.Schedule == chain.ScheduleSlotted }

// drawBuildLead leaves Wallet.StageRequest a tenth of a slot or more.
func (c *Connection) drawBuildLead() time.Duration {
	interval := c.genesis.Parameters.BlockInterval
	return c.config.PrepareTime + interval/10 + time.Duration(c.random.Int64N(int64(interval/10)))
}

// planPayload returns the next payload packet with its time brought up to date. There is a current session.
func (c *Connection) planPayload(now time.Time) *payloadPacket {
	state := &c.schedule
	if state.next == nil {
		state.next = &payloadPacket{buildLead: c.drawBuildLead(), hasProbe: c.takeProbeTurn(now)}
		if state.next.gap = c.genesis.Parameters.BlockInterval; !c.isSlotted() {
			state.next.gap = c.random.DrawExponential(c.genesis.Parameters.BlockInterval)
			state.next.sendAt = now.Add(state.next.gap)
		}
	}
	if !state.next.isPreparing && c.isSlotted() {
		c.alignWithSlot(now, state.next)
	}
	return state.next
}

// beginAnnouncement reports whether Wallet.StageRequest is now due for the next payload packet.
func (c *Connection) beginAnnouncement(now time.Time) bool {
	if c.entries.current == nil {
		return false
	}
	packet := c.planPayload(now)
	if packet.isAnnounced || packet.isSkipped || now.Before(packet.sendAt.Add(-packet.buildLead)) {
		return false
	}
	mayTestExit := !packet.hasProbe && c.maySuspectExit()
	packet.mayTestGuard = !packet.hasProbe && (!mayTestExit || !c.schedule.exits.IsPinned())
	packet.isAnnounced, packet.isExitTest = true, c.schedule.exits.BeginPacket(mayTestExit, c.random.Rand)
	c.markIfClosed(packet)
	return !packet.isExitTest && !packet.isClosed
}

// beginPreparation returns the next payload packet if its request is now due, and otherwise nil.
func (c *Connection) beginPreparation(now time.Time) *payloadPacket {
	if c.entries.current == nil {
		return nil
	}
	packet := c.planPayload(now)
	if packet.isPreparing || packet.isSkipped || now.Before(packet.sendAt.Add(-c.config.PrepareTime)) {
		return nil
	}
	// A late timer postpones the packet, real or cover, so that the wallet keeps most of its time.
	packet.sendAt, packet.isPreparing = gridtimer.Latest(packet.sendAt, now.Add(c.config.PrepareTime*3/4)), true
	c.scheduledTime.Add(int64(packet.gap))
	c.markIfClosed(packet)
	if packet.preparedAt = now; packet.isExitTest || packet.isClosed {
		return nil
	}
	return packet
}

// prepareRequest runs without c.mutex. If it finishes after packet has left as cover, the
// wallet treats the request like one that the network lost.
func (c *Connection) prepareRequest(packet *payloadPacket) {
	c.wallet.BuildRequest(packet.sendAt, func(number uint64, request []byte) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if isGuarded := number == c.schedule.guard.queryNumber; !isGuarded || !c.omitsQuery(packet) {
			packet.requestNumber, packet.request, packet.isGuarded = number, request, isGuarded
		}
		if packet != c.schedule.next {
			c.usage.LateRequests++
		}
		if packet.trace != nil {
			packet.trace.isRequestLate = true
		}
	})
}

// advanceSchedule sends what is due and returns the next deadline. There is a current session.
func (c *Connection) advanceSchedule(now time.Time) time.Time {
	state, parameters := &c.schedule, c.getParameters()
	c.expireReplies(now)
	packet := c.planPayload(now)
	c.advanceSkip(now, packet)
	if packet.isPreparing && !now.Before(packet.sendAt) {
		if state.last != nil {
			c.usage.LateFrames++
		}
		state.next, state.last, state.lastSlot, state.lastSendTime = nil, nil, packet.slot, now
		state.lastBoundaryAt, state.skipCount = packet.boundaryAt, 0
		state.nominalAt = state.nominalAt.Add(c.genesis.Parameters.BlockInterval + packet.slew)
		c.sendPayload(now, packet)
		packet = c.planPayload(now)
	}
	next := packet.sendAt
	switch buildAt := packet.sendAt.Add(-packet.buildLead); {
	case packet.isSkipped:
	case now.Before(buildAt) || !packet.isAnnounced:
		next = buildAt
	default:
		c.refreshEnvelope(packet)
		if !packet.isPreparing {
			next = packet.sendAt.Add(-c.config.PrepareTime)
		}
	}
	next = gridtimer.Earliest(next, c.advanceStream(now, &state.loopAt, parameters.PhoneLoopInterval, message.BodyLoop))
	next = gridtimer.Earliest(next, c.advanceStream(now, &state.dropAt, parameters.PhoneDropInterval, message.BodyDrop))
	return gridtimer.Earliest(next, c.advanceDirectory(now))
}

func (c *Connection) sendPayload(now time.Time, packet *payloadPacket) {
	c.refreshEnvelope(packet)
	built := packet.envelope
	if built == nil {
		return
	}
	deadline := now.Add(c.genesis.Parameters.BlockInterval / 2)
	trace := new(packetTrace)
	if c.isSlotted() {
		trace = c.startTrace(packet)
		c.schedule.lastSession, c.schedule.last = c.entries.current, packet
		// The entry accepts the packet until its first delay has passed. The phone uses the
		// mean, because a deadline that followed the drawn delay would reveal it.
		boundary := c.findBoundary(packet.slot, packet.boundaryAt).Add(-packet.cohort.GetOffset(c.genesis.Parameters.BlockInterval))
		deadline = gridtimer.Latest(boundary.Add(c.getParameters().MeanHopDelay), now)
	}
	for _, path := range built.paths {
		sent := outgoingOnion{path: path.Envelope, kind: message.UplinkPayload, isProbe: path == built.probe}
		if sent.isProbe {
			sent.body = path.encodeBody(nil, false)
		} else {
			sent.body = path.encodeBody(packet.request, packet.isGuarded)
			sent.requestNumber, sent.trace, sent.isExitTest = packet.requestNumber, trace, packet.isExitTest
			if packet.isGuarded && path.guardLayer != nil {
				sent.guardKey = new(path.guardLayer.GetReplyKey())
			}
			trace.mixes.Set(chain.ValidatorID(path.Route.Middle.Node))
			trace.mixes.Set(chain.ValidatorID(path.Route.Exit.Node))
			trace.wasCut = hasCutLink(built.inputs.cutLinks, built.inputs.entry, trace.mixes)
		}
		packet.frame = c.sendOnion(now, sent, deadline)
	}
	packet.envelope = nil
	if c.entries.current.recordPayload(now); c.entries.current.unacknowledgedCount > 1 {
		c.workingSince = time.Time{}
	}
	c.usage.PacketsSent++
}

// resendPayload repeats the last payload packet through a new entry, if the old one never
// acknowledged it and its boundary is still ahead.
func (c *Connection) resendPayload(now time.Time) {
	if last := c.schedule.last; last != nil && c.getReachableSlot(now) == last.slot {
		c.sendPayload(now, last)
	}
}

type outgoingOnion struct {
	path *onion.Envelope
	kind message.UplinkKind
	body []byte
	// requestNumber is the wallet's number of the packet, or 0 for cover.
	requestNumber       uint64
	isProbe, isExitTest bool
	guardKey            *onion.ReplyKey // nil unless body is a query for the guard
	trace               *packetTrace    // nil for a probe, loop or drop
}

// sendOnion sends one onion on the current session, awaits its reply, and returns its frame.
func (c *Connection) sendOnion(now time.Time, sent outgoingOnion, deadline time.Time) (frame []byte) {
	uplink, drawn := c.newUplink(sent.kind), sent.path.Route
	uplink.Tag, uplink.Slot, uplink.Instruction = c.replies.allocateTag(), drawn.Slot, drawn.GetEntryInstruction()
	uplink.Cohort, uplink.Packet = drawn.Cohort, sent.path.Seal(sent.body)
	if message.BodyKind(sent.body[0]) != message.BodyDrop {
		c.replies.awaited = append(c.replies.awaited, awaitedReply{
			tag: uplink.Tag, keys: sent.path.GetReplyKeys(), session: c.entries.current, sentAt: now, slot: uint64(drawn.Slot),
			requestNumber: sent.requestNumber, isProbe: sent.isProbe, trace: cmp.Or(sent.trace, new(packetTrace)),
			isExitTest: sent.isExitTest, guardKey: sent.guardKey, affectsExits: sent.kind == message.UplinkPayload,
		})
	}
	frame = uplink.Encode()
	if c.reachesNoEntry() && (c.entries.searchRound > promptRoundCount || c.isCongested(now)) {
		deadline = now // Retransmissions would take the budget of the next packets.
	}
	if drawn.IsBatched {
		boundary := deadline.Add(-c.getParameters().MeanHopDelay)
		c.recordSend(now, c.entries.current.SendWithinLead(now, frame, boundary, deadline))
	} else {
		c.sendFrame(now, frame, deadline)
	}
	return frame
}

func (c *Connection) newUplink(kind message.UplinkKind) message.Uplink {
	header := c.lightClient.Header()
	return message.Uplink{
		Kind: kind, Request: c.lightClient.GetRequest(), View: message.ComputeViewDigest(header), Height: uint8(header.Height),
		MissingHeaders: c.getMissingHeaders(),
	}
}

// recordArrival notes that the entry has acknowledged a frame.
func (c *Connection) recordArrival(source *session, event phonelink.Event) {
	if last := c.schedule.last; last != nil && &last.frame[0] == &event.Acknowledged[0] {
		c.schedule.last = nil
		if event.ArrivedAt.Add(last.cohort.GetOffset(c.genesis.Parameters.BlockInterval)).After(c.genesis.GetSlotStart(last.slot)) {
			c.usage.LateFrames++
		} else if !event.IsDelayed { // An overloaded entry must not scatter its phones.
			source.punctualSlot = last.slot
		}
	}
}

// advanceStream runs a Poisson stream of loop or drop packets. It is off if meanInterval is 0.
func (c *Connection) advanceStream(
	now time.Time,
	sendAt *time.Time,
	meanInterval time.Duration,
	kind message.BodyKind,
) time.Time {
	if meanInterval == 0 {
		*sendAt = time.Time{} // A roster change can end the stream.
	}
	if meanInterval == 0 || now.Before(*sendAt) {
		return *sendAt
	}
	if current := c.entries.current; !sendAt.IsZero() {
		inputs := c.getEnvelopeInputs(c.genesis.GetSlot(current.ToNetworkTime(now)))
		if path := c.buildPath(inputs, false, new(route.ExitSelector)); path != nil {
			sent := outgoingOnion{path: path, kind: message.UplinkImmediate, body: message.EncodeBody(kind, nil)}
			c.sendOnion(now, sent, now.Add(c.genesis.Parameters.BlockInterval/2))
			c.usage.PacketsSent++
		}
	}
	*sendAt = now.Add(c.random.DrawExponential(meanInterval))
	return *sendAt
}

// advanceDirectory requests the directory objects without which the phone cannot route or verify.
func (c *Connection) advanceDirectory(now time.Time) time.Time {
	state, request := &c.schedule, c.lightClient.GetRequest()
	if !request.Urgent {
		state.directoryAt, state.directoryRequestCount = time.Time{}, 0
		return time.Time{}
	}
	interval := c.genesis.Parameters.BlockInterval
	if state.directoryAt.IsZero() && state.directoryRequestCount >= maxPromptDirectoryRequests {
		state.directoryAt = now.Add(interval)
	}
	if !now.Before(state.directoryAt) {
		state.directoryAt = now.Add(interval)
		state.directoryRequestCount++
		c.sendFrame(now, c.newUplink(message.UplinkDirectory).Encode(), state.directoryAt)
	}
	return state.directoryAt
}
