package mix

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/sphinx"
)

const millisecond = time.Millisecond

func expectNear(t *testing.T, name string, actual, expected time.Duration) {
	t.Helper()
	if actual < expected || actual > expected+10*millisecond {
		t.Errorf("%s is at %v, expected %v", name, actual, expected)
	}
}

func TestSlottedRoundTripHidesSendTimeAndContent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startQuietNetwork(t, chain.ScheduleSlotted)
		var departures [chain.LayerCount][]time.Duration
		network.setIntercept(func(departure time.Duration, from, _ chain.ValidatorID, _ sphinx.Packet) bool {
			departures[from] = append(departures[from], departure)
			return true
		})
		body, transaction := network.buildPayment()
		network.advanceTo(17 * time.Second)
		keys := network.sendPayload(network.phones[0], 2, body)
		network.advanceTo(20200 * millisecond) // after the boundary, but before its own departure
		network.sendPayload(network.phones[1], 2, nil)
		network.advanceTo(20990 * millisecond)
		if early := network.getMixer(exitID).TakeTransactions(time.Now()); len(early) > 0 {
			t.Fatal("the exit released a transaction before its delay ended")
		}
		network.advanceTo(21010 * millisecond)
		if taken := network.getMixer(exitID).TakeTransactions(time.Now()); len(taken) != 1 || !bytes.Equal(taken[0], transaction) {
			t.Fatalf("the exit released %x, expected the payment", taken)
		}
		network.advanceTo(23 * time.Second)
		network.commitBlock()
		network.advanceTo(29 * time.Second)
		network.setIntercept(nil)
		for index := range 2 {
			expectNear(t, "entry departure", departures[entryID][index], 20*time.Second+hopDelay)
			expectNear(t, "exit departure", departures[exitID][index], 23*time.Second+hopDelay)
		}
		var replies []receivedFrame
		for _, phone := range network.phones {
			frames := phone.takeFrames(message.DownlinkReply) // of slots 1 and 2
			if len(frames) != 2 || frames[0].size != frames[1].size {
				t.Fatalf("phone %d got %d reply frames, expected two of one size", phone.mailbox, len(frames))
			}
			expectNear(t, "reply frame", frames[1].at, 23*time.Second+network.Genesis.Parameters.ReplyDrain)
			replies = append(replies, frames[1])
		}
		opened, ok := keys.Open(replies[0].Payload)
		if !ok || !bytes.Equal(message.DecodeReplyBody(opened), testAnswer) || replies[1].Tag != 1 || replies[2].Tag != message.DummyTag {
			t.Fatal("expected an answer for the payer, a reply for the cover packet and a dummy for the silent phone")
		}
	})
}

func TestRepliesAndBeaconsContinueWhileTheChainIsHalted(t *testing.T) {
	for _, schedule := range []chain.Schedule{chain.ScheduleSlotted, chain.SchedulePoisson} {
		synctest.Test(t, func(t *testing.T) {
			network := startQuietNetwork(t, schedule)
			for slot := uint64(2); slot < 12; slot++ {
				network.advanceTo(time.Duration(slot)*10*time.Second - 500*millisecond)
				network.sendPayload(network.phones[0], slot, nil)
			}
			network.advanceTo(120 * time.Second)
			replies := slices.DeleteFunc(network.phones[0].takeFrames(message.DownlinkReply), func(frame receivedFrame) bool { return frame.Tag == message.DummyTag })
			if beacons := network.phones[1].takeFrames(message.DownlinkBeacon); len(replies) != 10 || len(beacons) != 11 {
				t.Fatalf("%s: %d replies and %d beacons, expected 10 and 11", schedule, len(replies), len(beacons))
			}
		})
	}
}

func TestEntryDropsLateAndSecondPayloads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startQuietNetwork(t, chain.ScheduleSlotted)
		network.advanceTo(19 * time.Second)
		network.sendPayload(network.phones[0], 2, nil)
		network.sendPayload(network.phones[0], 2, nil)
		network.sendPayload(network.phones[1], 3, nil)
		network.getMixer(entryID).HandleFrame(network.phones[1], []byte{1, 2, 3})
		network.advanceTo(20*time.Second + hopDelay + millisecond)
		network.sendPayload(network.phones[2], 2, nil)
		network.advanceTo(21 * time.Second)
		for _, reason := range []dropReason{dropSecondPayload, dropSlotOutsideWindow, dropMalformed, dropLateFrame} {
			network.expectDrops(entryID, reason, 1)
		}
	})
}

func TestReplayIsDroppedAlsoAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startQuietNetwork(t, chain.SchedulePoisson)
		var recorded []sphinx.Packet
		network.setIntercept(func(_ time.Duration, _, _ chain.ValidatorID, packet sphinx.Packet) bool {
			recorded = append(recorded, packet)
			return true
		})
		network.advanceTo(16 * time.Second)
		network.sendPayload(network.phones[0], 2, nil) // the newest slot that is accepted
		network.advanceTo(17 * time.Second)
		network.setIntercept(nil)
		replay := func() {
			network.getMixer(middleID).HandleOnion(entryID, new(recorded[0]))
			time.Sleep(10 * millisecond)
		}
		replay()
		network.expectDrops(middleID, dropReplay, 1)
		network.startMixer(middleID)
		for range 60 {
			replay()
			time.Sleep(time.Second)
		}
		if statistics := network.getMixer(middleID).GetStatistics(); statistics.Forwarded > 1 { // 1 is the packet's reply
			t.Fatalf("restarted mix forwarded %d packets", statistics.Forwarded)
		} else if drops := statistics.Drops; drops[string(dropSlotBeforeStart)]+drops[string(dropSlotOutsideWindow)] < 60 {
			t.Fatalf("drops are %v, expected 60 replays", drops)
		}
	})
}

func TestFloodFromOnePeerIsShedAndKeepsTheDelays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startQuietNetwork(t, chain.SchedulePoisson)
		var departure time.Duration
		network.setIntercept(func(at time.Duration, from, _ chain.ValidatorID, _ sphinx.Packet) bool {
			departure = at
			return from == entryID
		})
		network.advanceTo(11 * time.Second)
		middle := network.getMixer(middleID)
		middle.mutex.Lock()
		middle.peerCounts[exitID] = maxOnionsPerPeer - 100
		middle.mutex.Unlock()
		network.sendPayload(network.phones[0], 1, nil)
		for range 300 {
			middle.HandleOnion(exitID, new(sphinx.Packet))
		}
		network.advanceTo(12 * time.Second)
		network.setIntercept(nil)
		network.expectDrops(middleID, dropPeerQuota, 200)
		network.expectDrops(middleID, dropUnwrap, 100)
		expectNear(t, "middle departure", departure, 11*time.Second+2*hopDelay+linkDelay)
	})
}

// Onions leave ahead of votes, and one validator can have many honest mixes forward its onions to one target.
func TestForwardedOnionsLeaveUplinkCapacityForConsensus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const uplinkBitsPerSecond, onionsPerSlot = 100_000, 150
		network := startQuietNetwork(t, chain.SchedulePoisson)
		network.advanceTo(time.Second)
		middle := network.getMixer(middleID)
		middle.mutex.Lock()
		middle.config.UplinkBitsPerSecond = uplinkBitsPerSecond
		middle.mutex.Unlock()
		var sentBits atomic.Int64
		network.setIntercept(func(_ time.Duration, from, _ chain.ValidatorID, _ sphinx.Packet) bool {
			if from == middleID {
				sentBits.Add(8 * sphinx.PacketSize)
			}
			return from == entryID
		})
		for slot := uint64(1); slot <= 2; slot++ {
			network.advanceTo(time.Duration(slot)*10*time.Second + time.Second)
			for range onionsPerSlot {
				network.sendPayload(network.phones[0], slot, nil)
			}
			time.Sleep(time.Second)
			if share := float64(sentBits.Swap(0)) / (10 * uplinkBitsPerSecond); share < 0.6 || share > 0.75 {
				t.Errorf("slot %d: onions take %.2f of the uplink, expected 0.6 to 0.75", slot, share)
			}
		}
	})
}

func TestLoopsFindTheMixThatDropsPackets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const droppingMix = 4
		parameters := chain.GetDefaultParameters("")
		parameters.NodeLoopInterval = time.Second
		network := startNetwork(t, 15, parameters)
		network.advanceTo(40 * time.Second)
		for id := range network.Directory.Live.All() {
			if loops := network.getMixer(id).GetStatistics().Loops; loops.Sent == 0 || loops.Lost+loops.Late > 0 {
				t.Fatalf("validator %d in an honest network: %+v", id, loops)
			}
		}
		network.setIntercept(func(_ time.Duration, from, _ chain.ValidatorID, _ sphinx.Packet) bool { return from != droppingMix })
		network.advanceTo(150 * time.Second)
		if loops := network.getMixer(entryID).GetStatistics().Loops; !slices.Contains(loops.Suspects, droppingMix) || loops.FailureRatio < 0.05 {
			t.Fatalf("loop statistics are %+v, expected suspect %d", loops, droppingMix)
		}
	})
}
