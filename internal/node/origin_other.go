//go:build !linux

package node

import (
	"errors"
	"time"
)

func readFileIdentity(string) (fileIdentity, error) { return fileIdentity{}, errors.ErrUnsupported }

func readFileTimes(string) (modifiedAt, changedAt time.Time, err error) {
	return modifiedAt, changedAt, errors.ErrUnsupported
}
