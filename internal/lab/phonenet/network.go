// Package phonenet is the network that tests of the phone's code connect to. It runs the production mixes, phone
// link and ledger inside a synctest bubble, and imports nothing of the phone.
package phonenet

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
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

// Constants of every Network.
const (
	SlotLength     = 10 * time.Second
	CommitOffset   = 3500 * time.Millisecond
	meshDelay      = 60 * time.Millisecond
	AccountCount   = 300
	OpeningBalance = 1_000_000
)

// Authority is the token authority of genesis.
var Authority = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// GetIssuer returns an issuer of tokens that outlast every test.
var GetIssuer = sync.OnceValue(func() *token.Issuer {
	issuer, err := token.NewIssuer(Authority, time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC))
	if err != nil {
		panic(err)
	}
	return issuer
})

// GetAccountSeed returns the Ed25519 seed of an account of genesis.
func GetAccountSeed(account uint32) [32]byte {
	return chain.ComputeHash("test account", fmt.Append(nil, account))
}

// GetAllocation returns the accounts of genesis.
var GetAllocation = sync.OnceValue(func() ledger.Allocation {
	allocation := make(ledger.Allocation, AccountCount)
	for account := range allocation {
		seed := GetAccountSeed(uint32(account))
		key := ed25519.NewKeyFromSeed(seed[:])[ed25519.SeedSize:]
		allocation[account] = ledger.OpeningAccount{Key: [32]byte(key), Balance: OpeningBalance}
	}
	return allocation
})

// BuildAllocation returns GetAllocation, cut or extended to accountCount. Nobody has the key of an added account.
func BuildAllocation(accountCount int) ledger.Allocation {
	allocation := slices.Clone(GetAllocation()[:min(accountCount, AccountCount)])
	for account := len(allocation); account < accountCount; account++ {
		allocation = append(allocation, ledger.OpeningAccount{Key: GetAccountSeed(uint32(account)), Balance: OpeningBalance})
	}
	return allocation
}

// Validator is one mix with its phone link.
type Validator struct {
	Mixer          *mix.Mixer
	server         *phonelink.Server
	Ring           *mixkey.Ring
	handshakeFrame []byte
	height         uint64
	// A dead validator exchanges nothing; a partitioned one reaches only its phones; a
	// censoring one acknowledges its phones' frames and discards them.
	IsDead, IsPartitioned, IsCensoring bool
	// PhoneClockSkew is added to the network time that the validator tells phones.
	PhoneClockSkew time.Duration
	// The filters, if set, run with the network's mutex held. AcceptMessage and AcceptFrame select what reaches
	// the Mixer. RewriteFrame replaces each frame to a phone, and drops it by returning nil.
	AcceptMessage func(from chain.ValidatorID, data []byte) bool
	AcceptFrame   func(session *phonelink.Session, frame []byte) bool
	RewriteFrame  func(session *phonelink.Session, frame []byte) []byte
	// RewriteAnswer, if set, follows Network.RewriteAnswer for the answers of this exit.
	RewriteAnswer func(request ledger.Request, answer []byte) []byte
	// HandshakeProof, if not nil, replaces the latest proof in handshake responses.
	HandshakeProof *chain.BlockProof
	// With OmitsHandshakeProof, handshake responses have no proof.
	OmitsHandshakeProof bool
	// PhoneCapacity, unless it is 0, is the number of phones that the entry's CPU seems to serve.
	PhoneCapacity atomic.Int64
	// SendDelay is the time.Duration for which the phone link's datagrams seem to queue.
	SendDelay atomic.Int64
}

func (v *Validator) getDatagramCosts() (costs mix.DatagramCosts) {
	if capacity := v.PhoneCapacity.Load(); capacity > 0 {
		costs.Handling = SlotLength / 6 / time.Duration(capacity)
	}
	return costs
}

// filteredSession applies Validator.RewriteFrame.
type filteredSession struct {
	*phonelink.Session
	n         *Network
	validator *Validator
}

func (s filteredSession) SendPeriodic(frame []byte, lifetime, period time.Duration) error {
	s.n.Update(func() {
		if rewrite := s.validator.RewriteFrame; rewrite != nil {
			frame = rewrite(s.Session, frame)
		}
	})
	if frame == nil {
		return nil
	}
	return s.Session.SendPeriodic(frame, lifetime, period)
}

type block struct{ body, results []byte }

// Network commits one block at CommitOffset into each slot, in the role of consensus. Change its fields,
// and those of its validators and sockets, inside Update.
type Network struct {
	t           *testing.T
	Chain       *chaintest.Network
	GenesisFile []byte
	allocation  ledger.Allocation
	State       *ledgerstate.State

	downlinkMutex sync.Mutex
	downlinks     []queuedDownlink

	mutex      sync.Mutex
	Validators []*Validator
	sockets    map[netip.AddrPort]*Socket
	portCount  uint16
	Unroutable []string // former addresses of validators
	Blocks     []block
	Pool       ledgerstate.Pool
	// LossBurst is the mean length of the loss episodes on links that are set afterwards.
	LossBurst time.Duration
	IsHalted  bool
	// Unless LateCommitPeriod is 0, one block in so many is committed after its slot's frames.
	LateCommitPeriod uint64
	isStopped        bool
	sendsProbes      bool
	// SlotError is added to Header.Slot of each block.
	SlotError uint64
	// Datagrams between phones and entries are held until StalledUntil.
	StalledUntil time.Time
	Actions      chain.Actions
	// BuildFiller, if set, returns payments to append to a block. Their signatures are not checked.
	BuildFiller func() []byte
	// RewriteAnswer, if set, replaces each answer of an exit.
	RewriteAnswer func(request ledger.Request, answer []byte) []byte
	Requests      []ledger.Request
}

// Run calls test with a network of entryCount entries, one middle and one exit.
func Run(t *testing.T, entryCount int, adjust func(*chain.Parameters), test func(t *testing.T, n *Network)) {
	t.Helper()
	RunLayers(t, [chain.LayerCount]int{entryCount, 1, 1}, adjust, test)
}

// RunLayers is Run with any size of each layer. Validators are numbered layer by layer.
func RunLayers(t *testing.T, sizes [chain.LayerCount]int, adjust func(*chain.Parameters), test func(*testing.T, *Network)) {
	t.Helper()
	t.Parallel()
	RunSerially(t, sizes, adjust, test)
}

// RunSerially is RunLayers for a test that must not run in parallel with others.
func RunSerially(t *testing.T, sizes [chain.LayerCount]int, adjust func(*chain.Parameters), test func(*testing.T, *Network)) {
	t.Helper()
	runInFormat(t, chain.GenesisFormat, AccountCount, sizes, adjust, test)
}

// RunInFormat4 is Run with one entry, on a chain that admits the transactions of earlier releases until UpgradeFormat.
func RunInFormat4(t *testing.T, adjust func(*chain.Parameters), test func(*testing.T, *Network)) {
	t.Helper()
	t.Parallel()
	runInFormat(t, chain.Format4, AccountCount, [chain.LayerCount]int{1, 1, 1}, adjust, test)
}

// RunSeriallyWithAccounts is RunSerially with one validator in each layer and accountCount accounts.
func RunSeriallyWithAccounts(t *testing.T, accountCount int, adjust func(*chain.Parameters), test func(*testing.T, *Network)) {
	t.Helper()
	runInFormat(t, chain.GenesisFormat, accountCount, [chain.LayerCount]int{1, 1, 1}, adjust, test)
}

func runInFormat(t *testing.T, format chain.Format, accountCount int, sizes [chain.LayerCount]int, adjust func(*chain.Parameters), test func(*testing.T, *Network)) {
	t.Helper()
	GetIssuer()
	synctest.Test(t, func(t *testing.T) {
		parameters := chain.GetDefaultParameters("")
		parameters.NodeLoopInterval = 1e6 * time.Minute
		if adjust != nil {
			adjust(&parameters)
		}
		n := newNetwork(t, format, BuildAllocation(accountCount), sizes, parameters)
		defer n.stop()
		test(t, n)
	})
}

// UsePoisson selects the Poisson schedule.
func UsePoisson(parameters *chain.Parameters) {
	loopInterval := parameters.NodeLoopInterval
	*parameters = chain.GetDefaultParameters(chain.SchedulePoisson)
	parameters.NodeLoopInterval = loopInterval
}

// UseShortDelays makes a packet almost certain to reach its slot's block.
func UseShortDelays(parameters *chain.Parameters) { parameters.MeanHopDelay = 20 * time.Millisecond }

// UseServiceHours returns UseShortDelays with the service hours of text. A Network starts at midnight UTC.
func UseServiceHours(text string) func(*chain.Parameters) {
	return func(parameters *chain.Parameters) {
		UseShortDelays(parameters)
		if err := parameters.ServiceHours.UnmarshalText([]byte(text)); err != nil {
			panic(err)
		}
	}
}

// DisableLoops leaves phones only their payload packets.
func DisableLoops(parameters *chain.Parameters) { parameters.PhoneLoopInterval = 1e6 * time.Minute }

func formatValidatorAddress(id int) string { return fmt.Sprintf("10.0.0.%d:7400", id+1) }

func newNetwork(t *testing.T, format chain.Format, allocation ledger.Allocation, sizes [chain.LayerCount]int, parameters chain.Parameters) *Network {
	var layers []uint8
	for index, size := range sizes {
		layers = append(layers, slices.Repeat([]uint8{uint8(index + 1)}, size)...)
	}
	n := &Network{
		t: t, allocation: allocation, Chain: chaintest.NewNetwork(t, len(layers), parameters), sockets: make(map[netip.AddrPort]*Socket),
	}
	genesis := &chain.Genesis{
		Format: format, Time: n.Chain.Genesis.Time, Parameters: parameters, AccountRoot: allocation.ComputeRoot(),
		Roles: chain.Roles{TokenAuthority: chain.Key(Authority[32:]), Approvers: ListApproverKeys()}, Members: slices.Clone(n.Chain.Genesis.Members),
	}
	for id := range genesis.Members {
		member := &genesis.Members[id]
		member.Address, member.LinkKey = formatValidatorAddress(id), phonelink.DerivePublicKey(chain.ComputeHash("link", []byte(member.Name)))
		member.Layer = layers[id]
	}
	var err error
	n.GenesisFile, err = genesis.Encode()
	n.Require(err)
	n.State, err = ledgerstate.NewState(genesis, allocation)
	n.Require(err)
	n.Chain.Genesis, n.Chain.Directory, n.Chain.Proof.Header = genesis, genesis.Directory(), genesis.Header()
	for _, member := range genesis.Members {
		n.Validators = append(n.Validators, &Validator{Ring: mixkey.NewRing(n.Chain.GetValidator(member.Name).MixSeed, func(mixkey.Seed) error { return nil })})
	}
	for id := range n.Validators {
		n.startValidator(chain.ValidatorID(id))
	}
	time.AfterFunc(SlotLength+CommitOffset, n.commitBlock)
	return n
}

// Require ends the test if err is not nil.
func (n *Network) Require(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

// Update runs change with the network's mutex held.
func (n *Network) Update(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
}

func (n *Network) startValidator(id chain.ValidatorID) {
	validator, genesis := n.Validators[id], n.Chain.Genesis
	clock := peerwatch.NewClock(time.Now)
	clock.SetOffset(0)
	sendAt := func(departure time.Time, to chain.ValidatorID, data []byte) {
		time.AfterFunc(time.Until(departure)+meshDelay, func() {
			isAccepted := n.isConnected(id) && n.isConnected(to)
			n.Update(func() {
				accept := n.Validators[to].AcceptMessage
				isAccepted = isAccepted && (accept == nil || accept(id, slices.Clone(data)))
			})
			if isAccepted {
				n.Validators[to].Mixer.HandleMessage(id, slices.Clone(data))
			}
		})
	}
	validator.Mixer = mix.New(mix.Config{
		Genesis: genesis, Clock: clock, UplinkBitsPerSecond: 20e6, SendsProbes: n.sendsProbes,
		Answer: func(encoded [][]byte) [][]byte { return n.answerRequests(validator, encoded) },
		Scheme: n.Chain.CachedScheme, Signer: n.Chain.GetValidator(genesis.Members[id].Name).VoteKey,
		SendAt: sendAt, SendBundle: func(to chain.ValidatorID, _ bool, data []byte) { sendAt(time.Now(), to, data) },
		GetDatagramCosts: validator.getDatagramCosts,
		OnPartialShare:   func() { n.GetServer(id).AllowSilence(chain.MaxSkippedSlots * SlotLength) },
		ListPhones: func() (phones []mix.Phone) {
			for _, session := range n.GetServer(id).ListSessions() {
				phones = append(phones, filteredSession{session, n, validator})
			}
			return phones
		},
		ReadTransition: func(epoch uint32) (transition []byte, err error) {
			n.Update(func() { transition = n.Chain.Transitions[epoch].Append(nil) })
			return transition, nil
		},
	})
	n.RelaunchServer(id)
	n.Update(func() { n.publishState(id) })
	go validator.Mixer.Run()
}

// StartProbes replaces the mixers with ones that send probes and report their lossy hops. Call it before the first slot ends.
func (n *Network) StartProbes() {
	n.Update(func() { n.sendsProbes = true })
	for id, validator := range n.Validators {
		validator.Mixer.Stop()
		n.startValidator(chain.ValidatorID(id))
	}
}

// RelaunchServer gives validator id a phone link server without sessions.
func (n *Network) RelaunchServer(id chain.ValidatorID) {
	validator, genesis := n.Validators[id], n.Chain.Genesis
	address := netip.MustParseAddrPort(formatValidatorAddress(int(id)))
	server := phonelink.NewServer(phonelink.Config{
		PrivateKey: chain.ComputeHash("link", []byte(genesis.Members[id].Name)), NetworkID: genesis.ID(),
		TokenAuthority: genesis.Roles.TokenAuthority,
		Now: func() (now time.Time) {
			n.Update(func() { now = time.Now().Add(validator.PhoneClockSkew) })
			return now
		},
		Send: func(datagram udp.Datagram) { n.queueDownlink(queuedDownlink{validator, address, datagram}) },
		ReadTransition: func(epoch uint32) (transition []byte) {
			n.Update(func() {
				if int(epoch) < len(n.Chain.Transitions) {
					transition = n.Chain.Transitions[epoch].Append(nil)
				}
			})
			return transition
		},
		GetSendDelay: func() time.Duration { return time.Duration(validator.SendDelay.Load()) },
		HasRoom:      func() bool { return validator.Mixer.HasRoom(n.GetServer(id).CountDevices()) },
		GetHeight: func() (height uint64) {
			n.Update(func() { height = validator.height })
			return height
		},
		BuildHandshakeFrame: func() (handshakeFrame []byte) {
			n.Update(func() {
				if genesis.Members[id].Layer == chain.LayerEntry {
					handshakeFrame = validator.handshakeFrame
				}
				if validator.HandshakeProof != nil || validator.OmitsHandshakeProof {
					handshakeFrame = message.Downlink{Proof: validator.HandshakeProof}.Encode()
				}
			})
			return handshakeFrame
		},
		OnFrame: func(session *phonelink.Session, frame []byte) {
			var isAccepted bool
			n.Update(func() {
				isAccepted = !validator.IsCensoring && (validator.AcceptFrame == nil || validator.AcceptFrame(session, frame))
			})
			if isAccepted {
				n.DeliverFrame(id, session, frame)
			}
		},
	})
	n.Update(func() { validator.server, server = server, validator.server })
	if server != nil {
		server.Close()
	}
}

// DeliverFrame gives frame to the Mixer of validator id, without calling AcceptFrame.
func (n *Network) DeliverFrame(id chain.ValidatorID, session *phonelink.Session, frame []byte) {
	validator := n.Validators[id]
	validator.Mixer.HandleFrame(filteredSession{session, n, validator}, frame)
}

// GetServer returns the phone link server of validator id.
func (n *Network) GetServer(id chain.ValidatorID) (server *phonelink.Server) {
	n.Update(func() { server = n.Validators[id].server })
	return server
}

func (n *Network) isConnected(id chain.ValidatorID) (isConnected bool) {
	n.Update(func() { isConnected = !n.isStopped && !n.Validators[id].IsDead && !n.Validators[id].IsPartitioned })
	return isConnected
}

func (n *Network) publishState(id chain.ValidatorID) {
	validator, proof := n.Validators[id], n.Chain.Proof
	keys, err := validator.Ring.Update(n.Chain.Directory, id, proof.Header.Height%n.Chain.Genesis.Parameters.MixKeyEpochBlocks)
	if err != nil {
		n.t.Error(err)
	}
	validator.height = proof.Header.Height
	validator.handshakeFrame = message.Downlink{Proof: &proof}.Encode()
	validator.Mixer.SetChainState(&mix.ChainState{Proof: proof, Directory: n.Chain.Directory, Self: id, Keys: keys})
}

func (n *Network) answerRequests(exit *Validator, encoded [][]byte) [][]byte {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	requests := n.State.DecodeRequests(encoded)
	n.Requests = append(n.Requests, requests...)
	answers := ledger.SetUnpackFailures(n.State.AnswerBatch(requests, n, message.AnswerSize), requests, message.AnswerSize)
	for i := range answers {
		if n.RewriteAnswer != nil {
			answers[i] = n.RewriteAnswer(requests[i], answers[i])
		}
		if exit.RewriteAnswer != nil {
			answers[i] = exit.RewriteAnswer(requests[i], answers[i])
		}
	}
	return answers
}

// ReadBlock implements ledgerstate.BlockSource. The caller holds the mutex.
func (n *Network) ReadBlock(height uint64) (body, results []byte, err error) {
	if height == 0 || height > uint64(len(n.Blocks)) {
		return nil, nil, errors.New("no such block")
	}
	return n.Blocks[height-1].body, n.Blocks[height-1].results, nil
}

// commitBlock executes what the exits hold, and marks dead and partitioned validators as not live.
func (n *Network) commitBlock() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isStopped {
		return
	}
	genesis, directory := n.Chain.Genesis, *n.Chain.Directory
	nextSlot, offset := genesis.GetSlot(time.Now())+1, CommitOffset
	if n.LateCommitPeriod > 0 && nextSlot%n.LateCommitPeriod == 0 {
		offset = SlotLength * 99 / 100
	}
	time.AfterFunc(time.Until(genesis.GetSlotStart(nextSlot).Add(offset)), n.commitBlock)
	for id, validator := range n.Validators {
		if directory.Live.Set(chain.ValidatorID(id)); validator.IsDead || validator.IsPartitioned {
			directory.Live.Clear(chain.ValidatorID(id))
		}
		for _, request := range n.State.DecodeRequests(validator.Mixer.TakeRequests(time.Now())) {
			if batch, err := n.State.Check(request.Transactions); err == nil {
				n.Pool.Add(batch)
			}
		}
	}
	if n.IsHalted {
		return
	}
	batch, err := n.State.Check(slices.Concat(n.Pool.Select(1<<20, 0)...))
	execution := n.State.Execute(uint64(len(n.Blocks)+1), []*ledgerstate.Batch{batch}, 1<<20)
	if err == nil && n.BuildFiller != nil {
		execution, err = n.State.ReplayStored(execution.Height, slices.Concat(execution.Body, n.BuildFiller()))
		if err != nil {
			n.t.Error(err)
			return
		}
	}
	n.State.Commit(execution)
	n.Pool.Prune(n.State, 3)
	n.Blocks = append(n.Blocks, block{execution.Body, execution.Results})

	header := chain.Header{Height: execution.Height, AccountRoot: execution.AccountRoot}
	header.Slot = genesis.GetSlot(time.Now()) + n.SlotError
	var round uint32
	if n.Actions.Change != nil && n.Actions.Change.Change.RestartHeight > 0 {
		round = chain.RestartRound
	}
	for id := range directory.Live.All() {
		if hops := n.Validators[id].Mixer.GetProbeVerdict().LossyHops; hops != nil && *hops != directory.GetLossyHops(id) {
			n.Actions.HopReports = append(n.Actions.HopReports, n.Chain.ReportHops(n.t, id, *hops))
		}
	}
	next, applyErr := directory.Apply(n.Chain.CachedScheme, genesis, header.Height, round, n.Actions)
	if err := errors.Join(err, applyErr); err != nil {
		n.t.Error(err)
		return
	}
	next.FillHeader(&header)
	if round == chain.RestartRound {
		n.State.SetParent(header, next.Roster)
	}
	n.Chain.Proof, n.Chain.Directory = n.Chain.Certify(n.t, header, directory.Roster.Occupied()), next
	if n.Actions.Change != nil {
		n.Chain.Transitions = append(n.Chain.Transitions, chain.Transition{Proof: n.Chain.Proof, Change: n.Actions.Change.Change})
	}
	n.Actions = chain.Actions{}
	for id := range next.Live.All() {
		n.publishState(id)
	}
}

// UpgradeFormat restarts the chain in the current format, and returns once it has a block of that format.
func (n *Network) UpgradeFormat() {
	n.Update(func() {
		change := chain.RosterChange{Epoch: n.Chain.Directory.Roster.Epoch, RestartHeight: uint64(len(n.Blocks) + 1), Format: chain.CurrentFormat}
		n.Actions.Change = &chain.CertifiedChange{Change: change}
	})
	n.WaitUntil("a block has the current format", time.Minute, func() bool { return n.State.GetSummary().Format == chain.CurrentFormat })
}

// RollBackToGenesis discards every block, so that the next ones form a second chain.
func (n *Network) RollBackToGenesis() {
	genesis := n.Chain.Genesis
	state, err := ledgerstate.NewState(genesis, n.allocation)
	n.Require(err)
	n.Update(func() {
		n.State, n.Blocks, n.Pool = state, nil, ledgerstate.Pool{}
		n.Chain.Directory, n.Chain.Transitions = genesis.Directory(), nil
	})
}

func (n *Network) stop() {
	n.Update(func() { n.isStopped = true })
	for _, validator := range n.Validators {
		validator.Mixer.Stop()
		validator.server.Close()
	}
}

// ListExecuted returns the ledger's transactions of account.
func (n *Network) ListExecuted(account uint32) (executed []ledger.ExecutedTransaction) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, block := range n.Blocks {
		transactions, err := ledger.DecodeBlock(block.body, block.results)
		n.Require(err)
		executed = append(executed, slices.DeleteFunc(transactions, func(t ledger.ExecutedTransaction) bool { return t.Account != account })...)
	}
	return executed
}

// ExpectSpent ends the test unless the balance of account has fallen by expected.
func (n *Network) ExpectSpent(account uint32, expected uint64) {
	n.t.Helper()
	if state, _ := n.State.GetAccount(account); OpeningBalance-state.Balance != expected {
		n.t.Fatalf("account %d has spent %d, expected %d", account, OpeningBalance-state.Balance, expected)
	}
}

// AdvanceToOffset advances the bubble's clock to the next time that is offset into a slot.
func (n *Network) AdvanceToOffset(offset time.Duration) {
	time.Sleep((offset - time.Since(n.Chain.Genesis.Time)%SlotLength + SlotLength) % SlotLength)
}

// WaitUntil advances the bubble's clock until condition holds, and returns the time that took.
func (n *Network) WaitUntil(description string, timeout time.Duration, condition func() bool) time.Duration {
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
