//go:build !amd64 || purego

package sha256batch

const hasKernel = false

func hashLanes(*[laneCount][64]byte, *[laneCount][128]byte, int) {
	panic("sha256batch: hashLanes called although hasKernel is false")
}

func hashTweakedLanes(*byte, *byte, int, *[SaltSize]byte, uint32) {
	panic("sha256batch: hashTweakedLanes called although hasKernel is false")
}
