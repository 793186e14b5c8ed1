package dissemination

import (
	"errors"
	"fmt"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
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
	var early []dealtShard
	for _, dealt := range shards {
		if failed.Has(dealt.relay) {
			continue
		}
		if receipt, _ := receiver.HandleShard(dealt.relay, dealt.shard); receipt.IsEarly {
			early = append(early, dealt)
		}
	}
	receiver.SetFailedRelays(failed)
	for _, dealt := range early {
		if receipt, err := receiver.HandleShard(dealt.relay, dealt.shard); err != nil || receipt.IsEarly {
			return errors.Join(fmt.Errorf("the second receipt of an early shard is %+v", receipt), err)
		}
	}
	if !receiver.HasData(part) {
		return fmt.Errorf("the lane is not restored, and %d shards were early", len(early))
	}
	return nil
}

func TestSubstitutesCompleteALane(t *testing.T) {
	for _, isNamedFirst := range []bool{true, false} {
		if err := restoreThroughSubstitutes(isNamedFirst); err != nil {
			t.Errorf("isNamedFirst is %v: %v", isNamedFirst, err)
		}
	}
}
