package overview

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
)

// Thresholds of a warning, here and in a validator's status. The rules in deploy/ use the same values.
const (
	MaxLateness      = 200 * time.Millisecond
	MinDiskFreeBytes = 10 << 30
	MinDaysUntilFull = 30
)

// StateVoting is the Observation.State of a member that votes reliably.
const StateVoting = "voting"

// Report is one validator's knowledge of the network. Only the summaries in it are signed.
type Report struct {
	Observer    string `json:"observer"`
	RosterEpoch uint32 `json:"roster_epoch"`
	Slot        uint64 `json:"slot"` // of the observer's network time
	Height      uint64 `json:"height"`
	IsHalted    bool   `json:"halted"`
	// ToleratedFailures is -1 without a quorum.
	ToleratedFailures int                               `json:"tolerated_failures"`
	Rows              []Row                             `json:"rows"`
	Members           map[chain.ValidatorID]Observation `json:"members"`
	Proposals         []Proposal                        `json:"proposals"`
}

// Row is one line of a status.
type Row struct {
	Label, Value string
	Warning      bool
}

// Observation is what the observer knows of one member.
type Observation struct {
	State       string `json:"state"`
	IsOnStandby bool   `json:"standby,omitempty"` // it is too distant to mix, which is no fault
	Summary     []byte `json:"summary,omitempty"`
}

// Proposal describes an open proposal.
type Proposal struct {
	Number        uint32 `json:"number"`
	Title         string `json:"title"`
	Author        string `json:"author"`
	Missing       string `json:"missing"` // names members that have not approved
	Effect        string `json:"effect"`
	Progress      string `json:"progress"`
	ApprovedStake uint64 `json:"approved_stake"`
	// IsApproved reports that the observer is among the approvers.
	IsApproved bool `json:"approved"`
}

// View is a Report with its summaries decoded.
type View struct {
	Report
	NetworkName string
	TotalStake  uint64
	// ReadyStake belongs to the members whose current summaries say that they are ready.
	ReadyStake uint64
	// MemberViews starts with the members that have a warning.
	MemberViews []MemberView
}

// MemberView is one row of the page.
type MemberView struct {
	chain.Member
	State       string
	IsOnStandby bool
	// Summary is nil if the observer has none, or if its signature is invalid.
	Summary             *Summary
	HasInvalidSignature bool
	Age                 time.Duration
	IsCurrent           bool
}

// IsDiskLow requires a Summary.
func (m MemberView) IsDiskLow() bool {
	return m.Summary.DiskFreeGB < MinDiskFreeBytes/1_000_000_000 || m.Summary.DaysUntilFull < MinDaysUntilFull
}

// IsLate requires a Summary.
func (m MemberView) IsLate() bool { return m.Summary.GetLateness() > MaxLateness }

// getRank orders the members by the urgency of their worst warning.
func (m MemberView) getRank() int {
	return slices.Index([]bool{
		m.State != StateVoting, m.HasInvalidSignature || m.Summary != nil && (!m.Summary.IsReady || !m.IsCurrent),
		m.Summary != nil && (m.IsDiskLow() || m.IsLate()), true,
	}, true)
}

// VerifyFunc reports whether summary is signed with key.
type VerifyFunc func(key chain.VoteKey, summary *Summary) bool

// BuildView decodes report, which must be about roster, as of slot.
func BuildView(genesis *chain.Genesis, roster *chain.Roster, report Report, slot uint64, verify VerifyFunc) (*View, error) {
	if report.RosterEpoch != roster.Epoch {
		return nil, fmt.Errorf("report is about roster epoch %d, expected %d", report.RosterEpoch, roster.Epoch)
	}
	view := &View{Report: report, NetworkName: genesis.Name, TotalStake: roster.TotalStake()}
	for id := range roster.Occupied().All() {
		observation := report.Members[id]
		member := MemberView{Member: roster.Members[id], State: cmp.Or(observation.State, "unknown"), IsOnStandby: observation.IsOnStandby}
		if summary, err := wire.Decode(observation.Summary, ReadSummary); err == nil && verify(member.VoteKey, &summary) {
			ageSlots := slot - min(slot, summary.Slot)
			member.Summary, member.IsCurrent = &summary, ageSlots <= maxAgeSlots
			member.Age = time.Duration(ageSlots) * genesis.Parameters.BlockInterval
		} else {
			member.HasInvalidSignature = len(observation.Summary) > 0
		}
		if member.IsCurrent && member.Summary.IsReady {
			view.ReadyStake += member.Stake
		}
		view.MemberViews = append(view.MemberViews, member)
	}
	slices.SortFunc(view.MemberViews, func(a, b MemberView) int {
		return cmp.Or(cmp.Compare(a.getRank(), b.getRank()), cmp.Compare(a.Name, b.Name))
	})
	return view, nil
}

// NewVerifier returns a VerifyFunc that remembers its result for each key's latest summary. It is not safe for concurrent use.
func NewVerifier(scheme chain.Scheme, chainID chain.Hash) VerifyFunc {
	type result struct {
		summary Summary
		isValid bool
	}
	results := make(map[chain.VoteKey]result)
	return func(key chain.VoteKey, summary *Summary) bool {
		if results[key].summary != *summary {
			results[key] = result{*summary, scheme.Verify([]chain.VoteKey{key}, summary.BuildSignBytes(chainID), summary.Signature)}
		}
		return results[key].isValid
	}
}
