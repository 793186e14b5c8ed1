package client

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/ledger"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
	"github.com/bilvana/mixledger/internal/mixnet/mix"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/mixkey"
	"github.com/bilvana/mixledger/internal/transport/peerwatch"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

const (
	slotLength     = 10 * time.Second
	commitOffset   = 3500 * time.Millisecond
	meshDelay      = 60 * time.Millisecond
	accountCount   = 300
	openingBalance = 1_000_000
)

var testAuthority = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

var getTestIssuer = sync.OnceValue(func() *token.Issuer {
	issuer, err := token.NewIssuer(testAuthority, time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC))
	if err != nil {
		panic(err)
	}
	return issuer
})

func getAccountSeed(account uint32) [32]byte {
	return chain.ComputeHash("test account", fmt.Append(nil, account))
}

var getAllocation = sync.OnceValue(func() ledger.Allocation {
	allocation := make(ledger.Allocation, accountCount)
	for account := range allocation {
		credentials := Credentials{AccountSeed: getAccountSeed(uint32(account))}
		allocation[account] = ledger.OpeningAccount{Key: credentials.GetAccountPublicKey(), Balance: openingBalance}
	}
	return allocation
})

type testValidator struct {
	mixer          *mix.Mixer
	server         *phonelink.Server
	ring           *mixkey.Ring
	handshakeFrame []byte
	// A dead validator exchanges nothing; a partitioned one reaches only its phones; a
	// censoring one acknowledges its phones' frames and discards them.
	isDead, isPartitioned, isCensoring bool
}

type testBlock struct{ body, results []byte }

// testNetwork runs the production mixes, phone link and ledger inside a synctest bubble.
// In the role of consensus it commits one block at commitOffset into each slot.
type testNetwork struct {
	t       *testing.T
	chain   *chaintest.Network
	network *Network
	state   *ledgerstate.State

	mutex      sync.Mutex
	validators []*testValidator
	sockets    map[netip.AddrPort]*testSocket
	portCount  uint16
	unroutable []string // former addresses of validators
	blocks     []testBlock
	pool       ledgerstate.Pool
	isHalted   bool
	isStopped  bool
	// Datagrams between phones and entries are held until stalledUntil.
	stalledUntil time.Time
	actions      chain.Actions
	// rewriteAnswer, if set, replaces each answer of an exit.
	rewriteAnswer func(request ledger.Request, answer []byte) []byte
	requests      []ledger.Request
}

// runNetwork calls test with a network of entryCount entries, one middle and one exit.
func runNetwork(t *testing.T, entryCount int, adjust func(*chain.Parameters), test func(n *testNetwork)) {
	t.Helper()
	t.Parallel()
	getTestIssuer()
	synctest.Test(t, func(t *testing.T) {
		parameters := chain.GetDefaultParameters("")
		parameters.NodeLoopInterval = 1e6 * time.Minute
		if adjust != nil {
			adjust(&parameters)
		}
		n := newTestNetwork(t, entryCount, parameters)
		defer n.stop()
		test(n)
	})
}

func usePoisson(parameters *chain.Parameters) {
	loopInterval := parameters.NodeLoopInterval
	*parameters = chain.GetDefaultParameters(chain.SchedulePoisson)
	parameters.NodeLoopInterval = loopInterval
}

func formatValidatorAddress(id int) string { return fmt.Sprintf("10.0.0.%d:7400", id+1) }

func newTestNetwork(t *testing.T, entryCount int, parameters chain.Parameters) *testNetwork {
	n := &testNetwork{
		t: t, chain: chaintest.NewNetwork(t, entryCount+2, parameters), sockets: make(map[netip.AddrPort]*testSocket),
	}
	genesis := &chain.Genesis{
		Format: chain.GenesisFormat, Time: n.chain.Genesis.Time, Parameters: parameters, AccountRoot: getAllocation().ComputeRoot(),
		Roles: chain.Roles{TokenAuthority: chain.Key(testAuthority[32:])}, Members: slices.Clone(n.chain.Genesis.Members),
	}
	for id := range genesis.Members {
		member := &genesis.Members[id]
		member.Address, member.LinkKey = formatValidatorAddress(id), phonelink.DerivePublicKey(chain.ComputeHash("link", []byte(member.Name)))
		member.Layer = uint8(max(chain.LayerEntry, id-entryCount+chain.LayerMiddle))
	}
	genesisFile, err := genesis.Encode()
	n.require(err)
	n.network, err = NewNetwork(genesisFile)
	n.require(err)
	n.state, err = ledgerstate.NewState(genesis, getAllocation())
	n.require(err)
	n.chain.Genesis, n.chain.Directory, n.chain.Proof.Header = genesis, genesis.Directory(), genesis.Header()
	for _, member := range genesis.Members {
		n.validators = append(n.validators, &testValidator{ring: mixkey.NewRing(n.chain.GetValidator(member.Name).MixSeed, func(mixkey.Seed) error { return nil })})
	}
	for id := range n.validators {
		n.startValidator(chain.ValidatorID(id))
	}
	time.AfterFunc(slotLength+commitOffset, n.commitBlock)
	return n
}

func (n *testNetwork) require(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

// update runs change with the network's mutex held.
func (n *testNetwork) update(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
}

func (n *testNetwork) startValidator(id chain.ValidatorID) {
	validator, genesis := n.validators[id], n.chain.Genesis
	clock := peerwatch.NewClock(time.Now())
	clock.SetOffset(0)
	sendAt := func(departure time.Time, to chain.ValidatorID, data []byte) {
		time.AfterFunc(time.Until(departure)+meshDelay, func() {
			if n.isConnected(id) && n.isConnected(to) {
				n.validators[to].mixer.HandleMessage(id, slices.Clone(data))
			}
		})
	}
	validator.mixer = mix.New(mix.Config{
		Genesis: genesis, Clock: clock, UplinkBitsPerSecond: 20e6, Answer: n.answerRequests,
		Scheme: n.chain.Scheme, Signer: n.chain.GetValidator(genesis.Members[id].Name).VoteKey,
		SendAt: sendAt, SendBundle: func(to chain.ValidatorID, data []byte) { sendAt(time.Now(), to, data) },
		ListPhones: func() (phones []mix.Phone) {
			for _, session := range n.getServer(id).ListSessions() {
				phones = append(phones, session)
			}
			return phones
		},
		ReadTransition: func(epoch uint32) (transition []byte, err error) {
			n.update(func() { transition = n.chain.Transitions[epoch].Append(nil) })
			return transition, nil
		},
	})
	n.restartServer(id)
	n.update(func() { n.publishState(id) })
	go validator.mixer.Run()
}

// restartServer gives validator id a phone link server without sessions.
func (n *testNetwork) restartServer(id chain.ValidatorID) {
	validator, genesis := n.validators[id], n.chain.Genesis
	address := netip.MustParseAddrPort(formatValidatorAddress(int(id)))
	server := phonelink.NewServer(phonelink.Config{
		PrivateKey: chain.ComputeHash("link", []byte(genesis.Members[id].Name)), NetworkID: genesis.ID(),
		TokenAuthority: genesis.Roles.TokenAuthority, Now: time.Now,
		// The server's lock is held here, and the network's is taken before it elsewhere.
		Send: func(datagram udp.Datagram) { go n.sendDownlink(validator, address, datagram.Address, datagram.Data) },
		ReadTransition: func(epoch uint32) (transition []byte) {
			n.update(func() {
				if int(epoch) < len(n.chain.Transitions) {
					transition = n.chain.Transitions[epoch].Append(nil)
				}
			})
			return transition
		},
		BuildHandshakeFrame: func() (handshakeFrame []byte) {
			n.update(func() {
				if genesis.Members[id].Layer == chain.LayerEntry {
					handshakeFrame = validator.handshakeFrame
				}
			})
			return handshakeFrame
		},
		OnFrame: func(session *phonelink.Session, frame []byte) {
			var isCensoring bool
			if n.update(func() { isCensoring = validator.isCensoring }); !isCensoring {
				validator.mixer.HandleFrame(session, frame)
			}
		},
	})
	n.update(func() { validator.server, server = server, validator.server })
	if server != nil {
		server.Close()
	}
}

func (n *testNetwork) getServer(id chain.ValidatorID) (server *phonelink.Server) {
	n.update(func() { server = n.validators[id].server })
	return server
}

func (n *testNetwork) isConnected(id chain.ValidatorID) (isConnected bool) {
	n.update(func() { isConnected = !n.isStopped && !n.validators[id].isDead && !n.validators[id].isPartitioned })
	return isConnected
}

func (n *testNetwork) publishState(id chain.ValidatorID) {
	validator, proof := n.validators[id], n.chain.Proof
	keys, err := validator.ring.Update(n.chain.Directory, id, proof.Header.Height%n.chain.Genesis.Parameters.MixKeyEpochBlocks)
	if err != nil {
		n.t.Error(err)
	}
	validator.handshakeFrame = message.Downlink{Proof: &proof}.Encode()
	validator.mixer.SetChainState(&mix.ChainState{Proof: proof, Directory: n.chain.Directory, Self: id, Keys: keys})
}

func (n *testNetwork) answerRequests(encoded [][]byte) [][]byte {
	requests := make([]ledger.Request, len(encoded))
	for index, data := range encoded {
		requests[index], _ = ledger.DecodeRequest(data)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.requests = append(n.requests, requests...)
	answers := n.state.AnswerBatch(requests, n, message.AnswerSize)
	for i := range answers {
		if n.rewriteAnswer != nil {
			answers[i] = n.rewriteAnswer(requests[i], answers[i])
		}
	}
	return answers
}

// ReadBlock implements ledgerstate.BlockSource. The caller holds the mutex.
func (n *testNetwork) ReadBlock(height uint64) (body, results []byte, err error) {
	if height == 0 || height > uint64(len(n.blocks)) {
		return nil, nil, errors.New("no such block")
	}
	return n.blocks[height-1].body, n.blocks[height-1].results, nil
}

// commitBlock executes what the exits hold, and marks dead and partitioned validators as not live.
func (n *testNetwork) commitBlock() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isStopped {
		return
	}
	time.AfterFunc(slotLength, n.commitBlock)
	genesis, directory := n.chain.Genesis, *n.chain.Directory
	for id, validator := range n.validators {
		if directory.Live.Set(chain.ValidatorID(id)); validator.isDead || validator.isPartitioned {
			directory.Live.Clear(chain.ValidatorID(id))
		}
		for _, data := range validator.mixer.TakeRequests(time.Now()) {
			request, _ := ledger.DecodeRequest(data)
			if batch, err := n.state.Check(request.Transactions); err == nil {
				n.pool.Add(batch)
			}
		}
	}
	if n.isHalted {
		return
	}
	batch, err := n.state.Check(slices.Concat(n.pool.Select(1<<20, 0)...))
	execution := n.state.Execute(uint64(len(n.blocks)+1), []*ledgerstate.Batch{batch}, 1<<20)
	n.state.Commit(execution)
	n.pool.Prune(n.state, 3)
	n.blocks = append(n.blocks, testBlock{execution.Body, execution.Results})

	header := chain.Header{Height: execution.Height, Slot: genesis.GetSlot(time.Now()), AccountRoot: execution.AccountRoot}
	next, applyErr := directory.Apply(n.chain.Scheme, genesis, header.Height, 0, n.actions)
	if err := errors.Join(err, applyErr); err != nil {
		n.t.Error(err)
		return
	}
	next.FillHeader(&header)
	n.chain.Proof, n.chain.Directory = n.chain.Certify(n.t, header, directory.Roster.Occupied()), next
	if n.actions.Change != nil {
		n.chain.Transitions = append(n.chain.Transitions, chain.Transition{Proof: n.chain.Proof, Change: n.actions.Change.Change})
	}
	n.actions = chain.Actions{}
	for id := range next.Live.All() {
		n.publishState(id)
	}
}

func (n *testNetwork) stop() {
	n.update(func() { n.isStopped = true })
	for _, validator := range n.validators {
		validator.mixer.Stop()
		validator.server.Close()
	}
}

// listExecuted returns the ledger's transactions of account.
func (n *testNetwork) listExecuted(account uint32) (executed []ledger.ExecutedTransaction) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, block := range n.blocks {
		transactions, err := ledger.DecodeBlock(block.body, block.results)
		n.require(err)
		executed = append(executed, slices.DeleteFunc(transactions, func(t ledger.ExecutedTransaction) bool { return t.Account != account })...)
	}
	return executed
}

func (n *testNetwork) expectSpent(account uint32, expected uint64) {
	n.t.Helper()
	if state, _ := n.state.GetAccount(account); openingBalance-state.Balance != expected {
		n.t.Fatalf("account %d has spent %d, expected %d", account, openingBalance-state.Balance, expected)
	}
}

// advanceToOffset advances the bubble's clock to the next time that is offset into a slot.
func (n *testNetwork) advanceToOffset(offset time.Duration) {
	time.Sleep((offset - time.Since(n.chain.Genesis.Time)%slotLength + slotLength) % slotLength)
}

// waitUntil advances the bubble's clock until condition holds, and returns the time that took.
func (n *testNetwork) waitUntil(description string, timeout time.Duration, condition func() bool) time.Duration {
	n.t.Helper()
	start := time.Now()
	for synctest.Wait(); !condition(); synctest.Wait() {
		if time.Since(start) >= timeout {
			n.t.Fatalf("timeout of %v expired while waiting until %s", timeout, description)
		}
		time.Sleep(50 * time.Millisecond)
	}
	return time.Since(start)
}
