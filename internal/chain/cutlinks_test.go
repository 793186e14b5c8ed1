package chain_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
)

// commitHopReports commits one report of hops by each of reporters.
func commitHopReports(t *testing.T, network *chaintest.Network, reporters []chain.ValidatorID, hops ...chain.ValidatorID) {
	t.Helper()
	var actions chain.Actions
	for _, id := range reporters {
		actions.HopReports = append(actions.HopReports, network.ReportHops(t, id, chaintest.NewBitmap(hops...)))
	}
	decoded, err := wire.Decode(actions.Append(nil), chain.ReadActions)
	if err != nil || !slices.Equal(decoded.HopReports, actions.HopReports) {
		t.Fatalf("the hop reports decode with error %v or differ", err)
	}
	network.Commit(t, actions)
}

func listCutHops(directory *chain.Directory, id chain.ValidatorID) []chain.ValidatorID {
	return slices.Collect(directory.Roster.SelectNextHops(id, directory.CutLinks.ListCutPeers(id)).All())
}

func TestHopReportCutsOnlyItsSignersLinksUntilItIsReplaced(t *testing.T) {
	network := chaintest.NewNetwork(t, 12, chain.GetDefaultParameters(""))
	healthy := network.Directory
	commitHopReports(t, network, []chain.ValidatorID{1, 4, 8}, 0, 2, 5, 7)
	network.Commit(t, chain.Actions{})
	directory := network.Directory
	for id, expected := range map[chain.ValidatorID][]chain.ValidatorID{0: nil, 1: {2, 5}, 4: {2, 5}, 7: nil, 8: nil} {
		if cut := listCutHops(directory, id); !slices.Equal(cut, expected) {
			t.Errorf("validator %d has cut links to %v, expected %v", id, cut, expected)
		}
	}
	if directory.Live != healthy.Live || directory.Hash() == healthy.Hash() {
		t.Error("the reports changed the live set, or not the directory's hash")
	}
	header, headerErr := wire.Decode(network.Proof.Header.Append(nil), chain.ReadHeader)
	decoded, err := wire.Decode(directory.Append(nil), network.Genesis.ReadDirectory)
	if headerErr != nil || err != nil || header.CutLinks != directory.CutLinks || decoded.CutLinks != directory.CutLinks ||
		!reflect.DeepEqual(decoded.LossyHops, directory.LossyHops) {
		t.Errorf("the header and the directory decode with the errors %v and %v, or lose the cut links", headerErr, err)
	}
	commitHopReports(t, network, []chain.ValidatorID{1, 4})
	if directory := network.Directory; directory.CutLinks != "" || len(directory.LossyHops) > 0 {
		t.Errorf("the lossy hops are %v after empty reports, expected none", directory.LossyHops)
	}
}

func TestInvalidHopReportsAreRefused(t *testing.T) {
	network := chaintest.NewNetwork(t, 6, chain.GetDefaultParameters(""))
	hops, signers := chaintest.NewBitmap(2), chaintest.NewBitmap(1)
	valid := network.ReportHops(t, 1, hops)
	for name, reports := range map[string][]chain.HopReport{
		"repeated signer": {valid, valid},
		"other signer":    {{Suspects: hops, Signers: chaintest.NewBitmap(4), Signature: valid.Signature}},
		"other hops":      {{Suspects: chaintest.NewBitmap(5), Signers: signers, Signature: valid.Signature}},
		"liveness report": {signReport(t, network, 0, hops, signers)},
	} {
		if _, err := network.Directory.Apply(network.Scheme, network.Genesis, 1, 0, chain.Actions{HopReports: reports}); err == nil {
			t.Errorf("%s: the block is valid, expected an error", name)
		}
	}
	if _, err := network.Directory.Apply(network.Scheme, network.Genesis, 2, 0, chain.Actions{HopReports: []chain.HopReport{valid}}); err == nil {
		t.Error("a report of height 1 is valid at height 2")
	}
}

func TestEntriesCutOverAnEighthOfTheMiddlesOnlyAsAMajority(t *testing.T) {
	network := chaintest.NewNetwork(t, 48, chain.GetDefaultParameters(""))
	entries, middles := network.Directory.Roster.Layer(chain.LayerEntry), network.Directory.Roster.Layer(chain.LayerMiddle)
	for _, step := range []struct{ reporterCount, expectedCount int }{{1, 2}, {8, 2}, {9, 8}} {
		commitHopReports(t, network, entries[:step.reporterCount], middles[1:]...)
		reporterCount, otherCount := len(listCutHops(network.Directory, entries[0])), len(listCutHops(network.Directory, entries[15]))
		if reporterCount != step.expectedCount || otherCount != 0 {
			t.Errorf("with %d reporters, one has %d cut links and another entry %d, expected %d and 0",
				step.reporterCount, reporterCount, otherCount, step.expectedCount)
		}
	}
}

// buildReportedView returns the view after the reports that getReport gives each member. They need no signatures.
func buildReportedView(network *chaintest.Network, getReport func(id chain.ValidatorID) []chain.ValidatorID) chain.View {
	directory := *network.Directory
	directory.LossyHops = nil
	for id := range directory.Roster.Occupied().All() {
		directory.LossyHops = append(directory.LossyHops, chaintest.NewBitmap(getReport(id)...))
	}
	directory.CutLinks, _ = directory.DeriveCutLinks(network.Directory)
	return directory.GetView()
}

// countFewestPaths returns the number of paths without a cut link of the entry that has the fewest.
func countFewestPaths(view chain.View) int {
	exits := view.Roster.GetLayerSet(chain.LayerExit)
	var pathCounts []int
	for _, entry := range view.Roster.Layer(chain.LayerEntry) {
		pathCount := 0
		for middle := range view.ListLinkedMiddles(entry).All() {
			pathCount += exits.Subtract(view.CutLinks.ListCutPeers(middle)).Count()
		}
		pathCounts = append(pathCounts, pathCount)
	}
	return slices.Min(pathCounts)
}

// Any member can sign any report here, since faulty next hops can make an honest one report them.
func TestEachEntryKeepsHalfOfItsPathsWhateverIsReported(t *testing.T) {
	for _, validatorCount := range []int{3, 5, 7, 9, 16, 24, 240} {
		network, random := chaintest.NewNetwork(t, validatorCount, chain.GetDefaultParameters("")), rand.New(rand.NewPCG(1, 2))
		roster := network.Directory.Roster
		entries, middles, exits := roster.Layer(chain.LayerEntry), roster.Layer(chain.LayerMiddle), roster.Layer(chain.LayerExit)
		expectHalfOfPaths := func(name string, getReport func(chain.ValidatorID) []chain.ValidatorID) {
			if count, total := countFewestPaths(buildReportedView(network, getReport)), len(middles)*len(exits); 2*count < total {
				t.Errorf("%d validators, %s: an entry keeps %d of %d paths, expected at least half", validatorCount, name, count, total)
			}
		}
		for _, keptCount := range []int{1, len(exits) / 2, len(exits)} {
			expectHalfOfPaths(fmt.Sprintf("most entries keep one middle, which keeps %d exits", keptCount), func(id chain.ValidatorID) []chain.ValidatorID {
				if id == middles[0] {
					return exits[keptCount:]
				} else if slices.Contains(entries[:len(entries)/2+1], id) {
					return middles[1:]
				}
				return nil
			})
		}
		// Each layer has up to four factions, whose members report the same hops.
		for trial := range 40 {
			var reports [4][]chain.ValidatorID
			for faction := range reports {
				shares := [chain.LayerCount]float64{0, random.Float64() * 1.2, random.Float64() * 1.2}
				for id := range roster.Occupied().All() {
					if random.Float64() < shares[roster.Members[id].Layer-1] {
						reports[faction] = append(reports[faction], id)
					}
				}
			}
			expectHalfOfPaths(fmt.Sprint("trial ", trial), func(chain.ValidatorID) []chain.ValidatorID { return reports[random.IntN(1+trial%len(reports))] })
		}
	}
}

// The faulty middles report every exit, which exceeds the budget. The honest ones report one dropper.
func TestLongReportsCannotDisplaceShortOnes(t *testing.T) {
	network := chaintest.NewNetwork(t, 48, chain.GetDefaultParameters(""))
	middles, exits := network.Directory.Roster.Layer(chain.LayerMiddle), network.Directory.Roster.Layer(chain.LayerExit)
	view := buildReportedView(network, func(id chain.ValidatorID) []chain.ValidatorID {
		if id == middles[15] {
			return exits[15:]
		}
		return exits
	})
	if linked := view.ListLinkedExits(chaintest.NewBitmap(middles...)); linked.Has(exits[15]) {
		t.Errorf("exit %d has a link, although every middle reports it", exits[15])
	}
}

// Middle 1 changes its report in every block. Middle 4 reports exit 8 from block 60 on.
func TestCutLinksChangeInOneOfFourBlocksAfterABurst(t *testing.T) {
	const blockCount, burstCount, reportBlock = 80, 12, 60
	network, changeCount := chaintest.NewNetwork(t, 9, chain.GetDefaultParameters("")), 0
	for block := range blockCount {
		previous := network.Directory
		actions := chain.Actions{HopReports: []chain.HopReport{network.ReportHops(t, 1, chaintest.NewBitmap(chain.ValidatorID(2+block%3*3)))}}
		if block == reportBlock {
			actions.HopReports = append(actions.HopReports, network.ReportHops(t, 4, chaintest.NewBitmap(8)))
		}
		if network.Commit(t, actions); network.Directory.CutLinks != previous.CutLinks {
			changeCount++
		} else if block < burstCount {
			t.Errorf("block %d of the burst leaves the cut links unchanged", block)
		}
		decoded, err := wire.Decode(network.Directory.Append(nil), network.Genesis.ReadDirectory)
		if err != nil || decoded.CutLinks != network.Directory.CutLinks || decoded.CutDebt != network.Directory.CutDebt {
			t.Fatalf("the directory of block %d decodes with error %v or differs", block, err)
		}
		if block >= reportBlock+3 && len(listCutHops(network.Directory, 4)) == 0 {
			t.Errorf("the report of block %d has cut no link in block %d", reportBlock, block)
		}
	}
	if limit := burstCount + (blockCount-burstCount)/4; changeCount > limit {
		t.Errorf("the cut links changed in %d of %d blocks, expected at most %d", changeCount, blockCount, limit)
	}
	commitHopReports(t, network, []chain.ValidatorID{1, 4})
	for range 3 {
		network.Commit(t, chain.Actions{})
	}
	if network.Directory.CutLinks != "" {
		t.Error("links are still cut three blocks after the empty reports")
	}
}

// A third of the middles report random exits, and the others the same dropper.
func TestCutLinksAreBoundedAndHoldOnlyReportedLinks(t *testing.T) {
	const maxSize = 250
	network, random := chaintest.NewNetwork(t, 240, chain.GetDefaultParameters("")), rand.New(rand.NewPCG(1, 2))
	middles, exits := network.Directory.Roster.Layer(chain.LayerMiddle), network.Directory.Roster.Layer(chain.LayerExit)
	var actions chain.Actions
	for index, id := range middles {
		hops := chaintest.NewBitmap(exits[0])
		if index%3 == 0 {
			hops = chain.Bitmap{}
			for range 4 {
				hops.Set(exits[1+random.IntN(len(exits)-1)])
			}
		}
		actions.HopReports = append(actions.HopReports, network.ReportHops(t, id, hops))
	}
	network.Commit(t, actions)
	for index, id := range middles {
		cut := chaintest.NewBitmap(listCutHops(network.Directory, id)...)
		if reported := network.Directory.GetLossyHops(id); cut.Subtract(reported).Count() > 0 || index%3 != 0 && cut != reported {
			t.Errorf("middle %d has cut links to %v and reports %v", id, slices.Collect(cut.All()), slices.Collect(reported.All()))
		}
	}
	if size := len(network.Directory.CutLinks); size > maxSize {
		t.Errorf("the cut links take %d bytes, expected at most %d", size, maxSize)
	}
}

// A third of the middles each report half of the exits, and may then drop on those links untested.
func TestKnownIssueReportedLinksBeyondTheHeadersGroupsStayInUse(t *testing.T) {
	network, random := chaintest.NewNetwork(t, 240, chain.GetDefaultParameters("")), rand.New(rand.NewPCG(1, 2))
	middles, exits := network.Directory.Roster.Layer(chain.LayerMiddle)[:26], network.Directory.Roster.Layer(chain.LayerExit)
	var actions chain.Actions
	for _, id := range middles {
		var hops chain.Bitmap
		for _, index := range random.Perm(len(exits))[:len(exits)/2] {
			hops.Set(exits[index])
		}
		actions.HopReports = append(actions.HopReports, network.ReportHops(t, id, hops))
	}
	network.Commit(t, actions)
	uncutCount := 0
	for _, id := range middles {
		uncutCount += network.Directory.GetLossyHops(id).Subtract(network.Directory.CutLinks.ListCutPeers(id)).Count()
	}
	var violation error
	if uncutCount > 0 {
		violation = fmt.Errorf("%d reported links stay in use", uncutCount)
	}
	knownissue.ExpectFailure(t, violation)
}
