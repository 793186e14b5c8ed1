// Package barrier synchronizes the hosts of one benchmark run. One host serves the plan, decides when
// the chain starts, when the load starts and when the run ends, and collects the results:
//
//	fetch plan -> prepared -> genesis -> connected -> load -> finished -> stop -> upload result
//
// Each host sends its Report twice a second and receives the current Decision.
package barrier

import (
	"fmt"
	"slices"
	"time"
)

const (
	// prepareTimeout bounds the wait for every host to fetch the plan and derive the account keys.
	prepareTimeout = 2 * time.Minute
	// A host that has been silent for silenceTimeout is lost.
	silenceTimeout = 20 * time.Second
	// announcementTime lets every host learn of the load's start before it comes.
	announcementTime = 3 * reportInterval
	// settleTime is longer than a host's interval between two readings of a validator's height, so
	// that the reported heights include the last block that a phone verified.
	settleTime = 3 * time.Second
)

// Report is one host's state.
type Report struct {
	Name     string
	Prepared bool
	// Connected is set once the host's validators and phones are ready for the load.
	Connected bool
	// Finished is set while the host's payments and faults are over and its validators agree on Height.
	Finished bool
	// Height is 0 if the host has no validator to wait for.
	Height uint64
	// Failure ends the run on all hosts.
	Failure string
}

// Decision is the state of the run. A time is zero until it is decided, and never changes afterwards.
type Decision struct {
	Genesis, LoadStart time.Time
	Stop               bool
	// Failure is the reason for a Stop that came early.
	Failure string
}

type hostState struct {
	Report
	reportedAt time.Time
	uploaded   bool
}

// state is the barrier without I/O.
type state struct {
	hosts         map[string]*hostState
	startedAt     time.Time
	startupTime   time.Duration
	blockInterval time.Duration

	decision Decision
	// finishedSince is when every host last became Finished, or zero.
	finishedSince time.Time
}

func newState(config Config, now time.Time) *state {
	s := &state{hosts: map[string]*hostState{}, startedAt: now, startupTime: config.StartupTime, blockInterval: config.BlockInterval}
	for _, name := range config.HostNames {
		s.hosts[name] = &hostState{}
	}
	return s
}

func (h *hostState) isLost(now time.Time) bool { return now.Sub(h.reportedAt) > silenceTimeout }

// listHosts returns the sorted names of the hosts that match.
func (s *state) listHosts(match func(*hostState) bool) (names []string) {
	for name, host := range s.hosts {
		if match(host) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// applyReport records the report of a known host and returns the resulting decision.
func (s *state) applyReport(report Report, now time.Time) Decision {
	s.hosts[report.Name].Report, s.hosts[report.Name].reportedAt = report, now
	switch {
	case s.decision.Stop:
	case report.Failure != "":
		s.abortRun("host %s: %s", report.Name, report.Failure)
	case s.decision.Genesis.IsZero():
		s.decideGenesis(now)
	case s.decision.LoadStart.IsZero():
		s.decideLoadStart(now)
	default:
		s.decideStop(now)
	}
	return s.decision
}

func (s *state) abortRun(format string, arguments ...any) {
	s.decision.Stop, s.decision.Failure = true, fmt.Sprintf(format, arguments...)
}

func (s *state) decideGenesis(now time.Time) {
	if pending := s.listHosts(func(h *hostState) bool { return !h.Prepared }); len(pending) == 0 {
		s.decision.Genesis = now.Add(s.startupTime).Truncate(time.Millisecond)
	} else if now.Sub(s.startedAt) > prepareTimeout {
		s.abortRun("hosts %v have not joined after %v", pending, prepareTimeout)
	}
}

func (s *state) decideLoadStart(now time.Time) {
	if lost := s.listHosts(func(h *hostState) bool { return h.isLost(now) }); len(lost) > 0 {
		s.abortRun("hosts %v were lost before the load started", lost)
	} else if len(s.listHosts(func(h *hostState) bool { return !h.Connected })) == 0 {
		earliest := now.Add(announcementTime).Sub(s.decision.Genesis)
		s.decision.LoadStart = s.decision.Genesis.Add((earliest + s.blockInterval - 1).Truncate(s.blockInterval))
	}
}

func (s *state) decideStop(now time.Time) {
	heights := map[uint64]bool{}
	for _, host := range s.hosts {
		if host.isLost(now) {
			continue
		}
		if !host.Finished {
			s.finishedSince = time.Time{}
			return
		}
		if host.Height != 0 {
			heights[host.Height] = true
		}
	}
	if s.finishedSince.IsZero() {
		s.finishedSince = now
	}
	s.decision.Stop = len(heights) <= 1 && now.Sub(s.finishedSince) >= min(settleTime, s.blockInterval/2)
}

// listPendingUploads returns the hosts that are alive and have not delivered their result.
func (s *state) listPendingUploads(now time.Time) []string {
	return s.listHosts(func(h *hostState) bool { return !h.uploaded && !h.isLost(now) })
}
