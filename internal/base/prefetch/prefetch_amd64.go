//go:build !purego

package prefetch

import "unsafe"

//go:noescape
func requestRange(start unsafe.Pointer, size uintptr)
