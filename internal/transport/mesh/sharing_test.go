package mesh

import (
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/transport/egress"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// endlessListener returns connections that count and discard what is written.
type endlessListener struct {
	net.Listener
	writtenBytes *atomic.Int64
}

type countingConn struct {
	net.Conn
	writtenBytes *atomic.Int64
}

func (l endlessListener) Accept() (net.Conn, error) { return countingConn{nil, l.writtenBytes}, nil }

func (c countingConn) Write(data []byte) (int, error) {
	c.writtenBytes.Add(int64(len(data)))
	return len(data), nil
}

// Status responses and lookups use SendDatagram in ClassSync, and the office API uses PaceListener.
func TestOneSenderCannotTakeTheLowestClass(t *testing.T) {
	const step, stepCount, responseCount, streamSize = 5 * time.Millisecond, 400, 20, 500_000
	const phonePort = 3
	for name, flood := range map[string]func(n *testNetwork, stepIndex int){
		"control": func(*testNetwork, int) {},
		// Each gets a challenge of 56 B, 22 Mbit/s in all.
		"initiations": func(n *testNetwork, stepIndex int) {
			header := binary.BigEndian.AppendUint64(append(appendPrefix(nil, typeInitiation, 1), n.roster[1].LinkKey[:]...), 0)
			for index := range 250 {
				data := slices.Concat(header, makeMessage(stepIndex*250+index, noiseMessageSize))
				data = append(data, n.nodes[0].peersByID[1].computeMAC(data)...)
				n.nodes[0].HandleDatagrams([]udp.Datagram{{Address: n.roster[1].Address, Data: data}})
			}
		},
		"catch-up": func(n *testNetwork, _ int) { n.nodes[0].Send(1, egress.ClassSync, false, make([]byte, 20_000)) },
		"responses to one host": func(n *testNetwork, _ int) {
			for range 15 {
				datagram := udp.Datagram{Address: netip.MustParseAddrPort("192.0.2.3:9"), Data: make([]byte, 1232)}
				n.nodes[0].scheduler.SendDatagram(egress.ClassSync, datagram)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 2, 0, func(t *testing.T, n *testNetwork) {
				var sentCount, writtenBytes atomic.Int64
				n.nodes = append(n.nodes, nil) // The filter sees only the ports of nodes.
				n.setFilter(func(_, to int, _ []byte) bool {
					if to == phonePort-1 {
						sentCount.Add(1)
					}
					return false
				})
				scheduler := n.nodes[0].scheduler
				response := udp.Datagram{Address: netip.AddrPortFrom(netip.MustParseAddr("192.0.2.2"), phonePort), Data: []byte{1}}
				for stepIndex := range stepCount {
					flood(n, stepIndex)
					if stepIndex == stepCount/2 {
						conn, _ := scheduler.PaceListener(endlessListener{writtenBytes: &writtenBytes}).Accept()
						go func() { _, _ = conn.Write(make([]byte, streamSize)) }()
					}
					if stepIndex == stepCount-20 {
						for range responseCount {
							scheduler.SendDatagram(egress.ClassSync, response)
						}
					}
					advanceClock(step)
				}
				if sentCount.Load() != responseCount || writtenBytes.Load() != streamSize {
					t.Errorf("%d responses left in 0.1 s and %d B of a stream in 1 s, expected %d and %d",
						sentCount.Load(), writtenBytes.Load(), responseCount, streamSize)
				}
				advanceClock(time.Minute)
			})
		})
	}
}

// buildLossReport acknowledges only the messages that are near maxLossesPerFragment, which keeps the window open.
func buildLossReport(p *peer) *ackFrame {
	ack := &ackFrame{highest: p.nextCounter - 1}
	words := make([]uint64, ack.highest/64+1)
	for _, sent := range p.sent {
		if sent.message.lossCount >= (maxLossesPerFragment-1)*sent.message.fragmentCount {
			words[ack.highest/64-sent.counter/64] |= 1 << (sent.counter % 64)
		}
	}
	for _, word := range words {
		ack.words = binary.BigEndian.AppendUint64(ack.words, word)
	}
	return ack
}

// Chunks are queued round robin by peer, at 75% of the uplink.
func TestReportedLossesDoNotDelayTheCatchUpOfAnotherPeer(t *testing.T) {
	const peerCount, chunkSize, step, stepCount = 10, 18_750, 10 * time.Millisecond, 500
	for name, faultyCount := range map[string]int{"control": 0, "faulty": peerCount - 1} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1+peerCount, 0, func(t *testing.T, n *testNetwork) {
				sender := n.nodes[0]
				n.setFilter(func(_, to int, _ []byte) bool { return to < 2 || to >= 2+faultyCount })
				for stepIndex := range stepCount {
					sender.mutex.Lock()
					for index := range faultyCount {
						p := sender.peersByID[uint16(2+index)]
						sender.handleAck(sender.readClock(), p, buildLossReport(p))
					}
					sender.mutex.Unlock()
					sender.Send(uint16(1+stepIndex%peerCount), egress.ClassSync, true, make([]byte, chunkSize))
					advanceClock(step)
				}
				advanceClock(500 * time.Millisecond)
				if count := len(n.nodes[1].getReceived()); count != stepCount/peerCount {
					t.Errorf("the honest peer got %d chunks, expected %d", count, stepCount/peerCount)
				}
			})
		})
	}
}
