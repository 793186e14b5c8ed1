package store

import (
	"errors"
	"io"
	"syscall"
)

// Invariant: a record that is known to be damaged counts as missing, so that nothing takes it for a copy and the
// backfill replaces it. The knowledge lasts as long as the BlockLog; a scrub finds the damage again after a restart.

// recordRead notes the result of reading the record of height.
func (l *BlockLog) recordRead(height uint64, err error) {
	if errors.Is(err, ErrCorrupt) {
		l.corruptHeights.Store(height, struct{}{})
	} else if err == nil {
		l.corruptHeights.Delete(height)
	}
}

// recordTruncation notes the records of index that end beyond the file, before a writer extends it with zeros.
func (l *BlockLog) recordTruncation(index *segmentIndex) {
	for position, entry := range &index.entries {
		if index.isTruncated(entry) {
			l.recordRead(index.start+uint64(position), ErrCorrupt)
		}
	}
}

func (l *BlockLog) isKnownCorrupt(height uint64) bool {
	_, isCorrupt := l.corruptHeights.Load(height)
	return isCorrupt
}

// readPages fills buffer from the start of source, with zeros for each unreadable page. sectorError is the EIO of one.
func readPages(source io.ReaderAt, buffer []byte) (sectorError, err error) {
	for offset := 0; offset < len(buffer); offset += pageSize {
		page := buffer[offset:min(offset+pageSize, len(buffer))]
		if err := readFull(source, page, int64(offset)); errors.Is(err, syscall.EIO) {
			clear(page)
			sectorError = err
		} else if err != nil {
			return nil, err
		}
	}
	return sectorError, nil
}
