package history

import (
	"fmt"
	"testing"

	"github.com/bilvana/mixledger/internal/lab/audit/posterior"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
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
	best := runEntryStrategies(t, PathsFresh, entryOperator, listEntryStrategies())
	if points := best.Points; points[0].TopOne >= 0.5 || points[2].TopOne < 0.5 {
		t.Errorf("the entry %s with results %+v, expected it to need 2 or 3 payments", best.Threat.DescribeStrategy(), points[:3])
	}
	for _, share := range []float64{0.5, 0.8, 0.9} {
		other := runEntryStrategies(t, PathsFresh, entryOperator, []Threat{{MaliciousEntry: true, FrameDropShare: share}})
		if posterior.CompareAttacks(other.Points, best.Points) > 0 {
			t.Errorf("drop share %v gives %+v, which is stronger than the reported %+v", share, other.Points, best.Points)
		}
	}
}

// Each resend takes a fresh exit, so an entry that withholds replies shows the payment to many.
func TestKnownIssueWithheldRepliesLinkOnePayment(t *testing.T) {
	strategies := []Threat{{MaliciousEntry: true, WithheldReplyShare: 1 - route.ProbeShare}}
	var violation error
	if share := runEntryStrategies(t, PathsFresh, entryColluder, strategies).Points[0].TopOne; share > 0.3 {
		violation = fmt.Errorf("one payment links %.2f of the phones, expected at most 0.3", share)
	}
	knownissue.ExpectFailure(t, violation)
}
