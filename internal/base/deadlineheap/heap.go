// Package deadlineheap is a priority queue of values by an integer key, usually
// a time. Unlike container/heap it does not allocate for each value, and values
// with equal keys leave in insertion order.
package deadlineheap

type entry[Key ~int64, Value any] struct {
	key      Key
	sequence uint64
	value    Value
}

func (e *entry[Key, Value]) precedes(other *entry[Key, Value]) bool {
	return e.key < other.key || (e.key == other.key && e.sequence < other.sequence)
}

// Heap is a binary min-heap. The zero value is empty.
type Heap[Key ~int64, Value any] struct {
	entries      []entry[Key, Value]
	nextSequence uint64
}

// Len returns the number of values.
func (h *Heap[Key, Value]) Len() int { return len(h.entries) }

// PeekKey returns the smallest key. The heap must not be empty.
func (h *Heap[Key, Value]) PeekKey() Key { return h.entries[0].key }

// Push adds value under key.
func (h *Heap[Key, Value]) Push(key Key, value Value) {
	added := entry[Key, Value]{key, h.nextSequence, value}
	h.nextSequence++
	index := len(h.entries)
	h.entries = append(h.entries, added)
	for index > 0 && added.precedes(&h.entries[(index-1)/2]) {
		h.entries[index] = h.entries[(index-1)/2]
		index = (index - 1) / 2
	}
	h.entries[index] = added
}

// Pop removes the value with the smallest key. The heap must not be empty.
func (h *Heap[Key, Value]) Pop() (Key, Value) {
	lastIndex := len(h.entries) - 1
	first, moved := h.entries[0], h.entries[lastIndex]
	index := 0
	for child := 1; child < lastIndex; child = 2*index + 1 {
		if child+1 < lastIndex && h.entries[child+1].precedes(&h.entries[child]) {
			child++
		}
		if !h.entries[child].precedes(&moved) {
			break
		}
		h.entries[index] = h.entries[child]
		index = child
	}
	h.entries[index] = moved
	h.entries[lastIndex] = entry[Key, Value]{}
	h.entries = h.entries[:lastIndex]
	return first.key, first.value
}

// Peek returns what Pop would, and leaves it in the heap.
func (h *Heap[Key, Value]) Peek() (Key, Value) { return h.entries[0].key, h.entries[0].value }
