package host

import (
	"context"
	"time"

	"github.com/bilvana/mixledger/internal/lab/bench/record"
	"github.com/bilvana/mixledger/internal/lab/bench/workload"
	"github.com/bilvana/mixledger/internal/lab/devnet"
	"github.com/bilvana/mixledger/internal/lab/netem"
)

// collectActivity reads the samples of the validators that still run. It requires their last status.
func (r *run) collectActivity() {
	links := workload.DrawValidatorLinks(r.plan.Scenario)
	activities := make([]record.Activity, len(r.targets))
	err := devnet.RunParallel(len(r.targets), func(i int) error {
		t := r.targets[i]
		activities[i].Validator = t.Index
		status, reachable := t.monitor.getStatus()
		if !reachable {
			return nil
		}
		samples, err := t.FetchActivity(context.Background())
		profile, _ := netem.LookupProfile(links[t.Index]) // The scenario is validated.
		loadStart := r.cluster.Genesis.Time.Add(r.loadStart.Sub(r.genesisTime) - status.ClockOffset)
		for _, sample := range samples {
			activities[i].Samples = append(activities[i].Samples, record.ActivitySample{
				TimeMs: toMilliseconds(time.UnixMicro(sample.UnixMicroseconds).Sub(loadStart)),
				CPUMs:  toMilliseconds(sample.CPUTime), IdleMs: toMilliseconds(sample.IdleTime), SyncMs: toMilliseconds(sample.SyncTime),
				SendingMs: float64(sample.SentBytes) * 8 * 1000 / float64(profile.UpBitsPerSecond),
			})
		}
		return err
	})
	if err != nil {
		r.reportWarning("activity: %v", err)
	}
	r.result.Activities = activities
}

func toMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1000 }
