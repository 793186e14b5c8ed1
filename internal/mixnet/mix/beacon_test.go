package mix

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

const entryLateness = 2400 * millisecond

// commitWithLateEntry runs slot with a payment of phone, while entryID commits entryLateness after the others. It returns
// the phone's frames and whether they hold its answer.
func (n *testNetwork) commitWithLateEntry(phone *testPhone, slot uint32) (frames []receivedFrame, isAnswered bool) {
	start := time.Duration(slot) * slotLength
	n.advanceTo(start - time.Second)
	keys := phone.sendPayload(slot, requestBody)
	n.advanceTo(start + commitOffset)
	phone.takeFrames()
	n.Commit(n.t, chain.Actions{})
	for id := range n.Directory.Live.Subtract(chaintest.NewBitmap(entryID)).All() {
		n.getMixer(id).SetChainState(n.buildChainState(id))
	}
	n.advanceTo(start + commitOffset + entryLateness)
	n.getMixer(entryID).SetChainState(n.buildChainState(entryID))
	n.advanceTo(start + 8*time.Second)
	frames = phone.takeFrames()
	return frames, hasAnswer(frames, keys)
}

func TestLateEntrySendsItsFramesWithAnExitsProof(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const firstSlot, slotCount = 2, 5
		network := startNetwork(t, 15, chain.ScheduleSlotted, nil)
		phone := network.connectPhone(entryID)
		for slot := uint32(firstSlot); slot < firstSlot+slotCount; slot++ {
			frames, isAnswered := network.commitWithLateEntry(phone, slot)
			if len(frames) != 1 || !isAnswered || frames[0].Proof.Header.Height != network.Proof.Header.Height {
				t.Fatalf("slot %d has the frames %+v, expected one with the answer and its header", slot, frames)
			}
			// The replies cross two links after the exits' commit.
			expectWithin(t, "the frame", frames[0].at-time.Duration(slot)*slotLength, commitOffset+2*linkDelay, pacedFrameMargin)
		}
		counts := make(map[chain.ValidatorID]int)
		for _, id := range network.Directory.Roster.Layer(chain.LayerExit) {
			for _, sent := range listSent[message.Proof](network, id) {
				counts[sent.to]++
			}
		}
		for _, id := range network.Directory.Roster.Layer(chain.LayerEntry) {
			if counts[id] != proofCopyCount*slotCount {
				t.Errorf("entry %d got %d proofs in %d slots, expected %d in each", id, counts[id], slotCount, proofCopyCount)
			}
		}
		if count := network.getMixer(entryID).GetStatistics().ForwardedBeacons; count != slotCount {
			t.Errorf("ForwardedBeacons is %d, expected %d", count, slotCount)
		}
	})
}

func TestLateEntryWaitsForItsOwnCommitWithoutAUsableProof(t *testing.T) {
	for name, test := range map[string]struct {
		change       func(*chain.Header)
		signerCount  int
		invalidCount uint64
	}{
		"no quorum":      {func(*chain.Header) {}, 4, 2},
		"later height":   {func(header *chain.Header) { header.Height++ }, 6, 0},
		"old slot":       {func(header *chain.Header) { header.Slot = 0 }, 6, 0},
		"other roster":   {func(header *chain.Header) { header.RosterHash[0]++ }, 6, 0},
		"other mix keys": {func(header *chain.Header) { header.MixKeyEpoch++ }, 6, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := startNetwork(t, 6, chain.ScheduleSlotted, nil)
				signers := chaintest.NewBitmap([]chain.ValidatorID{0, 1, 2, 3, 4, 5}[:test.signerCount]...)
				network.update(func() {
					network.rewrite = func(sent sentMessage) []byte {
						proof, isProof := sent.content.(message.Proof)
						if !isProof || sent.to != entryID {
							return sent.data
						}
						test.change(&proof.Header)
						data := message.Proof{BlockProof: network.Certify(t, proof.Header, signers)}.Encode()
						// A repeat costs no second verification.
						time.AfterFunc(2*linkDelay, func() { network.getMixer(entryID).HandleMessage(sent.from, data) })
						return data
					}
				})
				frames, isAnswered := network.commitWithLateEntry(network.connectPhone(entryID), 2)
				if len(frames) != 1 || !isAnswered {
					t.Fatalf("the frames are %+v, expected one with the answer", frames)
				}
				expectWithin(t, "the frame", frames[0].at-2*slotLength, commitOffset+entryLateness, pacedFrameMargin)
				network.expectDrops(entryID, dropInvalidProof, test.invalidCount)
			})
		})
	}
}

// A ChainState holds private mix keys, so the recent proofs must not point into it.
func TestMixerRetainsNoEarlierChainState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startNetwork(t, 6, chain.ScheduleSlotted, nil)
		commitBlock := func() weak.Pointer[ChainState] {
			network.Commit(t, chain.Actions{})
			state := network.buildChainState(entryID)
			network.getMixer(entryID).SetChainState(state)
			synctest.Wait()
			return weak.Make(state)
		}
		earlier := commitBlock()
		commitBlock()
		network.advanceTo(slotLength)
		if runtime.GC(); earlier.Value() != nil {
			t.Error("the ChainState of the previous block is still reachable")
		}
	})
}
