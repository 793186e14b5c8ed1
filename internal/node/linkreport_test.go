package node

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
)

func TestSafeToStopUsesThePeersLinksAndPorts(t *testing.T) {
	roster := chaintest.NewNetwork(t, 6, chain.GetDefaultParameters("")).Directory.Roster
	for name, c := range map[string]struct {
		report  linkReport
		mayStop bool
	}{
		"no fault":                         {linkReport{}, true},
		"broken link between two peers":    {linkReport{unreachable: chain.Bitmap{0b100}}, false},
		"closed port of the other entry":   {linkReport{isPortClosed: true}, false},
		"report about another roster's ID": {linkReport{rosterEpoch: 1, unreachable: chain.Bitmap{0b100}}, true},
	} {
		status := Status{Name: "0", Layer: chain.LayerEntry, TotalStake: 6}
		for id := range roster.Occupied().All() {
			status.Members = append(status.Members, MemberStatus{ID: id, Name: fmt.Sprint(id), Stake: 1, Layer: uint8(1 + id/2), State: MemberVoting, Live: true})
		}
		var table linkReportTable
		requireFixtureStep(t, "decode", table.addReport(1, c.report.encode()))
		if applyLinkReports(status.Members, table.listReports(roster)); status.MayStop() != c.mayStop {
			t.Errorf("%s: MayStop is %v", name, status.MayStop())
		}
	}
}

// Validators 3 and 4 are the middles, and 5 and 6 the exits. Validator 0 alone is a quorum.
func TestLastMiddleWithALinkToTheExitsIsNotSafeToStop(t *testing.T) {
	for name, c := range map[string]struct {
		unreachable map[int]chain.Bitmap
		mayStop     bool
	}{
		"one exit is linked":     {map[int]chain.Bitmap{4: chaintest.NewBitmap(5)}, true},
		"the middle reports it":  {map[int]chain.Bitmap{4: chaintest.NewBitmap(5, 6)}, false},
		"the exits report it":    {map[int]chain.Bitmap{5: chaintest.NewBitmap(4), 6: chaintest.NewBitmap(4)}, false},
		"no entry is linked":     {map[int]chain.Bitmap{4: chaintest.NewBitmap(0, 1, 2)}, false},
		"the own link is broken": {map[int]chain.Bitmap{3: chaintest.NewBitmap(5, 6)}, true},
	} {
		status, reports := Status{Name: "3", Layer: chain.LayerMiddle, TotalStake: 106}, make([]linkReport, 7)
		for id, layer := range []uint8{1, 1, 1, 2, 2, 3, 3} {
			status.Members = append(status.Members,
				MemberStatus{ID: chain.ValidatorID(id), Name: fmt.Sprint(id), Stake: 1, Layer: layer, State: MemberVoting, Live: true})
			reports[id].unreachable = c.unreachable[id]
		}
		status.Members[0].Stake = 100
		if applyLinkReports(status.Members, reports); status.MayStop() != c.mayStop {
			t.Errorf("%s: MayStop is %v", name, status.MayStop())
		}
	}
}

func TestMemberThatHasNotReachedItsAdmissionIsNotSafeToStop(t *testing.T) {
	for _, isMember := range []bool{false, true} {
		if status := (Status{LatestRosterEpoch: 1, InLatestRoster: isMember}); status.MayStop() == isMember {
			t.Errorf("with InLatestRoster %v, MayStop is %v", isMember, status.MayStop())
		}
	}
}

// The status command derives its answer from the decoded status.
func TestSafeToStopIsTheSameAfterJSONEncoding(t *testing.T) {
	other := MemberStatus{Name: "other", Stake: 9, Layer: chain.LayerEntry, State: MemberVoting, Live: true}
	for _, status := range []Status{
		{LatestRosterEpoch: 1, InLatestRoster: true},
		{Name: "self", Layer: chain.LayerEntry, TotalStake: 10, Members: []MemberStatus{other}, LacksLinkReports: true},
	} {
		var decoded Status
		encoded, err := json.Marshal(status)
		requireFixtureStep(t, "encode", err)
		requireFixtureStep(t, "decode", json.Unmarshal(encoded, &decoded))
		if decoded.MayStop() || decoded.findStopObstacle() != status.findStopObstacle() {
			t.Errorf("the obstacle is %q after decoding, expected %q", decoded.findStopObstacle(), status.findStopObstacle())
		}
	}
}

// Validator 1 repeats its broken link under a roster epoch that validator 0 has not reached.
func TestLinkReportOfALaterRosterIsAnObstacleToAStop(t *testing.T) {
	roster := chaintest.NewNetwork(t, 6, chain.GetDefaultParameters("")).Directory.Roster
	var table linkReportTable
	mayStopAfterReport := func(rosterEpoch uint32) bool {
		requireFixtureStep(t, "decode", table.addReport(1, linkReport{rosterEpoch: rosterEpoch, unreachable: chaintest.NewBitmap(2)}.encode()))
		status := Status{Name: "0", Layer: chain.LayerEntry, TotalStake: 6, LacksLinkReports: table.hasOutdatedReport(roster)}
		for id := range roster.Occupied().All() {
			status.Members = append(status.Members, MemberStatus{ID: id, Name: fmt.Sprint(id), Stake: 1, Layer: uint8(1 + id/2), State: MemberVoting, Live: true})
		}
		applyLinkReports(status.Members, table.listReports(roster))
		return status.MayStop()
	}
	if mayStopAfterReport(roster.Epoch) {
		t.Fatal("the validator is safe to stop with a report of its own roster epoch")
	}
	if mayStopAfterReport(roster.Epoch + 1) {
		t.Error("the validator is safe to stop after a peer has repeated its broken link under the next roster epoch")
	}
}
