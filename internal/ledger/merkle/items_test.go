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
			return hashNode(0, slices.Concat(top, counts, []byte{2 * rootDepth}, make([]byte, 7)))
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
		if path := accounts.BuildPath(4, nil, DigestUpdate{}); !path.Verify(root, 4, chain.Hash(digests[4*DigestSize:])) {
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

func TestGroupedTreeFollowsUpdatesAndSplitsItsPaths(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	var digests, groups []byte
	var changed, expected DigestUpdate
	var tree SaltedTree
	for _, leafCount := range []uint32{1, 6, 7, 7, 700, 701} {
		var update DigestUpdate
		for index := range leafCount {
			if int(index)*DigestSize >= len(digests) || random.Uint64()%9 == 0 {
				update.Indexes, update.Digests = append(update.Indexes, index), append(update.Digests, drawBytes(random, DigestSize)...)
			}
		}
		changed.SetGroups(digests, update, uint32(len(groups)/DigestSize), leafCount)
		tree.Build(Salt{1}, Shape{AccountCount: leafCount, IsGrouped: true}, groups, changed)
		updated := append(slices.Clone(digests), make([]byte, int(leafCount)*DigestSize-len(digests))...)
		update.Apply(updated, 0)
		upper := tree.CopyUpperTree()
		for index := range leafCount {
			first := tree.BuildPath(index, digests, update)
			first.RemoveUpperPath()
			upperPath, _ := upper.BuildPath(index)
			var path SaltedPath
			path.ReadFrom(wire.NewReader(first.AppendTo(nil)), 1<<21, upperPath)
			if digest := chain.Hash(updated[index*DigestSize:]); !path.Verify(tree.ComputeRoot(), index, digest) || path.Verify(tree.ComputeRoot(), index^2, digest) {
				t.Fatalf("path of leaf %d of %d does not prove exactly that leaf", index, leafCount)
			}
		}
		expected.SetGroups(updated, DigestUpdate{}, 0, leafCount)
		digests, groups = updated, append(groups, make([]byte, len(expected.Digests)-len(groups))...)
		if changed.Apply(groups, 0); !bytes.Equal(groups, expected.Digests) {
			t.Fatalf("the updated groups of %d leaves differ from those that are computed in full", leafCount)
		}
	}
}
