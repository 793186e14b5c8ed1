//go:build !unix

package process

import (
	"errors"
	"fmt"
	"os"
)

func signalPause(*os.Process, bool) error {
	return fmt.Errorf("pause a process: %w", errors.ErrUnsupported)
}
