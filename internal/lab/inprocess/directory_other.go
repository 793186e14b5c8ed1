//go:build !linux

package inprocess

import "testing"

// createMemoryDirectory returns a temporary directory on the disk, since only Linux has a standard one in memory.
func createMemoryDirectory(t *testing.T) string { return t.TempDir() }
