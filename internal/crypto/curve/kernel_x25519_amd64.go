//go:build !purego

package curve

// Everything in this file handles secrets: no branch or address depends on a
// scalar or a point.

// ladderState holds the projective u coordinates of RFC 7748's ladder.
type ladderState struct{ x2, z2, x3, z3 element }

// x25519Workspace computes a block of results as fractions, then divides them
// together.
type x25519Workspace struct {
	exponentiator
	numerators, denominators [blockWidth]element
	scalars                  scalarVector
	u                        element
	ladder                   ladderState
	multiple                 point
	indexes                  vector
}

var x25519Workspaces pool[x25519Workspace]

func (kernelBackend) multiply(out, scalars, points [][32]byte) {
	computeX25519(out, scalars, func(w *x25519Workspace, start, end int, numerator, denominator *element) {
		for lane := range end - start {
			w.u.setLane(lane, &points[start+lane])
		}
		w.runLadder(end - start)
		*numerator, *denominator = w.ladder.x2, w.ladder.z2
	})
}

// multiplyBase works on the Edwards curve, where a table replaces the doublings.
func (kernelBackend) multiplyBase(out, scalars [][32]byte) {
	computeX25519(out, scalars, func(w *x25519Workspace, _, _ int, numerator, denominator *element) {
		w.multiple = identityPoint
		addBaseMultiple(&w.multiple, &w.scalars, &w.indexes)
		addElements(numerator, &w.multiple.z, &w.multiple.y)
		subtractElements(denominator, &w.multiple.z, &w.multiple.y)
	})
}

// computeX25519 calls computeFraction for each range of at most laneCount items,
// with the clamped scalars loaded, and writes the quotients to out.
func computeX25519(out, scalars [][32]byte, computeFraction func(w *x25519Workspace, start, end int, numerator, denominator *element)) {
	w := x25519Workspaces.get()
	for blockStart := 0; blockStart < len(out); blockStart += blockSize {
		block := out[blockStart:min(blockStart+blockSize, len(out))]
		width := countVectors(len(block))
		for i := range width {
			start := blockStart + i*laneCount
			end := min(start+laneCount, len(out))
			for lane := range end - start {
				w0, w1, w2, w3 := decodeWords(&scalars[start+lane])
				w.scalars.setLane(lane, &scalar{w0 &^ 7, w1, w2, w3&(1<<63-1) | 1<<62})
			}
			computeFraction(w, start, end, &w.numerators[i], &w.denominators[i])
		}
		w.divide(width)
		for i := range block {
			w.numerators[i/laneCount].encodeLane(&block[i], i%laneCount)
		}
	}
	*w = x25519Workspace{} // Erase the secrets.
	x25519Workspaces.put(w)
}

func (w *x25519Workspace) divide(width int) {
	w.invert(w.denominators[:width])
	multiplyAll(w.numerators[:width], w.numerators[:], w.denominators[:])
	for i := range width {
		canonicalize(&w.numerators[i], &w.numerators[i])
	}
}

// runLadder overwrites w.scalars. The final swap of RFC 7748 is omitted because
// a clamped scalar is even.
func (w *x25519Workspace) runLadder(itemCount int) {
	// A step swaps when its bit differs from the bit above it.
	for lane := range laneCount {
		for word := range w.scalars {
			shifted := w.scalars[word][lane] >> 1
			if word+1 < len(w.scalars) {
				shifted |= w.scalars[word+1][lane] << 63
			}
			w.scalars[word][lane] ^= shifted
		}
	}
	w.ladder = ladderState{x2: elementOne, x3: w.u, z3: elementOne}
	halfCount := uint64((2*itemCount + laneCount - 1) / laneCount)
	for bit := 254; bit >= 0; bit-- {
		stepLadder(&w.ladder, &w.u, &w.scalars[bit/64], 1<<(bit%64), halfCount)
	}
}
