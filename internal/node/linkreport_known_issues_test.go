package node

import (
	"errors"
	"fmt"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
)

// Validator 1 repeats its broken link under a roster epoch that validator 0 has not reached.
func TestKnownIssueLinkReportOfALaterRosterMakesAValidatorSafeToStop(t *testing.T) {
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
	var violation error
	if mayStopAfterReport(roster.Epoch + 1) {
		violation = errors.New("the validator is safe to stop after a peer has repeated its broken link under the next roster epoch")
	}
	knownissue.ExpectFailure(t, violation)
}
