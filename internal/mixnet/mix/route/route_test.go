package route

import (
	"math"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/mixnet/sphinx"
)

func TestRoutesAvoidDeadMixesAndHaveIndependentExponentialDelays(t *testing.T) {
	const routeCount, mean = 20000, 200 * time.Millisecond
	view := chaintest.NewNetwork(t, 9, chain.GetDefaultParameters("")).Directory.GetView()
	view.Live = view.Live.Subtract(chaintest.NewBitmap(1, 2))
	source := NewSeededSource([32]byte{})
	var longCounts [6]float64
	var bothLongCount float64
	for range routeCount {
		route := source.DrawRoute(&view, mean, 0, 1, sphinx.ReplyAddress{})
		for _, hop := range append(route.Forward[:], route.Reply[:]...) {
			if !view.Live.Has(chain.ValidatorID(hop.Node)) {
				t.Fatalf("route uses the dead mix %d", hop.Node)
			}
		}
		forward, reply := route.Forward, route.Reply
		for index, delay := range []time.Duration{forward[0].Delay, forward[1].Delay, forward[2].Delay, route.ExitReplyDelay, reply[0].Delay, reply[1].Delay} {
			if delay > mean {
				longCounts[index]++
			}
		}
		if forward[0].Delay > mean && forward[1].Delay > mean {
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
