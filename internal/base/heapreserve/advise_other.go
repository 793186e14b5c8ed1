//go:build !linux

package heapreserve

func adviseHugePages([]byte) {}
