// Package history simulates one account's payments over a long time and runs the adversaries of docs/privacy.md.
//
//	uplink.go    phonelink and netem on a simulated clock -> when frames reach the entry
//	episode.go   one payment: outbox, route and mix timing -> the packets that carry it
//	slot.go      every other phone's packet in the same slot, and what link timings reveal about them
//	cohorts.go   each phone's cohort, and its backup while entries are down
//	attack.go    likelihoods; slotted.go and poisson.go hold those that depend on the schedule
//
// Payments are far apart, so each gets an independent episode. That is the worst case: no two share a slot or an
// online period. Onions are not encrypted and consensus is not run.
package history

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// Scale is the size of a simulation.
type Scale struct {
	Phones int `json:"phones"`
	// LayerSize is the number of mixes in each layer.
	LayerSize    int `json:"layer_size"`
	Transactions int `json:"transactions"`
	// Accounts is the number of accounts that are attacked separately.
	Accounts int `json:"accounts"`
	// LinkFrames is the number of frames that are run through the phone link for each link profile.
	LinkFrames int    `json:"link_frames"`
	Seed       uint64 `json:"seed"`
}

// Validate returns an error unless every field is in range.
func (s Scale) Validate() error {
	switch {
	case s.LayerSize < 2 || s.LayerSize*chain.LayerCount > chain.MaxValidators:
		return errors.New("layer size must be from 2 to 341")
	case s.Accounts < 1 || s.Phones/s.LayerSize < s.Accounts:
		return errors.New("accounts must be from 1 to the number of phones of one entry")
	case s.Transactions < 1 || s.LinkFrames < 1:
		return errors.New("transactions and link frames must be positive")
	}
	return nil
}

// Loss is the way in which phone links lose packets.
type Loss int

// The kinds of Loss.
const (
	LossDefault Loss = iota
	LossDoubled
	// LossInBursts has the default rate, in episodes of meanLossBurst.
	LossInBursts
	lossCount
)

const meanLossBurst = 150 * time.Millisecond

func (l Loss) String() string { return [lossCount]string{"default", "doubled", "in bursts"}[l] }

// Paths is the way in which phones choose their mixes.
type Paths int

// The kinds of Paths.
const (
	// PathsSelected is the product's: a fresh middle, and the exit of route.ExitSelector.
	PathsSelected Paths = iota
	// PathsFresh draws a middle and an exit for each packet.
	PathsFresh
	// PathsFixedMiddle gives each phone one middle, and PathsFixedPerPayment each payment one middle and exit.
	PathsFixedMiddle
	PathsFixedPerPayment
	pathsCount
)

func (p Paths) String() string {
	return [pathsCount]string{"selected exits", "fresh paths", "fixed middle", "fixed path"}[p]
}

// Condition is the state of the network during every payment. The zero value is a healthy network.
type Condition struct {
	Name string `json:"name"`
	Loss Loss   `json:"loss,omitempty"`
	// MeanHopDelay, unless it is 0, replaces the default. The hand-off moves with it.
	MeanHopDelay time.Duration `json:"mean_hop_delay_ns,omitempty"`
	// StallShare is the share of frames that miss their slot for a reason other than the link.
	StallShare float64 `json:"stall_share,omitempty"`
	// LateHandoffShare is the share of packets whose hand-off misses its block. With HasStep it applies to every
	// second payment.
	LateHandoffShare float64 `json:"late_handoff_share,omitempty"`
	HasStep          bool    `json:"has_step,omitempty"`
	// ListPackets is the number of full packets that a payment takes; 0 means a single payment.
	ListPackets int `json:"list_packets,omitempty"`
	// DeadMiddleShare of the middle layer is dead, and still in the directory, for a payment's first
	// DeadMiddleSlots, or 2 if that is 0.
	DeadMiddleShare float64 `json:"dead_middle_share,omitempty"`
	DeadMiddleSlots int     `json:"dead_middle_slots,omitempty"`
	// Paths is a control unless it is PathsSelected.
	Paths Paths `json:"paths,omitempty"`
	// During every OutagePeriod-th payment, DeadEntryShare of the entries fail and their phones miss one slot.
	OutagePeriod   int     `json:"outage_period,omitempty"`
	DeadEntryShare float64 `json:"dead_entry_share,omitempty"`
	// IsOutageCertified puts those phones on their backups before the payment, so that they miss no slot.
	IsOutageCertified bool `json:"outage_certified,omitempty"`
	// PhoneFactor, unless it is 0, multiplies Scale.Phones.
	PhoneFactor float64 `json:"phone_factor,omitempty"`
	// CohortCount is 0 or a power of two. The attacked accounts are in the last cohort, which is closest to the hand-off.
	CohortCount int        `json:"cohort_count,omitempty"`
	CohortRule  CohortRule `json:"cohort_rule,omitempty"`
	// Streaming adds two earlier hand-offs, as format 1 had. It is a control: the product hands off once.
	Streaming bool `json:"streaming,omitempty"`
	// OmitsMissingReplies leaves a phone without a frame if its reply is missing. It is a control: the product
	// substitutes random bytes at the middle and at the entry.
	OmitsMissingReplies bool `json:"omits_missing_replies,omitempty"`
}

// CountPhones returns the size of the network under c.
func (c Condition) CountPhones(scale Scale) int {
	return int(math.Round(float64(scale.Phones) * cmp.Or(c.PhoneFactor, 1)))
}

// Threat is what changes the traffic itself: an active adversary, absent phones, or a defence against them.
type Threat struct {
	// ReplyDropShare of the exits and middles drop the account's packets and replies.
	ReplyDropShare float64 `json:"reply_drop_share,omitempty"`
	// LossLimit, unless it is 0, makes a phone change entry after so many lost replies in a row, real ones included.
	// It is a control: the product counts only probes.
	LossLimit int `json:"loss_limit,omitempty"`
	// MaliciousEntry puts every attacked account's phone on entry 0, which drops FrameDropShare of its frames.
	MaliciousEntry bool    `json:"malicious_entry,omitempty"`
	FrameDropShare float64 `json:"frame_drop_share,omitempty"`
	// WithheldReplyShare of the replies to the other frames never reach the phone, which therefore resends.
	WithheldReplyShare float64 `json:"withheld_reply_share,omitempty"`
	// SecondEntry is a defence: every packet also goes through an honest entry.
	SecondEntry bool `json:"second_entry,omitempty"`
	// OfflineShare is the probability that a phone is offline during a payment.
	OfflineShare float64 `json:"offline_share,omitempty"`
	// SharedSessionSize is a defence: so many phones share their online periods, and each misses SharedSessionAbsence of them.
	SharedSessionSize    int     `json:"shared_session_size,omitempty"`
	SharedSessionAbsence float64 `json:"shared_session_absence,omitempty"`
	// BatchSize is a defence: a phone waits until so many single payments fill one packet.
	BatchSize int `json:"batch_size,omitempty"`
}

// DescribeStrategy returns what a malicious entry does, or "" if there is none.
func (t Threat) DescribeStrategy() string {
	var actions []string
	if t.FrameDropShare > 0 {
		actions = append(actions, fmt.Sprintf("drops %.0f%% of the frames", 100*t.FrameDropShare))
	}
	if t.WithheldReplyShare > 0 {
		actions = append(actions, fmt.Sprintf("withholds %.0f%% of the replies", 100*t.WithheldReplyShare))
	}
	if t.MaliciousEntry && actions == nil {
		return "only observes"
	}
	return strings.Join(actions, " and ")
}

// Adversary lists what an attacker sees beyond the times and sizes on every link.
type Adversary struct {
	Name   string `json:"name"`
	Ledger bool   `json:"ledger"`
	// Stripes shows which hand-off held a transaction, as the streamed block does to every validator.
	Stripes bool `json:"stripes,omitempty"`
	// ProposerShare is the share of blocks for which it also sees a transaction's exit.
	ProposerShare float64 `json:"proposer_share,omitempty"`
	// TimesCohorts shows the cohort of each transaction, as a hand-off for each cohort would. That bounds what an
	// adversary learns by timing or delaying one cohort's packets.
	TimesCohorts bool `json:"times_cohorts,omitempty"`
	// ExitShare and MiddleShare are the shares of those layers that it runs.
	ExitShare   float64 `json:"exit_share,omitempty"`
	MiddleShare float64 `json:"middle_share,omitempty"`
	// Entry means that it runs entry 0.
	Entry bool `json:"entry,omitempty"`
}

// Experiment is one simulated network and the adversaries that observe it.
type Experiment struct {
	Schedule    chain.Schedule
	Condition   Condition
	Threat      Threat
	Adversaries []Adversary
	// Strategies, if set, replace Threat in turn. Each adversary gets the result of the one that is best for it.
	Strategies []Threat
	// MaxTransactions, unless it is 0, shortens the histories of an experiment whose cost grows with the network.
	MaxTransactions int
	// IsOwnEntryDead puts every attacked account's phone on entry 0, which is the one that fails in an outage.
	IsOwnEntryDead bool

	// countExtraFrames returns the frames outside the schedule that a payment causes on its phone's link. Only the
	// leaky variants in the tests set it.
	countExtraFrames func(payment *payment) int
}
