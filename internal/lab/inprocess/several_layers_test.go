package inprocess

import (
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

const layerSize = 4

// failEveryLayer fails one member of each layer at offset from the boundary that it returns, for two slots. It spares
// the proposer, since a later round's block could already exclude them. It also returns the phones of the failed entry,
// and the others.
func (n *Network) failEveryLayer(offset time.Duration) (displaced, others []*radioPhone, boundary time.Time) {
	var phones []*radioPhone
	for index := range layerSize * *groupSize {
		phones = append(phones, n.openRadioPhone(index))
	}
	n.sleepUntilSlot(3)
	boundary = time.Now().Add(n.Genesis.Parameters.BlockInterval)
	time.Sleep(time.Until(boundary))
	failedRank := (int(n.GetStatus(0).Replica.NextProposer)/chain.LayerCount + 1) % layerSize
	time.Sleep(offset)
	for _, phone := range phones {
		if phone.GetHealth().Entry/chain.LayerCount == failedRank {
			displaced = append(displaced, phone)
		} else {
			others = append(others, phone)
		}
	}
	for layer := range chain.LayerCount {
		n.SetIsolated(failedRank*chain.LayerCount+layer, true)
	}
	time.Sleep(5 * time.Second) // For an early offset, the regular certificate comes later.
	if suspects := n.GetStatus((failedRank + 1) % layerSize * chain.LayerCount).Mix.CertifiedSuspects; len(suspects) != chain.LayerCount {
		n.t.Errorf("5 s after the failure the certified suspects are %v, expected one of each layer", suspects)
	}
	time.Sleep(time.Until(boundary.Add(17500 * time.Millisecond)))
	for _, phone := range phones {
		n.RequireNoError(phone.Close())
	}
	return displaced, others, boundary
}

// Without the certificate, 44% of the routes have a failed mix. The first of 16 cohorts sends 6.7 s after the boundary,
// before the regular certificate.
func TestFailureOfEveryLayerCostsOneSlot(t *testing.T) {
	t.Parallel()
	parameters := chain.GetDefaultParameters("")
	parameters.CohortCount = 16
	for _, offset := range listInstants(400 * time.Millisecond) {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			RunWithParameters(t, layerSize*chain.LayerCount, parameters, func(t *testing.T, n *Network) {
				displaced, others, boundary := n.failEveryLayer(offset)
				nextBoundary := boundary.Add(parameters.BlockInterval)
				displacedShare := measureLostShare(t, "phones of the failed entry", displaced, nextBoundary)
				otherShare := measureLostShare(t, "other phones", others, nextBoundary)
				// A failure after the frames first affects the packets for nextBoundary.
				if offset <= time.Second && (displacedShare > 2*maxLostShare || otherShare > maxLostShare) {
					t.Errorf("displacedShare is %.3f and otherShare %.3f, expected at most %v and %v",
						displacedShare, otherShare, 2*maxLostShare, maxLostShare)
				}
			})
		})
	}
}
