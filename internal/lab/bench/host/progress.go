package host

import (
	"fmt"
	"strings"
	"time"

	"github.com/bilvana/mixledger/internal/node"
)

// statusSummary summarizes the last statuses of the validators that no fault applies to.
type statusSummary struct {
	healthyCount, readyCount int
	// currentCount is the number of validators that have every block up to the leader's height.
	currentCount int
	// leader has the highest chain. It is nil if no validator is reachable.
	leader       *target
	leaderStatus node.Status
	crashedStake uint64
}

func (r *run) collectStatuses() (s statusSummary) {
	var statuses []node.Status
	for _, t := range r.targets {
		healthy, crashed := t.getCondition()
		if crashed {
			s.crashedStake += r.cluster.Genesis.Members[t.Index].Stake
		}
		if !healthy {
			continue
		}
		s.healthyCount++
		if status, reachable := t.monitor.getStatus(); reachable {
			statuses = append(statuses, status)
			if s.leader == nil || status.Replica.Height > s.leaderStatus.Replica.Height {
				s.leader, s.leaderStatus = t, status
			}
		}
	}
	for _, status := range statuses {
		if status.Ready {
			s.readyCount++
		}
		if status.Replica.CaughtUp && !status.Replica.Backfilling && status.Replica.Height == s.leaderStatus.Replica.Height {
			s.currentCount++
		}
	}
	return s
}

// printf writes one line of progress with the time from the start of the load.
func (r *run) printf(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	prefix := "  setup"
	if !r.loadStart.IsZero() {
		prefix = fmt.Sprintf("%5.0f s", time.Since(r.loadStart).Seconds())
	}
	_, _ = fmt.Fprintf(r.options.Progress, "%s  %s\n", prefix, fmt.Sprintf(format, arguments...))
}

func (r *run) reportWarning(format string, arguments ...any) {
	r.printf("warning: "+format, arguments...)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.Warnings = append(r.result.Warnings, fmt.Sprintf(format, arguments...))
}

// reportFailure makes the run fail unless err is nil.
func (r *run) reportFailure(err error) {
	if err == nil {
		return
	}
	r.printf("error: %v", err)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.Failures = append(r.result.Failures, err.Error())
}

// printProgress prints a line for each new block, and otherwise one for each block interval.
func (r *run) printProgress(s statusSummary) {
	status := s.leaderStatus.Replica
	now := time.Now()
	elapsed := now.Sub(r.lastPrint.at)
	if status.Height == r.lastPrint.height && elapsed < r.cluster.Genesis.Parameters.BlockInterval+sampleInterval+pollInterval {
		return
	}
	var parts []string
	var cpuTime time.Duration
	if len(r.targets) > 0 {
		for _, t := range r.targets {
			cpuTime += t.ReadUsage().CPUTime
		}
		parts = append(parts,
			fmt.Sprintf("height %d: %d tx, round %d, commit at %.2f s", status.Height, status.Stages.TransactionCount, status.Stages.Round, status.Stages.Commit.Seconds()),
			fmt.Sprintf("validators %d/%d ready, %.1f cores", s.readyCount, len(r.targets), float64(cpuTime-r.lastPrint.cpuTime)/float64(elapsed)))
		if status.Round > 0 {
			parts[0] += fmt.Sprintf("; next is in round %d", status.Round)
		}
	}
	if p, _ := r.sumPhoneProgress(); len(r.workers) > 0 {
		phoneText := fmt.Sprintf("phones %d/%d ready, %d sent, %d replies, %d late", p.ReadyCount, p.PhoneCount, p.Usage.PacketsSent, p.Usage.RepliesReceived, p.Usage.LateFrames)
		if p.Problem != "" {
			phoneText += " (" + p.Problem + ")"
		}
		parts = append(parts, fmt.Sprintf("payments %d final, %d pending", p.FinalCount, p.OfferedCount-p.FinalCount), phoneText)
	}
	r.printf("%s", strings.Join(parts, " | "))
	r.lastPrint.at, r.lastPrint.height, r.lastPrint.cpuTime = now, status.Height, cpuTime
}
