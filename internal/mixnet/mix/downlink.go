package mix

import (
	"cmp"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

const (
	maxQueuedFrames = 200_000
	// frameOverhead is the bytes that the phone link, UDP and IP add to a frame.
	frameOverhead = 50
	// pacingPercent is the share of the uplink that frames to phones may take. Pacing them here keeps
	// them out of the egress queue, where the wait would trigger the phone link's retransmissions.
	pacingPercent = 88
	// minFrameGap bounds the frame rate on a fast uplink, where the CPU would otherwise be the queue.
	minFrameGap = 40 * time.Microsecond
	// rttStep groups phones by link speed. Slow links are served first, since they set the latency tail.
	rttStep = 250 * time.Millisecond
)

// dummyReply is indistinguishable from a reply once the phone link has encrypted it.
var dummyReply = make([]byte, message.ReplySize)

type queuedFrame struct {
	phone Phone
	frame []byte
}

// sendSlotFrames gives every connected phone the slot's frame: the beacon and, under the slotted schedule,
// the reply of its circuit or a dummy. Each redundant path has a further frame.
func (m *Mixer) sendSlotFrames(now time.Time, circuits []*circuit) {
	byPhone := make(map[*phoneState][]*circuit, len(circuits))
	for _, upstream := range circuits {
		if upstream.loop != nil {
			m.finishLoop(now, upstream.loop, upstream.reply)
		} else {
			byPhone[upstream.phone] = append(byPhone[upstream.phone], upstream)
		}
	}
	view := message.ComputeViewDigest(m.state.Proof.Header)
	for _, state := range m.listPhoneStates() {
		request := state.request
		downlink := message.Downlink{
			Proof: &m.state.Proof, IsCompact: state.view == view,
			Chunk: chain.SliceObject(request.Object, m.loadObject(request.Object), int(request.Offset), message.BeaconChunkSize),
		}
		if !HoldsReplies(m.config.Genesis) {
			m.queuePacedFrame(now, state.phone, downlink)
			continue
		}
		for path := range 1 + m.getParameters().RedundantPaths {
			downlink.Reply, downlink.Tag = dummyReply, 0
			if own := byPhone[state]; path < len(own) {
				if downlink.Tag = own[path].tag; own[path].reply != nil {
					downlink.Reply = own[path].reply
				} else {
					m.statistics.DummyReplies++
				}
			}
			m.statistics.ReplyFrames++
			m.queuePacedFrame(now, state.phone, downlink)
			downlink = message.Downlink{}
		}
	}
}

// listPhoneStates forgets the phones that have left, and returns the others in an order that depends only
// on their links.
func (m *Mixer) listPhoneStates() []*phoneState {
	phones := m.config.ListPhones()
	states, ranks := make([]*phoneState, len(phones)), make(map[*phoneState]time.Duration, len(phones))
	connected := make(map[Phone]*phoneState, len(phones))
	for index, phone := range phones {
		states[index] = m.getPhoneState(phone)
		connected[phone], ranks[states[index]] = states[index], phone.RTT()/rttStep
	}
	m.entry.phones = connected
	slices.SortStableFunc(states, func(a, b *phoneState) int { return cmp.Compare(ranks[b], ranks[a]) })
	return states
}

// advanceDownlink sends the frames that are due and returns the next deadline.
func (m *Mixer) advanceDownlink(now time.Time) time.Time {
	departures := &m.entry.departures
	for departures.Len() > 0 {
		if departure := m.startedAt.Add(departures.PeekKey()); departure.After(now) {
			return departure
		}
		_, queued := departures.Pop()
		if queued.phone.Send(queued.frame, m.config.Genesis.Parameters.BlockInterval*6/10) != nil {
			m.countDrop(dropDownlinkFull)
		}
	}
	return time.Time{}
}

func (m *Mixer) queuePacedFrame(earliest time.Time, phone Phone, downlink message.Downlink) {
	m.entry.pacedUntil = gridtimer.Latest(m.entry.pacedUntil, earliest)
	if frame := downlink.Encode(); m.queueFrame(m.entry.pacedUntil, phone, frame) {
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
