//go:build !linux

package process

import "errors"

var errNoAffinity = errors.New("pinning a process to cores requires Linux")

// ListCores fails on this system.
func ListCores() ([]int, error) { return nil, errNoAffinity }

func runOnCores([]int, func() error) error { return errNoAffinity }
