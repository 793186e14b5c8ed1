package replica

import (
	"cmp"
	"container/heap"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

const (
	testAccountCount = 64
	linkDelay        = 50 * time.Millisecond
	slotLength       = 10 * time.Second
)

// additiveKey is an insecure Signer whose signatures aggregate by addition, as BLS signatures do.
type additiveKey chain.VoteKey

func (k additiveKey) PublicKey() chain.VoteKey { return chain.VoteKey(k) }

func (k additiveKey) Sign(message []byte) (signature chain.Signature) {
	digest := sha256.Sum256(append(k[:8:8], message...))
	copy(signature[:], digest[:8])
	return signature
}

type additiveScheme struct{}

func (s additiveScheme) Verify(keys []chain.VoteKey, message []byte, signature chain.Signature) bool {
	signatures := make([]chain.Signature, len(keys))
	for index, key := range keys {
		signatures[index] = additiveKey(key).Sign(message)
	}
	expected, _ := s.Aggregate(signatures)
	return signature == expected
}

func (additiveScheme) VerifyPossession(chain.VoteKey, chain.Signature) bool { return true }

func (additiveScheme) Aggregate(signatures []chain.Signature) (aggregate chain.Signature, err error) {
	for _, signature := range signatures {
		binary.BigEndian.PutUint64(aggregate[:], binary.BigEndian.Uint64(aggregate[:])+binary.BigEndian.Uint64(signature[:]))
	}
	return aggregate, nil
}

func createMember(index int) chain.Member {
	tag := [2]byte{byte(index + 1), byte((index + 1) >> 8)}
	return chain.Member{
		Name: fmt.Sprintf("validator-%d", index), Address: fmt.Sprintf("127.0.0.1:%d", 1000+index), Stake: 1,
		VoteKey: chain.VoteKey{tag[0], tag[1]}, LinkKey: chain.Key{tag[0], tag[1], 1}, MixKey: chain.Key{tag[0], tag[1], 2},
	}
}

type delivery struct {
	time     time.Time
	order    int
	from, to chain.ValidatorID
	data     []byte
	run      func() // replaces the delivery if it is not nil
}

type deliveryHeap []delivery

func (h deliveryHeap) Len() int      { return len(h) }
func (h deliveryHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h deliveryHeap) Less(i, j int) bool {
	return h[i].time.Before(h[j].time) || h[i].time.Equal(h[j].time) && h[i].order < h[j].order
}
func (h *deliveryHeap) Push(element any) { *h = append(*h, element.(delivery)) }
func (h *deliveryHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// testNetwork runs replicas on a simulated clock. It fails the test on a fork, and on conflicting votes of a
// validator unless a filter forged them.
type testNetwork struct {
	t          testing.TB
	genesis    *chain.Genesis
	allocation ledger.Allocation
	keys       []ed25519.PrivateKey
	sequences  []uint64
	nodes      []*testNode
	now        time.Time
	random     *rand.Rand

	deliveries deliveryHeap
	sentCounts map[protocol.Kind]int
	sentCount  int
	// filter may modify message, and returns whether to deliver it.
	filter func(from, to chain.ValidatorID, message protocol.Message) bool
	// priority is that of the message which filter has.
	priority Priority
	// scheme and signers replace additiveScheme and additiveKey if they are set.
	scheme  chain.Scheme
	signers []chain.Signer
	// getLinkProfile is nil if links have no rate limit and no loss.
	getLinkProfile   func(id int) linkProfile
	accountsPerRange int
	// chargesComputation adds the real duration of each call to the simulated time, for benchmarks.
	chargesComputation bool

	hashes map[uint64]chain.Hash
	votes  map[voteSlot]chain.Hash
}

type voteSlot struct {
	signer chain.ValidatorID
	vote   chain.Vote // without Block
}

type testNode struct {
	*Replica  // nil while stopped
	network   *testNetwork
	id        chain.ValidatorID
	fs, keyFS *vfs.Memory
	// isCopy and isCheckedOriginal are those of Config.
	isCopy, isCheckedOriginal bool
	// getAvailableMemory is Config.GetAvailableMemory.
	getAvailableMemory func() int64
	// minSigningHeight is Config.MinSigningHeight.
	minSigningHeight uint64
	// failure is the error that stopped the replica. It fails the test unless isFailureExpected is set.
	failure           error
	isFailureExpected bool
	link              *link // nil without testNetwork.getLinkProfile
	// busyUntil delays every input, as a computation or a pause does.
	busyUntil, callStartedAt, executedAt time.Time
	computationTime                      time.Duration
	highestVoteHeight                    uint64
	resumedAt                            time.Time
	// slowdownPercent is added to each charged computation.
	slowdownPercent int
}

func startNetwork(t testing.TB, count int, options ...func(*testNetwork)) *testNetwork {
	t.Helper()
	n := &testNetwork{
		t: t, now: time.Unix(1_800_000_000, 0).UTC(), random: rand.New(rand.NewPCG(1, 2)), sentCounts: make(map[protocol.Kind]int),
		hashes: make(map[uint64]chain.Hash), votes: make(map[voteSlot]chain.Hash),
	}
	n.genesis = &chain.Genesis{Format: chain.GenesisFormat, Time: n.now.Add(2 * time.Second), Parameters: chain.GetDefaultParameters("")}
	n.genesis.Parameters.SnapshotBlocks = 8
	for index := range count {
		n.genesis.Members = append(n.genesis.Members, createMember(index))
	}
	n.addAccounts(testAccountCount)
	for _, option := range options {
		option(n)
	}
	chain.AssignLayers(n.genesis.Members)
	n.genesis.AccountRoot = n.allocation.ComputeRootInFormat(n.genesis.Format)
	n.requireNoError(n.genesis.Validate())
	for range count {
		n.addNode().start()
	}
	return n
}

func (n *testNetwork) addAccounts(count int) {
	for range count {
		key := ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint64(make([]byte, 24), uint64(len(n.keys))))
		n.keys, n.sequences = append(n.keys, key), append(n.sequences, 0)
		n.allocation = append(n.allocation, ledger.OpeningAccount{Key: [32]byte(key[32:]), Balance: 1_000_000})
	}
}

func (n *testNetwork) addNode() *testNode {
	node := &testNode{network: n, id: chain.ValidatorID(len(n.nodes)), fs: vfs.NewMemory(), keyFS: vfs.NewMemory()}
	n.requireNoError(Initialize(node.fs, n.genesis, node.getSigner().PublicKey()))
	if n.getLinkProfile != nil {
		node.link = &link{linkProfile: n.getLinkProfile(len(n.nodes))}
	}
	n.nodes = append(n.nodes, node)
	return node
}

func (n *testNetwork) requireNoError(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

func (node *testNode) getSigner() chain.Signer {
	if signers := node.network.signers; signers != nil {
		return signers[node.id]
	}
	return additiveKey(createMember(int(node.id)).VoteKey)
}

func (node *testNode) start() {
	n := node.network
	var uplinkBitsPerSecond int64
	if node.link != nil {
		uplinkBitsPerSecond = node.link.uplinkBitsPerSecond
	}
	replica, err := Open(Config{
		Genesis: n.genesis, LoadAllocation: func() (ledger.Allocation, error) { return n.allocation, nil },
		Signer: node.getSigner(), Scheme: cmp.Or[chain.Scheme](n.scheme, additiveScheme{}), FS: node.fs, KeyFS: node.keyFS, Network: node,
		Seed: n.random.Uint64(), OnCommit: n.checkCommit, UplinkBitsPerSecond: uplinkBitsPerSecond, AccountsPerRange: n.accountsPerRange,
		OnExecute:     func(Executed) { node.executedAt = n.now.Add(node.getComputationTime()) },
		GetResumeTime: func() time.Time { return node.resumedAt }, GetAvailableMemory: node.getAvailableMemory,
		IsCopy: node.isCopy, IsCheckedOriginal: node.isCheckedOriginal, MinSigningHeight: node.minSigningHeight,
	}, n.now)
	n.requireNoError(err)
	node.Replica, node.failure = replica, nil
}

// stop cuts the node's power.
func (node *testNode) stop() {
	node.Replica = nil
	if node.link != nil {
		clear(node.link.queues[:])
	}
	node.fs.Crash(node.network.random)
	node.keyFS.Crash(nil)
}

// pause suspends the node's process.
func (node *testNode) pause(duration time.Duration) {
	node.resumedAt = node.network.now.Add(duration)
	node.busyUntil = node.resumedAt
}

func (node *testNode) relaunchWith(fs *vfs.Memory) {
	node.stop()
	node.fs = fs
	node.start()
}

func (node *testNode) getHeight() uint64 { return node.store.proof.Header.Height }

func (node *testNode) handleResult(err error) {
	if err != nil && !node.isFailureExpected {
		node.network.t.Fatalf("validator %d: %v", node.id, err)
	}
	if err != nil {
		node.failure = err
		node.stop()
	}
}

func (n *testNetwork) checkCommit(commit Commit) {
	height, hash := commit.Proof.Header.Height, commit.Proof.Header.Hash()
	if known, isKnown := n.hashes[height]; isKnown && known != hash {
		n.t.Fatalf("fork at height %d", height)
	}
	n.hashes[height] = hash
}

// Send implements Network.
func (node *testNode) Send(to chain.ValidatorID, priority Priority, isReliable bool, data []byte) {
	n, kind := node.network, protocol.Kind(data[0])
	n.sentCounts[kind]++
	n.priority = priority
	if n.filter != nil || kind == protocol.KindVote {
		message, err := protocol.Decode(data)
		n.requireNoError(err)
		if vote, isVote := message.(*protocol.Vote); isVote {
			node.checkVote(vote.Vote)
		}
		if n.filter != nil && !n.filter(node.id, to, message) {
			return
		}
		data = protocol.Encode(message)
	}
	if node.link != nil {
		node.enqueueMessage(to, priority, isReliable, data)
	} else {
		n.scheduleDelivery(n.now, node.id, to, data)
	}
}

func (n *testNetwork) scheduleDelivery(departure time.Time, from, to chain.ValidatorID, data []byte) {
	n.sentCount++
	jitter := time.Duration(n.random.Int64N(int64(20 * time.Millisecond)))
	heap.Push(&n.deliveries, delivery{departure.Add(linkDelay + jitter), n.sentCount, from, to, data, nil})
}

func (node *testNode) checkVote(vote chain.Vote) {
	n, slot := node.network, voteSlot{node.id, vote}
	slot.vote.Block = chain.Hash{}
	if block, hasVoted := n.votes[slot]; hasVoted && block != vote.Block {
		n.t.Fatalf("validator %d signed conflicting votes: %+v", node.id, vote)
	}
	n.votes[slot], node.highestVoteHeight = vote.Block, max(node.highestVoteHeight, vote.Height)
}

// runStep performs the next event if it is not after limit.
func (n *testNetwork) runStep(limit time.Time) bool {
	var earliest *testNode
	for _, node := range n.nodes {
		if node.Replica != nil && !node.NextDeadline().After(limit) && !node.busyUntil.After(limit) {
			earliest, limit = node, gridtimer.Latest(node.NextDeadline(), node.busyUntil)
		}
	}
	if len(n.deliveries) > 0 && !n.deliveries[0].time.After(limit) {
		next := heap.Pop(&n.deliveries).(delivery)
		n.now = gridtimer.Latest(n.now, next.time)
		switch node := n.nodes[next.to]; {
		case next.run != nil:
			next.run()
		case node.busyUntil.After(n.now):
			next.time = node.busyUntil
			heap.Push(&n.deliveries, next)
		case node.Replica != nil:
			node.runCall(func() error { return node.HandleMessage(n.now, next.from, next.data) })
			node.requireIdleTasks(next.data)
		}
		return true
	}
	n.now = gridtimer.Latest(n.now, limit)
	if earliest != nil {
		earliest.runCall(func() error { return earliest.Advance(n.now) })
	}
	return earliest != nil
}

func (n *testNetwork) runFor(duration time.Duration) {
	for limit := n.now.Add(duration); n.runStep(limit); {
		continue
	}
}

func (n *testNetwork) runUntil(timeout time.Duration, description string, condition func() bool) {
	n.t.Helper()
	for limit := n.now.Add(timeout); !condition(); {
		if !n.runStep(limit) {
			for _, node := range n.listRunning() {
				n.t.Logf("validator %d: %+v", node.id, node.GetStatus())
			}
			n.t.Fatalf("%s: not reached within %v", description, timeout)
		}
	}
}

func (n *testNetwork) listRunning() (running []*testNode) {
	for _, node := range n.nodes {
		if node.Replica != nil {
			running = append(running, node)
		}
	}
	return running
}

// runToHeight runs until every running node has committed height.
func (n *testNetwork) runToHeight(height uint64, timeout time.Duration) {
	n.t.Helper()
	n.runUntil(timeout, fmt.Sprintf("height %d", height), func() bool {
		for _, node := range n.nodes {
			if node.Replica != nil && node.getHeight() < height {
				return false
			}
		}
		return true
	})
}

// getHeight returns the highest height that any node has committed.
func (n *testNetwork) getHeight() uint64 { return uint64(len(n.hashes) - 1) }

func (n *testNetwork) runBlocks(count uint64) {
	n.t.Helper()
	n.runToHeight(n.getHeight()+count, time.Duration(count+1)*slotLength)
}

func (n *testNetwork) getProposer() *testNode {
	return n.nodes[n.listRunning()[0].GetStatus().NextProposer]
}

func (n *testNetwork) signPayment(account, rowCount int) []byte {
	outputs := make([]ledger.Output, rowCount)
	for row := range outputs {
		outputs[row] = ledger.Output{Recipient: uint32((account + 1 + row%(len(n.keys)-1)) % len(n.keys)), Amount: 1}
	}
	return n.signOutputs(account, outputs...)
}

func (n *testNetwork) signOutputs(account int, outputs ...ledger.Output) []byte {
	contents := ledger.UnsignedTransaction{
		Kind: ledger.KindPayment, Account: uint32(account),
		Sequence: n.sequences[account], Outputs: outputs,
	}
	if format := n.listRunning()[0].store.roster.Format; format == chain.Format1 {
		contents.Encoding = ledger.EncodingSalted
	} else if format < chain.Format5 {
		contents.Encoding = ledger.EncodingPacked
	}
	n.sequences[account]++
	transaction, err := contents.Sign(n.genesis.ID(), n.keys[account])
	n.requireNoError(err)
	return transaction
}

// submitPayments gives one payment from each of the first count accounts to random running nodes.
func (n *testNetwork) submitPayments(count, rowCount int) {
	running := n.listRunning()
	for account := range count {
		running[n.random.IntN(len(running))].Submit(n.now, [][]byte{n.signPayment(account, rowCount)})
	}
}

// requireExecuted checks that every running node has executed every signed payment.
func (n *testNetwork) requireExecuted() {
	n.t.Helper()
	for _, node := range n.listRunning() {
		for number, expected := range n.sequences {
			if account, _ := node.store.state.GetAccount(uint32(number)); account.Sent.Count != expected {
				n.t.Fatalf("validator %d: account %d has sent %d transactions, expected %d", node.id, number, account.Sent.Count, expected)
			}
		}
	}
}

func (n *testNetwork) countEvents(name string) (count uint64) {
	for _, node := range n.listRunning() {
		count += node.slowPaths[name] + node.drops[name]
	}
	return count
}

// requireLastCommit checks the round of the last block, and its latest commit time from the slot boundary.
func (n *testNetwork) requireLastCommit(round int32, limit time.Duration) {
	n.t.Helper()
	for _, node := range n.listRunning() {
		if stages := node.GetStatus().Stages; stages.Height != n.getHeight() || stages.Round != round || stages.Commit > limit {
			n.t.Fatalf("validator %d: stages are %+v, expected height %d in round %d within %v", node.id, stages, n.getHeight(), round, limit)
		}
	}
}

func (n *testNetwork) requireCompleteLog(node *testNode) {
	n.t.Helper()
	for height := uint64(1); height <= node.getHeight(); height++ {
		record, err := node.Blocks().Read(height)
		n.requireNoError(err)
		parsed, err := blocksync.ParseRecord(record)
		n.requireNoError(err)
		if parsed.Proof.Header.Hash() != n.hashes[height] {
			n.t.Fatalf("validator %d stores another block at height %d", node.id, height)
		}
		n.requireNoError(node.store.rosters.VerifyBlock(additiveScheme{}, node.chainID, parsed))
	}
}

// sendForged delivers message as if the validator from had sent it.
func (n *testNetwork) sendForged(from, to chain.ValidatorID, message protocol.Message) {
	n.scheduleDelivery(n.now, from, to, protocol.Encode(message))
}

func (n *testNetwork) signVote(signer chain.ValidatorID, vote chain.Vote) *protocol.Vote {
	return &protocol.Vote{Vote: vote, Signature: additiveKey(createMember(int(signer)).VoteKey).Sign(vote.SignBytes(n.genesis.ID()))}
}
