//go:build !unix

package process

import "time"

// ReadOwnCPUTime returns 0 on this system.
func ReadOwnCPUTime() time.Duration { return 0 }

// ReadMachineIdleTime returns 0 on this system.
func ReadMachineIdleTime() time.Duration { return 0 }
