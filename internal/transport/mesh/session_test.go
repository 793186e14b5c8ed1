package mesh

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/transport/egress"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// requireExchange fails unless nodes 0 and 1 can reach each other with unreliable messages.
func requireExchange(t *testing.T, n *testNetwork) {
	t.Helper()
	for from, node := range n.nodes[:2] {
		peerNode := n.nodes[1-from]
		countBefore := len(peerNode.getReceived())
		node.Send(uint16(1-from), egress.ClassVote, false, []byte("probe"))
		advanceClock(100 * time.Millisecond)
		if count := len(peerNode.getReceived()) - countBefore; count != 1 || !node.GetPeerState(uint16(1-from)).Connected {
			t.Fatalf("node %d: %d probes arrived, expected 1; state %+v", from, count, node.GetPeerState(uint16(1-from)))
		}
	}
}

func TestIdleLinksSendNothing(t *testing.T) {
	runNetwork(t, 3, 0, func(t *testing.T, n *testNetwork) {
		if captured := n.captureDatagrams(0, 30*time.Minute, func() {}); len(captured) != 0 {
			t.Errorf("%d datagrams on idle links, expected none", len(captured))
		}
		if state := n.nodes[0].GetPeerState(1); !state.Connected || state.RTT < 100*time.Millisecond || state.RTT > 170*time.Millisecond {
			t.Errorf("state is %+v, expected a connection with an RTT of 100 to 170 ms", state)
		}
	})
}

func TestLinkRecoversWhenEitherEndRestarts(t *testing.T) {
	runNetwork(t, 2, 0, func(t *testing.T, n *testNetwork) {
		for _, id := range []int{0, 1, 1, 0} {
			requireExchange(t, n)
			n.startNode(id, nil)
			advanceClock(connectSpread + 400*time.Millisecond) // the challenge, the response and the confirmation
		}
		requireExchange(t, n)
	})
}

func TestPartlyAcknowledgedMessageReachesRestartedPeer(t *testing.T) {
	runNetwork(t, 2, 0, func(t *testing.T, n *testNetwork) {
		message := makeMessage(1, MaxMessageSize)
		n.nodes[0].Send(1, egress.ClassSync, true, message)
		advanceClock(170 * time.Millisecond)
		requireMessages(t, n.nodes[1])
		n.startNode(1, nil)
		advanceClock(2 * time.Second)
		requireMessages(t, n.nodes[1], message)
	})
}

func TestLinkRecoversAfterPartition(t *testing.T) {
	runNetwork(t, 2, 0, func(t *testing.T, n *testNetwork) {
		n.setFilter(func(int, int, []byte) bool { return false })
		n.nodes[0].Send(1, egress.ClassVote, true, []byte("expires"))
		advanceClock(time.Minute)
		if n.nodes[0].GetPeerState(1).Connected || n.nodes[0].getDropCount(dropExpired) != 1 {
			t.Errorf("expected no connection and one expired message, got %+v", n.nodes[0].GetStatistics())
		}
		n.nodes[0].Send(1, egress.ClassVote, true, []byte("survives"))
		advanceClock(time.Second)
		n.setFilter(nil)
		advanceClock(maxTimeout + 200*time.Millisecond)
		requireMessages(t, n.nodes[1], []byte("survives"))
		requireExchange(t, n)
	})
}

func TestDeadPeerCostsLittleAndBlocksNobody(t *testing.T) {
	runNetwork(t, 3, 0, func(t *testing.T, n *testNetwork) {
		n.stopNode(2)
		sender, message := n.nodes[0], makeMessage(1, MaxMessageSize)
		for range 20 {
			sender.Send(2, egress.ClassBulk, true, message)
		}
		sender.Send(1, egress.ClassBulk, true, message)
		advanceClock(time.Second)
		requireMessages(t, n.nodes[1], message)
		for range 100 {
			sender.Send(2, egress.ClassMix, true, makeMessage(2, 1024))
		}
		advanceClock(time.Minute)
		if count := sender.GetStatistics().Retransmissions; count > 20 {
			t.Errorf("%d retransmissions to a dead peer, expected at most 20", count)
		}
		const acceptedCount = maxStreamBytes / MaxMessageSize
		if full, expired := sender.getDropCount(dropQueueFull), sender.getDropCount(dropExpired); full != 20-acceptedCount || expired != acceptedCount+100 {
			t.Errorf("%d messages refused and %d expired, expected %d and %d", full, expired, 20-acceptedCount, acceptedCount+100)
		}
		sender.mutex.Lock()
		defer sender.mutex.Unlock()
		if p := sender.peersByID[2]; len(p.sent) != 0 || p.streams[egress.ClassBulk].queuedBytes != 0 || p.streams[egress.ClassBulk].inFlightBytes != 0 {
			t.Errorf("state for the dead peer was not released: %d records, %+v", len(p.sent), p.streams[egress.ClassBulk])
		}
	})
}

func TestOnePeerCanGetTheRepliesOfAWholeSlot(t *testing.T) {
	const packetCount, repliesPerMessage, replySize = 30_000, 128, 324
	runNetwork(t, 2, 0, func(t *testing.T, n *testNetwork) {
		for range packetCount/repliesPerMessage + 1 {
			n.nodes[0].Send(1, egress.ClassReply, true, make([]byte, repliesPerMessage*replySize))
		}
		if count := n.nodes[0].getDropCount(dropQueueFull); count > 0 {
			t.Errorf("%d messages were refused, expected 0", count)
		}
	})
}

func TestRekeyingLosesNoMessage(t *testing.T) {
	runNetwork(t, 2, 0, func(t *testing.T, n *testNetwork) {
		handshakeCount := n.nodes[0].GetStatistics().Handshakes
		advanceClock(rekeyInterval * 3)
		if count := n.nodes[0].GetStatistics().Handshakes - handshakeCount; count < 2 || count > 3 {
			t.Errorf("%d handshakes in three intervals, expected 2 or 3", count)
		}
		// Messages in both directions cross a rekeying that is moved forward.
		sender := n.nodes[0]
		sender.mutex.Lock()
		sender.peers[0].handshakeDeadline = sender.readClock() + 200*time.Millisecond
		sender.updateDeadline(sender.peers[0])
		sender.mutex.Unlock()
		handshakeCount = sender.GetStatistics().Handshakes
		var expected [][]byte
		for i := range 200 {
			expected = append(expected, makeMessage(i, 2000))
			n.nodes[0].Send(1, egress.ClassBulk, false, expected[i])
			n.nodes[1].Send(0, egress.ClassBulk, false, expected[i])
			advanceClock(5 * time.Millisecond)
		}
		advanceClock(time.Second)
		requireMessages(t, n.nodes[0], expected...)
		requireMessages(t, n.nodes[1], expected...)
		if count := sender.GetStatistics().Handshakes - handshakeCount; count != 1 {
			t.Errorf("%d handshakes during the transfer, expected 1", count)
		}
	})
}

func TestReplayedDatagramsChangeNothing(t *testing.T) {
	runNetwork(t, 2, 0, func(t *testing.T, n *testNetwork) {
		secret := []byte("a confidential message")
		captured := n.captureDatagrams(0, time.Second, func() { n.startNode(0, nil).Send(1, egress.ClassMix, true, secret) })
		if !slices.ContainsFunc(captured, func(d udp.Datagram) bool { return d.Data[0] == typeInitiation }) {
			t.Fatal("the capture has no initiation")
		}
		replay := func() {
			for _, datagram := range captured {
				if bytes.Contains(datagram.Data, secret) {
					t.Error("a datagram contains the plaintext")
				}
				n.nodes[1].HandleDatagrams([]udp.Datagram{datagram})
				advanceClock(time.Second)
			}
		}
		lastHeard := n.nodes[1].GetPeerState(0).LastHeard
		replay()
		requireMessages(t, n.nodes[1], secret)
		if n.nodes[1].getDropCount(dropReplayed) == 0 || !n.nodes[1].GetPeerState(0).LastHeard.Equal(lastHeard) {
			t.Error("a replay was not counted, or changed LastHeard")
		}
		requireExchange(t, n)

		n.startNode(1, nil)
		replay()
		requireMessages(t, n.nodes[1])
		requireExchange(t, n)
	})
}

func TestModifiedDatagramsAreCountedAndNotAnswered(t *testing.T) {
	runNetwork(t, 2, 0, func(t *testing.T, n *testNetwork) {
		captured := n.captureDatagrams(0, time.Second, func() { n.startNode(0, nil).Send(1, egress.ClassMix, true, []byte("original")) })
		countDrops := func() (total uint64) {
			for _, count := range n.nodes[1].GetStatistics().Drops {
				total += count
			}
			return total
		}
		expectedDrops := countDrops()
		answers := n.captureDatagrams(1, time.Second, func() {
			for _, datagram := range captured {
				for offset := range datagram.Data {
					modified := bytes.Clone(datagram.Data)
					modified[offset] ^= 1
					n.nodes[1].HandleDatagrams([]udp.Datagram{{Data: modified}, {Data: modified[:offset+1]}, {}, {Data: []byte{0x80}}})
					expectedDrops += 2
				}
			}
		})
		requireMessages(t, n.nodes[1], []byte("original"))
		if len(answers) != 0 || countDrops() != expectedDrops {
			t.Errorf("%d answers and %d drops, expected 0 and %d", len(answers), countDrops(), expectedDrops)
		}
	})
}

func TestWrongKeyOrNetworkDoesNotConnect(t *testing.T) {
	for name, configure := range map[string]func(*Config, *egress.Config){
		"key":     func(config *Config, _ *egress.Config) { config.PrivateKey = makePrivateKey(99) },
		"network": func(config *Config, _ *egress.Config) { config.NetworkID[0] = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 2, 0, func(t *testing.T, n *testNetwork) {
				n.startNode(0, configure).Send(1, egress.ClassVote, true, []byte("refused"))
				advanceClock(time.Minute)
				requireMessages(t, n.nodes[1])
				if n.nodes[0].GetPeerState(1).Connected {
					t.Error("the node connected")
				}
			})
		})
	}
}

func TestSetPeersRemovesKeepsAndRestoresPeers(t *testing.T) {
	runNetwork(t, 3, 0, func(t *testing.T, n *testNetwork) {
		node := n.nodes[1]
		handshakeCount := node.GetStatistics().Handshakes
		node.SendAt(time.Now().Add(time.Second), 0, []byte("delayed for a removed peer"))
		node.Send(0, egress.ClassSync, true, makeMessage(1, MaxMessageSize))
		advanceClock(20 * time.Millisecond)
		lowOrderPeer := Peer{ID: 7}
		node.SetPeers([]Peer{n.roster[2], n.roster[2], lowOrderPeer, n.roster[1]})
		n.nodes[0].Send(1, egress.ClassVote, false, []byte("from a removed peer"))
		n.nodes[2].Send(1, egress.ClassVote, false, []byte("from a kept peer"))
		advanceClock(10 * time.Second)
		requireMessages(t, n.nodes[0])
		requireMessages(t, node, []byte("from a kept peer"))
		if statistics := node.GetStatistics(); statistics.Handshakes != handshakeCount || statistics.ConnectedPeers != 1 {
			t.Errorf("statistics are %+v, expected no new handshake and 1 connected peer", statistics)
		}
		node.SetPeers(n.roster)
		advanceClock(time.Second)
		requireExchange(t, n)
	})
}

func TestInvalidSendsAreCounted(t *testing.T) {
	runNetwork(t, 2, 0, func(t *testing.T, n *testNetwork) {
		node := n.nodes[0]
		node.Send(1, egress.ClassVote, true, nil)
		node.Send(1, egress.ClassVote, true, make([]byte, MaxMessageSize+1))
		node.Send(1, egress.ClassCount, true, []byte{1})
		node.Send(0, egress.ClassVote, true, []byte{1})
		node.SendAt(time.Now(), 9, []byte{1})
		advanceClock(time.Second)
		requireMessages(t, n.nodes[1])
		if invalid, unknown := node.getDropCount(dropInvalidMessage), node.getDropCount(dropUnknownPeer); invalid != 3 || unknown != 2 {
			t.Errorf("%d invalid messages and %d unknown peers, expected 3 and 2", invalid, unknown)
		}
	})
}

func TestIncompleteMessagesUseBoundedMemory(t *testing.T) {
	runNetwork(t, 2, 0, func(t *testing.T, n *testNetwork) {
		node := n.nodes[1]
		node.mutex.Lock()
		p := node.peers[0]
		for id := range uint32(1000) {
			frame := fragmentFrame{class: egress.ClassSync, reliable: id >= 500, messageSize: MaxMessageSize, messageID: 1000 + id, fragmentSize: 1400, data: make([]byte, 1400)}
			node.handleFragment(node.readClock(), p, &frame)
		}
		partialBytes := p.partialBytes
		node.mutex.Unlock()
		if partialBytes != maxPartialBytes || node.getDropCount(dropIncomplete) != 500 || node.getDropCount(dropReassemblyFull) == 0 {
			t.Errorf("%d bytes held, expected %d; drops %v", partialBytes, maxPartialBytes, node.GetStatistics().Drops)
		}
		message := makeMessage(1, 5000)
		n.nodes[0].Send(1, egress.ClassBulk, true, message)
		advanceClock(lifetimes[egress.ClassBulk])
		requireMessages(t, node, message)
	})
}

// Node 2 is faulty. It sends distinct initiations of its own, and then replays one of node 0.
func TestFloodOfInitiationsDoesNotMultiplyTheAnswersToAReplay(t *testing.T) {
	runNetwork(t, 3, 0, func(t *testing.T, n *testNetwork) {
		const replayCount = 100
		captureInitiation := func(id int) udp.Datagram {
			var initiation udp.Datagram
			n.setFilter(func(from, to int, data []byte) bool {
				if from == id && to == 1 && data[0] == typeInitiation {
					initiation = udp.Datagram{Address: n.roster[id].Address, Data: bytes.Clone(data)}
				}
				return true
			})
			n.startNode(id, nil).Send(1, egress.ClassMix, true, []byte("message"))
			advanceClock(time.Second)
			n.setFilter(nil)
			return initiation
		}
		honest, faulty, responder := captureInitiation(0), captureInitiation(2), n.nodes[1]
		for index := range uint64(maxQueuedHandshakes) {
			data := bytes.Clone(faulty.Data[:initiationSize-tagSize])
			binary.BigEndian.PutUint64(data[challengeOffset:], index)
			data = append(data, responder.peersByID[2].computeMAC(data)...)
			responder.HandleDatagrams([]udp.Datagram{{Address: faulty.Address, Data: data}})
		}
		dropCount := responder.getDropCount(dropHandshakeLimit)
		responder.HandleDatagrams(slices.Repeat([]udp.Datagram{honest}, replayCount))
		if answerCount := replayCount - (responder.getDropCount(dropHandshakeLimit) - dropCount); answerCount != 1 {
			t.Errorf("%d replays got %d answers, expected 1", replayCount, answerCount)
		}
	})
}
