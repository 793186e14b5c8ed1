package erasure

import (
	"crypto/sha256"
	"math/bits"
)

// HashSize halves the paths. A relay needs a second preimage to forge a shard. Only the encoder could use a
// collision, which would split one round's votes, since they name the block by its own hash.
const HashSize = 16

const maxPathLength = 8

// Hash is truncated SHA-256. It names a stripe's data, or is a node of the Merkle tree over its shards.
type Hash [HashSize]byte

// Domain separation prefixes.
const (
	prefixLeaf byte = iota
	prefixInner
	prefixData
)

func computePathLength(leafCount int) int { return bits.Len(uint(leafCount - 1)) }

func hashLeaf(index int, payload []byte) Hash {
	return hashPayload([]byte{prefixLeaf, byte(index >> 8), byte(index)}, payload)
}

func hashData(data []byte) Hash { return hashPayload([]byte{prefixData}, data) }

func hashPayload(prefix, payload []byte) Hash {
	hasher := sha256.New()
	hasher.Write(prefix)
	hasher.Write(payload)
	var digest [sha256.Size]byte
	return Hash(hasher.Sum(digest[:0]))
}

func hashInner(left, right Hash) Hash {
	input := [1 + 2*HashSize]byte{prefixInner}
	copy(input[1:], left[:])
	copy(input[1+HashSize:], right[:])
	digest := sha256.Sum256(input[:])
	return Hash(digest[:])
}

// merkleTree is a complete binary tree in heap order: the top has index 1, the
// leaves fill the second half, and unused leaves are zero.
type merkleTree []Hash

func buildTree(payloads [][]byte) merkleTree {
	leafCount := 1 << computePathLength(len(payloads))
	tree := make(merkleTree, 2*leafCount)
	for index, payload := range payloads {
		tree[leafCount+index] = hashLeaf(index, payload)
	}
	for position := leafCount - 1; position >= 1; position-- {
		tree[position] = hashInner(tree[2*position], tree[2*position+1])
	}
	return tree
}

func (t merkleTree) getTop() Hash { return t[1] }

// writePath writes the siblings of leaf index, lowest first, to the start of path.
func (t merkleTree) writePath(path []byte, index int) {
	for position := len(t)/2 + index; position > 1; position /= 2 {
		path = path[copy(path, t[position^1][:]):]
	}
}

func computeTop(index int, payload, path []byte) Hash {
	current := hashLeaf(index, payload)
	for ; len(path) > 0; path, index = path[HashSize:], index/2 {
		if index%2 == 0 {
			current = hashInner(current, Hash(path))
		} else {
			current = hashInner(Hash(path), current)
		}
	}
	return current
}
