package operator

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/node"
)

func deriveRoleKey(seed byte) chain.Key {
	return chain.Key(ed25519.NewKeyFromSeed(append(make([]byte, ed25519.SeedSize-1), seed))[ed25519.SeedSize:])
}

// Under ZIP-215 anybody can sign for a key of low order, such as a placeholder of zeros.
func TestGenesisWithALowOrderRoleKeyIsRefused(t *testing.T) {
	for name, modify := range map[string]func(*chain.Roles){
		"none":            func(*chain.Roles) {},
		"approver":        func(roles *chain.Roles) { roles.Approvers[1] = chain.Key{} },
		"registrar":       func(roles *chain.Roles) { roles.Registrars[0] = chain.Key{} },
		"auditor":         func(roles *chain.Roles) { roles.Auditors = []chain.Key{{}} },
		"payer":           func(roles *chain.Roles) { roles.Payers = []chain.Key{{}} },
		"token authority": func(roles *chain.Roles) { roles.TokenAuthority = chain.Key{1} },
	} {
		genesis := &chain.Genesis{Parameters: chain.GetDefaultParameters(""), Roles: chain.Roles{
			Approvers: []chain.Key{deriveRoleKey(1), deriveRoleKey(2)}, Registrars: []chain.Key{deriveRoleKey(3)}, TokenAuthority: deriveRoleKey(4),
		}}
		for _, validator := range []string{"north", "east", "west"} {
			genesis.Members = append(genesis.Members, chaintest.NewValidator(validator).Member)
		}
		modify(&genesis.Roles)
		if err := AssembleGenesis(genesis, t.TempDir()); (err == nil) != (name == "none") {
			t.Errorf("low-order key: %s; error: %v", name, err)
		}
	}
}

// Installing genesis declares that the keys have never signed, so it must refuse any that may have.
func TestInstallRefusesKeysThatMayHaveSigned(t *testing.T) {
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for name, c := range map[string]struct {
		untilStart                      time.Duration
		isInstalledOnce, isKeysRestored bool
		isRefused                       bool
	}{
		"new keys after the start":       {untilStart: -time.Hour},
		"emptied directory":              {untilStart: -time.Hour, isInstalledOnce: true, isRefused: true},
		"restored keys":                  {untilStart: -time.Hour, isKeysRestored: true, isRefused: true},
		"restored keys before the start": {untilStart: time.Hour, isKeysRestored: true},
	} {
		directory, network := filepath.Join(t.TempDir(), "north"), t.TempDir()
		member, err := node.InitDirectory(directory, node.InitOptions{Name: "north", Address: "north.test:7400", Stake: 1})
		requireNoError(err)
		requireNoError(AssembleGenesis(&chain.Genesis{
			Time: time.Now().Add(c.untilStart).Truncate(time.Second), Parameters: chain.GetDefaultParameters(""),
			Members: []chain.Member{member, chaintest.NewValidator("east").Member, chaintest.NewValidator("west").Member},
			Roles: chain.Roles{
				Approvers:  []chain.Key{deriveRoleKey(1), deriveRoleKey(2)},
				Registrars: []chain.Key{deriveRoleKey(3)}, TokenAuthority: deriveRoleKey(4),
			},
		}, network))
		if c.isInstalledOnce {
			_, _, err := InstallGenesis(network, directory)
			requireNoError(err)
			for _, lost := range []string{node.GenesisFile, node.AllocationFile, node.DataDirectory} {
				requireNoError(os.RemoveAll(filepath.Join(directory, lost)))
			}
		}
		if c.isKeysRestored {
			backup := directory
			directory = t.TempDir()
			requireNoError(os.Mkdir(filepath.Join(directory, node.KeysDirectory), 0o700))
			for _, file := range []string{node.DescriptorFile, "keys/identity.json", "keys/mix.json"} {
				requireNoError(os.Rename(filepath.Join(backup, file), filepath.Join(directory, file)))
			}
		}
		_, _, err = InstallGenesis(network, directory)
		states, _ := filepath.Glob(filepath.Join(directory, node.DataDirectory, "signing*"))
		if (err != nil) != c.isRefused || (len(states) == 0) != c.isRefused {
			t.Errorf("%s: error is %v and signing state is %v, expected refusal %v", name, err, states, c.isRefused)
		}
	}
}
