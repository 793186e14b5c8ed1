package inprocess

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/longtest"
)

var instantStep = flag.Duration("instant-step", 0, "fail mixes at every multiple of this offset, not only at the worst")

// listInstants returns offsets from a slot boundary. The default suite runs only the first.
func listInstants(worst ...time.Duration) (instants []time.Duration) {
	if *instantStep == 0 {
		return longtest.Choose(worst[:1], worst)
	}
	for offset := time.Duration(0); offset < 10*time.Second; offset += *instantStep {
		instants = append(instants, offset)
	}
	return instants
}

// measureLayerLoss fails a quarter of layer at offset from a boundary, in the second of four slots of payments.
func measureLayerLoss(
	t *testing.T, layer int, offset time.Duration, fail func(*Network, int),
) (result measurement) {
	Run(t, *validatorCount, func(_ *testing.T, n *Network) {
		phones := n.openPhones(AccountCount)
		failAt := n.Genesis.GetSlotStart(n.Genesis.GetSlot(time.Now()) + 2).Add(offset)
		time.AfterFunc(time.Until(failAt), func() {
			for index := range *validatorCount / chain.LayerCount / 4 {
				fail(n, layer-1+chain.LayerCount*(1+3*index))
			}
		})
		result = n.measurePayments(phones, 4)
	})
	return result
}

func TestQuarterOfALayerFailsWithAtMostOneLostSlot(t *testing.T) {
	t.Parallel()
	const millisecond = time.Millisecond
	isolate := func(n *Network, index int) { n.SetIsolated(index, true) }
	partition := func(n *Network, index int) { n.SetPartitioned(index, true) }
	for _, test := range []struct {
		name     string
		layer    int
		fail     func(*Network, int)
		instants []time.Duration
	}{
		{"middles", chain.LayerMiddle, isolate, listInstants(100*millisecond, 1100*millisecond)},
		{"exits", chain.LayerExit, isolate, listInstants(100*millisecond, 1100*millisecond)},
		{"entries", chain.LayerEntry, isolate, listInstants(1000*millisecond, 9000*millisecond)},
		{"partitioned entries", chain.LayerEntry, partition, listInstants(5000*millisecond, 9000*millisecond)},
	} {
		for _, offset := range test.instants {
			t.Run(fmt.Sprint(test.name, " at ", offset), func(t *testing.T) {
				if test.layer == chain.LayerMiddle || test.name == "entries" {
					longtest.SkipUnlessEnabled(t)
				}
				t.Parallel()
				result := measureLayerLoss(t, test.layer, offset, test.fail)
				t.Log(result)
				// An entry that fails between its phones' packets and their frames takes the replies with it.
				// A later failure costs the next slot, unless the entry reports its isolation before the next packets.
				isReported := test.name == "partitioned entries" && offset >= 2*time.Second && offset <= 7*time.Second
				if result.p99 > 24*time.Second ||
					isReported && (result.lostSlotShare > 0.01 || result.p99 > 17*time.Second) {
					t.Error("expected a p99 of at most 24 s, and after a reported isolation 17 s and no lost slot")
				}
				if test.layer == chain.LayerEntry && result.maxOffset > 12*time.Second {
					t.Errorf("maxOffset is %v, expected at most one lost slot and 2s", result.maxOffset)
				}
			})
		}
	}
}
