package process

import (
	"errors"

	"golang.org/x/sys/unix"
)

// waitUntilStopped returns once every thread of the child has stopped, or the child has exited. It leaves the exit
// status for Process.Wait.
func waitUntilStopped(processID int) error {
	for {
		err := unix.Waitid(unix.P_PID, processID, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
		if errors.Is(err, unix.ECHILD) {
			return nil
		} else if !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}
