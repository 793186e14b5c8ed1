package merkle

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
)

func drawBytes(random *rand.ChaCha8, size int) []byte {
	data := make([]byte, size)
	_, _ = random.Read(data)
	return data
}

// computeReferenceItemRoot follows docs/protocol/proofs.md with crypto/sha256 alone. top is the account tree's highest node.
func computeReferenceItemRoot(salt Salt, items []byte, shape Shape, top []byte) chain.Hash {
	hashNode := func(position int, input []byte) []byte {
		digest := sha256.Sum256(slices.Concat(salt[:], binary.BigEndian.AppendUint32(nil, uint32(position))[1:], input))
		return digest[:NodeSize]
	}
	itemDepth, rootDepth := ComputeItemLayout(len(items) / ItemSize)
	var computeNode func(position, depth int) []byte
	computeNode = func(position, depth int) []byte {
		switch firstLeaf := position<<(itemDepth+1-depth) - 2<<itemDepth; {
		case position == 2<<rootDepth-1:
			counts := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, shape.AccountCount), shape.ExtraCount)
			return hashNode(0, slices.Concat(top, counts, []byte{rootDepth}, make([]byte, 7)))
		case firstLeaf >= len(items)/DigestSize && depth >= int(rootDepth):
			return make([]byte, NodeSize)
		case depth == itemDepth+1:
			return hashNode(1<<23+position, items[firstLeaf*DigestSize:][:DigestSize])
		}
		return hashNode(1<<23+position, slices.Concat(computeNode(2*position, depth+1), computeNode(2*position+1, depth+1)))
	}
	return chain.Hash(slices.Concat(salt[:16], computeNode(1, 0)))
}

func TestItemTreeMatchesTheSpecificationAndProvesItemsAndAccounts(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	var accounts SaltedTree
	var tree ItemTree
	for _, test := range []struct{ itemCount, itemDepth int }{{MaxItems, 17}, {1, 1}, {2, 2}, {3, 3}, {8192, 14}, {8193, 15}, {24577, 16}, {33, 7}} {
		salt, items, digests := Salt(drawBytes(random, len(Salt{}))), drawBytes(random, test.itemCount*ItemSize), drawBytes(random, 5*DigestSize)
		itemDepth, rootDepth := ComputeItemLayout(test.itemCount)
		shape := Shape{AccountCount: 5, RootDepth: rootDepth}
		accounts.Build(salt, shape, digests, DigestUpdate{})
		tree.Build(items, &accounts)
		root, top := accounts.ComputeRoot(), accounts.getTop()
		if expected := computeReferenceItemRoot(salt, items, shape, top[:]); root != expected || itemDepth != test.itemDepth {
			t.Fatalf("%d items have depth %d and root %v, expected %d and %v", test.itemCount, itemDepth, root, test.itemDepth, expected)
		}
		if path := accounts.BuildPath(4, digests, DigestUpdate{}); !path.Verify(root, 4, chain.Hash(digests[4*DigestSize:])) {
			t.Fatalf("the root of %d items does not cover an account", test.itemCount)
		}
		for _, index := range []int{0, test.itemCount / 2, test.itemCount - 1} {
			first, second := chain.Hash(items[index*ItemSize:]), chain.Hash(items[index*ItemSize+DigestSize:])
			path, secondNode := tree.BuildPath(index)
			if !path.Verify(root, first, secondNode) || !bytes.Equal(path.HashSecondLeaf(root, second), secondNode) {
				t.Fatalf("path of item %d of %d does not prove it", index, test.itemCount)
			}
			if path.Verify(root, second, path.HashSecondLeaf(root, first)) {
				t.Fatalf("path of item %d of %d proves its leaves in the other order", index, test.itemCount)
			}
		}
	}
}

func TestPathIsJoinedFromItsTwoParts(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	var tree SaltedTree
	for _, leafCount := range []uint32{1, 6, 65, 701} {
		digests := drawBytes(random, int(leafCount)*DigestSize)
		tree.Build(Salt{1}, Shape{AccountCount: leafCount}, digests, DigestUpdate{})
		upper := tree.CopyUpperTree()
		for index := range leafCount {
			first := tree.BuildPath(index, digests, DigestUpdate{})
			first.RemoveUpperPath()
			upperPath, _ := upper.BuildPath(index)
			var path SaltedPath
			path.ReadFrom(wire.NewReader(first.AppendTo(nil)), 1<<21, upperPath)
			if !path.Verify(tree.ComputeRoot(), index, chain.Hash(digests[index*DigestSize:])) {
				t.Fatalf("the joined path of leaf %d of %d does not prove it", index, leafCount)
			}
		}
	}
}
