//go:build !purego

package curve

func (kernelBackend) computeChallenges(challenges []challenge, items []SignedMessage) {
	var storage [blockSize]candidate
	for start := 0; start < len(items); start += blockSize {
		block := storage[:min(blockSize, len(items)-start)]
		for i := range block {
			block[i].index = start + i
		}
		hashChallenges(block, items)
		for i := range block {
			challenges[start+i] = block[i].challenge
		}
	}
}

func (kernelBackend) checkWeightedSum(items []SignedMessage, weights []scalar, keys *keyTermSet) bool {
	sum := multiscalarSums.get()
	defer multiscalarSums.put(sum)
	sum.reset()
	var storage [blockSize]VerifyKey
	for start := 0; start < len(items); start += blockSize {
		commitments := storage[:min(blockSize, len(items)-start)]
		for i := range commitments {
			commitments[i].encoded = [32]byte(items[start+i].Signature[:])
		}
		decompressPoints(commitments)
		for i := range commitments {
			if !commitments[i].IsValid() {
				return false
			}
			sum.addTerm(&commitments[i], &weights[start+i])
		}
	}
	sum.addKeyTerms(keys)
	return sum.hasSmallOrder()
}

func (m *multiscalarSum) addKeyTerms(keys *keyTermSet) {
	for i := range keys.terms {
		coefficient := keys.terms[i].coefficient.reduce()
		m.addTerm(&keys.terms[i].key, &coefficient)
	}
}
