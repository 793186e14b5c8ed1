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
	for _, step := range []struct{ reporterCount, expectedCount int }{{1, 2}, {8, 2}, {9, 15}} {
		commitHopReports(t, network, entries[:step.reporterCount], middles[1:]...)
		reporterCount, otherCount := len(listCutHops(network.Directory, entries[0])), len(listCutHops(network.Directory, entries[15]))
		if reporterCount != step.expectedCount || otherCount != 0 {
			t.Errorf("with %d reporters, one has %d cut links and another entry %d, expected %d and 0",
				step.reporterCount, reporterCount, otherCount, step.expectedCount)
		}
	}
}

// Most entries keep one middle, which reports ever more exits.
func TestEntriesAndAMiddleCannotSelectOneExit(t *testing.T) {
	network := chaintest.NewNetwork(t, 48, chain.GetDefaultParameters(""))
	roster := network.Directory.Roster
	entries, middles, exits := roster.Layer(chain.LayerEntry), roster.Layer(chain.LayerMiddle), roster.Layer(chain.LayerExit)
	commitHopReports(t, network, entries[:9], middles[1:]...)
	for _, step := range []struct{ reportedExitCount, expectedCount int }{{8, 15}, {9, 2}, {15, 2}} {
		commitHopReports(t, network, middles[:1], exits[:step.reportedExitCount]...)
		if count := len(listCutHops(network.Directory, entries[0])); count != step.expectedCount {
			t.Errorf("with %d reported exits, an entry has %d cut links, expected %d", step.reportedExitCount, count, step.expectedCount)
		}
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
