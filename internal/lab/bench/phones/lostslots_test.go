package phones

import (
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client/connection"
	"github.com/bilvana/mixledger/internal/chain"
)

func TestLostSlotsHaveTheirPacketsCauses(t *testing.T) {
	getTime := func(second int) time.Time { return time.Unix(int64(second), 0) }
	var log packetLog
	fates := map[int]connection.Fate{20: connection.FateLateFrame, 30: connection.FateDeadMix}
	for _, boundary := range []int{10, 20, 30, 40, 70, 80} {
		report := connection.PacketReport{PreparedAt: getTime(boundary - 1), BoundaryAt: getTime(boundary), HasRequest: true}
		report.Fate = connection.FateAnswered
		if fate, found := fates[boundary]; found {
			report.Fate = fate
		}
		log.addReport(report)
	}
	for _, test := range []struct {
		offered, signed, final int
		expected               []string
	}{
		{1, 8, 13, nil},
		{1, 8, 17, []string{causeSlowReply}},
		{10, 18, 43, []string{"late_frame", "dead_mix"}},
		{41, 68, 73, []string{causeNotConnected, causeNotConnected}},
		{61, 68, 83, []string{causeLateHandoff}},
		{61, 78, 83, []string{causeQueued}},
	} {
		times := paymentTimes{getTime(test.offered), getTime(test.signed), getTime(test.final)}
		if causes := log.listLostSlots(times, new(chain.GetDefaultParameters(""))); !slices.Equal(causes, test.expected) {
			t.Errorf("%+v: causes are %v", test, causes)
		}
	}
}
