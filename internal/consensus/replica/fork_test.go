package replica

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// startForkedNetwork returns a network of blockCount blocks, and its stopped validator 3, whose disk holds three blocks
// of another chain of the same genesis.
func startForkedNetwork(t *testing.T, blockCount uint64) (*testNetwork, *testNode) {
	first, second := startNetwork(t, 4), startNetwork(t, 4)
	first.runLoadedBlocks(3)
	node := second.nodes[3]
	node.stop()
	second.runToHeight(blockCount, time.Hour)
	node.fs, node.isFailureExpected = first.nodes[3].fs.Clone(), true
	second.hashes[3] = first.hashes[3]
	return second, node
}

func (n *testNetwork) requireForkReport(node *testNode) {
	n.t.Helper()
	n.runUntil(2*time.Minute, "the stop", func() bool { return node.failure != nil })
	if !errors.Is(node.failure, blocksync.ErrFork) {
		n.t.Fatalf("validator stopped with %v, expected ErrFork", node.failure)
	}
}

func TestValidatorKeepsItsChainWhenPeersServeAnother(t *testing.T) {
	for name, blockCount := range map[string]uint64{"next_block": 5, "snapshot": 17} {
		t.Run(name, func(t *testing.T) {
			n, node := startForkedNetwork(t, blockCount)
			node.start()
			n.requireForkReport(node)
			if node.start(); node.getHeight() != 3 {
				t.Fatalf("validator opens at height %d, expected its own block 3", node.getHeight())
			}
		})
	}
}

func TestBackfillDoesNotJoinTwoChains(t *testing.T) {
	n, node := startForkedNetwork(t, 17)
	n.filter = func(_, _ chain.ValidatorID, message protocol.Message) bool {
		if chunk, isChunk := message.(*protocol.Chunk); isChunk && chunk.Object.Number == 3 {
			*chunk = protocol.Chunk{ChunkRequest: chunk.ChunkRequest}
		}
		return true
	}
	node.start()
	n.requireForkReport(node)
	node.start()
	if _, err := node.Blocks().Read(4); err == nil {
		t.Fatal("block 4 of the other chain is stored")
	}
}

// archiveBlocks has the running nodes serve only the proofs of the blocks below endHeight, or nothing of them.
func (n *testNetwork) archiveBlocks(endHeight uint64, hasProofs bool) {
	for _, node := range n.listRunning() {
		host := syncHost{node.Replica}
		config := blocksync.Config{Environment: syncEnvironment{node.environment}, Rosters: node.store.rosters, Snapshots: node.store.snapshots}
		*node.server = *blocksync.NewServer(config, defaultUplinkBitsPerSecond, func(id protocol.ObjectID) (store.Record, bool) {
			record, found := host.findRecord(id)
			return record, found && id.Number >= endHeight
		})
		node.server.SetRoster(node.store.roster)
		if hasProofs {
			node.SetProofArchive(func(height uint64) []byte {
				record, _ := host.r.ReadRecord(height)
				return record.Proof
			})
		}
	}
}

func TestArchivedProofExposesTheSnapshotOfAnotherChain(t *testing.T) {
	n, node := startForkedNetwork(t, 17)
	n.archiveBlocks(16, true)
	node.start()
	n.requireForkReport(node)
	if node.start(); node.getHeight() != 3 {
		t.Fatalf("validator opens at height %d, expected its own block 3", node.getHeight())
	}
}

func TestStateIsPreservedUnlessAPeerConfirmsTheLastBlock(t *testing.T) {
	const name = "snapshot-00000000000000000003.bin"
	for _, hasProofs := range []bool{false, true} {
		n := startNetwork(t, 4)
		n.runLoadedBlocks(3)
		node := n.nodes[3]
		node.stop()
		n.runToHeight(17, time.Hour)
		n.archiveBlocks(16, hasProofs)
		node.start()
		n.runToHeight(33, time.Hour)
		preserved, err := vfs.ReadFile(node.fs, store.PreservedPrefix+name)
		if (err != nil) != hasProofs {
			t.Fatalf("with hasProofs %v, reading the preserved state returned %v", hasProofs, err)
		}
		if !hasProofs {
			disk := vfs.NewMemory()
			n.requireNoError(vfs.WriteFileAtomic(disk, name, preserved))
			if node.relaunchWith(disk); node.getHeight() != 3 {
				t.Fatalf("the preserved state opens at height %d, expected 3", node.getHeight())
			}
		}
	}
}

func TestForkEvidenceHaltsTheOtherChainUntilARestart(t *testing.T) {
	for name, blockCount := range map[string]uint64{"same_height": 3, "next_block": 5, "snapshot": 17} {
		t.Run(name, func(t *testing.T) {
			n, node := startForkedNetwork(t, blockCount)
			var evidence *protocol.ForkEvidence
			n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
				sent, isEvidence := message.(*protocol.ForkEvidence)
				if isEvidence {
					evidence = sent
				}
				return !isEvidence || from != node.id || to == 0
			}
			node.start()
			n.requireForkReport(node)
			n.runFor(time.Second)
			node.fs, node.isFailureExpected = vfs.NewMemory(), false
			takeBackups(n.nodes...)()
			n.hashes[3] = n.nodes[0].readBlock(3).Proof.Header.Hash()
			n.requireNoVotes()
			for _, other := range n.nodes {
				if !other.GetStatus().Forked {
					t.Fatalf("validator %d does not report the fork", other.id)
				}
			}
			n.approveRestart(n.nodes...)
			n.runToHeight(n.getHeight()+3, time.Minute)
			for _, other := range n.nodes[1:] {
				n.sendForged(0, other.id, evidence)
			}
			takeBackups(n.nodes[0])()
			n.runBlocks(3)
		})
	}
}

// findBlockAfterForkReport starts node, which holds another chain, and returns an error if the others continue after it has stopped.
func (n *testNetwork) findBlockAfterForkReport(node *testNode) error {
	node.start()
	n.requireForkReport(node)
	n.runFor(slotLength)
	height := n.getHeight()
	if n.runFor(time.Minute); n.getHeight() > height {
		return fmt.Errorf("the other chain continues to height %d", n.getHeight())
	}
	return nil
}

func TestForkBeforeARosterChangeHaltsTheOtherChainUntilARestart(t *testing.T) {
	n, node := startForkedNetwork(t, 5)
	n.changeRoster(chain.RosterChange{Parameters: &n.genesis.Parameters})
	n.requireNoError(n.findBlockAfterForkReport(node))
	evidence := n.nodes[0].guard.forkEvidence
	node.fs, node.isFailureExpected = vfs.NewMemory(), false
	takeBackups(n.nodes...)()
	n.hashes[3] = n.nodes[0].readBlock(3).Proof.Header.Hash()
	n.requireHalted()
	n.approveRestart(n.nodes...)
	n.runToHeight(n.getHeight()+3, time.Minute)
	for _, other := range n.nodes[1:] {
		n.sendForged(0, other.id, evidence)
	}
	n.runBlocks(3)
}

func (node *testNode) readBlock(height uint64) *blocksync.Block {
	record, err := node.ReadRecord(height)
	node.network.requireNoError(err)
	parsed, err := blocksync.ParseRecord(record)
	node.network.requireNoError(err)
	return parsed
}

func TestFalseForkEvidenceHaltsNobody(t *testing.T) {
	n := startNetwork(t, 4)
	n.runBlocks(3)
	first, second, third := n.nodes[0].readBlock(1), n.nodes[0].readBlock(2), n.nodes[0].readBlock(3)
	certify := func(header chain.Header, signers chain.Bitmap) chain.BlockProof {
		certificate := n.buildCertificate(chain.Vote{Type: chain.Precommit, Height: header.Height, Block: header.Hash()}, signers)
		return chain.BlockProof{Header: header, Certificate: chain.Certificate{Signers: signers, Signature: certificate.Signature}}
	}
	otherHeader, otherRosterHeader := second.Proof.Header, second.Proof.Header
	otherHeader.Slot++
	otherRosterHeader.RosterHash[0]++
	for name, evidence := range map[string]*protocol.ForkEvidence{
		"two certificates of one block": {Lower: certify(second.Proof.Header, chain.Bitmap{0b1110}), Upper: certify(second.Proof.Header, chain.Bitmap{0b0111})},
		"parent and child":              {Lower: first.Proof, Upper: second.Proof, UpperExtension: second.Extension},
		"false extension":               {Lower: first.Proof, Upper: second.Proof, UpperExtension: third.Extension},
		"distant heights":               {Lower: first.Proof, Upper: third.Proof, UpperExtension: third.Extension},
		"upper block without a quorum":  {Lower: second.Proof, Upper: certify(otherHeader, chain.Bitmap{0b1100})},
		"lower block without a quorum":  {Lower: certify(otherHeader, chain.Bitmap{0b1100}), Upper: second.Proof},
		"another roster":                {Lower: second.Proof, Upper: certify(otherRosterHeader, chain.Bitmap{0b1111})},
	} {
		n.sendForged(3, 0, evidence)
		if n.runFor(ignoreDuration + time.Second); n.nodes[0].GetStatus().Forked {
			t.Fatalf("%s: the evidence is accepted", name)
		}
	}
	n.sendForged(3, 0, &protocol.ForkEvidence{Lower: second.Proof, Upper: certify(otherHeader, chain.Bitmap{0b1110})})
	if n.runFor(time.Second); !n.nodes[0].GetStatus().Forked {
		t.Fatal("true evidence is refused")
	}
}

// The three others have certified another chain, so the one to keep has only a quarter of the stake intact.
func TestOperatorsResumeTheChainOfOneValidatorAfterAFork(t *testing.T) {
	n, node := startForkedNetwork(t, 5)
	node.start()
	n.requireForkReport(node)
	n.deliveries, n.hashes, node.isFailureExpected = nil, map[uint64]chain.Hash{}, false
	clear(n.votes)
	for _, other := range n.nodes[:3] {
		other.relaunchWith(vfs.NewMemory())
	}
	node.start()
	expected := node.store.proof.Header.Hash()
	n.runToHeight(3, time.Minute)
	for _, approve := range []func(*Replica, time.Time, uint64) error{(*Replica).AttestAndApproveRestart, (*Replica).ApproveRestartAfterFork} {
		n.requireHalted()
		for _, member := range n.nodes {
			n.requireNoError(approve(member.Replica, n.now, 4))
		}
	}
	n.requireResumed()
	if actual := n.nodes[0].readBlock(3).Proof.Header.Hash(); actual != expected {
		t.Fatalf("block 3 is %s, expected %s", actual, expected)
	}
}

// approveChainOf follows "After a fork" for the chain of node, whose last block is 3. others lose their disks.
func (n *testNetwork) approveChainOf(node *testNode, others ...*testNode) {
	n.t.Helper()
	n.deliveries, n.hashes, node.isFailureExpected = nil, map[uint64]chain.Hash{}, false
	clear(n.votes)
	for _, other := range others {
		other.relaunchWith(vfs.NewMemory())
	}
	node.start()
	n.runToHeight(3, time.Minute)
	n.runFor(slotLength)
	abandoned := listTransitions(node)
	for _, other := range others {
		for _, transition := range abandoned {
			other.AddTransition(n.now, transition)
		}
	}
	for _, member := range n.listRunning() {
		n.requireNoError(member.ApproveRestartAfterFork(n.now, 4))
		if len(abandoned) > 0 && member.AddTransition(n.now, abandoned[0]) {
			n.t.Fatalf("validator %d stores an abandoned transition again", member.id)
		}
	}
}

func (n *testNetwork) resumeChainOf(node *testNode, others ...*testNode) {
	n.t.Helper()
	n.approveChainOf(node, others...)
	expected := node.store.proof.Header.Hash()
	n.requireResumed()
	if actual := others[0].readBlock(3).Proof.Header.Hash(); actual != expected {
		n.t.Fatalf("block 3 is %s, expected %s", actual, expected)
	}
}

func listTransitions(node *testNode) (transitions []chain.Transition) {
	for epoch := range node.store.rosters.GetEpoch() {
		encoded, readErr := node.ReadTransition(epoch)
		transition, err := wire.Decode(encoded, chain.ReadTransition)
		node.network.requireNoError(errors.Join(readErr, err))
		transitions = append(transitions, transition)
	}
	return transitions
}

// storeTransitions has the stopped node store the transitions of source.
func (n *testNetwork) storeTransitions(node, source *testNode) {
	n.t.Helper()
	node.start()
	for _, transition := range listTransitions(source) {
		if !node.AddTransition(n.now, transition) {
			n.t.Fatalf("the transition of epoch %d is not stored", transition.Change.Epoch)
		}
	}
	node.stop()
}

func TestOperatorsResumeAChainWhoseHolderStoresTransitionsOfTheOther(t *testing.T) {
	n, node := startForkedNetwork(t, 5)
	n.changeRoster(chain.RosterChange{Parameters: &n.genesis.Parameters})
	n.changeRoster(chain.RosterChange{Remove: []string{n.genesis.Members[3].Name}})
	n.storeTransitions(node, n.nodes[1])
	n.resumeChainOf(node, n.nodes[:3]...)
	takeBackups(n.nodes...)()
	if n.runBlocks(2); len(listTransitions(node)) != 1 {
		t.Fatalf("%d transitions are stored, expected only that of the restart", len(listTransitions(node)))
	}
}

func TestOperatorsResumeAChainOfAnEarlierFormatAfterAFork(t *testing.T) {
	n := startNetwork(t, 4, func(n *testNetwork) { n.genesis.Format = chain.Format3 })
	n.haltByWiping(n.nodes[:3]...)
	n.approveRestart(n.nodes...)
	n.requireHalted()
	for _, node := range n.nodes {
		n.requireNoError(node.ApproveRestartAfterFork(n.now, 1))
	}
	n.requireResumed()
}

// startLateMember resumes the chain of validator 3 without validator 2, and then starts that with the abandoned chain.
func startLateMember(t *testing.T, blockCount uint64) *testNetwork {
	n, node := startForkedNetwork(t, blockCount)
	late := n.nodes[2]
	late.stop()
	n.resumeChainOf(node, n.nodes[:2]...)
	late.isFailureExpected = true
	late.start()
	delete(n.hashes, late.getHeight()) // The start has reported its last block.
	return n
}

func TestLateMemberOfAnAbandonedChainStopsNobody(t *testing.T) {
	for _, blockCount := range []uint64{12, 30} {
		n := startLateMember(t, blockCount)
		n.runUntil(10*time.Minute, "a longer chain than the abandoned one", func() bool { return n.nodes[3].getHeight() > blockCount+2 })
	}
}

func TestTransitionOfAnAbandonedChainStopsNobody(t *testing.T) {
	n, node := startForkedNetwork(t, 5)
	n.changeRoster(chain.RosterChange{Parameters: &n.genesis.Parameters})
	abandoned := listTransitions(n.nodes[1])[0]
	n.resumeChainOf(node, n.nodes[:3]...)
	takeBackups(node)()
	node.CompareTransition(n.now, abandoned)
	n.runBlocks(2)
}

// The first probe of a process is reliable, so a member answers it whenever it starts.
func TestLateWitnessOfAnAbandonedChainLeavesTheDiskTrusted(t *testing.T) {
	n := startLateMember(t, 12)
	reply := &protocol.ProbeReply{Witness: n.nodes[2].store.getCertificate()}
	n.requireNoError(n.nodes[0].guard.signer.HandleWitness(n.genesis.Members[2].VoteKey, reply))
	if state := n.nodes[0].guard.signer.GetDiskState(); state != protocol.DiskTrusted {
		t.Fatalf("the disk is %v, expected trusted", state)
	}
}
