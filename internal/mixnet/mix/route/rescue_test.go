package route

import (
	"math/rand/v2"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
)

func TestFailedEntriesGetRescuersOfTheirOwn(t *testing.T) {
	const entryCount, failedCount, drawCount = 80, 20, 500
	random := rand.New(rand.NewPCG(1, 2))
	var unrescuedCount, sharedCount int
	for range drawCount {
		var silent chain.Bitmap
		for _, index := range random.Perm(entryCount)[:failedCount] {
			silent.Set(chain.ValidatorID(index))
		}
		var rescued chain.Bitmap
		for self := range entryCount {
			if silent.Has(chain.ValidatorID(self)) {
				continue
			}
			var predecessors []chain.ValidatorID
			for distance := 1; distance <= MaxRescueDistance; distance++ {
				predecessors = append(predecessors, chain.ValidatorID((self-distance+entryCount)%entryCount))
			}
			set, groupCount := SelectRescued(predecessors, silent), 0
			for index, id := range predecessors {
				if !set.Has(index + 1) {
					continue
				}
				if !silent.Has(id) || rescued.Has(id) || !IsRescueDistance(index+1, entryCount-1) {
					t.Fatalf("entry %d takes entry %d, which is live, taken or does not ask it", self, id)
				}
				rescued.Set(id)
				groupCount++
			}
			if groupCount > 1 {
				sharedCount += groupCount
			}
		}
		unrescuedCount += failedCount - rescued.Count()
	}
	const total = failedCount * drawCount
	t.Logf("of %d groups, %d have no rescuer and %d share one", total, unrescuedCount, sharedCount)
	if unrescuedCount > total/50 || sharedCount > total/20 {
		t.Error("expected at most 2% and 5%")
	}
}
