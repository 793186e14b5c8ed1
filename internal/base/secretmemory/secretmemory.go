// Package secretmemory keeps a process's memory off the disk. Go copies values freely, so it covers all of that
// memory and not single keys.
package secretmemory

// Protect disables core dumps, and locks each page that the process uses from now on or has used. It returns an error
// if the memory can still reach a core dump or swap.
func Protect() error { return protectMemory() }
