package mix

import (
	"maps"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

type dropReason string

const (
	dropMalformed         dropReason = "malformed"
	dropInboxFull         dropReason = "inbox_full"
	dropPeerQuota         dropReason = "peer_quota"
	dropPairQuota         dropReason = "pair_quota"
	dropCongestedLink     dropReason = "congested_link"
	dropPhoneQuota        dropReason = "phone_quota"
	dropUplinkQuota       dropReason = "uplink_quota"
	dropNotReady          dropReason = "not_ready"
	dropUnwrap            dropReason = "unwrap_failed"
	dropSlotOutsideWindow dropReason = "slot_outside_window"
	dropSlotBeforeStart   dropReason = "slot_before_start"
	dropSlotRepeated      dropReason = "slot_repeated"
	dropReplay            dropReason = "replay"
	dropRoute             dropReason = "invalid_route"
	dropCohort            dropReason = "wrong_cohort"
	dropLateFrame         dropReason = "late_frame"
	dropExcessPayload     dropReason = "excess_payload_in_slot"
	dropLateReply         dropReason = "late_reply"
	dropLateGuardAnswers  dropReason = "late_guard_answers"
	dropGuardBusy         dropReason = "guard_busy"
	dropLatePacket        dropReason = "late_packet"
	dropUnknownCircuit    dropReason = "unknown_circuit"
	dropInvalidProof      dropReason = "invalid_proof"
	dropExitFull          dropReason = "exit_full"
	dropDownlinkFull      dropReason = "downlink_full"
)

// Statistics holds a Mixer's totals. None of them times a single packet or tells real from cover.
type Statistics struct {
	PayloadFrames uint64 `json:"payload_frames"` // from phones
	Forwarded     uint64 `json:"forwarded"`
	Delivered     uint64 `json:"delivered"` // payload packets at the exit
	// DeliveredLate counts the payload packets whose delays ended after their slot's hand-off.
	DeliveredLate uint64 `json:"delivered_late"`
	ReplyFrames   uint64 `json:"reply_frames"`  // slotted reply frames, dummies included
	DummyReplies  uint64 `json:"dummy_replies"` // for a forwarded packet whose reply missed the batch
	// ProvisionalReleases counts the batches that were also released before their last bundles.
	ProvisionalReleases uint64 `json:"provisional_releases"`
	QueueDepth          int    `json:"queue_depth"` // packets held at the start of the slot
	// QuietHourPhones is an entry's number of phones in the quietest hour of the last day.
	QuietHourPhones int `json:"quiet_hour_phones,omitempty"`
	// Admission is that of an entry's last slot. DeferredPackets counts the packets that its phones have skipped.
	Admission       Admission `json:"admission,omitzero"`
	DeferredPackets uint64    `json:"deferred_packets"`
	// EarlyBatches counts the cohorts whose replies left this entry before their block was committed.
	EarlyBatches uint64 `json:"early_batches"`
	// ForwardedBeacons counts the slots whose frames this entry began with an exit's proof, before its own commit.
	ForwardedBeacons uint64 `json:"forwarded_beacons"`
	// Droppers are the next hops that this mix reports, since they lose its probes.
	Droppers []chain.ValidatorID `json:"bypassed_mixes,omitempty"`
	// ReportedLinks counts the additions to Droppers.
	ReportedLinks uint64 `json:"reported_links"`
	// IsLosingProbes means that this entry loses its probes on all paths, and tells its phones to leave.
	IsLosingProbes bool `json:"losing_probes,omitempty"`
	// IsRepeatingSlots means that this mix refuses the current slot, which it used before network time stepped back.
	IsRepeatingSlots bool `json:"repeating_slots,omitempty"`
	// DrainTime is the result of Mixer.GetDrainTime.
	DrainTime time.Duration `json:"drain_time_ns"`
	// ReleaseTimes holds when the last batch of replies left, from its slot boundary.
	ReleaseTimes          ReleaseTimes `json:"release_times"`
	SuspicionCertificates uint64       `json:"suspicion_certificates"`
	// CertifiedSuspects lists those of this entry's latest certificate, of CertifiedSlot.
	CertifiedSlot     uint64              `json:"certified_slot,omitempty"`
	CertifiedSuspects []chain.ValidatorID `json:"certified_suspects,omitempty"`
	Loops             LoopStatistics      `json:"loops"`
	ProbesSent        uint64              `json:"probes_sent"`
	Drops             map[string]uint64   `json:"drops"`
}

// ReleaseTimes is zero for the layers that the validator is not in.
type ReleaseTimes struct {
	Exit   time.Duration `json:"exit_ns"`
	Middle time.Duration `json:"middle_ns"`
	Entry  time.Duration `json:"entry_ns"`
	// FirstFrame and LastFrame are when an entry began and finished sending its phones their frames.
	FirstFrame time.Duration `json:"first_frame_ns"`
	LastFrame  time.Duration `json:"last_frame_ns"`
}

// GetStatistics returns the totals.
func (m *Mixer) GetStatistics() Statistics {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	statistics := m.published
	statistics.Drops = maps.Clone(m.drops)
	return statistics
}

// countDrop ignores the empty reason.
func (c *core) countDrop(reason dropReason) {
	if reason == "" {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.drops[string(reason)]++
}
