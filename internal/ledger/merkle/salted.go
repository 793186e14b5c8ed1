// Package merkle implements the Merkle trees over accounts and over the outcomes of one block.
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

// Shape describes an account tree. The root commits to every field.
type Shape struct {
	// The leaves are those of accounts, and then extra ones.
	AccountCount, ExtraCount uint32
	// RootDepth is the depth of the tree's root node in the ItemTree, or 0 if the block has none.
	RootDepth uint8
}

// CountLeaves returns the number of leaves.
func (s Shape) CountLeaves() uint32 { return s.AccountCount + s.ExtraCount }

// computePathSize returns the size of the siblings of a whole path.
func (s Shape) computePathSize() int {
	return (ComputeDepth(s.CountLeaves()) + int(s.RootDepth)) * NodeSize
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

// nodeLevels holds a tree's nodes from the leaves up. Each level has an even number of nodes, and at least two.
type nodeLevels [][]byte

// resetLevel makes room for nodeCount nodes at level, reusing memory, and returns the level.
func (l nodeLevels) resetLevel(level, nodeCount int) []byte {
	size := max(nodeCount+nodeCount%2, 2) * NodeSize
	if cap(l[level]) < size {
		l[level] = make([]byte, size, size+size/16) // The number of leaves varies.
	}
	l[level] = l[level][:size]
	clear(l[level][nodeCount*NodeSize:])
	return l[level]
}

// appendSiblings appends the siblings of the node at index of the lowest level, from there up.
func (l nodeLevels) appendSiblings(buffer []byte, index uint32) []byte {
	for level, nodes := range l[:len(l)-1] {
		buffer = append(buffer, nodes[(index>>level^1)*NodeSize:][:NodeSize]...)
	}
	return buffer
}

// hashNodes writes one node for each input to nodes. firstPosition is that of the first.
func hashNodes(nodes []byte, salt *Salt, firstPosition uint32, inputs []byte) {
	parallel.RunRanges(len(inputs)/DigestSize, 4*MinParallelHashes, func(start, end int) {
		sha256batch.HashTweaked(nodes[start*NodeSize:], salt, firstPosition+uint32(start), inputs[start*DigestSize:end*DigestSize])
	})
}

type node = [NodeSize]byte

func hashNode(salt *Salt, position uint32, input []byte) (result node) {
	sha256batch.HashTweaked(result[:], salt, position, input)
	return result
}

// foldSiblings returns the ancestor that siblings lead to from current. Positions are those of a binary heap, plus base.
func foldSiblings(salt *Salt, base, position uint32, current node, siblings []byte) node {
	for sibling := range slices.Chunk(siblings, NodeSize) {
		var pair [2 * NodeSize]byte
		offset := position & 1 * NodeSize
		copy(pair[offset:], current[:])
		copy(pair[NodeSize-offset:], sibling)
		position /= 2
		current = hashNode(salt, base+position, pair[:])
	}
	return current
}

// SaltTail is the part of a salt that the root lacks.
type SaltTail = [sha256batch.SaltSize - rootSaltSize]byte

// JoinSalt returns the salt of the tree with root.
func JoinSalt(root chain.Hash, tail SaltTail) (salt Salt) {
	copy(salt[copy(salt[:], root[:rootSaltSize]):], tail[:])
	return salt
}

func joinRoot(salt *Salt, top node) (root chain.Hash) {
	copy(root[copy(root[:], salt[:rootSaltSize]):], top[:])
	return root
}

// bottomDepth is the number of lowest levels that a SaltedTree does not store. They would take three quarters of its memory,
// and a path needs only seven of their hashes.
const bottomDepth = 2

// SaltedTree is a binary Merkle tree over digests. A node with no leaf below it is all zero.
type SaltedTree struct {
	salt   Salt
	shape  Shape
	levels nodeLevels // from level bottomDepth up, or only the top of a lower tree
	// RootPath holds the Shape.RootDepth siblings of the root node in the block's ItemTree, from there up.
	RootPath []byte
}

// bottomLevels has room for the nodes above chunkLeaves leaves.
type bottomLevels [bottomDepth + 1][chunkLeaves * NodeSize]byte

// hashBottom sets levels to the nodes up to topLevel above at most maxCount leaves from start on, and returns those of topLevel.
// The leaves are digests after update, and start is a multiple of 1<<topLevel.
func (t *SaltedTree) hashBottom(levels *bottomLevels, topLevel, start, maxCount int, digests []byte, update DigestUpdate) []byte {
	var buffer [chunkLeaves * DigestSize]byte
	inputs, depth := buffer[:min(int(t.shape.CountLeaves())-start, maxCount)*DigestSize], ComputeDepth(t.shape.CountLeaves())
	copy(inputs, digests[min(start*DigestSize, len(digests)):])
	update.Apply(inputs, uint32(start))
	for level := 0; ; level++ {
		nodes, count := levels[level][:], len(inputs)/DigestSize
		sha256batch.HashTweaked(nodes, &t.salt, uint32(1<<(depth-level)+start>>level), inputs)
		if level == topLevel {
			return nodes[:count*NodeSize]
		}
		inputs = nodes[:(count+count%2)*NodeSize]
		clear(inputs[count*NodeSize:])
	}
}

// Build overwrites t, whose memory it reuses, with the tree over digests after update. It changes neither. The caller sets RootPath.
func (t *SaltedTree) Build(salt Salt, shape Shape, digests []byte, update DigestUpdate) {
	leafCount, depth := int(shape.CountLeaves()), ComputeDepth(shape.CountLeaves())
	lowestLevel := min(depth, bottomDepth)
	t.salt, t.shape, t.levels, t.RootPath = salt, shape, slices.Grow(t.levels[:0], depth+1)[:depth+1-lowestLevel], nil
	lowest := t.levels.resetLevel(0, (leafCount+1<<lowestLevel-1)>>lowestLevel)
	parallel.RunRanges((leafCount+chunkLeaves-1)/chunkLeaves, 2*MinParallelHashes/chunkLeaves, func(firstChunk, endChunk int) {
		var bottom bottomLevels
		for start := firstChunk * chunkLeaves; start < endChunk*chunkLeaves; start += chunkLeaves {
			copy(lowest[start>>lowestLevel*NodeSize:], t.hashBottom(&bottom, lowestLevel, start, chunkLeaves, digests, update))
		}
	})
	for index := 1; index < len(t.levels); index++ {
		children := t.levels[index-1]
		hashNodes(t.levels.resetLevel(index, len(children)/DigestSize), &t.salt, 1<<(len(t.levels)-1-index), children)
	}
}

// GetShape returns the argument of Build.
func (t *SaltedTree) GetShape() Shape { return t.shape }

// hashRootNode binds the shape, which fixes the length of every path. Its position is 0.
func hashRootNode(salt *Salt, shape Shape, top node) node {
	var input [DigestSize]byte
	binary.BigEndian.PutUint32(input[copy(input[:], top[:]):], shape.AccountCount)
	binary.BigEndian.PutUint32(input[NodeSize+4:], shape.ExtraCount)
	input[NodeSize+8] = shape.RootDepth
	return hashNode(salt, 0, input[:])
}

// hashSaltedRoot returns the root above top, the highest node of an account tree.
func hashSaltedRoot(salt *Salt, shape Shape, top node, rootPath []byte) chain.Hash {
	return joinRoot(salt, foldSiblings(salt, itemPositionBase, 2<<shape.RootDepth-1, hashRootNode(salt, shape, top), rootPath))
}

func (t *SaltedTree) getTop() node { return node(t.levels[len(t.levels)-1]) }

// ComputeRoot returns the value of Header.AccountRoot.
func (t *SaltedTree) ComputeRoot() chain.Hash {
	return hashSaltedRoot(&t.salt, t.shape, t.getTop(), t.RootPath)
}

// SaltedPath proves one leaf of a SaltedTree.
type SaltedPath struct {
	Shape
	SaltTail SaltTail
	Siblings []byte // concatenated, from the leaf up
}

// BuildPath returns the path of the leaf at index. digests and update must give the leaves that Build had.
func (t *SaltedTree) BuildPath(index uint32, digests []byte, update DigestUpdate) SaltedPath {
	path := SaltedPath{Shape: t.shape, SaltTail: SaltTail(t.salt[rootSaltSize:]), Siblings: make([]byte, 0, t.shape.computePathSize())}
	var bottom bottomLevels
	lowestLevel := min(ComputeDepth(t.shape.CountLeaves()), bottomDepth)
	offset := index % (1 << lowestLevel)
	t.hashBottom(&bottom, lowestLevel, int(index-offset), 1<<lowestLevel, digests, update)
	for level := range lowestLevel {
		path.Siblings = append(path.Siblings, bottom[level][(offset>>level^1)*NodeSize:][:NodeSize]...)
	}
	path.Siblings = append(t.levels.appendSiblings(path.Siblings, index>>lowestLevel), t.RootPath...)
	return path
}

// Verify reports whether the tree with root has digest at index.
func (p *SaltedPath) Verify(root chain.Hash, index uint32, digest chain.Hash) bool {
	if index >= p.CountLeaves() || !p.IsWhole() {
		return false
	}
	salt, depth := JoinSalt(root, p.SaltTail), ComputeDepth(p.CountLeaves())
	top := foldSiblings(&salt, 0, 1<<depth+index, hashNode(&salt, 1<<depth+index, digest[:]), p.Siblings[:depth*NodeSize])
	return hashSaltedRoot(&salt, p.Shape, top, p.Siblings[depth*NodeSize:]) == root
}

// IsWhole reports whether the path has all its siblings.
func (p *SaltedPath) IsWhole() bool { return len(p.Siblings) == p.computePathSize() }

// rootDepthShift is the position of RootDepth in the varint that holds ExtraCount.
const rootDepthShift = 22

// AppendTo appends the binary form.
func (p *SaltedPath) AppendTo(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(p.AccountCount))
	buffer = binary.AppendUvarint(buffer, uint64(p.RootDepth)<<rootDepthShift|uint64(p.ExtraCount))
	return append(append(buffer, p.SaltTail[:]...), p.Siblings...)
}

// ReadFrom inverts AppendTo for a tree of at most maxLeafCount leaves. Siblings may alias the input. Unless upperPath is nil,
// the path was encoded after RemoveUpperPath, and ReadFrom appends upperPath to it.
func (p *SaltedPath) ReadFrom(reader *wire.Reader, maxLeafCount uint32, upperPath []byte) {
	p.AccountCount = uint32(reader.Bounded(uint64(maxLeafCount)))
	packed := uint32(reader.Bounded((MaxRootDepth+1)<<rootDepthShift - 1))
	p.ExtraCount, p.RootDepth = packed%(1<<rootDepthShift), uint8(packed>>rootDepthShift)
	if p.CountLeaves() > maxLeafCount {
		reader.Fail("tree has %d leaves, expected at most %d", p.CountLeaves(), maxLeafCount)
	}
	reader.Fill(p.SaltTail[:])
	if upperPath == nil {
		p.Siblings = reader.Bytes(p.computePathSize())
	} else {
		p.Siblings = slices.Concat(reader.Bytes(p.computePathSize()-p.computeUpperSize()), upperPath)
	}
}
