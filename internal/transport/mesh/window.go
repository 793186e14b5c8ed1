package mesh

import "github.com/bilvana/mixledger/internal/transport/replaywindow"

// expandNumber returns the number nearest to the window's highest whose low 32 bits are truncated.
func expandNumber(window *replaywindow.Long, truncated uint32) uint64 {
	if window.Highest() == 0 {
		return 1<<32 + uint64(truncated)
	}
	return window.Highest() + uint64(int32(truncated-uint32(window.Highest())))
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
