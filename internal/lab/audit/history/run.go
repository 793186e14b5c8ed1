package history

import (
	"cmp"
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
	// LostSlots is the mean number of slots from a payment's first packet to its block.
	LostSlots float64 `json:"lost_slots"`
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
		group.Go(func() (err error) {
			curves[index], err = searchStrategies(ctx, scale, experiment, links)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return &Report{scale, links, slices.Concat(curves...)}, nil
}

// searchStrategies returns each adversary's curve under the strategy that is best for it.
func searchStrategies(ctx context.Context, scale Scale, experiment Experiment, links []LinkResult) (best []Curve, _ error) {
	strategies := experiment.Strategies
	if len(strategies) == 0 {
		strategies = []Threat{experiment.Threat}
	}
	for _, experiment.Threat = range strategies {
		sim, err := newSimulation(scale, experiment, links)
		if err != nil {
			return nil, err
		}
		curves, err := sim.runAttacks(ctx)
		if err != nil {
			return nil, err
		}
		if best == nil {
			best = curves
		}
		for index, curve := range curves {
			if posterior.CompareAttacks(curve.Points, best[index].Points) > 0 {
				best[index] = curve
			}
		}
	}
	return best, nil
}

func measureLinks(scale Scale) ([]LinkResult, error) {
	credentials, err := issueCredentials()
	if err != nil {
		return nil, err
	}
	profiles := slices.Compact(slices.Clone(phoneProfiles[:]))
	links := make([]LinkResult, int(lossCount)*len(profiles))
	var group errgroup.Group
	for index := range links {
		group.Go(func() (err error) {
			links[index], err = measureLink(profiles[index%len(profiles)], Loss(index/len(profiles)), scale.LinkFrames, scale.Seed*64+2*uint64(index), credentials)
			return err
		})
	}
	return links, group.Wait()
}

// simulation is the state of one experiment. The malicious mixes of a layer are its lowest-numbered ones.
type simulation struct {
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

	groupCount                  int
	owners                      []int // the phones of the attacked accounts
	isOwner                     []bool
	fixedMiddles                []int // by phone, under PathsFixedMiddle
	paymentCount, lostSlotCount int
	// packets and events are buffers of getFlows.
	packets []packet
	events  [][]uint64
	streams []stream // by phone, under the Poisson schedule
}

func newSimulation(scale Scale, experiment Experiment, links []LinkResult) (*simulation, error) {
	// An experiment draws the same numbers whichever others run with it.
	seed := sha256.Sum256(fmt.Append(nil, scale.Seed, experiment.Schedule, experiment.Condition, experiment.Threat))
	scale.Transactions = min(scale.Transactions, cmp.Or(experiment.MaxTransactions, scale.Transactions))
	// Each group has a phone, so that drawOwners finds one.
	scale.Phones = max(experiment.Condition.CountPhones(scale), scale.LayerSize*experiment.Condition.getLeafCount())
	sim := &simulation{
		groupCount: scale.LayerSize * experiment.Condition.getLeafCount(),
		Scale:      scale, Experiment: experiment, schedule: slottedModel{}, random: route.NewSeededSource(seed),
		genesis: &chain.Genesis{Time: timeOrigin, Parameters: chain.GetDefaultParameters(experiment.Schedule)},
		links:   slices.DeleteFunc(slices.Clone(links), func(link LinkResult) bool { return link.Loss != experiment.Condition.Loss }),
		isOwner: make([]bool, scale.Phones), packets: make([]packet, scale.Phones), events: make([][]uint64, scale.LayerSize),
	}
	sim.parameters = &sim.genesis.Parameters
	if delay := experiment.Condition.MeanHopDelay; delay != 0 {
		sim.parameters.HandoffOffset = meshTransit + time.Duration(sim.toHopDelays(sim.parameters.HandoffOffset-meshTransit)*float64(delay))
		sim.parameters.MeanHopDelay = delay
	}
	offset := sim.parameters.HandoffOffset
	if sim.handoffOffsets = []time.Duration{offset}; experiment.Condition.Streaming {
		sim.handoffOffsets = []time.Duration{offset * 16 / 49, offset * 4 / 7, offset}
	}
	if experiment.Schedule == chain.SchedulePoisson {
		sim.schedule, sim.streams = poissonModel{}, make([]stream, scale.Phones)
	}
	for phone := 0; experiment.Condition.Paths == PathsFixedMiddle && phone < scale.Phones; phone++ {
		sim.fixedMiddles = append(sim.fixedMiddles, sim.random.IntN(scale.LayerSize))
	}
	if experiment.Threat.LossLimit > 0 {
		sim.eviction = sim.estimateEviction()
	}
	sim.drawOwners()
	members := make([]chain.Member, scale.LayerSize*chain.LayerCount)
	for id := range members {
		name := fmt.Sprint("v", id)
		key := chain.Key(chain.ComputeHash("audit validator", []byte(name)))
		members[id] = chain.Member{Name: name, Address: name + ".test:1", Stake: 1, Layer: uint8(id%chain.LayerCount + 1), LinkKey: key, MixKey: key}
		copy(members[id].VoteKey[:], key[:])
	}
	roster, err := chain.NewRoster(0, members, chain.Protocol{Parameters: sim.parameters})
	if err != nil {
		return nil, fmt.Errorf("simulated roster: %w", err)
	}
	sim.view = chain.View{Roster: roster, Live: roster.Occupied()}
	return sim, nil
}

// drawOwners selects up to Accounts phones of the last leaf.
func (sim *simulation) drawOwners() {
	entryCount := sim.LayerSize
	if sim.Threat.MaliciousEntry || sim.IsOwnEntryDead {
		entryCount = 1
	}
	positions := sim.random.Perm(sim.Phones / sim.groupCount * entryCount)
	for _, position := range positions[:min(sim.Accounts, len(positions))] {
		phone := (position/entryCount+1)*sim.groupCount - sim.LayerSize + position%entryCount
		sim.owners, sim.isOwner[phone] = append(sim.owners, phone), true
	}
}

func (sim *simulation) runAttacks(ctx context.Context) ([]Curve, error) {
	checkpoints := posterior.ListCheckpoints(sim.Transactions)
	attacks := make([][]*attack, len(sim.owners)) // by account and adversary
	for account, owner := range sim.owners {
		for _, adversary := range sim.Adversaries {
			belief := posterior.New(sim.Phones, sim.groupCount)
			for group := 0; adversary.Entry && group < sim.groupCount; group += sim.LayerSize {
				// Only the accounts of its own phones are scored, so no other phone is a candidate.
				belief.ScaleGroup(group, 1/(excluded*excluded))
			}
			attacks[account] = append(attacks[account], &attack{Adversary: adversary, owner: owner, belief: belief})
		}
	}
	isUnfinished := func(accountAttacks []*attack) bool { return len(accountAttacks[0].scores) < len(checkpoints) }
	executedCounts := make([]int, len(sim.owners))
	for index := 0; slices.ContainsFunc(attacks, isUnfinished); index++ {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		e := sim.newEpisode(index)
		// All pay first, because their paths are part of the flows that each attack observes.
		payments := make([]*payment, len(sim.owners))
		for account, owner := range sim.owners {
			if isUnfinished(attacks[account]) && e.isOnline(owner) {
				payments[account] = e.pay(owner)
			}
		}
		for account, p := range payments {
			if p == nil {
				continue
			}
			sim.paymentCount++
			sim.lostSlotCount += p.countLostSlots()
			for _, c := range p.realPackets {
				executedCounts[account] += c.executedCount
			}
			if !slices.ContainsFunc(attacks[account], func(a *attack) bool { return !a.isSettled }) {
				executedCounts[account] = sim.Transactions
			}
			for _, a := range attacks[account] {
				if !a.isSettled {
					e.observePayment(a, p)
				}
				sim.recordScores(a, checkpoints, executedCounts[account])
			}
		}
	}
	return sim.buildCurves(attacks, checkpoints), nil
}

// recordScores scores a at each checkpoint that executedCount has reached.
func (sim *simulation) recordScores(a *attack, checkpoints []int, executedCount int) {
	for len(a.scores) < len(checkpoints) && checkpoints[len(a.scores)] <= executedCount {
		if a.isSettled {
			a.scores = append(a.scores, a.scores[len(a.scores)-1])
			continue
		}
		sim.observeFrameCounts(a)
		score := a.belief.Evaluate(a.owner)
		a.scores, a.isSettled = append(a.scores, score), score.SetSize < settledSetSize
	}
}

func (sim *simulation) buildCurves(attacks [][]*attack, checkpoints []int) (curves []Curve) {
	for index, adversary := range sim.Adversaries {
		curve := Curve{Schedule: sim.parameters.Schedule, Condition: sim.Condition, Threat: sim.Threat, Adversary: adversary}
		curve.LostSlots = float64(sim.lostSlotCount) / float64(sim.paymentCount)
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

func (sim *simulation) drawEvent(probability float64) bool {
	return probability > 0 && sim.random.Float64() < probability
}

// drawPhones yields each phone with the given probability, which is below 1.
func (sim *simulation) drawPhones(probability float64) iter.Seq[int] {
	return func(yield func(int) bool) {
		for phone := -1; probability > 0; {
			phone += 1 + int(sim.random.ExpFloat64()/-math.Log1p(-probability))
			if phone >= sim.Phones || !yield(phone) {
				return
			}
		}
	}
}

func (sim *simulation) countMixes(share float64) int {
	return int(math.Ceil(share*float64(sim.LayerSize) - 1e-9))
}

func (sim *simulation) getSlotStart(slot int) time.Duration {
	return time.Duration(slot) * sim.parameters.BlockInterval
}

// toHopDelays returns duration in units of the mean hop delay.
func (sim *simulation) toHopDelays(duration time.Duration) float64 {
	return float64(duration) / float64(sim.parameters.MeanHopDelay)
}
