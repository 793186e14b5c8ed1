// Package devnet creates test networks and supervises their validator processes.
//
// Create writes everything that does not depend on the start time into one small directory, which
// can be copied to other machines. Network.Install then sets up some or all validators on this
// machine. Launch does both for a network on loopback. One party holds every key of such a network,
// so it must never carry real money.
package devnet

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/node"
	"github.com/bilvana/mixledger/internal/storage/keyfile"
)

const (
	manifestFile   = "network.json"
	manifestFormat = 1
	tokenLifetime  = 365 * 24 * time.Hour
)

// Spec describes a network to create.
type Spec struct {
	// Addresses holds each validator's UDP host:port. The API uses the same port over TCP, and the
	// admin server the next one.
	Addresses []string
	// Stakes holds each validator's stake. If it is nil, each has 1.
	Stakes []uint64
	// UplinksMbit holds each validator's upload rate. If it is nil, each has the default.
	UplinksMbit  []float64
	AccountCount int
	// IdleAccountCount accounts follow the others. Nobody has their private keys.
	IdleAccountCount int
	InitialBalance   uint64
	Parameters       chain.Parameters
}

type manifest struct {
	Format           int            `json:"format"`
	AccountSecret    chain.Key      `json:"account_secret"`
	AccountCount     int            `json:"account_count"`
	IdleAccountCount int            `json:"idle_account_count,omitempty"`
	InitialBalance   uint64         `json:"initial_balance"`
	TokenIssuer      []byte         `json:"token_issuer"`
	Template         *chain.Genesis `json:"genesis_template"`
}

// Network is a created network that has no start time yet.
type Network struct {
	directory     string
	manifest      manifest
	issuer        *token.Issuer
	getAllocation func() ledger.Allocation
}

// Create generates the keys of a network in directory. Validator i is in layer i%3 + 1.
func Create(directory string, spec Spec) (*Network, error) {
	if err := spec.Parameters.Validate(); err != nil {
		return nil, err
	}
	n := &Network{directory: directory, manifest: manifest{
		Format: manifestFormat, AccountCount: spec.AccountCount, IdleAccountCount: spec.IdleAccountCount, InitialBalance: spec.InitialBalance,
		Template: &chain.Genesis{
			Format: chain.GenesisFormat, Name: "devnet", Currency: chain.Currency{Code: "XTS", Decimals: 2},
			Parameters: spec.Parameters, Members: make([]chain.Member, len(spec.Addresses)),
		},
	}}
	n.getAllocation = sync.OnceValue(n.deriveAllocation)
	_, _ = rand.Read(n.manifest.AccountSecret[:]) // never fails
	if err := errors.Join(n.createRoleKeys(), n.createValidators(spec)); err != nil {
		return nil, err
	}
	n.manifest.Template.AccountRoot = n.getAllocation().ComputeRoot()
	data, err := json.Marshal(n.manifest)
	if err != nil {
		return nil, err
	}
	return n, keyfile.WriteSecret(filepath.Join(directory, manifestFile), data)
}

// Load opens a directory that Create wrote.
func Load(directory string) (*Network, error) {
	path := filepath.Join(directory, manifestFile)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	n := &Network{directory: directory}
	n.getAllocation = sync.OnceValue(n.deriveAllocation)
	if err := json.Unmarshal(data, &n.manifest); err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	if n.manifest.Format != manifestFormat || n.manifest.Template == nil {
		return nil, fmt.Errorf("%s has format %d or no genesis template, expected format %d", path, n.manifest.Format, manifestFormat)
	}
	if n.issuer, err = token.DecodeIssuer(n.manifest.TokenIssuer); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return n, nil
}

// GetIssuer returns the issuer of the network's device tokens.
func (n *Network) GetIssuer() *token.Issuer { return n.issuer }

// GetRoleKeyPath returns the key file of "registrar", "approver-1", "approver-2", "payer",
// "auditor" or "token-authority".
func (n *Network) GetRoleKeyPath(role string) string {
	return filepath.Join(n.directory, "office", role+".key")
}

func (n *Network) createRoleKeys() error {
	if err := os.MkdirAll(filepath.Dir(n.GetRoleKeyPath("auditor")), 0o700); err != nil {
		return err
	}
	privateKeys, publicKeys := map[string]ed25519.PrivateKey{}, map[string]chain.Key{}
	for _, role := range []string{"registrar", "approver-1", "approver-2", "payer", "auditor", "token-authority"} {
		public, private, err := ed25519.GenerateKey(nil)
		if err != nil {
			return err
		}
		if err := keyfile.Write(n.GetRoleKeyPath(role), private); err != nil {
			return err
		}
		privateKeys[role], publicKeys[role] = private, chain.Key(public)
	}
	n.manifest.Template.Roles = chain.Roles{
		Approvers:      []chain.Key{publicKeys["approver-1"], publicKeys["approver-2"]},
		Registrars:     []chain.Key{publicKeys["registrar"]},
		Payers:         []chain.Key{publicKeys["payer"]},
		Auditors:       []chain.Key{publicKeys["auditor"]},
		TokenAuthority: publicKeys["token-authority"],
	}
	var err error
	if n.issuer, err = token.NewIssuer(privateKeys["token-authority"], time.Now().Add(tokenLifetime)); err != nil {
		return err
	}
	n.manifest.TokenIssuer = n.issuer.Encode()
	return nil
}

// FormatName returns the name of the validator with the given index.
func FormatName(index int) string { return fmt.Sprintf("validator-%03d", index) }

func (n *Network) getKeyDirectory(index int) string {
	return filepath.Join(n.directory, "keys", FormatName(index))
}

func (n *Network) createValidators(spec Spec) error {
	return RunParallel(len(spec.Addresses), func(index int) error {
		options := node.InitOptions{Name: FormatName(index), Address: spec.Addresses[index], Stake: 1}
		if spec.Stakes != nil {
			options.Stake = spec.Stakes[index]
		}
		if spec.UplinksMbit != nil {
			options.UplinkMbit = spec.UplinksMbit[index]
		}
		member, err := node.InitDirectory(n.getKeyDirectory(index), options)
		member.Layer = uint8(index%chain.LayerCount + 1)
		n.manifest.Template.Members[index] = member
		return err
	})
}

// GetParameters returns the network's protocol parameters.
func (n *Network) GetParameters() chain.Parameters { return n.manifest.Template.Parameters }

// BuildGenesis returns the network's genesis for the given start of slot 0.
func (n *Network) BuildGenesis(start time.Time) *chain.Genesis {
	t := n.manifest.Template
	return &chain.Genesis{
		Format: t.Format, Name: t.Name, Time: start.UTC().Truncate(time.Millisecond), Currency: t.Currency,
		Parameters: t.Parameters, Roles: t.Roles, AccountRoot: t.AccountRoot, Members: t.Members,
	}
}
