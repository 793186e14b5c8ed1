// Package suspension detects that the whole process has not run, for example after SIGSTOP or a pause of its virtual
// machine. A long computation or a slow disk delays only its own goroutine, and is not a suspension.
package suspension

import (
	"context"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
)

const (
	// MinDuration is the shortest suspension that is always detected.
	MinDuration  = time.Second
	tickInterval = MinDuration / 4
)

// Detector finds gaps between the ticks of Run. It is safe for concurrent use, and the zero value is ready.
type Detector struct {
	mutex               sync.Mutex
	lastSeen, resumedAt time.Time
}

// Run ticks until ctx ends, and returns its error.
func (d *Detector) Run(ctx context.Context) error {
	timer := gridtimer.New() // A wake-up by a runtime timer costs several times as much (journal/transport-wakeups.md).
	defer context.AfterFunc(ctx, timer.Stop)()
	tick := func(now time.Time) time.Time {
		d.GetResumeTime()
		return now.Add(tickInterval)
	}
	now := time.Now()
	timer.Schedule(now, tick(now))
	timer.Run(tick)
	return ctx.Err()
}

// GetResumeTime returns when the latest suspension ended, or the zero time. The caller may resume before Run does.
func (d *Detector) GetResumeTime() time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	if !d.lastSeen.IsZero() && now.Sub(d.lastSeen) >= MinDuration {
		d.resumedAt = now
	}
	d.lastSeen = now
	return d.resumedAt
}
