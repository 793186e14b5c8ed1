package mesh

const windowWordCount = 32

// slidingWindow is a set of numbers that remembers at least the 1,984 below the
// highest and treats older ones as present. The zero value is empty.
type slidingWindow struct {
	highest uint64
	words   [windowWordCount]uint64 // a ring; number n is bit n%64 of word n/64
}

func (w *slidingWindow) contains(number uint64) bool {
	if number > w.highest {
		return false
	}
	return w.highest/64-number/64 >= windowWordCount || w.words[number/64%windowWordCount]>>(number%64)&1 != 0
}

// add inserts a number that the window does not contain.
func (w *slidingWindow) add(number uint64) {
	if number > w.highest {
		for step := range min(number/64-w.highest/64, windowWordCount) {
			w.words[(number/64-step)%windowWordCount] = 0
		}
		w.highest = number
	}
	w.words[number/64%windowWordCount] |= 1 << (number % 64)
}

// expand returns the number nearest to the highest whose low 32 bits are truncated.
func (w *slidingWindow) expand(truncated uint32) uint64 {
	if w.highest == 0 {
		return 1<<32 + uint64(truncated)
	}
	return w.highest + uint64(int32(truncated-uint32(w.highest)))
}

// fragmentSet is a set of fragment indexes.
type fragmentSet struct {
	words [maxFragmentCount / 64]uint64
	count int
}

func (s *fragmentSet) contains(index int) bool { return s.words[index/64]>>(index%64)&1 != 0 }

func (s *fragmentSet) add(index int) {
	if !s.contains(index) {
		s.words[index/64] |= 1 << (index % 64)
		s.count++
	}
}
