//go:build !purego

package curve

import (
	"iter"
	"slices"

	"github.com/bilvana/mixledger/internal/base/prefetch"
)

// A signature (R, s) by key A with challenge k is valid if 8(sB - R - kA) is the
// identity. A batch is checked with one random linear combination of these
// equations. If that fails, smaller ranges are checked the same way, and the
// signatures of a failed range individually. No signature is therefore checked
// more than three times.
const (
	// chunkSize bounds working memory. The buckets' fixed cost is small at this size.
	chunkSize = 4096
	// rangeSize is the size of the second-level combinations.
	rangeSize = 512
)

func (kernelBackend) verify(items []SignedMessage, valid []bool) {
	verifyRanges(items, valid, chunkSize)
}

// verifyRanges splits items evenly into the fewest ranges of at most maxSize.
func verifyRanges(items []SignedMessage, valid []bool, maxSize int) {
	for count := (len(items) + maxSize - 1) / maxSize; count > 0; count-- {
		size := len(items) / count
		switch {
		case size >= minCombinedSize && checkCombination(items[:size], valid[:size]):
		case size > rangeSize:
			verifyRanges(items[:size], valid[:size], rangeSize)
		default:
			checkIndividually(items[:size], valid[:size])
		}
		items, valid = items[size:], valid[size:]
	}
}

// candidate is a signature whose points and response are in range.
type candidate struct {
	index      int
	commitment VerifyKey // R
	response   scalar    // s
	challenge  challenge // k
}

// parseCandidates yields blocks of the items that parse. Working on one block
// at a time keeps the cache free for the buckets.
func parseCandidates(items []SignedMessage) iter.Seq[[]candidate] {
	return func(yield func([]candidate) bool) {
		var commitments [blockSize]VerifyKey
		var storage [blockSize]candidate
		for start := 0; start < len(items); start += blockSize {
			end := min(start+blockSize, len(items))
			for i, item := range items[start:end] {
				prefetch.RequestValue(item.Key) // The keys of a batch are scattered over all accounts.
				if item.Signature != nil {
					commitments[i].encoded = [32]byte(item.Signature[:])
				}
			}
			decompressPoints(commitments[:end-start])

			count := 0
			for index := start; index < end; index++ {
				if !items[index].isWellFormed() || !commitments[index-start].IsValid() {
					continue
				}
				c := &storage[count]
				c.index, c.commitment = index, commitments[index-start]
				if c.response = decodeScalar((*[32]byte)(items[index].Signature[32:])); c.response.isCanonical() {
					count++
				}
			}
			hashChallenges(storage[:count], items)
			if !yield(storage[:count]) {
				return
			}
		}
	}
}

// checkCombination tests the sum of z(R + kA - sB) over the items that parse,
// with a random 126-bit weight z for each. An invalid signature passes with
// probability 2^-126. The verdicts in valid are final only if it returns true.
func checkCombination(items []SignedMessage, valid []bool) bool {
	sum, keys := multiscalarSums.get(), keyTermSets.get()
	defer multiscalarSums.put(sum)
	defer keyTermSets.put(keys)
	sum.reset()
	keys.reset()

	clear(valid)
	for block := range parseCandidates(items) {
		for i := range block {
			c := &block[i]
			weight := keys.addSignature(items[c.index].Key, &c.challenge, &c.response)
			sum.addTerm(&c.commitment, &weight)
			valid[c.index] = true
		}
	}
	sum.addKeyTerms(keys)
	return sum.hasSmallOrder()
}

// laneVerifier is working memory for checking one signature per lane.
type laneVerifier struct {
	keyMultiples           [1 << windowBits]point
	commitment, sum, entry point
	challenges, responses  scalarVector
	indexes                vector
}

var laneVerifiers pool[laneVerifier]

func checkIndividually(items []SignedMessage, valid []bool) {
	l := laneVerifiers.get()
	defer laneVerifiers.put(l)
	clear(valid)
	for block := range parseCandidates(items) {
		for lanes := range slices.Chunk(block, laneCount) {
			for lane := range lanes {
				l.loadLane(lane, items[lanes[lane].index].Key, &lanes[lane])
			}
			verdicts := l.checkLanes()
			for lane := range lanes {
				valid[lanes[lane].index] = verdicts[lane]
			}
		}
	}
}

func (l *laneVerifier) loadLane(lane int, key *VerifyKey, c *candidate) {
	l.keyMultiples[1].x.setLane(lane, &key.x)
	l.keyMultiples[1].y.setLane(lane, &key.encoded)
	l.commitment.x.setLane(lane, &c.commitment.x)
	l.commitment.y.setLane(lane, &c.commitment.encoded)
	var wide wideScalar
	copy(wide[:], c.challenge[0][:])
	copy(wide[len(scalar{}):], c.challenge[1][:])
	reduced := wide.reduce()
	l.challenges.setLane(lane, &reduced)
	l.responses.setLane(lane, &c.response)
}

// checkLanes evaluates k(-A) + sB - R with fixed windows.
func (l *laneVerifier) checkLanes() [laneCount]bool {
	multiples := &l.keyMultiples
	multiples[0] = identityPoint
	multiples[1].negateAffine()
	for i := 2; i < len(multiples); i++ {
		addPoints(&multiples[i], &multiples[i/2], &multiples[i-i/2])
	}
	l.sum = identityPoint
	for window := windowCount - 1; window >= 0; window-- {
		for lane := range laneCount {
			l.entry.copyLane(lane, &multiples[l.challenges.getDigit(lane, window)], lane)
		}
		l.sum.shiftLeft(windowBits)
		addPoints(&l.sum, &l.sum, &l.entry)
	}
	addBaseMultiple(&l.sum, &l.responses, &l.indexes)
	l.commitment.negateAffine()
	addPoints(&l.sum, &l.sum, &l.commitment)
	return l.sum.testSmallOrder()
}
