package chain

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
)

// A lost packet does not show which end of a link lost it, so neither end is excluded. The upstream end reports the link,
// and phones route around it. A mix that drops packets thus loses its links, and a false report cuts only a link of its
// signer. See journal/cut-links.md.

const (
	// maxCutGroups and maxHeaderBitmapBytes keep a BlockProof within the frame of a handshake. The bytes include those of
	// the live set and of the certificate's signers.
	maxCutGroups, maxHeaderBitmapBytes = 12, 320
	// An entry can cut its links to one in entryAllowanceDivisor middles, and to those that most entries report.
	entryAllowanceDivisor = 8
	// A change of the cut links costs every phone a full header. So each adds cutChangeBlocks to Directory.CutDebt, each block
	// subtracts one, and none is made above maxCutDebt. That allows a burst of 12 changes, and then one in 4 blocks.
	cutChangeBlocks, maxCutDebt = 4, 33
)

// HopReport is the set of next hops to which Signers lose packets. It is in Actions.HopReports, and has the encoding of a
// LivenessReport.
type HopReport = LivenessReport

// BuildHopReportSignBytes returns the message of a HopReport, for one proposal.
func BuildHopReportSignBytes(chainID Hash, height uint64, round uint32, hops Bitmap) []byte {
	content := binary.BigEndian.AppendUint32(binary.AppendUvarint(nil, height), round)
	return BuildSignBytes(chainID, "hop report", hops.Append(content))
}

// CutLinks holds the links that phones do not use, as concatenated bitmaps. Each bitmap is a group of members of two adjacent
// layers, and cuts all links between them. It is a string so that a Header is comparable.
type CutLinks string

// All yields the groups.
func (c CutLinks) All() iter.Seq[Bitmap] {
	return func(yield func(Bitmap) bool) {
		for reader := wire.NewReader([]byte(c)); reader.Len() > 0; {
			if group := ReadBitmap(reader); reader.Err() != nil || !yield(group) {
				return
			}
		}
	}
}

// ListCutPeers returns a set that holds a member of a layer next to that of id if their link is cut.
func (c CutLinks) ListCutPeers(id ValidatorID) (peers Bitmap) {
	for group := range c.All() {
		if group.Has(id) {
			peers = peers.Union(group)
		}
	}
	return peers
}

// listMembers returns the union of the groups.
func (c CutLinks) listMembers() (members Bitmap) {
	for group := range c.All() {
		members = members.Union(group)
	}
	return members
}

// appendWithSection appends live, after section unless that is empty. The section follows the bytes 1, 0, which are no
// Bitmap, so an encoding without it is that of formats 1 to 4.
func appendWithSection(buffer []byte, live Bitmap, section []byte) []byte {
	if len(section) > 0 {
		buffer = wire.AppendSized(append(buffer, 1, 0), section)
	}
	return live.Append(buffer)
}

// readWithSection reads what appendWithSection appends, with a section of at most maxSize bytes.
func readWithSection(reader *wire.Reader, maxSize int) (live Bitmap, section []byte) {
	field := reader.Sized(len(live))
	if !slices.Equal(field, []byte{0}) {
		return parseBitmap(reader, field), nil
	}
	if section = slices.Clone(reader.Sized(maxSize)); len(section) == 0 {
		reader.Fail("the section before the live set is empty")
	}
	return ReadBitmap(reader), section
}

// GetLossyHops returns the next hops in the latest HopReport of member id.
func (d *Directory) GetLossyHops(id ValidatorID) Bitmap {
	if int(id) >= len(d.LossyHops) {
		return Bitmap{}
	}
	return d.LossyHops[id]
}

// SelectNextHops returns the members of set in the layer after that of member id.
func (r *Roster) SelectNextHops(id ValidatorID, set Bitmap) Bitmap {
	if !r.Has(id) || r.Members[id].Layer == LayerExit {
		return Bitmap{}
	}
	return set.Intersect(r.GetLayerSet(int(r.Members[id].Layer) + 1))
}

// applyHopReports verifies reports, and returns LossyHops after them.
func (d *Directory) applyHopReports(scheme Scheme, chainID Hash, height uint64, round uint32, reports []HopReport) ([]Bitmap, error) {
	if len(reports) == 0 {
		return d.LossyHops, nil
	}
	if d.Roster.Format < Format5 {
		return nil, fmt.Errorf("a block of format %d holds a hop report", d.Roster.Format)
	}
	lossyHops := make([]Bitmap, len(d.Roster.Members))
	copy(lossyHops, d.LossyHops)
	var reporters Bitmap
	for _, report := range reports {
		message := BuildHopReportSignBytes(chainID, height, round, report.Suspects)
		if reporters.Intersect(report.Signers) != (Bitmap{}) || !d.Roster.VerifyAggregate(scheme, report.Signers, message, report.Signature) {
			return nil, errors.New("hop report repeats a signer or has an invalid signature")
		}
		reporters = reporters.Union(report.Signers)
		for id := range report.Signers.All() {
			lossyHops[id] = d.Roster.SelectNextHops(id, report.Suspects)
		}
	}
	for len(lossyHops) > 0 && lossyHops[len(lossyHops)-1] == (Bitmap{}) {
		lossyHops = lossyHops[:len(lossyHops)-1]
	}
	return lossyHops, nil
}

// appendLiveAndCuts appends Live, LossyHops, CutLinks and CutDebt.
func (d *Directory) appendLiveAndCuts(buffer []byte) []byte {
	var section []byte
	if len(d.LossyHops) > 0 || d.CutLinks != "" || d.CutDebt > 0 {
		section = append(wire.AppendSized(wire.AppendList(nil, d.LossyHops), []byte(d.CutLinks)), d.CutDebt)
	}
	return appendWithSection(buffer, d.Live, section)
}

// readLiveAndCuts reads what appendLiveAndCuts appends.
func (d *Directory) readLiveAndCuts(reader *wire.Reader) {
	var section []byte
	if d.Live, section = readWithSection(reader, MaxValidators*(len(d.Live)+2)+maxHeaderBitmapBytes+5); section == nil || reader.Err() != nil {
		return
	}
	_, err := wire.Decode(section, func(reader *wire.Reader) *Directory {
		d.LossyHops = wire.ReadList(reader, MaxValidators, ReadBitmap)
		d.CutLinks, d.CutDebt = CutLinks(reader.Sized(maxHeaderBitmapBytes)), reader.Uint8()
		return d
	})
	if err != nil {
		reader.Fail("cut links: %v", err)
	}
}

// DeriveCutLinks returns the CutLinks and the CutDebt of d, whose other fields are those of the block after previous.
func (d *Directory) DeriveCutLinks(previous *Directory) (cutLinks CutLinks, debt uint8) {
	cutLinks, debt = previous.CutLinks, max(previous.CutDebt, 1)-1
	if d.Live != previous.Live || d.Roster != previous.Roster { // Phones get a full header anyway.
		return d.computeCutLinks(), debt
	}
	if debt <= maxCutDebt && (previous.CutDebt > maxCutDebt || !slices.Equal(d.LossyHops, previous.LossyHops)) {
		if cutLinks = d.computeCutLinks(); cutLinks != previous.CutLinks {
			debt += cutChangeBlocks
		}
	}
	return cutLinks, debt
}

// CountHopReporters returns the number of mixes in use that report each next hop.
func (d *Directory) CountHopReporters() (counts ValidatorTable[int]) {
	for id := range d.Roster.SelectMixes(d.Live).All() {
		for hop := range d.Roster.SelectNextHops(id, d.GetLossyHops(id)).All() {
			*counts.Get(hop)++
		}
	}
	return counts
}

// listAcceptedHops returns, by reporter, the reported next hops whose links may be cut.
//
// Invariant: whatever the reports are, each entry keeps at least half of its paths. Phones draw uniformly among those, so cuts
// at most double the probability of any set of paths. The hops with the most reporters are accepted first.
func (d *Directory) listAcceptedHops() []Bitmap {
	roster, counts := d.Roster, d.CountHopReporters()
	mixes := roster.SelectMixes(d.Live).Intersect(roster.Occupied())
	entries, middles := mixes.Intersect(roster.GetLayerSet(LayerEntry)), mixes.Intersect(roster.GetLayerSet(LayerMiddle))
	exitCount := mixes.Intersect(roster.GetLayerSet(LayerExit)).Count()
	accepted, ranked := make([]Bitmap, len(roster.Members)), make([][]ValidatorID, len(roster.Members))
	for id := range mixes.All() {
		hops := roster.SelectNextHops(id, d.GetLossyHops(id).Intersect(mixes))
		ranked[id] = slices.SortedStableFunc(hops.All(), func(a, b ValidatorID) int { return *counts.Get(b) - *counts.Get(a) })
	}
	// pathBudget is the number of paths that an entry can still lose. The middles spend it in turns, so that long reports
	// cannot displace short ones.
	pathBudget := middles.Count() * exitCount / 2
	for rank := range exitCount {
		for id := range middles.All() {
			if rank < len(ranked[id]) && pathBudget > 0 {
				accepted[id].Set(ranked[id][rank])
				pathBudget--
			}
		}
	}
	for id := range entries.All() {
		entryBudget, allowance := pathBudget, max(middles.Count()/entryAllowanceDivisor, 1)
		for _, middle := range ranked[id] {
			if 2**counts.Get(middle) <= entries.Count() {
				allowance--
			}
			if pathCount := exitCount - accepted[middle].Count(); allowance >= 0 && pathCount <= entryBudget {
				accepted[id].Set(middle)
				entryBudget -= pathCount
			}
		}
	}
	return accepted
}

// computeCutLinks covers the accepted reports with as many groups as fit, the largest first. No group holds a link that
// its upstream end has not reported.
func (d *Directory) computeCutLinks() CutLinks {
	if len(d.LossyHops) == 0 {
		return ""
	}
	accepted := d.listAcceptedHops()
	candidates, ungrouped := listCutGroups(accepted), slices.Clone(accepted)
	var encoded []byte
	for range min(maxCutGroups, maxHeaderBitmapBytes/len(d.Roster.Occupied().Append(nil))-2) {
		var best cutGroup
		bestCount := 0
		for _, group := range candidates {
			count := 0
			for id := range group.reporters.All() {
				if ungrouped[id] != (Bitmap{}) {
					count += ungrouped[id].Intersect(group.hops).Count()
				}
			}
			if count > bestCount {
				best, bestCount = group, count
			}
		}
		if bestCount == 0 {
			break
		}
		for id := range best.reporters.All() {
			ungrouped[id] = ungrouped[id].Subtract(best.hops)
		}
		encoded = best.reporters.Union(best.hops).Append(encoded)
	}
	return CutLinks(encoded)
}

// cutGroup stands for the links from each of reporters to each of hops.
type cutGroup struct{ reporters, hops Bitmap }

// listCutGroups returns a group for each distinct report, with all who report at least those hops, and one for each hop,
// with all hops that its reporters have in common.
func listCutGroups(accepted []Bitmap) (groups []cutGroup) {
	reportersByHop := make([]Bitmap, len(accepted))
	for id, hops := range accepted {
		for hop := range hops.All() {
			reportersByHop[hop].Set(ValidatorID(id))
		}
	}
	intersectAll := func(sets []Bitmap, ids Bitmap) Bitmap {
		var common *Bitmap
		for id := range ids.All() {
			if common == nil {
				common = new(sets[id])
			}
			*common = common.Intersect(sets[id])
		}
		return *common
	}
	addGroup := func(group cutGroup) {
		if !slices.Contains(groups, group) {
			groups = append(groups, group)
		}
	}
	for id := range accepted {
		if hops := accepted[id]; hops != (Bitmap{}) {
			addGroup(cutGroup{intersectAll(reportersByHop, hops), hops})
		}
		if reporters := reportersByHop[id]; reporters != (Bitmap{}) {
			addGroup(cutGroup{reporters, intersectAll(accepted, reporters)})
		}
	}
	return groups
}

// ListLinkedExits returns the exits in use that one of middles has a link to.
func (v *View) ListLinkedExits(middles Bitmap) (linked Bitmap) {
	if middles == (Bitmap{}) {
		return Bitmap{}
	}
	grouped := v.CutLinks.listMembers()
	linked = v.ListMixes().Intersect(v.Roster.GetLayerSet(LayerExit))
	for exit := range linked.Intersect(grouped).All() {
		if middles.Subtract(v.CutLinks.ListCutPeers(exit)) == (Bitmap{}) {
			linked.Clear(exit)
		}
	}
	return linked
}

// HasHalfOfPaths reports whether the paths from middles to exits without a cut link have at least half of the probability
// that DrawMix gives to all paths to those exits. It is false if there is none.
func (v *View) HasHalfOfPaths(middles, exits Bitmap) bool {
	mixes, slow, grouped := v.ListMixes(), v.Roster.GetSlowSet(), v.CutLinks.listMembers()
	middleWeight, exitWeight := v.Roster.computeSlowWeight(LayerMiddle, mixes), v.Roster.computeSlowWeight(LayerExit, mixes)
	sumWeights := func(set Bitmap, slowWeight float64) float64 {
		return float64(set.Subtract(slow).Count()) + slowWeight*float64(set.Intersect(slow).Count())
	}
	intactWeight := sumWeights(middles.Subtract(grouped), middleWeight) * sumWeights(exits, exitWeight)
	for middle := range middles.Intersect(grouped).All() {
		weight := sumWeights(exits.Subtract(v.CutLinks.ListCutPeers(middle)), exitWeight)
		if slow.Has(middle) {
			weight *= middleWeight
		}
		intactWeight += weight
	}
	totalWeight := sumWeights(mixes.Intersect(v.Roster.GetLayerSet(LayerMiddle)), middleWeight) * sumWeights(exits, exitWeight)
	return intactWeight > 0 && 2*intactWeight >= totalWeight
}

// ListLinkedMiddles returns the middles in use that entry has a link to.
func (v *View) ListLinkedMiddles(entry ValidatorID) Bitmap {
	return v.ListMixes().Intersect(v.Roster.GetLayerSet(LayerMiddle)).Subtract(v.CutLinks.ListCutPeers(entry))
}
