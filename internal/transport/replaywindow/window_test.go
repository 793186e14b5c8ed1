package replaywindow

import (
	"testing"

	"pgregory.net/rapid"
)

func checkAgainstSet[Ring [2]uint64 | [LongWordCount]uint64](t *rapid.T, window *Window[Ring], span int64) {
	added, counter := map[uint64]bool{}, uint64(0)
	for _, step := range rapid.SliceOf(rapid.Int64Range(-2*span, 2*span)).Draw(t, "steps") {
		counter = uint64(max(0, int64(counter)+step))
		isRecent := counter+uint64(span) >= window.Highest()
		isNew := window.Add(counter)
		if isNew && added[counter] || !isNew && !added[counter] && isRecent {
			t.Fatalf("Add(%d) returned %v with highest counter %d", counter, isNew, window.Highest())
		}
		added[counter] = added[counter] || isNew
	}
}

func TestWindowMatchesASet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		checkAgainstSet(t, new(Short), 64)
		checkAgainstSet(t, new(Long), 1984)
	})
}
