package netem

import (
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bilvana/mixledger/internal/base/deadlineheap"
	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// Pipeline, for each direction:
//
//	Send   -> uplink model   -> heap -> timer -> socket
//	socket -> downlink model -> heap -> timer -> receive
//
// The downlink model starts from the kernel's arrival timestamp, so a datagram
// is delivered on time if it is read within the link's delay. Sockets are
// therefore polled, and an arrival wakes no thread.

const (
	// maxReadsPerPoll keeps a flooded socket from starving the timer.
	maxReadsPerPoll = 512
	// maxPollRounds bounds the Poller calls of one tick in the same way.
	maxPollRounds = 64
)

// PhoneNetwork runs the links of many sockets with one timer and one poller.
// Uplinks and downlinks each have one goroutine, so a slow receive callback
// delays other receive callbacks but no departure.
type PhoneNetwork struct {
	origin time.Time
	up     delayLine
	down   delayLine

	mutex        sync.Mutex
	poller       *udp.Poller // nil after Close
	sockets      map[int32]*emulatedSocket
	nextToken    int32
	pollInterval time.Duration // the shortest delay of any link so far

	// queues is nil unless the network is that of Listen.
	queues atomic.Pointer[priorityQueues]

	// Used only by the downlink goroutine.
	receiver udp.Receiver
	tokens   []int32
	ready    []*emulatedSocket
}

// NewPhoneNetwork returns a network with no sockets.
func NewPhoneNetwork() (*PhoneNetwork, error) { return newNetwork(gridtimer.New) }

func newNetwork(newTimer func() *gridtimer.Timer) (*PhoneNetwork, error) {
	poller, err := udp.NewPoller()
	if err != nil {
		return nil, err
	}
	n := &PhoneNetwork{origin: time.Now(), poller: poller, sockets: map[int32]*emulatedSocket{}, pollInterval: time.Second}
	n.up.timer, n.down.timer = newTimer(), newTimer()
	n.up.timer.Start(n.advanceUplinks)
	n.down.timer.Start(n.advanceDownlinks)
	return n, nil
}

// Open opens a socket on address behind profile, with a phone's MTU and queue.
// A nil profile means no emulation, and observer may be nil. Data is valid only
// during the call to receive.
func (n *PhoneNetwork) Open(profile *Profile, address string, seed uint64, observer Observer, receive func(batch []Datagram)) (Conn, error) {
	if profile == nil {
		profile = &unlimitedProfile
	} else if profile.MTU != phoneMTU || profile.QueueDuration != phoneQueue {
		profile = profile.ForPhone()
	}
	socket, err := n.openSocket(profile, address, seed, observer, receive)
	if err != nil {
		return nil, err
	}
	return socket, nil
}

var unlimitedProfile = Profile{DownBitsPerSecond: 1e12, UpBitsPerSecond: 1e12, MTU: 1 << 17, QueueDuration: time.Millisecond}

func (n *PhoneNetwork) openSocket(profile *Profile, address string, seed uint64, observer Observer, receive func([]Datagram)) (*emulatedSocket, error) {
	if err := profile.validate(); err != nil {
		return nil, err
	}
	polled, err := udp.OpenPolled(address)
	if err != nil {
		return nil, err
	}
	socket := &emulatedSocket{PolledSocket: polled, network: n, observer: observer, receive: receive}
	socket.links = [2]Link{Up: NewLink(profile, Up, seed), Down: NewLink(profile, Down, seed)}
	if err := n.addSocket(socket, profile.Delay); err != nil {
		_ = polled.Close()
		return nil, fmt.Errorf("open emulated socket %s: %w", address, err)
	}
	return socket, nil
}

func (n *PhoneNetwork) addSocket(socket *emulatedSocket, delay time.Duration) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.poller == nil {
		return net.ErrClosed
	}
	socket.token = n.nextToken
	n.nextToken++
	if err := n.poller.Add(socket.PolledSocket, socket.token); err != nil {
		return err
	}
	n.sockets[socket.token] = socket
	n.pollInterval = min(n.pollInterval, delay)
	now := time.Now()
	n.down.timer.Schedule(now, now)
	return nil
}

func (n *PhoneNetwork) removeSocket(socket *emulatedSocket) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	delete(n.sockets, socket.token)
}

// Close closes every socket and stops the timers.
func (n *PhoneNetwork) Close() error {
	n.mutex.Lock()
	poller, sockets := n.poller, n.sockets
	n.poller, n.sockets = nil, nil
	n.mutex.Unlock()
	if poller == nil {
		return net.ErrClosed
	}
	n.up.timer.Stop()
	n.down.timer.Stop()
	for _, socket := range sockets {
		_ = socket.Close()
	}
	return poller.Close()
}

func (n *PhoneNetwork) advanceUplinks(now time.Time) time.Time {
	return n.up.releaseDue(n.origin, now, func(socket *emulatedSocket, batch []Datagram) {
		socket.PolledSocket.Send(batch)
	})
}

func (n *PhoneNetwork) advanceDownlinks(now time.Time) time.Time {
	pollInterval := n.readSockets()
	next := n.down.releaseDue(n.origin, now, func(socket *emulatedSocket, batch []Datagram) {
		socket.observe(now, Down, batch)
		socket.receive(batch)
	})
	if queues := n.queues.Load(); queues != nil && queues.readBacklog() {
		return now
	}
	return gridtimer.Earliest(next, now.Add(pollInterval))
}

// readSockets moves waiting datagrams to the downlinks and returns the time
// within which it must be called again.
func (n *PhoneNetwork) readSockets() (pollInterval time.Duration) {
	for round, hasMore := 0, true; hasMore && round < maxPollRounds; round++ {
		pollInterval, hasMore = n.findReadySockets()
		for _, socket := range n.ready {
			socket.readArrivals()
		}
		clear(n.ready)
	}
	return pollInterval
}

func (n *PhoneNetwork) findReadySockets() (pollInterval time.Duration, hasMore bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.tokens, n.ready = n.tokens[:0], n.ready[:0]
	if n.poller != nil {
		n.tokens, hasMore = n.poller.AppendReady(n.tokens)
	}
	for _, token := range n.tokens {
		if socket := n.sockets[token]; socket != nil {
			n.ready = append(n.ready, socket)
		}
	}
	return n.pollInterval, hasMore
}

// pooledBufferSize covers the MTU of every named profile.
const pooledBufferSize = 1536

var bufferPool = sync.Pool{New: func() any { return new([pooledBufferSize]byte) }}

type delayedDatagram struct {
	socket *emulatedSocket
	Datagram
}

// delayLine holds the datagrams in transit in one direction. Each link's queue
// and delay bound its share.
type delayLine struct {
	timer *gridtimer.Timer

	mutex   sync.Mutex // also guards the sockets' links and counters for this direction
	pending deadlineheap.Heap[time.Duration, delayedDatagram]

	batch []Datagram // used only by releaseDue
	due   []delayedDatagram
}

// pushCopy stores a copy of datagram. The caller holds the mutex.
func (l *delayLine) pushCopy(delivery time.Duration, socket *emulatedSocket, datagram Datagram) {
	var buffer []byte
	if len(datagram.Data) <= pooledBufferSize {
		buffer = bufferPool.Get().(*[pooledBufferSize]byte)[:0]
	}
	datagram.Data = append(buffer, datagram.Data...)
	l.pending.Push(delivery, delayedDatagram{socket, datagram})
}

// releaseDue passes each run of due datagrams of one open socket to deliver,
// and returns when the next datagram is due.
func (l *delayLine) releaseDue(origin, now time.Time, deliver func(*emulatedSocket, []Datagram)) (next time.Time) {
	l.due = l.due[:0]
	l.mutex.Lock()
	for elapsed := now.Sub(origin); l.pending.Len() > 0 && l.pending.PeekKey() <= elapsed; {
		_, delayed := l.pending.Pop()
		l.due = append(l.due, delayed)
	}
	if l.pending.Len() > 0 {
		next = origin.Add(l.pending.PeekKey())
	}
	l.mutex.Unlock()

	for i, delayed := range l.due {
		l.batch = append(l.batch, delayed.Datagram)
		if i+1 < len(l.due) && l.due[i+1].socket == delayed.socket {
			continue
		}
		if !delayed.socket.closed.Load() {
			deliver(delayed.socket, l.batch)
		}
		clear(l.batch)
		l.batch = l.batch[:0]
	}
	for _, delayed := range l.due {
		if cap(delayed.Data) == pooledBufferSize {
			bufferPool.Put((*[pooledBufferSize]byte)(delayed.Data[:pooledBufferSize]))
		}
	}
	clear(l.due)
	return next
}
