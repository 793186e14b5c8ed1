package ledger

import (
	"fmt"

	"github.com/bilvana/mixledger/internal/base/wire"
)

// A backlog answers the repeat of a QueryArrivals whose entries did not all fit the previous answer. It holds the oldest
// entries after Query.End and no proof: the wallet hashes them up to a checkpoint that it has verified.

// EncodeBacklog returns the backlog of size bytes with as many of the first entries as fit.
func EncodeBacklog(entries []ReceivedEntry, size int) []byte {
	answer := []byte{answerBacklog}
	for index := range entries {
		extended := entries[index].AppendTo(answer)
		if len(extended) > size {
			break
		}
		answer = extended
	}
	return append(answer, make([]byte, size-len(answer))...)
}

// IsBacklog reports whether answer claims to be a backlog.
func IsBacklog(answer []byte) bool { return len(answer) > 0 && answer[0] == answerBacklog }

// DecodeBacklog returns the unverified page in data, for which IsBacklog holds. start is the query's End.
func DecodeBacklog(data []byte, start Checkpoint) (Page, error) {
	reader, page := wire.NewReader(data), Page{Start: start}
	reader.Uint8()
	for reader.Err() == nil && reader.Len() > 0 && data[len(data)-reader.Len()] != 0 {
		page.Received = append(page.Received, ReadReceivedEntry(reader, start.Count+uint64(len(page.Received))))
	}
	if err := finishPadded(reader); err != nil {
		return Page{}, fmt.Errorf("ledger: decode backlog: %w", err)
	}
	return page, nil
}
