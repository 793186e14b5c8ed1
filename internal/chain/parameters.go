package chain

import (
	"cmp"
	"errors"
	"fmt"
	"time"
)

// Schedule selects when phones send and when entries release their packets.
type Schedule string

const (
	// ScheduleSlotted makes every phone send one payload packet per slot, and entries start all
	// delays at the slot boundary.
	ScheduleSlotted Schedule = "slotted"
	// SchedulePoisson is Loopix as published. It needs no slot timing on the phone. It is not the default
	// because an observer who also reads the ledger identifies an account's phone after a few dozen
	// transactions (docs/privacy.md), and its latency is higher. Use it only to compare the two
	// (journal/schedule.md).
	SchedulePoisson Schedule = "poisson"
)

// Parameters are the protocol constants of one network. Offsets count from a slot boundary.
type Parameters struct {
	Schedule      Schedule      `json:"schedule"`
	BlockInterval time.Duration `json:"block_interval_ns"` // also the slot length and the mean payload interval
	MeanHopDelay  time.Duration `json:"mean_hop_delay_ns"`
	// HandoffOffset is the earliest time at which an exit sends its transactions to the proposer. An exit whose mix
	// has not drained by then sends them later.
	HandoffOffset time.Duration `json:"handoff_offset_ns"`
	// AnswerDeadline is the offset at which exits answer if the slot's block has not been executed.
	AnswerDeadline time.Duration `json:"answer_deadline_ns"`
	// ReplyDrain is how long a middle waits for the other exits' replies once half have arrived. An entry
	// waits half as long again.
	ReplyDrain time.Duration `json:"reply_drain_ns"`

	// CohortCount is the number of groups of phones whose packets and replies take turns on the uplinks; 0 means 1.
	// More than 1 lets a network serve over 120,000 phones without a longer wait. It is not the default, because an exit
	// learns a payment's cohort. Raise it when the status advises that (journal/cohorts.md).
	CohortCount int `json:"cohort_count,omitempty"`

	// ServiceHours, unless it is zero, lets every phone's radio idle for the rest of each day, which saves that share of its
	// data and of its radio's energy. It is not the default, because no phone can pay meanwhile. Set it where phones
	// would otherwise not last the day (journal/service-hours.md).
	ServiceHours ServiceHours `json:"service_hours,omitzero"`

	// RetiredPaths and RetiredMixes have no effect. The hashes of stored rosters cover them (journal/one-path.md).
	RetiredPaths int  `json:"redundant_paths,omitempty"`
	RetiredMixes bool `json:"alternative_mixes,omitempty"`

	PhoneLoopInterval time.Duration `json:"phone_loop_interval_ns"` // mean
	PhoneDropInterval time.Duration `json:"phone_drop_interval_ns"` // mean; 0 means no drop stream
	NodeLoopInterval  time.Duration `json:"node_loop_interval_ns"`  // mean
	UnconfirmedAfter  time.Duration `json:"unconfirmed_after_ns"`

	// CollectorCount is the number of validators that aggregate a round's votes; 0 sends votes all-to-all.
	CollectorCount    int    `json:"collector_count"`
	MaxBlockBytes     int    `json:"max_block_bytes"`
	SnapshotBlocks    uint64 `json:"snapshot_blocks"`
	MixKeyEpochBlocks uint64 `json:"mix_key_epoch_blocks"`
	// AbsencePeriod is how long a member is silent before the network proposes its removal; 0 means a week.
	AbsencePeriod time.Duration `json:"absence_period_ns,omitempty"`
}

// GetDefaultParameters returns the product's defaults for schedule; the empty Schedule means the default one.
func GetDefaultParameters(schedule Schedule) Parameters {
	parameters := Parameters{
		Schedule:          cmp.Or(schedule, ScheduleSlotted),
		BlockInterval:     10 * time.Second,
		MeanHopDelay:      75 * time.Millisecond,
		HandoffOffset:     900 * time.Millisecond,
		AnswerDeadline:    8 * time.Second,
		ReplyDrain:        1500 * time.Millisecond,
		PhoneLoopInterval: 20 * time.Minute,
		NodeLoopInterval:  2 * time.Second,
		UnconfirmedAfter:  time.Minute,
		CollectorCount:    3,
		MaxBlockBytes:     48 << 20,
		SnapshotBlocks:    60,
		MixKeyEpochBlocks: 360,
	}
	if schedule == SchedulePoisson {
		parameters.HandoffOffset = 1150 * time.Millisecond
		parameters.PhoneLoopInterval, parameters.PhoneDropInterval = 2*time.Minute, 2*time.Minute
	}
	return parameters
}

// maxDuration keeps every sum of durations, and every random multiple of a mean, far from an overflow.
const maxDuration = 2 * 365 * 24 * time.Hour

type durationParameter struct {
	name  string
	value *time.Duration
}

func (p *Parameters) listDurations() []durationParameter {
	return []durationParameter{
		{"block_interval_ns", &p.BlockInterval}, {"answer_deadline_ns", &p.AnswerDeadline}, {"reply_drain_ns", &p.ReplyDrain},
		{"phone_loop_interval_ns", &p.PhoneLoopInterval}, {"phone_drop_interval_ns", &p.PhoneDropInterval},
		{"node_loop_interval_ns", &p.NodeLoopInterval}, {"unconfirmed_after_ns", &p.UnconfirmedAfter},
	}
}

// Validate returns an error that names the first invalid parameter.
func (p *Parameters) Validate() error { return p.validateInFormat(CurrentFormat) }

// CheckRetired returns an error if p sets a parameter without effect that previous, which it replaces, does not set.
func (p *Parameters) CheckRetired(previous *Parameters) error {
	if p.RetiredPaths != 0 && p.RetiredPaths != previous.RetiredPaths || p.RetiredMixes && !previous.RetiredMixes {
		return errors.New("parameters: redundant_paths and alternative_mixes no longer exist; remove them")
	}
	return nil
}

// validateInFormat accepts what the blocks of format may hold. Before format 4 most values had no upper bound.
func (p *Parameters) validateInFormat(format Format) error {
	for _, duration := range p.listDurations() {
		if format >= Format4 && *duration.value > maxDuration {
			return fmt.Errorf("parameters: %s must be at most two years", duration.name)
		}
	}
	for _, rule := range []struct {
		holds       bool
		requirement string
	}{
		{p.Schedule == ScheduleSlotted || p.Schedule == SchedulePoisson, `schedule must be "slotted" or "poisson"`},
		{p.BlockInterval >= 100*time.Millisecond, "block_interval_ns must be at least 100 ms"},
		{p.MeanHopDelay > 0 && p.MeanHopDelay <= 3*time.Second, "mean_hop_delay_ns must be positive and at most 3 s"},
		{p.HandoffOffset >= 0 && p.HandoffOffset < p.AnswerDeadline, "handoff_offset_ns must be from 0 to below answer_deadline_ns"},
		{
			p.ReplyDrain > 0 && p.AnswerDeadline+p.ReplyDrain < p.BlockInterval,
			"reply_drain_ns must be positive, and its sum with answer_deadline_ns below block_interval_ns",
		},
		{p.PhoneLoopInterval > 0 && p.NodeLoopInterval > 0, "phone_loop_interval_ns and node_loop_interval_ns must be positive"},
		{p.PhoneDropInterval >= 0, "phone_drop_interval_ns must not be negative"},
		{p.RetiredPaths >= 0 && p.RetiredPaths <= 2, "redundant_paths must be 0, 1 or 2"},
		{!p.RetiredMixes || format >= Format4, "alternative_mixes needs ledger format 4"},
		{p.CohortCount >= 0 && p.CohortCount <= MaxCohortCount && p.CohortCount&(p.CohortCount-1) == 0, "cohort_count must be a power of two up to 64"},
		{p.CohortCount == 0 || format >= Format5, "cohort_count needs ledger format 5"},
		{p.CohortCount <= 1 || p.Schedule == ScheduleSlotted, `cohort_count above 1 needs the schedule "slotted"`},
		{p.AbsencePeriod == 0 || format >= Format5 && p.AbsencePeriod > 0, "absence_period_ns must not be negative, and needs ledger format 5"},
		{
			p.ServiceHours == ServiceHours{} || format >= Format5 && p.Schedule == ScheduleSlotted,
			`service_hours needs ledger format 5 and the schedule "slotted"`,
		},
		{p.ServiceHours.fitsSlots(p.BlockInterval), fmt.Sprintf("service_hours must be open and closed for at least %d slots each", MinServiceSlots)},
		{p.UnconfirmedAfter > 0, "unconfirmed_after_ns must be positive"},
		{p.CollectorCount >= 0, "collector_count must not be negative"},
		// A 32-bit phone could not decode a value of 2^31 or more.
		{p.CollectorCount <= MaxValidators || format < Format6, fmt.Sprintf("collector_count must be at most %d", MaxValidators)},
		{p.MaxBlockBytes >= 1<<16 && p.MaxBlockBytes <= 1<<28, "max_block_bytes must be from 64 KiB to 256 MiB"},
		{p.SnapshotBlocks > 0 && p.MixKeyEpochBlocks > 0, "snapshot_blocks and mix_key_epoch_blocks must be positive"},
	} {
		if !rule.holds {
			return fmt.Errorf("parameters: %s", rule.requirement)
		}
	}
	return nil
}
