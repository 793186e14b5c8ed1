package mix

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
	"github.com/bilvana/mixledger/internal/transport/peerwatch"
)

// listRemovable returns the honest mixes that some honest validator suspects, which the faulty ones can then remove.
// They tell each validator that they name the same mixes as it does, or as any other validator.
func (n *testNetwork) listRemovable(faulty chain.Bitmap) (removable chain.Bitmap) {
	n.update(func() {
		for _, claimed := range n.droppers {
			lists := slices.Clone(n.droppers)
			for id := range faulty.All() {
				lists[id] = claimed
			}
			removable = removable.Union(peerwatch.SelectDroppers(n.Directory.Roster, lists))
		}
	})
	return removable.Subtract(faulty)
}

// Nine of ten middles drop, for each exit, the packets of three entries.
func TestFaultyLayerRemovesAtMostAThirdOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, faulty := startProbingNetwork(t, 30), chaintest.NewBitmap(4, 7, 10, 13, 16, 19, 22, 25, 28)
		exits := map[uint32]chain.ValidatorID{}
		network.blockMessages(func(sent sentMessage) bool {
			switch content := sent.content.(type) {
			case message.Probe:
				exits[onion.GetCircuitID(content.Packet)] = sent.from
			case message.Packet:
				exit, isProbe := exits[onion.GetCircuitID(content.Data)]
				return isProbe && faulty.Has(sent.to) && exit%3 == 2 && (sent.from/3+10-exit/3)%10 < 3
			}
			return false
		})
		network.runSlots(15)
		if removable := network.listRemovable(faulty); removable.Count() > 3 {
			t.Fatalf("9 of 30 validators remove %v", slices.Collect(removable.All()))
		}
	})
}

// The exits' bundles are spread over a second, in the same order in every slot, and every block commits at T+9.9s.
func TestLateRepliesAndCommitsUnderLoadFrameNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startProbingNetwork(t, 30)
		network.update(func() {
			network.getExtraDelay = func(sent sentMessage) time.Duration {
				if _, isReplies := sent.content.(message.Replies); isReplies && sent.from%3 == exitID {
					return time.Duration(sent.from/3+1) * 100 * millisecond
				}
				return 0
			}
		})
		for slot := range time.Duration(15) {
			network.advanceTo((slot+3)*slotLength + 9900*millisecond)
			network.commitBlock()
			if _, accused := network.listCertifiableDroppers(chain.Bitmap{}); accused.Count() > 0 {
				t.Fatalf("%v are named after %d slots", slices.Collect(accused.All()), slot)
			}
		}
	})
}
