//go:build !linux

package node

import "errors"

func readFileIdentity(string) (fileIdentity, error) { return fileIdentity{}, errors.ErrUnsupported }
