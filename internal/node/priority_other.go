//go:build !linux

package node

// yieldToMix does nothing: only Linux has a nice value for each thread.
func yieldToMix() {}
