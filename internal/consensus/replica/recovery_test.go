package replica

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/signer"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

func (n *testNetwork) runLoadedBlocks(count int) {
	n.t.Helper()
	for range count {
		n.submitPayments(4, 100)
		n.runBlocks(1)
	}
}

func (n *testNetwork) runUntilRecovered(node *testNode) {
	n.t.Helper()
	n.runUntil(6*slotLength, "recovery", func() bool {
		status := node.GetStatus()
		return status.CaughtUp && !status.Abstaining && !status.Backfilling && status.Height == n.getHeight()
	})
	n.requireCompleteLog(node)
}

func TestPowerLossOnAllValidatorsAtEveryStage(t *testing.T) {
	for delay := 2400 * time.Millisecond; delay < 3100*time.Millisecond; delay += 30 * time.Millisecond {
		n := startNetwork(t, 4)
		n.submitPayments(16, 10)
		n.runFor(2*time.Second + delay)
		wasCommitted := n.getHeight() == 1
		n.deliveries = nil
		for _, node := range n.nodes {
			node.relaunchWith(node.fs)
		}
		if n.runToHeight(1, 15*time.Second); wasCommitted {
			n.requireExecuted()
		}
	}
}

func TestCertifiedBlockSurvivesPowerLossBeforeAnyCommit(t *testing.T) {
	n := startNetwork(t, 4)
	n.submitPayments(testAccountCount, 10)
	var precommitted chain.Hash
	var signers chain.Bitmap
	n.filter = func(from, _ chain.ValidatorID, message protocol.Message) bool {
		if vote, isVote := message.(*protocol.Vote); isVote && signer.IsLock(vote.Vote) {
			precommitted = vote.Vote.Block
			signers.Set(from)
			return false
		}
		return true
	}
	n.runUntil(slotLength, "quorum of precommits", func() bool { return signers.Count() == 3 })
	n.filter, n.deliveries = nil, nil
	for _, node := range n.nodes {
		node.relaunchWith(node.fs)
	}
	if n.runToHeight(1, 15*time.Second); n.hashes[1] != precommitted {
		t.Fatal("another block replaced the one that a quorum precommitted")
	}
	n.requireExecuted()
}

// One validator locks in a late round, and the others learn of the prevote quorum only after their nil precommits.
func TestCertifiedBlockSurvivesLossOfTheLockedValidatorsCopy(t *testing.T) {
	const lockRound = firstSynchronizedRound
	n := startNetwork(t, 4, func(n *testNetwork) { n.genesis.Parameters.CollectorCount = 0 })
	n.submitPayments(testAccountCount, 10)
	var locked, nilVoter *testNode
	n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
		if kind := message.GetKind(); kind == protocol.KindProposal || kind == protocol.KindShard {
			if n.nodes[from].current.round.number != lockRound {
				return false
			}
			if locked == nil {
				locked, nilVoter = n.nodes[(from+1)%4], n.nodes[(from+2)%4]
			}
			return to != nilVoter.id
		}
		return locked == nil || from != locked.id || n.nodes[to].current.round.number > lockRound
	}
	n.runUntil(12*slotLength, "two more rounds", func() bool { return locked != nil && locked.current.round.number > lockRound+2 })
	lockedHash := locked.current.machine.GetState().LockedValue
	n.filter, n.deliveries = nil, nil
	for _, node := range n.nodes {
		node.relaunchWith(node.fs)
	}
	locked.relaunchWithFiles(signer.FileName)
	nilVoter.stop()
	n.answerProbesAs(nilVoter.id)
	if n.runToHeight(1, 12*slotLength); n.hashes[1] != lockedHash {
		t.Fatalf("block %s was committed, expected the locked block %s", n.hashes[1], lockedHash)
	}
}

func TestCertificateSurvivesDamageToItsOnlyRecord(t *testing.T) {
	n := startNetwork(t, 4, func(n *testNetwork) { n.genesis.Parameters.CollectorCount = 0 })
	node := n.nodes[0]
	n.filter = func(_, to chain.ValidatorID, message protocol.Message) bool {
		vote, isVote := message.(*protocol.Vote)
		return message.GetKind() != protocol.KindStatus && (to == node.id || !isVote || vote.Vote.Type == chain.Prevote)
	}
	n.runUntil(slotLength, "commit", func() bool { return node.getHeight() == 1 })
	n.filter = func(chain.ValidatorID, chain.ValidatorID, protocol.Message) bool { return false }
	n.runUntil(2*slotLength, "vote at height 2", func() bool { return node.highestVoteHeight == 2 })
	node.relaunchWithFiles(signer.FileName)
	n.nodes[3].stop()
	n.filter = nil
	n.runToHeight(2, 3*slotLength)
}

func TestIntactDisksFromDifferentHeightsResume(t *testing.T) {
	n := startNetwork(t, 7)
	for _, node := range n.nodes[:3] {
		n.runLoadedBlocks(5)
		node.stop()
	}
	n.runFor(time.Minute)
	n.nodes[0].start()
	n.runToHeight(16, 15*time.Second)
	n.nodes[1].start()
	n.nodes[2].start()
	for _, node := range n.nodes[:3] {
		n.runUntilRecovered(node)
	}
	if count := n.countEvents("stale disk"); count > 0 {
		t.Fatalf("%d intact disks were taken for stale", count)
	}
}

func TestStaleDiskAbstainsWhereItMayHaveSigned(t *testing.T) {
	for _, isWiped := range []bool{true, false} {
		n := startNetwork(t, 4)
		node := n.nodes[0]
		n.runLoadedBlocks(1)
		disk := node.fs.Clone()
		if isWiped {
			disk = vfs.NewMemory()
		}
		n.runLoadedBlocks(17)
		n.runUntil(slotLength, "prevote", func() bool { return node.highestVoteHeight == 19 })
		node.highestVoteHeight = 0
		// The second restart checks that the abstention itself is durable.
		for range 2 {
			node.relaunchWith(disk)
			n.runUntil(slotLength, "catch-up", func() bool { return node.GetStatus().CaughtUp })
			if node.highestVoteHeight != 0 {
				t.Fatalf("wiped %v: voted at height %d", isWiped, node.highestVoteHeight)
			}
		}
		n.runUntil(4*slotLength, "first vote", func() bool { return node.highestVoteHeight > 0 })
		if node.highestVoteHeight <= 19 {
			t.Fatalf("wiped %v: voted again at height %d", isWiped, node.highestVoteHeight)
		}
		n.runUntilRecovered(node)
	}
}

func TestStaleDiskStaysSilentDuringAHalt(t *testing.T) {
	for _, isWiped := range []bool{true, false} {
		n := startNetwork(t, 4)
		node := n.nodes[0]
		disk := node.fs.Clone()
		if isWiped {
			disk = vfs.NewMemory()
		}
		n.runBlocks(3)
		n.nodes[1].stop()
		node.relaunchWith(disk)
		if n.runFor(time.Minute); n.getHeight() != 3 || !node.GetStatus().Abstaining || !node.GetStatus().CaughtUp {
			t.Fatalf("wiped %v: height is %d and status %+v", isWiped, n.getHeight(), node.GetStatus())
		}
		n.nodes[1].start()
		n.runUntilRecovered(node)
	}
}

func TestRollbackWithinAHeightAbstainsThroughThatHeight(t *testing.T) {
	n := startNetwork(t, 4, func(n *testNetwork) { n.genesis.Parameters.CollectorCount = 0 })
	node := n.nodes[0]
	n.submitPayments(16, 1)
	n.filter = func(from, _ chain.ValidatorID, message protocol.Message) bool {
		vote, isVote := message.(*protocol.Vote)
		return message.GetKind() != protocol.KindStatus && (from == node.id || !isVote || vote.Vote.Type == chain.Prevote)
	}
	n.runUntil(slotLength, "prevote", func() bool { return node.highestVoteHeight == 1 })
	disk := node.fs.Clone()
	n.runFor(time.Second)
	locked := node.guard.signer.GetRecord().State.LockedValue
	node.relaunchWith(disk)
	if node.guard.signer.GetRecord().State.LockedValue == locked {
		t.Fatal("the copy of the disk already holds the lock")
	}
	node.highestVoteHeight = 0
	n.runUntil(slotLength, "detection", node.guard.signer.IsStale)
	n.filter = nil
	n.runUntil(5*slotLength, "a vote", func() bool { return node.highestVoteHeight > 0 })
	if node.highestVoteHeight == 1 || n.hashes[1] != locked {
		t.Fatalf("first vote is of height %d and block 1 is %s, expected a later height and %s", node.highestVoteHeight,
			n.hashes[1], locked)
	}
}

func TestForgedClaimsDoNotStopARestartedValidator(t *testing.T) {
	n := startNetwork(t, 7)
	n.runBlocks(2)
	node := n.nodes[0]
	n.filter = func(from, _ chain.ValidatorID, message protocol.Message) bool {
		if reply, isReply := message.(*protocol.ProbeReply); isReply && from >= 5 {
			reply.Height, reply.Horizon = 1000, 1000
			reply.Witness = &protocol.Certificate{Vote: chain.Vote{Type: chain.Precommit, Height: 999}, Signers: chain.Bitmap{1}}
		}
		if status, isStatus := message.(*protocol.Status); isStatus && from >= 5 {
			status.Height, status.Snapshot = 1000, protocol.SnapshotOffer{Height: 992, Size: 1 << 30}
		}
		return true
	}
	node.relaunchWith(node.fs)
	if n.runBlocks(1); node.highestVoteHeight != 3 {
		t.Fatalf("status is %+v, expected a vote at height 3", node.GetStatus())
	}
}

func TestFalseSyncDataIsRejected(t *testing.T) {
	for name, corrupt := range map[string]func(*protocol.Chunk){
		"content": func(c *protocol.Chunk) { c.Data = append(slices.Clone(c.Data[1:]), 1) },
		"proof":   func(c *protocol.Chunk) { c.Proof.Certificate.Round++ },
		"size":    func(c *protocol.Chunk) { c.Size += protocol.ChunkSize; c.Data = make([]byte, protocol.ChunkSize) },
		"silence": func(c *protocol.Chunk) { c.Index += 1000 },
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 7, func(n *testNetwork) { n.addAccounts(2000) })
			node := n.nodes[0]
			node.stop()
			n.runBlocks(8)
			n.submitPayments(testAccountCount, 1000)
			n.runBlocks(2)
			n.filter = func(from, _ chain.ValidatorID, message protocol.Message) bool {
				if chunk, isChunk := message.(*protocol.Chunk); isChunk && from >= 4 && chunk.Size > 0 {
					corrupt(chunk)
				}
				return true
			}
			node.start()
			n.runUntilRecovered(node)
			n.requireExecuted()
			if node.slowPaths["snapshot installed"] == 0 {
				t.Fatal("no snapshot was installed")
			}
		})
	}
}

func TestFlippedBitInAnyFileIsRepaired(t *testing.T) {
	n := startNetwork(t, 4)
	node := n.nodes[0]
	n.runLoadedBlocks(10)
	for range 2 {
		names, err := node.fs.ListFiles()
		n.requireNoError(err)
		for _, name := range names {
			node.stop()
			node.fs.FlipBit(name, n.random.Uint64())
			node.start()
			n.runFor(2 * time.Second)
			for height := range node.getHeight() {
				if _, _, err := node.ReadBlock(height + 1); err != nil {
					n.runFor(slotLength)
				}
			}
			n.runUntilRecovered(node)
		}
	}
}

func TestDiskFailureStopsTheReplica(t *testing.T) {
	for expected, inject := range map[error]func(*vfs.Memory){
		vfs.ErrSyncFailed: (*vfs.Memory).FailNextSync,
		vfs.ErrDiskFull:   func(fs *vfs.Memory) { fs.SetCapacity(1) },
	} {
		n := startNetwork(t, 4)
		node := n.nodes[0]
		n.runBlocks(1)
		node.isFailureExpected = true
		inject(node.fs)
		if n.runLoadedBlocks(1); !errors.Is(node.failure, expected) {
			t.Fatalf("failure is %v, expected %v", node.failure, expected)
		}
		node.fs.SetCapacity(0)
		node.start()
		for slot := range n.votes {
			if slot.signer == node.id && !node.guard.signer.GetRecord().Includes(slot.vote) {
				t.Fatalf("vote %+v was sent, but is not durable", slot.vote)
			}
		}
		n.runUntilRecovered(node)
	}
}

func TestCrashAtEveryDiskOperation(t *testing.T) {
	n := startNetwork(t, 4, func(n *testNetwork) { n.genesis.Parameters.SnapshotBlocks = 1 })
	node := n.nodes[0]
	node.isFailureExpected = true
	for operationCount := range 40 {
		node.fs.HaltAfter(operationCount)
		n.runUntil(5*slotLength, "crash", func() bool { return node.Replica == nil })
		node.start()
		n.submitPayments(1, 200)
		n.runUntilRecovered(node)
	}
	if node.slowPaths["stale disk"] > 0 {
		t.Fatal("a crash lost signing state")
	}
}

func TestRollingRestartKeepsBlocksOnTime(t *testing.T) {
	n := startNetwork(t, 4)
	for _, node := range n.nodes {
		node.stop()
		n.runLoadedBlocks(1)
		node.start()
		n.runLoadedBlocks(1)
	}
	n.requireExecuted()
	if slot := n.nodes[0].store.proof.Header.Slot; slot != 7 {
		t.Fatalf("block 8 has slot %d, expected 7", slot)
	}
}

// certifyChange returns change, for the current epoch, with the signature of every member.
func (n *testNetwork) certifyChange(change chain.RosterChange) *chain.CertifiedChange {
	node := n.nodes[1]
	change.Epoch = node.store.roster.Epoch
	certified := &chain.CertifiedChange{Change: change, Signers: node.store.roster.Occupied()}
	var signatures []chain.Signature
	for id := range certified.Signers.All() {
		signatures = append(signatures, additiveKey(node.store.roster.Members[id].VoteKey).Sign(change.SignBytes(node.chainID)))
	}
	certified.Signature, _ = additiveScheme{}.Aggregate(signatures)
	return certified
}

func (n *testNetwork) changeRoster(change chain.RosterChange) {
	n.t.Helper()
	node := n.nodes[1]
	change.Epoch = node.store.roster.Epoch
	node.SubmitActions(n.now, chain.Actions{Change: n.certifyChange(change)})
	if n.runBlocks(1); node.store.roster.Epoch != change.Epoch+1 {
		n.t.Fatalf("roster epoch is %d, expected %d", node.store.roster.Epoch, change.Epoch+1)
	}
}

func TestRosterChangesWithoutAHalt(t *testing.T) {
	n := startNetwork(t, 4)
	n.runLoadedBlocks(2)
	joining := n.addNode()
	n.changeRoster(chain.RosterChange{Upsert: []chain.Member{createMember(4)}})
	joining.start()
	n.runUntilRecovered(joining)
	restaked := createMember(2)
	restaked.Stake = 2
	n.changeRoster(chain.RosterChange{Remove: []string{createMember(0).Name}, Upsert: []chain.Member{restaked}})
	if n.nodes[0].GetStatus().Member {
		t.Fatal("the removed validator is still a member")
	}
	n.nodes[0].stop()
	n.runLoadedBlocks(12)

	// A wiped validator follows both transitions to a snapshot, and verifies old blocks against their rosters.
	joining.relaunchWith(vfs.NewMemory())
	n.runUntilRecovered(joining)
	if _, err := joining.ReadTransition(1); err != nil || joining.slowPaths["snapshot installed"] != 1 {
		t.Fatalf("ReadTransition(1) returned %v with events %v", err, joining.slowPaths)
	}
	n.nodes[3].stop()
	n.runLoadedBlocks(1)
	n.requireExecuted()
}

func TestDataDirectoryOfAnotherChainIsRefused(t *testing.T) {
	n, other := startNetwork(t, 3), startNetwork(t, 4)
	config := n.nodes[0].config
	config.FS = other.nodes[0].fs.Clone()
	if _, err := Open(config, n.now); err == nil || !strings.Contains(err.Error(), "belongs to chain") {
		t.Fatalf("Open returned %v, expected an error that names the chain", err)
	}
	if Initialize(config.FS, n.genesis, config.Signer.PublicKey()) == nil {
		t.Fatal("Initialize replaced a signing state")
	}
}
