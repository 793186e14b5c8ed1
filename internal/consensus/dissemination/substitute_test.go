package dissemination

import (
	"fmt"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
)

// restoreThroughSubstitutes fails a third of 240 relays. The receiver learns of that before or after their substitutes' shards.
func restoreThroughSubstitutes(isNamedFirst bool) error {
	const memberCount = 240
	var failed chain.Bitmap
	for id := 3; id < memberCount; id += 3 {
		failed.Set(chain.ValidatorID(id))
	}
	dealer, receiver := newTestStream(1, memberCount), newTestStream(2, memberCount)
	_, part, shards := dealRandomLane(dealer, 100_000)
	dealer.SetFailedRelays(failed)
	dealer.DealToSubstitutes(func(relay chain.ValidatorID, shard *protocol.Shard) {
		shards = append(shards, dealtShard{relay, shard})
	})
	if isNamedFirst {
		receiver.SetFailedRelays(failed)
	}
	refusedCount := 0
	for _, dealt := range shards {
		if failed.Has(dealt.relay) {
			continue
		}
		if _, err := receiver.HandleShard(dealt.relay, dealt.shard); err != nil {
			refusedCount++
		}
	}
	if receiver.SetFailedRelays(failed); !receiver.HasData(part) {
		return fmt.Errorf("the lane is not restored, and %d shards were refused", refusedCount)
	}
	return nil
}

func TestSubstitutesCompleteALane(t *testing.T) {
	if err := restoreThroughSubstitutes(true); err != nil {
		t.Fatal(err)
	}
}

func TestKnownIssueShardsThatOvertakeTheNamingOfFailedRelaysAreDropped(t *testing.T) {
	knownissue.ExpectFailure(t, restoreThroughSubstitutes(false))
}
