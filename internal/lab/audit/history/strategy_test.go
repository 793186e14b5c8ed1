package history

import (
	"testing"

	"github.com/bilvana/mixledger/internal/lab/audit/posterior"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
)

func runEntryStrategies(t *testing.T, paths Paths, adversary Adversary, strategies []Threat) Curve {
	t.Helper()
	scale := Scale{Phones: 7500, LayerSize: 10, Transactions: 10, Accounts: 200, Seed: 1}
	links, err := getLinks()
	if err != nil {
		t.Fatal(err)
	}
	experiment := Experiment{Condition: Condition{Paths: paths}, Adversaries: []Adversary{adversary}, Strategies: strategies}
	curves, err := searchStrategies(t.Context(), scale, experiment, links)
	if err != nil {
		t.Fatal(err)
	}
	return curves[0]
}

// An entry has 750 phones here, as at the design point. docs/privacy.md says that it needs 2 or 3 payments.
func TestAuditReportsTheEntrysBestDropShare(t *testing.T) {
	best := runEntryStrategies(t, PathsSelected, entryOperator, listEntryStrategies())
	if points := best.Points; points[0].TopOne >= 0.5 || points[2].TopOne < 0.5 {
		t.Errorf("the entry %s with results %+v, expected it to need 2 or 3 payments", best.Threat.DescribeStrategy(), points[:3])
	}
	for _, share := range []float64{0.5, 0.8, 0.9} {
		other := runEntryStrategies(t, PathsSelected, entryOperator, []Threat{{MaliciousEntry: true, FrameDropShare: share}})
		if posterior.CompareAttacks(other.Points, best.Points) > 0 {
			t.Errorf("drop share %v gives %+v, which is stronger than the reported %+v", share, other.Points, best.Points)
		}
	}
}

// With a fresh exit for each resend, an entry that withholds replies would show the payment to many.
func TestWithheldRepliesDoNotLinkOnePayment(t *testing.T) {
	measureShare := func(paths Paths, withheldShare float64) float64 {
		strategies := []Threat{{MaliciousEntry: true, WithheldReplyShare: withheldShare}}
		return runEntryStrategies(t, paths, entryColluder, strategies).Points[0].TopOne
	}
	for _, withheldShare := range []float64{0.75, 0.9, 1 - route.ProbeShare} {
		if share := measureShare(PathsSelected, withheldShare); share > 0.3 {
			t.Errorf("withholding %.2f of the replies links %.2f of the phones, expected at most 0.3", withheldShare, share)
		}
	}
	if share := measureShare(PathsFresh, 1-route.ProbeShare); share <= 0.3 {
		t.Errorf("with fresh exits one payment links %.2f of the phones, expected over 0.3", share)
	}
}
