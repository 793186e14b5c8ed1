package mix

import (
	"cmp"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/deadlineheap"
	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/sphinx"
)

const (
	maxQueuedFrames = 200_000
	// frameOverhead is the bytes that the phone link, UDP and IP add to a frame.
	frameOverhead = 64
	// pacingPercent is the share of the uplink that frames to phones may take. Pacing them here keeps
	// them out of the egress queue, where the wait would trigger the phone link's retransmissions.
	pacingPercent = 80
	// minFrameGap bounds the frame rate on a fast uplink, where the CPU would otherwise be the queue.
	minFrameGap = 60 * time.Microsecond
	// beaconDelay lets a vote collector finish broadcasting its certificate.
	beaconDelay = 100 * time.Millisecond
	// rttStep groups phones by link speed. Slow links are served first, since they set the latency tail.
	rttStep = 250 * time.Millisecond
)

// dummyReply is indistinguishable from a reply once the phone link has encrypted it.
var dummyReply = message.EncodeReply(message.DummyTag, make([]byte, sphinx.PayloadSize))

// phoneState is what an entry keeps about one mailbox.
type phoneState struct {
	phone        Phone
	request      chain.DirectoryRequest // from its last frame
	payloadSlot  uint64                 // of its last payload packet
	payloadCount int                    // packets for payloadSlot
	reply        []byte                 // the frame for replySlot
	replySlot    uint64
}

type queuedFrame struct {
	phone Phone
	frame []byte
}

// entry is the state of the entry role.
type entry struct {
	phones     map[uint64]*phoneState
	departures deadlineheap.Heap[time.Duration, queuedFrame] // by time since Mixer.startedAt
	pacedUntil time.Time
	// replyTick is when the reply frames of tickSlot leave; it is zero once they have left.
	replyTick time.Time
	tickSlot  uint64
	objectID  chain.ObjectID // of object, the directory object that was requested last
	object    []byte
}

func (m *Mixer) getPhoneState(phone Phone) *phoneState {
	state := m.entry.phones[phone.Mailbox()]
	if state == nil {
		state = &phoneState{}
		m.entry.phones[phone.Mailbox()] = state
	}
	state.phone = phone
	return state
}

func (m *Mixer) admitPayload(item arrival, result *sphinx.Result) dropReason {
	genesis, clock, slot := m.config.Genesis, m.config.Clock, uint64(result.Slot)
	m.statistics.PayloadFrames++
	departure, inTime := GetEntryDeparture(genesis, slot, clock.ToNetwork(item.at), result.Delay)
	if !inTime {
		return dropLateFrame
	}
	state := m.getPhoneState(item.phone)
	if state.payloadSlot != slot {
		state.payloadSlot, state.payloadCount = slot, 0
	}
	if state.payloadCount++; HoldsReplies(genesis) && state.payloadCount > 1+genesis.Parameters.RedundantPaths {
		return dropSecondPayload
	}
	return m.forward(clock.ToLocal(departure), result.Next, item.packet)
}

func (m *Mixer) acceptReply(ready time.Time, result *sphinx.Result, packet *sphinx.Packet) dropReason {
	state, slot := m.entry.phones[result.Address.Mailbox], uint64(result.Slot)
	if state == nil {
		return dropUnknownMailbox
	}
	frame := message.EncodeReply(result.Address.Tag, packet.Payload())
	if result.Address.Immediate || !HoldsReplies(m.config.Genesis) {
		m.queueFrame(ready, state.phone, frame)
		return ""
	}
	if slot <= m.settledSlot && (slot != m.entry.tickSlot || m.entry.replyTick.IsZero()) {
		return dropLateReply
	}
	state.reply, state.replySlot = frame, slot
	return ""
}

// settleEntry sends every phone the beacon, and sets the tick of the slot's reply frames.
func (m *Mixer) settleEntry(now time.Time) {
	beacons := make(map[chain.DirectoryRequest][]byte)
	connected := make(map[uint64]*phoneState, len(m.entry.phones))
	for _, state := range m.listPhoneStates() {
		connected[state.phone.Mailbox()] = state
		if beacons[state.request] == nil {
			request := state.request
			chunk := chain.SliceObject(request.Object, m.loadObject(request.Object), int(request.Offset), message.BeaconChunkSize)
			beacons[request] = message.EncodeBeacon(m.state.Proof, chunk)
		}
		m.queuePacedFrame(now.Add(beaconDelay), state.phone, beacons[state.request])
	}
	m.entry.phones = connected
	if HoldsReplies(m.config.Genesis) {
		m.entry.tickSlot, m.entry.replyTick = m.settledSlot, now.Add(m.config.Genesis.Parameters.ReplyDrain)
	}
}

// listPhoneStates returns the connected phones in an order that depends only on their links.
func (m *Mixer) listPhoneStates() []*phoneState {
	var states []*phoneState
	ranks := make(map[*phoneState]time.Duration)
	for _, phone := range m.config.ListPhones() {
		state := m.getPhoneState(phone)
		states, ranks[state] = append(states, state), phone.RTT()/rttStep
	}
	slices.SortStableFunc(states, func(a, b *phoneState) int { return cmp.Compare(ranks[b], ranks[a]) })
	return states
}

// advanceEntry sends the frames that are due and returns the next deadline.
func (m *Mixer) advanceEntry(now time.Time) time.Time {
	state := &m.entry
	if !state.replyTick.IsZero() && !now.Before(state.replyTick) {
		state.replyTick = time.Time{}
		m.queueReplyFrames(now)
	}
	for state.departures.Len() > 0 {
		if departure := m.startedAt.Add(state.departures.PeekKey()); departure.After(now) {
			return gridtimer.Earliest(departure, state.replyTick)
		}
		_, queued := state.departures.Pop()
		if queued.phone.Send(queued.frame, m.config.Genesis.Parameters.BlockInterval*6/10) != nil {
			m.countDrop(dropDownlinkFull)
		}
	}
	return state.replyTick
}

// queueReplyFrames gives every connected phone exactly one reply frame.
func (m *Mixer) queueReplyFrames(now time.Time) {
	for _, state := range m.listPhoneStates() {
		frame := dummyReply
		if state.reply != nil && state.replySlot == m.entry.tickSlot {
			frame, state.reply = state.reply, nil
		} else if state.payloadSlot == m.entry.tickSlot {
			m.statistics.DummyReplies++
		}
		m.statistics.ReplyFrames++
		m.queuePacedFrame(now, state.phone, frame)
	}
}

func (m *Mixer) queuePacedFrame(earliest time.Time, phone Phone, frame []byte) {
	if m.entry.pacedUntil.Before(earliest) {
		m.entry.pacedUntil = earliest
	}
	if m.queueFrame(m.entry.pacedUntil, phone, frame) {
		bits := time.Duration(len(frame)+frameOverhead) * 8
		rate := time.Duration(m.config.UplinkBitsPerSecond * pacingPercent / 100)
		m.entry.pacedUntil = m.entry.pacedUntil.Add(max(bits*time.Second/rate, minFrameGap))
	}
}

func (m *Mixer) queueFrame(departure time.Time, phone Phone, frame []byte) (queued bool) {
	if m.entry.departures.Len() >= maxQueuedFrames {
		m.countDrop(dropDownlinkFull)
		return false
	}
	m.entry.departures.Push(departure.Sub(m.startedAt), queuedFrame{phone, frame})
	return true
}

// handleDirectoryRequest notes what the phone's next beacon should carry. A phone that cannot route gets
// the object at once, from whatever uplink capacity the current slot leaves.
func (m *Mixer) handleDirectoryRequest(now time.Time, phone Phone, request chain.DirectoryRequest) {
	m.getPhoneState(phone).request = request
	if !request.Urgent || m.entry.pacedUntil.Sub(now) > m.config.Genesis.Parameters.BlockInterval/20 {
		return
	}
	object := m.loadObject(request.Object)
	for index := range message.DirectoryFrameCount {
		offset := int(request.Offset) + index*message.DirectoryChunkSize
		if chunk := chain.SliceObject(request.Object, object, offset, message.DirectoryChunkSize); len(chunk.Data) > 0 {
			m.queuePacedFrame(now, phone, message.EncodeDirectory(chunk))
		}
	}
}

// loadObject returns the encoding of a directory object, or nil if this validator does not have it.
func (m *Mixer) loadObject(id chain.ObjectID) []byte {
	if id == m.entry.objectID {
		return m.entry.object
	}
	var object []byte
	switch directory := m.state.Directory; {
	case id.Kind == chain.ObjectMixKeys && id.Epoch == directory.Active.Epoch:
		object = directory.Active.Append(nil)
	case id.Kind == chain.ObjectMixKeys && id.Epoch == directory.Next.Epoch:
		object = directory.Next.Append(nil)
	case id.Kind == chain.ObjectTransition && id.Epoch < directory.Roster.Epoch:
		object, _ = m.config.ReadTransition(id.Epoch) // After an error the phone repeats its request.
	}
	if object != nil {
		m.entry.objectID, m.entry.object = id, object
	}
	return object
}

// BuildWelcome returns the beacon that accompanies a handshake.
func BuildWelcome(proof chain.BlockProof) []byte {
	return message.EncodeBeacon(proof, chain.DirectoryChunk{})
}
