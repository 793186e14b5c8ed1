//go:build !race

package ballast

const sizeBytes = 128 << 20
