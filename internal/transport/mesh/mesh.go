// Package mesh carries messages between validators over UDP, mutually
// authenticated and encrypted. Messages are unordered, delivered at most once to
// a running process, and optionally retransmitted until they expire.
//
// The mesh has no goroutine, timer or socket of its own:
//
//	SendAt -> delay queue -> stream (one per peer and class)
//	Send   ----------------> stream -> pulled by the egress scheduler -> fragment, coalesce -> seal
//	HandleDatagrams -> open -> replay window -> acknowledge, reassemble -> Handler
//
// The protocol is specified in docs/protocol/mesh.md.
package mesh

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"sync"
	"time"

	"github.com/flynn/noise"

	"github.com/bilvana/mixledger/internal/base/deadlineheap"
	"github.com/bilvana/mixledger/internal/crypto/curve"
	"github.com/bilvana/mixledger/internal/transport/egress"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// Config holds the options of a Mesh.
type Config struct {
	PrivateKey [32]byte // X25519; the public key is this node's Peer.LinkKey
	NetworkID  [32]byte // handshakes succeed only between equal values
	Scheduler  *egress.Scheduler
	// Handler is called inside HandleDatagrams. It owns message, may call the
	// Mesh's methods, and must not block. linkKey has authenticated message.
	Handler func(from uint16, linkKey [32]byte, class egress.Class, message []byte)
	// SendFromOtherPort, if not nil, answers RequestPortProbe. It must not block or call the Mesh.
	SendFromOtherPort func(datagram udp.Datagram)
	// MaxDatagramSize is the largest UDP payload that path MTU discovery tries, from 1,200
	// to 65,507, or 0 for DefaultDatagramSize. Peers need not agree on it.
	MaxDatagramSize int
}

// Peer is one entry of the roster.
type Peer struct {
	ID      uint16
	Address netip.AddrPort
	LinkKey [32]byte
	// Alternatives holds the peer's other addresses, which are tried in turn while it does not answer.
	Alternatives []netip.AddrPort
}

// PeerState describes the link to one peer.
type PeerState struct {
	// Connected means that a session exists and that no reliable message has gone
	// without any acknowledgement for 3 s.
	Connected bool
	LastHeard time.Time     // the last fresh, authenticated datagram; zero if none
	RTT       time.Duration // smoothed, including the acknowledgement delay; 0 if unknown
	// AnsweredPingAt is the time of the latest call of Ping that the peer has acknowledged.
	AnsweredPingAt time.Time
	// DatagramSize is the largest UDP payload that is known to reach the peer.
	DatagramSize int
	// HighestCounter grows with each datagram that the peer sends, and ReceivedCount with each one that is accepted.
	// Both are reset when the peer restarts.
	HighestCounter, ReceivedCount uint64
	// Instance is a random value that changes when the peer restarts, or 0 without a session.
	Instance uint64
	// PortProbeSentAt is when the peer last said that it sent a port probe, and PortProbeArrivedAt when one arrived.
	PortProbeSentAt, PortProbeArrivedAt time.Time
	// IsPortTranslated reports that the last handshake came from another port than the roster's.
	IsPortTranslated bool
	// UnlistedHost is the source of the last initiation if the roster lacks that IP address. It may be that of a replay.
	UnlistedHost netip.Addr
}

// instant is a time as an offset from Mesh.origin.
type instant = time.Duration

const never instant = math.MaxInt64

// Mesh is one node's set of links. Its methods are safe for concurrent use.
type Mesh struct {
	config    Config
	staticKey noise.DHKey
	origin    time.Time

	mutex      sync.Mutex
	peers      []*peer
	deadlines  []instant // by index in peers; contiguous because every tick scans it
	peersByID  map[uint16]*peer
	peersByKey map[[32]byte]*peer
	sessions   map[uint32]*session // by local index

	delayed      deadlineheap.Heap[instant, delayedMessage]
	delayedBytes int
	// sendable holds, by the order of their next message, the streams that may
	// have a fragment to send.
	sendable   [egress.ClassCount]deadlineheap.Heap[int64, *stream]
	nextOrder  int64
	controls   [controlQueueCount]controlQueue
	sizeProbes []*peer
	handshakes []udp.Datagram // waiting for the scheduler

	budgets budgets

	nonce      [12]byte
	plaintext  []byte
	departures []time.Time
	statistics Statistics
	drops      [dropReasonCount]uint64
}

// New returns a Mesh with no peers and makes it the source of config.Scheduler.
func New(config Config) (*Mesh, error) {
	if config.Scheduler == nil || config.Handler == nil {
		return nil, errors.New("mesh: Config.Scheduler and Config.Handler must be set")
	}
	if config.MaxDatagramSize == 0 {
		config.MaxDatagramSize = DefaultDatagramSize
	}
	if config.MaxDatagramSize < minDatagramSize || config.MaxDatagramSize > udp.MaxDatagramSize {
		return nil, fmt.Errorf("mesh: MaxDatagramSize is %d, expected %d to %d",
			config.MaxDatagramSize, minDatagramSize, udp.MaxDatagramSize)
	}
	var publicKey [1][32]byte
	curve.X25519BaseBatch(publicKey[:], [][32]byte{config.PrivateKey})
	m := &Mesh{
		config:    config,
		staticKey: noise.DHKey{Private: config.PrivateKey[:], Public: publicKey[0][:]},
		origin:    time.Now(),
		sessions:  map[uint32]*session{},
		budgets:   newBudgets(),
	}
	config.Scheduler.SetSource(source{m})
	return m, nil
}

// Send queues message, of 1 to MaxMessageSize bytes, for a peer. It does not copy
// message, which must not be modified afterwards. Messages of one class leave in
// the order of the calls, except that a blocked peer does not block the others.
// ClassSync is round robin by peer.
// A message that cannot be queued, or that expires, is a counted drop.
func (m *Mesh) Send(to uint16, class egress.Class, reliable bool, message []byte) {
	if reliable {
		m.sendMessage(to, class, deliverReliably, message)
	} else {
		m.sendMessage(to, class, deliverOnce, message)
	}
}

// SendWithParity is a reliable Send that cuts message into equal fragments and adds their XOR, each in its
// own datagram, so that one loss costs no round trip. A message that fits one datagram is sent twice.
func (m *Mesh) SendWithParity(to uint16, class egress.Class, message []byte) {
	m.sendMessage(to, class, deliverWithParity, message)
}

func (m *Mesh) sendMessage(to uint16, class egress.Class, mode deliveryMode, message []byte) {
	now := time.Now()
	m.mutex.Lock()
	if p := m.findRecipient(to, class, message); p != nil {
		m.enqueueMessage(&p.streams[class], now.Sub(m.origin), mode, message)
	}
	m.mutex.Unlock()
	m.config.Scheduler.Schedule(now, now)
}

// SendAt is Send with ClassMix and reliable set, at departure and never earlier.
// Delayed messages leave in the order of their departure times, also under overload.
func (m *Mesh) SendAt(departure time.Time, to uint16, message []byte) {
	m.mutex.Lock()
	if p := m.findRecipient(to, egress.ClassMix, message); p != nil {
		m.delayMessage(p, departure.Sub(m.origin), message)
	}
	m.mutex.Unlock()
	m.config.Scheduler.Schedule(time.Now(), departure)
}

// findRecipient returns the peer with the ID to, or counts a drop and returns nil.
func (m *Mesh) findRecipient(to uint16, class egress.Class, message []byte) *peer {
	p := m.peersByID[to]
	switch {
	case len(message) == 0 || len(message) > MaxMessageSize || class >= egress.ClassCount:
		m.drops[dropInvalidMessage]++
		return nil
	case p == nil:
		m.drops[dropUnknownPeer]++
	}
	return p
}

// HandleDatagrams processes the mesh datagrams of batch and ignores the others.
// It does not retain or modify them.
func (m *Mesh) HandleDatagrams(batch []udp.Datagram) {
	now := time.Now()
	var buffer [4]delivery
	for _, datagram := range batch {
		if !IsMeshDatagram(datagram.Data) {
			continue
		}
		// The lock is released after each datagram, so that a long batch does not
		// delay a departure.
		m.mutex.Lock()
		deliveries := m.handleDatagram(now.Sub(m.origin), datagram, buffer[:0])
		m.mutex.Unlock()
		for _, delivery := range deliveries {
			m.config.Handler(delivery.from, delivery.linkKey, delivery.class, delivery.message)
		}
	}
	m.config.Scheduler.Schedule(now, source{m}.GetDeadline())
}

// GetPeerState returns the state of the link to a peer, which is zero for an unknown id.
func (m *Mesh) GetPeerState(id uint16) PeerState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	p := m.peersByID[id]
	if p == nil {
		return PeerState{}
	}
	state := PeerState{
		Connected: p.isConnected(m.readClock()), RTT: p.rtt.Mean, DatagramSize: p.datagramSize,
		AnsweredPingAt: p.answeredPingAt, PortProbeSentAt: p.portProbeSentAt, PortProbeArrivedAt: p.portProbeArrivedAt,
		HighestCounter: p.receivedCounters.Highest(), ReceivedCount: p.receivedCount,
		IsPortTranslated: p.translatedAddress.IsValid(), UnlistedHost: p.unlistedHost,
	}
	if p.current != nil {
		state.Instance = p.current.remoteInstance
	}
	if p.lastHeard != never {
		state.LastHeard = m.origin.Add(p.lastHeard)
	}
	return state
}

// IsSending reports whether messages of class wait for the uplink.
func (m *Mesh) IsSending(class egress.Class) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.sendable[class].Len() > 0
}

func (m *Mesh) readClock() instant { return time.Since(m.origin) }

// source is the egress.Source of a Mesh.
type source struct{ *Mesh }

func (m source) Advance(at time.Time) {
	now := at.Sub(m.origin)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.releaseDelayedMessages(now)
	for index, deadline := range m.deadlines {
		if deadline <= now {
			p := m.peers[index]
			m.expireMessages(now, p)
			m.retransmitOverdue(now, p)
			m.advanceProbe(now, p)
			m.advanceHandshake(now, p)
			m.updateDeadline(p)
		}
	}
}

func (m source) BuildDatagram(at time.Time, class egress.Class, buffer []byte) (egress.Outgoing, bool) {
	now := at.Sub(m.origin)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if class == egress.ClassMix {
		if datagram, ok := m.buildControl(now, controlBeforeMix, buffer); ok {
			return egress.Outgoing{Datagram: datagram}, true
		}
	}
	outgoing, ok := m.buildMessages(now, class, buffer)
	if !ok && class == egress.ClassVote {
		return m.buildProbe(now, buffer)
	}
	if ok || class != egress.ClassMix {
		return outgoing, ok
	}
	if datagram, ok := m.buildControl(now, controlAfterMix, buffer); ok {
		return egress.Outgoing{Datagram: datagram}, true
	}
	return m.popHandshake(buffer)
}

func (m source) GetDeadline() time.Time {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.handshakes) > 0 || len(m.sizeProbes) > 0 {
		return m.origin
	}
	for class := range m.sendable {
		if m.sendable[class].Len() > 0 {
			return m.origin
		}
	}
	earliest := min(m.peekControl(controlBeforeMix), m.peekControl(controlAfterMix))
	if m.delayed.Len() > 0 {
		earliest = min(earliest, m.delayed.PeekKey())
	}
	for _, deadline := range m.deadlines {
		earliest = min(earliest, deadline)
	}
	if earliest == never {
		return time.Time{}
	}
	return m.origin.Add(earliest)
}
