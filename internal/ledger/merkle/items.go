package merkle

import (
	"math/bits"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
)

// An ItemTree holds the outcomes of one block. It shares the salt of the account tree, whose root node takes the place
// of its rightmost subtree, so one root covers both and an item's path is no longer for it.

const (
	// ItemSize is the size of an item: the digests of two adjacent leaves.
	ItemSize = 2 * DigestSize
	// MaxItemDepth is the length of the longest path from an item, which must fit one answer.
	MaxItemDepth = 17
	// MaxRootDepth is the greatest depth of the account tree's root node.
	MaxRootDepth = 3
	// MaxItems is the capacity of the deepest tree.
	MaxItems = 1<<MaxItemDepth - 1<<(MaxItemDepth-MaxRootDepth)

	// itemPositionBase keeps the positions apart from those of an account tree.
	itemPositionBase = 1 << 23
)

// ComputeItemLayout returns the depths of the items and of the account tree's root node, for at most MaxItems items. A small
// tree spends a level of its own on a short path for accounts.
func ComputeItemLayout(itemCount int) (itemDepth int, rootDepth uint8) {
	for itemDepth = 1; itemCount > 0; itemDepth++ {
		rootDepth = uint8(min(max(itemDepth-13, 1), MaxRootDepth))
		if itemCount <= 1<<itemDepth-1<<(itemDepth-int(rootDepth)) {
			return itemDepth, rootDepth
		}
	}
	return 0, 0
}

// ItemTree is a salted tree over items.
type ItemTree struct {
	saltTail SaltTail
	levels   nodeLevels
}

// Build overwrites t, whose memory it reuses, with the tree over items, which are concatenated and at least one. accounts
// must have the RootDepth from ComputeItemLayout, and gets its RootPath.
func (t *ItemTree) Build(items []byte, accounts *SaltedTree) {
	itemDepth, rootDepth := ComputeItemLayout(len(items) / ItemSize)
	salt, depth, inputs := &accounts.salt, itemDepth+1, items
	rootLevel, rootIndex := depth-int(rootDepth), uint32(1)<<rootDepth-1
	t.saltTail, t.levels = SaltTail(salt[rootSaltSize:]), slices.Grow(t.levels[:0], depth+1)[:depth+1]
	for level := range t.levels {
		nodeCount := len(inputs) / DigestSize
		if level == rootLevel {
			nodes := t.levels.resetLevel(level, 1<<rootDepth)
			clear(nodes)
			*(*node)(nodes[rootIndex*NodeSize:]) = hashRootNode(salt, accounts.shape, accounts.getTop())
		} else {
			t.levels.resetLevel(level, nodeCount)
		}
		hashNodes(t.levels[level], salt, itemPositionBase+1<<(depth-level), inputs)
		inputs = t.levels[level]
	}
	accounts.RootPath = t.levels[rootLevel:].appendSiblings(nil, rootIndex)
}

// ReadRootPath reads sized(SaltedTree.RootPath).
func ReadRootPath(reader *wire.Reader) []byte {
	path := slices.Clone(reader.Sized(MaxRootDepth * NodeSize))
	if len(path)%NodeSize != 0 {
		reader.Fail("root path has %d bytes, expected a multiple of %d", len(path), NodeSize)
	}
	return path
}

// ItemPath proves one item of an ItemTree.
type ItemPath struct {
	// Position is that of the item's node in a binary heap, which gives its depth.
	Position uint32
	SaltTail SaltTail
	Siblings []byte // concatenated, from the item's node up
}

// BuildPath returns the path of the item at index, and the node of its second leaf.
func (t *ItemTree) BuildPath(index int) (path ItemPath, secondNode []byte) {
	itemDepth := len(t.levels) - 2
	siblings := t.levels.appendSiblings(make([]byte, 0, (itemDepth+1)*NodeSize), 2*uint32(index))
	return ItemPath{1<<itemDepth + uint32(index), t.saltTail, siblings[NodeSize:]}, siblings[:NodeSize:NodeSize]
}

// GetDepth returns the depth of the item's node.
func (p *ItemPath) GetDepth() int { return max(bits.Len32(p.Position)-1, 0) }

// HashSecondLeaf returns the node that the item's second leaf has if its digest is digest.
func (p *ItemPath) HashSecondLeaf(root chain.Hash, digest chain.Hash) []byte {
	salt := JoinSalt(root, p.SaltTail)
	result := hashNode(&salt, itemPositionBase+2*p.Position+1, digest[:])
	return result[:]
}

// Verify reports whether the tree with root has an item whose first leaf has digest, and whose second leaf has secondNode.
func (p *ItemPath) Verify(root chain.Hash, digest chain.Hash, secondNode []byte) bool {
	itemDepth := p.GetDepth()
	if itemDepth < 1 || itemDepth > MaxItemDepth || len(p.Siblings) != itemDepth*NodeSize || len(secondNode) != NodeSize {
		return false
	}
	salt := JoinSalt(root, p.SaltTail)
	first := hashNode(&salt, itemPositionBase+2*p.Position, digest[:])
	return joinRoot(&salt, foldSiblings(&salt, itemPositionBase, 2*p.Position, first, slices.Concat(secondNode, p.Siblings))) == root
}

// AppendTo appends the binary form.
func (p *ItemPath) AppendTo(buffer []byte) []byte {
	buffer = append(buffer, byte(p.Position>>16), byte(p.Position>>8), byte(p.Position))
	return append(append(buffer, p.SaltTail[:]...), p.Siblings...)
}

// ReadFrom inverts AppendTo. Siblings aliases the input.
func (p *ItemPath) ReadFrom(reader *wire.Reader) {
	p.Position = uint32(reader.Uint8())<<16 | uint32(reader.Uint16())
	reader.Fill(p.SaltTail[:])
	p.Siblings = reader.Bytes(p.GetDepth() * NodeSize)
}
