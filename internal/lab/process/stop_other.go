//go:build !linux

package process

func waitUntilStopped(int) error { return nil }
