package peerwatch

import (
	"cmp"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// Invariant: waiting for peers' data is no fault. Faulty proposers, relays and download sources can delay any
// validator's block, so a late block counts only if that validator's own disk, CPU or downlink explains it.

// inboundLossPercent is far above the loss of a slow link, and below what the spare shards cover.
const inboundLossPercent = 5

// localCauses is what a validator has measured of itself between its last two heartbeat stages.
type localCauses struct {
	// busyTime is how long consensus has computed or waited for the disk.
	busyTime time.Duration
	// hasInboundLoss means that it has lost inboundLossPercent of the datagrams from each peer of a quorum.
	hasInboundLoss bool
}

// DatagramCounts holds how many datagrams a peer has sent to this validator, and how many of them have arrived.
// Both are reset when the peer restarts.
type DatagramCounts struct{ Sent, Received uint64 }

func (c DatagramCounts) hasLossSince(previous DatagramCounts) bool {
	if previous.Received == 0 || c.Sent <= previous.Sent || c.Received < previous.Received {
		return false
	}
	return 100*(c.Received-previous.Received) <= (100-inboundLossPercent)*(c.Sent-previous.Sent)
}

// measureLocalCauses sets the values that the heartbeats of this cycle carry.
func (w *Watcher) measureLocalCauses() {
	peers := w.listPeers()
	// The own stake counts, since the peers of a validator with a third of the stake are no quorum.
	lossy := w.roster.Occupied().Subtract(peers)
	for id := range peers.All() {
		counts := w.config.Links.GetDatagramCounts(id)
		if counts.hasLossSince(w.peers[id].datagramCounts) {
			lossy.Set(id)
		}
		w.peers[id].datagramCounts = counts
	}
	totalBusyTime := w.config.GetBusyTime()
	w.localCauses = localCauses{
		busyTime: totalBusyTime - w.totalBusyTime, hasInboundLoss: w.roster.IsQuorum(w.roster.SumStake(lossy)),
	}
	w.totalBusyTime = totalBusyTime
}

// findMedianBusyTime requires that members hold over half of the stake.
func (w *Watcher) findMedianBusyTime(members []chain.ValidatorID) time.Duration {
	return w.findMedianPeer(members, func(a, b *peer) int { return cmp.Compare(a.busyTime, b.busyTime) }).busyTime
}

func (p *peer) hasLocalCause(maxBusyTime time.Duration) bool {
	return p.isBlocked || p.hasInboundLoss || p.busyTime > maxBusyTime
}
