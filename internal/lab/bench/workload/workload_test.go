package workload

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/bench/scenario"
)

func buildScenario() *scenario.Scenario {
	return &scenario.Scenario{
		Seed:       3,
		Validators: scenario.Validators{Count: 12, StakeZipf: 1},
		Phones:     scenario.Phones{Count: 100, Links: map[string]float64{"4g": 0.4, "3g": 0.5, "2g": 0.1}},
		Phases: []scenario.Phase{
			{Duration: 50, PaymentsPerSecond: 1000, SenderZipf: 1, RecipientZipf: 1.1},
			{Duration: 100, PaymentsPerSecond: 1000, ListShare: 0.5, ListMaxRows: 10},
		},
	}
}

func buildPayments(t *testing.T, includeSender func(uint32) bool) []Payment {
	t.Helper()
	w, err := Build(buildScenario(), includeSender)
	if err != nil || w.Duration != 150*time.Second {
		t.Fatalf("Build returned %+v, %v", w, err)
	}
	return w.Payments
}

func requireNear(t *testing.T, name string, actual, expected float64) {
	t.Helper()
	if math.Abs(actual/expected-1) > 0.05 {
		t.Errorf("%s is %v, expected %v within 5%%", name, actual, expected)
	}
}

func TestListGroupsHaveTheirLengthsAndNoRepeatedRecipient(t *testing.T) {
	s := buildScenario()
	s.Phases = []scenario.Phase{{Duration: 10}}
	s.Lists = []scenario.ListGroup{{Count: 5, RowCount: 90, MaxAmount: 3}, {Count: 4, RowCount: 20, MaxAmount: 1, IsPayout: true}}
	w, err := Build(s, nil)
	if err != nil || len(w.Payments) != 5*90+4*20 {
		t.Fatalf("Build returned %+v, %v", w, err)
	}
	isListed := map[[2]int]bool{}
	for rows := w.Payments; len(rows) > 0; rows = rows[rows[0].RowCount:] {
		for _, p := range rows[:rows[0].RowCount] {
			key := [2]int{int(p.Sender), int(p.Recipient)}
			if p.IsPayout {
				key[0] = -1
			}
			if isListed[key] || p.Sender != rows[0].Sender || p.Sender == p.Recipient || p.Amount > 3 || p.IsPayout != (p.RowCount == 20) {
				t.Fatalf("invalid payment %+v", p)
			}
			isListed[key] = true
		}
	}
}

func TestIdleAccountsReceiveAndNeverSend(t *testing.T) {
	s := buildScenario()
	s.Phones.IdleAccountCount = 300
	w, err := Build(s, nil)
	if err != nil {
		t.Fatal(err)
	}
	var uniformCount, idleCount float64
	for _, p := range w.Payments {
		if p.Sender >= 100 || p.Recipient >= 400 {
			t.Fatalf("invalid payment %+v", p)
		}
		if p.OfferedMs >= 50_000 {
			if uniformCount++; p.Recipient >= 100 {
				idleCount++
			}
		}
	}
	requireNear(t, "share of idle recipients", idleCount/uniformCount, 0.75)
	for row, isValid := range map[string]bool{"0,99,399,1": true, "0,100,1,1": false, "0,1,400,1": false} {
		if _, err := readTrace(strings.NewReader(traceHeader+row), s.Phones, includeAll); (err == nil) != isValid {
			t.Errorf("trace row %q gave error %v, expected validity %v", row, err, isValid)
		}
	}
}

func TestGeneratedPaymentsFollowThePhases(t *testing.T) {
	var previousMs int64
	var phaseCounts [2]float64
	var listRowCount float64
	senderCounts := make([]float64, 100)
	for _, p := range buildPayments(t, nil) {
		if p.Sender == p.Recipient || p.Amount < 1 || p.Amount > 1000 || p.OfferedMs < previousMs || p.RowCount > 10 {
			t.Fatalf("invalid payment %+v", p)
		}
		previousMs = p.OfferedMs
		if p.OfferedMs < 50_000 {
			phaseCounts[0]++
			senderCounts[p.Sender]++
			continue
		}
		phaseCounts[1]++
		if p.RowCount > 1 {
			listRowCount++
		}
	}
	slices.Sort(senderCounts)
	requireNear(t, "payment count of phase 1", phaseCounts[0], 50_000)
	requireNear(t, "payment count of phase 2", phaseCounts[1], 100_000)
	requireNear(t, "list row count", listRowCount, 50_000)
	requireNear(t, "ratio of sender ranks 1 and 2", senderCounts[99]/senderCounts[98], 2)
}

func TestFilteredWorkloadIsASubsequenceOfTheWhole(t *testing.T) {
	expected := slices.DeleteFunc(buildPayments(t, nil), func(p Payment) bool { return p.Sender%3 != 1 })
	if actual := buildPayments(t, func(sender uint32) bool { return sender%3 == 1 }); !slices.Equal(actual, expected) {
		t.Errorf("the filtered workload has %d payments that differ from the expected %d", len(actual), len(expected))
	}
}

const traceHeader = "time_ms,sender,recipient,amount\n"

func includeAll(uint32) bool { return true }

func TestTraceGroupsRowsIntoLists(t *testing.T) {
	w, err := readTrace(strings.NewReader("\ufeff"+traceHeader+"9,1,3,30\n5,2,1,7\n9,0,1,1\n9, 1,2,20\n"), scenario.Phones{Count: 4}, includeAll)
	expected := []Payment{{5, 7, 2, 1, 1, false, false}, {9, 1, 0, 1, 1, false, false}, {9, 30, 1, 3, 2, false, false}, {9, 20, 1, 2, 2, false, false}}
	if err != nil || !slices.Equal(w.Payments, expected) || w.Duration != 9*time.Millisecond {
		t.Errorf("readTrace returned %+v, %v; expected %+v", w, err, expected)
	}
}

func TestTraceErrorsNameTheLine(t *testing.T) {
	for text, expected := range map[string]string{
		"a,b\n":                      "header",
		traceHeader + "1,4,0,5\n":    "line 2: sender",
		traceHeader + "1,1,0,0\n":    "line 2: amount",
		traceHeader + "\n-1,1,0,5\n": "line 3: time_ms",
		traceHeader + "1,1,0\n":      "line 2",
	} {
		if _, err := readTrace(strings.NewReader(text), scenario.Phones{Count: 4}, includeAll); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error is %v, expected it to contain %q", text, err, expected)
		}
	}
}

func FuzzReadTrace(f *testing.F) {
	f.Add(traceHeader + "1,2,3,4\n")
	f.Fuzz(func(t *testing.T, text string) {
		w, err := readTrace(strings.NewReader(text), scenario.Phones{Count: 4}, includeAll)
		if err == nil && slices.ContainsFunc(w.Payments, func(p Payment) bool { return p.Sender >= 4 || p.RowCount < 1 }) {
			t.Errorf("accepted %+v", w.Payments)
		}
	})
}

func TestPopulationMatchesTheScenario(t *testing.T) {
	s := buildScenario()
	counts := map[string]int{}
	for _, link := range DrawLinks(s) {
		counts[link]++
	}
	if counts["4g"] != 40 || counts["3g"] != 50 || counts["2g"] != 10 {
		t.Errorf("link counts are %v", counts)
	}
	stakes := slices.Sorted(slices.Values(DrawStakes(s)))
	requireNear(t, "ratio of stake ranks 1 and 12", float64(stakes[11])/float64(stakes[0]), 12)

	s.Phones.MeanOnline, s.Phones.MeanOffline = 30, 10
	const limit, phoneCount = 20 * time.Second, 10_000
	var offline time.Duration
	for phone := range phoneCount {
		for start, end := range DrawOfflinePeriods(s, phone, limit) {
			offline += min(end, limit) - start
		}
	}
	requireNear(t, "offline share", float64(offline)/float64(limit*phoneCount), 0.25)
}

func TestFaultTargetsIncludeTheProposer(t *testing.T) {
	s := buildScenario()
	s.Faults = []scenario.Fault{{Action: scenario.ActionKill, Layer: 2, Proposer: true, Count: 3}}
	for proposer := range s.Validators.Count {
		targets := DrawFaultTargets(s, 0, proposer)
		inLayer := slices.DeleteFunc(slices.Sorted(slices.Values(targets)), func(v int) bool { return scenario.ComputeLayer(v) != 2 })
		if targets[0] != proposer || len(slices.Compact(inLayer)) != 3 {
			t.Errorf("proposer %d: targets are %v, expected the proposer and 3 distinct members of layer 2", proposer, targets)
		}
	}
}

func TestValidatorLinksMatchShares(t *testing.T) {
	s := &scenario.Scenario{Validators: scenario.Validators{Count: 240, Links: map[string]float64{"home": 0.85, "slow": 0.15}}}
	counts := map[string]int{}
	for _, link := range DrawValidatorLinks(s) {
		counts[link]++
	}
	if counts["home"] != 204 || counts["slow"] != 36 {
		t.Errorf("link counts are %v, expected 204 home and 36 slow", counts)
	}
}

func TestCarriedShareMarksSinglePaymentsAndChangesNoOtherDraw(t *testing.T) {
	s := &scenario.Scenario{Phones: scenario.Phones{Count: 100}, Phases: []scenario.Phase{{Duration: 100, PaymentsPerSecond: 100, ListShare: 0.5, ListMaxRows: 5}}}
	direct, directErr := Build(s, nil)
	s.Phases[0].CarriedShare = 0.9
	carried, err := Build(s, nil)
	if err != nil || directErr != nil || len(carried.Payments) != len(direct.Payments) {
		t.Fatalf("the workloads differ in length, or failed with %v, %v", directErr, err)
	}
	var singleCount, carriedCount float64
	for i, payment := range carried.Payments {
		if payment.RowCount == 1 {
			singleCount++
			if payment.IsCarried {
				carriedCount, payment.IsCarried = carriedCount+1, false
			}
		}
		if payment != direct.Payments[i] {
			t.Fatalf("payment %d is %+v, expected %+v", i, payment, direct.Payments[i])
		}
	}
	if share := carriedCount / singleCount; share < 0.88 || share > 0.92 {
		t.Errorf("%.3f of the single payments are carried, expected 0.9", share)
	}
}
