package merkle

import (
	"crypto/sha256"
	"slices"

	"github.com/bilvana/mixledger/internal/base/parallel"
	"github.com/bilvana/mixledger/internal/base/prefetch"
	"github.com/bilvana/mixledger/internal/crypto/sha256batch"
)

// The two lowest levels of a large tree have unsalted 32 B nodes, so a block hashes only the groups of leaves that it
// changes, and rebuilds a quarter of the salted nodes. A missing leaf is zero.

const (
	groupDepth    = 2
	groupSize     = 1 << groupDepth
	groupPathSize = groupDepth * DigestSize
	groupBytes    = groupSize * DigestSize

	// MinGroupedLeaves is the least number of leaves for which format 5 groups them. A peak block changes nearly every
	// group of a smaller tree.
	MinGroupedLeaves = 1<<18 + 1
)

// loadGroup returns the leaves of a group from digests, which may end before them.
func loadGroup(group uint32, digests []byte) (leaves [groupBytes]byte) {
	copy(leaves[:], digests[min(int(group)*groupBytes, len(digests)):])
	return leaves
}

func appendGroupPath(buffer []byte, index uint32, digests []byte, update DigestUpdate) []byte {
	leaves, offset := loadGroup(index/groupSize, digests), index%groupSize
	update.Apply(leaves[:], index-offset)
	otherPair := sha256.Sum256(leaves[(offset&2^2)*DigestSize:][:2*DigestSize])
	return append(append(buffer, leaves[(offset^1)*DigestSize:][:DigestSize]...), otherPair[:]...)
}

// SetGroups overwrites u, whose memory it reuses, with the digests of the groups that change when update is applied to
// digests, and of every group from knownCount on. digests must have no leaf at or above leafCount.
func (u *DigestUpdate) SetGroups(digests []byte, update DigestUpdate, knownCount, leafCount uint32) {
	groups := u.Indexes[:0]
	for _, index := range update.Indexes {
		if group := index / groupSize; group < knownCount && (len(groups) == 0 || groups[len(groups)-1] != group) {
			groups = append(groups, group)
		}
	}
	for group := knownCount; group*groupSize < leafCount; group++ {
		groups = append(groups, group)
	}
	u.Indexes, u.Digests = groups, slices.Grow(u.Digests[:0], len(groups)*DigestSize)[:len(groups)*DigestSize]
	parallel.RunRanges(len(groups), MinParallelHashes, func(start, end int) {
		hashGroups(u.Digests[start*DigestSize:], groups[start:end], digests, update)
	})
}

// hashGroups writes the digest of each of groups, which ascend, to results.
func hashGroups(results []byte, groups []uint32, digests []byte, update DigestUpdate) {
	const chunkGroups = 64
	var queue sha256batch.Queue
	var pairs [chunkGroups][2 * DigestSize]byte
	next := -1 // index in update
	for chunk := range slices.Chunk(groups, chunkGroups) {
		if next < 0 {
			next, _ = slices.BinarySearch(update.Indexes, chunk[0]*groupSize)
		}
		for _, group := range chunk {
			if start := int(group) * groupBytes; start+groupBytes <= len(digests) {
				prefetch.RequestBytes(digests[start:][:groupBytes])
			}
		}
		for offset, group := range chunk {
			leaves := loadGroup(group, digests)
			for ; next < len(update.Indexes) && update.Indexes[next]/groupSize == group; next++ {
				copy(leaves[update.Indexes[next]%groupSize*DigestSize:], update.Digests[next*DigestSize:][:DigestSize])
			}
			queue.Add((*[DigestSize]byte)(pairs[offset][:]), leaves[:2*DigestSize])
			queue.Add((*[DigestSize]byte)(pairs[offset][DigestSize:]), leaves[2*DigestSize:])
		}
		queue.Flush()
		for offset := range chunk {
			queue.Add((*[DigestSize]byte)(results), pairs[offset][:])
			results = results[DigestSize:]
		}
		queue.Flush()
	}
}
