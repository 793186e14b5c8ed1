package mix

import (
	"bytes"
	"crypto/subtle"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

const (
	// The paths of the punctual phone share no middle or exit with middleID and exitID.
	punctualMiddleID, punctualExitID = middleID + chain.LayerCount, exitID + chain.LayerCount
	commitOffset                     = 2 * time.Second
)

// delayBundlesFrom delays every bundle of validator late, provisional or not.
func (n *testNetwork) delayBundlesFrom(late chain.ValidatorID, delay time.Duration) {
	n.update(func() {
		n.getExtraDelay = func(sent sentMessage) time.Duration {
			switch sent.content.(type) {
			case message.Replies, message.ProvisionalReplies:
				if sent.from == late {
					return delay
				}
			}
			return 0
		}
	})
}

func (n *testNetwork) discardFrames() {
	for _, phone := range n.phones {
		phone.takeFrames()
	}
}

func TestLateMixDelaysOnlyItsOwnReplies(t *testing.T) {
	for name, late := range map[string]chain.ValidatorID{"exit": exitID, "middle": middleID} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const lateness = 1200 * millisecond
				network := startNetwork(t, 12, chain.ScheduleSlotted, nil)
				network.advanceTo(2*slotLength - time.Second)
				network.delayBundlesFrom(late, lateness)
				punctual, delayed := network.connectPhone(entryID), network.connectPhone(entryID)
				punctualKeys := punctual.sendEnvelope(message.UplinkPayload, network.buildEnvelope(2, punctualMiddleID, punctualExitID), requestBody)
				delayedKeys := delayed.sendPayload(2, requestBody)
				network.advanceTo(2*slotLength + commitOffset)
				network.discardFrames()
				network.commitBlock()
				network.advanceTo(2*slotLength + 8*time.Second)

				punctualFrames, delayedFrames := punctual.takeFrames(), delayed.takeFrames()
				if len(punctualFrames) != 2 || len(delayedFrames) != 2 {
					t.Fatalf("the phones have %d and %d frames, expected 2 each", len(punctualFrames), len(delayedFrames))
				}
				if added := punctualFrames[0].at - 2*slotLength - commitOffset; !hasAnswer(punctualFrames[:1], punctualKeys) || added > 600*millisecond {
					t.Errorf("the punctual path's first frame is %v after the commit, expected its answer within 0.6 s", added)
				}
				if hasAnswer(delayedFrames[:1], delayedKeys) || !hasAnswer(delayedFrames[1:], delayedKeys) {
					t.Error("the late path's answer is not in its second frame alone")
				}
				for index, frame := range punctualFrames {
					other := delayedFrames[index]
					if frame.size != other.size || (frame.at-other.at).Abs() > pacedFrameMargin {
						t.Errorf("frame %d has %d B at %v for one phone, and %d B at %v for the other", index, frame.size, frame.at, other.size, other.at)
					}
				}
			})
		})
	}
}

// The entry colludes with the late exit, and knows its reply. Under one mask, the difference of the two replies of a
// circuit would be that reply, or zero for the circuit of another exit.
func TestProvisionalBundleDoesNotRevealWhichRepliesWereLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startNetwork(t, 12, chain.ScheduleSlotted, nil)
		network.advanceTo(2*slotLength - time.Second)
		network.delayBundlesFrom(exitID, time.Second)
		phones := []*testPhone{network.connectPhone(entryID), network.connectPhone(entryID)}
		for index, exit := range []chain.ValidatorID{exitID, punctualExitID} {
			phones[index].sendEnvelope(message.UplinkPayload, network.buildEnvelope(2, middleID, exit), requestBody)
		}
		network.advanceTo(2*slotLength + commitOffset)
		network.discardFrames()
		network.commitBlock()
		network.advanceTo(2*slotLength + 8*time.Second)

		exitReply, _ := network.findReply(exitID, middleID)
		for index, phone := range phones {
			frames, difference := phone.takeFrames(), make([]byte, message.ReplySize)
			subtle.XORBytes(difference, frames[0].Reply, frames[1].Reply)
			if bytes.Equal(frames[0].Reply, dummyReply) || bytes.Equal(difference, dummyReply) || bytes.Equal(difference, exitReply) {
				t.Errorf("the two replies of phone %d show whether its exit was late", index)
			}
		}
	})
}

func TestSecondFramesAreLimitedWhileAMixIsLateInEverySlot(t *testing.T) {
	const slotCount = 24
	for lateness, expected := range map[time.Duration]int{0: 0, 400 * millisecond: maxProvisionalBurst + slotCount/provisionalIntervalSlots} {
		synctest.Test(t, func(t *testing.T) {
			network := startNetwork(t, 6, chain.ScheduleSlotted, nil)
			network.delayBundlesFrom(middleID, lateness)
			phone, secondFrameCount := network.connectPhone(entryID), 0
			for slot := uint32(2); slot < 2+slotCount; slot++ {
				start := time.Duration(slot) * slotLength
				network.advanceTo(start - time.Second)
				phone.takeFrames()
				keys := phone.sendPayload(slot, requestBody)
				network.advanceTo(start + commitOffset)
				network.commitBlock()
				network.advanceTo(start + 8*time.Second)
				frames := phone.takeFrames()
				if !hasAnswer(frames, keys) {
					t.Fatalf("lateness %v: slot %d has no answer", lateness, slot)
				}
				if frames[len(frames)-1].Proof == nil {
					secondFrameCount++
				}
			}
			if secondFrameCount != expected {
				t.Errorf("lateness %v: %d of %d slots have a second frame, expected %d", lateness, secondFrameCount, slotCount, expected)
			}
		})
	}
}
