package merkle

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
)

// computeReferenceRoot follows docs/protocol/proofs.md with crypto/sha256 alone.
func computeReferenceRoot(salt Salt, digests []byte) chain.Hash {
	hashNode := func(position int, input []byte) []byte {
		digest := sha256.Sum256(slices.Concat(salt[:], binary.BigEndian.AppendUint32(nil, uint32(position))[1:], input))
		return digest[:NodeSize]
	}
	leafCount := len(digests) / DigestSize
	depth := ComputeDepth(uint32(leafCount))
	var computeNode func(position, level int) []byte
	computeNode = func(position, level int) []byte {
		switch firstLeaf := position<<level - 1<<depth; {
		case firstLeaf >= leafCount:
			return make([]byte, NodeSize)
		case level == 0:
			return hashNode(position, digests[firstLeaf*DigestSize:][:DigestSize])
		}
		return hashNode(position, slices.Concat(computeNode(2*position, level-1), computeNode(2*position+1, level-1)))
	}
	top := slices.Concat(computeNode(1, depth), binary.BigEndian.AppendUint32(nil, uint32(leafCount)), make([]byte, 12))
	return chain.Hash(slices.Concat(salt[:16], hashNode(0, top)))
}

func TestSaltedTreeMatchesTheSpecificationAndProvesEveryLeaf(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	var tree SaltedTree
	for _, leafCount := range []uint32{600, 0, 1, 2, 3, 16, 17, 33, 257} {
		var salt Salt
		digests := make([]byte, leafCount*DigestSize)
		_, _ = random.Read(salt[:])
		_, _ = random.Read(digests)
		// The last leaf is appended by the update.
		var update DigestUpdate
		if leafCount > 0 {
			update = DigestUpdate{[]uint32{leafCount - 1}, digests[len(digests)-DigestSize:]}
		}
		tree.Build(salt, Shape{AccountCount: leafCount}, digests[:len(digests)-len(update.Digests)], update)
		root := tree.ComputeRoot()
		if expected := computeReferenceRoot(salt, digests); root != expected {
			t.Fatalf("root of %d leaves is %v, expected %v", leafCount, root, expected)
		}
		for index := range leafCount {
			path, digest := tree.BuildPath(index, digests[:len(digests)-DigestSize], update), chain.Hash(digests[index*DigestSize:])
			if !path.Verify(root, index, digest) || path.Verify(root, index^1, digest) {
				t.Fatalf("path of leaf %d of %d does not prove exactly that leaf", index, leafCount)
			}
		}
	}
}
