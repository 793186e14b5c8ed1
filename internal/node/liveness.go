package node

import (
	"context"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/replica"
	"github.com/bilvana/mixledger/internal/transport/egress"
	"github.com/bilvana/mixledger/internal/transport/mesh"
	"github.com/bilvana/mixledger/internal/transport/peerwatch"
)

// This file connects the failure detector with the components that use its verdict.

// watchedLinks implements peerwatch.Links and mix.Links.
type watchedLinks struct{ mesh *mesh.Mesh }

func (l watchedLinks) Ping(to chain.ValidatorID) { l.mesh.Ping(uint16(to)) }

func (l watchedLinks) IsPingAnswered(id chain.ValidatorID, since time.Time) bool {
	return l.mesh.IsPingAnswered(uint16(id), since)
}

func (l watchedLinks) GetLastHeard(id chain.ValidatorID) time.Time {
	return l.mesh.GetPeerState(uint16(id)).LastHeard
}

func (l watchedLinks) GetInstance(id chain.ValidatorID) uint64 {
	return l.mesh.GetPeerState(uint16(id)).Instance
}

func (l watchedLinks) GetRTT(id chain.ValidatorID) time.Duration {
	return l.mesh.GetPeerState(uint16(id)).RTT
}

func (l watchedLinks) GetDatagramCounts(id chain.ValidatorID) peerwatch.DatagramCounts {
	state := l.mesh.GetPeerState(uint16(id))
	return peerwatch.DatagramCounts{Sent: state.HighestCounter, Received: state.ReceivedCount}
}

func (n *Node) createWatcher() *peerwatch.Watcher {
	links := n.transport.mesh
	return peerwatch.New(peerwatch.Config{
		Genesis: n.genesis, Clock: n.clock, VoteKey: n.signer.PublicKey(), IsReady: n.isMixing,
		Send: func(to chain.ValidatorID, reliable bool, message []byte) {
			links.Send(uint16(to), egress.ClassMix, reliable, message)
		},
		Links: watchedLinks{links}, IsBlocked: n.steps.isBlocked, GetBusyTime: n.steps.getBusyTime,
		IsRestarting: func() bool { return n.isRestartingExit(n.replicaStatus.Load()) },
		GetLastBlock: func() peerwatch.SavedBlock {
			header := &n.chainState.Load().Proof.Header
			return peerwatch.SavedBlock{Height: header.Height, Slot: header.Slot, SavedAt: *n.committedAt.Load()}
		},
		OnChange: n.signalVerdictChange,
		OnSweep:  func(verdict *peerwatch.Verdict) { n.mixer.ReportFailures(verdict.GetSuspects()) },
		OnEvaluate: func(verdict *peerwatch.Verdict) {
			n.lateness.rotate(time.Now(), n.transport.scheduler.GetStatistics().MixLateness)
			n.mixer.ReportSuspects(verdict.GetSuspects())
			n.measureMiddleReachability(verdict.GetUnawaited())
		},
	})
}

// isRestartingExit reports whether this validator is an exit that has left the ordinary rounds, and so hands off nothing,
// while blocks may continue without it. status may be nil.
func (n *Node) isRestartingExit(status *replica.Status) bool {
	state := n.chainState.Load()
	roster := state.Directory.Roster
	return status != nil && roster.Has(state.Self) && roster.Members[state.Self].Layer == chain.LayerExit &&
		status.RestartApprovers.Has(state.Self) &&
		state.Proof.Header.Slot+2 >= n.genesis.GetSlot(n.clock.ToNetwork(time.Now()))
}

// lowReachabilityThreshold evaluations in a row leave time for a certificate or a block to name middles that have really
// failed.
const lowReachabilityThreshold = 2

// measureMiddleReachability counts the evaluations in which this validator suspects most of the middles that phones route
// through. Those middles are less than a third of the stake and cannot exclude it, so an entry tells its phones itself.
func (n *Node) measureMiddleReachability(suspects chain.Bitmap) {
	directory, statistics := n.chainState.Load().Directory, n.mixer.GetStatistics()
	isCertificateRecent := statistics.CertifiedSlot+1 >= n.genesis.GetSlot(n.clock.ToNetwork(time.Now()))
	var routedCount, suspectedCount int
	for _, id := range directory.Roster.Layer(chain.LayerMiddle) {
		if !directory.Live.Has(id) || isCertificateRecent && slices.Contains(statistics.CertifiedSuspects, id) {
			continue
		}
		routedCount++
		if suspects.Has(id) {
			suspectedCount++
		}
	}
	if 2*suspectedCount > routedCount {
		n.lowReachabilityCount.Add(1)
	} else {
		n.lowReachabilityCount.Store(0)
	}
	n.signalVerdictChange()
}

func (n *Node) signalVerdictChange() { n.verdictChanged.notify() }

// distributeVerdicts has a goroutine of its own, so that the mix and the phones learn of failures while the disk hangs.
func (n *Node) distributeVerdicts(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-n.verdictChanged:
		}
		verdict, self := n.watcher.GetVerdict(), n.chainState.Load().Self
		n.mixer.SetSuspects(verdict.GetUnawaited())
		// The headers of an entry that lags cannot tell its phones that it is excluded.
		isLagging := self < chain.MaxValidators && verdict.Conditions[self] == peerwatch.Lagging
		isIsolated := n.isIsolated.Load() || n.mixer.GetProbeVerdict().IsLosingProbes
		n.transport.phones.SetIsolated(isIsolated || isLagging || n.lowReachabilityCount.Load() >= lowReachabilityThreshold)
		n.newVerdict.Store(verdict)
		n.inbox.wake()
	}
}
