package operator

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
)

func TestOptionsForOneValidatorAreCombinedOrRefused(t *testing.T) {
	roster := chaintest.NewNetwork(t, 4, chain.GetDefaultParameters("")).Directory.Roster
	name, path := roster.Members[0].Name, filepath.Join(t.TempDir(), "descriptor.json")
	rekeyed := chaintest.NewValidator("rekeyed").Member
	rekeyed.Name = name
	if err := WriteJSON(path, rekeyed); err != nil {
		t.Fatal(err)
	}
	proposal, err := BuildProposal(t.Context(), roster, ProposalOptions{Add: []string{path}, Stakes: map[string]uint64{name: 15}})
	change, _ := proposal.BuildChange(roster)
	if rekeyed.Stake = 15; err != nil || len(change.Upsert) != 1 || change.Upsert[0] != rekeyed {
		t.Errorf("change is %+v with error %v, expected the new keys with stake 15", change, err)
	}
	for expected, options := range map[string]ProposalOptions{
		"is removed":      {Remove: []string{name}, Stakes: map[string]uint64{name: 15}},
		"must not be 0":   {Stakes: map[string]uint64{name: 0}},
		"two descriptors": {Add: []string{path, path}},
	} {
		if _, err := BuildProposal(t.Context(), roster, options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestFileWithASecondJSONValueIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "parameters.json")
	for contents, isValid := range map[string]bool{
		"\ufeff{\"snapshot_blocks\": 2}\r\n":            true,
		`{"snapshot_blocks": 2} {"collector_count": 0}`: false,
		`{"snapshot_blocks": 2}, "collector_count": 0}`: false,
		`{"snapshot_blocks": 2}}`:                       false,
	} {
		if err := os.WriteFile(path, []byte(contents), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := ReadJSON[chain.Parameters](path); (err == nil) != isValid {
			t.Errorf("%q: error is %v", contents, err)
		}
	}
}
