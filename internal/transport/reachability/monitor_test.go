package reachability

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/transport/mesh"
)

const memberCount = 24

// fakeLinks answers for the peers below reachableCount after one round trip.
type fakeLinks struct {
	mutex          sync.Mutex
	states         [chain.MaxValidators]mesh.PeerState
	reachableCount uint16
	isPortClosed   bool
	// The peers below faultyCount send their probes from their usual port, or none if withholdsProbes.
	faultyCount     uint16
	withholdsProbes bool
	isIsolated      bool
	sentCount       int
}

func (l *fakeLinks) update(change func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	change()
}

func (l *fakeLinks) answer(to uint16, change func(*mesh.PeerState)) {
	l.update(func() { l.sentCount++ })
	time.AfterFunc(150*time.Millisecond, func() {
		l.update(func() {
			if to < l.reachableCount {
				change(&l.states[to])
			}
		})
	})
}

func (l *fakeLinks) Ping(to uint16) {
	sentAt := time.Now()
	l.answer(to, func(state *mesh.PeerState) { state.AnsweredPingAt = sentAt })
}

func (l *fakeLinks) RequestPortProbe(to uint16) {
	l.answer(to, func(state *mesh.PeerState) {
		state.PortProbeSentAt = time.Now()
		if to < l.faultyCount && !l.withholdsProbes || to >= l.faultyCount && !l.isPortClosed {
			state.PortProbeArrivedAt = time.Now()
		}
	})
}

func (l *fakeLinks) GetPeerState(id uint16) (state mesh.PeerState) {
	l.update(func() { state = l.states[id] })
	return state
}

func TestMonitorFollowsPartitionsAndTheFirewall(t *testing.T) {
	roster := chaintest.NewNetwork(t, memberCount, chain.GetDefaultParameters("")).Directory.Roster
	self := roster.Layer(chain.LayerEntry)[0]
	synctest.Test(t, func(t *testing.T) {
		links := new(fakeLinks)
		monitor := &Monitor{
			Links: links, GetRoster: func() (*chain.Roster, chain.ValidatorID) { return roster, self },
			OnIsolationChange: func(isIsolated bool) { links.update(func() { links.isIsolated = isIsolated }) },
			OnPortChange:      func(bool) {}, HasBacklogSince: func(time.Time) bool { return false },
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() { _ = monitor.WatchIsolation(ctx) }()
		go func() { _ = monitor.WatchPort(ctx) }()
		const portTimeout = openPortInterval + closedPortInterval + 5*portProbeTimeout
		for index, step := range []struct {
			reachableCount                               uint16
			isPortClosed, expectsIsolated, expectsClosed bool
			duration                                     time.Duration
		}{
			{memberCount, false, false, false, portTimeout},
			{0, false, true, false, (2 + isolationRoundCount) * pingInterval},
			{4, true, true, false, portTimeout}, // Too little stake says that it has sent probes.
			{memberCount / 2, false, false, false, 3 * pingInterval},
			{memberCount, true, false, true, portTimeout},
			{memberCount, false, false, false, closedPortInterval + 2*portProbeTimeout},
		} {
			links.update(func() { links.reachableCount, links.isPortClosed = step.reachableCount, step.isPortClosed })
			time.Sleep(step.duration)
			synctest.Wait()
			links.update(func() {
				if links.isIsolated != step.expectsIsolated || monitor.IsPortClosed() != step.expectsClosed {
					t.Errorf("step %d: isolated is %v and port closed is %v", index, links.isIsolated, monitor.IsPortClosed())
				}
			})
		}
	})
}

func TestLessThanAThirdDoesNotDecideWhetherAPortIsClosed(t *testing.T) {
	roster := chaintest.NewNetwork(t, memberCount, chain.GetDefaultParameters("")).Directory.Roster
	entries := roster.Layer(chain.LayerEntry)
	var faulty chain.Bitmap
	for !roster.IncludesHonest(roster.SumStake(faulty)) {
		faulty.Set(chain.ValidatorID(faulty.Count()))
	}
	for name, links := range map[string]*fakeLinks{
		"control":                 {isPortClosed: true},
		"one hides a closed port": {isPortClosed: true, faultyCount: 1},
		"many hide a closed port": {isPortClosed: true, faultyCount: uint16(faulty.Count() - 1)},
		"many withhold probes":    {withholdsProbes: true, faultyCount: uint16(faulty.Count() - 1)},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				links.reachableCount = memberCount
				var changeCount atomic.Int32
				monitor := &Monitor{
					Links: links, OnPortChange: func(bool) { changeCount.Add(1) },
					GetRoster: func() (*chain.Roster, chain.ValidatorID) { return roster, entries[len(entries)-1] },
				}
				ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
				defer cancel()
				_ = monitor.WatchPort(ctx)
				if monitor.IsPortClosed() != links.isPortClosed || changeCount.Load() > 1 {
					t.Errorf("port closed is %v after %d changes", monitor.IsPortClosed(), changeCount.Load())
				}
				time.Sleep(time.Second)
			})
		})
	}
}

func TestChecksOf960ValidatorsHaveABoundedRate(t *testing.T) {
	const validatorCount, duration = 960, time.Minute
	roster := chaintest.NewNetwork(t, validatorCount, chain.GetDefaultParameters("")).Directory.Roster
	self := roster.Layer(chain.LayerEntry)[0]
	synctest.Test(t, func(t *testing.T) {
		links := new(fakeLinks)
		monitor := &Monitor{
			HasBacklogSince: func(time.Time) bool { return false },
			Links:           links, GetRoster: func() (*chain.Roster, chain.ValidatorID) { return roster, self },
			OnIsolationChange: func(isIsolated bool) { links.update(func() { links.isIsolated = isIsolated }) },
			OnPortChange:      func(bool) {},
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() { _ = monitor.WatchIsolation(ctx) }()
		go func() { _ = monitor.WatchPort(ctx) }()
		for _, reachableCount := range []uint16{0, validatorCount * 2 / 3} {
			links.update(func() { links.reachableCount, links.sentCount = reachableCount, 0 })
			time.Sleep(duration)
			links.update(func() {
				rate := links.sentCount / int(duration.Seconds())
				if rate > 170 || links.isIsolated != (reachableCount == 0) {
					t.Errorf("%d reachable: %d datagrams a second, isolated is %v", reachableCount, rate, links.isIsolated)
				}
			})
		}
	})
}

func TestBackloggedSocketNeitherStartsNorEndsAnIsolation(t *testing.T) {
	roster := chaintest.NewNetwork(t, memberCount, chain.GetDefaultParameters("")).Directory.Roster
	synctest.Test(t, func(t *testing.T) {
		links := new(fakeLinks)
		var hasBacklog, isIsolated atomic.Bool
		monitor := &Monitor{
			Links: links, OnIsolationChange: isIsolated.Store,
			GetRoster:       func() (*chain.Roster, chain.ValidatorID) { return roster, roster.Layer(chain.LayerEntry)[0] },
			HasBacklogSince: func(time.Time) bool { return hasBacklog.Load() },
		}
		ctx, cancel := context.WithCancel(t.Context())
		go func() { _ = monitor.WatchIsolation(ctx) }()
		for index, step := range []struct {
			reachableCount              uint16
			hasBacklog, expectsIsolated bool
		}{{0, true, false}, {0, false, true}, {0, true, true}, {memberCount, true, false}} {
			links.update(func() { links.reachableCount = step.reachableCount })
			hasBacklog.Store(step.hasBacklog)
			time.Sleep(3 * isolationRoundCount * pingInterval)
			if isIsolated.Load() != step.expectsIsolated {
				t.Errorf("step %d: isolated is %v", index, isIsolated.Load())
			}
		}
		cancel()
		time.Sleep(time.Second)
	})
}
