package replica

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// relaunchWithFiles restarts the node with only the files whose names have one of prefixes.
func (node *testNode) relaunchWithFiles(prefixes ...string) {
	node.stop()
	names, err := node.fs.ListFiles()
	node.network.requireNoError(err)
	for _, name := range names {
		if !slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
			node.network.requireNoError(node.fs.Remove(name))
		}
	}
	node.start()
}

func TestDataDirectoryOfAnotherValidatorIsRefused(t *testing.T) {
	n := startNetwork(t, 4)
	unused := n.addNode().fs
	n.runBlocks(2)
	for name, fs := range map[string]*vfs.Memory{"used": n.nodes[1].fs.Clone(), "never opened": unused} {
		config := n.nodes[0].config
		config.FS = fs
		if _, err := Open(config, n.now); err == nil || !strings.Contains(err.Error(), "signing state of vote key") {
			t.Errorf("%s: Open returned %v, expected an error that names the key", name, err)
		}
	}
}

func TestOneCertifiedSnapshotResumesTheChain(t *testing.T) {
	const holderID, faultyID = 0, 1
	for name, falsify := range map[string]func(protocol.Message){
		"no faulty peer": func(protocol.Message) {},
		"smaller false offer": func(message protocol.Message) {
			if status, isStatus := message.(*protocol.Status); isStatus {
				status.Height, status.Snapshot = 1000, protocol.SnapshotOffer{Height: 992, Size: 1, RosterEpoch: 3}
			}
		},
		"false content": func(message protocol.Message) {
			if status, isStatus := message.(*protocol.Status); isStatus && status.Snapshot.Size > 0 {
				status.Snapshot.Size--
			} else if chunk, isChunk := message.(*protocol.Chunk); isChunk && chunk.Size > 0 {
				chunk.Size, chunk.Data = chunk.Size-1, chunk.Data[1:]
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 7)
			n.runLoadedBlocks(2)
			n.changeRoster(chain.RosterChange{Upsert: []chain.Member{createMember(2)}})
			n.runLoadedBlocks(5)
			n.deliveries = nil
			n.filter = func(from, _ chain.ValidatorID, message protocol.Message) bool {
				if from == faultyID {
					falsify(message)
				}
				return true
			}
			for _, node := range n.nodes {
				if node.id == holderID || node.id == faultyID {
					node.relaunchWithFiles("signing", "snapshot", "transitions")
				} else {
					node.relaunchWithFiles("signing")
				}
			}
			n.submitPayments(4, 1)
			n.runToHeight(10, 2*time.Minute)
		})
	}
}

func TestDamagedBlockAfterTheLastSnapshotIsCoveredByANewOne(t *testing.T) {
	n := startNetwork(t, 4)
	holder := n.nodes[0]
	n.runLoadedBlocks(3)
	n.deliveries = nil
	names, err := holder.fs.ListFiles()
	n.requireNoError(err)
	record, err := holder.Blocks().Read(2)
	n.requireNoError(err)
	for _, name := range names {
		data, err := vfs.ReadFile(holder.fs, name)
		n.requireNoError(err)
		if offset := strings.Index(string(data), string(record.Body)); offset >= 0 {
			holder.fs.FlipBit(name, uint64(8*offset))
		}
	}
	for _, node := range n.nodes[1:] {
		node.relaunchWithFiles("signing")
	}
	n.runToHeight(4, time.Minute)
	n.requireExecuted()
	if count := n.countEvents("snapshot installed"); count != 3 {
		t.Fatalf("%d snapshots were installed, expected 3", count)
	}
}

func TestVotingStakeExcludesAValidatorThatAbstains(t *testing.T) {
	n := startNetwork(t, 4)
	requireVotingStake := func(expected uint64) {
		t.Helper()
		for _, node := range n.listRunning() {
			if status := node.GetStatus(); status.VotingStake != expected || status.Voters.Has(node.id) == status.Abstaining {
				t.Fatalf("validator %d: status is %+v, expected voting stake %d", node.id, status, expected)
			}
		}
	}
	n.runBlocks(2)
	requireVotingStake(4)

	wiped := n.nodes[0]
	wiped.relaunchWith(vfs.NewMemory())
	n.runUntil(slotLength, "catch-up", func() bool { return wiped.GetStatus().CaughtUp })
	if requireVotingStake(3); wiped.GetStatus().Disk != "stale" {
		t.Fatalf("status is %+v, expected a stale disk", wiped.GetStatus())
	}

	// The announcement that ends the abstention is lost, and a later one repairs that.
	n.filter = func(from, _ chain.ValidatorID, message protocol.Message) bool {
		return from != wiped.id || message.GetKind() != protocol.KindStatus
	}
	n.runUntilRecovered(wiped)
	n.runFor(time.Second)
	n.filter = nil
	n.runFor(votingRefreshInterval)
	requireVotingStake(4)

	n.nodes[3].stop()
	n.runFor(recentContact + time.Second)
	for _, node := range n.listRunning() {
		node.SetSuspects(n.now, chain.Bitmap{1 << 3})
	}
	requireVotingStake(3)
}

// A replica ignores an ID for a moment after it has passed to another key.
func TestWitnessFromAReplacedIDDetectsARollback(t *testing.T) {
	const replacedID = 3
	for _, isReplayed := range []bool{true, false} {
		n := startNetwork(t, 7)
		node := n.nodes[0]
		n.runBlocks(1)
		successor := createMember(7)
		n.changeRoster(chain.RosterChange{Remove: []string{createMember(replacedID).Name}, Upsert: []chain.Member{successor}})
		n.nodes[replacedID].stop()
		if isReplayed {
			node.relaunchWith(node.fs)
		}
		vote := n.signVote(node.id, chain.Vote{Type: chain.Prevote, Height: 9})
		reply := &protocol.ProbeReply{Witness: &protocol.Certificate{Vote: vote.Vote, Signature: vote.Signature}}
		node.handleResult(node.Advance(n.now))
		probe, _ := node.guard.signer.BuildProbe()
		reply.Nonce = probe.Nonce
		if node.handleResult(node.HandleMessage(n.now, replacedID, protocol.Encode(reply))); !node.guard.signer.IsStale() {
			t.Errorf("replayed %v: disk is %v, expected stale", isReplayed, node.guard.signer.GetDiskState())
		}
	}
}

// Validator 0 holds the only honest copy of block 3, and its block 2 is corrupt.
func TestIntactBlockAfterACorruptOneResumesTheChain(t *testing.T) {
	runWithControl(t, func(t *testing.T, isCorrupt bool) {
		n := startNetwork(t, 4)
		n.runBlocks(2)
		holder := n.nodes[0]
		const name = "blocks-00000000000000000000.log"
		logOfTwoBlocks, err := vfs.ReadFile(holder.fs, name)
		n.requireNoError(err)
		record, err := holder.ReadRecord(2)
		n.requireNoError(err)
		n.nodes[1].stop()
		n.runToHeight(3, 3*slotLength)
		n.nodes[3].stop()
		n.deliveries = nil
		n.nodes[2].relaunchWithFiles("signing")
		holder.stop()
		if isCorrupt && !holder.fs.FlipBit(name, 8*uint64(bytes.Index(logOfTwoBlocks, record.Extension))) {
			t.Fatal("setup: block 2 is not in the log")
		}
		holder.start()
		n.nodes[1].start()
		n.answerProbesAs(3)
		n.runToHeight(4, 3*slotLength)
	})
}

func TestRunningValidatorRepairsItsSmallFiles(t *testing.T) {
	n := startNetwork(t, 4)
	n.changeRoster(chain.RosterChange{Parameters: &n.genesis.Parameters})
	node := n.nodes[0]
	node.stop()
	witnesses, err := store.OpenStateFile(node.fs, "witnesses")
	n.requireNoError(err)
	n.requireNoError(errors.Join(witnesses.Save([]byte{0}), witnesses.Save([]byte{0}), witnesses.Close()))
	node.start()
	for _, name := range []string{"witnesses.0", "witnesses.1", "transitions.log"} {
		node.fs.FlipBit(name, 0)
		n.runFor(snapshotScrubInterval + time.Second)
		n.requireNoError(store.VerifyFiles(node.fs, func(string) {}))
	}
	n.changeRoster(chain.RosterChange{Parameters: &n.genesis.Parameters})
	if node.relaunchWith(node.fs.Clone()); len(listTransitions(node)) != 2 {
		t.Fatalf("%d transitions are stored after the repair, expected 2", len(listTransitions(node)))
	}
}
