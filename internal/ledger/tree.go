package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"runtime"
	"slices"
	"sync"

	"github.com/bilvana/mixledger/internal/base/prefetch"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/sha256batch"
)

// minParallelHashes is the number of hashes that justifies one more goroutine.
const minParallelHashes = 8192

// runParallel calls process on consecutive ranges that cover [0, count), with at
// least minCount items in each range. It leaves one of GOMAXPROCS free, since
// otherwise a mix departure would wait 10 to 20 ms for a preemption.
func runParallel(count, minCount int, process func(start, end int)) {
	workerCount := max(1, min(runtime.GOMAXPROCS(0)-1, count/minCount))
	if workerCount == 1 {
		process(0, count)
		return
	}
	var group sync.WaitGroup
	for worker := 1; worker < workerCount; worker++ {
		group.Go(func() { process(count*worker/workerCount, count*(worker+1)/workerCount) })
	}
	process(0, count/workerCount)
	group.Wait()
}

// tree is a binary Merkle tree whose leaf index is the account number. Level 0
// holds the leaves and the last level the top node. A missing node is all zero.
type tree [][]chain.Hash

// levelUpdate holds the new nodes of one level, in ascending index order.
type levelUpdate struct {
	indexes []uint32
	nodes   []chain.Hash
}

func computeDepth(leafCount uint32) int {
	return bits.Len32(max(leafCount, 1) - 1)
}

// joinPair returns the bytes that hash to the parent of left and right.
func joinPair(left, right *chain.Hash) *[2 * sha256.Size]byte {
	var pair [2 * sha256.Size]byte
	*(*chain.Hash)(pair[:]), *(*chain.Hash)(pair[sha256.Size:]) = *left, *right
	return &pair
}

// hashRoot binds the leaf count, which fixes the length of every path, so an
// inner node cannot be presented as a leaf.
func hashRoot(leafCount uint32, top *chain.Hash) chain.Hash {
	return sha256.Sum256(append(binary.BigEndian.AppendUint32([]byte("mxl-accounts"), leafCount), top[:]...))
}

func buildTree(accounts []Account) tree {
	levels := make(tree, computeDepth(uint32(len(accounts)))+1)
	for level := range levels {
		levels[level] = make([]chain.Hash, (len(accounts)+1<<level-1)>>level)
		runParallel(len(levels[level]), minParallelHashes, func(start, end int) {
			var queue sha256batch.Queue
			for index := uint32(start); index < uint32(end); index++ {
				if node := &levels[level][index]; level == 0 {
					accounts[index].queueLeaf(&queue, node)
				} else {
					queue.Add((*[32]byte)(node), joinPair(levels.getNode(level-1, 2*index), levels.getNode(level-1, 2*index+1))[:])
				}
			}
			queue.Flush()
		})
	}
	return levels
}

var missingNode chain.Hash

func (t tree) getNode(level int, index uint32) *chain.Hash {
	if level >= len(t) || int(index) >= len(t[level]) {
		return &missingNode
	}
	return &t[level][index]
}

func (t tree) computeRoot() chain.Hash {
	return hashRoot(uint32(len(t[0])), t.getNode(len(t)-1, 0))
}

func (t tree) buildPath(index uint32) []chain.Hash {
	path := make([]chain.Hash, len(t)-1)
	for level := range path {
		path[level] = *t.getNode(level, index>>level^1)
	}
	return path
}

// computeUpdate fills updates[1:] from the leaves in updates[0], which must
// include every leaf that t lacks, and returns the new root. It does not change t.
func (t tree) computeUpdate(updates []levelUpdate, leafCount uint32) chain.Hash {
	if len(updates[0].indexes) == 0 {
		return t.computeRoot()
	}
	for level := range len(updates) - 1 {
		children, parents := &updates[level], &updates[level+1]
		for _, index := range children.indexes {
			if last := len(parents.indexes) - 1; last < 0 || parents.indexes[last] != index/2 {
				parents.indexes = append(parents.indexes, index/2)
			}
		}
		parents.nodes = slices.Grow(parents.nodes, len(parents.indexes))[:len(parents.indexes)]
		runParallel(len(parents.indexes), minParallelHashes, func(start, end int) {
			t.hashParents(level, children, parents.indexes[start:end], parents.nodes[start:end])
		})
	}
	return hashRoot(leafCount, &updates[len(updates)-1].nodes[0])
}

func (t tree) hashParents(level int, children *levelUpdate, indexes []uint32, nodes []chain.Hash) {
	cursor, _ := slices.BinarySearch(children.indexes, 2*indexes[0])
	getChild := func(index uint32) *chain.Hash {
		if cursor < len(children.indexes) && children.indexes[cursor] == index {
			cursor++
			return &children.nodes[cursor-1]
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

func (t *tree) applyUpdate(updates []levelUpdate) {
	for level, update := range updates {
		if level == len(*t) {
			*t = append(*t, nil)
		}
		nodes := (*t)[level]
		for offset, index := range update.indexes {
			if int(index) == len(nodes) {
				nodes = append(nodes, chain.Hash{})
			}
			nodes[index] = update.nodes[offset]
		}
		(*t)[level] = nodes
	}
}
