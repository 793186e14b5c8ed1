package node

import (
	"cmp"
	_ "embed"
	"fmt"
	"html/template"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/node/overview"
	"github.com/bilvana/mixledger/internal/transport/peerwatch"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// Thresholds of a warning. deploy/alerts.yml uses the same values.
const (
	minQuorumMargin = 0.1
	minLivePercent  = 80
	maxLoopFailures = 0.1
	maxClockOffset  = time.Second
)

// ReportRow is one line of `mixledger status` and of the status page.
type ReportRow struct {
	Label, Value string
	Warning      bool
}

// maxListedNames keeps a row readable when a whole layer is down. The JSON status lists every member.
const maxListedNames = 24

func formatNames(names []string) string {
	if len(names) > maxListedNames {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNames], ", "), len(names)-maxListedNames)
	}
	return cmp.Or(strings.Join(names, ", "), "none")
}

func (s *Status) describeState() string {
	switch {
	case !s.Ready:
		return s.Problem
	case s.StartsIn > 0:
		return fmt.Sprintf("ready; the network starts in %v", s.StartsIn.Round(time.Second))
	case s.Replica.Backfilling:
		return "ready; fetching old blocks"
	}
	return "ready"
}

func (s *Status) describeMargin() string {
	votingText := fmt.Sprintf("stake %d of %d votes reliably", s.ReliableStake, s.TotalStake)
	switch count := s.CountToleratedFailures(); count {
	case -1:
		return "none, blocks need more than two-thirds; " + votingText
	case 0:
		return "one more failure can stop blocks; " + votingText
	case 1:
		return "1 more validator may fail; " + votingText
	default:
		return fmt.Sprintf("%d more validators may fail; %s", count, votingText)
	}
}

// listSuspects returns the members that answer and still deliver badly, each with the reason.
func (s *Status) listSuspects() (descriptions []string) {
	for _, member := range s.Members {
		if condition := member.Condition; condition != "" && condition != peerwatch.Silent.String() &&
			member.State != MemberAbstaining {
			descriptions = append(descriptions, fmt.Sprintf("%s (%s)", member.Name, condition))
		} else if member.LacksLinkTo != "" {
			descriptions = append(descriptions, fmt.Sprintf("%s (has no link to %s)", member.Name, member.LacksLinkTo))
		} else if member.PortClosed {
			descriptions = append(descriptions, member.Name+" (phones cannot reach it)")
		}
	}
	return descriptions
}

func (s *Status) describeHeight() string {
	if s.Height == 0 {
		return "no block yet"
	}
	return fmt.Sprintf("%d, saved %v ago", s.Height, s.BlockAge.Round(time.Second))
}

// formatTitle returns the name and the state without its details, for the title of the page.
func (s *Status) formatTitle() string {
	state := s.describeState()
	if index := strings.IndexAny(state, ":;,"); index >= 0 {
		state = state[:index]
	}
	return cmp.Or(s.Name, "mixledger validator") + ": " + state
}

func (s *Status) buildStopRow(reasonIfSafe string) ReportRow {
	if obstacle := s.findStopObstacle(); obstacle != "" {
		return ReportRow{"Safe to stop", "no, " + obstacle, false}
	}
	return ReportRow{"Safe to stop", "yes, " + reasonIfSafe, false}
}

func (s *Status) describeEquivocations() string {
	var names []string
	for _, member := range s.Members {
		if s.Replica.Equivocators.Has(member.ID) {
			names = append(names, member.Name)
		}
	}
	if len(names) == 0 {
		return fmt.Sprint(s.Replica.EvidenceCount)
	}
	return fmt.Sprintf("%d: %s", len(names), formatNames(names))
}

// listNetworkRows returns what only a member knows.
func (s *Status) listNetworkRows() []ReportRow {
	unreachable, abstaining, suspects := s.listNames(MemberUnreachable), s.listNames(MemberAbstaining), s.listSuspects()
	var droppers, standby []string
	for _, member := range s.Members {
		if slices.Contains(s.Mix.Droppers, member.ID) {
			droppers = append(droppers, member.Name)
		}
		if member.IsOnStandby {
			standby = append(standby, member.Name)
		}
	}
	rows := []ReportRow{
		s.buildMarginRow(),
		s.buildStopRow("the others hold a quorum and mix in its layer"),
		{"Unreachable", formatNames(unreachable), len(unreachable) > 0},
		{"Abstaining", formatNames(abstaining), len(abstaining) > 0},
		{"Degraded", formatNames(suspects), len(suspects) > 0},
		{"Droppers", formatNames(droppers), len(droppers) > 0},
	}
	if len(standby) > 0 {
		rows = append(rows, ReportRow{"Standby", formatNames(standby), false})
	}
	if count := len(s.UnapprovedProposals); count > 0 {
		rows = append(rows, ReportRow{"Proposals", fmt.Sprintf("%d open without your approval; see `mixledger roster proposals`", count), false})
	}
	return slices.Concat(rows, s.listRouterRows(), s.listLayerRows(), s.listCapacityRows(), s.listCohortRows())
}

func (s *Status) buildMarginRow() ReportRow {
	return ReportRow{"Quorum margin", s.describeMargin(), s.CountToleratedFailures() < 1 || s.ComputeQuorumMargin() < minQuorumMargin}
}

func (s *Status) listLayerRows() (rows []ReportRow) {
	for index, layer := range s.Layers {
		text := fmt.Sprintf("%d of %d live", layer.Live, layer.Members)
		rows = append(rows, ReportRow{fmt.Sprintf("Layer %d", index+1), text,
			100*layer.Live < minLivePercent*layer.Members})
	}
	return rows
}

// listCapacityRows returns how many phones an entry can serve, what limits that, and how many wait in each slot.
func (s *Status) listCapacityRows() []ReportRow {
	admission := s.Mix.Admission
	if s.Layer != chain.LayerEntry || admission.Capacity == 0 {
		return nil
	}
	limit := "the uplinks of the middles or the exits"
	switch admission.Capacity {
	case admission.UplinkCapacity:
		limit = "the uplink"
	case admission.CPUCapacity:
		limit = "CPU time"
	}
	text := fmt.Sprintf("%d phones, limited by %s; %d are online", admission.Capacity, limit, admission.Demand)
	waitingCount := admission.Demand - admission.Admitted
	if waitingCount > 0 {
		text += fmt.Sprintf(", and %d of them wait in each slot", waitingCount)
	}
	return []ReportRow{{"Capacity", text, waitingCount > 0}}
}

// listCohortRows returns an entry's advice on cohort_count. It follows from its own phones only, so no peer can cause it.
func (s *Status) listCohortRows() []ReportRow {
	// tolerancePercent keeps a population near a threshold from causing a warning either way.
	const tolerancePercent = 10
	if s.Layer != chain.LayerEntry || s.Mix.QuietHourPhones == 0 {
		return nil
	}
	phoneCount := s.Mix.QuietHourPhones * s.HomeEntryCount
	margin := phoneCount * tolerancePercent / 100
	isAdvisable := chain.AdviseCohortCount(phoneCount-margin) <= s.CohortCount && s.CohortCount <= chain.AdviseCohortCount(phoneCount+margin)
	text := fmt.Sprintf("%d, for about %d phones in the quietest hour", s.CohortCount, phoneCount)
	if !isAdvisable {
		text += fmt.Sprintf("; set cohort_count to %d if most entries advise that", chain.AdviseCohortCount(phoneCount))
	}
	return []ReportRow{{"Cohorts", text, !isAdvisable}}
}

// listHostRows returns a warning for each setting of the host that the validator could not correct.
func (s *Status) listHostRows() (rows []ReportRow) {
	if s.hasSmallSocketBuffer() {
		rows = append(rows, ReportRow{"Socket buffer", fmt.Sprintf(
			"%d B, so a pause loses datagrams; set net.core.rmem_max and wmem_max to %d as deploy/mixledger.service does, and restart",
			s.SocketBufferBytes, udp.SocketBufferSize), true})
	}
	if s.SwapProblem != "" {
		rows = append(rows, ReportRow{"Swap", "can receive keys: " + s.SwapProblem + "; use deploy/mixledger.service", true})
	}
	return rows
}

func (s *Status) hasSmallSocketBuffer() bool {
	return s.SocketBufferBytes > 0 && s.SocketBufferBytes < udp.SocketBufferSize
}

// ListReportRows returns the status as an operator reads it.
func (s *Status) ListReportRows() []ReportRow {
	rows := []ReportRow{
		{"State", s.describeState(), !s.Ready},
		{"Version", fmt.Sprintf("%s, chain format %d", s.Version, s.Format), false},
		{"Height", s.describeHeight(), s.IsHalted()},
	}
	if s.Name == "" || s.Removed {
		rows = append(rows, s.buildStopRow("it is not a member"))
	} else {
		identity := ReportRow{"Validator", fmt.Sprintf("%s (layer %d)", s.Name, s.Layer), false}
		rows = slices.Concat([]ReportRow{identity}, rows, s.listNetworkRows())
	}
	lossRatio := s.Mix.Loops.FailureRatio
	lossText := fmt.Sprintf("%.1f%% in the last six slots, on paths without a suspect", 100*lossRatio)
	rows = append(rows, []ReportRow{
		{"Loop loss", lossText, lossRatio > maxLoopFailures},
		{"Mix lateness", fmt.Sprintf("p99 at most %v", s.RecentLatenessP99), s.RecentLatenessP99 > overview.MaxLateness},
		{"Queue depth", fmt.Sprintf("%d packets, %d transactions", s.Mix.QueueDepth, s.Replica.PoolSize), false},
		{"Connections", fmt.Sprintf("%d validators, %d phones", s.ConnectedPeers, s.PhoneCount), false},
		s.PhoneAccess.buildReportRow(s.Layer),
		{"Clock offset", s.ClockOffset.Round(time.Millisecond).String(), s.ClockOffset.Abs() > maxClockOffset},
		{"Directory", strings.TrimSuffix(string(s.Origin.Kind)+": "+s.Origin.Reason, ": "), s.Origin.Kind != OriginOriginal},
		s.buildDiskRow(),
		s.buildHistoryRow(),
		{"Equivocations", s.describeEquivocations(), s.Replica.EvidenceCount > 0},
	}...)
	rows = append(rows, s.listHostRows()...)
	for _, reason := range slices.Sorted(maps.Keys(s.Drops)) {
		rows = append(rows, ReportRow{"Drops", fmt.Sprintf("%d %s", s.Drops[reason], reason), false})
	}
	return rows
}

var (
	//go:embed status.html
	statusTemplate string
	//go:embed status.js
	statusScript []byte

	statusPage = template.Must(template.New("status").Parse(statusTemplate))
)
