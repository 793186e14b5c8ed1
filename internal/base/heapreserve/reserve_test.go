package heapreserve

import (
	"runtime"
	"runtime/debug"
	"testing"
)

func TestLimitCoversTheReserveAndFollowsTheLiveHeap(t *testing.T) {
	const extraBytes = 16 << 20
	t.Setenv("GOGC", "")
	t.Setenv("GOMEMLIMIT", "")
	Reserve(extraBytes)
	if limit := debug.SetMemoryLimit(-1); limit < extraBytes || limit > 3*extraBytes {
		t.Fatalf("limit is %d, expected a little more than %d", limit, extraBytes)
	}
	live := make([]byte, 4*extraBytes)
	// The cleanup that raises the limit runs on another goroutine, some time after a collection.
	for attemptCount := 0; debug.SetMemoryLimit(-1) < 6*extraBytes; attemptCount++ {
		if runtime.GC(); attemptCount == 10_000 {
			t.Fatalf("limit is %d with %d live bytes", debug.SetMemoryLimit(-1), len(live))
		}
	}
	plain := make([]byte, 6*maxPlainHeadroom)
	for attemptCount := 0; debug.SetMemoryLimit(-1) < 7*maxPlainHeadroom+4*extraBytes; attemptCount++ {
		if runtime.GC(); attemptCount == 10_000 {
			t.Fatalf("limit is %d with %d more live bytes", debug.SetMemoryLimit(-1), len(plain))
		}
	}
	if limit := debug.SetMemoryLimit(-1); limit > 8*maxPlainHeadroom+4*extraBytes {
		t.Errorf("limit is %d, expected %d more than the live bytes without pointers", limit, maxPlainHeadroom)
	}
	runtime.KeepAlive([][]byte{live, plain})
}

// The runtime subtracts memoryLimitHeapGoalHeadroomPercent, which is 3.
func TestHeapGoalLeavesHeadroomAtEverySize(t *testing.T) {
	for _, liveBytes := range []int64{1e9, 23e8, 20e9} {
		limit := computeLimit(memoryUse{liveBytes: liveBytes}, 0)
		if headroom := limit - limit/100*3 - liveBytes; headroom < maxPlainHeadroom-100 {
			t.Errorf("the headroom is %d with %d live bytes, expected %d", headroom, liveBytes, maxPlainHeadroom)
		}
	}
}
