package deadlineheap

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestPopReturnsSmallestKeyInInsertionOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var heap Heap[int64, int]
		var expected [][2]int
		for value, key := range rapid.SliceOfN(rapid.IntRange(-3, 6), 0, 200).Draw(t, "operations") {
			if key >= 0 {
				heap.Push(int64(key), value)
				expected = append(expected, [2]int{key, value})
				slices.SortStableFunc(expected, func(a, b [2]int) int { return a[0] - b[0] })
			} else if len(expected) > 0 {
				peekedKey := heap.PeekKey()
				if poppedKey, popped := heap.Pop(); poppedKey != peekedKey || [2]int{int(poppedKey), popped} != expected[0] {
					t.Fatalf("popped %d under key %d after peeking %d, expected %v", popped, poppedKey, peekedKey, expected[0])
				}
				expected = expected[1:]
			}
			if heap.Len() != len(expected) {
				t.Fatalf("length is %d, expected %d", heap.Len(), len(expected))
			}
		}
	})
}
