// Package mix is a validator's part of the mixnet: entry, middle and exit.
//
//	phone frame ── entry ──────────────────┐
//	                                       ├─ circuit.go: forward after the delay, and remember the way back
//	packet ─────── unwrap.go ─┬─ middle ───┘
//	                          └─ exit: hold until the slot's block is executed, then answer
//	                             └─ relay.go, guard.go: meanwhile pass cover and queries on to their guard exits
//	reply ──────── batcher: wait for the whole layer, then let the middle or the entry pass on a cohort's replies at once
//	               └─ provisional.go: meanwhile pass on what has arrived, if some mixes are late
//	               or, if it is not batched, pass it on after an exponential delay
//
// The Mixer dispatches to those roles, which share a core. Beside them, a prober and a loopMonitor send the validator's
// own packets, and a certifier collects suspicions.
//
// One goroutine does all of this. A delay counts from the packet's arrival, so time in the inbox is not
// added to it, and no packet leaves early. Requests and answers are opaque bytes.
package mix

import (
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
	"github.com/bilvana/mixledger/internal/mixnet/suspicion"
	"github.com/bilvana/mixledger/internal/transport/peerwatch"
)

const (
	maxInboxSize = 65536
	// unwrapWindow collects packets for the 8-lane unwrap. It is part of their delay.
	unwrapWindow = 4 * time.Millisecond
)

// Phone is a session with one phone. Equal values are the same phone.
type Phone interface {
	RTT() time.Duration
	// SendPeriodic gets a period of one slot for the slot's frame, and 0 for any other.
	SendPeriodic(frame []byte, lifetime, period time.Duration) error
}

// AnswerFunc returns, for each zero-padded request, nil or message.AnswerSize bytes.
type AnswerFunc func(requests [][]byte) [][]byte

// PendingRequest is a request that an exit or a guard is going to answer.
type PendingRequest struct {
	// Data is zero-padded, and must not be modified.
	Data []byte
	// ReadyAt is the end of the exit's delay. No message that the request causes may leave earlier.
	ReadyAt time.Time
	// IsRelayed is set at a guard.
	IsRelayed bool
}

// Config holds the dependencies of a Mixer. Only Answer and ReadTransition may block.
type Config struct {
	Genesis *chain.Genesis
	Clock   *peerwatch.Clock
	Scheme  chain.Scheme
	Signer  chain.Signer
	// SendAt sends a message to another validator at a local time.
	SendAt func(departure time.Time, to chain.ValidatorID, message []byte)
	// SendBundle sends a message for which the recipient waits. With hasParity, one lost datagram should cost no time.
	SendBundle func(to chain.ValidatorID, hasParity bool, message []byte)
	// Links, if not nil, shortens the wait for a silent mix and lengthens that for a distant one.
	Links Links
	// OnProbeVerdictChange, if not nil, follows a change of GetProbeVerdict.
	OnProbeVerdictChange func()
	// UsedSlots is the last result of GetUsedSlots in the previous process. OnUsedSlotsChange, if not nil, follows a change.
	UsedSlots         UsedSlots
	OnUsedSlotsChange func()
	// ListPhones returns the connected phones in an order that does not depend on their traffic.
	ListPhones func() []Phone
	// GetPhoneBacklog, if not nil, returns the bytes for phones that wait for the uplink.
	GetPhoneBacklog func() int
	// CountDelayedFrames, if not nil, returns the total of the frames from phones that waited in the socket.
	CountDelayedFrames func() uint64
	// GetDatagramCosts, if not nil, limits an entry's phones by its CPU time.
	GetDatagramCosts func() DatagramCosts
	// OnPartialShare, if not nil, precedes the frames after which phones may skip chain.MaxSkippedSlots.
	OnPartialShare func()
	// IsRelayingToExits, if not nil, reports whether the exits wait for shards from this validator.
	IsRelayingToExits func() bool
	// IsRelayingToQuorum, if not nil, reports whether the commit waits for shards from this validator.
	IsRelayingToQuorum func() bool
	// Answer uses the latest committed state, and only what is in memory, since all replies of a slot wait for it. Two
	// goroutines may call it at once.
	Answer AnswerFunc
	// Prepare, if not nil, gets each request at its arrival, and may start to load what Answer will need.
	Prepare func(PendingRequest)
	// IsFetching, if not nil, reports whether old blocks for a request that is not relayed are on their way from other validators.
	IsFetching func() bool
	// ReadTransition returns the encoded chain.Transition that leaves a roster epoch.
	ReadTransition func(epoch uint32) ([]byte, error)
	// SendsProbes is false only in tests that count packets.
	SendsProbes bool
	// DrawOnionLoss is nil outside test networks. It reports whether to discard one received onion.
	DrawOnionLoss func() bool
	// UplinkBitsPerSecond paces the frames to phones and bounds the packets per slot.
	UplinkBitsPerSecond int64
}

// ChainState is the Mixer's view of the latest block.
type ChainState struct {
	Proof     chain.BlockProof
	Directory *chain.Directory
	Self      chain.ValidatorID
	// Keys are tried in order. They are empty if the validator is not a member.
	Keys []onion.KeyPair
}

// Mixer processes one validator's packets. Its exported methods are safe for concurrent use.
type Mixer struct {
	*core
	entry   *entry
	middle  *middle
	exit    *exit
	guard   *guard
	batcher *batcher
	prober  *prober
	loops   *loopMonitor
	// certifiers is indexed by suspicion.Phase.
	certifiers [suspicion.PhaseCount]*certifier
}

// New returns a Mixer. Call SetChainState, then Run.
func New(config Config) *Mixer {
	shared := &core{
		config: config, timer: gridtimer.New(), startedAt: time.Now(), drops: make(map[string]uint64),
		random: route.NewSource(), slots: make(map[uint64]*slotState), usedSlots: config.UsedSlots,
	}
	m := &Mixer{core: shared}
	for phase := range suspicion.PhaseCount {
		m.certifiers[phase] = &certifier{core: shared, phase: phase, handleOwnMessage: m.HandleMessage}
	}
	m.loops = &loopMonitor{core: shared, pending: make(map[*pendingLoop]struct{})}
	m.prober = &prober{core: shared, loops: m.loops, hops: hopMonitor{core: shared}}
	m.batcher = &batcher{core: shared, prober: m.prober}
	m.entry = &entry{core: shared, batcher: m.batcher, phones: make(map[Phone]*phoneState)}
	m.middle = &middle{core: shared, batcher: m.batcher}
	m.exit = &exit{core: shared, prober: m.prober}
	m.guard = &guard{core: shared, dealer: route.NewSource()}
	return m
}

// Run processes packets until Stop is called.
func (m *Mixer) Run() { m.timer.Run(m.advance) }

// Stop makes Run return.
func (m *Mixer) Stop() { m.timer.Stop() }

func (m *Mixer) updateInputs(update func(*inputs)) {
	m.mutex.Lock()
	update(&m.latest)
	m.mutex.Unlock()
	now := time.Now()
	m.timer.Schedule(now, now)
}

// SetChainState announces a committed block. The Mixer retains state.
func (m *Mixer) SetChainState(state *ChainState) {
	limits := computeQuotas(state.Directory, m.config.UplinkBitsPerSecond)
	m.updateInputs(func(latest *inputs) {
		latest.advanceBeacon(new(state.Proof)) // A pointer into state would retain its keys.
		latest.state, m.quotas = state, limits
	})
}

// SetExecution announces a valid proposal before its votes. Exits answer from it at once, since a phone
// accepts an answer only with the block's certificate.
func (m *Mixer) SetExecution(header chain.Header, answer AnswerFunc) {
	m.updateInputs(func(latest *inputs) { latest.executed, latest.answerExecuted = header, answer })
}

// SetPrevotedSlot announces that a quorum has executed the block of slot, which this validator may still lack.
func (m *Mixer) SetPrevotedSlot(slot uint64) {
	m.updateInputs(func(latest *inputs) { latest.prevotedSlot = slot })
}

// SetSuspects names the members that are neither waited for nor probed.
func (m *Mixer) SetSuspects(suspects chain.Bitmap) {
	m.updateInputs(func(latest *inputs) { latest.suspects = suspects })
}

// HandleMessage takes ownership of a message from an authenticated validator.
func (m *Mixer) HandleMessage(from chain.ValidatorID, data []byte) {
	m.mutex.Lock()
	isWithinQuota := m.peerCounts[from].admit(data, m.quotas.byPeer[from])
	m.mutex.Unlock()
	if !isWithinQuota {
		m.countDrop(dropPeerQuota)
		return
	}
	content, err := message.DecodePeerMessage(data)
	if err != nil {
		m.countDrop(dropMalformed)
		return
	}
	switch content := content.(type) {
	case suspicion.Statement:
		go m.certifiers[content.Phase].collectStatement(from, content.Certificate)
	case suspicion.Request:
		go m.certifiers[content.Phase].sendStatement(from, content)
	case message.Proof:
		m.handleProof(from, &content.BlockProof)
	default:
		m.enqueue(arrival{at: time.Now(), from: from, content: content})
	}
}

// HandleFrame takes ownership of a frame from an admitted phone.
func (m *Mixer) HandleFrame(phone Phone, frame []byte) {
	uplink, err := message.DecodeUplink(frame)
	if err != nil {
		m.countDrop(dropMalformed)
		return
	}
	m.enqueue(arrival{at: time.Now(), phone: phone, content: uplink})
}

// advance does everything that is due and returns the next deadline.
func (m *Mixer) advance(now time.Time) time.Time {
	m.mutex.Lock()
	arrivals, previous := m.inbox, m.state
	m.inbox, m.inputs, m.limits = nil, m.latest, m.quotas
	m.mutex.Unlock()

	deadline := m.startSlot(now)
	m.markReplacedMembers()
	m.retainRoles(previous)
	m.applyLayerChange()
	m.exit.forwardProof(now, previous)
	m.dispatchArrivals(now, arrivals)
	m.entry.announceResumption(now)
	for _, step := range [...]func(time.Time) time.Time{
		m.exit.closeRelay, m.guard.advanceRounds, m.advanceExit, m.advanceBatches, m.entry.advanceDownlink, m.loops.advanceLoops, m.prober.advanceProbes,
	} {
		deadline = gridtimer.Earliest(deadline, step(now))
	}

	m.mutex.Lock()
	m.published = m.statistics
	m.mutex.Unlock()
	return deadline
}

// advanceExit returns the next deadline. Under the Poisson schedule, the beacon leaves when the slot settles.
func (m *Mixer) advanceExit(now time.Time) time.Time {
	hasJustSettled, deadline := m.exit.settleSlot(now)
	if hasJustSettled && !HoldsReplies(m.config.Genesis) {
		m.entry.sendSlotFrames(m.entry.beginSlotFrames(m.currentSlot), false)
	}
	return deadline
}

func (m *Mixer) advanceBatches(now time.Time) time.Time {
	switch {
	case !HoldsReplies(m.config.Genesis):
	case m.layer == chain.LayerEntry:
		return m.batcher.releaseDueBatches(now, m.entry)
	case m.layer == chain.LayerMiddle:
		return m.batcher.releaseDueBatches(now, m.middle)
	}
	return time.Time{}
}

func (m *Mixer) dispatchArrivals(now time.Time, arrivals []arrival) {
	var packets []*arrivedPacket
	for _, item := range m.applyOnionLoss(arrivals) {
		switch content := item.content.(type) {
		case message.Uplink:
			m.countDrop(m.entry.handleUplink(item.at, item.phone, content))
		case message.Packet:
			layer := content.GetLayer()
			packets = append(packets, &arrivedPacket{at: item.at, from: item.from, Layer: layer})
		case message.Replies:
			m.handleReplies(item.at, item.from, content)
		case message.ProvisionalReplies:
			m.entry.handleProvisionalReplies(item.from, content)
		case message.GuardRequests:
			m.countDrop(m.guard.handleRequests(now, item.from, content))
		case message.GuardAnswers:
			m.exit.handleGuardAnswers(item.from, content)
		case message.ReleaseRequest:
			m.middle.handleReleaseRequest(item.from, content)
		case message.Capacity:
			m.entry.recordCapacity(item.from, content)
		case message.Probe:
			m.countDrop(m.entry.relayProbe(item.at, item.from, content))
		case suspicion.Certificate:
			m.entry.announceSuspicion(&content)
		case sessionStart:
			m.entry.greetPhone(item.phone, content)
		}
	}
	m.unwrapPackets(now, packets)
}

func (m *Mixer) handleReplies(at time.Time, from chain.ValidatorID, replies message.Replies) {
	state, isBatched := m.slots[uint64(replies.Label.Slot)], replies.Label.IsBatched
	if state == nil {
		for range replies.Items {
			m.countDrop(dropLateReply)
		}
		return
	}
	for _, item := range replies.Items {
		key := circuitKey{from, item.CircuitID}
		switch upstream := state.circuits[key]; {
		case upstream == nil && isBatched && state.getBatch(replies.Label.Cohort).isReleased:
			m.countDrop(dropLateReply)
		case upstream == nil || upstream == answered || upstream.label.IsBatched != isBatched:
			m.countDrop(dropUnknownCircuit)
		case isBatched:
			upstream.reply = item.Data
			state.getBatch(upstream.label.Cohort).provisional.isOutdated = true
		default:
			state.circuits[key] = answered
			m.returnReply(at, upstream, item.Data)
		}
	}
	if isBatched {
		m.batcher.recordBundleMessage(at, state, from, replies)
	}
}

// returnReply passes on a reply that is not batched.
func (m *Mixer) returnReply(at time.Time, upstream *circuit, reply []byte) {
	switch {
	case upstream.loop != nil:
		m.loops.finishLoop(at, upstream.loop, reply)
	case upstream.probe != nil:
		upstream.probe.finish(reply)
	case upstream.phone != nil:
		m.entry.queueDelayedFrame(m.drawDeparture(at), upstream.phone.phone, message.Downlink{Reply: reply, Tag: upstream.tag}.Encode())
	default:
		upstream.key.Mask(reply)
		m.sendSingleReply(at, upstream, reply)
	}
}

// startSlot does the bookkeeping of a slot boundary once it has passed, and returns the next boundary.
func (m *Mixer) startSlot(now time.Time) time.Time {
	slot := m.config.Genesis.GetSlot(m.config.Clock.ToNetwork(now))
	if slot != m.currentSlot {
		if slot != m.currentSlot+1 || m.settledSlot > slot { // Start-up, a pause or a step of network time.
			m.settledSlot = max(slot, 1) - 1
		}
		m.currentSlot = slot
		m.getSlotState(slot)
		m.reportCapacity(now)
		isMixing := len(m.state.Keys) > 0 && m.config.Clock.IsSynchronized() && slot > m.getNewestSlot(m.startedAt.Add(m.getParameters().GetCohortSpan()))
		m.statistics.IsRepeatingSlots = isMixing && !m.claimSlot(m.state.Keys[0].Public, slot)
		// One slot beyond the window is kept, so that a small correction of the clock admits no replay.
		for known := range m.slots {
			if known+pastSlotCount+1 < slot || known > slot+2 {
				delete(m.slots, known)
			}
		}
		m.statistics.QueueDepth = len(m.exit.deliveries) + m.entry.departures.Len() + len(m.entry.paced)
		m.mutex.Lock()
		clear(m.peerCounts[:])
		m.mutex.Unlock()
	}
	return m.getSlotStart(slot + 1)
}
