//go:build race

package ballast

// The race detector multiplies the memory that garbage occupies.
const sizeBytes = 0
