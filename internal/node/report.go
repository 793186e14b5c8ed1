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
)

// Thresholds of a warning. deploy/alerts.yml uses the same values.
const (
	minQuorumMargin = 0.1
	minLivePercent  = 80
	maxLoopFailures = 0.1
	maxLateness     = 200 * time.Millisecond
	maxClockOffset  = time.Second
	minDiskFree     = 10 << 30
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
	case s.Replica.Backfilling:
		return "ready; fetching old blocks"
	}
	return "ready"
}

func (s *Status) describeMargin() string {
	votingText := fmt.Sprintf("stake %d of %d votes", s.VotingStake, s.TotalStake)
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

func (s *Status) describeSuspects() string {
	var names []string
	for _, member := range s.Members {
		if slices.Contains(s.Mix.Loops.Suspects, member.ID) {
			names = append(names, member.Name)
		}
	}
	return formatNames(names)
}

// ListReportRows returns the status as an operator reads it.
func (s *Status) ListReportRows() []ReportRow {
	loops, unreachable, abstaining := s.Mix.Loops, s.listNames(MemberUnreachable), s.listNames(MemberAbstaining)
	stopText := "no, the others lack a quorum"
	if s.MayStop() {
		stopText = "yes, the others hold a quorum"
	}
	rows := []ReportRow{
		{"Validator", fmt.Sprintf("%s (layer %d)", s.Name, s.Layer), false},
		{"State", s.describeState(), !s.Ready},
		{"Version", fmt.Sprintf("%s, chain format %d", s.Version, s.Format), false},
		{"Height", fmt.Sprintf("%d, saved %v ago", s.Height, s.BlockAge.Round(time.Second)), s.IsHalted()},
		{"Quorum margin", s.describeMargin(), s.CountToleratedFailures() < 1 || s.ComputeQuorumMargin() < minQuorumMargin},
		{"Safe to stop", stopText, false},
		{"Unreachable", formatNames(unreachable), len(unreachable) > 0},
		{"Abstaining", formatNames(abstaining), len(abstaining) > 0},
	}
	if s.Name == "" {
		rows = rows[1:]
	}
	for index, layer := range s.Layers {
		rows = append(rows, ReportRow{
			fmt.Sprintf("Layer %d", index+1), fmt.Sprintf("%d of %d live", layer.Live, layer.Members), 100*layer.Live < minLivePercent*layer.Members,
		})
	}
	rows = append(rows, []ReportRow{
		{"Loop loss", fmt.Sprintf("%.1f%% recently (%d lost and %d late of %d)", 100*loops.FailureRatio, loops.Lost, loops.Late, loops.Sent), loops.FailureRatio > maxLoopFailures},
		{"Suspected mixes", s.describeSuspects(), len(loops.Suspects) > 0},
		{"Mix lateness", fmt.Sprintf("p99 at most %v", s.RecentLatenessP99), s.RecentLatenessP99 > maxLateness},
		{"Queue depth", fmt.Sprintf("%d packets, %d transactions", s.Mix.QueueDepth, s.Replica.PoolSize), false},
		{"Connections", fmt.Sprintf("%d validators, %d phones", s.ConnectedPeers, s.PhoneCount), false},
		s.PhoneAccess.buildReportRow(s.Layer),
		{"Clock offset", s.ClockOffset.Round(time.Millisecond).String(), s.ClockOffset.Abs() > maxClockOffset},
		s.buildDiskRow(),
		s.buildHistoryRow(),
		{"Equivocations", fmt.Sprint(s.Replica.EvidenceCount), s.Replica.EvidenceCount > 0},
	}...)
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
