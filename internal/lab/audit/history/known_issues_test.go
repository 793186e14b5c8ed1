package history

import (
	"fmt"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
)

// Validators read each transaction's account, so whoever knows when a phone could send can intersect those times.
func TestKnownIssueLedgerReaderIdentifiesPhones(t *testing.T) {
	const paymentCount = 50
	links, err := getLinks()
	if err != nil {
		t.Fatal(err)
	}
	for name, experiment := range map[string]Experiment{
		"phones that go offline": newThreatExperiment("", Threat{OfflineShare: 0.4}),
		"the phone's entry":      newThreatExperiment("", Threat{MaliciousEntry: true, FrameDropShare: 0.5}),
		"the Poisson schedule":   {Schedule: chain.SchedulePoisson, Adversaries: []Adversary{ledgerReader}},
	} {
		t.Run(name, func(t *testing.T) {
			scale := Scale{Phones: 2000, LayerSize: 10, Transactions: paymentCount, Accounts: 20, Seed: 1}
			curves, err := searchStrategies(t.Context(), scale, experiment, links)
			if err != nil {
				t.Fatal(err)
			}
			var violation error
			if points := curves[0].Points; points[len(points)-1].TopOne > 0.1 {
				violation = fmt.Errorf("%d payments identify %.2f of the phones", paymentCount, points[len(points)-1].TopOne)
			}
			knownissue.ExpectFailure(t, violation)
		})
	}
}
