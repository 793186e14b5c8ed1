//go:build !linux

package process

import "syscall"

// Without a parent-death signal the child stays in the parent's group, so that closing the terminal ends it.
func buildAttributes() *syscall.SysProcAttr { return nil }
