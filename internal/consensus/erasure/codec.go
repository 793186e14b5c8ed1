// Package erasure erasure-codes data for dissemination through relays.
//
// A [Codec] codes a stripe of data as shards, of which any required count restores it. Each shard
// carries a Merkle path to its stripe's root, so a receiver that trusts the
// root rejects a forged shard on arrival. A compact shard carries the hash of the stripe's
// data instead, so a forged one is detected only when the stripe is restored. The package does no I/O.
//
// A root does not prove that its shards are coded consistently: with a faulty
// encoder, different receivers may restore different bytes. Callers compare the
// restored data with a signed hash.
package erasure

import (
	"encoding/binary"
	"errors"
	"fmt"
)

const (
	// MaxShardCount is the greatest number of shards in a stripe.
	MaxShardCount = fieldSize
	// MaxShardPayloadSize is the greatest number of coded bytes in a shard.
	MaxShardPayloadSize = 1216
	// MaxCompactPayloadSize is MaxShardPayloadSize for a compact shard.
	MaxCompactPayloadSize = 1280
	// MaxShardSize is the greatest length of an encoded shard. With a message
	// header of up to 64 bytes it fits one 1,412-byte datagram payload.
	MaxShardSize = shardHeaderSize + maxPathLength*nodeSize + MaxShardPayloadSize

	// An encoded shard is its index (1), the stripe's data size (3), the Merkle path and the payload.
	shardHeaderSize = 4
	// payloadAlignment is the vector width of the coding kernels.
	payloadAlignment = 64
)

// ErrInvalidShard means that a shard is malformed or does not belong to the root.
var ErrInvalidShard = errors.New("invalid shard")

// ErrCorruptStripe means that the data restored from compact shards does not match their hash.
var ErrCorruptStripe = errors.New("corrupt stripe")

// Root commits to a stripe's shards, shard count and data size.
type Root = [32]byte

// Stripe is one erasure-coded piece of data.
type Stripe struct {
	Root Root
	// Data aliases the encoder's input.
	Data []byte
	// Shards holds the encoded shards, ready to send, by shard index.
	Shards [][]byte
}

// Codec encodes and verifies stripes with a fixed shard count. It is cheap to
// create and safe for concurrent use.
type Codec struct {
	shardCount    int
	requiredCount int
	pathLength    int
	isCompact     bool
}

// NewCodec returns a codec for shardCount shards, of which any requiredCount restore a stripe.
func NewCodec(shardCount, requiredCount int) (*Codec, error) {
	if requiredCount < 1 || shardCount < requiredCount || shardCount > MaxShardCount {
		return nil, fmt.Errorf("requiredCount is %d and shardCount is %d, expected an ascending pair from 1 to %d", requiredCount, shardCount, MaxShardCount)
	}
	return &Codec{shardCount: shardCount, requiredCount: requiredCount, pathLength: computePathLength(shardCount)}, nil
}

// NewCompactCodec is NewCodec for compact shards.
func NewCompactCodec(shardCount, requiredCount int) (*Codec, error) {
	codec, err := NewCodec(shardCount, requiredCount)
	if err == nil {
		codec.pathLength, codec.isCompact = 1, true
	}
	return codec, err
}

func readDataSize(shard []byte) int { return int(binary.BigEndian.Uint32(shard) & (1<<24 - 1)) }

// GetStripeCapacity returns the greatest number of data bytes in a stripe.
func (c *Codec) GetStripeCapacity() int {
	if c.isCompact {
		return c.requiredCount * MaxCompactPayloadSize
	}
	return c.requiredCount * MaxShardPayloadSize
}

// EncodeStripe encodes at most GetStripeCapacity bytes as one stripe. It is
// deterministic, so it also checks a stripe's data against its root.
func (c *Codec) EncodeStripe(data []byte) (*Stripe, error) {
	if len(data) > c.GetStripeCapacity() {
		return nil, fmt.Errorf("stripe data has %d bytes, capacity is %d", len(data), c.GetStripeCapacity())
	}
	payloadSize := c.computePayloadSize(len(data))
	shardSize := c.getPayloadOffset() + payloadSize
	buffer := make([]byte, c.shardCount*shardSize)
	stripe := &Stripe{Data: data, Shards: make([][]byte, c.shardCount)}
	payloads := make([][]byte, c.shardCount)
	for index := range payloads {
		shard := buffer[index*shardSize:][:shardSize:shardSize]
		binary.BigEndian.PutUint32(shard, uint32(index<<24|len(data)))
		stripe.Shards[index], payloads[index] = shard, shard[c.getPayloadOffset():]
		copy(payloads[index], data[min(index*payloadSize, len(data)):])
	}
	if err := computeParity(payloads, c.requiredCount); err != nil {
		return nil, fmt.Errorf("compute parity shards: %w", err)
	}
	if !c.isCompact {
		stripe.Root = c.CommitShards(stripe.Shards)
		return stripe, nil
	}
	top := hashData(data)
	for _, shard := range stripe.Shards {
		copy(shard[shardHeaderSize:], top[:])
	}
	stripe.Root = hashRoot(c.shardCount, len(data), top)
	return stripe, nil
}

// CommitShards writes the Merkle paths of a whole stripe's encoded shards in
// place and returns the root. It does not check that the payloads are consistent.
func (c *Codec) CommitShards(shards [][]byte) Root {
	payloads := make([][]byte, len(shards))
	for index, shard := range shards {
		payloads[index] = shard[c.getPayloadOffset():]
	}
	tree := buildTree(payloads)
	for index, shard := range shards {
		tree.writePath(shard[shardHeaderSize:], index)
	}
	return hashRoot(c.shardCount, readDataSize(shards[0]), tree.getTop())
}

// VerifyShard checks an encoded shard against root and returns its index. It cannot check a compact shard's index or payload.
func (c *Codec) VerifyShard(root Root, shard []byte) (index int, err error) {
	shardRoot, index, err := c.ComputeRoot(shard)
	if err == nil && shardRoot != root {
		err = fmt.Errorf("%w: path of index %d leads to another root", ErrInvalidShard, index)
	}
	return index, err
}

// ComputeRoot returns the root that an encoded shard's path leads to, and the
// shard's index. A message that carries a signature of the root can omit the root.
func (c *Codec) ComputeRoot(shard []byte) (root Root, index int, err error) {
	if len(shard) < shardHeaderSize {
		return Root{}, 0, fmt.Errorf("%w: length %d", ErrInvalidShard, len(shard))
	}
	index, dataSize := int(shard[0]), readDataSize(shard)
	if index >= c.shardCount || dataSize > c.GetStripeCapacity() || len(shard) != c.getPayloadOffset()+c.computePayloadSize(dataSize) {
		return Root{}, 0, fmt.Errorf("%w: index %d, data size %d, length %d", ErrInvalidShard, index, dataSize, len(shard))
	}
	if c.isCompact {
		return hashRoot(c.shardCount, dataSize, node(shard[shardHeaderSize:])), index, nil
	}
	top := computeTop(index, shard[c.getPayloadOffset():], shard[shardHeaderSize:c.getPayloadOffset()])
	return hashRoot(c.shardCount, dataSize, top), index, nil
}

func (c *Codec) getPayloadOffset() int { return shardHeaderSize + c.pathLength*nodeSize }

func (c *Codec) computePayloadSize(dataSize int) int {
	rowSize := c.requiredCount * payloadAlignment
	return max(1, (dataSize+rowSize-1)/rowSize) * payloadAlignment
}
