package history

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/longtest"
	"github.com/bilvana/mixledger/internal/storage/store"
)

func TestPeersThatRefuseLateDelayOnlyTheFirstRows(t *testing.T) {
	for name, delay := range map[string]time.Duration{"control": 0, "late refusals": callTimeout * 9 / 10} {
		t.Run(name, func(t *testing.T) {
			if delay == 0 {
				longtest.SkipUnlessEnabled(t)
			}
			runWithOldSegment(t, listEqualStakes(64), func(t *testing.T, n *testNetwork) {
				n.waitForShares()
				n.adjustConfig = func(_ *testValidator, config *Config) {
					send := config.Send
					config.Send = func(to chain.ValidatorID, message []byte) {
						time.AfterFunc(delay, func() { send(to, message) })
					}
				}
				for _, v := range n.validators[32:] {
					n.stopValidator(v)
					n.update(func() { v.behavior, v.isPassive = claimsWithoutHolding, true })
					n.startValidator(v)
				}
				service := n.validators[0].service
				m, err := service.share.loadManifest(0)
				requireNoError(t, err)
				// A peer is penalized only once a read has asked it, and the order of the peers is random.
				var durations []time.Duration
				for range 9 {
					startedAt := time.Now()
					_, err := service.fetchRow(t.Context(), m, 0, t.Context().Err)
					requireNoError(t, err)
					durations = append(durations, time.Since(startedAt))
				}
				slices.Sort(durations)
				if durations[len(durations)/2] > callTimeout/2 {
					t.Errorf("the reads took %v, expected a median of at most %v", durations, callTimeout/2)
				}
			})
		})
	}
}

func TestProofOfACodedBlockIsReadLocally(t *testing.T) {
	runWithOldSegment(t, listEqualStakes(12), func(t *testing.T, n *testNetwork) {
		n.waitForShares()
		n.requireWholeCopies(0)
		service := n.validators[0].service
		for _, height := range []uint64{1, store.HeightsPerSegment - 1} {
			record, err := service.ReadRecord(t.Context(), height)
			if actual := service.ReadProof(height); err != nil || !bytes.Equal(actual, record.Proof) {
				t.Errorf("height %d: ReadProof returned %x, and ReadRecord %x, %v", height, actual, record.Proof, err)
			}
		}
		if service.ReadProof(0) != nil || service.ReadProof(9*store.HeightsPerSegment) != nil {
			t.Error("ReadProof returned the proof of a block that does not exist")
		}
	})
}
