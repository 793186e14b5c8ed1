//go:build !linux

package node

import "errors"

func readFileIdentity(string) (string, error) { return "", errors.ErrUnsupported }
