package phones

import (
	"sync/atomic"
	"time"

	"github.com/bilvana/mixledger/client"
)

// slowStore is a store in memory whose commits take commitTime.
type slowStore struct {
	client.MemoryStore
	commitTime time.Duration
	// isPrompt suspends the delay while the goroutine of the schedule, which serves all phones, hands over a code.
	isPrompt atomic.Bool
}

// Commit implements client.Store.
func (s *slowStore) Commit(changes map[string][]byte) error {
	if !s.isPrompt.Load() {
		time.Sleep(s.commitTime)
	}
	return s.MemoryStore.Commit(changes)
}

// orderQueue runs one phone's calls in order, without blocking the schedule. Only the schedule's goroutine uses it.
type orderQueue struct {
	// last receives the first error of the calls so far, once all have returned. It is nil if there are none.
	last chan error
}

func (q *orderQueue) add(call func() error) {
	previous, result := *q, make(chan error, 1)
	q.last = result
	go func() {
		err := previous.wait()
		if err == nil {
			err = call()
		}
		result <- err
	}()
}

func (q *orderQueue) wait() error {
	if q.last == nil {
		return nil
	}
	err := <-q.last
	q.last = nil
	return err
}
