package operator

import (
	"crypto/ed25519"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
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
