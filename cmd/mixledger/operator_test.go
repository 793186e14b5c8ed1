package main

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
)

func runCommandLine(t *testing.T, commandLine string) error {
	command, err := buildParser(t.Context()).Parse(strings.Fields(commandLine))
	if err != nil {
		return err
	}
	return executeCommand(command)
}

func TestOperatorCommandsSetUpANetworkAndRefuseMistakes(t *testing.T) {
	t.Chdir(t.TempDir())
	var keys []any
	for index := range byte(4) {
		keys = append(keys, chain.Key(ed25519.NewKeyFromSeed(append(make([]byte, 31), index))[32:]))
	}
	assemble := fmt.Sprintf("genesis assemble --name test --start 2027-01-31T09:00:00Z --approver %s,%s --registrar %s --token-authority %s ", keys...)
	if err := os.WriteFile("parameters.json", []byte("\ufeff"+`{"collector_count": 5}`), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct{ commandLine, expectedError string }{
		{"init a --name a --address a.test:7400", ""},
		{"init b --name b --address b.test:7400 --stake 2", ""},
		{"init c --name c --address c.test", "must be host:port"},
		{"init c --name c --address c.test:7400", ""},
		{"init c --name c --address c.test:7400", "never replaced"},
		{"node a", "genesis install"},
		{assemble + "--out small a/descriptor.json b/descriptor.json", "at least 3 validators"},
		{assemble + "--out one --parameters parameters.json a/descriptor.json b/descriptor.json c/descriptor.json", ""},
		{assemble + "--out two --parameters parameters.json c/descriptor.json a/descriptor.json b/descriptor.json", ""},
		{assemble + "--out two a/descriptor.json b/descriptor.json c/descriptor.json", "exists"},
		{assemble + "--out three --parameters a/descriptor.json a/descriptor.json b/descriptor.json c/descriptor.json", "unknown field"},
		{"genesis verify one", ""},
		{"genesis install one a", ""},
		{"genesis install two a", "already belongs to a network"},
		{"roster code a", ""},
	} {
		err := runCommandLine(t, step.commandLine)
		if (err == nil) != (step.expectedError == "") || !strings.Contains(fmt.Sprint(err), step.expectedError) {
			t.Fatalf("%s: error is %v, expected %q", step.commandLine, err, step.expectedError)
		}
	}
	installed, installedErr := chain.LoadGenesis("a/genesis.json")
	other, otherErr := chain.LoadGenesis("two/genesis.json")
	if installedErr != nil || otherErr != nil || installed.ID() != other.ID() || installed.Parameters.CollectorCount != 5 || installed.Format != chain.CurrentFormat {
		t.Fatalf("installed %+v and assembled %+v; errors %v, %v", installed, other, installedErr, otherErr)
	}
}
