// Package sha256batch computes the SHA-256 digests of many short messages: 16 at a time with AVX-512,
// otherwise two at a time with the x86 SHA extensions, otherwise with crypto/sha256. The purego
// build tag selects crypto/sha256, and GODEBUG=cpu.avx512f=off turns AVX-512 off at run time.
package sha256batch

import (
	"crypto/sha256"
	"encoding/binary"
)

const (
	laneCount = 16
	// minLaneCount is the number of messages from which the kernel is faster than crypto/sha256.
	minLaneCount = 4
	// paddingSize is the least padding: the byte 0x80 and a 64-bit length.
	paddingSize   = 9
	maxBlockCount = 2
)

// laneGroup holds pending messages that pad to the same number of blocks.
type laneGroup struct {
	messages [laneCount][maxBlockCount * sha256.BlockSize]byte
	digests  [laneCount]*[32]byte
	sizes    [laneCount]uint8
	count    int
}

// Queue defers hashing until a group of messages is complete. The zero value is
// ready to use. It is not safe for concurrent use.
type Queue struct {
	groups [maxBlockCount]laneGroup
}

// Add copies message and writes its hash to digest at some time before the next
// Flush returns. Until then the caller must not read, write or reuse digest.
func (q *Queue) Add(digest *[32]byte, message []byte) {
	blockCount := countBlocks(len(message))
	if !hasKernel || blockCount > maxBlockCount {
		*digest = sha256.Sum256(message)
		return
	}
	group := &q.groups[blockCount-1]
	copy(group.clearNextLane()[:], message)
	group.finishLane(digest, len(message), blockCount)
}

// AddPrefixed is Add for the concatenation of prefix and suffix, with one copy less.
func (q *Queue) AddPrefixed(digest, prefix *[32]byte, suffix []byte) {
	blockCount := countBlocks(len(prefix) + len(suffix))
	if !hasKernel || blockCount > maxBlockCount {
		var buffer [maxBlockCount * sha256.BlockSize]byte
		*digest = sha256.Sum256(append(append(buffer[:0], prefix[:]...), suffix...))
		return
	}
	group := &q.groups[blockCount-1]
	padded := group.clearNextLane()
	copy(padded[copy(padded[:], prefix[:]):], suffix)
	group.finishLane(digest, len(prefix)+len(suffix), blockCount)
}

func countBlocks(messageSize int) int {
	return (messageSize + paddingSize + sha256.BlockSize - 1) / sha256.BlockSize
}

func (g *laneGroup) clearNextLane() *[maxBlockCount * sha256.BlockSize]byte {
	padded := &g.messages[g.count]
	clear(padded[:])
	return padded
}

// finishLane pads the message of the given size in the next lane.
func (g *laneGroup) finishLane(digest *[32]byte, size, blockCount int) {
	padded := &g.messages[g.count]
	padded[size] = 0x80
	binary.BigEndian.PutUint16(padded[blockCount*sha256.BlockSize-2:], uint16(8*size))
	g.digests[g.count], g.sizes[g.count] = digest, uint8(size)
	if g.count++; g.count == laneCount {
		g.hashMessages(blockCount)
	}
}

// Flush writes all pending digests.
func (q *Queue) Flush() {
	for index := range q.groups {
		q.groups[index].hashMessages(index + 1)
	}
}

func (g *laneGroup) hashMessages(blockCount int) {
	digests := g.digests[:g.count]
	g.count = 0
	if len(digests) < minLaneCount {
		for lane, digest := range digests {
			*digest = sha256.Sum256(g.messages[lane][:g.sizes[lane]])
		}
		return
	}
	var results [laneCount][sha256.BlockSize]byte
	hashLanes(&results, &g.messages, blockCount, len(digests))
	for lane, digest := range digests {
		*digest = [32]byte(results[lane][:])
	}
}
