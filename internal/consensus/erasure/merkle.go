package erasure

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
)

// Nodes are SHA-256 truncated to 128 bits, which halves the path. A relay needs
// a second preimage to forge a shard. Only the encoder could use a collision,
// and it gains nothing over coding the stripe inconsistently.
const (
	nodeSize      = 16
	maxPathLength = 8
)

type node = [nodeSize]byte

// Domain separation prefixes.
const (
	prefixLeaf byte = iota
	prefixInner
	prefixRoot
	prefixData
)

func computePathLength(leafCount int) int { return bits.Len(uint(leafCount - 1)) }

func hashLeaf(index int, payload []byte) node {
	return hashPayload([]byte{prefixLeaf, byte(index >> 8), byte(index)}, payload)
}

// hashData returns the top node of a compact stripe.
func hashData(data []byte) node { return hashPayload([]byte{prefixData}, data) }

func hashPayload(prefix, payload []byte) node {
	hasher := sha256.New()
	hasher.Write(prefix)
	hasher.Write(payload)
	var digest [sha256.Size]byte
	return node(hasher.Sum(digest[:0]))
}

func hashInner(left, right node) node {
	input := [1 + 2*nodeSize]byte{prefixInner}
	copy(input[1:], left[:])
	copy(input[1+nodeSize:], right[:])
	digest := sha256.Sum256(input[:])
	return node(digest[:])
}

func hashRoot(shardCount, dataSize int, top node) Root {
	input := [1 + 2 + 4 + nodeSize]byte{prefixRoot}
	binary.BigEndian.PutUint16(input[1:], uint16(shardCount))
	binary.BigEndian.PutUint32(input[3:], uint32(dataSize))
	copy(input[7:], top[:])
	return sha256.Sum256(input[:])
}

// merkleTree is a complete binary tree in heap order: the top has index 1, the
// leaves fill the second half, and unused leaves are zero.
type merkleTree []node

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

func (t merkleTree) getTop() node { return t[1] }

// writePath writes the siblings of leaf index, lowest first, to the start of path.
func (t merkleTree) writePath(path []byte, index int) {
	for position := len(t)/2 + index; position > 1; position /= 2 {
		path = path[copy(path, t[position^1][:]):]
	}
}

func computeTop(index int, payload, path []byte) node {
	current := hashLeaf(index, payload)
	for ; len(path) > 0; path, index = path[nodeSize:], index/2 {
		if index%2 == 0 {
			current = hashInner(current, node(path))
		} else {
			current = hashInner(node(path), current)
		}
	}
	return current
}
