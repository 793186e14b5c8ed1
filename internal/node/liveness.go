package node

import (
	"context"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/transport/egress"
	"github.com/bilvana/mixledger/internal/transport/peerwatch"
)

// This file connects the failure detector with the components that use its verdict.

func (n *Node) createWatcher() *peerwatch.Watcher {
	links := n.transport.mesh
	return peerwatch.New(peerwatch.Config{
		Genesis: n.genesis, Clock: n.clock, VoteKey: n.signer.PublicKey(), IsReady: n.isMixing,
		Send: func(to chain.ValidatorID, reliable bool, message []byte) {
			links.Send(uint16(to), egress.ClassMix, reliable, message)
		},
		Ping:                func(to chain.ValidatorID) { links.Ping(uint16(to)) },
		GetAnsweredPingTime: func(id chain.ValidatorID) time.Time { return links.GetPeerState(uint16(id)).AnsweredPingAt },
		GetLastBlock:        func() (uint64, time.Time) { return n.chainState.Load().Proof.Header.Height, *n.committedAt.Load() },
		OnChange:            n.signalVerdictChange,
		OnEvaluate: func(verdict *peerwatch.Verdict) {
			n.lateness.rotate(time.Now(), n.transport.scheduler.GetStatistics().MixLateness)
			// Behind a faulty link everybody seems silent, and such a statement would support any set.
			if !verdict.HasFaultyLink {
				n.mixer.ReportSuspects(verdict.GetSuspects())
			}
		},
	})
}

func (n *Node) signalVerdictChange() {
	select {
	case n.verdictChanged <- struct{}{}:
	default:
	}
}

// distributeVerdicts has a goroutine of its own, so that the mix and the phones learn of failures while the disk hangs.
func (n *Node) distributeVerdicts(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-n.verdictChanged:
		}
		verdict, self := n.watcher.GetVerdict(), n.chainState.Load().Self
		n.mixer.SetSuspects(verdict.GetSuspects())
		// The headers of an entry that lags cannot tell its phones that it is excluded.
		isLagging := self < chain.MaxValidators && verdict.Conditions[self] == peerwatch.Lagging
		n.transport.phones.SetIsolated(n.isIsolated.Load() || isLagging)
		n.newVerdict.Store(verdict)
		n.inbox.wake()
	}
}
