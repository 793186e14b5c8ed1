package labnode

import (
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bilvana/mixledger/internal/storage/vfs"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

const (
	// maxDelayedBatches bounds the delay queue, which drops beyond it as a router does.
	maxDelayedBatches = 1 << 16
	// syncPollInterval is how soon a delayed Sync returns after its fault is undone.
	syncPollInterval = 20 * time.Millisecond
)

// Degradation is one set of faults of a validator that keeps running. The zero value has none.
type Degradation struct {
	InboundLoss  float64 `json:"inbound_loss"`
	OutboundLoss float64 `json:"outbound_loss"`
	// OnionLoss is the share of the received onions that the mix discards.
	OnionLoss float64 `json:"onion_loss"`
	// AddedDelay applies to the datagrams that the validator sends, and keeps their order.
	AddedDelay time.Duration `json:"added_delay_ns"`
	SyncDelay  time.Duration `json:"sync_delay_ns"`
	// All datagrams are lost for Outage in each OutagePeriod, from Start.
	Outage       time.Duration `json:"outage_ns"`
	OutagePeriod time.Duration `json:"outage_period_ns"`
	Start        time.Time     `json:"start"`
}

func (d *Degradation) isLost(now time.Time, isInbound bool) bool {
	if d.Outage > 0 && now.After(d.Start) && now.Sub(d.Start)%d.OutagePeriod < d.Outage {
		return true
	}
	if isInbound {
		return rand.Float64() < d.InboundLoss
	}
	return rand.Float64() < d.OutboundLoss
}

type delayedBatch struct {
	departure time.Time
	datagrams []udp.Datagram
}

// degrader applies the current degradations, whose losses are independent and whose delays add up.
type degrader struct {
	current   atomic.Pointer[[]Degradation]
	startOnce sync.Once
	delayed   chan delayedBatch
}

func (d *degrader) listDegradations() []Degradation {
	if current := d.current.Load(); current != nil {
		return *current
	}
	return nil
}

func (d *degrader) sumDelays() (added, syncDelay time.Duration) {
	for _, degradation := range d.listDegradations() {
		added += degradation.AddedDelay
		syncDelay += degradation.SyncDelay
	}
	return added, syncDelay
}

func (d *degrader) drawOnionLoss() bool {
	return slices.ContainsFunc(d.listDegradations(), func(current Degradation) bool { return rand.Float64() < current.OnionLoss })
}

// removeLost does not modify batch.
func (d *degrader) removeLost(batch []udp.Datagram, isInbound bool) []udp.Datagram {
	for _, degradation := range d.listDegradations() {
		now := time.Now()
		batch = slices.DeleteFunc(slices.Clone(batch),
			func(udp.Datagram) bool { return degradation.isLost(now, isInbound) })
	}
	return batch
}

func (d *degrader) sendBatch(conn udp.Conn, batch []udp.Datagram) {
	batch = d.removeLost(batch, false)
	delay, _ := d.sumDelays()
	if delay == 0 {
		conn.Send(batch)
		return
	}
	d.startOnce.Do(func() {
		d.delayed = make(chan delayedBatch, maxDelayedBatches)
		go func() {
			for next := range d.delayed {
				time.Sleep(time.Until(next.departure))
				conn.Send(next.datagrams)
			}
		}()
	})
	copied := slices.Clone(batch)
	for index := range copied {
		copied[index].Data = slices.Clone(copied[index].Data)
	}
	select {
	case d.delayed <- delayedBatch{time.Now().Add(delay), copied}:
	default:
	}
}

func (d *degrader) delaySync() {
	for startedAt := time.Now(); ; {
		_, delay := d.sumDelays()
		remaining := delay - time.Since(startedAt)
		if remaining <= 0 {
			return
		}
		time.Sleep(min(remaining, syncPollInterval))
	}
}

// handleDegradations reads a JSON array of Degradation. An empty array undoes all.
func (d *degrader) handleDegradations(response http.ResponseWriter, request *http.Request) {
	var degradations []Degradation
	if err := json.NewDecoder(request.Body).Decode(&degradations); err != nil {
		http.Error(response, err.Error(), http.StatusBadRequest)
		return
	}
	if slices.ContainsFunc(degradations, func(d Degradation) bool { return d.Outage > d.OutagePeriod }) {
		http.Error(response, "outage_ns exceeds outage_period_ns", http.StatusBadRequest)
		return
	}
	d.current.Store(&degradations)
}

// degradedFS delays and times each File.Sync and SyncDirectory.
type degradedFS struct {
	vfs.FS
	degrader *degrader
	activity *activityRecorder
}

func (f degradedFS) OpenReadWrite(name string) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name)
	if err != nil {
		return nil, err
	}
	return degradedFile{file, f.degrader, f.activity}, nil
}

func (f degradedFS) SyncDirectory() error {
	defer f.activity.addSyncTime(time.Now())
	f.degrader.delaySync()
	return f.FS.SyncDirectory()
}

type degradedFile struct {
	vfs.File
	degrader *degrader
	activity *activityRecorder
}

func (f degradedFile) Sync() error {
	defer f.activity.addSyncTime(time.Now())
	f.degrader.delaySync()
	return f.File.Sync()
}
