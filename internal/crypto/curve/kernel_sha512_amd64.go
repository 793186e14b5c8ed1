//go:build !purego

package curve

import (
	"encoding/binary"
	"math/bits"
)

const sha512BlockSize = 128

var sha512InitialState = [8]uint64{
	0x6a09e667f3bcc908, 0xbb67ae8584caa73b, 0x3c6ef372fe94f82b, 0xa54ff53a5f1d36f1,
	0x510e527fade682d1, 0x9b05688c2b3e6c1f, 0x1f83d9abfb41bd6b, 0x5be0cd19137e2179,
}

// challengeHasher hashes one message per lane. A lane starts the next message as
// soon as its own ends, so messages of different lengths keep all lanes busy.
type challengeHasher struct {
	state [8]vector
	block [16]vector
}

var challengeHashers pool[challengeHasher]

// hashChallenges sets the challenge of each candidate from its item.
func hashChallenges(candidates []candidate, items []SignedMessage) {
	h := challengeHashers.get()
	defer challengeHashers.put(h)
	var lanes [laneCount]struct {
		isActive, isLastBlock      bool
		candidateIndex, blockIndex int
	}
	for startedCount, finishedCount := 0, 0; finishedCount < len(candidates); {
		for lane := range lanes {
			l := &lanes[lane]
			if !l.isActive && startedCount < len(candidates) {
				l.isActive, l.candidateIndex, l.blockIndex = true, startedCount, 0
				startedCount++
				for word, value := range &sha512InitialState {
					h.state[word][lane] = value
				}
			}
			if l.isActive {
				l.isLastBlock = h.loadBlock(lane, &items[candidates[l.candidateIndex].index], l.blockIndex)
				l.blockIndex++
			}
		}
		compressSHA512(&h.state, &h.block)
		for lane := range lanes {
			if l := &lanes[lane]; l.isActive && l.isLastBlock {
				digest := &candidates[l.candidateIndex].challenge
				for word := range h.state {
					digest[word/4][word%4] = bits.ReverseBytes64(h.state[word][lane])
				}
				l.isActive = false
				finishedCount++
			}
		}
	}
}

// loadBlock writes one block of the padded input to a lane.
func (h *challengeHasher) loadBlock(lane int, item *SignedMessage, blockIndex int) (isLast bool) {
	const prefixSize, lengthSize = 64, 16
	var block [sha512BlockSize]byte
	inputSize, start := prefixSize+len(item.Message), blockIndex*sha512BlockSize
	if blockIndex == 0 {
		*(*[32]byte)(block[:]) = [32]byte(item.Signature[:])
		*(*[32]byte)(block[32:]) = item.Key.encoded
		copy(block[prefixSize:], item.Message)
	} else if start < inputSize {
		copy(block[:], item.Message[start-prefixSize:])
	}
	remaining := inputSize - start
	if remaining >= 0 && remaining < sha512BlockSize {
		block[remaining] = 0x80
	}
	for word := range h.block {
		h.block[word][lane] = binary.BigEndian.Uint64(block[8*word:])
	}
	if isLast = remaining < sha512BlockSize-lengthSize; isLast {
		h.block[len(h.block)-1][lane] = 8 * uint64(inputSize)
	}
	return isLast
}
