package node

import (
	"maps"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/replica"
	"github.com/bilvana/mixledger/internal/mixnet/mix"
	"github.com/bilvana/mixledger/internal/transport/egress"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// Status is the response of GET /status. Counters are totals since the process started.
type Status struct {
	Name    string     `json:"name"` // empty if the validator is not a member
	Layer   uint8      `json:"layer"`
	ChainID chain.Hash `json:"chain_id"`
	// Ready reports that the validator is a member, has caught up and knows network time.
	Ready       bool                          `json:"ready"`
	Height      uint64                        `json:"height"`
	Slot        uint64                        `json:"slot"`         // of the last block
	CommittedAt time.Time                     `json:"committed_at"` // of the last block, by the local wall clock
	AccountRoot chain.Hash                    `json:"account_root"`
	RosterEpoch uint32                        `json:"roster_epoch"`
	MixKeyEpoch uint32                        `json:"mix_key_epoch"`
	Layers      [chain.LayerCount]LayerStatus `json:"layers"`
	// ReachableStake is the stake of the members that this validator does not suspect.
	ReachableStake uint64 `json:"reachable_stake"`
	TotalStake     uint64 `json:"total_stake"`
	// ClockOffset is network time minus the local wall clock.
	ClockOffset    time.Duration  `json:"clock_offset_ns"`
	DiskFreeBytes  uint64         `json:"disk_free_bytes"`
	ConnectedPeers int            `json:"connected_peers"`
	PhoneCount     int            `json:"phone_count"`
	Replica        replica.Status `json:"replica"`
	Mix            mix.Statistics `json:"mix"`
	// MixLateness is the time from a mix packet's scheduled departure to its transmission.
	MixLateness       egress.Histogram `json:"mix_lateness"`
	RecentLatenessP99 time.Duration    `json:"recent_lateness_p99_ns"` // over the last one to two minutes
	// IngressBytes counts validator links, and EgressBytes phone links too, both by egress.Class.
	IngressBytes    [egress.ClassCount]uint64 `json:"ingress_bytes"`
	EgressBytes     [egress.ClassCount]uint64 `json:"egress_bytes"`
	Retransmissions uint64                    `json:"retransmissions"`
	// Drops counts everything that was discarded, by "component/reason".
	Drops map[string]uint64 `json:"drops"`
}

// LayerStatus counts the members of one mix layer.
type LayerStatus struct {
	Members int `json:"members"`
	Live    int `json:"live"` // in the certified directory
}

// latenessWindow keeps two earlier copies of the lateness histogram, a minute or more apart.
type latenessWindow struct {
	mutex        sync.Mutex
	older, newer egress.Histogram
	rotatedAt    time.Time
}

func (w *latenessWindow) getRecent(now time.Time, total egress.Histogram) egress.Histogram {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if now.Sub(w.rotatedAt) >= time.Minute {
		w.older, w.newer, w.rotatedAt = w.newer, total, now
	}
	return total.Subtract(w.older)
}

// GetStatus returns the validator's status without waiting for the replica.
func (n *Node) GetStatus() Status {
	state, now := n.chainState.Load(), time.Now()
	header, roster := state.Proof.Header, state.Directory.Roster
	meshTotals, egressTotals, phoneTotals := n.transport.mesh.GetStatistics(), n.transport.scheduler.GetStatistics(), n.transport.phones.GetStatistics()
	status := Status{
		ChainID: n.genesis.ID(), Ready: n.ready.Load(), Height: header.Height, Slot: header.Slot,
		CommittedAt: time.Unix(0, n.committedAt.Load()), AccountRoot: header.AccountRoot,
		RosterEpoch: header.RosterEpoch, MixKeyEpoch: header.MixKeyEpoch,
		ReachableStake: roster.TotalStake() - roster.SumStake(n.watcher.GetSuspects()),
		ClockOffset:    n.clock.ToNetwork(now).Sub(now.Round(0)),
		ConnectedPeers: meshTotals.ConnectedPeers, PhoneCount: phoneTotals.SessionCount,
		Replica: *n.replicaStatus.Load(), Mix: n.mixer.GetStatistics(), MixLateness: egressTotals.MixLateness,
		IngressBytes: meshTotals.IngressBytes, EgressBytes: egressTotals.Bytes, Retransmissions: meshTotals.Retransmissions,
		RecentLatenessP99: n.lateness.getRecent(now, egressTotals.MixLateness).Quantile(0.99),
		TotalStake:        roster.TotalStake(), Drops: make(map[string]uint64),
	}
	if roster.Has(state.Self) {
		status.Name, status.Layer = roster.Members[state.Self].Name, roster.Members[state.Self].Layer
	}
	for id := range roster.Occupied().All() {
		layer := &status.Layers[roster.Members[id].Layer-1]
		layer.Members++
		if header.Live.Has(id) {
			layer.Live++
		}
	}
	var disk syscall.Statfs_t
	if syscall.Statfs(filepath.Join(n.directory, DataDirectory), &disk) == nil {
		status.DiskFreeBytes = disk.Bavail * uint64(disk.Bsize)
	}
	components := map[string]map[string]uint64{
		"mesh": meshTotals.Drops, "egress": egressTotals.Drops, "phonelink": phoneTotals.Drops,
		"mix": status.Mix.Drops, "replica": status.Replica.Drops,
		"node": {"inbox_full": n.inbox.getDropCount(), "malformed_heartbeat": n.malformedHeartbeats.Load()},
	}
	if socket, ok := n.transport.conn.(udp.DropCounter); ok {
		components["socket"] = socket.GetDrops()
	}
	for component, drops := range components {
		for reason, count := range drops {
			status.Drops[component+"/"+reason] = count
		}
	}
	maps.DeleteFunc(status.Drops, func(_ string, count uint64) bool { return count == 0 })
	return status
}
