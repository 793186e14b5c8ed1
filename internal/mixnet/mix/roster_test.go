package mix

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/suspicion"
)

// setMembers gives validator id a roster whose members edit has changed.
func (n *testNetwork) setMembers(id chain.ValidatorID, edit func(members []chain.Member)) {
	state, directory := n.buildChainState(id), *n.Directory
	members := slices.Clone(directory.Roster.Members)
	edit(members)
	roster, err := chain.NewRoster(1, members, directory.Roster.Protocol)
	if err != nil {
		n.t.Fatal(err)
	}
	directory.Roster, directory.Live = roster, directory.Live.Intersect(roster.Occupied())
	state.Directory = &directory
	if !roster.Has(id) {
		state.Self, _ = roster.FindVoteKey(n.Genesis.Members[id].VoteKey)
		state.Keys = nil
	}
	n.getMixer(id).SetChainState(state)
}

// A middle suspects both exits, so it waits for both. One sends its bundle, and a block removes the other.
func TestBatchDoesNotWaitForAMixThatHasLeftTheRoster(t *testing.T) {
	for name, removesExit := range map[string]bool{"control": false, "removed": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := startNetwork(t, 6, chain.ScheduleSlotted, nil)
				network.update(func() { network.silentSince = map[chain.ValidatorID]time.Time{} })
				network.startMixer(middleID)
				network.blockMessages(func(sent sentMessage) bool { return sent.from == otherExitID })
				network.advanceTo(2*slotLength - time.Second)
				network.getMixer(middleID).SetSuspects(chaintest.NewBitmap(exitID, otherExitID))
				phone := network.connectPhone(entryID)
				keys := phone.sendPayload(2, requestBody)
				network.advanceTo(2*slotLength + blockOffset)
				network.commitBlock()
				if removesExit {
					network.setMembers(middleID, func(members []chain.Member) { members[otherExitID] = chain.Member{} })
				}
				network.advanceTo(2*slotLength + 7*time.Second)
				if !hasAnswer(phone.takeFrames(), keys) {
					t.Error("the phone has no answer")
				}
			})
		})
	}
}

// A phone's circuit has no previous hop and no reply key. In a bundle, validator 0 would get the replies in the order
// in which the phones' packets arrived.
func TestEntryThatBecomesAMiddleSendsNoPhonesReplyToAValidator(t *testing.T) {
	const changedID = entryID + chain.LayerCount
	for name, changesLayer := range map[string]bool{"control": false, "layer_change": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := startNetwork(t, 6, chain.ScheduleSlotted, nil)
				network.advanceTo(2*slotLength - time.Second)
				network.connectPhone(changedID).sendPayload(2, requestBody)
				network.advanceTo(2*slotLength + blockOffset)
				network.commitBlock()
				if changesLayer {
					network.setMembers(changedID, func(members []chain.Member) {
						members[changedID].Layer = chain.LayerMiddle
					})
				}
				network.advanceTo(3*slotLength + 5*time.Second)
				for _, sent := range listSent[message.Replies](network, changedID) {
					if replyCount := len(sent.content.(message.Replies).Items); replyCount > 0 {
						t.Errorf("validator %d gets %d replies, expected 0", sent.to, replyCount)
					}
				}
			})
		})
	}
}

// An entry requests a signature from a validator that a block has removed since its statement.
func TestRemovedValidatorSignsNoStatement(t *testing.T) {
	for name, expectedCount := range map[string]int{"control": 2, "removed": 1} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := startNetwork(t, 12, chain.ScheduleSlotted, nil)
				network.advanceTo(2*slotLength + 7*time.Second)
				mixer := network.getMixer(middleID)
				mixer.ReportSuspects(chaintest.NewBitmap(exitID, otherExitID))
				if name == "removed" {
					network.setMembers(middleID, func(members []chain.Member) { members[middleID] = chain.Member{} })
				}
				request := suspicion.Request{Slot: 2, Suspects: chaintest.NewBitmap(exitID)}
				mixer.HandleMessage(entryID, message.EncodeSuspicionRequest(request))
				time.Sleep(time.Second)
				statements := slices.DeleteFunc(listSent[suspicion.Statement](network, middleID),
					func(sent sentMessage) bool { return sent.to != entryID })
				if len(statements) != expectedCount {
					t.Errorf("the entry gets %d statements, expected %d", len(statements), expectedCount)
				}
			})
		})
	}
}

// After a roster change every phone asks for a directory object, while the others' frames are still queued.
func TestUrgentRequestWaitsForTheQueuedFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startNetwork(t, 6, chain.ScheduleSlotted, nil)
		phones := make([]*testPhone, 2*maxFramesBeforeUrgent)
		for index := range phones {
			phones[index] = network.connectPhone(entryID)
		}
		network.advanceTo(2*slotLength + blockOffset)
		request := message.Uplink{Kind: message.UplinkDirectory, Request: chain.DirectoryRequest{
			Object: chain.ObjectID{Kind: chain.ObjectMixKeys, Epoch: network.Directory.Next.Epoch}, Urgent: true,
		}}
		for _, phone := range phones {
			phone.takeFrames()
			network.getMixer(entryID).HandleFrame(phone, request.Encode())
		}
		time.Sleep(slotLength / 2)
		for index, phone := range phones {
			if !slices.ContainsFunc(phone.takeFrames(), func(frame receivedFrame) bool { return len(frame.Chunk.Data) > 0 }) {
				t.Fatalf("phone %d has no chunk", index)
			}
		}
	})
}
