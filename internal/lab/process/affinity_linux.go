package process

import (
	"errors"
	"runtime"

	"golang.org/x/sys/unix"
)

// ListCores returns the cores that this process may use.
func ListCores() (cores []int, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// runOnCores calls start on a thread that is confined to cores, which a child process inherits.
func runOnCores(cores []int, start func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var previous, confined unix.CPUSet
	for _, core := range cores {
		confined.Set(core)
	}
	if err := unix.SchedGetaffinity(0, &previous); err != nil {
		return err
	}
	if err := unix.SchedSetaffinity(0, &confined); err != nil {
		return err
	}
	return errors.Join(start(), unix.SchedSetaffinity(0, &previous))
}
