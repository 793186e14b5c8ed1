//go:build !amd64 || purego

package prefetch

import "unsafe"

func requestRange(unsafe.Pointer, uintptr) {}
