package chain_test

import (
	"bytes"
	"encoding/json"
	"os"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
)

// The hashes are those that release 0.4.0 computes.
func TestRetiredParametersKeepTheHashesOfAStoredNetwork(t *testing.T) {
	const genesisID, rosterHash = "266473f32b0458d9a22c86393a4367cc629b5ca06c2112f9094c3a95a00c0053", "0b818aecd8309f0ae9ed953a9208765bb2f69ba51601c71610c30323463a48cd"
	data, err := os.ReadFile("../../test/fixtures/406d9f0/payer/genesis.json")
	if err != nil {
		t.Fatal(err)
	}
	original, err := chain.DecodeGenesis(data)
	if err != nil {
		t.Fatal(err)
	}
	data = bytes.Replace(data, []byte(`"parameters": {`), []byte(`"parameters": {"redundant_paths": 1, "alternative_mixes": true,`), 1)
	genesis, err := chain.DecodeGenesis(bytes.Replace(data, []byte(original.ID().String()), []byte(genesisID), 1))
	if err != nil {
		t.Fatal(err)
	}
	changed := genesis.Parameters
	if err := json.Unmarshal([]byte(`{"redundant_paths": 2}`), &changed); err != nil {
		t.Fatal(err)
	}
	roster, err := genesis.Directory().Roster.Apply(chain.RosterChange{Parameters: &changed}, 1, 0)
	if err != nil || roster.Hash().String() != rosterHash {
		t.Fatalf("the changed roster has hash %s and error %v, expected %s", roster.Hash(), err, rosterHash)
	}
	if changed.CheckRetired(&changed) != nil || changed.CheckRetired(&original.Parameters) == nil {
		t.Error("CheckRetired must accept the values that a network has, and refuse new ones")
	}
}
