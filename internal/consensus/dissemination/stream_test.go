package dissemination

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

const testLaneLimit = 1 << 20

type dealtShard struct {
	relay chain.ValidatorID
	shard *protocol.Shard
}

// newTestStream returns the stream of self in a round that validator 0 proposes, with a second range of validator 1.
func newTestStream(self chain.ValidatorID, memberCount int) *Stream {
	plan := &protocol.Plan{Ranges: []protocol.Range{{Builder: 0}, {Builder: 1}}}
	for id := 1; id < memberCount; id++ {
		plan.Relays.Set(chain.ValidatorID(id))
	}
	return NewStream(Config{Self: self, Plan: plan, GetLaneLimit: func(int) int { return testLaneLimit }, Random: rand.New(rand.NewPCG(1, 2))})
}

func dealRandomLane(dealer *Stream, size int) (data []byte, part protocol.Part, shards []dealtShard) {
	data = make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	part = dealer.DealLane(1, data, func(relay chain.ValidatorID, shard *protocol.Shard) {
		shards = append(shards, dealtShard{relay, shard})
	})
	return data, part, shards
}

func TestLaneSurvivesTheToleratedRelays(t *testing.T) {
	for memberCount, failedCount := range map[int]int{3: 0, 4: 1, 24: 7, 60: 12, 240: 20, 480: 30, 960: 12} {
		for _, size := range []int{0, 1, 5000, 40_000, 305_088, 305_089, testLaneLimit} {
			data, part, shards := dealRandomLane(newTestStream(1, memberCount), size)
			receiver := newTestStream(0, memberCount)
			for _, dealt := range shards {
				if int(dealt.relay) <= failedCount && size > minPlainSize || int(dealt.relay) == failedCount {
					continue
				}
				if _, err := receiver.HandleShard(dealt.relay, dealt.shard); err != nil || len(protocol.Encode(dealt.shard)) > 1414 {
					t.Fatalf("%d members, %d bytes: a message of %d bytes gave %v", memberCount, size, len(protocol.Encode(dealt.shard)), err)
				}
			}
			restored, isRestored := receiver.FindRestoredPart(1)
			if !isRestored || !restored.Equal(part) || !receiver.IsValid(part) || !bytes.Equal(receiver.GetData(part), data) {
				t.Fatalf("%d members, %d bytes: the lane was not restored", memberCount, size)
			}
		}
	}
}

func TestOnlyItsRelaySuppliesAShardAndForwardsItOnce(t *testing.T) {
	_, _, shards := dealRandomLane(newTestStream(1, 60), 100_000)
	dealt := shards[slices.IndexFunc(shards, func(dealt dealtShard) bool { return dealt.relay > 2 })]
	if _, err := newTestStream(0, 60).HandleShard(1, dealt.shard); !errors.Is(err, ErrInvalidShard) {
		t.Errorf("a shard straight from its dealer gave %v, expected %v", err, ErrInvalidShard)
	}
	relay := newTestStream(dealt.relay, 60)
	for _, step := range []struct {
		from      chain.ValidatorID
		mustRelay bool
	}{{2, false}, {1, true}, {1, false}} {
		if receipt, _ := relay.HandleShard(step.from, dealt.shard); receipt.MustRelay != step.mustRelay {
			t.Errorf("%+v: MustRelay is %v", step, receipt.MustRelay)
		}
	}
}

func TestOneRelayCannotFillTheMemory(t *testing.T) {
	_, _, shards := dealRandomLane(newTestStream(1, 240), 100_000)
	receiver, shard := newTestStream(0, 240), *shards[0].shard
	for count := range 1000 {
		shard.Stripe.Hash = [16]byte{byte(count), byte(count >> 8)}
		_, _ = receiver.HandleShard(shards[0].relay, &shard)
	}
	if count := len(receiver.stripes); count == 0 || count > 40 {
		t.Fatalf("the relay created %d stripes, expected 1 to 40", count)
	}
}

func TestRepairSurvivesForgingRelaysAndSources(t *testing.T) {
	dealer, receiver := newTestStream(1, 60), newTestStream(0, 60)
	data, part, shards := dealRandomLane(dealer, 100_000)
	forge := func(shard *protocol.Shard) *protocol.Shard {
		forged := *shard
		forged.Data = bytes.Repeat([]byte{byte(shard.ShardIndex)}, len(shard.Data))
		return &forged
	}
	for index, dealt := range shards[:50] {
		if index%3 == 0 {
			dealt.shard = forge(dealt.shard)
		}
		_, _ = receiver.HandleShard(dealt.relay, dealt.shard)
	}
	const faultySource, honestSource = 2, 3
	for range 2 {
		request, _ := receiver.RequestRepair(part.GetStripe(0), chain.Bitmap{1<<faultySource | 1<<honestSource})
		for _, shard := range dealer.SelectRepairShards(1, 0, request) {
			_, _ = receiver.HandleShard(faultySource, forge(shard))
			_, _ = receiver.HandleShard(honestSource, shard)
		}
	}
	if !receiver.HasData(part) || !bytes.Equal(receiver.GetData(part), data) {
		t.Fatal("two requests did not restore the lane")
	}
}

func TestRelaysShareInProportionToTheirUplinks(t *testing.T) {
	plan, capacities := &protocol.Plan{}, Capacities{1: 1e9, 2: 20e6, 3: 18e6, 4: 20e6, 5: 12e6, 6: 5e6}
	roster := chaintest.NewNetwork(t, 8, chain.GetDefaultParameters("")).Directory.Roster
	capacities.SelectRelays(plan, roster, chain.Bitmap{0xfe}, 20e6)
	if plan.Relays != (chain.Bitmap{0xbe}) || plan.HalfRelays != (chain.Bitmap{1 << 5}) || plan.Paced != (chain.Bitmap{1 << 6}) {
		t.Fatalf("relays are %08b, half relays %08b and paced %08b", plan.Relays[0], plan.HalfRelays[0], plan.Paced[0])
	}
	if turns := newLayout(protocol.Position{}, 0, plan).turns; len(turns) != 11 {
		t.Fatalf("two turns are %v, expected each relay twice and validator 5 once", turns)
	}
}
