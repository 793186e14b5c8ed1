package mix

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
)

// An entry or a middle tests its link to each mix of the next layer with its own probes, and reports the lossy ones to the
// chain, which cuts them (chain.CutLinks).
//
// Invariant: a middle reports an exit sooner than an entry reports a middle for the same losses, and an entry disregards
// losses on the links that a middle reports. So a faulty exit costs the links to that exit, and no others. See
// journal/cut-links.md.
const (
	// Each slot of the last lossWindowLength in which a link lost probes adds one weight to its score.
	lossWindowLength, lossyScore = 8, 12
	// Only the next hop can cause a direct loss. A distant or stalled exit can be late without a fault. An indirect loss is
	// one at an entry that an exit can cause.
	directLossWeight, lateExitWeight, indirectLossWeight = 6, 4, 3
	// An entry reports a middle only for losses through one in witnessDivisor exits, and through minWitnessCount or all.
	// Exits that take turns stay below lossyScore, so a middle that has lost probes to that many, in spreadSlotCount slots,
	// reports them all.
	witnessDivisor, minWitnessCount, spreadSlotCount = 16, 3, lossyScore/indirectLossWeight - 1
	// Losses do not count if this mix has used floodPercent of its quota at the next hop. Others can cause that.
	floodPercent = 75

	// screeningCount links get a probe in each slot, the least recently tested first.
	screeningCount = 16
	// A link that has lost a probe, or whose next hop any mix reports, gets followUpCount more, and half of that once it
	// is reported. All of them together get at most followUpFactor for each link.
	followUpCount, followUpFactor = 8, 2

	// A dropper can answer the probes on a cut link, which carries nothing else. So each report that lasts minReportSlots makes
	// the next one outlast its losses for longer, up to maxHoldSlots. After resetSlots without a report that starts again.
	minReportSlots, firstHoldSlots, holdGrowth, maxHoldSlots, resetSlots = 4, 8, 4, 360, 720
)

type probeLoss struct {
	slot   uint64
	exit   chain.ValidatorID
	weight int
}

// hopRecord is the evidence on the link to one next hop. It outlasts an exclusion, which a mix can cause itself.
type hopRecord struct {
	linkKey      chain.Key
	losses       []probeLoss
	screenedSlot uint64
	// isWatched means that losses count against the link.
	isWatched bool
	// The last report began in reportSlot, and the score was last lossyScore in lossySlot.
	reportSlot, lossySlot, holdSlots uint64
}

// hopMonitor decides which next hops lose payload packets or their replies.
type hopMonitor struct {
	*core
	records      chain.ValidatorTable[hopRecord]
	lossyHops    chain.Bitmap
	hasEvaluated bool
	// liveSuspects and height are those of the last evaluation.
	liveSuspects chain.Bitmap
	height       uint64
}

// evaluateProbes adds the finished probes to the evidence, and returns the lossy next hops.
func (h *hopMonitor) evaluateProbes(finished []*probe, usable chain.Bitmap) chain.Bitmap {
	roster, self := h.getRoster(), h.state.Self
	hops := roster.SelectNextHops(self, roster.Occupied())
	// The reports of the previous process last until this one has evidence of its own.
	previous, isRestoring := h.lossyHops, !h.hasEvaluated
	if isRestoring {
		previous = h.state.Directory.GetLossyHops(self)
	}
	for id := range hops.All() {
		if record := h.records.Get(id); record.linkKey != roster.Members[id].LinkKey {
			*record = hopRecord{linkKey: roster.Members[id].LinkKey}
			if isRestoring && previous.Has(id) {
				record.reportSlot, record.lossySlot, record.holdSlots = h.currentSlot, h.currentSlot, firstHoldSlots
			}
		}
	}
	// If every probe is lost, the cause is this validator or the whole network.
	if slices.ContainsFunc(finished, (*probe).isAnswered) {
		for _, p := range finished {
			// The failure of another hop explains a loss. That of the next hop does not, since it can claim one at any time.
			if hop := p.getNextHop(); !p.isAnswered() && hops.Has(hop) && p.isWithin(usable.Union(hops)) && !h.isFlooded(p) {
				record := h.records.Get(hop)
				record.losses = append(record.losses, probeLoss{uint64(p.label.Slot), p.path[2], p.getLossWeight()})
			}
		}
	}
	var lossyHops chain.Bitmap
	failed := h.updateUnlinked().Union(h.selectLossy(hops, usable))
	for id := range hops.All() {
		if h.records.Get(id).updateReport(h.currentSlot, failed.Has(id), previous.Has(id)) {
			lossyHops.Set(id)
		}
	}
	h.statistics.ReportedLinks += uint64(lossyHops.Subtract(previous).Count())
	h.lossyHops, h.hasEvaluated = lossyHops, true
	return lossyHops
}

// updateUnlinked returns the members that this validator has suspected for a slot, and that the block since has left
// live. No batch waits for them.
func (h *hopMonitor) updateUnlinked() (unlinked chain.Bitmap) {
	suspects, height := h.suspects.Intersect(h.state.Directory.Live), h.state.Proof.Header.Height
	if height > h.height {
		unlinked = suspects.Intersect(h.liveSuspects)
	}
	h.liveSuspects, h.height = suspects, height
	return unlinked
}

func (p *probe) isFromMiddle() bool { return p.path[0] == p.path[1] }

func (p *probe) getNextHop() chain.ValidatorID {
	if p.isFromMiddle() {
		return p.path[2]
	}
	return p.path[1]
}

func (p *probe) getLossWeight() int {
	switch {
	case p.outcome == probeOmitted || p.outcome == probeSpoiled && p.isFromMiddle():
		return directLossWeight
	case p.isFromMiddle():
		return lateExitWeight
	}
	return indirectLossWeight
}

func (h *hopMonitor) isFlooded(p *probe) bool {
	state := h.slots[uint64(p.label.Slot)]
	return state == nil || 100**state.sentCounts.Get(p.getNextHop()) >= floodPercent*h.limits.byPeer[h.state.Self]
}

// selectLossy removes the expired losses, and returns the members of hops whose links the others show to be lossy.
func (h *hopMonitor) selectLossy(hops, usable chain.Bitmap) (lossy chain.Bitmap) {
	exits := h.getRoster().GetLayerSet(chain.LayerExit).Intersect(usable)
	witnessCount := max(minWitnessCount, exits.Count()/witnessDivisor)
	var all lossSummary
	for hop := range hops.All() {
		record, reportedExits := h.records.Get(hop), h.state.Directory.GetLossyHops(hop)
		// A slot beyond the current one follows a backward step of network time.
		record.losses = slices.DeleteFunc(record.losses, func(loss probeLoss) bool {
			return loss.slot+lossWindowLength <= h.currentSlot || loss.slot > h.currentSlot
		})
		var own lossSummary
		for _, loss := range record.losses {
			if !reportedExits.Has(loss.exit) {
				own.addLoss(loss)
				all.addLoss(loss)
			}
		}
		score, _ := own.computeScore()
		record.isWatched = score > 0
		if score >= lossyScore && (h.layer == chain.LayerMiddle || own.exits.Count() >= min(witnessCount, exits.Subtract(reportedExits).Count())) {
			lossy.Set(hop)
		}
	}
	if _, slotCount := all.computeScore(); h.layer == chain.LayerMiddle && slotCount >= spreadSlotCount && all.exits.Count() >= witnessCount {
		return all.exits
	}
	return lossy
}

// lossSummary holds the exits of some losses within the window, and the greatest weight of each slot.
type lossSummary struct {
	exits   chain.Bitmap
	weights [lossWindowLength]int
}

func (s *lossSummary) addLoss(loss probeLoss) {
	weight := &s.weights[loss.slot%lossWindowLength]
	*weight = max(*weight, loss.weight)
	s.exits.Set(loss.exit)
}

func (s *lossSummary) computeScore() (score, slotCount int) {
	for _, weight := range s.weights {
		score, slotCount = score+weight, slotCount+min(weight, 1)
	}
	return score, slotCount
}

// updateReport reports whether the link is reported in slot.
func (r *hopRecord) updateReport(slot uint64, isLossy, wasReported bool) bool {
	if !wasReported && slot > r.lossySlot+resetSlots {
		r.holdSlots = 0
	}
	if isLossy {
		if r.lossySlot = slot; !wasReported {
			r.reportSlot = slot
		}
		return true
	}
	if !wasReported || slot <= r.lossySlot+r.holdSlots {
		return wasReported
	}
	if r.lossySlot+1 >= r.reportSlot+minReportSlots {
		r.holdSlots = min(max(r.holdSlots*holdGrowth, firstHoldSlots), maxHoldSlots)
	}
	return false
}

// planTargets returns one of the shuffled hops for each probe of slot. Those of one hop are adjacent, so that an entry
// gives them different exits.
func (h *hopMonitor) planTargets(hops []chain.ValidatorID, slot uint64) (targets []chain.ValidatorID) {
	reporterCounts := h.state.Directory.CountHopReporters()
	isWatched := func(id chain.ValidatorID) bool { return h.records.Get(id).isWatched || *reporterCounts.Get(id) > 0 }
	watchedCount := len(hops) - len(slices.DeleteFunc(slices.Clone(hops), isWatched))
	extraCount := min(followUpCount, followUpFactor*max(len(hops), screeningCount)/max(watchedCount, 1))
	slices.SortStableFunc(hops, func(a, b chain.ValidatorID) int {
		return cmp.Compare(h.records.Get(a).screenedSlot, h.records.Get(b).screenedSlot)
	})
	// After a loss a middle tests all exits, so that it knows of further droppers before the entries blame it for them.
	screensAll := h.layer == chain.LayerMiddle && slices.ContainsFunc(hops, func(id chain.ValidatorID) bool {
		return h.records.Get(id).isWatched && !h.lossyHops.Has(id)
	})
	for index, id := range hops {
		count := 0
		if index < screeningCount || screensAll {
			count, h.records.Get(id).screenedSlot = 1, slot
		}
		if h.lossyHops.Has(id) {
			count += extraCount / 2
		} else if isWatched(id) {
			count += extraCount
		}
		targets = append(targets, slices.Repeat([]chain.ValidatorID{id}, count)...)
	}
	return targets
}

func listShuffled(members chain.Bitmap, random *rand.Rand) []chain.ValidatorID {
	ids := slices.Collect(members.All())
	random.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	return ids
}
