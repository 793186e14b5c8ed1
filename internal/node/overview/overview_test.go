package overview

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
)

const (
	testSlot = 100_000
	markup   = `<img src=x onerror="document.title='injected'">`
)

// testNetwork has a report with members 0 to 4 in trouble, each in another way.
type testNetwork struct {
	*chaintest.Network
	report Report
}

func newTestNetwork(t *testing.T, memberCount int) *testNetwork {
	n := &testNetwork{Network: chaintest.NewNetwork(t, memberCount, chain.GetDefaultParameters(""))}
	n.report = Report{
		Observer: "north", Slot: testSlot, Members: make(map[chain.ValidatorID]Observation), Rows: []Row{{"Seen by", markup, false}},
		Proposals: []Proposal{{Number: 7, Title: markup, Effect: "remove east\n" + markup, Progress: "stake 1 has approved", ApprovedStake: 1}},
	}
	for id := range n.Directory.Roster.Occupied().All() {
		summary, state := Summary{
			Slot: testSlot - uint64(id)%PeriodSlots, Version: fmt.Sprint("0.5.", id%2), IsReady: true, UptimeSeconds: 7919 * uint64(id),
			DiskFreeGB: 200, DaysUntilFull: 36500, LatenessMs: 5, HasPhoneEstimate: n.Directory.Roster.Members[id].Layer == chain.LayerEntry, PhoneEstimate: 700,
		}, StateVoting
		signer := id
		switch id {
		case 0:
			summary.DaysUntilFull = 12
		case 1:
			summary.LatenessMs = 500
		case 2:
			summary.IsReady = false
		case 3:
			signer = 2
		case 4:
			summary.Slot, state = testSlot-maxAgeSlots-1, "unreachable"
		}
		summary.Signature = n.Sign(t, chaintest.NewBitmap(signer), summary.BuildSignBytes(n.Genesis.ID()))
		n.report.Members[id] = Observation{state, id == 5, summary.Append(nil)}
	}
	return n
}

func (n *testNetwork) buildRoutes() *http.ServeMux {
	routes, verify := http.NewServeMux(), NewVerifier(n.Scheme, n.Genesis.ID())
	AddRoutes(routes, func(context.Context) (*View, error) {
		return BuildView(n.Genesis, n.Directory.Roster, n.report, testSlot, verify)
	}, true)
	return routes
}

func (n *testNetwork) readPath(t *testing.T, path string) string {
	response := httptest.NewRecorder()
	n.buildRoutes().ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
	return response.Body.String()
}

func TestPageShowsOnlyVerifiedSummariesAndKeepsTextAsText(t *testing.T) {
	n := newTestNetwork(t, 9)
	getName := func(id int) string { return regexp.QuoteMeta(n.Directory.Roster.Members[id].Name) }
	page, metrics := n.readPath(t, "/network"), n.readPath(t, "/network/metrics")
	expected := "(?s)7 of 9 members have a current one; stake 6 of 9 .*" + getName(4) + "<.*outdated, 3 min ago.*" + getName(2) + "<.*not ready.*" +
		getName(3) + "<.*invalid signature.*" + getName(0) + `<.*"warning">200 GB, 12 days.*` + getName(1) + `<.*"warning">500 ms.*<td>voting, standby<.*</html>`
	if !regexp.MustCompile(expected).MatchString(page) || strings.Contains(page, "<img") {
		t.Errorf("page holds the markup of a report, or does not match %s:\n%s", expected, page)
	}
	for id, isExpected := range map[int]bool{2: true, 3: false, 4: false} {
		if regexp.MustCompile(`member_uptime_seconds{member="`+getName(id)+`"`).MatchString(metrics) != isExpected {
			t.Errorf("member %d has metrics: %t, expected %t:\n%s", id, !isExpected, isExpected, metrics)
		}
	}
	alerts, err := os.ReadFile("../../../deploy/network-alerts.yml")
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range regexp.MustCompile(`mixledger_\w+`).FindAllString(string(alerts), -1) {
		if !strings.Contains(metrics, "# TYPE "+name+" ") {
			t.Errorf("an alert uses the unknown metric %s", name)
		}
	}
	n.report.RosterEpoch++
	if page := n.readPath(t, "/network"); !strings.Contains(page, "roster epoch 1, expected 0") {
		t.Errorf("a report about another roster gave:\n%s", page)
	}
}

func TestTableBoundsWhatOneMemberCanStore(t *testing.T) {
	roster := chaintest.NewNetwork(t, 3, chain.GetDefaultParameters("")).Directory.Roster
	var table Table
	for _, step := range []struct {
		slot                 uint64
		summary              Summary
		isRefused, isCurrent bool
	}{
		{100, Summary{Slot: 100, Version: "1"}, false, true},
		{105, Summary{Slot: 105, Version: "2"}, false, false},
		{106, Summary{Slot: math.MaxUint64, Version: "3"}, true, false},
		{106, Summary{Slot: 106, Version: "\xff<b>"}, true, false},
		{106, Summary{Slot: 106, Version: strings.Repeat("1", chain.MaxVersionSize+1)}, true, false},
		{106, Summary{Slot: 106, Version: "4"}, false, true},
		{50, Summary{Slot: 50, Version: "5"}, false, true}, // Network time has stepped back.
	} {
		encoded := step.summary.Append(nil)
		err := table.AddSummary(roster, 1, step.slot, encoded)
		if isCurrent := string(table.GetSummary(roster, 1)) == string(encoded); (err != nil) != step.isRefused || isCurrent != step.isCurrent {
			t.Errorf("%+v: error is %v, and stored is %t", step, err, isCurrent)
		}
	}
	replaced := &chain.Roster{Members: []chain.Member{{}, {LinkKey: chain.Key{1}}}}
	if table.GetSummary(replaced, 1) != nil {
		t.Error("a new member has the summary of the previous holder of its ID")
	}
}

// An observer knows all other phones, and picks the count at which rounding alone would expose one more.
func TestPhoneEstimateHidesOnePhoneAtARoundingBoundary(t *testing.T) {
	const windowCount = 4000
	measureHighShare := func(phoneCount int, seed uint64) float64 {
		var estimator PhoneEstimator
		random, highCount, previous := rand.New(rand.NewPCG(seed, 0)), 0, uint64(0)
		for slot := 1; slot < firstPhoneWindowSlots+windowCount*phoneWindowSlots; slot++ {
			estimator.AddSample(phoneCount, random)
			estimate, hasEstimate := estimator.GetEstimate()
			isWindowEnd := slot%phoneWindowSlots == firstPhoneWindowSlots
			if hasEstimate != (slot >= firstPhoneWindowSlots) || !isWindowEnd && estimate != previous || hasEstimate && (estimate < 500 || estimate > 1000) {
				t.Fatalf("slot %d: estimate of %d phones is %d, %t, after %d", slot, phoneCount, estimate, hasEstimate, previous)
			}
			if previous = estimate; isWindowEnd && estimate > 750 {
				highCount++
			}
		}
		return float64(highCount) / windowCount
	}
	if without, with := measureHighShare(749, 1), measureHighShare(750, 2); math.Abs(with-without) > 0.04 {
		t.Errorf("the estimate is high in %.3f of the windows without the phone, and in %.3f with it", without, with)
	}
}
