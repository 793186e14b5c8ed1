package route

import (
	"math"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
)

func TestRoutesAvoidDeadMixesAndHaveIndependentExponentialDelays(t *testing.T) {
	const routeCount = 20000
	view := chaintest.NewNetwork(t, 9, chain.GetDefaultParameters("")).Directory.GetView()
	view.Live = view.Live.Subtract(chaintest.NewBitmap(1, 2))
	mean := view.Roster.Parameters.MeanHopDelay
	source := NewSeededSource([32]byte{})
	var longCounts [3]float64
	var bothLongCount float64
	for range routeCount {
		route := source.DrawRoute(&view, onion.Label{})
		for _, hop := range []onion.Hop{route.Middle, route.Exit} {
			if !view.Live.Has(chain.ValidatorID(hop.Node)) {
				t.Fatalf("route uses the dead mix %d", hop.Node)
			}
		}
		for index, delay := range []time.Duration{route.EntryDelay, route.Middle.Delay, route.Exit.Delay} {
			if delay > mean {
				longCounts[index]++
			}
		}
		if route.EntryDelay > mean && route.Middle.Delay > mean {
			bothLongCount++
		}
	}
	for index, count := range longCounts {
		if share := count / routeCount; math.Abs(share-1/math.E) > 0.015 {
			t.Errorf("hop %d: %.3f of the delays exceed the mean, expected 1/e", index, share)
		}
	}
	if share := bothLongCount / routeCount; math.Abs(share-math.Exp(-2)) > 0.01 {
		t.Errorf("%.3f of the routes have two long delays, expected 1/e^2", share)
	}
}

func TestOnlyTheDelaysOfBatchedPacketsHaveABoundedSum(t *testing.T) {
	const drawCount = 10_000
	source, view := NewSeededSource([32]byte{1}), chaintest.NewNetwork(t, 3, chain.GetDefaultParameters("")).Directory.GetView()
	for isBatched, expectedShare := range map[bool]float64{true: 0, false: 0.014} {
		longCount := 0
		for range drawCount {
			if drawn := source.DrawRoute(&view, onion.Label{IsBatched: isBatched}); drawn.SumDelays() > 600*time.Millisecond {
				longCount++
			}
		}
		if share := float64(longCount) / drawCount; share < expectedShare/2 || share > expectedShare*2 {
			t.Errorf("isBatched %t: a share of %v has over 0.6 s of delays, expected %v", isBatched, share, expectedShare)
		}
	}
}
