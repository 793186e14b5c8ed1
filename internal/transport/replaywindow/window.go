// Package replaywindow records which recent counters have been received, in constant space.
package replaywindow

// LongWordCount is the number of 64-bit words of a Long window.
const LongWordCount = 32

type (
	// Short remembers at least the 64 counters below the highest.
	Short = Window[[2]uint64]
	// Long remembers at least the 1,984 counters below the highest.
	Long = Window[[LongWordCount]uint64]
)

// Window is a set of counters that treats those older than its ring as present. The zero value is empty.
type Window[Ring [2]uint64 | [LongWordCount]uint64] struct {
	highest uint64
	words   Ring // counter n is bit n%64 of word n/64, modulo the length
}

// Highest returns the highest counter that was added, or 0.
func (w *Window[Ring]) Highest() uint64 { return w.highest }

// GetWord returns the 64 bits that are age words older than the word of Highest. age is below the ring's length.
func (w *Window[Ring]) GetWord(age uint64) uint64 {
	return w.words[(w.highest/64-age)%uint64(len(w.words))]
}

// Contains reports whether counter was added or is older than the ring.
func (w *Window[Ring]) Contains(counter uint64) bool {
	if counter > w.highest {
		return false
	}
	age := w.highest/64 - counter/64
	return age >= uint64(len(w.words)) || w.GetWord(age)>>(counter%64)&1 != 0
}

// Add inserts counter and reports whether it was new.
func (w *Window[Ring]) Add(counter uint64) bool {
	if w.Contains(counter) {
		return false
	}
	wordCount := uint64(len(w.words))
	if counter > w.highest {
		for step := range min(counter/64-w.highest/64, wordCount) {
			w.words[(counter/64-step)%wordCount] = 0
		}
		w.highest = counter
	}
	w.words[counter/64%wordCount] |= 1 << (counter % 64)
	return true
}
