package mesh

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/transport/egress"
	"github.com/bilvana/mixledger/internal/transport/peerwatch"
)

const slowUplinkBitsPerSecond, maxFaultyCount = 5_000_000, 79

// unknownInstances is all that a Watcher needs of its links to answer heartbeats.
type unknownInstances struct{ peerwatch.Links }

func (unknownInstances) GetInstance(chain.ValidatorID) uint64 { return 0 }

// startSlowNode restarts node 0 with a slow uplink and a Watcher that answers heartbeats.
func (n *testNetwork) startSlowNode() (node *testNode) {
	watcher := peerwatch.New(peerwatch.Config{
		Genesis: &chain.Genesis{Parameters: chain.Parameters{BlockInterval: 10 * time.Second}},
		Clock:   peerwatch.NewClock(time.Now), Links: unknownInstances{},
		Send: func(to chain.ValidatorID, reliable bool, message []byte) {
			node.Send(uint16(to), egress.ClassMix, reliable, message)
		},
		IsReady: func() bool { return true }, IsBlocked: func() bool { return false }, OnChange: func() {},
		GetLastBlock: func() peerwatch.SavedBlock { return peerwatch.SavedBlock{} },
	})
	watcher.SetRoster(&chain.Roster{Members: make([]chain.Member, len(n.nodes))})
	node = n.startNode(0, func(config *Config, egressConfig *egress.Config) {
		egressConfig.UplinkBitsPerSecond = slowUplinkBitsPerSecond
		config.Handler = func(from uint16, _ [32]byte, _ egress.Class, message []byte) {
			if err := watcher.HandleMessage(chain.ValidatorID(from), message); err != nil {
				n.t.Error(err)
			}
		}
	})
	advanceClock(5 * time.Second)
	return node
}

// Each faulty peer requests heartbeats, reports the answers as lost, and pings with old counters, which enlarges the
// acknowledgement in every retransmission. It sends under 30 kbit/s.
func TestOverheadOfAThirdOfThePeersFitsASlowUplink(t *testing.T) {
	const step, stepCount, highestCounter = 20 * time.Millisecond, 750, 10_000
	for name, faultyCount := range map[string]int{"control": 1, "faulty": maxFaultyCount} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 2+faultyCount, 0, func(t *testing.T, n *testNetwork) {
				node := n.startSlowNode()
				n.setFilter(func(from, to int, _ []byte) bool { return from < 2 && to < 2 })
				request := []byte{1: 1, 41: 0}
				frame := fragmentFrame{messageSize: len(request), fragmentSize: len(request), data: request}
				var voteSentAt time.Time
				var startBytes uint64
				for stepIndex := range uint64(stepCount) {
					for _, faulty := range n.nodes[2:] {
						counter := highestCounter + stepIndex
						if stepIndex%32 != 0 {
							counter -= 1950
						}
						node.mutex.Lock()
						lastCounter := node.peersByID[uint16(faulty.id)].nextCounter - 1
						node.mutex.Unlock()
						frames := append(appendCounter([]byte{kindAck}, lastCounter), 0, kindSignals|byte(signalPing))
						if (int(stepIndex)+faulty.id)%10 == 0 {
							frame.messageID = uint32(stepIndex)
							frames = frame.append(frames)
						}
						node.HandleDatagrams(faulty.sealFrames(counter, frames...))
					}
					if stepIndex == stepCount/3 {
						voteSentAt, startBytes = time.Now(), node.scheduler.GetStatistics().Bytes[egress.ClassMix]
						node.Send(1, egress.ClassVote, true, makeMessage(0, 100))
					}
					advanceClock(step)
				}
				expectVoteDelivered(t, n.nodes[1], voteSentAt)
				sentBytes := node.scheduler.GetStatistics().Bytes[egress.ClassMix] - startBytes
				expectRateBelow(t, sentBytes, time.Since(voteSentAt), slowUplinkBitsPerSecond/2)
			})
		})
	}
}

func expectRateBelow(t *testing.T, byteCount uint64, duration time.Duration, maxBitsPerSecond int) {
	t.Helper()
	rate := int(8 * float64(byteCount) / duration.Seconds())
	t.Logf("the overhead is %d bit/s", rate)
	if rate == 0 || rate > maxBitsPerSecond {
		t.Errorf("expected 1 to %d bit/s", maxBitsPerSecond)
	}
}

// Each session costs a challenge, a response, a confirmation and size probes.
func TestHandshakesOfAThirdOfThePeersFitASlowUplink(t *testing.T) {
	const duration = time.Minute
	for name, interval := range map[string]time.Duration{"control": 30 * time.Second, "faulty": 400 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 2, 0, func(t *testing.T, n *testNetwork) {
				repeatHandshakes := func() (sentBytes uint64) {
					for range duration / interval {
						faulty := n.nodes[1]
						faulty.mutex.Lock()
						faulty.peersByID[0].overheadBudget = overheadBudget{}
						faulty.sendInitiation(faulty.readClock(), faulty.peersByID[0])
						faulty.mutex.Unlock()
						faulty.scheduler.Schedule(time.Now(), time.Now())
						advanceClock(interval)
					}
					for _, classBytes := range n.nodes[0].scheduler.GetStatistics().Bytes {
						sentBytes += classBytes
					}
					return sentBytes
				}
				burstBytes := repeatHandshakes()
				expectRateBelow(t, repeatHandshakes()-burstBytes, duration, slowUplinkBitsPerSecond/8/maxFaultyCount)
			})
		})
	}
}

// Half of the entries route their quotas through node 0 to half of the exits, which is 35% of its uplink with the
// single replies of the poisson schedule. They report every datagram as lost, or restart once a second.
func TestRetransmittedOnionsOfAThirdOfThePeersDoNotDelayVotes(t *testing.T) {
	const step, stepCount, messagesPerStep, messageSize = 20 * time.Millisecond, 900, 30, 510
	for name, provoke := range map[string]func(m *Mesh, p *peer, stepIndex int){
		"control": func(*Mesh, *peer, int) {},
		"losses": func(m *Mesh, p *peer, _ int) {
			m.handleAck(m.readClock(), p, &ackFrame{highest: p.nextCounter - 1})
		},
		"restarts": func(m *Mesh, p *peer, stepIndex int) {
			if (stepIndex+p.index)%int(handshakeInterval/step) == 0 {
				m.retryTransmission(p)
				m.resumeStreams(p)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 2+maxFaultyCount, 0, func(t *testing.T, n *testNetwork) {
				node := n.nodes[0]
				n.setFilter(func(from, to int, _ []byte) bool { return from < 2 && to < 2 })
				var voteSentAt time.Time
				for stepIndex := range stepCount {
					node.mutex.Lock()
					for _, faulty := range node.peers[1:] {
						provoke(node.Mesh, faulty, stepIndex)
					}
					node.mutex.Unlock()
					for index := range messagesPerStep {
						to := 2 + (stepIndex*messagesPerStep+index)%maxFaultyCount
						node.SendAt(time.Now(), uint16(to), make([]byte, messageSize))
					}
					if stepIndex == stepCount*2/3 {
						voteSentAt = time.Now()
						node.Send(1, egress.ClassVote, true, makeMessage(0, 100))
					}
					advanceClock(step)
				}
				expectVoteDelivered(t, n.nodes[1], voteSentAt)
			})
		})
	}
}

// An entry at five times the design load loses 30% of its datagrams, which the limit on repetitions must cover.
func TestRepetitionLimitCoversHeavyLossAtFiveTimesTheLoad(t *testing.T) {
	const layerSize, slotCount, onionsPerSlot, onionSize, lossRate = 4, 5, 3750, 590, 0.3
	runNetwork(t, 3*layerSize, 0, func(t *testing.T, n *testNetwork) {
		random := rand.New(rand.NewPCG(1, 2))
		n.setFilter(func(from, _ int, _ []byte) bool { return from != 0 || random.Float64() >= lossRate })
		for range slotCount {
			for index := range onionsPerSlot {
				n.nodes[0].SendAt(time.Now(), uint16(1+index%layerSize), make([]byte, onionSize))
			}
			advanceClock(10 * time.Second)
		}
		lostCount := slotCount * onionsPerSlot
		for _, middle := range n.nodes[1:] {
			lostCount -= len(middle.getReceived())
		}
		if maxLostCount := slotCount * onionsPerSlot / 200; lostCount > maxLostCount {
			t.Errorf("%d onions were lost, expected at most %d", lostCount, maxLostCount)
		}
	})
}
