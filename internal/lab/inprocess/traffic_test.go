package inprocess

import (
	"flag"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/longtest"
)

var (
	trafficValidatorCount = flag.Int("traffic.validators", 24, "validators in TestTrafficStaysBoundedOnSlowHosts")
	trafficCostFactor     = flag.Int("traffic.cost", 8, "multiplies the cost of a datagram, 20 µs and 50 ns a byte")
)

// maxHaltRate bounds the datagrams that a validator sends in a second of a halt, at any size.
const maxHaltRate = 600

// trafficMeter reports the mean traffic of a validator in consecutive phases.
type trafficMeter struct {
	*Network
	startedAt time.Time
}

// finishPhase returns the datagrams that a validator has sent in a second.
func (m *trafficMeter) finishPhase(name string) float64 {
	traffic, count, duration := m.TakeTraffic(), len(m.Validators), time.Since(m.startedAt)
	m.startedAt = time.Now()
	perPeer := float64(traffic.DatagramCount) / float64(count*(count-1))
	m.t.Logf("%s: %v, %d datagrams (%.1f to each peer), %d kB and %d overflows for each validator", name,
		duration, traffic.DatagramCount/count, perPeer, traffic.ByteCount/count/1000, traffic.OverflowCount/count)
	return float64(traffic.DatagramCount/count) / duration.Seconds()
}

// waitForBlock fails unless the last validator saves a block within timeout.
func (m *trafficMeter) waitForBlock(name string, timeout time.Duration) {
	index := len(m.Validators) - 1
	height := m.GetStatus(index).Height
	for deadline := time.Now().Add(timeout); m.GetStatus(index).Height == height; time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			m.finishPhase(name)
			m.t.Fatalf("%s: no block within %v: %+v", name, timeout, m.GetStatus(index).Replica)
		}
	}
	m.finishPhase(name)
	status := m.GetStatus(index)
	m.t.Logf("round %d, commit %v after the boundary, layers %v, %d retransmissions, events %v", status.Replica.Stages.Round,
		status.Replica.Stages.Commit, status.Layers, status.Retransmissions, status.Replica.Events)
}

// TestTrafficStaysBoundedOnSlowHosts counts the datagrams of whole validators whose hosts spend CPU time on each.
// journal/many-validators.md has results for larger values of the flags.
func TestTrafficStaysBoundedOnSlowHosts(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	count, factor := *trafficValidatorCount, time.Duration(*trafficCostFactor)
	RunStopped(t, count, chain.GetDefaultParameters(""), func(_ *testing.T, n *Network) {
		n.SetDatagramCost(DatagramCost{PerDatagram: factor * 20 * time.Microsecond, PerByte: factor * 50 * time.Nanosecond})
		meter := &trafficMeter{n, time.Now()}
		const groupCount = 8
		for index := range count {
			n.StartValidators(index)
			if (index+1)%max(count/groupCount, 1) == 0 {
				time.Sleep(time.Second)
			}
		}
		meter.waitForBlock("cold start", time.Minute-time.Since(meter.startedAt))
		for range 3 {
			meter.waitForBlock("next slot", 20*time.Second)
		}
		meter.waitForBlock("healthy slot", 11*time.Second)

		proposer := int(n.GetStatus(0).Replica.NextProposer)
		time.Sleep(6 * time.Second)
		n.SetIsolated(proposer%(count-1), true)
		meter.waitForBlock("failed round", 20*time.Second)

		for index := range count / 2 {
			n.SetIsolated(index, true)
		}
		time.Sleep(20 * time.Second)
		meter.finishPhase("start of a halt")
		time.Sleep(20 * time.Second)
		if rate := meter.finishPhase("halt"); rate > maxHaltRate {
			t.Errorf("%.0f datagrams a second in a halt, expected at most %d", rate, maxHaltRate)
		}
		for index := range count {
			n.SetIsolated(index, false)
		}
		meter.waitForBlock("healing", max(15*time.Second, time.Duration(count)*time.Second/16))
	})
}
