// Package merkle implements the Merkle tree over accounts.
package merkle

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/bilvana/mixledger/internal/base/parallel"
	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/sha256batch"
)

// MinParallelHashes is the number of hashes that justifies one more goroutine.
const MinParallelHashes = 8192

// ComputeDepth returns the path length of a tree with leafCount leaves.
func ComputeDepth(leafCount uint32) int {
	return bits.Len32(max(leafCount, 1) - 1)
}

// The salted tree has 16-byte nodes. Each is hashed with the tree's salt and its own position, as in
// SPHINCS+, so a forged path needs a second preimage of one given node: 2^128 work. That holds only if
// nobody can know the salt before the leaves are fixed, so the salt must be a hash of the leaves, and
// any change rebuilds the whole tree. docs/protocol/proofs.md has the argument.

const (
	// NodeSize is the size of one node of a path.
	NodeSize = sha256batch.OutputSize
	// DigestSize is the size of a leaf's collision-resistant digest.
	DigestSize = sha256batch.InputSize

	// rootSaltSize bytes of the salt are in the root, and the others in each path.
	rootSaltSize = len(chain.Hash{}) - NodeSize
	chunkLeaves  = 256
)

// Salt is the public parameter of one tree.
type Salt = [sha256batch.SaltSize]byte

// Shape counts a tree's leaves: first those of accounts, then extra ones. The root commits to both counts.
type Shape struct{ AccountCount, ExtraCount uint32 }

func (s Shape) countLeaves() uint32 { return s.AccountCount + s.ExtraCount }

// SaltedTree is a binary Merkle tree over digests. A node with no leaf below it is all zero.
type SaltedTree struct {
	salt   Salt
	shape  Shape
	levels [][]byte // from the leaves up, each with an even number of nodes
}

// DigestUpdate replaces or appends the digests at Indexes, which ascend.
type DigestUpdate struct {
	Indexes []uint32
	Digests []byte
}

// Apply writes the update into digests, the concatenation of the leaves from firstIndex on. It skips other leaves.
func (u DigestUpdate) Apply(digests []byte, firstIndex uint32) {
	offset, _ := slices.BinarySearch(u.Indexes, firstIndex)
	for ; offset < len(u.Indexes) && int(u.Indexes[offset]-firstIndex)*DigestSize < len(digests); offset++ {
		*(*chain.Hash)(digests[int(u.Indexes[offset]-firstIndex)*DigestSize:]) = chain.Hash(u.Digests[offset*DigestSize:])
	}
}

// computePosition numbers the nodes like a binary heap. Position 0 is that of the root.
func computePosition(depth, level int, index uint32) uint32 { return 1<<(depth-level) + index }

// Build overwrites t, whose memory it reuses, with the tree over digests after update. It changes neither.
func (t *SaltedTree) Build(salt Salt, shape Shape, digests []byte, update DigestUpdate) {
	leafCount := shape.countLeaves()
	depth := ComputeDepth(leafCount)
	t.salt, t.shape, t.levels = salt, shape, slices.Grow(t.levels[:0], depth+1)[:depth+1]
	for level := range t.levels {
		nodeCount := int(leafCount+1<<level-1) >> level
		size := max(nodeCount+nodeCount%2, 2) * NodeSize
		if cap(t.levels[level]) < size {
			t.levels[level] = make([]byte, size, size+size/16) // The number of extra leaves varies.
		}
		nodes := t.levels[level][:size]
		clear(nodes[nodeCount*NodeSize:])
		t.levels[level] = nodes
		parallel.RunRanges(nodeCount, 4*MinParallelHashes, func(start, end int) {
			if level > 0 {
				position := computePosition(depth, level, uint32(start))
				sha256batch.HashTweaked(nodes[start*NodeSize:], &t.salt, position, t.levels[level-1][2*start*NodeSize:2*end*NodeSize])
				return
			}
			var buffer [chunkLeaves * DigestSize]byte
			for ; start < end; start += chunkLeaves {
				chunk := buffer[:min(end-start, chunkLeaves)*DigestSize]
				copy(chunk, digests[min(start*DigestSize, len(digests)):])
				update.Apply(chunk, uint32(start))
				sha256batch.HashTweaked(nodes[start*NodeSize:], &t.salt, computePosition(depth, 0, uint32(start)), chunk)
			}
		})
	}
}

// hashSaltedRoot binds the shape, which fixes the length of every path.
func hashSaltedRoot(salt *Salt, shape Shape, top []byte) (root chain.Hash) {
	var input [DigestSize]byte
	binary.BigEndian.PutUint32(input[copy(input[:], top[:NodeSize]):], shape.AccountCount)
	binary.BigEndian.PutUint32(input[NodeSize+4:], shape.ExtraCount)
	sha256batch.HashTweaked(root[copy(root[:], salt[:rootSaltSize]):], salt, 0, input[:])
	return root
}

// ComputeRoot returns the value of Header.AccountRoot.
func (t *SaltedTree) ComputeRoot() chain.Hash {
	return hashSaltedRoot(&t.salt, t.shape, t.levels[len(t.levels)-1])
}

// SaltedPath proves one leaf of a SaltedTree.
type SaltedPath struct {
	Shape
	SaltTail [sha256batch.SaltSize - rootSaltSize]byte
	Siblings []byte // concatenated, from the leaf up
}

// BuildPath returns the path of the leaf at index.
func (t *SaltedTree) BuildPath(index uint32) SaltedPath {
	depth := len(t.levels) - 1
	path := SaltedPath{Shape: t.shape, Siblings: make([]byte, 0, depth*NodeSize)}
	copy(path.SaltTail[:], t.salt[rootSaltSize:])
	for level, nodes := range t.levels[:depth] {
		path.Siblings = append(path.Siblings, nodes[(index>>level^1)*NodeSize:][:NodeSize]...)
	}
	return path
}

// Verify reports whether the tree with root has digest at index.
func (p *SaltedPath) Verify(root chain.Hash, index uint32, digest chain.Hash) bool {
	depth := ComputeDepth(p.countLeaves())
	if index >= p.countLeaves() || len(p.Siblings) != depth*NodeSize {
		return false
	}
	var salt Salt
	var node [NodeSize]byte
	copy(salt[copy(salt[:], root[:rootSaltSize]):], p.SaltTail[:])
	sha256batch.HashTweaked(node[:], &salt, computePosition(depth, 0, index), digest[:])
	for level := range depth {
		var pair [2 * NodeSize]byte
		offset := index >> level & 1 * NodeSize
		copy(pair[offset:], node[:])
		copy(pair[NodeSize-offset:], p.Siblings[level*NodeSize:][:NodeSize])
		sha256batch.HashTweaked(node[:], &salt, computePosition(depth, level+1, index>>(level+1)), pair[:])
	}
	return hashSaltedRoot(&salt, p.Shape, node[:]) == root
}

// AppendTo appends the binary form.
func (p *SaltedPath) AppendTo(buffer []byte) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(p.AccountCount)), uint64(p.ExtraCount))
	return append(append(buffer, p.SaltTail[:]...), p.Siblings...)
}

// ReadFrom inverts AppendTo for a tree of at most maxLeafCount leaves. Siblings aliases the input.
func (p *SaltedPath) ReadFrom(reader *wire.Reader, maxLeafCount uint32) {
	p.AccountCount = uint32(reader.Bounded(uint64(maxLeafCount)))
	p.ExtraCount = uint32(reader.Bounded(uint64(maxLeafCount - p.AccountCount)))
	reader.Fill(p.SaltTail[:])
	p.Siblings = reader.Bytes(ComputeDepth(p.countLeaves()) * NodeSize)
}
