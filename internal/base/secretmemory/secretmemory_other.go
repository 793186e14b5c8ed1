//go:build !linux

package secretmemory

import "errors"

func protectMemory() error { return errors.New("only Linux can lock the process's memory") }
