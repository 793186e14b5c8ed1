package enrolment

import (
	"fmt"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
)

// A member can cause such a roster change alone, twice in a row.
func TestKnownIssueEveryMoveLengthensTheCodeOfTheRosters(t *testing.T) {
	const moveCount = 20
	network := chaintest.NewNetwork(t, 4, chain.GetDefaultParameters(""))
	var lengths []int
	for index := range moveCount {
		roster := network.Directory.Roster
		member := roster.Members[0]
		member.Address = fmt.Sprintf("192.0.2.%d:7400", index+1)
		network.Commit(t, chain.Actions{Change: network.Approve(t, chain.RosterChange{Epoch: roster.Epoch, Upsert: []chain.Member{member}})})
		lengths = append(lengths, len(EncodeRosters(network.Transitions)))
	}
	var violation error
	if first, last := lengths[0], lengths[moveCount-1]; last > 2*first {
		violation = fmt.Errorf("the code has %d characters after one move, and %d after %d moves of the same member", first, last, moveCount)
	}
	knownissue.ExpectFailure(t, violation)
}
