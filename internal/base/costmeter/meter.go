// Package costmeter measures the mean time of a frequent operation.
package costmeter

import (
	"sync"
	"time"
)

const (
	// The mean covers about the last windowCount operations or windowDuration of work, whichever is less.
	windowCount, windowDuration = 16384, 4 * time.Second
	// minCount operations are needed for a mean, so that one preemption does not decide it.
	minCount = 64
	// A sample counts for at most outlierFactor times the mean, or minSampleLimit if that is more. So a pause of the
	// process changes little, while a lasting change passes within a few samples.
	outlierFactor, minSampleLimit = 8, 5 * time.Millisecond
)

// Meter is safe for concurrent use. The zero value has no samples.
type Meter struct {
	mutex sync.Mutex
	total time.Duration
	count int
}

// Add records that operationCount operations have taken elapsed. It ignores a sample without operations.
func (m *Meter) Add(elapsed time.Duration, operationCount int) {
	if operationCount == 0 {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	expected := m.total * time.Duration(operationCount) / time.Duration(max(m.count, 1))
	m.total, m.count = m.total+min(elapsed, max(outlierFactor*expected, minSampleLimit)), m.count+operationCount
	if m.count > windowCount || m.total > windowDuration && m.count > 2*minCount {
		m.total, m.count = m.total/2, m.count/2
	}
}

// GetMean returns the time of one operation, or 0 if that is unknown.
func (m *Meter) GetMean() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.count < minCount {
		return 0
	}
	return m.total / time.Duration(m.count)
}
