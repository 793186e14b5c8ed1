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

// A challenge that repeats the initiation's own value stays valid. 9 Mbit/s of its copies request 23 Mbit/s.
func TestFaultyPeerCannotFillTheUplinkWithInitiations(t *testing.T) {
	const step, stepCount = 5 * time.Millisecond, 600
	for name, challengesPerStep := range map[string]int{"control": 0, "faulty": 100} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 3, 0, func(t *testing.T, n *testNetwork) {
				n.stopNode(1)
				sender := n.startNode(0, nil)
				advanceClock(5 * time.Second)

				sender.mutex.Lock()
				faulty := sender.peersByID[1]
				initiation := bytes.Clone(faulty.initiation.datagram)
				challenge := slices.Concat([]byte{typeChallenge}, initiation[1:4], initiation[challengeOffset:][:8])
				challenge = append(challenge, faulty.computeMAC(challenge, initiation)...)
				sender.mutex.Unlock()

				initiationCount := 0
				n.setFilter(func(from, to int, _ []byte) bool {
					if from == 0 && to == 1 {
						initiationCount++
					}
					return true
				})
				var voteSentAt time.Time
				for stepIndex := range stepCount {
					for range challengesPerStep {
						sender.HandleDatagrams([]udp.Datagram{{Address: n.roster[1].Address, Data: challenge}})
					}
					if stepIndex == stepCount/2 {
						voteSentAt = time.Now()
						sender.Send(2, egress.ClassVote, true, makeMessage(0, 100))
					}
					advanceClock(step)
				}
				n.setFilter(nil)
				if initiationCount > 40 {
					t.Errorf("the node sent %d initiations in %v, expected at most 40", initiationCount, stepCount*step)
				}
				expectVoteDelivered(t, n.nodes[2], voteSentAt)
			})
		})
	}
}

// While both ends initiate, the lower key answers each initiation with its own. The flood has 23 Mbit/s.
func TestAnswersToOnePeersInitiationsDoNotDelayVotes(t *testing.T) {
	const step, stepCount = 5 * time.Millisecond, 400
	for name, initiationsPerStep := range map[string]int{"control": 0, "faulty": 100} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 3, 0, func(t *testing.T, n *testNetwork) {
				senderID, faultyID := 0, 1
				if bytes.Compare(n.roster[0].LinkKey[:], n.roster[1].LinkKey[:]) > 0 {
					senderID, faultyID = 1, 0
				}
				n.stopNode(faultyID)
				sender := n.startNode(senderID, nil)
				advanceClock(5 * time.Second)

				sender.mutex.Lock()
				faulty := sender.peersByID[uint16(faultyID)]
				header := append(appendPrefix(nil, typeInitiation, 1), faulty.LinkKey[:]...)
				header = binary.BigEndian.AppendUint64(header, faulty.challenge)
				sender.mutex.Unlock()

				var voteSentAt time.Time
				for stepIndex := range stepCount {
					for index := range initiationsPerStep {
						data := slices.Concat(header, makeMessage(stepIndex*initiationsPerStep+index, noiseMessageSize))
						data = append(data, faulty.computeMAC(data)...)
						sender.HandleDatagrams([]udp.Datagram{{Address: n.roster[faultyID].Address, Data: data}})
					}
					if stepIndex == stepCount/2 {
						voteSentAt = time.Now()
						sender.Send(2, egress.ClassVote, true, makeMessage(0, 100))
					}
					advanceClock(step)
				}
				expectVoteDelivered(t, n.nodes[2], voteSentAt)
			})
		})
	}
}
