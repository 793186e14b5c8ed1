package blocksync

import "testing"

func TestComputeLubyTerm(t *testing.T) {
	for index, expected := range []uint{1, 1, 2, 1, 1, 2, 4, 1, 1, 2, 1, 1, 2, 4, 8, 1} {
		if term := computeLubyTerm(uint(index + 1)); term != expected {
			t.Errorf("term %d is %d, expected %d", index+1, term, expected)
		}
	}
}
