package host

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/bench/record"
	"github.com/bilvana/mixledger/internal/lab/devnet"
	"github.com/bilvana/mixledger/internal/lab/process"
	"github.com/bilvana/mixledger/internal/mixnet/mix"
	"github.com/bilvana/mixledger/internal/node"
	"github.com/bilvana/mixledger/internal/transport/egress"
)

const (
	sampleInterval = record.SampleIntervalMs * time.Millisecond
	adminTimeout   = 1500 * time.Millisecond
	// clockTolerance is how far a validator's network time may run ahead of this host's clock.
	clockTolerance = time.Second
)

// monitor samples one validator. Its times count from genesis until the run shifts them.
type monitor struct {
	validator     *devnet.Validator
	genesisTime   time.Time
	blockInterval time.Duration

	mutex sync.Mutex
	// status is the last one read, and reachable tells whether the last attempt succeeded.
	status     node.Status
	statusJSON []byte
	reachable  bool
	counters   map[string]resettableCounter
	// sentBytes and lateness, the histogram of mix departures, are those of the last observation.
	sentBytes    [egress.ClassCount]uint64
	lateness     egress.Histogram
	samples      []record.Sample
	observations []record.Observation
	// lastBusyHeight is the last observed height that had transactions.
	lastBusyHeight uint64
}

// resettableCounter accumulates a counter that returns to 0 when its process restarts.
type resettableCounter struct{ past, current uint64 }

// The counters that samples hold.
const (
	egressCounter        = "bytes/egress"
	ledgerIngressCounter = "bytes/ledger_ingress"
)

func listCounters(status node.Status) map[string]uint64 {
	counters := map[string]uint64{
		"phonelink/retransmissions": status.PhoneRetransmissions,
		"mesh/retransmissions":      status.Retransmissions, "mix/payload_frames": status.Mix.PayloadFrames, "mix/delivered": status.Mix.Delivered,
		"mix/delivered_late": status.Mix.DeliveredLate, "mix/dummy_replies": status.Mix.DummyReplies,
		"mix/suspicion_certificates": status.Mix.SuspicionCertificates, "mix/probes": status.Mix.ProbesSent,
		"mix/reported_links": status.Mix.ReportedLinks,
	}
	for class := range egress.Class(egress.ClassCount) {
		counters[egressCounter] += status.EgressBytes[class]
		counters["bytes/ingress_"+class.String()] = status.IngressBytes[class]
		if class != egress.ClassMix && class != egress.ClassReply {
			counters[ledgerIngressCounter] += status.IngressBytes[class]
		}
	}
	for reason, count := range status.Drops {
		counters["drops/"+reason] = count
	}
	for event, count := range status.Replica.Events {
		counters["events/"+event] = count
	}
	return counters
}

func (m *monitor) addCounters(totals map[string]uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for name, counter := range m.counters {
		totals[name] += counter.getTotal()
	}
}

// resetCounters is called between two processes of the validator.
func (m *monitor) resetCounters() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for name, counter := range m.counters {
		m.counters[name] = resettableCounter{past: counter.getTotal()}
	}
	m.lateness, m.reachable = egress.Histogram{}, false
}

func (c resettableCounter) getTotal() uint64 { return c.past + c.current }

// run samples on a grid that all hosts share, and calls afterSample after each sample.
func (m *monitor) run(ctx context.Context, afterSample func()) {
	for {
		at := max(time.Since(m.genesisTime)+sampleInterval, 0).Truncate(sampleInterval)
		if !process.SleepUntil(ctx, m.genesisTime.Add(at)) {
			return
		}
		usage := m.validator.ReadUsage()
		m.refreshStatus(ctx)
		m.mutex.Lock()
		m.samples = append(m.samples, record.Sample{
			Validator: m.validator.Index, TimeMs: at.Milliseconds(), CPUMs: usage.CPUTime.Milliseconds(),
			ResidentBytes: usage.ResidentBytes, PeakResidentBytes: usage.PeakResidentBytes,
			EgressBytes: m.counters[egressCounter].getTotal(), LedgerIngressBytes: m.counters[ledgerIngressCounter].getTotal(),
		})
		m.mutex.Unlock()
		afterSample()
	}
}

func (m *monitor) refreshStatus(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	status, body, err := m.validator.FetchStatus(ctx)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.reachable = err == nil; !m.reachable {
		return
	}
	for name, value := range listCounters(status) {
		m.counters[name] = resettableCounter{m.counters[name].past, value}
	}
	stages := status.Replica.Stages
	if stages.TransactionCount > 0 {
		m.lastBusyHeight = stages.Height
	}
	if hasNewCommit(m.status, status) {
		committed := locateCommit(time.Since(m.genesisTime), status, m.blockInterval)
		proposed := committed - stages.Commit + cmp.Or(stages.LastStripe, stages.Executed, stages.Commit)
		metrics := flattenNumbers(body)
		if metrics["layer"] == chain.LayerExit { // Replies wait for the exits, which get the block first.
			for _, stage := range []string{"last_stripe_ms", "proposal_ms", "executed_ms"} {
				metrics["replica.stages.exit_"+stage] = metrics["replica.stages."+stage]
			}
		}
		for class, sentBytes := range status.EgressBytes {
			metrics[fmt.Sprintf("layer_%d.sent_bytes.%v", status.Layer, egress.Class(class))] = float64(sentBytes - min(sentBytes, m.sentBytes[class]))
		}
		m.sentBytes = status.EgressBytes
		lateness := status.MixLateness.Subtract(m.lateness)
		metrics["mix_lateness_p99_ms"], m.lateness = float64(lateness.Quantile(0.99).Microseconds())/1000, status.MixLateness
		m.observations = append(m.observations, record.Observation{
			Validator: m.validator.Index, Height: stages.Height,
			ProposedMs: proposed.Milliseconds(), CommittedMs: committed.Milliseconds(), Metrics: metrics,
		})
	}
	m.updateReleaseTimes(status.Mix.ReleaseTimes)
	m.status, m.statusJSON = status, body
}

// updateReleaseTimes completes the last observation until its slot has ended, since replies can leave after the commit.
func (m *monitor) updateReleaseTimes(times mix.ReleaseTimes) {
	if len(m.observations) == 0 {
		return
	}
	last := m.observations[len(m.observations)-1]
	slotStart := time.Duration(last.CommittedMs-int64(last.Metrics["replica.stages.commit_ms"])) * time.Millisecond
	if time.Since(m.genesisTime) > slotStart+m.blockInterval+clockTolerance {
		return
	}
	data, _ := json.Marshal(times) // It holds only durations.
	for name, value := range flattenNumbers(data) {
		if last.Metrics["mix.release_times."+name] = value; value == 0 { // The median is then that of the layer.
			delete(last.Metrics, "mix.release_times."+name)
		}
	}
}

func (m *monitor) getStatus() (status node.Status, reachable bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.status, m.reachable
}

// countIdleBlocks returns the number of consecutive empty blocks, up to the latest, committed after since.
func (m *monitor) countIdleBlocks(since time.Duration) (count int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for i := len(m.observations) - 1; i >= 0; i-- {
		if observation := m.observations[i]; observation.Height <= m.lastBusyHeight || observation.CommittedMs < since.Milliseconds() {
			break
		}
		count++
	}
	return count
}

// hasNewCommit reports whether status has the stage times of a block that previous lacked. BlockAge dates them only
// if that block is the last one saved.
func hasNewCommit(previous, status node.Status) bool {
	height := status.Replica.Stages.Height
	return height != 0 && height == status.Height && height != previous.Replica.Stages.Height
}

// locateCommit returns the time of the commit that status, read at now, describes. A validator that was paused
// reports it slots later.
func locateCommit(now time.Duration, status node.Status, blockInterval time.Duration) time.Duration {
	return locateOffset(now-status.BlockAge+clockTolerance, status.Replica.Stages.Commit, blockInterval)
}

// locateOffset returns the last time up to limit that is offset after some slot boundary. This turns
// a stage time into an exact time, however coarse the polling is.
func locateOffset(limit, offset, blockInterval time.Duration) time.Duration {
	return limit - ((limit-offset)%blockInterval+blockInterval)%blockInterval
}

// flattenNumbers returns the numbers in a JSON object by their dotted paths. Durations in fields
// that end in _ns become milliseconds in fields that end in _ms.
func flattenNumbers(data []byte) map[string]float64 {
	numbers := map[string]float64{}
	var visit func(path string, value any)
	visit = func(path string, value any) {
		switch value := value.(type) {
		case map[string]any:
			for key, child := range value {
				visit(strings.TrimPrefix(path+"."+key, "."), child)
			}
		case float64:
			if prefix, found := strings.CutSuffix(path, "_ns"); found {
				path, value = prefix+"_ms", float64(int64(value/1e4))/100
			}
			numbers[path] = value
		}
	}
	var root any
	if json.Unmarshal(data, &root) == nil {
		visit("", root)
	}
	return numbers
}
