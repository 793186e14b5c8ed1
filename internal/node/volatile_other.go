//go:build !linux

package node

// findVolatileStorage returns "": validators run on Linux.
func findVolatileStorage(string) (string, error) { return "", nil }
