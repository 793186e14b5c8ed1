package history

import (
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/audit/posterior"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
)

// settledSetSize is the anonymity set below which an attack stops.
const settledSetSize = 1.001

// Curve is one adversary's result in one experiment.
type Curve struct {
	Schedule  chain.Schedule    `json:"schedule"`
	Condition Condition         `json:"condition"`
	Threat    Threat            `json:"threat"`
	Adversary Adversary         `json:"adversary"`
	Points    []posterior.Point `json:"points"`
}

// Report is the result of Run.
type Report struct {
	Scale  Scale        `json:"scale"`
	Links  []LinkResult `json:"links"`
	Curves []Curve      `json:"curves"`
}

// Run performs the experiments on workerCount goroutines. The result does not depend on workerCount. It can
// differ in the last digits between runs, since the phone link times its handshake on the real clock.
func Run(ctx context.Context, scale Scale, experiments []Experiment, workerCount int) (*Report, error) {
	if err := scale.Validate(); err != nil {
		return nil, err
	}
	links, err := measureLinks(scale)
	if err != nil {
		return nil, err
	}
	curves := make([][]Curve, len(experiments))
	var group errgroup.Group
	group.SetLimit(max(workerCount, 1))
	for index, experiment := range experiments {
		group.Go(func() error {
			w, err := newWorld(scale, experiment, links)
			if err == nil {
				curves[index], err = w.runAttacks(ctx)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return &Report{scale, links, slices.Concat(curves...)}, nil
}

func measureLinks(scale Scale) ([]LinkResult, error) {
	credentials, err := issueCredentials()
	if err != nil {
		return nil, err
	}
	profiles := slices.Compact(slices.Clone(phoneProfiles[:]))
	links := make([]LinkResult, 2*len(profiles))
	var group errgroup.Group
	for index := range links {
		group.Go(func() (err error) {
			links[index], err = measureLink(profiles[index%len(profiles)], index >= len(profiles), scale.LinkFrames, scale.Seed*64+2*uint64(index), credentials)
			return err
		})
	}
	return links, group.Wait()
}

// world is the state of one experiment. Phone i uses entry i mod LayerSize, and the malicious mixes of a layer are its
// lowest-numbered ones.
type world struct {
	Scale
	Experiment
	genesis        *chain.Genesis
	parameters     *chain.Parameters
	handoffOffsets []time.Duration
	view           chain.View
	schedule       scheduleModel
	links          []LinkResult
	random         *route.Source
	eviction       *eviction

	owners  []int // the phones of the attacked accounts
	isOwner []bool
	// packets and events are buffers of getFlows.
	packets []packet
	events  [][]uint64
	streams []stream // by phone, under the Poisson schedule
}

func newWorld(scale Scale, experiment Experiment, links []LinkResult) (*world, error) {
	// An experiment draws the same numbers whichever others run with it.
	seed := sha256.Sum256(fmt.Append(nil, scale.Seed, experiment.Schedule, experiment.Condition, experiment.Threat))
	w := &world{
		Scale: scale, Experiment: experiment, schedule: slottedModel{}, random: route.NewSeededSource(seed),
		genesis: &chain.Genesis{Time: timeOrigin, Parameters: chain.GetDefaultParameters(experiment.Schedule)},
		links:   slices.DeleteFunc(slices.Clone(links), func(link LinkResult) bool { return link.DoubleLoss != experiment.Condition.DoubleLoss }),
		isOwner: make([]bool, scale.Phones), packets: make([]packet, scale.Phones), events: make([][]uint64, scale.LayerSize),
	}
	w.parameters = &w.genesis.Parameters
	offset := w.parameters.HandoffOffset
	if w.handoffOffsets = []time.Duration{offset}; experiment.Condition.Streaming {
		w.handoffOffsets = []time.Duration{offset * 16 / 49, offset * 4 / 7, offset}
	}
	if experiment.Schedule == chain.SchedulePoisson {
		w.schedule, w.streams = poissonModel{}, make([]stream, scale.Phones)
	}
	if experiment.Threat.ReplyDropShare > 0 {
		w.eviction = w.estimateEviction()
	}
	stride := 1
	if experiment.Threat.MaliciousEntry {
		stride = scale.LayerSize
	}
	for _, position := range w.random.Perm(scale.Phones / stride)[:scale.Accounts] {
		w.owners, w.isOwner[position*stride] = append(w.owners, position*stride), true
	}
	members := make([]chain.Member, scale.LayerSize*chain.LayerCount)
	for id := range members {
		name := fmt.Sprint("v", id)
		key := chain.Key(chain.ComputeHash("audit validator", []byte(name)))
		members[id] = chain.Member{Name: name, Address: name + ".test:1", Stake: 1, Layer: uint8(id%chain.LayerCount + 1), LinkKey: key, MixKey: key}
		copy(members[id].VoteKey[:], key[:])
	}
	roster, err := chain.NewRoster(0, members, chain.Protocol{})
	if err != nil {
		return nil, fmt.Errorf("simulated roster: %w", err)
	}
	w.view = chain.View{Roster: roster, Live: roster.Occupied()}
	return w, nil
}

func (w *world) runAttacks(ctx context.Context) ([]Curve, error) {
	checkpoints := posterior.ListCheckpoints(w.Transactions)
	attacks := make([][]*attack, len(w.owners)) // by account and adversary
	for account, owner := range w.owners {
		for _, adversary := range w.Adversaries {
			attacks[account] = append(attacks[account], &attack{Adversary: adversary, owner: owner, belief: posterior.New(w.Phones, w.LayerSize)})
		}
	}
	isUnfinished := func(accountAttacks []*attack) bool { return len(accountAttacks[0].scores) < len(checkpoints) }
	executedCounts := make([]int, len(w.owners))
	for index := 0; slices.ContainsFunc(attacks, isUnfinished); index++ {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		e := w.newEpisode(index)
		for account, owner := range w.owners {
			if !isUnfinished(attacks[account]) || !e.isOnline(owner) {
				continue
			}
			p := e.pay(owner)
			for _, c := range p.carriers {
				executedCounts[account] += c.executedCount
			}
			if !slices.ContainsFunc(attacks[account], func(a *attack) bool { return !a.isSettled }) {
				executedCounts[account] = w.Transactions
			}
			for _, a := range attacks[account] {
				if !a.isSettled {
					e.observePayment(a, p)
				}
				w.recordScores(a, checkpoints, executedCounts[account])
			}
		}
	}
	return w.buildCurves(attacks, checkpoints), nil
}

// recordScores scores a at each checkpoint that executedCount has reached.
func (w *world) recordScores(a *attack, checkpoints []int, executedCount int) {
	for len(a.scores) < len(checkpoints) && checkpoints[len(a.scores)] <= executedCount {
		if a.isSettled {
			a.scores = append(a.scores, a.scores[len(a.scores)-1])
			continue
		}
		w.observeFrameCounts(a)
		score := a.belief.Evaluate(a.owner)
		a.scores, a.isSettled = append(a.scores, score), score.SetSize < settledSetSize
	}
}

func (w *world) buildCurves(attacks [][]*attack, checkpoints []int) (curves []Curve) {
	for index, adversary := range w.Adversaries {
		curve := Curve{Schedule: w.parameters.Schedule, Condition: w.Condition, Threat: w.Threat, Adversary: adversary}
		for position, checkpoint := range checkpoints {
			var scores []posterior.Score
			for _, accountAttacks := range attacks {
				scores = append(scores, accountAttacks[index].scores[position])
			}
			curve.Points = append(curve.Points, posterior.Summarize(checkpoint, scores))
		}
		curves = append(curves, curve)
	}
	return curves
}

func (w *world) drawEvent(probability float64) bool {
	return probability > 0 && w.random.Float64() < probability
}

// drawPhones yields each phone with the given probability, which is below 1.
func (w *world) drawPhones(probability float64) iter.Seq[int] {
	return func(yield func(int) bool) {
		for phone := -1; probability > 0; {
			phone += 1 + int(w.random.ExpFloat64()/-math.Log1p(-probability))
			if phone >= w.Phones || !yield(phone) {
				return
			}
		}
	}
}

func (w *world) countMixes(share float64) int {
	return int(math.Ceil(share*float64(w.LayerSize) - 1e-9))
}

func (w *world) getSlotStart(slot int) time.Duration {
	return time.Duration(slot) * w.parameters.BlockInterval
}

// toHopDelays returns duration in units of the mean hop delay.
func (w *world) toHopDelays(duration time.Duration) float64 {
	return float64(duration) / float64(w.parameters.MeanHopDelay)
}
