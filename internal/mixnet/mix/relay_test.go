package mix

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
)

const (
	relaySlot = 2
	// guardID and otherGuardID are exits, like exitID.
	guardID, otherGuardID = 5, 8
)

var testQuery = []byte("query")

// relayedPacket is a payload packet through exitID in relaySlot.
type relayedPacket struct {
	phone    *testPhone
	keys     *onion.ReplyKeys
	guardKey onion.ReplyKey
}

// startRelayNetwork returns a network of three exits just before relaySlot.
func startRelayNetwork(t *testing.T) *testNetwork {
	network := startNetwork(t, 9, chain.ScheduleSlotted, nil)
	network.advanceTo(relaySlot*slotLength - time.Second)
	return network
}

func (n *testNetwork) buildGuardBody(guard chain.ValidatorID, request []byte) ([]byte, onion.ReplyKey) {
	view := n.Directory.GetView()
	layer, err := onion.NewGuardLayer(uint16(guard), view.GetMixKey(guard), message.GetGuardLabel(relaySlot, view.Roster.Parameters), route.NewSource())
	if err != nil {
		n.t.Fatal(err)
	}
	return message.EncodeGuardBody(layer, request), layer.GetReplyKey()
}

// sendBody sends body from a new phone. The entry holds it for entryDelay, and the other mixes not at all.
func (n *testNetwork) sendBody(body []byte, guardKey onion.ReplyKey, entryDelay time.Duration) relayedPacket {
	phone, envelope := n.connectPhone(entryID), n.buildEnvelope(relaySlot, middleID, exitID)
	envelope.Route.EntryDelay, envelope.Route.Middle.Delay, envelope.Route.Exit.Delay = entryDelay, 0, 0
	return relayedPacket{phone, phone.sendEnvelope(message.UplinkPayload, envelope, body), guardKey}
}

func (n *testNetwork) sendToGuard(guard chain.ValidatorID, request []byte) relayedPacket {
	body, key := n.buildGuardBody(guard, request)
	return n.sendBody(body, key, 0)
}

// finishRelaySlot commits the block shortly after the hand-off.
func (n *testNetwork) finishRelaySlot() {
	n.advanceTo(relaySlot*slotLength + n.Genesis.Parameters.HandoffOffset + 300*millisecond)
	n.commitBlock()
	n.advanceTo(relaySlot*slotLength + 9*time.Second)
}

// takeExitAnswer returns the answer in the packet's reply, and the time of that reply.
func (p relayedPacket) takeExitAnswer() ([]byte, time.Duration) {
	for _, frame := range p.phone.takeFrames() {
		if answer, isAuthentic := message.OpenAnswer(p.keys, frame.Reply); isAuthentic {
			return answer, frame.at
		}
	}
	p.phone.network.t.Fatal("the packet has no reply")
	return nil, 0
}

func (p relayedPacket) hasGuardAnswer() bool {
	relayed, _ := p.takeExitAnswer()
	return bytes.Equal(message.OpenGuardAnswer(&p.guardKey, relayed), testAnswer)
}

// There are more queries than the guard's usual answers, and more items than one message holds.
func TestEachRelayedQueryGetsItsAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, packets := startRelayNetwork(t), []relayedPacket{}
		for index := range message.MaxGuardItems + 20 {
			packets = append(packets, network.sendToGuard(guardID, [][]byte{testQuery, nil, nil}[index%3]))
		}
		ownGuard := network.sendToGuard(exitID, testQuery)
		network.finishRelaySlot()
		for index, packet := range packets {
			if isAnswered := packet.hasGuardAnswer(); isAnswered != (index%3 == 0) {
				t.Fatalf("packet %d is answered: %t", index, isAnswered)
			}
		}
		if !ownGuard.hasGuardAnswer() {
			t.Error("the query whose exit is its guard has no answer")
		}
	})
}

func TestLinksDoNotShowWhatAPacketHolds(t *testing.T) {
	type datagram struct {
		departure time.Duration
		from, to  chain.ValidatorID
		size      int
	}
	recordLinks := func(send func(n *testNetwork)) map[datagram]int {
		counts := map[datagram]int{}
		synctest.Test(t, func(t *testing.T) {
			network := startRelayNetwork(t)
			for index := range 30 {
				network.sendToGuard([]chain.ValidatorID{exitID, guardID, otherGuardID}[index%3], nil)
			}
			send(network)
			network.finishRelaySlot()
			network.update(func() {
				for _, sent := range network.sent {
					counts[datagram{sent.departure, sent.from, sent.to, len(sent.data)}]++
				}
			})
		})
		return counts
	}
	expected := recordLinks(func(n *testNetwork) { n.sendToGuard(guardID, nil) })
	for name, send := range map[string]func(n *testNetwork){
		"a query":                   func(n *testNetwork) { n.sendToGuard(guardID, testQuery) },
		"a query for another guard": func(n *testNetwork) { n.sendToGuard(otherGuardID, testQuery) },
		"a payment":                 func(n *testNetwork) { n.sendBody(requestBody, onion.ReplyKey{}, 0) },
	} {
		if counts := recordLinks(send); !maps.Equal(counts, expected) {
			t.Errorf("%s causes the messages %v, and cover %v", name, counts, expected)
		}
	}
}

func TestSilentGuardDelaysNoReply(t *testing.T) {
	var replyTimes []time.Duration
	for _, isSilent := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			network := startRelayNetwork(t)
			network.blockMessages(func(sent sentMessage) bool { return isSilent && sent.from == guardID && sent.to == exitID })
			packet := network.sendToGuard(guardID, testQuery)
			network.finishRelaySlot()
			answer, at := packet.takeExitAnswer()
			if replyTimes = append(replyTimes, at); bytes.Equal(answer, message.SilentGuardAnswer) != isSilent {
				t.Errorf("isSilent %t: the exit's answer is %x", isSilent, answer)
			}
		})
	}
	if replyTimes[0] != replyTimes[1] {
		t.Errorf("the reply takes %v with a prompt guard, and %v with a silent one", replyTimes[0], replyTimes[1])
	}
}

func TestBlockThatPrecedesTheGuardsLosesNoAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startRelayNetwork(t)
		network.update(func() {
			network.getExtraDelay = func(sent sentMessage) time.Duration {
				if sent.from == guardID && sent.to == exitID {
					return 200 * millisecond
				}
				return 0
			}
		})
		packet := network.sendToGuard(guardID, testQuery)
		network.advanceTo(relaySlot*slotLength + network.Genesis.Parameters.HandoffOffset)
		network.commitBlock()
		if network.advanceTo(relaySlot*slotLength + 9*time.Second); !packet.hasGuardAnswer() {
			t.Error("the query has no answer")
		}
	})
}

// synctest.Test panics if a goroutine is still blocked when the mixers have stopped.
func TestStopDuringAGuardsRoundLeavesNoGoroutine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startRelayNetwork(t)
		network.sendToGuard(guardID, testQuery)
		offset := network.Genesis.Parameters.HandoffOffset
		network.advanceTo(relaySlot*slotLength + offset*(100-relayLeadPercent+guardRoundPercents[0]+1)/100)
		if sent := listSent[message.GuardAnswers](network, guardID); len(sent) > 0 {
			t.Errorf("the answers left at %v, before the round's fixed time", sent[0].departure)
		}
	})
}

// Otherwise an entry could make a wallet skip its guard by delaying packets.
func TestPacketThatMissesTheRelayDoesNotBlameTheGuard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startRelayNetwork(t)
		body, key := network.buildGuardBody(guardID, testQuery)
		packet := network.sendBody(body, key, network.Genesis.Parameters.HandoffOffset)
		network.finishRelaySlot()
		if answer, _ := packet.takeExitAnswer(); answer != nil {
			t.Errorf("the exit's answer is %x, expected none", answer)
		}
	})
}

// The same bytes twice would show a faulty exit that the layer is a query.
func TestRepeatedLayerIsAnsweredOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startRelayNetwork(t)
		body, key := network.buildGuardBody(guardID, testQuery)
		_, layer := message.DecodeGuardBody(body[1:])
		requests := message.GuardRequests{Slot: relaySlot, Items: []message.GuardItem{{Layer: [message.GuardLayerSize]byte(layer)}}}
		network.advanceTo(relaySlot * slotLength)
		for _, sender := range []chain.ValidatorID{exitID, otherGuardID, middleID} {
			network.getMixer(guardID).HandleMessage(sender, requests.Encode())
		}
		network.finishRelaySlot()
		sent := listSent[message.GuardAnswers](network, guardID)
		answered := slices.DeleteFunc(slices.Clone(sent), func(sent sentMessage) bool {
			return !bytes.Equal(message.OpenGuardAnswer(&key, sent.content.(message.GuardAnswers).Answers[0]), testAnswer)
		})
		if len(sent) != 2 || len(answered) != 1 {
			t.Errorf("%d of %d messages have the answer, expected 1 of 2", len(answered), len(sent))
		}
		network.expectDrops(guardID, dropRoute, 1)
	})
}

func TestGuardBoundsTheLayersOfOneExit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startRelayNetwork(t)
		requests := message.GuardRequests{Slot: relaySlot, Items: make([]message.GuardItem, message.MaxGuardItems)}.Encode()
		quota := guardQuotaFactor * computeQuotas(network.Directory, network.uplink).byPeer[otherGuardID]
		for range quota/message.MaxGuardItems + 2 {
			network.getMixer(guardID).HandleMessage(otherGuardID, requests)
		}
		packet := network.sendToGuard(guardID, testQuery)
		network.finishRelaySlot()
		if network.expectDrops(guardID, dropPeerQuota, 2); !packet.hasGuardAnswer() {
			t.Error("another exit's query has no answer")
		}
	})
}

func TestMiddleCannotTurnItsQuotaAgainstOneGuard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startNetwork(t, 120, chain.ScheduleSlotted, nil)
		network.advanceTo(relaySlot*slotLength - time.Second)
		packet := network.sendToGuard(guardID, testQuery)
		network.advanceTo(relaySlot * slotLength)
		const faultyMiddle, floodCount = 4, 700
		body, _ := network.buildGuardBody(guardID, nil)
		for range floodCount {
			envelope := network.buildEnvelope(relaySlot, faultyMiddle, exitID)
			network.getMixer(exitID).HandleMessage(faultyMiddle, message.Packet{Label: envelope.Route.Label, Data: envelope.SealInner(body)}.Encode())
		}
		network.finishRelaySlot()
		relayedCount := 0
		for _, sent := range listSent[message.GuardRequests](network, exitID) {
			if sent.to == guardID {
				relayedCount += len(sent.content.(message.GuardRequests).Items)
			}
		}
		if isAnswered := packet.hasGuardAnswer(); relayedCount >= floodCount || !isAnswered {
			t.Errorf("%d of %d layers are relayed, and another middle's query is answered: %t", relayedCount, floodCount, isAnswered)
		}
	})
}

// Nine layers share two answers, so five of them share the larger group's.
func TestSizeOfAGroupDoesNotShowAQuery(t *testing.T) {
	const trialCount, layerCount = 3000, 9
	dealer, items := &guard{dealer: route.NewSeededSource([32]byte{1})}, make([]*guardItem, layerCount)
	for index := range items {
		items[index] = &guardItem{circuitID: uint32(1 + index)}
	}
	items[0].answer = testAnswer
	largerCount := 0
	for range trialCount {
		assignments := dealer.dealAnswers(relaySlot, items).Assignments
		answerIndex := assignments[0].AnswerIndex
		if len(slices.DeleteFunc(assignments, func(other message.GuardAssignment) bool { return other.AnswerIndex != answerIndex })) == 5 {
			largerCount++
		}
	}
	if share := float64(largerCount) / trialCount; share < 0.52 || share > 0.59 {
		t.Errorf("%.2f of the queries are in the larger group, expected 5/9", share)
	}
}

func TestPaddedCountIsRarelyReached(t *testing.T) {
	source := route.NewSeededSource([32]byte{1})
	for _, mean := range []float64{0.002, 0.015, 0.1, 1, 9.4, 19} {
		const drawCount = 20_000
		reachedCount := 0
		for range drawCount {
			count := 0
			for rest := mean - source.ExpFloat64(); rest > 0; rest -= source.ExpFloat64() {
				count++
			}
			if count >= computePaddedCount(mean) {
				reachedCount++
			}
		}
		if reachedCount > drawCount/1000 {
			t.Errorf("mean %v: %d of %d counts reach %d", mean, reachedCount, drawCount, computePaddedCount(mean))
		}
	}
}

// A retransmission or a stalled exit delays the layers by as much. The block is executed early, and committed after the votes.
func TestLateLayersAreAnsweredBeforeTheCommit(t *testing.T) {
	for _, delay := range []time.Duration{250 * millisecond, 450 * millisecond} {
		synctest.Test(t, func(t *testing.T) {
			network := startRelayNetwork(t)
			network.update(func() {
				network.getExtraDelay = func(sent sentMessage) time.Duration {
					if sent.from == exitID && sent.to == guardID {
						return delay
					}
					return 0
				}
			})
			packet, handoff := network.sendToGuard(guardID, testQuery), relaySlot*slotLength+network.Genesis.Parameters.HandoffOffset
			network.advanceTo(handoff + 200*millisecond)
			network.getMixer(exitID).SetExecution(chain.Header{Height: network.Proof.Header.Height + 1, Slot: relaySlot}, func([][]byte) [][]byte { return nil })
			network.advanceTo(handoff + 550*millisecond)
			network.commitBlock()
			if network.advanceTo(relaySlot*slotLength + 9*time.Second); !packet.hasGuardAnswer() {
				t.Errorf("with a delay of %v, the query has no answer", delay)
			}
		})
	}
}

func TestExitWaitsForAGuardsLastMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, packets, answerCount := startRelayNetwork(t), []relayedPacket{}, 0
		network.update(func() {
			network.getExtraDelay = func(sent sentMessage) time.Duration {
				if sent.from != guardID || sent.to != exitID {
					return 0
				}
				answerCount++
				return time.Duration(answerCount-1) * 200 * millisecond
			}
		})
		for range message.MaxGuardItems + 1 {
			packets = append(packets, network.sendToGuard(guardID, testQuery))
		}
		network.advanceTo(relaySlot*slotLength + network.Genesis.Parameters.HandoffOffset)
		network.commitBlock()
		network.advanceTo(relaySlot*slotLength + 9*time.Second)
		if index := slices.IndexFunc(packets, func(packet relayedPacket) bool { return !packet.hasGuardAnswer() }); index >= 0 {
			t.Errorf("query %d has no answer", index)
		}
	})
}

func TestLateLayersAddNoRoundToAGuard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startRelayNetwork(t)
		requests := message.GuardRequests{Slot: relaySlot, Items: make([]message.GuardItem, 1)}.Encode()
		for offset := time.Duration(0); offset < 5*time.Second; offset += 50 * millisecond {
			network.advanceTo(relaySlot*slotLength + offset)
			network.getMixer(guardID).HandleMessage(otherGuardID, requests)
		}
		sent := slices.DeleteFunc(listSent[message.GuardAnswers](network, guardID), func(sent sentMessage) bool { return sent.to != otherGuardID })
		if len(sent) != len(guardRoundPercents) {
			t.Errorf("the guard has answered %d times, expected %d", len(sent), len(guardRoundPercents))
		}
	})
}

// All queries together would take longer than the exit waits.
func TestGuardWithoutTimeForAllQueriesAnswersSome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, packets := startRelayNetwork(t), []relayedPacket{}
		network.update(func() { network.answerTime = 250 * time.Microsecond })
		for range 5 * queryBatchSize {
			packets = append(packets, network.sendToGuard(guardID, testQuery))
		}
		network.finishRelaySlot()
		answered := slices.DeleteFunc(packets, func(packet relayedPacket) bool { return !packet.hasGuardAnswer() })
		if dropCount := network.getMixer(guardID).GetStatistics().Drops[string(dropGuardBusy)]; len(answered) != 2*queryBatchSize || dropCount != 3*queryBatchSize {
			t.Errorf("%d queries are answered and %d dropped, expected two batches and three", len(answered), dropCount)
		}
	})
}
