package erasure

import (
	"fmt"
	"slices"
)

// Assembler collects the shards of one stripe and restores its data. It holds at
// most one shard per index. It is not safe for concurrent use.
type Assembler struct {
	codec      *Codec
	root       Root
	shards     [][]byte
	shardCount int
	data       []byte
}

// NewAssembler returns an empty assembler for the stripe with root.
func (c *Codec) NewAssembler(root Root) *Assembler {
	return &Assembler{codec: c, root: root, shards: make([][]byte, c.shardCount)}
}

// Add verifies an encoded shard, retains it without copying, and returns its
// index. It restores the stripe when enough distinct shards are present. A
// duplicate is not an error. After ErrCorruptStripe the assembler is empty.
func (a *Assembler) Add(shard []byte) (index int, err error) {
	index, err = a.codec.VerifyShard(a.root, shard)
	if err != nil || a.shards[index] != nil || a.codec.isCompact && a.IsComplete() {
		return index, err
	}
	a.shards[index] = shard
	a.shardCount++
	if a.shardCount == a.codec.requiredCount {
		err = a.restoreData(readDataSize(shard))
	}
	return index, err
}

func (a *Assembler) restoreData(dataSize int) error {
	payloadSize := a.codec.computePayloadSize(dataSize)
	data := make([]byte, a.codec.requiredCount*payloadSize)
	payloads := make([][]byte, len(a.shards))
	for index, shard := range a.shards {
		if index < a.codec.requiredCount {
			payloads[index] = data[index*payloadSize:][:0:payloadSize]
			if shard != nil {
				payloads[index] = append(payloads[index], shard[a.codec.getPayloadOffset():]...)
			}
		} else if shard != nil {
			payloads[index] = shard[a.codec.getPayloadOffset():]
		}
	}
	if err := restoreDataPayloads(payloads, a.codec.requiredCount); err != nil {
		return fmt.Errorf("restore stripe: %w", err)
	}
	// With the padding checked too, the retained shards are those of a consistent coding and can be served to others.
	if a.codec.isCompact && (hashRoot(a.codec.shardCount, dataSize, hashData(data[:dataSize])) != a.root ||
		slices.ContainsFunc(data[dataSize:], func(value byte) bool { return value != 0 })) {
		clear(a.shards)
		a.shardCount = 0
		return ErrCorruptStripe
	}
	a.data = data[:dataSize]
	return nil
}

// CloneEmpty returns an empty assembler for the same stripe.
func (a *Assembler) CloneEmpty() *Assembler { return a.codec.NewAssembler(a.root) }

// IsComplete reports whether the stripe has been restored.
func (a *Assembler) IsComplete() bool { return a.data != nil }

// GetData returns the stripe's data, or nil before IsComplete.
func (a *Assembler) GetData() []byte { return a.data }

// GetShard returns the encoded shard received for index, or nil.
func (a *Assembler) GetShard(index int) []byte {
	if index < 0 || index >= len(a.shards) {
		return nil
	}
	return a.shards[index]
}

// CountNeededShards returns how many more distinct shards restore the stripe.
func (a *Assembler) CountNeededShards() int { return max(0, a.codec.requiredCount-a.shardCount) }
