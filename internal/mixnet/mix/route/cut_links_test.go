package route

import (
	"math"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
)

// buildCutView returns a view of the entries 0, 3 and 6, the middles 1, 4 and 7 and the exits 2, 5 and 8.
func buildCutView(t *testing.T, groups ...chain.Bitmap) *chain.View {
	view := chaintest.NewNetwork(t, 9, chain.GetDefaultParameters("")).Directory.GetView()
	for _, group := range groups {
		view.CutLinks += chain.CutLinks(group.Append(nil))
	}
	return &view
}

func TestPathsAreUniformAmongThoseWithoutACutLink(t *testing.T) {
	const drawCount = 9000
	partial := buildCutView(t, chaintest.NewBitmap(0, 1), chaintest.NewBitmap(4, 2))
	most := buildCutView(t, chaintest.NewBitmap(0, 1), chaintest.NewBitmap(4, 2, 5))
	total := buildCutView(t, chaintest.NewBitmap(0, 1, 4, 7))
	for name, testCase := range map[string]struct {
		view      *chain.View
		entry     chain.ValidatorID
		pathCount int
	}{"reporting entry": {partial, 0, 5}, "other entry": {partial, 3, 8}, "under half": {most, 0, 9}, "no intact path": {total, 0, 9}} {
		source, counts := NewSeededSource([32]byte{}), map[[2]chain.ValidatorID]float64{}
		for range drawCount {
			middle, exit := new(ExitSelector).SelectPath(testCase.view, testCase.entry, source.Rand)
			counts[[2]chain.ValidatorID{middle, exit}]++
		}
		for path, count := range counts {
			isCut := testCase.view == partial && (path[0] == 4 && path[1] == 2 || path[0] == 1 && testCase.entry == 0)
			if isCut || math.Abs(count*float64(testCase.pathCount)/drawCount-1) > 0.1 {
				t.Errorf("%s: path %v has %v of %d draws, expected %d equally likely intact paths", name, path, count, drawCount, testCase.pathCount)
			}
		}
	}
}

func TestKeptExitAndGuardStayWhileTheyHaveOneLink(t *testing.T) {
	healthy, source := buildCutView(t), NewSeededSource([32]byte{})
	var exits ExitSelector
	var guards GuardSelector
	_, kept := exits.SelectPath(healthy, 0, source.Rand)
	guard := guards.SelectGuard(healthy, 1)
	oneLink := buildCutView(t, chaintest.NewBitmap(1, 4, kept, guard))
	for range 20 {
		if _, exit := exits.SelectPath(oneLink, 0, source.Rand); exit != kept || guards.SelectGuard(oneLink, 1) != guard {
			t.Fatalf("the exit is %d or the guard has changed, expected %d and guard %d", exit, kept, guard)
		}
	}
	_, exit := exits.SelectPath(buildCutView(t, chaintest.NewBitmap(1, 4, 7, kept)), 0, source.Rand)
	if exit == kept || guards.SelectGuard(buildCutView(t, chaintest.NewBitmap(1, 4, 7, guard)), 1) == guard {
		t.Fatalf("exit %d or guard %d is still selected without a link", kept, guard)
	}
}

func TestKeptExitCannotSelectUnderHalfOfTheMiddles(t *testing.T) {
	const entry, kept = 0, 2
	for name, testCase := range map[string]struct {
		groups   []chain.Bitmap
		expected chain.Bitmap
	}{
		"two links":       {[]chain.Bitmap{chaintest.NewBitmap(1, kept)}, chaintest.NewBitmap(4, 7)},
		"one link":        {[]chain.Bitmap{chaintest.NewBitmap(1, 4, kept)}, chaintest.NewBitmap(1, 4, 7)},
		"no path to exit": {[]chain.Bitmap{chaintest.NewBitmap(1, 4, kept), chaintest.NewBitmap(entry, 7)}, chaintest.NewBitmap(1, 4, 7)},
	} {
		view, source, selector := buildCutView(t, testCase.groups...), NewSeededSource([32]byte{}), ExitSelector{exit: kept, hasExit: true}
		var middles chain.Bitmap
		for range 100 {
			middle, _ := selector.SelectPath(view, entry, source.Rand)
			middles.Set(middle)
		}
		if middles != testCase.expected || selector.exit != kept {
			t.Errorf("%s: the paths have %d middles and end at exit %d, expected %d and %d", name, middles.Count(), selector.exit, testCase.expected.Count(), kept)
		}
	}
}
