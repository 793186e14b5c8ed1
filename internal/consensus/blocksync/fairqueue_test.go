package blocksync

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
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

func createQueue(t *testing.T, uplinkBitsPerSecond int64, stakes []uint64) (*fairQueue, *manualClock) {
	t.Helper()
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
	queue := newFairQueue(clock, uplinkBitsPerSecond)
	queue.SetRoster(roster)
	return &queue, clock
}

// Twelve of 240 members hold 32% of the stake and always have requests waiting, whose responses differ in size.
func TestEveryRepairRequestOfASmallMemberIsAnswered(t *testing.T) {
	const floodingCount, requestCount, interval, step = 12, 20, 20 * time.Second, 100 * time.Millisecond
	stakes := append(slices.Repeat([]uint64{9}, floodingCount), slices.Repeat([]uint64{1}, 228)...)
	for name, isFlooding := range map[string]bool{"control": false, "flood": true} {
		t.Run(name, func(t *testing.T) {
			queue, clock := createQueue(t, 20_000_000, stakes)
			answeredCount, random := 0, rand.New(rand.NewPCG(1, 2))
			respond := func() int { return maxResponseSize - random.IntN(maxResponseSize/2) }
			for index := range requestCount * interval / step {
				for id := chain.ValidatorID(0); isFlooding && id < floodingCount; id++ {
					queue.QueueRequest(id, index%4, respond)
				}
				if index*step%interval == time.Second {
					queue.QueueRequest(floodingCount, index, func() int {
						answeredCount++
						return 3000
					})
				}
				queue.serveRequests()
				clock.now = clock.now.Add(step)
			}
			if answeredCount != requestCount {
				t.Fatalf("%d requests were answered, expected %d", answeredCount, requestCount)
			}
		})
	}
}

// The members always have a request waiting, and their responses differ in size.
func TestUplinkIsDividedByStakeAndMeanStake(t *testing.T) {
	const uplinkBitsPerSecond, duration, step = 20_000_000, 10 * time.Minute, 10 * time.Millisecond
	stakes, costs := []uint64{600, 299, 100, 1}, []int{3000, 64_000, maxResponseSize, 64_000}
	queue, clock := createQueue(t, uplinkBitsPerSecond, stakes)
	sentBytes := make([]int, len(stakes))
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
