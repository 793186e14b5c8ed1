//go:build !purego

package curve

// The AVX2 kernels take as long for one item as for eight, so the libraries are faster below these sizes.
const (
	minAVX2BatchSize     = 3
	minAVX2AggregateSize = 32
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
	selectBySize(len(out), minAVX2BatchSize).multiply(out, scalars, points)
}

func (avx2Backend) multiplyBase(out, scalars [][32]byte) {
	selectBySize(len(out), minAVX2BatchSize).multiplyBase(out, scalars)
}

func (avx2Backend) expandKeys(out []VerifyKey, keys [][32]byte) {
	selectBySize(len(out), minAVX2BatchSize).expandKeys(out, keys)
}

func (avx2Backend) verify(items []SignedMessage, valid []bool) {
	selectBySize(len(items), minAVX2BatchSize).verify(items, valid)
}

func (avx2Backend) checkWeightedSum(items []SignedMessage, weights []scalar, keys *keyTermSet) bool {
	return selectBySize(len(items), minAVX2AggregateSize).checkWeightedSum(items, weights, keys)
}
