//go:build !linux

package vfs

func (osFile) Prefetch(_, _ int64) {}
