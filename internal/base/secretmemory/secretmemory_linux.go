package secretmemory

import (
	"errors"
	"fmt"
	"math"

	"golang.org/x/sys/unix"
)

func protectMemory() error { return errors.Join(disableCoreDumps(), lockMemory()) }

// disableCoreDumps also covers a core_pattern that names a program, which RLIMIT_CORE does not.
func disableCoreDumps() error {
	if err := unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0); err != nil {
		return fmt.Errorf("disable core dumps: %w", err)
	}
	return nil
}

// lockMemory locks only without a limit, since the runtime crashes when a later mapping exceeds one. Under a limit
// of 0, mlockall succeeds only with CAP_IPC_LOCK, which has none.
func lockMemory() error {
	var limit unix.Rlimit
	err := unix.Getrlimit(unix.RLIMIT_MEMLOCK, &limit)
	if limit.Cur = 0; limit.Max == math.MaxUint64 {
		limit.Cur = limit.Max
	}
	if err == nil {
		err = unix.Setrlimit(unix.RLIMIT_MEMLOCK, &limit)
	}
	if err == nil {
		err = unix.Mlockall(unix.MCL_CURRENT | unix.MCL_FUTURE | unix.MCL_ONFAULT)
	}
	if err != nil {
		return fmt.Errorf("locking memory needs an unlimited RLIMIT_MEMLOCK: %w", err)
	}
	return nil
}
