// Package erasure codes data as shards for dissemination through relays. Any Code.RequiredCount of them restore it.
//
// A plain shard is only its payload. The decoder checks the restored data against the stripe's hash, and locates
// forged shards with the spare ones, at the price of two spare shards for each. A shard with a proof also carries
// its Merkle path, so any number of forged ones are rejected on arrival. The package does no I/O.
package erasure

const (
	// MaxShardCount is the greatest number of shards in a stripe.
	MaxShardCount = fieldSize
	// MaxShardSize is the greatest length of a shard. With a message header of up to 64 bytes it fits one datagram.
	MaxShardSize = 1344
	// payloadAlignment is the vector width of the coding kernels.
	payloadAlignment = 64
)

// Code describes the shards of one stripe. It requires 1 <= RequiredCount <= ShardCount <= MaxShardCount.
type Code struct {
	DataSize      int
	ShardCount    int
	RequiredCount int
	HasProofs     bool
}

// GetMaxPayloadSize returns the most data bytes in one shard.
func GetMaxPayloadSize(hasProofs bool) int {
	if hasProofs {
		return MaxShardSize - maxPathLength*HashSize
	}
	return MaxShardSize
}

func (c Code) getPathSize() int {
	if c.HasProofs {
		return computePathLength(c.ShardCount) * HashSize
	}
	return 0
}

func (c Code) getPayloadSize() int {
	rowSize := c.RequiredCount * payloadAlignment
	return max(1, (c.DataSize+rowSize-1)/rowSize) * payloadAlignment
}

// GetShardSize returns the length of each shard.
func (c Code) GetShardSize() int { return c.getPathSize() + c.getPayloadSize() }

// Encode returns the shards of data, which has DataSize bytes, and the hash that a Decoder needs.
func (c Code) Encode(data []byte) (shards [][]byte, hash Hash) {
	shardSize, payloadSize := c.GetShardSize(), c.getPayloadSize()
	buffer := make([]byte, c.ShardCount*shardSize)
	shards = make([][]byte, c.ShardCount)
	payloads := make([][]byte, c.ShardCount)
	for index := range shards {
		shards[index] = buffer[index*shardSize:][:shardSize:shardSize]
		payloads[index] = shards[index][c.getPathSize():]
		copy(payloads[index], data[min(index*payloadSize, len(data)):])
	}
	computeParity(payloads, c.RequiredCount)
	if !c.HasProofs {
		return shards, hashData(data)
	}
	return shards, CommitShards(shards)
}

// CommitShards writes the Merkle paths of all the shards of a stripe with proofs, and returns the stripe's hash.
func CommitShards(shards [][]byte) Hash {
	payloads := make([][]byte, len(shards))
	for index, shard := range shards {
		payloads[index] = shard[computePathLength(len(shards))*HashSize:]
	}
	tree := buildTree(payloads)
	for index, shard := range shards {
		tree.writePath(shard, index)
	}
	return tree.getTop()
}

// isHashOf reports whether Encode gives hash for data. With proofs this also rejects shards that are not one
// codeword, so all decoders of a hash restore the same data or none.
func (c Code) isHashOf(hash Hash, data []byte) bool {
	if !c.HasProofs {
		return hash == hashData(data)
	}
	_, actual := c.Encode(data)
	return hash == actual
}
