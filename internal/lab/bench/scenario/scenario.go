// Package scenario reads and validates benchmark scenario files. docs/benchmark.md lists the keys.
package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/bilvana/mixledger/internal/base/textfile"
)

// Scenario describes one benchmark run.
type Scenario struct {
	// Seed drives the workload, stake, link and fault draws, and never keys or mix delays.
	Seed int64 `toml:"seed"`
	// Drain is the longest wait for outcomes after the last payment.
	Drain Seconds `toml:"drain_s"`
	// Schedule is "slotted", "poisson", or empty for the product's default.
	Schedule string `toml:"schedule,omitempty"`
	// Capture records every datagram on the phones' links.
	Capture bool `toml:"capture"`
	// Trace is the path of a CSV file of payments that replaces Phases.
	Trace string `toml:"trace,omitempty"`
	// Emulator applies the link profiles. It is turned off when real links replace them.
	Emulator bool `toml:"emulator"`
	// Parameters overrides protocol parameters, by their names in the genesis file.
	Parameters map[string]any `toml:"parameters,omitempty"`

	Validators Validators  `toml:"validators"`
	Phones     Phones      `toml:"phones"`
	Readers    Readers     `toml:"readers,omitempty"`
	Phases     []Phase     `toml:"phases,omitempty"`
	Lists      []ListGroup `toml:"lists,omitempty"`
	Faults     []Fault     `toml:"faults,omitempty"`
}

// Validators describes the validator set.
type Validators struct {
	Count     int     `toml:"count"`
	StakeZipf float64 `toml:"stake_zipf"`
	// Link is the profile of every validator. Links, which maps profiles to shares, replaces it.
	Link            string             `toml:"link,omitempty"`
	Links           map[string]float64 `toml:"links,omitempty"`
	EgressScheduler bool               `toml:"egress_scheduler"`
	// DatagramCPUTime is what each datagram, sent or received, adds to a validator's CPU time.
	DatagramCPUTime Milliseconds `toml:"datagram_cpu_ms,omitempty"`
}

// Phones describes the phone population. Phone i owns account i.
type Phones struct {
	Count int `toml:"count"`
	// IdleAccountCount funded accounts follow the phones' and have no phone.
	IdleAccountCount int `toml:"idle_accounts,omitempty"`
	// Links maps a link profile to its share of the phones.
	Links          map[string]float64 `toml:"links"`
	InitialBalance uint64             `toml:"initial_balance"`
	MeanOnline     Seconds            `toml:"mean_online_s"`
	MeanOffline    Seconds            `toml:"mean_offline_s"`
	ClockSkew      Seconds            `toml:"clock_skew_s"`
	// LossBurstMs is the mean length of a link's loss episodes, or 0 for independent losses.
	LossBurstMs float64 `toml:"loss_burst_ms"`
	// StoreCommitMs is the time that each commit of a phone's store takes.
	StoreCommitMs float64 `toml:"store_commit_ms"`
	// MeanQueryInterval is the mean time between one phone's balance checks, or 0 for none.
	MeanQueryInterval Seconds `toml:"mean_query_interval_s"`
	// QueriesBalanceFirst makes each phone check its balance once, when it first connects.
	QueriesBalanceFirst bool `toml:"checks_balance_first,omitempty"`
	// SellerCount phones, the first ones, ask for their incoming payments as during an open sale.
	SellerCount int `toml:"sellers,omitempty"`
}

// CountAccounts returns the number of accounts at genesis.
func (p Phones) CountAccounts() int { return p.Count + p.IdleAccountCount }

// HasChurn reports whether phones go offline during the run.
func (p Phones) HasChurn() bool { return p.MeanOnline > 0 && p.MeanOffline > 0 }

// Readers describes the phones, the last Count, that read their incoming payments once, at uniform times of a period.
type Readers struct {
	Count int `toml:"count"`
	// At is measured from the start of the load.
	At       Seconds `toml:"at_s"`
	Duration Seconds `toml:"duration_s"`
}

// Phase is a period of open-loop Poisson arrivals.
type Phase struct {
	Duration Seconds `toml:"duration_s"`
	// PaymentsPerSecond counts single payments and list rows.
	PaymentsPerSecond float64 `toml:"tx_per_s"`
	SenderZipf        float64 `toml:"sender_zipf"`
	RecipientZipf     float64 `toml:"recipient_zipf"`
	// ListShare is the share of payments that are rows of lists of 2 to ListMaxRows rows.
	ListShare   float64 `toml:"list_share"`
	ListMaxRows int     `toml:"list_max_rows"`
	// CarriedShare is the share of single payments that another phone sends for the payer.
	CarriedShare float64 `toml:"carried_share"`
}

// ListGroup is a number of lists of one length, which are offered beside the payments of the phases.
type ListGroup struct {
	Count    int `toml:"count"`
	RowCount int `toml:"rows"`
	// Amounts are uniform from 1 to MaxAmount, and recipients over all accounts.
	MaxAmount uint64 `toml:"max_amount"`
	// IsPayout makes the senders field workers, whose rows the office approves before the load.
	IsPayout bool `toml:"payout"`
}

// Action is the kind of a fault.
type Action string

// The fault actions.
const (
	ActionKill           Action = "kill"
	ActionPause          Action = "pause"
	ActionPartition      Action = "partition"
	ActionWipeDisk       Action = "wipe_disk"
	ActionRestoreOldDisk Action = "restore_old_disk"
	ActionEraseHistory   Action = "erase_history"
	ActionCrashPhones    Action = "crash_phones"
	ActionDegrade        Action = "degrade"
)

// Fault is one scheduled failure.
type Fault struct {
	// At is measured from the start of the load.
	At     Seconds `toml:"at_s"`
	Action Action  `toml:"action"`
	// Layer restricts the targets to one mix layer, 1 to 3. Zero selects from all layers.
	Layer int `toml:"layer"`
	// Proposer makes the next proposer one of the targets.
	Proposer bool `toml:"proposer"`
	Count    int  `toml:"count"`
	// Duration is the time until the fault is undone. Zero means never.
	Duration Seconds `toml:"duration_s"`
	// Stagger delays each target by this much after the previous one, as in a rolling restart.
	Stagger Seconds `toml:"stagger_s"`
	// RepeatAt lists further start times. Parse replaces each with a fault of its own, which has its own targets.
	RepeatAt []Seconds `toml:"repeat_at_s,omitempty"`
	Degradation
}

// Degradation holds the keys of ActionDegrade.
type Degradation struct {
	InboundLoss  float64 `toml:"inbound_loss,omitempty" json:"inbound_loss,omitempty"`
	OutboundLoss float64 `toml:"outbound_loss,omitempty" json:"outbound_loss,omitempty"`
	// OnionLoss is the share of the received onions that the mix discards.
	OnionLoss float64 `toml:"onion_loss,omitempty" json:"onion_loss,omitempty"`
	// AddedDelay applies to what the validator sends.
	AddedDelay Milliseconds `toml:"added_delay_ms,omitempty" json:"added_delay_ms,omitempty"`
	SyncDelay  Milliseconds `toml:"fsync_ms,omitempty" json:"fsync_ms,omitempty"`
	// The process is paused for Stall once in every StallPeriod.
	Stall       Milliseconds `toml:"stall_ms,omitempty" json:"stall_ms,omitempty"`
	StallPeriod Milliseconds `toml:"stall_period_ms,omitempty" json:"stall_period_ms,omitempty"`
	// The link loses every datagram for Outage once in every OutagePeriod.
	Outage       Milliseconds `toml:"outage_ms,omitempty" json:"outage_ms,omitempty"`
	OutagePeriod Milliseconds `toml:"outage_period_ms,omitempty" json:"outage_period_ms,omitempty"`
}

// String lists the keys that are set.
func (d Degradation) String() string {
	encoded, _ := toml.Marshal(d) // No field can fail.
	return strings.NewReplacer(" = ", "=", ".0\n", " ", "\n", " ").Replace(string(encoded))
}

// Milliseconds is a duration as the keys that end in _ms write it.
type Milliseconds float64

// Duration converts m to a time.Duration.
func (m Milliseconds) Duration() time.Duration { return Seconds(m / 1000).Duration() }

// ComputeStart returns when the fault applies to the target of the given rank, counted from 0.
func (f Fault) ComputeStart(rank int) time.Duration {
	return (f.At + f.Stagger*Seconds(rank)).Duration()
}

// ComputeEnd returns the time of the fault's last action, from the start of the load.
func (f Fault) ComputeEnd() time.Duration {
	return f.ComputeStart(f.Count-1) + f.Duration.Duration()
}

// Seconds is a duration as scenario files write it.
type Seconds float64

// Duration converts s to a time.Duration.
func (s Seconds) Duration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// Load reads the scenario file at path, and resolves Trace against the file's directory.
func Load(path string) (*Scenario, error) {
	data, err := textfile.ReadFile(path, textfile.MaxSettingsSize)
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	s, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	if s.Trace != "" && !filepath.IsAbs(s.Trace) {
		s.Trace = filepath.Join(filepath.Dir(path), s.Trace)
	}
	return s, nil
}

// Parse decodes a scenario, fills in defaults and validates it. Unknown keys are errors.
func Parse(data []byte) (*Scenario, error) {
	s := &Scenario{
		Drain:      400,
		Emulator:   true,
		Validators: Validators{EgressScheduler: true},
		Phones:     Phones{InitialBalance: 1_000_000},
	}
	if err := toml.NewDecoder(bytes.NewReader(textfile.Decode(data))).DisallowUnknownFields().Decode(s); err != nil {
		return nil, describeDecodeError(err)
	}
	if s.Validators.Link == "" && len(s.Validators.Links) == 0 {
		s.Validators.Link = "home"
	}
	if len(s.Phones.Links) == 0 {
		s.Phones.Links = map[string]float64{"4g": 0.4, "3g": 0.5, "2g": 0.1}
	}
	// Repetitions go last, so that an error names a fault by its index in the file.
	for i := range s.Faults {
		fault := s.Faults[i]
		if fault.Proposer && fault.Count == 0 {
			fault.Count = 1
		}
		repeatAt := fault.RepeatAt
		fault.RepeatAt = nil
		s.Faults[i] = fault
		for _, fault.At = range repeatAt {
			s.Faults = append(s.Faults, fault)
		}
	}
	if err := s.Validate(); err != nil {
		return nil, err
	}
	return s, nil
}

// Encode returns a scenario file that parses to s.
func (s *Scenario) Encode() ([]byte, error) { return toml.Marshal(s) }

func describeDecodeError(err error) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		return fmt.Errorf("unknown key:\n%s", unknown.String())
	}
	if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := syntax.Position()
		return fmt.Errorf("line %d: %w", line, err)
	}
	return err
}
