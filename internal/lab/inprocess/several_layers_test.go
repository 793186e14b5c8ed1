package inprocess

import (
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// failEveryLayer fails a quarter of each layer at offset from the boundary that it returns, for two slots. It also
// returns the phones of the failed entries, and the others.
func (n *Network) failEveryLayer(offset time.Duration) (displaced, others []*radioPhone, boundary time.Time) {
	n.sleepUntilSlot(1)
	var phones []*radioPhone
	for index := range *validatorCount / chain.LayerCount * *groupSize {
		phones = append(phones, n.openRadioPhone(index))
	}
	n.sleepUntilSlot(3)
	boundary = time.Now().Add(n.Genesis.Parameters.BlockInterval)
	time.Sleep(time.Until(boundary.Add(offset)))
	isFailed := func(index int) bool { return index/chain.LayerCount%4 == 1 }
	for _, phone := range phones {
		if isFailed(phone.GetHealth().Entry) {
			displaced = append(displaced, phone)
		} else {
			others = append(others, phone)
		}
	}
	for index := range *validatorCount {
		n.SetIsolated(index, isFailed(index))
	}
	time.Sleep(time.Until(boundary.Add(17500 * time.Millisecond)))
	for _, phone := range phones {
		n.RequireNoError(phone.Close())
	}
	return displaced, others, boundary
}

// Without the certificate, 44% of the routes have a failed mix. The first of 16 cohorts sends 6.7 s after the boundary.
func TestFailureOfEveryLayerCostsOneSlot(t *testing.T) {
	for _, cohortCount := range []int{1, 16} {
		for _, offset := range listInstants(400 * time.Millisecond) {
			t.Run(fmt.Sprint(cohortCount, " cohorts at ", offset), func(t *testing.T) {
				t.Parallel()
				parameters := chain.GetDefaultParameters("")
				parameters.CohortCount = cohortCount
				RunWithParameters(t, *validatorCount, parameters, func(t *testing.T, n *Network) {
					displaced, others, boundary := n.failEveryLayer(offset)
					nextBoundary := boundary.Add(parameters.BlockInterval)
					lostShare := max(
						measureLostShare(t, "phones of the failed entries", displaced, nextBoundary),
						measureLostShare(t, "other phones", others, nextBoundary),
					)
					// A later failure first affects the packets for nextBoundary.
					if limit := 0.15; offset <= 3*time.Second && lostShare > limit {
						t.Errorf("lostShare of the next slot is %.3f, expected at most %v", lostShare, limit)
					}
				})
			})
		}
	}
}
