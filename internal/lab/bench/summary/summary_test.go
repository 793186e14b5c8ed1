package summary

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/lab/bench/record"
	"github.com/bilvana/mixledger/internal/lab/bench/scenario"
)

// buildInput offers payment i at i * 100 ms with a latency of i + 1 ms. The last has no outcome.
// Two validators each use 0.1 core, and 1 core from 20 s to 80 s.
func buildInput() Input {
	input := Input{SlotMs: 10_000, PhoneBytes: 500, PhoneOnlineHours: 0.5, Scenario: &scenario.Scenario{
		Validators: scenario.Validators{Count: 2},
		Phones:     scenario.Phones{Links: map[string]float64{"3g": 1}},
		Phases:     []scenario.Phase{{Duration: 10}, {Duration: 90}},
		Faults:     []scenario.Fault{{At: 30, Action: scenario.ActionKill}},
	}}
	for i := range int64(1000) {
		input.Payments = append(input.Payments, record.Payment{Link: "3g", OfferedMs: i * 100, FinalMs: new(i*101 + 1), Status: record.StatusConfirmed})
	}
	input.Payments[999].FinalMs, input.Payments[999].Status = nil, record.StatusUnconfirmed
	for validator := range 2 {
		for timeMs := int64(-4000); timeMs <= 100_000; timeMs += record.SampleIntervalMs {
			busyMs := min(max(timeMs-20_000, 0), 60_000)
			input.Samples = append(input.Samples, record.Sample{
				Validator: validator, TimeMs: timeMs, CPUMs: 400 + timeMs/10 + busyMs*9/10,
				PeakResidentBytes: 7e6, EgressBytes: uint64(busyMs) * 250, LedgerIngressBytes: uint64(busyMs) * 3,
			})
		}
	}
	input.Blocks = SummarizeBlocks([]record.Observation{
		{Height: 1, CommittedMs: -7000}, {Height: 2, CommittedMs: 3000}, {Height: 3, CommittedMs: 13_000},
		{Height: 4, CommittedMs: 25_000}, {Height: 4, CommittedMs: 25_000}, {Height: 4, CommittedMs: 90_000},
	})
	return input
}

func TestSummaryHasTheExpectedFigures(t *testing.T) {
	data, err := json.Marshal(Build(buildInput()))
	if err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{
		`{"offered":1000,"signed_transactions":0,"confirmed":999,"rejected":0,"unconfirmed":1,"latency_ms":{"p50":500,"p99":990,"p999":999,"max":null}`,
		`"phases":[{"start_ms":0,"end_ms":10000,"offered":100,`,
		`"links":{"3g":{"offered":1000,`,
		`"lists":{"offered":0,`,
		`"faults":[{"action":"kill","start_ms":10000,"end_ms":60000,"offered":500,`,
		`"validator_cpu_cores":2,"validator_rss_mb_max":7,"validator_egress_mbit_s_max":2,"validator_ledger_ingress_bytes_s":3000,"phone_bytes_per_hour":1000,`,
		`"block_interval_ms":{"p50":10000,"max":12000}`,
	} {
		if !strings.Contains(string(data), expected) {
			t.Errorf("the summary lacks %s:\n%s", expected, data)
		}
	}
}

func TestTimelineAssignsPaymentsAndBlocksToSlots(t *testing.T) {
	slots := BuildTimeline(buildInput())
	if len(slots) != 10 {
		t.Fatalf("the timeline has %d slots, expected 10", len(slots))
	}
	if slot := slots[2]; slot.Offered != 100 || *slot.Latency.Max != 300 || slot.CPUCores != 2 || len(slot.Blocks) != 1 || slot.Blocks[0].Height != 4 {
		t.Errorf("slot 2 is %+v", slot)
	}
}

func TestBacklogIsGoneWhenOverduePaymentsHaveOutcomes(t *testing.T) {
	input := buildInput()
	input.Scenario.Faults = []scenario.Fault{{At: 10, Count: 1, Duration: 30}, {At: 75, Count: 1, Duration: 5}}
	// The payments of the first fault are confirmed 22.5 s after it, and those of the second never.
	for i := 100; i < 400; i++ {
		input.Payments[i].FinalMs = new(int64(62_500))
	}
	for i := 750; i < 800; i++ {
		input.Payments[i].FinalMs = nil
	}
	faults := Build(input).Faults
	if first, second := faults[0].Backlog.String(), faults[1].Backlog.String(); first != "backlog 300, gone 23 s after healing" || second != "backlog 51, never gone" {
		t.Errorf("the backlogs are %q and %q", first, second)
	}
}

func TestOutsideHaltsOmitsOnlyFaultsOfAThirdAndTheirBacklogs(t *testing.T) {
	input := buildInput()
	input.Scenario.Validators.Count = 9
	input.Scenario.Faults = []scenario.Fault{
		{At: 30, Action: scenario.ActionPartition, Count: 3, Duration: 10},
		{At: 80, Action: scenario.ActionKill, Count: 2, Duration: 5},
		{At: 80, Action: scenario.ActionCrashPhones, Count: 100, Duration: 5},
	}
	for i := 250; i < 400; i++ {
		input.Payments[i].FinalMs = new(int64(62_500))
	}
	input.Payments[399].FinalMs = new(int64(95_000))
	// The omitted payments are those from 10 s to 62.5 s.
	if offered := Build(input).OutsideHalts.Offered; offered != 475 {
		t.Errorf("OutsideHalts.Offered is %d, expected 475", offered)
	}
	input.Scenario.Faults = input.Scenario.Faults[1:]
	if offered := Build(input).OutsideHalts.Offered; offered != 0 {
		t.Errorf("OutsideHalts.Offered is %d without a halt, expected 0", offered)
	}
}

func TestHaltIsMeasuredFromTheLastUndoneFault(t *testing.T) {
	input := buildInput()
	input.Scenario.Faults = []scenario.Fault{{At: 10, Count: 1, Duration: 20}, {At: 10, Count: 3, Duration: 4, Stagger: 2}, {At: 35, Count: 1}}
	input.Blocks = nil
	for height, committedMs := range []int64{3000, 43_000, 53_000, 63_000, 73_000} {
		input.Blocks = append(input.Blocks, Block{Height: uint64(height), ProposedMs: committedMs - 500, CommittedMs: committedMs})
	}
	const prefix = "[halt after 3 s, healed at 30 s: "
	requireHalts := func(expected string) {
		t.Helper()
		if halts := fmt.Sprint(Build(input).Halts); halts != expected {
			t.Errorf("halts are %s, expected %s", halts, expected)
		}
	}
	input.Payments[200].FinalMs = new(int64(64_000))
	requireHalts(prefix + "first block 13.0 s later, every outcome within 2 more blocks]")
	input.Blocks = slices.Delete(input.Blocks, 1, 2)
	requireHalts(prefix + "first block 23.0 s later, every outcome within 2 more blocks]")
	input.SavedBlocks = []record.Block{{Height: 1, ProposedMs: 11_000}}
	requireHalts(prefix + "first block 23.0 s later, every outcome within 1 more blocks]")
	input.Payments[200].FinalMs = nil
	requireHalts(prefix + "first block 23.0 s later, and some payments never had an outcome]")
	input.Blocks = input.Blocks[:1]
	requireHalts(prefix + "no further block]")
}
