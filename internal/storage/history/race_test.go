//go:build race

package history

// The race detector makes a seed take minutes.
func init() { *seedCount = 1 }
