package summary

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/internal/lab/bench/record"
)

// Group counts a set of offered payments.
type Group struct {
	Offered            int     `json:"offered"`
	SignedTransactions int     `json:"signed_transactions"`
	Confirmed          int     `json:"confirmed"`
	Rejected           int     `json:"rejected"`
	Unconfirmed        int     `json:"unconfirmed"`
	Latency            Latency `json:"latency_ms"`
	// LostSlots counts, by cause, the slots that these payments lost.
	LostSlots map[string]int `json:"lost_slots,omitempty"`
	// FurtherLostSlots counts those after each payment's first, which set the p99 around a failure.
	FurtherLostSlots map[string]int `json:"further_lost_slots,omitempty"`
}

// formatLostSlots returns a line for LostSlots and one for FurtherLostSlots, unless they are empty.
func (g Group) formatLostSlots() string {
	return g.formatCauses("lost slots", g.LostSlots) + g.formatCauses("after a payment's first", g.FurtherLostSlots)
}

// formatCauses returns a line with counts per 100 payments, largest first, or "" if there are none.
func (g Group) formatCauses(title string, counts map[string]int) string {
	causes := slices.SortedFunc(maps.Keys(counts), func(a, b string) int {
		return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b))
	})
	if len(causes) == 0 {
		return ""
	}
	for index, cause := range causes {
		causes[index] = fmt.Sprintf("%s %.3f%%", cause, 100*float64(counts[cause])/float64(g.Offered))
	}
	return "    " + title + ": " + strings.Join(causes, ", ") + "\n"
}

// addCauses returns counts, which may be nil, with causes added.
func addCauses(counts map[string]int, causes []string) map[string]int {
	for _, cause := range causes {
		if counts == nil {
			counts = map[string]int{}
		}
		counts[cause]++
	}
	return counts
}

// Latency holds nearest-rank percentiles in milliseconds. A payment without an outcome counts as
// infinite. A field is nil if it is infinite or if there are no payments.
type Latency struct {
	P50  *int64 `json:"p50"`
	P99  *int64 `json:"p99"`
	P999 *int64 `json:"p999"`
	Max  *int64 `json:"max"`
}

func (l Latency) String() string {
	format := func(milliseconds *int64) string {
		if milliseconds == nil {
			return "     -"
		}
		return fmt.Sprintf("%6.2f", float64(*milliseconds)/1000)
	}
	return fmt.Sprintf("p50 %s  p99 %s  p99.9 %s  max %s s", format(l.P50), format(l.P99), format(l.P999), format(l.Max))
}

// summarizeGroup summarizes the payments that include accepts.
func summarizeGroup(payments []record.Payment, include func(*record.Payment) bool) Group {
	var group Group
	var latencies []int64
	transactionIDs := map[string]struct{}{}
	for i := range payments {
		payment := &payments[i]
		if !include(payment) {
			continue
		}
		group.Offered++
		if len(payment.LostSlots) > 0 {
			group.LostSlots = addCauses(group.LostSlots, payment.LostSlots)
			group.FurtherLostSlots = addCauses(group.FurtherLostSlots, payment.LostSlots[1:])
		}
		if payment.TransactionID != nil {
			transactionIDs[*payment.TransactionID] = struct{}{}
		}
		switch payment.Status {
		case record.StatusConfirmed:
			group.Confirmed++
		case record.StatusRejected:
			group.Rejected++
		case record.StatusUnconfirmed:
			group.Unconfirmed++
		}
		if payment.FinalMs != nil {
			latencies = append(latencies, *payment.FinalMs-payment.OfferedMs)
		}
	}
	group.SignedTransactions = len(transactionIDs)
	group.Latency = computeLatency(latencies, group.Offered)
	return group
}

// computeLatency sorts latencies. They are the finite ones of count values.
func computeLatency(latencies []int64, count int) Latency {
	slices.Sort(latencies)
	getPercentile := func(perMille int) *int64 {
		index := computeRankIndex(count, perMille)
		if index >= len(latencies) {
			return nil
		}
		return new(latencies[index])
	}
	return Latency{getPercentile(500), getPercentile(990), getPercentile(999), getPercentile(1000)}
}

// selectWindow returns the payments offered from startMs up to but excluding endMs. The payments
// must be in order of arrival.
func selectWindow(payments []record.Payment, startMs, endMs int64) []record.Payment {
	findIndex := func(timeMs int64) int {
		index, _ := slices.BinarySearchFunc(payments, timeMs, func(p record.Payment, t int64) int { return int(p.OfferedMs - t) })
		return index
	}
	return payments[findIndex(startMs):findIndex(endMs)]
}

func includeAll(*record.Payment) bool { return true }

// computeRankIndex returns the index of the nearest-rank percentile among count sorted values.
func computeRankIndex(count, perMille int) int { return max((count*perMille+999)/1000-1, 0) }

// Spread is the median and maximum of some values.
type Spread struct {
	P50 float64 `json:"p50"`
	Max float64 `json:"max"`
}

// computeSpread sorts values.
func computeSpread(values []float64) Spread {
	if len(values) == 0 {
		return Spread{}
	}
	slices.Sort(values)
	return Spread{P50: values[computeRankIndex(len(values), 500)], Max: values[len(values)-1]}
}
