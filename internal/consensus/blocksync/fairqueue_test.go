package blocksync

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
)

type manualClock struct {
	Environment
	now time.Time
}

func (c *manualClock) GetTime() time.Time                { return c.now }
func (c *manualClock) HasReached(instant time.Time) bool { return !instant.After(c.now) }
func (c *manualClock) CountDrop(string)                  {}

// The members always have a request waiting, and their responses differ in size.
func TestUplinkIsDividedByStakeAndMeanStake(t *testing.T) {
	const uplinkBitsPerSecond, duration, step = 20_000_000, 10 * time.Minute, 10 * time.Millisecond
	stakes, costs := []uint64{600, 299, 100, 1}, []int{3000, 64_000, maxResponseSize, 64_000}
	var members []chain.Member
	for index, stake := range stakes {
		members = append(members, chaintest.NewValidator(fmt.Sprint("v", index)).Member)
		members[index].Stake = stake
	}
	chain.AssignLayers(members)
	roster, err := chain.NewRoster(0, members, chain.Protocol{Format: chain.Format1})
	if err != nil {
		t.Fatal(err)
	}
	clock := &manualClock{now: time.Unix(1000, 0)}
	queue, sentBytes := newFairQueue(clock, uplinkBitsPerSecond), make([]int, len(stakes))
	queue.SetRoster(roster)
	for range duration / step {
		for id, cost := range costs {
			for key := range 16 {
				queue.QueueRequest(chain.ValidatorID(id), key, func() int {
					sentBytes[id] += cost
					return cost
				})
			}
		}
		queue.serveRequests()
		clock.now = clock.now.Add(step)
	}
	for id, stake := range stakes {
		expected := uplinkBitsPerSecond / 8 * duration.Seconds() * servedUplinkPercent / 100 * float64(stake+250) / 2000
		if math.Abs(float64(sentBytes[id])/expected-1) > 0.02 {
			t.Errorf("member %d got %d bytes, expected %.0f", id, sentBytes[id], expected)
		}
	}
}
