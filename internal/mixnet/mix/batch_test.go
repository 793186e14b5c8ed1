package mix

import (
	"bytes"
	"cmp"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
	"github.com/bilvana/mixledger/internal/mixnet/suspicion"
)

const otherExitID = exitID + chain.LayerCount

func listBundles(network *testNetwork, from, to chain.ValidatorID, slot uint32) []sentMessage {
	return slices.DeleteFunc(listSent[message.Replies](network, from), func(sent sentMessage) bool {
		return sent.to != to || sent.content.(message.Replies).Label.Slot != slot
	})
}

func TestRepliesStartAtExecutionAndWaitForTheCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startNetwork(t, 3, chain.ScheduleSlotted, nil)
		network.advanceTo(19 * time.Second)
		var phones []*testPhone
		var keys []*onion.ReplyKeys
		for range 2*message.MaxBundleReplies + 1 {
			phones = append(phones, network.connectPhone(entryID))
			keys = append(keys, phones[len(keys)].sendPayload(2, requestBody))
		}
		network.advanceTo(23 * time.Second)
		network.getMixer(exitID).SetExecution(chain.Header{Height: 1, Slot: 2}, answerAll)
		network.advanceTo(25 * time.Second)
		bundle := listBundles(network, middleID, entryID, 2)
		if expectNear(t, "bundle of the middle", bundle[0].departure, 23*time.Second+linkDelay); len(bundle) != 3 || len(phones[0].takeFrames()) > 0 {
			t.Fatalf("the bundle has %d messages, expected 3 and no frame before the commit", len(bundle))
		}
		network.commitBlock()
		network.advanceTo(25500 * millisecond)
		for index, phone := range phones {
			if !hasAnswer(phone.takeFrames(), keys[index]) {
				t.Fatalf("phone %d got no answer", index)
			}
		}
	})
}

func TestExitWaitsForOldBlocksOnlyWhileTheMiddlesWait(t *testing.T) {
	for _, test := range []struct{ executedAt, fetchEnd, expected time.Duration }{
		{21400 * millisecond, 21800 * millisecond, 21800 * millisecond},
		{21400 * millisecond, 24 * time.Second, 21850 * millisecond}, // One phone adds less than 0.5 s.
		{21950 * millisecond, 24 * time.Second, 22100 * millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			network := startNetwork(t, 3, chain.ScheduleSlotted, nil)
			network.advanceTo(19 * time.Second)
			network.connectPhone(entryID).sendPayload(2, requestBody)
			network.advanceTo(test.executedAt)
			network.update(func() { network.isFetching = true })
			network.getMixer(exitID).SetExecution(chain.Header{Height: 1, Slot: 2}, answerAll)
			network.advanceTo(test.fetchEnd - millisecond)
			network.update(func() { network.isFetching = false })
			network.advanceTo(25 * time.Second)
			expectNear(t, "bundle of the exit", listBundles(network, exitID, middleID, 2)[0].departure, test.expected)
		})
	}
}

func TestMissingReplyIsInvisibleToTheEntry(t *testing.T) {
	for _, isSuspected := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			network := startNetwork(t, 6, chain.ScheduleSlotted, nil)
			served, unserved := network.connectPhone(entryID), network.connectPhone(entryID)
			network.advanceTo(19 * time.Second)
			servedKeys := served.sendPayload(2, requestBody)
			unservedKeys := unserved.sendEnvelope(message.UplinkPayload, network.buildEnvelope(2, middleID, otherExitID), requestBody)
			network.blockMessages(func(sent sentMessage) bool { return sent.from == otherExitID })
			expected := 23*time.Second + linkDelay + network.Genesis.Parameters.ReplyDrain
			if isSuspected {
				network.getMixer(middleID).SetSuspects(chaintest.NewBitmap(otherExitID))
				expected = 23*time.Second + linkDelay
			}
			network.advanceTo(23 * time.Second)
			network.commitBlock()
			network.advanceTo(29 * time.Second)
			bundle := listBundles(network, middleID, entryID, 2)[0]
			expectNear(t, "bundle of the middle", bundle.departure, expected)
			items := bundle.content.(message.Replies).Items
			isSorted := slices.IsSortedFunc(items, func(a, b message.Reply) int { return cmp.Compare(a.CircuitID, b.CircuitID) })
			if len(items) != 2 || !isSorted || bytes.Contains(bundle.data[8:], make([]byte, 8)) {
				t.Fatalf("the bundle is %x, expected two random-looking replies in the order of their IDs", bundle.data)
			}
			if !hasAnswer(served.takeFrames(), servedKeys) || hasAnswer(unserved.takeFrames(), unservedKeys) {
				t.Fatal("expected an answer only through the exit that replied")
			}
		})
	}
}

func TestFaultyExitCannotReplaceAnotherPathsReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startNetwork(t, 6, chain.ScheduleSlotted, nil)
		phone := network.connectPhone(entryID)
		network.advanceTo(19 * time.Second)
		keys := phone.sendPayload(2, requestBody)
		phone.sendEnvelope(message.UplinkPayload, network.buildEnvelope(2, middleID, otherExitID), requestBody)
		network.advanceTo(23 * time.Second)
		network.getMixer(exitID).SetExecution(chain.Header{Height: 1, Slot: 2}, answerAll)
		network.advanceTo(23500 * millisecond)
		forged := message.Replies{Label: onion.Label{Slot: 2, IsBatched: true}, MessageCount: 1}
		for _, sent := range listSent[message.Packet](network, middleID) {
			forged.Items = append(forged.Items, message.Reply{CircuitID: onion.GetCircuitID(sent.content.(message.Packet).Data), Data: dummyReply})
		}
		network.getMixer(middleID).HandleMessage(otherExitID, forged.Encode())
		network.commitBlock()
		network.advanceTo(25 * time.Second)
		if network.expectDrops(middleID, dropUnknownCircuit, 1); !hasAnswer(phone.takeFrames(), keys) {
			t.Fatal("the honest exit's answer did not arrive")
		}
	})
}

func TestThirdOfTheStakeCertifiesSuspectsWhileTheChainIsHalted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startNetwork(t, 9, chain.ScheduleSlotted, nil)
		phone, suspects := network.connectPhone(entryID), chaintest.NewBitmap(otherExitID)
		network.advanceTo(17 * time.Second)
		forged := suspicion.Sign(network.GetValidator(network.Genesis.Members[7].Name).VoteKey, network.Genesis.ID(), network.Directory.Roster, 8, 1, suspects)
		network.getMixer(entryID).HandleMessage(8, message.EncodeSuspicion(suspicion.Statement{Certificate: forged}))
		network.getMixer(entryID).ReportSuspects(suspects)
		network.getMixer(middleID).ReportSuspects(suspects)
		network.getMixer(middleID).ReportSuspects(suspects)
		network.advanceTo(17200 * millisecond)
		if frames := phone.takeFrames(); len(frames) > 0 {
			t.Fatalf("two valid statements of nine caused the frames %+v", frames)
		}
		network.getMixer(exitID).ReportSuspects(suspects)
		network.getMixer(3).ReportSuspects(suspects)
		network.advanceTo(17400 * millisecond)
		frames, verifier := phone.takeFrames(), suspicion.Verifier{ChainID: network.Genesis.ID(), Scheme: network.Scheme}
		if len(frames) != 1 || frames[0].Suspicion.Suspects != suspects || verifier.Verify(network.Directory.Roster, *frames[0].Suspicion) != nil {
			t.Fatalf("the frames are %+v, expected one valid certificate", frames)
		}
		later, wider := *frames[0].Suspicion, *frames[0].Suspicion
		later.Slot++
		wider.Suspects.Set(exitID)
		forged.Signers = chaintest.NewBitmap(7) // valid, but a ninth of the stake
		for _, certificate := range []suspicion.Certificate{later, wider, forged} {
			if verifier.Verify(network.Directory.Roster, certificate) == nil {
				t.Errorf("certificate %+v is valid", certificate)
			}
		}
	})
}

func TestSlotFramesArePacedAndPauseWhileTheUplinkIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startNetwork(t, 3, chain.ScheduleSlotted, nil)
		network.advanceTo(22 * time.Second)
		var last *testPhone
		for range 1000 {
			last = network.connectPhone(entryID)
		}
		network.update(func() { network.phoneBacklog = 1 << 20 })
		network.commitBlock()
		network.advanceTo(24 * time.Second)
		network.update(func() { network.phoneBacklog = 0 })
		network.advanceTo(25 * time.Second)
		frame := last.takeFrames()[0]
		duration := time.Duration(999*8*(frame.size+frameOverhead)) * time.Second / time.Duration(network.uplink*pacingPercent/100)
		// The pacer counts from its last check of the uplink, which can be up to a tick before the pause ends.
		expectWithin(t, "last frame", frame.at, 24*time.Second-gridtimer.Tick+duration, pacedFrameMargin)
	})
}
