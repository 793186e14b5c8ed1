package dissemination

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

func selectCompactRelays(count int) *Relays {
	relays := selectTestRelays(count, nil)
	relays.AllowCompactStripes()
	return relays
}

func generateData(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

// forgeLastByte returns a copy of shard with another payload.
func forgeLastByte(shard *protocol.Shard) *protocol.Shard {
	forged := *shard
	forged.Data = bytes.Clone(shard.Data)
	forged.Data[len(forged.Data)-1] ^= 1
	return &forged
}

func TestCompactStreamSurvivesTwentyFailedRelays(t *testing.T) {
	data, receiver := generateData(1<<20), newTestReceiver()
	for relay, shards := range sendRecords(t, selectCompactRelays(239), data) {
		for _, shard := range shards {
			if !shard.IsCompact {
				t.Fatalf("stripe %d is not compact", shard.Index)
			}
			if relay < 20 {
				continue
			}
			if _, err := receiver.HandleShardFrom(relay, shard, false); err != nil {
				t.Fatal(err)
			}
		}
	}
	if record, found := receiver.PeekRecord(); !found || !bytes.Equal(record.Data, data) {
		t.Fatal("the record is missing or differs")
	}
}

func TestBareShardsAreRelayedOnceAndAwaitTheirSignature(t *testing.T) {
	data, receiver := generateData(100_000), newTestReceiver()
	shards := sendRecords(t, selectCompactRelays(1), data)[0]
	for index, shard := range shards[signedShardCount:] {
		message, err := protocol.Decode(protocol.Encode(shard))
		if err != nil {
			t.Fatal(err)
		}
		for step, expectsForward := range []bool{false, true, false} {
			receipt, err := receiver.HandleShardFrom(chain.ValidatorID(index), message.(*protocol.Shard), step > 0)
			if err != nil || receipt.IsNew || (receipt.Forward != nil) != expectsForward {
				t.Fatalf("shard %d, step %d: receipt is %+v with error %v", index, step, receipt, err)
			}
		}
	}
	if _, err := receiver.HandleShardFrom(0, shards[0], false); err != nil {
		t.Fatal(err)
	}
	if record, found := receiver.PeekRecord(); !found || !bytes.Equal(record.Data, data) {
		t.Fatal("the record is missing or differs")
	}
}

func TestBareShardsOfEveryStripeSizeHaveAFullPayload(t *testing.T) {
	for _, relayCount := range []int{1, 239} {
		relays := selectCompactRelays(relayCount)
		for size := minCompactSize; size <= relays.getStripeCapacity(); size++ {
			if _, requiredCount := relays.countShards(size); size <= requiredCount*(1280-64) {
				t.Fatalf("%d bytes in %d shards have a payload below 1280 bytes", size, requiredCount)
			}
		}
	}
}

func TestPendingBareShardsAreBounded(t *testing.T) {
	receiver := newTestReceiver()
	for index := range 1000 {
		_, _ = receiver.HandleShardFrom(0, &protocol.Shard{Stripe: protocol.Stripe{Index: index}, Data: make([]byte, 1284), IsBare: true}, false)
	}
	if count := len(receiver.bare.pending); count != maxPendingShards {
		t.Errorf("%d shards are pending, expected %d", count, maxPendingShards)
	}
	for _, size := range []int{0, 4, 1283, 1285} {
		receipt, err := receiver.HandleShardFrom(1, &protocol.Shard{Relay: true, Data: make([]byte, size), IsBare: true}, true)
		if !errors.Is(err, ErrInvalidShard) || receipt.Forward != nil {
			t.Errorf("size %d: receipt is %+v with error %v, expected ErrInvalidShard", size, receipt, err)
		}
	}
}

func TestCompactShardWithAnotherHashOrFlagIsRejected(t *testing.T) {
	genuine := sendRecords(t, selectCompactRelays(1), generateData(100_000))[0][0]
	for name, alter := range map[string]func(*protocol.Shard){
		"hash": func(s *protocol.Shard) { s.Data[4] ^= 1 },
		"flag": func(s *protocol.Shard) { s.IsCompact = false },
	} {
		altered := forgeLastByte(genuine)
		alter(altered)
		if _, err := newTestReceiver().HandleShard(altered, false); !errors.Is(err, ErrInvalidStripe) {
			t.Errorf("altered %s: error is %v, expected ErrInvalidStripe", name, err)
		}
	}
}

func TestCorruptStripeIsRestoredFromOneHonestRepairSource(t *testing.T) {
	const faultySource, honestSource, otherPeer = 1, 2, 3
	data, random := generateData(100_000), rand.New(rand.NewPCG(1, 2))
	shards := sendRecords(t, selectCompactRelays(1), data)[0]
	requiredCount := shards[0].RequiredCount
	// The last byte of shard requiredCount-1 is padding.
	for _, forgedIndex := range []int{0, requiredCount - 1} {
		receiver := newTestReceiver()
		var errs error
		for index, shard := range shards {
			if index == forgedIndex {
				shard = forgeLastByte(shard)
			}
			receipt, err := receiver.HandleShardFrom(0, shard, true)
			if errs = errors.Join(errs, err); receipt.Forward == nil {
				t.Fatalf("shard %d is not relayed", index)
			}
			if served := receiver.SelectRepairShards(&protocol.ShardRequest{}, random); len(served) > 0 {
				t.Fatalf("%d unverified shards are served", len(served))
			}
		}
		requests := receiver.ListRepairRequests(1, 1)
		if !errors.Is(errs, ErrCorruptStripe) || len(requests) != 1 || requests[0].Held.Count() > 0 {
			t.Fatalf("error is %v and requests are %v, expected ErrCorruptStripe and a request for the whole stripe", errs, requests)
		}
		var sources chain.Bitmap
		sources.Set(faultySource)
		sources.Set(honestSource)
		receiver.AddRepairSources(requests[0], sources)
		for _, shard := range shards[len(shards)-requiredCount:] {
			shard := *shard
			shard.Relay = false
			_, _ = receiver.HandleShardFrom(otherPeer, forgeLastByte(&shard), false)
			_, _ = receiver.HandleShardFrom(faultySource, forgeLastByte(&shard), false)
			if receipt, err := receiver.HandleShardFrom(honestSource, &shard, false); err != nil || !receipt.IsNew {
				t.Fatalf("receipt is %+v with error %v, expected a new shard", receipt, err)
			}
		}
		if record, found := receiver.PeekRecord(); !found || !bytes.Equal(record.Data, data) {
			t.Fatal("the record is missing or differs")
		}
		// A shard that is only relayed must not join the verified ones.
		_, _ = receiver.HandleShard(forgeLastByte(shards[0]), true)
		for _, served := range receiver.SelectRepairShards(&protocol.ShardRequest{}, random) {
			if expected := shards[served.Data[0]].Data; served.IsBare || !bytes.HasSuffix(served.Data, expected[4:]) {
				t.Fatalf("served shard %d is forged", served.Data[0])
			}
		}
	}
}
