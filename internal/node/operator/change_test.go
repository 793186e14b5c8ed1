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
	change, err := BuildChange(roster, ChangeOptions{DescriptorPaths: []string{path}, Stakes: map[string]uint64{name: 15}})
	if rekeyed.Stake = 15; err != nil || len(change.Upsert) != 1 || change.Upsert[0] != rekeyed {
		t.Errorf("change is %+v with error %v, expected the new keys with stake 15", change, err)
	}
	for expected, options := range map[string]ChangeOptions{
		"is removed":      {Remove: []string{name}, Stakes: map[string]uint64{name: 15}},
		"two descriptors": {DescriptorPaths: []string{path, path}},
	} {
		if _, err := BuildChange(roster, options); err == nil || !strings.Contains(err.Error(), expected) {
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

func TestRosterHoldsAChangeThatRemovesAndAddsOneName(t *testing.T) {
	roster := chaintest.NewNetwork(t, 5, chain.GetDefaultParameters("")).Directory.Roster
	rekeyed := chaintest.NewValidator("rekeyed").Member
	rekeyed.Name = roster.Members[4].Name
	change := chain.RosterChange{Epoch: roster.Epoch, Remove: []string{rekeyed.Name}, Upsert: []chain.Member{rekeyed}}
	next, err := roster.Apply(change, 1, 0)
	if err != nil {
		t.Fatal(err)
	}
	if before, after := holdsChange(roster, change), holdsChange(next, change); before || !after {
		t.Errorf("holdsChange is %t before the change and %t after it, expected false and true", before, after)
	}
}
