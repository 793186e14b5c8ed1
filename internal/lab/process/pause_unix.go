//go:build unix

package process

import (
	"os"
	"syscall"
)

func signalPause(process *os.Process, paused bool) error {
	if paused {
		return process.Signal(syscall.SIGSTOP)
	}
	return process.Signal(syscall.SIGCONT)
}
