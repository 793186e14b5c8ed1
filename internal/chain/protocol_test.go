package chain_test

import (
	"bytes"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
)

func TestFormat1GenesisKeepsItsEncodingAndItsCustomisedParameters(t *testing.T) {
	data, err := os.ReadFile("../../test/fixtures/v0.1.0/validator/genesis.json")
	if err != nil {
		t.Fatal(err)
	}
	genesis, err := chain.DecodeGenesis(data)
	if err != nil {
		t.Fatal(err)
	}
	if encoded, err := genesis.Encode(); err != nil || !bytes.Equal(encoded, data) {
		t.Errorf("genesis encodes to %s; error %v", encoded, err)
	}
	expected := chain.GetDefaultParameters("")
	expected.BlockInterval, expected.MeanHopDelay, expected.HandoffOffset = 2*time.Second, 15*time.Millisecond, 300*time.Millisecond
	expected.AnswerDeadline, expected.ReplyDrain = 1200*time.Millisecond, 300*time.Millisecond
	expected.SnapshotBlocks, expected.MixKeyEpochBlocks, expected.MaxBlockBytes = 8, 8, 48<<20
	roster, err := wire.Decode(genesis.Directory().Roster.Append(nil), genesis.ReadRoster)
	if err != nil || roster.Format != chain.Format1 || *roster.Parameters != expected {
		t.Fatalf("roster is %+v with %+v; error %v", roster, roster.Parameters, err)
	}
	if _, err := chain.DecodeGenesis(bytes.Replace(data, []byte("150000000"), []byte("160000000"), 1)); err == nil {
		t.Error("the chain ID does not cover a parameter that format 2 has removed")
	}
	if _, err := roster.Apply(chain.RosterChange{Parameters: &expected}, 1, 0); err == nil || !strings.Contains(err.Error(), "only in a restart") {
		t.Errorf("a parameter change in format 1 returned %v", err)
	}
}

func TestTransitionCannotAlterTheProtocol(t *testing.T) {
	network := newNetwork(t, 4)
	before, parameters := network.Directory.Roster, network.Genesis.Parameters
	parameters.CollectorCount = 5
	network.Commit(t, chain.Actions{Change: network.Approve(t, chain.RosterChange{Parameters: &parameters})})
	if after, err := before.Follow(network.Scheme, network.Genesis.ID(), network.Transitions[0]); err != nil || after.Parameters.CollectorCount != 5 {
		t.Fatalf("roster is %+v; error %v", after, err)
	}
	for name, modify := range map[string]func(*chain.RosterChange){
		"parameters": func(change *chain.RosterChange) { change.Parameters = before.Parameters },
		"roles":      func(change *chain.RosterChange) { change.Roles = &chain.Roles{} },
		"restart":    func(change *chain.RosterChange) { change.RestartHeight = 1 },
	} {
		forged := network.Transitions[0]
		modify(&forged.Change)
		if _, err := before.Follow(network.Scheme, network.Genesis.ID(), forged); err == nil {
			t.Errorf("a transition with other %s was accepted", name)
		}
	}
}
