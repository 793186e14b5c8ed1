package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/bench/record"
	"github.com/bilvana/mixledger/internal/lab/devnet"
	"github.com/bilvana/mixledger/internal/lab/process"
	"github.com/bilvana/mixledger/internal/node"
)

const (
	maxProfileDuration = 30 * time.Second
	// maxProfiledValidators is high because one of 240 validators yields only about 100 samples.
	maxProfiledValidators = 8 * chain.LayerCount
)

func (r *run) saveBesideLog(t *target, suffix string, data []byte) {
	if err := os.WriteFile(filepath.Join(r.getLogDirectory(), devnet.FormatName(t.Index)+suffix), data, 0o600); err != nil {
		r.reportWarning("%v", err)
	}
}

// startProfiles profiles the first validators, equally many in each layer, at the end of the load.
func (r *run) startProfiles(ctx context.Context, group *sync.WaitGroup) {
	duration := max(min(maxProfileDuration, r.plan.LoadDuration), time.Second)
	for _, t := range r.targets[:min(len(r.targets), maxProfiledValidators)] {
		group.Go(func() {
			if !process.SleepUntil(ctx, r.loadStart.Add(r.plan.LoadDuration-duration)) {
				return
			}
			for _, profile := range [][2]string{{fmt.Sprintf("profile?seconds=%.0f", duration.Seconds()), ".cpu.pprof"}, {"heap", ".heap.pprof"}} {
				if data, err := t.FetchProfile(ctx, profile[0]); err != nil {
					r.reportWarning("profile: %v", err)
				} else {
					r.saveBesideLog(t, profile[1], data)
				}
			}
		})
	}
}

// saveStatuses stores each validator's last status beside its log.
func (r *run) saveStatuses() {
	var group sync.WaitGroup
	for _, t := range r.targets {
		group.Go(func() {
			if t.monitor.refreshStatus(context.Background()); t.monitor.statusJSON != nil {
				r.saveBesideLog(t, ".status.json", t.monitor.statusJSON)
			}
		})
	}
	group.Wait()
}

// saveResult reads the stopped validators' disks and writes the host's files.
func (r *run) saveResult() error {
	r.printf("reading the validators' disks")
	finalCommits := make([][]record.Commit, len(r.targets))
	r.reportFailure(devnet.RunParallel(len(r.targets), func(i int) (err error) {
		finalCommits[i], err = r.disk.readCommits(r.targets[i].Validator)
		return err
	}))
	r.result.Counters = r.sumCounters()
	for name, count := range r.warmupCounters {
		r.result.Counters[name] -= min(count, r.result.Counters[name])
	}
	shiftMs := r.loadStart.Sub(r.genesisTime).Milliseconds()
	for i, t := range r.targets {
		r.result.Commits = append(append(r.result.Commits, t.commits...), finalCommits[i]...)
		for _, sample := range t.monitor.samples {
			sample.TimeMs -= shiftMs
			r.result.Samples = append(r.result.Samples, sample)
		}
		for _, observation := range t.monitor.observations {
			observation.ProposedMs -= shiftMs
			observation.CommittedMs -= shiftMs
			r.result.Observations = append(r.result.Observations, observation)
		}
	}
	if r.host.ExportsLedger {
		if err := r.saveLedger(finalCommits); err != nil {
			r.reportWarning("host %s could not export the ledger: %v", r.host.Name, err)
		}
	}
	return record.WritePartial(filepath.Join(r.options.OutputDirectory, ResultFile), r.result)
}

// sumCounters sums the counters that explain a slow or failed run.
func (r *run) sumCounters() map[string]uint64 {
	phones, _ := r.sumPhoneProgress()
	counters := map[string]uint64{
		"phones/packets_sent": phones.Usage.PacketsSent, "phones/replies_received": phones.Usage.RepliesReceived,
		"phones/late_frames": phones.Usage.LateFrames, "phones/late_requests": phones.Usage.LateRequests,
		"phones/entry_changes": phones.Usage.EntryChanges, "phones/drops": phones.Usage.Drops,
	}
	for _, t := range r.targets {
		t.monitor.addCounters(counters)
	}
	return counters
}

// saveLedger exports the disk with the most blocks. A disk with gaps has fewer than a complete one.
func (r *run) saveLedger(finalCommits [][]record.Commit) error {
	longest := slices.MaxFunc(finalCommits, func(a, b []record.Commit) int { return cmp.Compare(len(a), len(b)) })
	source := r.targets[slices.IndexFunc(finalCommits, func(commits []record.Commit) bool { return len(commits) == len(longest) })]
	exported, err := r.disk.readLedger(source.Validator, r.cluster.Genesis.Time.Add(r.loadStart.Sub(r.genesisTime)))
	if err != nil {
		return err
	}
	if r.plan.Digests {
		exported.reduceToDigests(r.plan)
	}
	return record.WritePartial(filepath.Join(r.options.OutputDirectory, LedgerFile), exported)
}

// removeData deletes only what the run created, because the caller may have named a directory with other contents.
func (r *run) removeData() error {
	var err error
	for _, t := range r.targets {
		err = errors.Join(err, os.RemoveAll(t.Directory))
	}
	return errors.Join(err, os.RemoveAll(r.cluster.GenesisPath), os.RemoveAll(filepath.Join(r.options.DataDirectory, node.AllocationFile)))
}
