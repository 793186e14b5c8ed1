// Package logqueue keeps a log reader that has stalled or gone from blocking the goroutines that log.
package logqueue

import (
	"bytes"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

const maxQueuedLines = 1024

// Writer passes each write to its destination on another goroutine, and drops it if maxQueuedLines are waiting. It is
// safe for concurrent use.
type Writer struct {
	lines        chan []byte // nil ends the goroutine
	droppedCount atomic.Uint64
	done         chan struct{}
}

// NewWriter returns a Writer that ignores the errors of destination.
func NewWriter(destination io.Writer) *Writer {
	w := &Writer{lines: make(chan []byte, maxQueuedLines), done: make(chan struct{})}
	go func() {
		defer close(w.done)
		for line := <-w.lines; line != nil; line = <-w.lines {
			_, _ = destination.Write(line)
			if count := w.droppedCount.Swap(0); count > 0 {
				_, _ = fmt.Fprintf(destination, "level=WARN msg=\"log lines were dropped\" count=%d\n", count)
			}
		}
	}()
	return w
}

// Write never blocks or fails.
func (w *Writer) Write(line []byte) (int, error) {
	if len(line) > 0 {
		select {
		case w.lines <- bytes.Clone(line):
		default:
			w.droppedCount.Add(1)
		}
	}
	return len(line), nil
}

// Drain ends the Writer, and reports whether the destination took the waiting lines within timeout.
func (w *Writer) Drain(timeout time.Duration) bool {
	go func() { w.lines <- nil }()
	select {
	case <-w.done:
		return true
	case <-time.After(timeout):
		return false
	}
}
