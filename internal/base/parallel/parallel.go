// Package parallel splits CPU-bound loops between goroutines.
package parallel

import (
	"runtime"
	"sync"
)

// RunRanges calls process on consecutive ranges that cover [0, count), with at
// least minCount items in each range. It leaves one of GOMAXPROCS free, since
// otherwise a mix departure would wait 10 to 20 ms for a preemption.
func RunRanges(count, minCount int, process func(start, end int)) {
	workerCount := max(1, min(runtime.GOMAXPROCS(0)-1, count/minCount))
	if workerCount == 1 {
		process(0, count)
		return
	}
	var group sync.WaitGroup
	for worker := 1; worker < workerCount; worker++ {
		group.Go(func() { process(count*worker/workerCount, count*(worker+1)/workerCount) })
	}
	process(0, count/workerCount)
	group.Wait()
}
