//go:build !unix && !windows

package client

import "errors"

// readFileIdentity fails on this platform, so every opening counts as that of a copy.
func readFileIdentity(string) (string, error) { return "", errors.ErrUnsupported }
