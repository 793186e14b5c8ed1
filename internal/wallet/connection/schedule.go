package connection

import (
	"math/rand/v2"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
	"github.com/bilvana/mixledger/internal/mixnet/suspicion"
)

const (
	// maxRouteDraws bounds the retries after drawing a mix whose published key is unusable.
	maxRouteDraws = 8
	// maxPromptDirectoryRequests keeps a long download within the entry's rate limit.
	maxPromptDirectoryRequests = 6
	// replyTimeoutSlots covers the slowest reply under either schedule.
	replyTimeoutSlots = 2
)

// schedule is the state of the sending streams. Each payload packet passes three fixed
// times: its envelope is built, the wallet prepares its request, and it is sent with
// whatever is ready by then.
type schedule struct {
	minLead   time.Duration
	extension route.LeadExtension
	next      *payloadPacket
	// last is the latest payload packet of the slotted schedule, until the entry acknowledges it.
	last         *payloadPacket
	lastSlot     uint64
	lastSendTime time.Time
	// lastSession carried the latest payload packet, until its slot's frame arrives.
	lastSession *session

	loopAt, dropAt time.Time
	// suspicion is the latest verified certificate of failed mixes, or nil.
	suspicion *suspicion.Certificate

	directoryAt           time.Time
	directoryRequestCount int
}

type payloadPacket struct {
	// slot is the boundary that the packet precedes. It is unused under the Poisson schedule.
	slot   uint64
	sendAt time.Time
	// buildLead is how long before sendAt the envelope is built. It is random, which
	// spreads the public-key work of clients that share a machine.
	buildLead   time.Duration
	envelope    *envelope
	isAnnounced bool
	// isPreparing fixes slot and sendAt. The wallet then sets requestNumber and request.
	isPreparing   bool
	requestNumber uint64
	request       []byte
	// frame is that of the first path.
	frame []byte
}

// envelope is a packet without its body, and the inputs that would invalidate it by changing.
type envelope struct {
	// paths holds one onion per independent route.
	paths  []*onion.Envelope
	inputs envelopeInputs
}

type envelopeInputs struct {
	session     *session
	slot        uint64
	viewVersion uint32
	suspects    chain.Bitmap
}

// getParameters returns the parameters of the latest verified roster.
func (c *Connection) getParameters() *chain.Parameters {
	return c.lightClient.GetView().Roster.Parameters
}

func (c *Connection) isSlotted() bool { return c.genesis.Parameters.Schedule == chain.ScheduleSlotted }

// drawMinLead returns the phone's floor on the lead. Slower links set the latency tail, so a
// fast link can afford to tolerate a short stall of either host, and the spread keeps an
// entry's phones from arriving at once. See journal/phone-lead-time.md.
func drawMinLead(random *rand.Rand, interval time.Duration) time.Duration {
	return interval*62/1000 + time.Duration(random.Int64N(int64(interval*12/1000)))
}

// getLead returns how long before the slot boundary the payload packet is sent. An entry
// accepts it from half a slot before the boundary.
func (c *Connection) getLead() time.Duration {
	lead := c.entries.current.ComputeLead()
	if c.schedule.extension.IsActive(c.schedule.lastSlot) {
		lead += c.entries.current.Timeout()
	}
	return min(max(lead, c.schedule.minLead), c.genesis.Parameters.BlockInterval*45/100)
}

// getReachableSlot returns the first boundary that a frame sent at sendTime can precede.
func (c *Connection) getReachableSlot(sendTime time.Time) uint64 {
	current := c.entries.current
	return c.genesis.GetSlot(current.ToNetworkTime(sendTime).Add(current.RTT()*2/3)) + 1
}

// drawBuildLead leaves Wallet.StageRequest a tenth of a slot or more.
func (c *Connection) drawBuildLead() time.Duration {
	interval := c.genesis.Parameters.BlockInterval
	return c.config.PrepareTime + interval/10 + time.Duration(c.random.Int64N(int64(interval/10)))
}

// planPayload returns the next payload packet with its time brought up to date. There is a current session.
func (c *Connection) planPayload(now time.Time) *payloadPacket {
	state, interval := &c.schedule, c.genesis.Parameters.BlockInterval
	if state.next == nil {
		state.next = &payloadPacket{buildLead: c.drawBuildLead()}
		if !c.isSlotted() {
			state.next.sendAt = now.Add(c.random.DrawExponential(interval))
		}
	}
	packet := state.next
	if packet.isPreparing || !c.isSlotted() {
		return packet
	}
	// The floor holds the rate when the entry's clock jumps.
	floor := state.lastSendTime.Add(interval / 2)
	// A phone that wakes late still sends the planned slot's packet, which keeps its rate constant.
	if packet.slot == 0 || packet.slot != c.getReachableSlot(now.Add(-interval/4)) {
		if packet.slot = c.getReachableSlot(gridtimer.Latest(now, floor)); packet.slot == state.lastSlot {
			packet.slot++
		}
	}
	packet.sendAt = gridtimer.Latest(c.entries.current.ToLocalTime(c.genesis.GetSlotStart(packet.slot)).Add(-c.getLead()), floor)
	return packet
}

// beginAnnouncement reports whether Wallet.StageRequest is now due for the next payload packet.
func (c *Connection) beginAnnouncement(now time.Time) bool {
	if c.entries.current == nil {
		return false
	}
	packet := c.planPayload(now)
	if packet.isAnnounced || now.Before(packet.sendAt.Add(-packet.buildLead)) {
		return false
	}
	packet.isAnnounced = true
	return true
}

// beginPreparation returns the next payload packet if its request is now due, and otherwise nil.
func (c *Connection) beginPreparation(now time.Time) *payloadPacket {
	if c.entries.current == nil {
		return nil
	}
	packet := c.planPayload(now)
	if packet.isPreparing || now.Before(packet.sendAt.Add(-c.config.PrepareTime)) {
		return nil
	}
	// A late timer postpones the packet, real or cover, so that the wallet keeps most of its time.
	packet.sendAt, packet.isPreparing = gridtimer.Latest(packet.sendAt, now.Add(c.config.PrepareTime*3/4)), true
	return packet
}

// prepareRequest runs without c.mutex. If it finishes after packet has left as cover, the
// wallet treats the request like one that the network lost.
func (c *Connection) prepareRequest(packet *payloadPacket) {
	c.wallet.BuildRequest(packet.sendAt, func(number uint64, request []byte) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		packet.requestNumber, packet.request = number, request
		if packet != c.schedule.next {
			c.usage.LateRequests++
		}
	})
}

// advanceSchedule sends what is due and returns the next deadline. There is a current session.
func (c *Connection) advanceSchedule(now time.Time) time.Time {
	state, parameters := &c.schedule, c.getParameters()
	c.replies.expireReplies(now, c.entries.current)
	packet := c.planPayload(now)
	if packet.isPreparing && !now.Before(packet.sendAt) {
		if state.last != nil {
			c.usage.LateFrames++
		}
		state.next, state.last, state.lastSlot, state.lastSendTime = nil, nil, packet.slot, now
		c.sendPayload(now, packet)
		packet = c.planPayload(now)
	}
	next := packet.sendAt
	if buildAt := packet.sendAt.Add(-packet.buildLead); now.Before(buildAt) || !packet.isAnnounced {
		next = buildAt
	} else if c.refreshEnvelope(packet); !packet.isPreparing {
		next = packet.sendAt.Add(-c.config.PrepareTime)
	}
	next = gridtimer.Earliest(next, c.advanceStream(now, &state.loopAt, parameters.PhoneLoopInterval, message.BodyLoop))
	next = gridtimer.Earliest(next, c.advanceStream(now, &state.dropAt, parameters.PhoneDropInterval, message.BodyDrop))
	return gridtimer.Earliest(next, c.advanceDirectory(now))
}

// refreshEnvelope builds the packet's envelope, or rebuilds it for a new entry, slot or directory.
func (c *Connection) refreshEnvelope(packet *payloadPacket) {
	slot := packet.slot
	if !c.isSlotted() {
		slot = c.genesis.GetSlot(c.entries.current.ToNetworkTime(packet.sendAt))
	}
	if inputs := c.getEnvelopeInputs(slot); packet.envelope == nil || packet.envelope.inputs != inputs {
		packet.envelope = c.buildEnvelope(inputs, c.isSlotted(), 1+c.getParameters().RedundantPaths)
	}
}

func (c *Connection) getEnvelopeInputs(slot uint64) envelopeInputs {
	inputs := envelopeInputs{session: c.entries.current, slot: slot, viewVersion: c.entries.viewVersion}
	if certificate := c.schedule.suspicion; certificate != nil && certificate.AppliesTo(slot) {
		inputs.suspects = certificate.Suspects
	}
	return inputs
}

// handleSuspicion adopts the first valid certificate of a slot.
func (c *Connection) handleSuspicion(certificate *suspicion.Certificate) error {
	if known := c.schedule.suspicion; known != nil && known.Slot == certificate.Slot {
		return nil
	}
	err := c.config.Network.suspicions.Verify(c.lightClient.GetView().Roster, *certificate)
	if err == nil {
		c.schedule.suspicion = certificate
	}
	return err
}

// buildEnvelope returns nil if no route can be built.
func (c *Connection) buildEnvelope(inputs envelopeInputs, isBatched bool, pathCount int) *envelope {
	view, built := c.lightClient.GetView(), &envelope{inputs: inputs}
	view.Live = view.Live.Subtract(inputs.suspects)
	for range maxRouteDraws * pathCount {
		drawn := c.random.DrawRoute(&view, onion.Label{Slot: uint32(inputs.slot), IsBatched: isBatched})
		if path, err := onion.NewEnvelope(drawn, c.random); err == nil {
			built.paths = append(built.paths, path)
		}
		if len(built.paths) == pathCount {
			return built
		}
	}
	c.usage.Drops++
	return nil
}

func (c *Connection) sendPayload(now time.Time, packet *payloadPacket) {
	if c.refreshEnvelope(packet); packet.envelope == nil {
		return
	}
	kind, deadline := message.BodyCover, now.Add(c.genesis.Parameters.BlockInterval/2)
	if packet.request != nil {
		kind = message.BodyRequest
	}
	if c.isSlotted() {
		c.schedule.lastSession = c.entries.current
		c.schedule.last, deadline = packet, c.entries.current.ToLocalTime(c.genesis.GetSlotStart(packet.slot))
		// The entry accepts the packet until its first delay has passed. The phone uses the
		// mean, because a deadline that followed the drawn delay would reveal it.
		deadline = gridtimer.Latest(deadline.Add(c.getParameters().MeanHopDelay), now)
	}
	packet.frame = c.sendOnions(now, message.UplinkPayload, packet.envelope, message.EncodeBody(kind, packet.request), packet.requestNumber, deadline)
	packet.envelope = nil
}

// resendPayload repeats the last payload packet through a new entry, if the old one never
// acknowledged it and its boundary is still ahead.
func (c *Connection) resendPayload(now time.Time) {
	if last := c.schedule.last; last != nil && c.getReachableSlot(now) == last.slot {
		c.sendPayload(now, last)
	}
}

// sendOnions sends body on each path of sent, awaits the replies, and returns the first frame.
func (c *Connection) sendOnions(now time.Time, kind message.UplinkKind, sent *envelope, body []byte, requestNumber uint64, deadline time.Time) (firstFrame []byte) {
	for _, path := range sent.paths {
		uplink := c.newUplink(kind)
		uplink.Slot, uplink.Instruction, uplink.Packet = path.Route.Slot, path.Route.GetEntryInstruction(), path.Seal(body)
		if uplink.Tag = c.replies.allocateTag(); message.BodyKind(body[0]) != message.BodyDrop {
			c.replies.awaited = append(c.replies.awaited, awaitedReply{
				tag: uplink.Tag, keys: path.GetReplyKeys(), session: sent.inputs.session, requestNumber: requestNumber,
				expiry: now.Add(replyTimeoutSlots * c.genesis.Parameters.BlockInterval),
			})
		}
		frame := uplink.Encode()
		if !path.Route.IsBatched {
			c.sendFrame(now, frame, deadline)
		} else {
			c.recordSend(now, c.entries.current.SendWithinLead(frame, deadline))
		}
		if firstFrame == nil {
			firstFrame = frame
		}
	}
	c.usage.PacketsSent++
	return firstFrame
}

func (c *Connection) newUplink(kind message.UplinkKind) message.Uplink {
	return message.Uplink{Kind: kind, Request: c.lightClient.GetRequest(), View: message.ComputeViewDigest(c.lightClient.Header())}
}

// recordArrival notes that the entry received frame at network time arrivedAt.
func (c *Connection) recordArrival(frame []byte, arrivedAt time.Time) {
	if last := c.schedule.last; last != nil && &last.frame[0] == &frame[0] {
		c.schedule.last = nil
		if arrivedAt.After(c.genesis.GetSlotStart(last.slot)) {
			c.usage.LateFrames++
		}
	}
}

// advanceStream runs a Poisson stream of loop or drop packets. It is off if meanInterval is 0.
func (c *Connection) advanceStream(now time.Time, sendAt *time.Time, meanInterval time.Duration, kind message.BodyKind) time.Time {
	if meanInterval == 0 || now.Before(*sendAt) {
		return *sendAt
	}
	if current := c.entries.current; !sendAt.IsZero() {
		if built := c.buildEnvelope(c.getEnvelopeInputs(c.genesis.GetSlot(current.ToNetworkTime(now))), false, 1); built != nil {
			c.sendOnions(now, message.UplinkImmediate, built, message.EncodeBody(kind, nil), 0, now.Add(c.genesis.Parameters.BlockInterval/2))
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
