package node

import (
	"sync"
	"time"
)

// maxStepDuration exceeds the longest step of a replica with a working disk.
const maxStepDuration = 2 * time.Second

// stepTimer measures the time in which the replica's goroutine does not wait for input. It is safe for concurrent use.
type stepTimer struct {
	mutex        sync.Mutex
	startedAt    time.Time // zero between steps
	finishedTime time.Duration
}

func (s *stepTimer) startStep() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.startedAt = time.Now()
}

func (s *stepTimer) finishStep() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.finishedTime += s.getRunningTime()
	s.startedAt = time.Time{}
}

// getBusyTime returns the duration of all steps, including the running one.
func (s *stepTimer) getBusyTime() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.finishedTime + s.getRunningTime()
}

func (s *stepTimer) isRunning() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.startedAt.IsZero()
}

func (s *stepTimer) isBlocked() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getRunningTime() > maxStepDuration
}

// getRunningTime requires the mutex.
func (s *stepTimer) getRunningTime() time.Duration {
	if s.startedAt.IsZero() {
		return 0
	}
	return time.Since(s.startedAt)
}
