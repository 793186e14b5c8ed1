package state

import (
	"slices"

	"github.com/bilvana/mixledger/internal/base/heapreserve"
)

// resetBuffer returns an empty slice with room for count elements. It reuses buffer if that is large enough, and
// otherwise allocates with a margin, so that blocks of about one size cause no allocation and no copy.
func resetBuffer[T any](buffer []T, count int) []T {
	if cap(buffer) >= count {
		return buffer[:0]
	}
	return make([]T, 0, count+count/8)
}

// growBuffer makes room for count more elements. It doubles the capacity, where append would allocate five times the final size in all.
func growBuffer[T any](buffer []T, count int) []T {
	if cap(buffer)-len(buffer) >= count {
		return buffer
	}
	return append(make([]T, 0, max(len(buffer)+count, 2*cap(buffer))), buffer...)
}

// growTable extends a table with an element for each account to count elements. It leaves an eighth of the spare capacity
// that append would. Accesses are random, so a large table gets huge pages.
func growTable[T any](table []T, count int) []T {
	if count > cap(table) {
		grown := make([]T, len(table), count+count/32)
		heapreserve.AdviseHugePages(grown[:cap(grown)])
		copy(grown, table)
		table = grown
	}
	return table[:count]
}

const listPageSize = 128

// pagedList grows without copying, for lists whose length is known only after a block's last chunk.
type pagedList[T any] struct {
	// The nil check of a pointer to an array would load its first cache line on every access.
	pages  [][]T
	length int
}

func (l *pagedList[T]) getElement(index int) *T {
	return &l.pages[uint(index)/listPageSize][uint(index)%listPageSize]
}

// addElement returns a new last element, which may hold an old value.
func (l *pagedList[T]) addElement() *T {
	if l.length == len(l.pages)*listPageSize {
		l.pages = append(l.pages, make([]T, listPageSize))
	}
	l.length++
	return l.getElement(l.length - 1)
}

// releasePages frees the pages beyond twice the length.
func (l *pagedList[T]) releasePages() {
	l.pages = slices.Delete(l.pages, min(2*l.length/listPageSize+1, len(l.pages)), len(l.pages))
}
