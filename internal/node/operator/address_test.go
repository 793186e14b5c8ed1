package operator

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
)

// A member chooses its address alone, and every command of the other operators reads the roster as JSON.
func TestEveryAcceptedMoveLeavesTheRosterReadable(t *testing.T) {
	roster := chaintest.NewNetwork(t, 4, chain.GetDefaultParameters("")).Directory.Roster
	acceptedCount := 0
	for _, host := range []string{"example.org", "é\x00<\u2028", "\xff", strings.Repeat("\xff", 200)} {
		next, err := roster.Apply(roster.BuildMove(1, host+":7000"), 1, 0)
		if err != nil {
			continue
		}
		acceptedCount++
		var fields chain.Roster
		encoded, _ := json.Marshal(next)
		if err := json.Unmarshal(encoded, &fields); err != nil {
			t.Fatal(err)
		}
		if restored, err := restoreRoster(&fields); err != nil || restored.Members[1] != next.Members[1] {
			t.Errorf("after a move to host %.8q the roster differs, or has the error %.60v", host, err)
		}
	}
	if acceptedCount == 0 {
		t.Error("no move was accepted")
	}
}
