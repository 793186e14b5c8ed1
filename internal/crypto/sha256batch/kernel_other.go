//go:build !amd64 || purego

package sha256batch

const hasAVX512, hasSHAExtensions, hasKernel = false, false, false

func hashLanes(*[laneCount][64]byte, *[laneCount][128]byte, int, int) {
	panic("sha256batch: hashLanes called although hasKernel is false")
}

func hashTweakedLanes(*byte, *byte, int, *[SaltSize]byte, uint32) {
	panic("sha256batch: hashTweakedLanes called although hasAVX512 is false")
}

func hashTweakedPairs(*byte, *byte, int, *[SaltSize]byte, uint32) {
	panic("sha256batch: hashTweakedPairs called although hasSHAExtensions is false")
}
