// Package apitest runs the API over a real ledger and real certificates, without consensus or sockets. It works
// inside a testing/synctest bubble, where a block interval takes no wall time.
package apitest

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/base/pipelistener"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/assembly"
	"github.com/bilvana/mixledger/internal/crypto/bls"
	"github.com/bilvana/mixledger/internal/ledger"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
	"github.com/bilvana/mixledger/internal/ledger/system"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/storage/store"
)

// OpeningBalance is the balance of each opening account.
const OpeningBalance = 1_000_000

// DeriveKey returns the key of a role ("payer", "registrar", "approver-1", "approver-2", "auditor", "token-authority"), of an
// opening account given by its number, or of any other name.
func DeriveKey(name any) ed25519.PrivateKey {
	seed := sha256.Sum256(fmt.Append(nil, name))
	return ed25519.NewKeyFromSeed(seed[:])
}

// DerivePublicKey returns the public half of DeriveKey(name).
func DerivePublicKey(name any) chain.Key {
	return chain.Key(DeriveKey(name).Public().(ed25519.PublicKey))
}

// NewMember returns a validator and its vote key.
func NewMember(index int) (chain.Member, *bls.PrivateKey) {
	name := fmt.Sprintf("validator-%d", index)
	signer := bls.DeriveKey(DerivePublicKey(name))
	return chain.Member{
		Name: name, Address: fmt.Sprintf("127.0.0.1:%d", 1+index), Stake: 1, VoteKey: signer.PublicKey(), Possession: signer.ProvePossession(),
		LinkKey: DerivePublicKey(name + " link"), MixKey: DerivePublicKey(name + " mix"),
	}, signer
}

// Network is a chain that produces one block per block interval. It implements api.Backend.
type Network struct {
	Genesis *chain.Genesis
	State   *ledgerstate.State
	Signers []*bls.PrivateKey // by validator id

	t          *testing.T
	allocation ledger.Allocation

	mutex         sync.Mutex
	listeners     map[string]*pipelistener.Listener
	header        chain.Header
	directory     *chain.Directory
	records       []store.Record
	transitions   [][]byte
	pending       []byte
	change        *chain.RosterChange
	isHalted      bool
	maxBlockBytes int
	falseSlots    map[uint64]uint64 // by height
}

// NewGenesis returns a network of three validators and accountCount opening accounts.
func NewGenesis(accountCount int) (*chain.Genesis, ledger.Allocation, []*bls.PrivateKey) {
	allocation := make(ledger.Allocation, accountCount)
	for index := range allocation {
		allocation[index] = ledger.OpeningAccount{Key: DerivePublicKey(index), Balance: OpeningBalance}
	}
	genesis := &chain.Genesis{
		Format: chain.GenesisFormat, Name: "test", Time: time.Now().UTC(), Currency: chain.Currency{Code: "XTS", Decimals: 2},
		Parameters: chain.GetDefaultParameters(""), AccountRoot: allocation.ComputeRoot(),
		Roles: chain.Roles{
			Approvers:  []chain.Key{DerivePublicKey("approver-1"), DerivePublicKey("approver-2")},
			Registrars: []chain.Key{DerivePublicKey("registrar")}, Auditors: []chain.Key{DerivePublicKey("auditor")},
			Payers: []chain.Key{DerivePublicKey("payer")}, TokenAuthority: DerivePublicKey("token-authority"),
		},
	}
	var signers []*bls.PrivateKey
	for index := range chain.LayerCount {
		member, signer := NewMember(index)
		member.Layer = uint8(index + 1)
		genesis.Members, signers = append(genesis.Members, member), append(signers, signer)
	}
	return genesis, allocation, signers
}

// Start returns a running network with an honest validator at the address "honest:1".
func Start(t *testing.T, accountCount int) *Network {
	return StartInFormat(t, accountCount, chain.CurrentFormat)
}

// StartInFormat is Start for a test that needs the transactions of an earlier format. Until Upgrade, its API serves
// only blocks.
func StartInFormat(t *testing.T, accountCount int, format chain.Format) *Network {
	n := &Network{t: t, listeners: make(map[string]*pipelistener.Listener)}
	n.Genesis, n.allocation, n.Signers = NewGenesis(accountCount)
	n.Genesis.Format = format
	n.header, n.directory = n.Genesis.Header(), n.Genesis.Directory()
	var err error
	if n.State, err = ledgerstate.NewState(n.Genesis, n.allocation); err != nil {
		t.Fatal(err)
	}
	n.Serve("honest:1", n.Signers[0], n)
	n.runUntilCleanup(func() error {
		for ticks := time.Tick(n.Genesis.Parameters.BlockInterval); ; {
			select {
			case <-t.Context().Done():
				return nil
			case <-ticks:
				if err := n.produceBlock(); err != nil {
					return err
				}
			}
		}
	})
	return n
}

func (n *Network) runUntilCleanup(run func() error) {
	result := make(chan error, 1)
	go func() { result <- run() }()
	n.t.Cleanup(func() {
		if err := <-result; err != nil {
			n.t.Error(err)
		}
	})
}

// Serve runs the API of backend at address, under signer's identity.
func (n *Network) Serve(address string, signer chain.Signer, backend api.Backend) {
	n.serveConfig(address, api.Config{Genesis: n.Genesis, Signer: signer, Backend: backend})
}

// Interceptor handles a request in place of honest, which it may call.
type Interceptor func(honest http.Handler, writer http.ResponseWriter, request *http.Request)

// ServeFaulty runs a validator at the address "faulty:1" that passes every request to intercept.
func (n *Network) ServeFaulty(intercept Interceptor) { n.ServeIntercepted("faulty:1", 1, intercept) }

// ServeIntercepted runs validator id at address, and passes every request to intercept.
func (n *Network) ServeIntercepted(address string, id chain.ValidatorID, intercept Interceptor) {
	middleware := func(honest http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			intercept(honest, writer, request)
		})
	}
	n.serveConfig(address, api.Config{Genesis: n.Genesis, Signer: n.Signers[id], Backend: n, Middleware: middleware})
}

// RunInBothOrders calls test in a bubble with the honest validator first, and then with the faulty one first.
func RunInBothOrders(t *testing.T, test func(t *testing.T, addresses []string)) {
	for _, addresses := range [][]string{{"honest:1", "faulty:1"}, {"faulty:1", "honest:1"}} {
		t.Run(addresses[0], func(t *testing.T) { synctest.Test(t, func(t *testing.T) { test(t, addresses) }) })
	}
}

func (n *Network) serveConfig(address string, config api.Config) {
	listener := pipelistener.New()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.listeners[address] = listener
	n.runUntilCleanup(func() error {
		return api.Serve(n.t.Context(), listener, config)
	})
}

// Dial is an api.DialFunc for the addresses given to Serve.
func (n *Network) Dial(ctx context.Context, _, address string) (net.Conn, error) {
	n.mutex.Lock()
	listener := n.listeners[address]
	n.mutex.Unlock()
	if listener == nil {
		return nil, errors.New("connection refused")
	}
	return listener.Dial(ctx)
}

// Connect returns a client with role's key. addresses defaults to the honest validator.
func (n *Network) Connect(role string, addresses ...string) *api.Client {
	n.t.Helper()
	if len(addresses) == 0 {
		addresses = []string{"honest:1"}
	}
	client, err := api.Connect(n.t.Context(), n.Genesis, DeriveKey(role), addresses, n.Dial)
	if err != nil {
		n.t.Fatal(err)
	}
	n.t.Cleanup(client.Close)
	return client
}

// SetHalted stops or resumes block production. Submitted transactions stay pending.
func (n *Network) SetHalted(isHalted bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isHalted = isHalted
}

// EncodeSnapshot returns a snapshot of State between two blocks.
func (n *Network) EncodeSnapshot() []byte {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.State.EncodeSnapshot()
}

// SetMaxBlockBytes limits the bodies of later blocks to size.
func (n *Network) SetMaxBlockBytes(size int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.maxBlockBytes = size
}

// SetFalseSlots gives later blocks the slots in slotsByHeight, as one proposer could before format 3.
func (n *Network) SetFalseSlots(slotsByHeight map[uint64]uint64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.falseSlots = slotsByHeight
}

// ChangeRoster puts change in the next block. added holds the vote keys of the members that it appends.
func (n *Network) ChangeRoster(change chain.RosterChange, added ...*bls.PrivateKey) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.change, n.Signers = &change, append(n.Signers, added...)
}

// Upgrade returns after a restart block and the first block of the current format.
func (n *Network) Upgrade() {
	n.ChangeRoster(chain.RosterChange{Epoch: n.directory.Roster.Epoch, RestartHeight: n.State.GetSummary().Height + 1, Format: chain.CurrentFormat})
	n.AdvanceBlocks(2)
}

// GetFormat returns the format of the next block.
func (n *Network) GetFormat() chain.Format {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.directory.Roster.Format
}

// Execute signs contents with the keys of signers, and returns after its block. Before format 5, an account kind
// gets EncodingPacked.
func (n *Network) Execute(contents ledger.UnsignedTransaction, signers ...any) ledger.Transaction {
	n.t.Helper()
	if contents.Kind.GetClass() == ledger.ClassAccount && n.GetFormat() < chain.Format5 {
		contents.Encoding = ledger.EncodingPacked
	}
	var keys []ed25519.PrivateKey
	for _, signer := range signers {
		keys = append(keys, DeriveKey(signer))
	}
	transaction, err := contents.Sign(n.Genesis.ID(), keys...)
	if err == nil {
		err = n.Submit(n.t.Context(), [][]byte{transaction})
	}
	if err != nil {
		n.t.Fatal(err)
	}
	n.AdvanceBlocks(1)
	return transaction
}

// BuildApproval returns the first approval of the payout with id, which account 0 funds and pays. rows must ascend.
func BuildApproval(id ledger.PayoutID, rows ...ledger.Output) ledger.UnsignedTransaction {
	const expirySlot = 1000
	payers := []uint32{0}
	return ledger.UnsignedTransaction{
		Kind: ledger.KindFundPayout, ExpirySlot: expirySlot, Payout: id, Payers: payers, Outputs: rows,
		Revision: &ledger.Revision{Digest: system.ComputeApprovalDigest(payers, rows), TransactionCount: 1},
	}
}

// AdvanceBlocks returns after count block intervals of the bubble's clock.
func (n *Network) AdvanceBlocks(count int) {
	<-time.After(time.Duration(count)*n.Genesis.Parameters.BlockInterval + time.Millisecond)
}

func (n *Network) signAsQuorum(message []byte) (chain.Bitmap, chain.Signature) {
	var signatures []chain.Signature
	for id := range n.directory.Roster.Occupied().All() {
		signatures = append(signatures, n.Signers[id].Sign(message))
	}
	aggregate, _ := new(bls.Scheme).Aggregate(signatures) // The signatures are valid points.
	return n.directory.Roster.Occupied(), aggregate
}

func (n *Network) produceBlock() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isHalted {
		return nil
	}
	height, chainID := n.header.Height+1, n.Genesis.ID()
	var actions chain.Actions
	var round uint32
	if n.change != nil && n.change.RestartHeight != 0 {
		actions.Change, round = &chain.CertifiedChange{Change: *n.change}, chain.RestartRound
	} else if n.change != nil {
		signers, signature := n.signAsQuorum(n.change.SignBytes(chainID))
		actions.Change = &chain.CertifiedChange{Change: *n.change, Signers: signers, Signature: signature}
	}
	batch, err := n.State.Check(n.pending)
	if err != nil {
		return err
	}
	execution := n.State.Execute(height, []*ledgerstate.Batch{batch}, cmp.Or(n.maxBlockBytes, n.Genesis.Parameters.MaxBlockBytes))
	block, err := assembly.Parent{Genesis: n.Genesis, Header: n.header, Directory: n.directory}.Assemble(new(bls.Scheme), execution, actions, 0, round)
	if err != nil {
		return err
	}
	block.Header.Slot = cmp.Or(n.falseSlots[height], height)
	proof := chain.BlockProof{Header: block.Header}
	if round != 0 {
		proof.Certificate.Round = round + 1
	}
	vote := chain.Vote{Type: chain.Precommit, Height: height, Round: proof.Certificate.Round, Block: proof.Header.Hash()}
	proof.Certificate.Signers, proof.Certificate.Signature = n.signAsQuorum(vote.SignBytes(chainID))
	if n.change != nil {
		n.transitions = append(n.transitions, chain.Transition{Proof: proof, Change: *n.change}.Append(nil))
	}
	n.records = append(n.records, block.BuildRecord(proof.Certificate))
	n.State.Commit(execution)
	n.header, n.directory, n.pending, n.change = proof.Header, block.Directory, nil, nil
	n.State.SetParent(n.header, n.directory.Roster)
	return nil
}

// GetState implements api.Backend.
func (n *Network) GetState() (*ledgerstate.State, error) { return n.State, nil }

// LoadAllocation implements api.Backend.
func (n *Network) LoadAllocation() (ledger.Allocation, error) { return n.allocation, nil }

// Submit implements api.Backend. It refuses what the format does not admit, so that no test relies on a dropped transaction.
func (n *Network) Submit(_ context.Context, transactions [][]byte) error {
	for _, transaction := range transactions {
		contents, err := ledger.Transaction(transaction).Decode()
		if err != nil {
			return err
		}
		if isOld, format := !contents.IsCurrent(), n.GetFormat(); isOld && format >= chain.Format5 ||
			!isOld && format < chain.Format5 && contents.Kind.GetClass() == ledger.ClassAccount {
			return fmt.Errorf("format %d does not admit this %v", format, contents.Kind)
		}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.pending = append(n.pending, slices.Concat(transactions...)...)
	return nil
}

// ReadRecord implements api.Backend.
func (n *Network) ReadRecord(height uint64) (store.Record, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if height == 0 || height > uint64(len(n.records)) {
		return store.Record{}, fmt.Errorf("no block at height %d", height)
	}
	return n.records[height-1], nil
}

// ReadTransition implements api.Backend.
func (n *Network) ReadTransition(epoch uint32) ([]byte, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.transitions[epoch], nil
}
