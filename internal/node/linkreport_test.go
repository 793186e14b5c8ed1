package node

import (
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

func TestMemberThatHasNotReachedItsAdmissionIsNotSafeToStop(t *testing.T) {
	for _, isMember := range []bool{false, true} {
		if status := (Status{LatestRosterEpoch: 1, isInLatestRoster: isMember}); status.MayStop() == isMember {
			t.Errorf("with isInLatestRoster %v, MayStop is %v", isMember, status.MayStop())
		}
	}
}
