package mesh

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/crypto/curve"
	"github.com/bilvana/mixledger/internal/lab/netem"
	"github.com/bilvana/mixledger/internal/transport/egress"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// testNetwork connects meshes in memory through emulated links, on the clock of
// a synctest bubble.
type testNetwork struct {
	t       *testing.T
	origin  time.Time
	profile *netem.Profile
	roster  []Peer

	mutex sync.Mutex
	nodes []*testNode
	// filter sees every datagram that is sent, and returns false to drop it.
	filter func(from, to int, data []byte) bool
	// natAddresses holds, by node, the only address that a NAT without a port forward sends from and receives at.
	natAddresses map[int]netip.AddrPort
}

type receivedMessage struct {
	from  uint16
	class egress.Class
	data  []byte
	time  time.Time
}

// testNode is a node and its udp.Conn. The network's mutex guards its fields.
type testNode struct {
	*Mesh
	network   *testNetwork
	id        int
	scheduler *egress.Scheduler
	up, down  netem.Link
	// Each direction delivers in order, which timers with equal deadlines do not.
	upQueue, downQueue chan timedAction
	stopped            chan struct{}
	received           []receivedMessage
	queueDropCount     int
}

type timedAction struct {
	time time.Time
	run  func()
}

func makePrivateKey(id int) [32]byte { return [32]byte{1: byte(id), 2: byte(id >> 8), 3: 1} }

func makePeer(id int) Peer {
	var publicKey [1][32]byte
	curve.X25519BaseBatch(publicKey[:], [][32]byte{makePrivateKey(id)})
	return Peer{ID: uint16(id), Address: netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(id+1)), LinkKey: publicKey[0]}
}

func makeMessage(seed, size int) []byte {
	message := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(message)
	return message
}

// runNetwork runs test with nodeCount nodes that have connected over home links with lossRate.
func runNetwork(t *testing.T, nodeCount int, lossRate float64, test func(*testing.T, *testNetwork)) {
	synctest.Test(t, func(t *testing.T) {
		profile, err := netem.LookupProfile("home")
		if err != nil {
			t.Fatal(err)
		}
		profile.LossRate = lossRate
		n := &testNetwork{t: t, origin: time.Now(), profile: profile, nodes: make([]*testNode, nodeCount)}
		for id := range nodeCount {
			n.roster = append(n.roster, makePeer(id))
		}
		for id := range nodeCount {
			n.startNode(id, nil)
			defer n.stopNode(id)
		}
		advanceClock(30 * time.Second)
		test(t, n)
	})
}

// advanceClock moves the bubble's clock and waits until all goroutines are idle.
func advanceClock(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

// startNode starts or restarts a node, with options changed by configure.
func (n *testNetwork) startNode(id int, configure func(*Config, *egress.Config)) *testNode {
	n.stopNode(id)
	node := &testNode{
		network: n, id: id, stopped: make(chan struct{}),
		up: netem.NewLink(n.profile, netem.Up, uint64(id)), down: netem.NewLink(n.profile, netem.Down, uint64(id)),
		upQueue: make(chan timedAction, 8192), downQueue: make(chan timedAction, 8192),
	}
	config := Config{PrivateKey: makePrivateKey(id), Handler: node.recordMessage}
	egressConfig := egress.Config{UplinkBitsPerSecond: n.profile.UpBitsPerSecond}
	if configure != nil {
		configure(&config, &egressConfig)
	}
	node.scheduler = egress.New(egressConfig)
	config.Scheduler = node.scheduler
	var err error
	if node.Mesh, err = New(config); err != nil {
		n.t.Fatal(err)
	}
	n.mutex.Lock()
	n.nodes[id] = node
	n.mutex.Unlock()
	go node.runActions(node.upQueue)
	go node.runActions(node.downQueue)
	node.scheduler.Start(testConn{node})
	node.SetPeers(n.roster)
	return node
}

func (n *testNetwork) stopNode(id int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if node := n.nodes[id]; node != nil {
		node.scheduler.Close()
		close(node.stopped)
		n.nodes[id] = nil
	}
}

func (n *testNetwork) setFilter(filter func(from, to int, data []byte) bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.filter = filter
}

// captureDatagrams returns a copy of all that is sent while action runs and for duration after.
func (n *testNetwork) captureDatagrams(from int, duration time.Duration, action func()) (captured []udp.Datagram) {
	n.setFilter(func(sender, _ int, data []byte) bool {
		if sender == from {
			captured = append(captured, udp.Datagram{Address: n.roster[from].Address, Data: bytes.Clone(data)})
		}
		return true
	})
	action()
	advanceClock(duration)
	n.setFilter(nil)
	return captured
}

func (node *testNode) runActions(queue chan timedAction) {
	for {
		select {
		case action := <-queue:
			select {
			case <-time.After(gridtimer.ClampDelay(time.Until(action.time))):
				action.run()
			case <-node.stopped:
				return
			}
		case <-node.stopped:
			return
		}
	}
}

func (node *testNode) recordMessage(from uint16, _ [32]byte, class egress.Class, message []byte) {
	node.network.mutex.Lock()
	defer node.network.mutex.Unlock()
	node.received = append(node.received, receivedMessage{from, class, message, time.Now()})
}

func (node *testNode) getReceived() []receivedMessage {
	node.network.mutex.Lock()
	defer node.network.mutex.Unlock()
	return slices.Clone(node.received)
}

func (node *testNode) getDropCount(reason dropReason) uint64 {
	return node.GetStatistics().Drops[dropNames[reason]]
}

// crossLink runs deliver when datagram has crossed link. The caller holds the network's mutex.
func (node *testNode) crossLink(link *netem.Link, queue chan timedAction, datagram udp.Datagram, deliver func()) {
	switch delivery, outcome := link.Transmit(time.Since(node.network.origin), datagram.WireSize()); outcome {
	case netem.Delivered:
		queue <- timedAction{node.network.origin.Add(delivery), deliver}
	case netem.QueueFull:
		node.queueDropCount++
	}
}

// findRecipient returns the node that receives at address, or -1. The caller holds the network's mutex.
func (n *testNetwork) findRecipient(address netip.AddrPort) int {
	for id, natAddress := range n.natAddresses {
		if natAddress == address {
			return id
		}
	}
	if id := int(address.Port()) - 1; id < len(n.nodes) && !n.natAddresses[id].IsValid() {
		return id
	}
	return -1
}

type testConn struct{ *testNode }

func (c testConn) Close() error                 { return nil }
func (c testConn) LocalAddress() netip.AddrPort { return c.network.roster[c.id].Address }

func (c testConn) Send(batch []udp.Datagram) {
	n := c.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, datagram := range batch {
		to := n.findRecipient(datagram.Address)
		if to < 0 || (n.filter != nil && !n.filter(c.id, to, datagram.Data)) {
			continue
		}
		datagram = udp.Datagram{Address: cmp.Or(n.natAddresses[c.id], c.LocalAddress()), Data: bytes.Clone(datagram.Data)}
		c.crossLink(&c.up, c.upQueue, datagram, func() {
			n.mutex.Lock()
			defer n.mutex.Unlock()
			if target := n.nodes[to]; target != nil {
				target.crossLink(&target.down, target.downQueue, datagram, func() {
					target.HandleDatagrams([]udp.Datagram{datagram})
				})
			}
		})
	}
}
