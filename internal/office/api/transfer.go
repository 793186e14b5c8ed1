package api

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"

	"github.com/bilvana/mixledger/internal/base/jsonlimit"
	"github.com/bilvana/mixledger/internal/chain"
)

const (
	maxTransferBytes = 32 << 20
	// A request has maxFieldCount elements, and one for every minElementSize bytes: lists hold values of 64 digits.
	maxFieldCount, minElementSize = 16, 64
)

var errEvicted = errors.New("the transfer was ended to free memory for others")

// transferBudget bounds the request and response bodies that a validator holds. The zero value is empty.
//
// Invariant: they take at most maxTransferBytes, unless there is only one. Only bytes that exist count, and the role key
// that holds the most loses its oldest transfer, so no caller waits for another and a slow link needs no minimum rate.
type transferBudget struct {
	mutex     sync.Mutex
	transfers []*transfer // oldest first
}

// transfer is one call's part of a transferBudget, whose mutex guards size and isEvicted.
type transfer struct {
	budget     *transferBudget
	callerKey  chain.Key
	connection io.Closer
	size       int
	isEvicted  bool
}

// Write charges the size of data, which the caller holds until release.
func (t *transfer) Write(data []byte) (int, error) {
	b := t.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !t.isEvicted && !slices.Contains(b.transfers, t) {
		b.transfers = append(b.transfers, t)
	}
	t.size += len(data)
	for evicted := b.selectEviction(); evicted != nil; evicted = b.selectEviction() {
		evicted.isEvicted, _ = true, evicted.connection.Close()
		b.removeTransfer(evicted)
	}
	if t.isEvicted {
		return 0, errEvicted
	}
	return len(data), nil
}

func (t *transfer) release() {
	t.budget.mutex.Lock()
	defer t.budget.mutex.Unlock()
	t.budget.removeTransfer(t)
}

func (b *transferBudget) removeTransfer(removed *transfer) {
	b.transfers = slices.DeleteFunc(b.transfers, func(t *transfer) bool { return t == removed })
}

// selectEviction returns nil while the invariant holds.
func (b *transferBudget) selectEviction() *transfer {
	sizes, totalSize := make(map[chain.Key]int), 0
	for _, t := range b.transfers {
		sizes[t.callerKey] += t.size
		totalSize += t.size
	}
	if totalSize <= maxTransferBytes || len(b.transfers) == 1 {
		return nil
	}
	return slices.MaxFunc(b.transfers, func(x, y *transfer) int { return cmp.Compare(sizes[x.callerKey], sizes[y.callerKey]) })
}

func (t *transfer) readBody(request *http.Request) ([]byte, error) {
	body, err := io.ReadAll(io.TeeReader(request.Body, t))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, fmt.Errorf("%w: body exceeds the limit of %d bytes", errInvalid, maxRequestSize)
	}
	return body, err
}

func decodeArguments(body []byte, arguments any) error {
	if err := jsonlimit.Unmarshal(body, min(maxListLength, maxFieldCount+len(body)/minElementSize), arguments); err != nil {
		return fmt.Errorf("%w: %.300s", errInvalid, err.Error())
	}
	return nil
}
