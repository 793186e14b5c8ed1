package erasure

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func drawData(random *rand.Rand, size int) []byte {
	data := make([]byte, size)
	for index := range data {
		data[index] = byte(random.Uint32())
	}
	return data
}

func forgeShard(random *rand.Rand, shard []byte) []byte {
	forged := slices.Clone(shard)
	forged[len(forged)-1-random.IntN(payloadAlignment)] ^= 1 << random.IntN(8)
	return forged
}

func TestAnyRequiredShardsRestoreTheData(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		code := Code{ShardCount: 1 + random.IntN(MaxShardCount), HasProofs: random.IntN(2) == 0}
		code.RequiredCount = 1 + random.IntN(code.ShardCount)
		code.DataSize = random.IntN(1+code.RequiredCount*GetMaxPayloadSize(code.HasProofs)) >> random.IntN(20)
		data := drawData(random, code.DataSize)
		shards, hash := code.Encode(data)
		decoder := code.NewDecoder(hash, random)
		for count, index := range random.Perm(code.ShardCount)[:code.RequiredCount] {
			if isNew, err := decoder.Add(index, shards[index]); !isNew || err != nil || len(shards[index]) > MaxShardSize {
				t.Fatalf("%+v: shard %d of %d bytes gave %v, %v", code, count, len(shards[index]), isNew, err)
			}
		}
		if !decoder.IsRestored() || !bytes.Equal(decoder.GetData(), data) {
			t.Fatalf("%+v: the data was not restored", code)
		}
	}
}

func TestEachForgedShardCostsTwoSpareOnes(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 200 {
		code := Code{RequiredCount: 2 + random.IntN(200)}
		forgedCount := 1 + random.IntN(min(code.RequiredCount, 20))
		code.ShardCount = code.RequiredCount + 2*forgedCount + random.IntN(10)
		code.DataSize = code.RequiredCount * payloadAlignment * (1 + random.IntN(3))
		data := drawData(random, code.DataSize)
		shards, hash := code.Encode(data)
		decoder := code.NewDecoder(hash, random)
		for count, index := range random.Perm(code.ShardCount)[:code.RequiredCount+2*forgedCount] {
			shard := shards[index]
			if count < forgedCount {
				shard = forgeShard(random, shard)
			}
			if _, err := decoder.Add(index, shard); err != nil || count+1 == code.RequiredCount && !decoder.IsCorrupt() {
				t.Fatalf("%+v: shard %d gave %v, and IsCorrupt is %v", code, count, err, decoder.IsCorrupt())
			}
		}
		if !bytes.Equal(decoder.GetData(), data) {
			t.Fatalf("%+v: the data was not restored beside %d forged shards", code, forgedCount)
		}
	}
}

func TestProofsRejectForgedAndMovedShards(t *testing.T) {
	random, code := rand.New(rand.NewPCG(5, 6)), Code{DataSize: 5000, ShardCount: 30, RequiredCount: 20, HasProofs: true}
	shards, hash := code.Encode(drawData(random, code.DataSize))
	for name, shard := range map[string][]byte{"forged": forgeShard(random, shards[3]), "moved": shards[4], "short": shards[3][1:]} {
		if _, err := code.NewDecoder(hash, random).Add(3, shard); !errors.Is(err, ErrInvalidShard) {
			t.Errorf("a %s shard gave %v, expected %v", name, err, ErrInvalidShard)
		}
	}
}

func TestShardsThatAreNotOneCodewordRestoreNothing(t *testing.T) {
	random, code := rand.New(rand.NewPCG(7, 8)), Code{DataSize: 5000, ShardCount: 30, RequiredCount: 20, HasProofs: true}
	shards, _ := code.Encode(drawData(random, code.DataSize))
	shards[29] = forgeShard(random, shards[29])
	decoder := code.NewDecoder(CommitShards(shards), random)
	for index, shard := range shards {
		if _, err := decoder.Add(index, shard); err != nil || decoder.IsRestored() {
			t.Fatalf("shard %d gave %v, and IsRestored is %v", index, err, decoder.IsRestored())
		}
	}
}

// FuzzAddShard adds one arbitrary shard before the true ones. A proof must reject it unless it is true, and a plain
// one must cost no more than the spare shards.
func FuzzAddShard(f *testing.F) {
	data := drawData(rand.New(rand.NewPCG(9, 10)), 300)
	for _, hasProofs := range []bool{false, true} {
		shards, _ := Code{DataSize: len(data), ShardCount: 7, RequiredCount: 4, HasProofs: hasProofs}.Encode(data)
		f.Add(hasProofs, 0, shards[0])
		f.Add(hasProofs, 5, shards[1])
		f.Add(hasProofs, -1, []byte{255})
	}
	f.Fuzz(func(t *testing.T, hasProofs bool, index int, shard []byte) {
		code := Code{DataSize: len(data), ShardCount: 7, RequiredCount: 4, HasProofs: hasProofs}
		shards, hash := code.Encode(data)
		decoder := code.NewDecoder(hash, rand.New(rand.NewPCG(1, 2)))
		_, err := decoder.Add(index, shard)
		if err == nil && hasProofs && !bytes.Equal(shard, shards[index]) {
			t.Fatalf("accepted a forged shard at index %d", index)
		}
		for trueIndex, trueShard := range shards {
			if _, err := decoder.Add(trueIndex, trueShard); err != nil {
				t.Fatalf("true shard %d gave %v", trueIndex, err)
			}
		}
		if !bytes.Equal(decoder.GetData(), data) {
			t.Fatalf("a shard at index %d kept the data from being restored", index)
		}
	})
}

func BenchmarkRestoreFullStripe(b *testing.B) {
	random, code := rand.New(rand.NewPCG(1, 2)), Code{DataSize: 227 * MaxShardSize, ShardCount: 256, RequiredCount: 227}
	shards, hash := code.Encode(drawData(random, code.DataSize))
	for _, forgedCount := range []int{0, 1, 10} {
		b.Run(fmt.Sprint(forgedCount, "_forged"), func(b *testing.B) {
			for b.Loop() {
				decoder := code.NewDecoder(hash, random)
				for count, index := range random.Perm(code.ShardCount) {
					shard := shards[index]
					if count < forgedCount {
						shard = forgeShard(random, shard)
					}
					_, _ = decoder.Add(index, shard)
				}
			}
		})
	}
}
