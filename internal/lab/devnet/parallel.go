package devnet

import (
	"runtime"

	"golang.org/x/sync/errgroup"
)

// RunParallel calls task for each index below count on GOMAXPROCS goroutines, and returns the first error.
func RunParallel(count int, task func(index int) error) error {
	var group errgroup.Group
	stride := runtime.GOMAXPROCS(0)
	for first := range stride {
		group.Go(func() error {
			for index := first; index < count; index += stride {
				if err := task(index); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}
