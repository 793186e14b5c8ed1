package mix

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
)

var modelValidatorCount = flag.Int("model-validators", 24, "the roster size of the tests that use hopModel")

// hopModel runs the production plans, scores and cut links with seeded draws, and without onions and signatures.
type hopModel struct {
	t       *testing.T
	state   ChainState
	probers []*prober
	random  *route.Source
	slot    uint64
	// getLoss returns the probability that a packet is lost between adjacent mixes, and the outcome for the sender.
	getLoss func(from, to chain.ValidatorID) (float64, probeOutcome)
	// maxProbeCount is the most probes that one mix has sent in a slot.
	maxProbeCount int
}

func newHopModel(t *testing.T, network *chaintest.Network, seed byte) *hopModel {
	m := &hopModel{t: t, random: route.NewSeededSource([32]byte{seed}), slot: 1000}
	m.state.Directory, m.getLoss = network.Directory, dropAt(0)
	limits := computeQuotas(network.Directory, 20e6)
	for id := range network.Directory.Live.All() {
		if shared := (&core{random: m.random, limits: limits, layer: int(id%3) + 1}); shared.layer != chain.LayerExit {
			shared.state = &ChainState{Self: id}
			m.probers = append(m.probers, &prober{core: shared, hops: hopMonitor{core: shared}})
		}
	}
	m.runSlots(1)
	return m
}

// dropAt makes each of droppers discard share of the packets that it receives.
func dropAt(share float64, droppers ...chain.ValidatorID) func(_, to chain.ValidatorID) (float64, probeOutcome) {
	return func(_, to chain.ValidatorID) (float64, probeOutcome) {
		if slices.Contains(droppers, to) {
			return share, probeOmitted
		}
		return 0, probeAnswered
	}
}

func (m *hopModel) drawOutcome(p *probe) probeOutcome {
	if share, outcome := m.getLoss(p.path[0], p.path[1]); !p.isFromMiddle() && m.random.Float64() < share {
		return outcome
	}
	switch share, outcome := m.getLoss(p.path[1], p.path[2]); {
	case m.random.Float64() >= share:
		return probeAnswered
	case p.isFromMiddle():
		return outcome
	}
	return probeSpoiled
}

// runSlots plans each slot's probes before its block, which holds the reports of the slot before.
func (m *hopModel) runSlots(count int) {
	for range count {
		m.slot++
		previous, next := m.state.Directory, *m.state.Directory
		next.LossyHops = make([]chain.Bitmap, len(next.Roster.Members))
		for _, r := range m.probers {
			r.state.Directory = previous
			r.pending = r.planProbes(next.Live, next.Live, m.slot)
			m.maxProbeCount = max(m.maxProbeCount, len(r.pending))
			next.LossyHops[r.state.Self] = r.hops.lossyHops
		}
		next.CutLinks, next.CutDebt = next.DeriveCutLinks(previous)
		m.state.Directory = &next
		for _, r := range m.probers {
			r.state.Directory, r.currentSlot, r.slots = m.state.Directory, m.slot, map[uint64]*slotState{m.slot: {}}
			for _, p := range r.pending {
				p.label.Slot, p.outcome = uint32(m.slot), m.drawOutcome(p)
			}
			r.hops.evaluateProbes(r.pending, next.Live)
		}
	}
}

// measureLoss returns the share of the phones' packets that the next slot loses, and the number of cut links between mixes
// outside faulty.
func (m *hopModel) measureLoss(faulty ...chain.ValidatorID) (lostShare float64, honestCutCount int) {
	view := m.state.Directory.GetView()
	entries, exits := view.Roster.Layer(chain.LayerEntry), view.Roster.Layer(chain.LayerExit)
	var pathCounts, deliveredCounts [chain.MaxValidators]float64
	for _, middle := range view.Roster.Layer(chain.LayerMiddle) {
		cut := view.CutLinks.ListCutPeers(middle)
		for _, exit := range exits {
			if share, _ := m.getLoss(middle, exit); !cut.Has(exit) {
				pathCounts[middle], deliveredCounts[middle] = pathCounts[middle]+1, deliveredCounts[middle]+1-share
			}
		}
		if !slices.Contains(faulty, middle) {
			honestCutCount += cut.Subtract(view.Roster.GetLayerSet(chain.LayerMiddle)).Subtract(chaintest.NewBitmap(faulty...)).Count()
		}
	}
	for _, entry := range entries {
		var pathCount, deliveredCount float64
		for middle := range view.ListLinkedMiddles(entry).All() {
			share, _ := m.getLoss(entry, middle)
			pathCount, deliveredCount = pathCount+pathCounts[middle], deliveredCount+deliveredCounts[middle]*(1-share)
		}
		lostShare += (1 - deliveredCount/pathCount) / float64(len(entries))
	}
	return lostShare, honestCutCount
}

func listEveryNth(ids []chain.ValidatorID, step int) (selected []chain.ValidatorID) {
	for index := step - 1; index < len(ids); index += step {
		selected = append(selected, ids[index])
	}
	return selected
}

func newModelNetwork(t *testing.T, validatorCount int) (network *chaintest.Network, middles, exits []chain.ValidatorID) {
	network = chaintest.NewNetwork(t, validatorCount, chain.GetDefaultParameters(""))
	return network, network.Directory.Roster.Layer(chain.LayerMiddle), network.Directory.Roster.Layer(chain.LayerExit)
}

// expectDetection fails unless droppers lose under 1% of the packets from settledSlot on, and cost no other mix a link.
func (m *hopModel) expectDetection(share float64, droppers []chain.ValidatorID, settledSlot int) {
	m.getLoss = dropAt(share, droppers...)
	var percents []string
	for slot := 1; slot <= settledSlot+3; slot++ {
		lostShare, honestCutCount := m.measureLoss(droppers...)
		if slot >= settledSlot && lostShare > 0.01 || honestCutCount > 0 {
			m.t.Errorf("slot %d loses %.4f of the packets with %d honest links cut, expected at most 0.01 and 0", slot, lostShare, honestCutCount)
		}
		percents = append(percents, fmt.Sprintf("%.2f", 100*lostShare))
		m.runSlots(1)
	}
	m.t.Logf("percent lost in each slot: %v; up to %d probes", percents, m.maxProbeCount)
}

func TestDroppersLoseTheirLinksAndRegainThem(t *testing.T) {
	network, middles, exits := newModelNetwork(t, *modelValidatorCount)
	for name, droppers := range map[string][]chain.ValidatorID{
		"middle": middles[:1], "exit": exits[:1], "quarter": slices.Concat(listEveryNth(middles, 4), listEveryNth(exits, 4)),
	} {
		for share, settledSlot := range map[float64]int{0.2: 12, 0.5: 8, 1: 7} {
			t.Run(fmt.Sprint(name, "/", share), func(t *testing.T) {
				m := newHopModel(t, network, 1)
				m.expectDetection(share, droppers, settledSlot)
				m.getLoss = dropAt(0)
				if m.runSlots(lossWindowLength + firstHoldSlots); m.state.Directory.CutLinks != "" {
					t.Error("links are still cut after the droppers have recovered")
				}
			})
		}
	}
}

func TestQuarterOfEightyMiddlesAndExitsLoseTheirLinks(t *testing.T) {
	network, middles, exits := newModelNetwork(t, 240)
	m := newHopModel(t, network, 1)
	m.expectDetection(1, slices.Concat(listEveryNth(middles, 4), listEveryNth(exits, 4)), 7)
	if limit := (1 + followUpFactor) * len(exits); m.maxProbeCount > limit {
		t.Errorf("a mix has sent %d probes in a slot, expected at most %d", m.maxProbeCount, limit)
	}
}

// The dropper delivers on its cut links, which carry only probes, and drops everything on the others.
func TestDropperThatAnswersOnCutLinksIsCutForLongerEachTime(t *testing.T) {
	const slotCount = 500
	network, middles, exits := newModelNetwork(t, 12)
	for _, dropper := range []chain.ValidatorID{middles[0], exits[0]} {
		m := newHopModel(t, network, 1)
		m.getLoss = func(from, to chain.ValidatorID) (float64, probeOutcome) {
			if to != dropper || new(m.state.Directory.CutLinks.ListCutPeers(to)).Has(from) {
				return 0, probeAnswered
			}
			return 1, probeSpoiled
		}
		lossySlotCount := 0
		for range slotCount {
			if lostShare, _ := m.measureLoss(); lostShare > 0 {
				lossySlotCount++
			}
			m.runSlots(1)
		}
		if t.Logf("validator %d drops in %d of %d slots", dropper, lossySlotCount, slotCount); lossySlotCount > slotCount/20 {
			t.Errorf("expected at most %d", slotCount/20)
		}
	}
}

// One bundle in a thousand is late.
func TestOrdinaryLossCutsAlmostNoLink(t *testing.T) {
	network, _, _ := newModelNetwork(t, *modelValidatorCount)
	m, cutSlotCount := newHopModel(t, network, 1), 0
	m.getLoss = func(_, _ chain.ValidatorID) (float64, probeOutcome) { return 0.001, probeLate }
	for range 200 {
		if m.runSlots(1); m.state.Directory.CutLinks != "" {
			cutSlotCount++
		}
	}
	if t.Logf("%d of 200 slots have a cut link", cutSlotCount); cutSlotCount > 20 {
		t.Error("expected at most 20")
	}
}

// Faulty exits spoil some replies of one middle, so that each stays below the middle's score and the entries blame it.
func TestExitsThatShareTheirLossesCannotRemoveAMiddle(t *testing.T) {
	network, middles, exits := newModelNetwork(t, *modelValidatorCount)
	for name, faulty := range map[string][]chain.ValidatorID{"third": exits[:len(exits)/3], "half": exits[:len(exits)/2], "two_thirds": exits[:2*len(exits)/3]} {
		for _, share := range []float64{0, 0.02, 0.05, 0.1, 0.3} { // With 0 they take turns, and lose a whole slot each.
			m, maxCount, totalCount := newHopModel(t, network, 1), 0, 0
			m.getLoss = func(from, to chain.ValidatorID) (float64, probeOutcome) {
				switch index := slices.Index(faulty, to); {
				case from != middles[0] || index < 0:
					return 0, probeAnswered
				case share == 0 && int(m.slot)%lossWindowLength == index%lossWindowLength:
					return 1, probeSpoiled
				}
				return share, probeSpoiled
			}
			for range 100 {
				m.runSlots(1)
				_, count := m.measureLoss(faulty...)
				maxCount, totalCount = max(maxCount, count), totalCount+count
			}
			t.Logf("%s, share %v: the middle loses its links to %.2f entries on average, and to at most %d", name, share, float64(totalCount)/100, maxCount)
			if limit := map[string]int{"third": 0, "half": len(middles) / 4, "two_thirds": len(middles) * 3 / 4}[name]; maxCount > limit {
				t.Errorf("%s, share %v: expected at most %d", name, share, limit)
			}
		}
	}
}
