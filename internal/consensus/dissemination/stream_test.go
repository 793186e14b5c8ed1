package dissemination

import (
	"bytes"
	"crypto/sha512"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

const testRate = 20_000_000

// hashSigner is an insecure signer.
type hashSigner struct{ chain.Signer }

func (hashSigner) Sign(message []byte) chain.Signature { return sha512.Sum384(message) }

func newTestReceiver() *Receiver {
	return NewReceiver(Round{}, 4<<20, func(message []byte, signature chain.Signature) bool { return signature == hashSigner{}.Sign(message) })
}

func selectTestRelays(count int, capacities Capacities) *Relays {
	var candidates chain.Bitmap
	for id := range chain.ValidatorID(count) {
		candidates.Set(id)
	}
	return SelectRelays(candidates, capacities, testRate, false, rand.New(rand.NewPCG(1, 2)))
}

// sendRecords returns the shards of each relay. The last record is the actions.
func sendRecords(t *testing.T, relays *Relays, records ...[]byte) map[chain.ValidatorID][]*protocol.Shard {
	t.Helper()
	shards := make(map[chain.ValidatorID][]*protocol.Shard)
	sender := NewSender(Round{Position: protocol.Position{Height: 1 << 27, Round: 99}}, hashSigner{}, relays, func(relay chain.ValidatorID, shard *protocol.Shard) {
		if size := len(protocol.Encode(shard)); size > 1412 {
			t.Fatalf("a shard message has %d bytes, expected one datagram", size)
		}
		shards[relay] = append(shards[relay], shard)
	})
	var err error
	for _, record := range records[:len(records)-1] {
		err = errors.Join(err, sender.Write(record))
	}
	_, _, closeErr := sender.Close(records[len(records)-1])
	if err = errors.Join(err, closeErr); err != nil {
		t.Fatal(err)
	}
	return shards
}

func TestStreamSurvivesFailedRelays(t *testing.T) {
	data := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	records := [][]byte{data[:100], data[100:700_000], data[700_000:], {1, 2}}
	for relayCount, failedCount := range map[int]int{1: 0, 2: 0, 3: 1, 8: 2, 30: 10, 59: 10, 239: 20, 479: 30} {
		receiver := newTestReceiver()
		for relay, shards := range sendRecords(t, selectTestRelays(relayCount, nil), records...) {
			for _, shard := range slices.Backward(shards) {
				if int(relay) < failedCount {
					break
				}
				if _, err := receiver.HandleShard(shard, false); err != nil {
					t.Fatal(err)
				}
			}
		}
		for index, expected := range records {
			if record, found := receiver.PeekRecord(); !found || !bytes.Equal(record.Data, expected) || record.IsLast != (index == len(records)-1) {
				t.Fatalf("%d of %d relays failed: record %d is missing or differs", failedCount, relayCount, index)
			}
			receiver.SkipRecord()
		}
	}
}

// Two stripes with equal data have equal roots, so only the signed header tells them apart.
func TestStripeCannotBeMovedOrRelabelled(t *testing.T) {
	genuine := sendRecords(t, selectTestRelays(1, nil), make([]byte, 1<<20), nil)[0][300]
	for name, alter := range map[string]func(*protocol.Shard){
		"index":          func(s *protocol.Shard) { s.Index++ },
		"round":          func(s *protocol.Shard) { s.Round++ },
		"height":         func(s *protocol.Shard) { s.Height++ },
		"shard count":    func(s *protocol.Shard) { s.ShardCount-- },
		"required count": func(s *protocol.Shard) { s.RequiredCount++ },
	} {
		altered := *genuine
		alter(&altered)
		if _, err := newTestReceiver().HandleShard(&altered, true); !errors.Is(err, ErrInvalidStripe) {
			t.Errorf("altered %s: error is %v, expected ErrInvalidStripe", name, err)
		}
	}
}

func TestOnlyTheProposerCanHaveAShardRelayedOnce(t *testing.T) {
	shard, receiver := sendRecords(t, selectTestRelays(1, nil), make([]byte, 5000), nil)[0][0], newTestReceiver()
	for index, step := range []struct{ isFromProposer, expectsForward bool }{{false, false}, {true, true}, {true, false}} {
		if receipt, err := receiver.HandleShard(shard, step.isFromProposer); err != nil || (receipt.Forward != nil) != step.expectsForward {
			t.Fatalf("step %d: receipt is %+v with error %v", index, receipt, err)
		}
	}
}

func TestRelaySharesFollowCapacityUpToTheMedian(t *testing.T) {
	shards := sendRecords(t, selectTestRelays(9, Capacities{0: testRate / 4, 1: testRate * 6 / 10, 2: 100 * testRate}), make([]byte, 1<<20), nil)
	usual := len(shards[8])
	for relay, expected := range map[chain.ValidatorID]int{0: 0, 1: usual * 6 / 10, 2: usual} {
		if count := len(shards[relay]); count < expected-2 || count > expected+2 {
			t.Errorf("relay %d has %d shards, expected %d", relay, count, expected)
		}
	}
}

func TestRedealtShardsGoToWorkingRelaysAndCompleteTheStripe(t *testing.T) {
	const failedCount = 30
	receiver, random := newTestReceiver(), rand.New(rand.NewPCG(3, 4))
	lostCount := 0
	sender := NewSender(Round{}, hashSigner{}, selectTestRelays(100, nil), func(relay chain.ValidatorID, shard *protocol.Shard) {
		if relay < failedCount {
			lostCount++
		} else if _, err := receiver.HandleShard(shard, false); err != nil {
			t.Fatal(err)
		}
	})
	stripeCount, _, err := sender.Close(make([]byte, 200_000))
	requests := receiver.ListRepairRequests(stripeCount, 1)
	if err != nil || len(requests) != 1 {
		t.Fatalf("%d repair requests with error %v, expected 1", len(requests), err)
	}
	lostCount = 0
	sender.RedealShards(requests[0], random)
	if _, found := receiver.PeekRecord(); !found || lostCount > 0 {
		t.Fatalf("record is found: %v; %d shards went to failed relays again", found, lostCount)
	}
}
