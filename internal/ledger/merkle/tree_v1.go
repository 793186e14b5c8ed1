package merkle

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/bilvana/mixledger/internal/base/parallel"
	"github.com/bilvana/mixledger/internal/base/prefetch"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/sha256batch"
)

// Tree is the binary Merkle tree of format 1, whose leaf index is the account number. Level 0
// holds the leaves and the last level the top node. A missing node is all zero.
type Tree [][]chain.Hash

// LevelUpdate holds the new nodes of one level, in ascending index order.
type LevelUpdate struct {
	Indexes []uint32
	Nodes   []chain.Hash
}

// JoinPair returns the bytes that hash to the parent of left and right.
func JoinPair(left, right *chain.Hash) *[2 * sha256.Size]byte {
	var pair [2 * sha256.Size]byte
	*(*chain.Hash)(pair[:]), *(*chain.Hash)(pair[sha256.Size:]) = *left, *right
	return &pair
}

// HashRoot binds the leaf count, which fixes the length of every path, so an
// inner node cannot be presented as a leaf.
func HashRoot(leafCount uint32, top *chain.Hash) chain.Hash {
	return sha256.Sum256(append(binary.BigEndian.AppendUint32([]byte("mxl-accounts"), leafCount), top[:]...))
}

// Build returns the tree whose leaves queueLeaf computes. It calls queueLeaf concurrently.
func Build(leafCount int, queueLeaf func(queue *sha256batch.Queue, index uint32, leaf *chain.Hash)) Tree {
	levels := make(Tree, ComputeDepth(uint32(leafCount))+1)
	for level := range levels {
		levels[level] = make([]chain.Hash, (leafCount+1<<level-1)>>level)
		parallel.RunRanges(len(levels[level]), MinParallelHashes, func(start, end int) {
			var queue sha256batch.Queue
			for index := uint32(start); index < uint32(end); index++ {
				if node := &levels[level][index]; level == 0 {
					queueLeaf(&queue, index, node)
				} else {
					queue.Add((*[32]byte)(node), JoinPair(levels.getNode(level-1, 2*index), levels.getNode(level-1, 2*index+1))[:])
				}
			}
			queue.Flush()
		})
	}
	return levels
}

var missingNode chain.Hash

func (t Tree) getNode(level int, index uint32) *chain.Hash {
	if level >= len(t) || int(index) >= len(t[level]) {
		return &missingNode
	}
	return &t[level][index]
}

// ComputeRoot returns the value of Header.AccountRoot.
func (t Tree) ComputeRoot() chain.Hash {
	return HashRoot(uint32(len(t[0])), t.getNode(len(t)-1, 0))
}

// ComputeUpdate fills updates[1:] from the leaves in updates[0], which must
// include every leaf that t lacks, and returns the new root. It does not change t.
func (t Tree) ComputeUpdate(updates []LevelUpdate, leafCount uint32) chain.Hash {
	if len(updates[0].Indexes) == 0 {
		return t.ComputeRoot()
	}
	for level := range len(updates) - 1 {
		children, parents := &updates[level], &updates[level+1]
		for _, index := range children.Indexes {
			if last := len(parents.Indexes) - 1; last < 0 || parents.Indexes[last] != index/2 {
				parents.Indexes = append(parents.Indexes, index/2)
			}
		}
		parents.Nodes = slices.Grow(parents.Nodes, len(parents.Indexes))[:len(parents.Indexes)]
		parallel.RunRanges(len(parents.Indexes), MinParallelHashes, func(start, end int) {
			t.hashParents(level, children, parents.Indexes[start:end], parents.Nodes[start:end])
		})
	}
	return HashRoot(leafCount, &updates[len(updates)-1].Nodes[0])
}

func (t Tree) hashParents(level int, children *LevelUpdate, indexes []uint32, nodes []chain.Hash) {
	cursor, _ := slices.BinarySearch(children.Indexes, 2*indexes[0])
	getChild := func(index uint32) *chain.Hash {
		if cursor < len(children.Indexes) && children.Indexes[cursor] == index {
			cursor++
			return &children.Nodes[cursor-1]
		}
		return t.getNode(level, index)
	}
	var queue sha256batch.Queue
	for offset, index := range indexes {
		if offset+2*prefetch.Distance < len(indexes) {
			prefetch.RequestValue(t.getNode(level, 2*indexes[offset+2*prefetch.Distance]))
		}
		queue.AddPrefixed((*[32]byte)(&nodes[offset]), (*[32]byte)(getChild(2*index)), getChild(2*index + 1)[:])
	}
	queue.Flush()
}

// ApplyUpdate stores the nodes that ComputeUpdate computed.
func (t *Tree) ApplyUpdate(updates []LevelUpdate) {
	for level, update := range updates {
		if level == len(*t) {
			*t = append(*t, nil)
		}
		nodes := (*t)[level]
		for offset, index := range update.Indexes {
			if int(index) == len(nodes) {
				nodes = append(nodes, chain.Hash{})
			}
			nodes[index] = update.Nodes[offset]
		}
		(*t)[level] = nodes
	}
}
