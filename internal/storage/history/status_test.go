package history

import (
	"fmt"
	"testing"

	"github.com/bilvana/mixledger/internal/storage/store"
)

func TestDaysUntilFullCountsTheDataThatIsNotYetFetched(t *testing.T) {
	// 20,000 segments of these blocks take 15 GB whole, and 14 GB as the share of one of 8 members.
	const segmentCount, bodySize = 20_000, 700
	for _, memberCount := range [...]int{4, 8} {
		for freeBytes, isSufficient := range map[uint64]bool{10e9: false, 40e9: true} {
			t.Run(fmt.Sprint(memberCount, " members, ", freeBytes, " bytes"), func(t *testing.T) {
				roster := newRosterWithStakes(t, listEqualStakes(memberCount))
				v := newTestValidator(0, roster.Members[0])
				blocks, err := store.OpenBlockLog(v.data)
				requireNoError(t, err)
				record := store.Record{Height: segmentCount * store.HeightsPerSegment, Body: make([]byte, bodySize)}
				requireNoError(t, blocks.Append(record))
				service, err := Open(Config{FS: v.shareFS, Blocks: blocks, GetReachable: roster.Occupied})
				requireNoError(t, err)
				service.SetTip(record.Height, roster, v.member.VoteKey)
				service.measureLogUsage(service.tip.Load())
				if days := service.GetStatus(freeBytes).DaysUntilFull; (days > 0) != isSufficient {
					t.Errorf("DaysUntilFull is %d, with isSufficient %t", days, isSufficient)
				}
			})
		}
	}
}
