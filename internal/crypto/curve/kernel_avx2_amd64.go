//go:build !purego

package curve

// The libraries are faster below these sizes. See journal/avx2-kernels.md and journal/validator-cpu.md.
const (
	// minAVX2LadderCount applies to X25519, where one item takes as long as four.
	minAVX2LadderCount = 2
	// minAVX2LaneCount applies where one item takes as long as eight.
	minAVX2LaneCount = 3
	// minAVX2SignatureCount covers the fixed cost of the buckets.
	minAVX2SignatureCount = 64
)

// avx2Backend is kernelBackend without IFMA, and gives small batches to the libraries.
type avx2Backend struct{ kernelBackend }

func selectBySize(size, minKernelSize int) backend {
	if size < minKernelSize {
		return libraryBackend{}
	}
	return kernelBackend{}
}

func (avx2Backend) multiply(out, scalars, points [][32]byte) {
	selectBySize(len(out), minAVX2LadderCount).multiply(out, scalars, points)
}

func (avx2Backend) multiplyBase(out, scalars [][32]byte) {
	selectBySize(len(out), minAVX2LaneCount).multiplyBase(out, scalars)
}

func (avx2Backend) expandKeys(out []VerifyKey, keys [][32]byte) {
	selectBySize(len(out), minAVX2LaneCount).expandKeys(out, keys)
}

func (avx2Backend) verify(items []SignedMessage, valid []bool) {
	selectBySize(len(items), minAVX2SignatureCount).verify(items, valid)
}

func (avx2Backend) checkWeightedSum(items []SignedMessage, weights []scalar, keys *keyTermSet) bool {
	return selectBySize(len(items), minAVX2SignatureCount).checkWeightedSum(items, weights, keys)
}
