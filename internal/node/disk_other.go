//go:build !unix

package node

// readFreeBytes returns 0: validators run on Linux, and other systems build the binary for its office commands.
func readFreeBytes(string) uint64 { return 0 }
