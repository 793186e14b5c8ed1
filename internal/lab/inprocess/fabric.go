package inprocess

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bilvana/mixledger/internal/base/pipelistener"
	"github.com/bilvana/mixledger/internal/lab/process"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

const (
	linkDelay       = 10 * time.Millisecond
	socketQueueSize = 4096
)

// fabric is a lossless in-memory network with a fixed delay.
type fabric struct {
	mutex                         sync.Mutex
	sockets                       map[netip.AddrPort]*socket
	listeners                     map[string]*pipelistener.Listener
	isolated, partitioned, closed map[netip.AddrPort]bool
	cost                          DatagramCost
	traffic                       Traffic
}

// Traffic counts what all sockets have sent.
type Traffic struct{ DatagramCount, ByteCount, OverflowCount int }

func (f *fabric) getCost() DatagramCost {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.cost
}

type arrival struct {
	at time.Time
	udp.Datagram
}

type socket struct {
	fabric  *fabric
	address netip.AddrPort
	// urgent and other are the queues of udp.ListenPrioritized.
	urgent, other chan arrival
	// otherLimit is the argument of LimitQueue. urgentUntil is when the core will have received the current urgent datagram.
	otherLimit   atomic.Int64
	urgentUntil  atomic.Pointer[time.Time]
	receiveMutex sync.Mutex
	ctx          context.Context
	cancel       context.CancelFunc
	cpu          cpu
}

func (f *fabric) listenUDP(address string, receive func([]udp.Datagram)) (udp.Conn, error) {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	s := &socket{fabric: f, address: parsed, ctx: ctx, cancel: cancel}
	s.urgent, s.other = make(chan arrival, socketQueueSize), make(chan arrival, socketQueueSize)
	s.LimitQueue(socketQueueSize)
	s.urgentUntil.Store(new(time.Time))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.sockets[parsed] = s
	go s.deliverArrivals(ctx, s.urgent, receive)
	go s.deliverArrivals(ctx, s.other, receive)
	return s, nil
}

func (s *socket) deliverArrivals(ctx context.Context, queue chan arrival, receive func([]udp.Datagram)) {
	for {
		select {
		case <-ctx.Done():
			return
		case next := <-queue:
			batch := []udp.Datagram{next.Datagram}
			process.SleepUntil(ctx, next.at)
			for queue == s.other && time.Now().Before(*s.urgentUntil.Load()) && ctx.Err() == nil {
				process.SleepUntil(ctx, s.urgentUntil.Load().Add(time.Nanosecond))
			}
			receivedAt := s.cpu.addBatch(s.fabric.getCost(), batch)
			if queue == s.urgent {
				s.urgentUntil.Store(&receivedAt)
			}
			if process.SleepUntil(ctx, receivedAt) {
				batch[0].ArrivedAt = next.at
				s.receiveMutex.Lock()
				receive(batch)
				s.receiveMutex.Unlock()
			}
		}
	}
}

func (s *socket) Send(batch []udp.Datagram) {
	process.SleepUntil(s.ctx, s.cpu.addBatch(s.fabric.getCost(), batch))
	s.fabric.deliver(s.address, batch)
}

func (f *fabric) deliver(from netip.AddrPort, batch []udp.Datagram) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, datagram := range batch {
		f.traffic.DatagramCount++
		f.traffic.ByteCount += len(datagram.Data)
		if recipient := f.sockets[datagram.Address]; recipient != nil && f.isOpen(from, datagram.Address) {
			queue, limit := recipient.other, int(recipient.otherLimit.Load())
			if udp.IsUrgent(datagram.Data) {
				queue, limit = recipient.urgent, socketQueueSize
			}
			if len(queue) < limit {
				queue <- arrival{time.Now().Add(linkDelay), udp.Datagram{Address: from, Data: slices.Clone(datagram.Data)}}
			} else {
				f.traffic.OverflowCount++
			}
		}
	}
}

// isOpen tells validators from other senders by their common host. The caller holds the mutex.
func (f *fabric) isOpen(from, to netip.AddrPort) bool {
	if from.Addr() == to.Addr() && f.partitioned[from] != f.partitioned[to] || from.Addr() != to.Addr() && f.closed[to] {
		return false
	}
	return !f.isolated[from] && !f.isolated[to]
}

func (f *fabric) sendFromOtherPort(datagram udp.Datagram) {
	f.deliver(netip.AddrPort{}, []udp.Datagram{datagram})
}

// LimitQueue implements udp.QueueLimiter.
func (s *socket) LimitQueue(datagramCount int) {
	s.otherLimit.Store(int64(min(datagramCount, socketQueueSize)))
}

func (s *socket) Close() error {
	s.cancel()
	return nil
}

func (s *socket) LocalAddress() netip.AddrPort { return s.address }

// phoneSocket implements client.Socket.
type phoneSocket struct{ udp.Conn }

// Send has no DatagramCost, because it must not block.
func (s phoneSocket) Send(to netip.AddrPort, data []byte) {
	s.Conn.(*socket).fabric.deliver(s.LocalAddress(), []udp.Datagram{{Address: to, Data: data}})
}

func (f *fabric) listenTCP(address string) (net.Listener, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.listeners[address] = pipelistener.New()
	return f.listeners[address], nil
}

func (f *fabric) dialTCP(ctx context.Context, _, address string) (net.Conn, error) {
	f.mutex.Lock()
	listener := f.listeners[address]
	f.mutex.Unlock()
	if listener == nil {
		return nil, fmt.Errorf("nothing listens on %s", address)
	}
	return listener.Dial(ctx)
}
