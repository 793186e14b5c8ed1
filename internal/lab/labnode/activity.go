package labnode

import (
	"encoding/json"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bilvana/mixledger/internal/lab/process"
)

const (
	activityInterval = 50 * time.Millisecond
	// maxActivitySamples covers an hour.
	maxActivitySamples = int(time.Hour / activityInterval)
)

// ActivitySample holds the totals of a validator's process at one instant.
type ActivitySample struct {
	UnixMicroseconds int64 `json:"unix_us"`
	// CPUTime is the process's own, and IdleTime the mean of the machine's cores.
	CPUTime   time.Duration `json:"cpu_ns"`
	IdleTime  time.Duration `json:"idle_ns"`
	SyncTime  time.Duration `json:"sync_ns"`
	SentBytes int64         `json:"sent_bytes"` // with IP and UDP headers
}

// activityRecorder samples what the validator is doing, for the benchmark's breakdown of a slot.
type activityRecorder struct {
	sentBytes, syncNanoseconds atomic.Int64

	mutex   sync.Mutex
	samples []ActivitySample
}

// run returns after maxActivitySamples.
func (r *activityRecorder) run() {
	for range maxActivitySamples {
		time.Sleep(activityInterval)
		sample := ActivitySample{
			UnixMicroseconds: time.Now().UnixMicro(), CPUTime: process.ReadOwnCPUTime(),
			IdleTime: process.ReadMachineIdleTime(),
			SyncTime: time.Duration(r.syncNanoseconds.Load()), SentBytes: r.sentBytes.Load(),
		}
		r.mutex.Lock()
		r.samples = append(r.samples, sample)
		r.mutex.Unlock()
	}
}

func (r *activityRecorder) addSyncTime(startedAt time.Time) {
	r.syncNanoseconds.Add(int64(time.Since(startedAt)))
}

func (r *activityRecorder) handleActivity(response http.ResponseWriter, _ *http.Request) {
	r.mutex.Lock()
	samples := r.samples
	r.mutex.Unlock()
	_ = json.NewEncoder(response).Encode(samples) // The client sees a truncated response.
}
