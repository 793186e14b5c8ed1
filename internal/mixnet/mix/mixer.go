// Package mix is a validator's part of the mixnet: entry, middle and exit.
//
//	phone frame ── entry.go ──────────────┐
//	                                      ├─ circuit.go: forward after the delay, and remember the way back
//	packet ─────── unwrap.go ─┬─ outer ───┘
//	                          └─ inner ───── exit.go: hold until the slot's block is executed, then answer
//	reply ──────── circuit.go ─┬─ batched ── batch.go: wait for the whole layer, then pass all on at once
//	                           └─ single ─── pass on after an exponential delay
//	probe ──────── probe.go: a validator's own payload packet; droppers.go: name the next hops that lose them
//
// One goroutine does all of this. A delay counts from the packet's arrival, so time in the inbox is not
// added to it, and no packet leaves early. Requests and answers are opaque bytes.
package mix

import (
	"sync"
	"sync/atomic"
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

// Config holds the dependencies of a Mixer. Only Answer and ReadTransition may block.
type Config struct {
	Genesis *chain.Genesis
	Clock   *peerwatch.Clock
	Scheme  chain.Scheme
	Signer  chain.Signer
	// SendAt sends a message to another validator at a local time.
	SendAt func(departure time.Time, to chain.ValidatorID, message []byte)
	// SendBundle sends a message for which the recipient waits, so that one lost datagram should cost no time.
	SendBundle func(to chain.ValidatorID, message []byte)
	// Links, if not nil, shortens the wait for a silent mix and lengthens that for a distant one.
	Links Links
	// OnSelfTestChange, if not nil, follows a change of IsLosingProbes.
	OnSelfTestChange func()
	// UsedSlots is the last result of GetUsedSlots in the previous process. OnUsedSlotsChange, if not nil, follows a change.
	UsedSlots         UsedSlots
	OnUsedSlotsChange func()
	// ListPhones returns the connected phones in an order that does not depend on their traffic.
	ListPhones func() []Phone
	// GetPhoneBacklog, if not nil, returns the bytes for phones that wait for the uplink.
	GetPhoneBacklog func() int
	// CountDelayedFrames, if not nil, returns the total of the frames from phones that waited in the socket.
	CountDelayedFrames func() uint64
	// IsRelayingToExits, if not nil, reports whether the exits wait for shards from this validator.
	IsRelayingToExits func() bool
	// Answer uses the latest committed state.
	Answer AnswerFunc
	// IsFetching, if not nil, reports whether old blocks for some answer are on their way from other validators.
	IsFetching func() bool
	// ReadTransition returns the encoded chain.Transition that leaves a roster epoch.
	ReadTransition func(epoch uint32) ([]byte, error)
	// SendsProbes is false only in tests that count packets.
	SendsProbes bool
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

// inputs is what other goroutines tell the Mixer.
type inputs struct {
	state *ChainState
	// previousProof is that of the block before state's, or has height 0.
	previousProof chain.BlockProof
	// executed is the header of the latest valid proposal, and answerExecuted uses the state after it.
	executed       chain.Header
	answerExecuted AnswerFunc
	suspects       chain.Bitmap
}

// arrival is a frame or a message in the inbox.
type arrival struct {
	at      time.Time // local; in the future for a hop from this node to itself
	from    chain.ValidatorID
	phone   Phone // nil for a message from a validator
	content any   // a decoded frame or message; a suspicion.Certificate is complete
}

// Mixer processes one validator's packets. Its exported methods are safe for concurrent use.
type Mixer struct {
	config    Config
	timer     *gridtimer.Timer
	startedAt time.Time // local
	drainTime atomic.Int64

	certifier certifier

	mutex          sync.Mutex
	inbox          []arrival
	latest         inputs
	quotas         *quotas
	peerCounts     [chain.MaxValidators]messageCounts // in this slot
	requests       []heldRequest
	drops          map[string]uint64
	published      Statistics
	isLosingProbes bool
	spread         spreadController
	usedSlots      UsedSlots // Only the goroutine of Run assigns it.

	// The fields below belong to the goroutine of Run.
	inputs
	limits *quotas
	random *route.Source
	slots  map[uint64]*slotState
	// knownRoster and this mix's layer in it are those of the last call of advance.
	knownRoster *chain.Roster
	layer       int
	// lastBatchSize is the number of replies in the last released batch.
	lastBatchSize  int
	currentSlot    uint64
	statistics     Statistics
	entry          entry
	exit           exit
	loops          loopMonitor
	prober         prober
	bundleRecords  chain.ValidatorTable[bundleRecord]
	concentrations chain.ValidatorTable[concentration]
}

// New returns a Mixer. Call SetChainState, then Run.
func New(config Config) *Mixer {
	return &Mixer{
		config: config, timer: gridtimer.New(), startedAt: time.Now(), drops: make(map[string]uint64),
		random: route.NewSource(), slots: make(map[uint64]*slotState),
		usedSlots: config.UsedSlots,
		entry:     entry{phones: make(map[Phone]*phoneState)},
		loops:     loopMonitor{pending: make(map[*pendingLoop]struct{})},
	}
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
		if latest.state != nil && latest.state.Proof.Header.Height < state.Proof.Header.Height {
			latest.previousProof = latest.state.Proof
		}
		latest.state, m.quotas = state, limits
	})
}

// SetExecution announces a valid proposal before its votes. Exits answer from it at once, since a phone
// accepts an answer only with the block's certificate.
func (m *Mixer) SetExecution(header chain.Header, answer AnswerFunc) {
	m.updateInputs(func(latest *inputs) { latest.executed, latest.answerExecuted = header, answer })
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
	case suspicion.Certificate:
		go m.collectStatement(from, content)
	case suspicion.Request:
		go m.sendStatement(from, content)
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

func (m *Mixer) enqueue(item arrival) {
	m.mutex.Lock()
	size := len(m.inbox)
	if size < maxInboxSize {
		m.inbox = append(m.inbox, item)
	}
	m.mutex.Unlock()
	switch size {
	case 0:
		now := time.Now()
		m.timer.Schedule(now, now.Add(unwrapWindow))
	case maxInboxSize:
		m.countDrop(dropInboxFull)
	}
}

// advance does everything that is due and returns the next deadline.
func (m *Mixer) advance(now time.Time) time.Time {
	m.mutex.Lock()
	arrivals := m.inbox
	m.inbox, m.inputs, m.limits = nil, m.latest, m.quotas
	m.mutex.Unlock()

	deadline := m.startSlot(now)
	m.applyLayerChange()
	m.markReplacedMembers()
	m.dispatchArrivals(now, arrivals)
	m.announceResumption(now)
	for _, step := range [...]func(time.Time) time.Time{
		m.advanceExit, m.advanceBatches, m.advanceDownlink, m.advanceLoops, m.advanceProbes,
	} {
		deadline = gridtimer.Earliest(deadline, step(now))
	}

	m.mutex.Lock()
	m.published = m.statistics
	m.mutex.Unlock()
	return deadline
}

func (m *Mixer) dispatchArrivals(now time.Time, arrivals []arrival) {
	var packets []*arrivedPacket
	for _, item := range arrivals {
		switch content := item.content.(type) {
		case message.Uplink:
			m.countDrop(m.handleUplink(item.at, item.phone, content))
		case message.Packet:
			layer := content.GetLayer()
			packets = append(packets, &arrivedPacket{at: item.at, from: item.from, Layer: layer})
		case message.Replies:
			m.handleReplies(item.at, item.from, content)
		case message.ReleaseRequest:
			m.handleReleaseRequest(item.from, content)
		case message.Probe:
			m.countDrop(m.relayProbe(item.at, item.from, content))
		case suspicion.Certificate:
			m.announceSuspicion(&content)
		}
	}
	m.unwrapPackets(now, packets)
}

func (m *Mixer) getRoster() *chain.Roster         { return m.state.Directory.Roster }
func (m *Mixer) getParameters() *chain.Parameters { return m.getRoster().Parameters }

// listMixes returns the live members that phones may route through, also if a certificate names this mix's suspects.
func (m *Mixer) listMixes() chain.Bitmap {
	roster, live := m.getRoster(), m.state.Directory.Live
	return roster.SelectMixes(live).Union(roster.SelectMixes(live.Subtract(m.suspects)))
}

// getLayer returns the layer of member id, or 0 if there is none.
func (m *Mixer) getLayer(id chain.ValidatorID) int {
	if !m.getRoster().Has(id) {
		return 0
	}
	return int(m.getRoster().Members[id].Layer)
}

// getSlotStart returns a local time.
func (m *Mixer) getSlotStart(slot uint64) time.Time {
	return m.config.Clock.ToLocal(m.config.Genesis.GetSlotStart(slot))
}
