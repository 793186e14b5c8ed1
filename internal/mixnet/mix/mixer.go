// Package mix is a validator's part of the mixnet: entry, middle and exit.
//
//	phone frame ─┐                                   ┌─ forward: Config.SendAt, after the delay
//	             ├─ inbox ─ unwrap ─ replay filter ──┼─ deliver: exit.go; answered when the slot settles
//	mesh onion ──┘                                   └─ reply:   entry.go, or loops.go for the node's own
//
// A slot settles when its block commits or its deadline passes. One goroutine does all of this. A delay
// counts from the packet's arrival, so time in the inbox is not added to it, and no packet leaves early.
package mix

import (
	"errors"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
	"github.com/bilvana/mixledger/internal/mixnet/sphinx"
	"github.com/bilvana/mixledger/internal/transport/peerwatch"
)

const (
	maxInboxSize = 32768
	// maxOnionsPerPeer bounds one peer's packets per slot, and with them the replay filter.
	maxOnionsPerPeer = 20000
	// forwardingPercent is the share of a slot's uplink capacity that onions may take. They leave ahead of
	// votes, so without this bound a flood of them would stop the validator from voting.
	forwardingPercent = 70
	// onionWireSize is a packet with the headers of the mesh, UDP and IP.
	onionWireSize = sphinx.PacketSize + 68
	// batchWindow collects packets for the 8-lane unwrap. It is part of their delay.
	batchWindow = 4 * time.Millisecond
	// maxDelayFactor times the mean is the longest accepted delay; an honest one exceeds it with probability 1e-13.
	maxDelayFactor = 30
)

// Phone is a session with one phone.
type Phone interface {
	Mailbox() uint64
	RTT() time.Duration
	Send(frame []byte, lifetime time.Duration) error
}

// Config holds the dependencies of a Mixer. Only Answer and ReadTransition may block.
type Config struct {
	Genesis *chain.Genesis
	Clock   *peerwatch.Clock
	// SendAt sends an onion to another validator at a local time.
	SendAt func(departure time.Time, to chain.ValidatorID, packet []byte)
	// ListPhones returns the connected phones in an order that does not depend on their traffic.
	ListPhones func() []Phone
	// Answer returns, for each request, nil or message.AnswerSize bytes from the latest committed state.
	Answer func(requests []ledger.Request) [][]byte
	// ReadTransition returns the encoded chain.Transition that leaves a roster epoch.
	ReadTransition func(epoch uint32) ([]byte, error)
	// UplinkBitsPerSecond paces the frames to phones and bounds the onions per slot.
	UplinkBitsPerSecond int64
}

// ChainState is the Mixer's view of the latest block.
type ChainState struct {
	Proof     chain.BlockProof
	Directory *chain.Directory
	Self      chain.ValidatorID
	// PrivateKeys are tried in order. They are empty if the validator is not a member.
	PrivateKeys [][32]byte
}

// arrival is a packet in the inbox.
type arrival struct {
	at     time.Time // local; in the future for a hop from this node to itself
	packet *sphinx.Packet
	phone  Phone // nil for a packet from a validator
	uplink message.Uplink
}

// Mixer processes one validator's onions. Its exported methods are safe for concurrent use.
type Mixer struct {
	config    Config
	timer     *gridtimer.Timer
	startedAt time.Time // local

	mutex        sync.Mutex
	inbox        []arrival
	peerCounts   [chain.MaxValidators]uint16 // onions in this slot
	latest       *ChainState
	transactions []heldTransactions
	drops        map[string]uint64
	published    Statistics

	// The fields below belong to the goroutine of Run.
	state       *ChainState
	random      *route.Source
	replay      replayFilter
	currentSlot uint64
	settledSlot uint64
	sentCount   int // onions in this slot
	statistics  Statistics
	entry       entry
	deliveries  []delivery
	loops       loopMonitor
}

// New returns a Mixer. Call SetChainState, then Run.
func New(config Config) *Mixer {
	return &Mixer{
		config: config, timer: gridtimer.New(), startedAt: time.Now(), drops: make(map[string]uint64),
		random: route.NewSource(),
		replay: replayFilter{config.Genesis, make(map[uint64]map[[16]byte]struct{})},
		entry:  entry{phones: make(map[uint64]*phoneState)},
		loops:  loopMonitor{pending: make(map[uint32]pendingLoop)},
	}
}

// Run processes packets until Stop is called.
func (m *Mixer) Run() { m.timer.Run(m.advance) }

// Stop makes Run return.
func (m *Mixer) Stop() { m.timer.Stop() }

// SetChainState announces a committed block. The Mixer retains state.
func (m *Mixer) SetChainState(state *ChainState) {
	m.mutex.Lock()
	m.latest = state
	m.mutex.Unlock()
	now := time.Now()
	m.timer.Schedule(now, now)
}

// HandleOnion takes ownership of a packet from an authenticated validator.
func (m *Mixer) HandleOnion(from chain.ValidatorID, packet *sphinx.Packet) {
	m.mutex.Lock()
	withinQuota := m.peerCounts[from] < maxOnionsPerPeer
	if withinQuota {
		m.peerCounts[from]++
	}
	m.mutex.Unlock()
	if !withinQuota {
		m.countDrop(dropPeerQuota)
		return
	}
	m.enqueue(arrival{at: time.Now(), packet: packet})
}

// HandleFrame takes ownership of a frame from an admitted phone.
func (m *Mixer) HandleFrame(phone Phone, frame []byte) {
	uplink, err := message.DecodeUplink(frame)
	if err != nil {
		m.countDrop(dropMalformed)
		return
	}
	m.enqueue(arrival{at: time.Now(), packet: uplink.Packet, phone: phone, uplink: uplink})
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
		m.timer.Schedule(now, now.Add(batchWindow))
	case maxInboxSize:
		m.countDrop(dropInboxFull)
	}
}

// advance does everything that is due and returns the next deadline.
func (m *Mixer) advance(now time.Time) time.Time {
	m.mutex.Lock()
	arrivals := m.inbox
	m.inbox, m.state = nil, m.latest
	m.mutex.Unlock()

	m.startSlot(now)
	m.unwrapArrivals(now, arrivals)
	deadline := m.settleSlot(now)
	m.answerDeliveries()
	deadline = gridtimer.Earliest(deadline, m.advanceEntry(now))
	deadline = gridtimer.Earliest(deadline, m.advanceLoops(now))

	m.mutex.Lock()
	m.published = m.statistics
	m.mutex.Unlock()
	return deadline
}

// startSlot does the bookkeeping of a slot boundary, once it has passed.
func (m *Mixer) startSlot(now time.Time) {
	networkNow := m.config.Clock.ToNetwork(now)
	slot := m.config.Genesis.GetSlot(networkNow)
	if slot == m.currentSlot {
		return
	}
	if slot != m.currentSlot+1 || m.settledSlot > slot { // Start-up, a pause or a step of network time.
		m.settledSlot = max(slot, 1) - 1
	}
	m.currentSlot, m.sentCount = slot, 0
	m.replay.forgetExpired(networkNow)
	m.statistics.QueueDepth = len(m.deliveries) + m.entry.departures.Len()
	m.mutex.Lock()
	clear(m.peerCounts[:])
	m.mutex.Unlock()
}

// settleSlot settles the current slot if its block is committed or its deadline has passed, and returns
// when to check again. Both events are public, so the replies that they release reveal nothing.
func (m *Mixer) settleSlot(now time.Time) time.Time {
	genesis, clock := m.config.Genesis, m.config.Clock
	if m.settledSlot >= m.currentSlot {
		return clock.ToLocal(genesis.GetSlotStart(m.currentSlot + 1))
	}
	start := clock.ToLocal(genesis.GetSlotStart(m.currentSlot))
	deadline := start.Add(genesis.Parameters.AnswerDeadline)
	if m.state.Proof.Header.Slot == m.currentSlot {
		deadline = start.Add(genesis.Parameters.HandoffOffset)
	}
	if now.Before(deadline) {
		return deadline
	}
	m.settledSlot = m.currentSlot
	m.settleEntry(now)
	return clock.ToLocal(genesis.GetSlotStart(m.currentSlot + 1))
}

// unwrapArrivals tries each private key on the packets that the earlier keys did not authenticate.
func (m *Mixer) unwrapArrivals(now time.Time, arrivals []arrival) {
	pending := arrivals[:0]
	for _, item := range arrivals {
		if item.phone != nil {
			m.handleDirectoryRequest(now, item.phone, item.uplink.Request)
		}
		if item.packet != nil {
			pending = append(pending, item)
		}
	}
	reason := dropNotReady
	for index := 0; index < len(m.state.PrivateKeys) && len(pending) > 0 && m.config.Clock.IsSynchronized(); index++ {
		packets, results := make([]*sphinx.Packet, len(pending)), make([]sphinx.Result, len(pending))
		for position, item := range pending {
			packets[position] = item.packet
		}
		sphinx.UnwrapBatch(&m.state.PrivateKeys[index], packets, results)
		failed := pending[:0]
		for position, item := range pending {
			if result := &results[position]; errors.Is(result.Err, sphinx.ErrHeaderMAC) {
				failed = append(failed, item)
			} else if dropped := m.dispatch(now, item, result); dropped != "" {
				m.countDrop(dropped)
			}
		}
		pending, reason = failed, dropUnwrap
	}
	for range pending {
		m.countDrop(reason)
	}
}

// dispatch acts on an unwrapped packet, or returns the reason to drop it.
func (m *Mixer) dispatch(now time.Time, item arrival, result *sphinx.Result) dropReason {
	clock := m.config.Clock
	if result.Err != nil {
		return dropUnwrap
	}
	if reason := m.replay.admit(clock.ToNetwork(now), clock.ToNetwork(m.startedAt), uint64(result.Slot), result.ReplayTag); reason != "" {
		return reason
	}
	if !m.isValidDelay(result.Delay) || item.phone != nil && result.Command != sphinx.CommandForward {
		return dropRoute
	}
	ready := item.at.Add(result.Delay)
	switch {
	case item.uplink.Kind == message.UplinkPayload:
		return m.admitPayload(item, result)
	case result.Command == sphinx.CommandForward:
		return m.forward(ready, result.Next, item.packet)
	case result.Command == sphinx.CommandDeliver:
		return m.deliver(ready, result)
	case result.Address.Mailbox == loopMailbox:
		return m.finishLoop(item, result.Address.Tag)
	default:
		return m.acceptReply(ready, result, item.packet)
	}
}

func (m *Mixer) isValidDelay(delay time.Duration) bool {
	return delay <= maxDelayFactor*m.config.Genesis.Parameters.MeanHopDelay
}

func (m *Mixer) computeForwardingLimit() int {
	slotBytes := float64(m.config.UplinkBitsPerSecond) / 8 * m.config.Genesis.Parameters.BlockInterval.Seconds()
	return int(slotBytes * forwardingPercent / 100 / onionWireSize)
}

func (m *Mixer) forward(departure time.Time, next uint16, packet *sphinx.Packet) dropReason {
	switch id := chain.ValidatorID(next); {
	case !m.state.Directory.Roster.Has(id):
		return dropRoute
	case id == m.state.Self:
		m.enqueue(arrival{at: departure, packet: packet})
	case m.sentCount >= m.computeForwardingLimit():
		return dropUplinkQuota
	default:
		m.sentCount++
		m.statistics.Forwarded++
		m.config.SendAt(departure, id, packet[:])
	}
	return ""
}
