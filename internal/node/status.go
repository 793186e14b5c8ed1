package node

import (
	"maps"
	"path/filepath"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/replica"
	"github.com/bilvana/mixledger/internal/mixnet/mix"
	"github.com/bilvana/mixledger/internal/storage/history"
	"github.com/bilvana/mixledger/internal/transport/egress"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// Status is the response of GET /status. Counters are totals since the process started.
type Status struct {
	Name    string        `json:"name"` // empty if the validator is not a member
	VoteKey chain.VoteKey `json:"vote_key"`
	Layer   uint8         `json:"layer"`
	ChainID chain.Hash    `json:"chain_id"`
	Version string        `json:"version"`
	Format  chain.Format  `json:"format"` // of the next block
	// ProgramFormat is the chain.CurrentFormat of the running program.
	ProgramFormat chain.Format `json:"program_format"`
	Origin        Origin       `json:"origin"`
	// Upgrade is scheduled, and its restart is not known to be complete.
	Upgrade         *chain.Upgrade `json:"upgrade,omitempty"`
	IsUpgradeStaged bool           `json:"upgrade_staged,omitempty"`
	// UnapprovedProposals holds the numbers of the open proposals that this member has not approved.
	UnapprovedProposals []uint32 `json:"unapproved_proposals,omitempty"`
	// Serving reports that the validator is a member, has caught up and knows network time. It then mixes and
	// answers, also while the chain is halted.
	Serving bool `json:"serving"`
	// Ready reports that it also votes, reaches a quorum that votes, and has a recent block. Otherwise Problem says why not.
	Ready   bool   `json:"ready"`
	Problem string `json:"problem,omitempty"`
	// LatestRosterEpoch exceeds RosterEpoch if a roster change is certified above the last block. Removed reports that
	// the validator is a member at its last block, and not of that roster.
	LatestRosterEpoch uint32 `json:"latest_roster_epoch"`
	Removed           bool   `json:"removed,omitempty"`
	InLatestRoster    bool   `json:"in_latest_roster,omitempty"`
	isRetired         bool   // see Node.isRetired
	// LacksLinkReports reports that the peers may not have repeated theirs since the start or a roster change.
	LacksLinkReports bool `json:"lacks_link_reports,omitempty"`
	// KeyErased reports that the validator has erased its vote key after its removal.
	KeyErased bool `json:"key_erased,omitempty"`
	// HandoverPending reports that the validator is outside the latest roster, and may hold the only copy of the block
	// that began it.
	HandoverPending bool `json:"handover_pending,omitempty"`
	// Condition is what the validator has measured of its own link and disk, or empty.
	Condition string `json:"condition,omitempty"`
	// StartsIn is the time until the start time of genesis, or 0.
	StartsIn      time.Duration                 `json:"starts_in_ns,omitempty"`
	BlockAge      time.Duration                 `json:"block_age_ns"`
	BlockInterval time.Duration                 `json:"block_interval_ns"`
	Height        uint64                        `json:"height"`
	Slot          uint64                        `json:"slot"`         // of the last block
	CommittedAt   time.Time                     `json:"committed_at"` // of the last block, by the local wall clock
	AccountRoot   chain.Hash                    `json:"account_root"`
	RosterEpoch   uint32                        `json:"roster_epoch"`
	MixKeyEpoch   uint32                        `json:"mix_key_epoch"`
	Layers        [chain.LayerCount]LayerStatus `json:"layers"`
	Members       []MemberStatus                `json:"members"`
	// ReachableStake is the stake of the members that answer, and VotingStake of those that may also sign votes.
	// ReliableStake leaves out the degraded ones.
	ReachableStake uint64 `json:"reachable_stake"`
	VotingStake    uint64 `json:"voting_stake"`
	ReliableStake  uint64 `json:"reliable_stake"`
	TotalStake     uint64 `json:"total_stake"`
	// ClockOffset is network time minus the local wall clock.
	ClockOffset    time.Duration  `json:"clock_offset_ns"`
	DiskFreeBytes  uint64         `json:"disk_free_bytes"`
	History        history.Status `json:"history"`
	ConnectedPeers int            `json:"connected_peers"`
	PhoneCount     int            `json:"phone_count"`
	CohortCount    int            `json:"cohort_count"`
	// HomeEntryCount is the number of entries over which the phones are divided.
	HomeEntryCount int            `json:"home_entry_count"`
	PhoneAccess    PhoneAccess    `json:"phone_access"`
	Replica        replica.Status `json:"replica"`
	Mix            mix.Statistics `json:"mix"`
	// MixLateness is the time from a mix packet's scheduled departure to its transmission.
	MixLateness       egress.Histogram `json:"mix_lateness"`
	RecentLatenessP99 time.Duration    `json:"recent_lateness_p99_ns"` // over the last 30 to 60 s
	// IngressBytes counts validator links, and EgressBytes phone links too, both by egress.Class.
	IngressBytes    [egress.ClassCount]uint64 `json:"ingress_bytes"`
	EgressBytes     [egress.ClassCount]uint64 `json:"egress_bytes"`
	Retransmissions uint64                    `json:"retransmissions"`
	// PhoneRetransmissions counts the frames that were sent to a phone again.
	PhoneRetransmissions uint64 `json:"phone_retransmissions"`
	// SocketBufferBytes is the smaller buffer of the UDP socket, or 0 if that is unknown.
	SocketBufferBytes int `json:"socket_buffer_bytes,omitempty"`
	// SwapProblem is Environment.SwapProblem while the host has swap.
	SwapProblem string `json:"swap_problem,omitempty"`
	// Drops counts everything that was discarded, by "component/reason".
	Drops map[string]uint64 `json:"drops"`
}

// LayerStatus counts the members of one mix layer.
type LayerStatus struct {
	Members int `json:"members"`
	Live    int `json:"live"` // in the certified directory and not suspected; the directory does not change during a halt
}

// latenessWindow keeps two earlier copies of the lateness histogram, latenessPeriod apart.
type latenessWindow struct {
	mutex        sync.Mutex
	older, newer egress.Histogram
	rotatedAt    time.Time
}

const latenessPeriod = 30 * time.Second

// rotate is called once per slot, whether or not anybody reads the status.
func (w *latenessWindow) rotate(now time.Time, total egress.Histogram) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if now.Sub(w.rotatedAt) >= latenessPeriod-time.Second {
		w.older, w.newer, w.rotatedAt = w.newer, total, now
	}
}

func (w *latenessWindow) getRecent(total egress.Histogram) egress.Histogram {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return total.Subtract(w.older)
}

// GetStatus returns the validator's status without waiting for the replica.
func (n *Node) GetStatus() Status {
	state, replicaStatus, now := n.chainState.Load(), n.replicaStatus.Load(), time.Now()
	header, roster := state.Proof.Header, state.Directory.Roster
	meshTotals, egressTotals, phoneTotals := n.transport.mesh.GetStatistics(), n.transport.scheduler.GetStatistics(), n.transport.phones.GetStatistics()
	status := Status{
		VoteKey: n.signer.PublicKey(), ChainID: n.genesis.ID(), Serving: n.serving.Load(), Height: header.Height, Slot: header.Slot,
		Version: n.environment.Version, Format: roster.Format, BlockInterval: n.genesis.Parameters.BlockInterval, AccountRoot: header.AccountRoot,
		RosterEpoch: header.RosterEpoch, MixKeyEpoch: header.MixKeyEpoch, ProgramFormat: chain.CurrentFormat, Origin: *n.origin.Load(),
		StartsIn: max(0, n.genesis.Time.Sub(n.clock.ToNetwork(now))), DiskFreeBytes: readFreeBytes(filepath.Join(n.directory, DataDirectory)),
		ClockOffset:    n.clock.ToNetwork(now).Sub(now.Round(0)),
		ConnectedPeers: min(meshTotals.ConnectedPeers, n.watcher.GetReachable().Count()), PhoneCount: phoneTotals.SessionCount,
		Replica: *replicaStatus, Mix: n.mixer.GetStatistics(), MixLateness: egressTotals.MixLateness,
		IngressBytes: meshTotals.IngressBytes, EgressBytes: egressTotals.Bytes, Retransmissions: meshTotals.Retransmissions,
		PhoneRetransmissions: phoneTotals.Retransmissions,
		RecentLatenessP99:    n.lateness.getRecent(egressTotals.MixLateness).Quantile(0.99),
		TotalStake:           roster.TotalStake(), Drops: make(map[string]uint64),
		CohortCount: roster.Parameters.GetCohortCount(), HomeEntryCount: len(roster.ListRegularMixes(chain.LayerEntry)),
	}
	if roster.Has(state.Self) {
		status.Name, status.Layer = roster.Members[state.Self].Name, roster.Members[state.Self].Layer
		for _, open := range state.Directory.Governance.Proposals {
			if !open.Approvers.Has(state.Self) {
				status.UnapprovedProposals = append(status.UnapprovedProposals, open.Number)
			}
		}
	}
	if replicaStatus.DiskIsCopy && status.Origin.Kind != OriginCopy {
		status.Origin = Origin{OriginCopy, "the signing state is older than " + originMarkerFile}
	}
	latest := n.links.Load().Latest
	_, status.InLatestRoster = latest.FindVoteKey(n.signer.PublicKey())
	status.LatestRosterEpoch, status.Removed = latest.Epoch, status.Name != "" && latest.Epoch > roster.Epoch && !status.InLatestRoster
	status.isRetired = n.isRetired(latest, n.signer.PublicKey())
	status.Upgrade, status.IsUpgradeStaged = latest.Upgrade, latest.Upgrade != nil && n.upgrader.store.IsStaged(latest.Upgrade)
	status.KeyErased = n.signer.privateKey.Load() == nil
	status.Members, status.Condition = n.listMembers(state.Directory, state.Self, replicaStatus)
	status.LacksLinkReports = now.Sub(n.startedAt) < (linkReportSlots+1)*roster.Parameters.BlockInterval ||
		n.linkReports.hasOutdatedReport(roster)
	linkReports := n.linkReports.listReports(roster)
	applyLinkReports(status.Members, linkReports)
	n.diagnoseRouters(status.Members, state.Self, roster, linkReports)
	status.HandoverPending, _ = n.checkHandover()
	status.CommittedAt = n.getCommitTime(header, status.Replica.Stages.Height)
	status.BlockAge = max(0, now.Sub(status.CommittedAt))
	status.History = n.history.GetStatus(status.DiskFreeBytes)
	components := map[string]map[string]uint64{
		"mesh": meshTotals.Drops, "egress": egressTotals.Drops, "phonelink": phoneTotals.Drops,
		"mix": status.Mix.Drops, "replica": status.Replica.Drops, "pages": n.pages.countDrops(),
		"node": {"inbox_full": n.inbox.getDropCount(), "malformed_heartbeat": n.malformedHeartbeats.Load(), "invalid_summary": n.refusedSummaries.Load()},
	}
	status.PhoneAccess, components["websocket"] = n.getPhoneAccess()
	status.assessHealth()
	if n.environment.SwapProblem != "" && hasSwap() {
		status.SwapProblem = n.environment.SwapProblem
	}
	if socket, ok := n.transport.conn.(udp.BufferReporter); ok {
		status.SocketBufferBytes = socket.GetBufferSize()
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
