package erasure

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
)

func generateData(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func encodeTestStripe(tb testing.TB, shardCount, dataSize int) (*Codec, *Stripe) {
	tb.Helper()
	codec, err := NewCodec(shardCount, (2*shardCount+2)/3)
	if err != nil {
		tb.Fatal(err)
	}
	stripe, err := codec.EncodeStripe(generateData(min(dataSize, codec.GetStripeCapacity())))
	if err != nil {
		tb.Fatal(err)
	}
	return codec, stripe
}

func assembleStripe(tb testing.TB, codec *Codec, stripe *Stripe, order []int) *Assembler {
	tb.Helper()
	assembler := codec.NewAssembler(stripe.Root)
	for _, index := range order[:codec.requiredCount] {
		if assembler.IsComplete() {
			tb.Fatal("stripe is complete before the required shard count")
		}
		if actual, err := assembler.Add(stripe.Shards[index]); err != nil || actual != index {
			tb.Fatalf("Add(shard %d) = %d, %v", index, actual, err)
		}
	}
	return assembler
}

func TestAnyTwoThirdsRestoreStripe(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, shardCount := range []int{1, 2, 3, 4, 5, 7, 16, 100, 240, 255, MaxShardCount} {
		for _, dataSize := range []int{0, 1, 65, 10_000, 1 << 30} {
			codec, stripe := encodeTestStripe(t, shardCount, dataSize)
			parityFirst := slices.SortedFunc(slices.Values(random.Perm(shardCount)), func(a, b int) int { return b - a })
			for _, order := range [][]int{random.Perm(shardCount), parityFirst} {
				assembler := assembleStripe(t, codec, stripe, order)
				if !assembler.IsComplete() || !bytes.Equal(assembler.GetData(), stripe.Data) {
					t.Fatalf("shardCount %d, dataSize %d: restored data differs", shardCount, dataSize)
				}
			}
			if size := len(stripe.Shards[0]); size > MaxShardSize {
				t.Fatalf("shard has %d bytes, limit %d", size, MaxShardSize)
			}
		}
	}
}

func TestEncodeStripeRejectsDataAboveTheCapacity(t *testing.T) {
	codec, _ := encodeTestStripe(t, 4, 0)
	if _, err := codec.EncodeStripe(generateData(codec.GetStripeCapacity() + 1)); err == nil {
		t.Fatal("EncodeStripe succeeded")
	}
}

func TestNewCodecRejectsShardCountOutOfRange(t *testing.T) {
	for _, shardCount := range []int{-1, 0, 1, MaxShardCount + 1} {
		if _, err := NewCodec(shardCount, 2); err == nil {
			t.Errorf("NewCodec(%d) succeeded", shardCount)
		}
	}
}

func TestEveryBitFlipIsRejected(t *testing.T) {
	codec, stripe := encodeTestStripe(t, 7, 300)
	assembler := codec.NewAssembler(stripe.Root)
	for bit := range 8 * len(stripe.Shards[2]) {
		shard := slices.Clone(stripe.Shards[2])
		shard[bit/8] ^= 1 << (bit % 8)
		if _, err := assembler.Add(shard); !errors.Is(err, ErrInvalidShard) {
			t.Fatalf("bit %d: error is %v, expected ErrInvalidShard", bit, err)
		}
	}
}

func TestDuplicateShardCountsOnce(t *testing.T) {
	codec, stripe := encodeTestStripe(t, 7, 300)
	assembler := codec.NewAssembler(stripe.Root)
	for range 7 {
		if _, err := assembler.Add(stripe.Shards[6]); err != nil {
			t.Fatal(err)
		}
	}
	if needed := assembler.CountNeededShards(); needed != 4 || assembler.GetShard(6) == nil || assembler.GetShard(5) != nil {
		t.Fatalf("CountNeededShards = %d, expected 4 with only shard 6 held", needed)
	}
}

func FuzzVerifyShard(f *testing.F) {
	codec, stripe := encodeTestStripe(f, 7, 300)
	f.Add(stripe.Shards[0])
	f.Add([]byte{0, 0, 255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, shard []byte) {
		if index, err := codec.VerifyShard(stripe.Root, shard); err == nil && !bytes.Equal(shard, stripe.Shards[index]) {
			t.Fatalf("accepted a forged shard at index %d", index)
		}
	})
}

func BenchmarkEncodeStripe(b *testing.B) {
	codec, stripe := encodeTestStripe(b, 240, 1<<30)
	b.SetBytes(int64(len(stripe.Data)))
	for b.Loop() {
		if _, err := codec.EncodeStripe(stripe.Data); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkAssembleStripe(b *testing.B) {
	codec, stripe := encodeTestStripe(b, 240, 1<<30)
	random := rand.New(rand.NewPCG(1, 2))
	b.SetBytes(int64(len(stripe.Data)))
	for b.Loop() {
		assembleStripe(b, codec, stripe, random.Perm(240))
	}
}
