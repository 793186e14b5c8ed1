package summary

import (
	"slices"

	"github.com/bilvana/mixledger/internal/lab/bench/record"
)

const (
	// A payment is overdue once it has had no outcome for overdueMs: it has missed a block.
	overdueMs = 20_000
	// A backlog is gone when at most clearedShare of its peak is left.
	clearedShare = 0.01
)

// Backlog describes the overdue payments from the start of one fault to that of the next later one.
type Backlog struct {
	// Peak is the highest number of overdue payments.
	Peak int `json:"peak"`
	// ClearedMs is the time from the healing until the backlog is gone for good. It is 0 if that was
	// earlier, and nil if it never was. A fault that is not undone counts as healed at its start.
	ClearedMs *int64 `json:"cleared_after_healing_ms"`
}

// backlogCurve is the number of overdue payments in each second of the run. The last value holds forever.
type backlogCurve []int

func newBacklogCurve(payments []record.Payment) (curve backlogCurve) {
	addChange := func(timeMs int64, change int) {
		second := int(timeMs+999) / 1000
		for len(curve) <= second {
			curve = append(curve, 0)
		}
		curve[second] += change
	}
	addChange(0, 0)
	for i := range payments {
		if p := &payments[i]; p.FinalMs == nil {
			addChange(p.OfferedMs+overdueMs, 1)
		} else if *p.FinalMs > p.OfferedMs+overdueMs {
			addChange(p.OfferedMs+overdueMs, 1)
			addChange(*p.FinalMs, -1)
		}
	}
	for second := 1; second < len(curve); second++ {
		curve[second] += curve[second-1]
	}
	return curve
}

// measureBacklog covers startMs up to endMs. slotCount is the number of payments of one block interval,
// whose usual tail is no backlog.
func (c backlogCurve) measureBacklog(startMs, healedMs, endMs int64, slotCount int) Backlog {
	first := int(min(startMs/1000, int64(len(c)-1)))
	counts := c[first:max(int(min(endMs/1000, int64(len(c)))), first+1)]
	backlog := Backlog{Peak: slices.Max(counts)}
	cleared := len(counts)
	for cleared > 0 && float64(counts[cleared-1]) <= clearedShare*float64(max(backlog.Peak, slotCount)) {
		cleared--
	}
	if cleared < len(counts) {
		backlog.ClearedMs = new(max(int64(first+cleared)*1000-healedMs, 0))
	}
	return backlog
}
