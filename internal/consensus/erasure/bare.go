package erasure

import "slices"

// BareShardSize is the length of a bare shard: a compact shard with a full payload and without its hash.
const BareShardSize = shardHeaderSize + MaxCompactPayloadSize

// RemoveHash returns the bare form of a compact shard.
func RemoveHash(shard []byte) []byte {
	return slices.Concat(shard[:shardHeaderSize], shard[shardHeaderSize+nodeSize:])
}

// InsertHash returns the compact form of bare, with the hash of sample, a compact shard of the same stripe.
func InsertHash(bare, sample []byte) []byte {
	return slices.Concat(bare[:shardHeaderSize], sample[shardHeaderSize:][:nodeSize], bare[shardHeaderSize:])
}
