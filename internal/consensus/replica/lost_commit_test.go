package replica

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// Validator 0 alone commits block 3, votes at height 4 and is wiped. Validator 3 is down, so a second certificate of
// block 3 needs the vote of validator 0, whose witness is of height 4.
func TestRestartCertifiesABlockAgainBelowAWitness(t *testing.T) {
	n := startWithoutCollectors(t, 4)
	n.runLoadedBlocks(2)
	wiped := n.nodes[0]
	n.nodes[3].stop()
	n.filter = func(_, to chain.ValidatorID, message protocol.Message) bool {
		return to == wiped.id || message.GetKind() != protocol.KindChunk && dropPrecommits(message)
	}
	n.runUntil(6*slotLength, "a vote at height 4", func() bool { return wiped.highestVoteHeight == 4 })
	n.runFor(slotLength)
	wiped.relaunchWith(vfs.NewMemory())
	n.filter, n.deliveries = nil, nil
	n.runFor(time.Minute)
	if height := n.nodes[1].getHeight(); height != 2 {
		t.Fatalf("validator 1 is at height %d, expected 2", height)
	}
	n.approveRestart(n.listRunning()...)
	n.runUntil(2*time.Minute, "the restart", func() bool { return wiped.store.roster.RestartHeight == 4 })
	n.requireResumed()
	n.requireOneChain()
}

// Validator 3 alone commits block 8, serves its snapshot but not the block, and stops. The others have precommitted
// the block, so theirs are the only remaining copies.
func TestSnapshotOfAHeldCandidateKeepsTheBlock(t *testing.T) {
	const committerID, snapshotHeight = 3, 8
	n := startWithoutCollectors(t, 4)
	n.runToHeight(snapshotHeight-1, 10*slotLength)
	n.filter = func(_, to chain.ValidatorID, message protocol.Message) bool {
		chunk, isChunk := message.(*protocol.Chunk)
		isBlock := isChunk && chunk.Object.Kind == protocol.ObjectBlock
		return to == committerID || !isBlock && dropPrecommits(message)
	}
	n.runUntil(5*time.Minute, "height 8 on every validator", func() bool {
		return min(n.nodes[0].getHeight(), n.nodes[1].getHeight(), n.nodes[2].getHeight()) >= snapshotHeight
	})
	n.nodes[committerID].stop()
	n.filter, n.deliveries = nil, nil
	n.requireResumed()
}

// In each seed only validator 0 commits block 2, while random others receive nothing. It votes at height 3 and gets
// an empty or old disk, and others get empty ones. The restart then runs under changing partitions and power
// losses, and half of the seeds withhold the certificates of the locks meanwhile.
func TestRandomRestartsBelowAWitnessKeepTheLostBlock(t *testing.T) {
	t.Parallel()
	for seed := range *restartSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 2))
			count := 4 + random.IntN(4)
			n := startNetwork(t, count, func(n *testNetwork) { n.random, n.genesis.Parameters.CollectorCount = random, 0 })
			n.runLoadedBlocks(1)
			committer, disk := n.nodes[0], vfs.NewMemory()
			if seed%2 == 0 {
				disk = committer.fs.Clone()
			}
			absentIDs := random.Perm(count - 1)[:random.IntN((count-1)/3+1)]
			n.filter = func(_, to chain.ValidatorID, message protocol.Message) bool {
				isOmitted := message.GetKind() == protocol.KindChunk || slices.Contains(absentIDs, int(to)-1)
				return to == committer.id || !isOmitted && dropPrecommits(message)
			}
			n.runUntil(time.Hour, "a vote at height 3", func() bool { return committer.highestVoteHeight == 3 })
			n.runFor(slotLength)
			n.deliveries = nil
			committer.relaunchWith(disk)
			n.runFor(time.Second)
			lostNodes := []*testNode{committer}
			for _, index := range random.Perm(count - 1)[:random.IntN(count-(count+2)/3)] {
				lostNodes = append(lostNodes, n.nodes[index+1])
				n.nodes[index+1].relaunchWith(vfs.NewMemory())
			}
			for step := 0; !committer.guard.maySign(); step++ {
				if step == 60 {
					t.Fatalf("validator 0 has not recovered: %+v", committer.GetStatus())
				}
				n.filter = nil
				if step < 12 {
					isolatedID := chain.ValidatorID(random.IntN(count))
					n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
						if status, isStatus := message.(*protocol.Status); isStatus && seed%4 < 2 {
							status.Certificates = nil
						}
						return from != isolatedID && to != isolatedID && random.IntN(10) > 0
					}
					node := n.nodes[random.IntN(count)]
					node.relaunchWith(node.fs)
				}
				// A stale approver may contradict its lost votes.
				maps.DeleteFunc(n.votes, func(slot voteSlot, _ chain.Hash) bool {
					return slices.Contains(lostNodes, n.nodes[slot.signer])
				})
				n.runFor(2 * time.Second)
				for _, node := range n.nodes {
					_ = node.ApproveRestart(n.now, node.getHeight()+1) // The operator repeats it after a refusal.
				}
				n.runFor(2 * slotLength)
			}
			if committer.getHeight() < 3 {
				t.Fatalf("validator 0 is trusted at height %d, below its lost vote", committer.getHeight())
			}
		})
	}
}

// Validator 0 alone commits block 3, and reports that height to validator 1, which has just started. Before it serves
// the block, it returns to a backup that covers all its votes. Validator 3 is down.
func TestProbeReplyAboveAPeersRestoredHeightDoesNotHaltTheChain(t *testing.T) {
	runWithControl(t, func(t *testing.T, isRestored bool) {
		n := startWithoutCollectors(t, 4)
		n.runBlocks(2)
		committer, prober := n.nodes[0], n.nodes[1]
		n.nodes[3].stop()
		n.filter = func(_, to chain.ValidatorID, message protocol.Message) bool {
			return to == committer.id || message.GetKind() != protocol.KindChunk && dropPrecommits(message)
		}
		n.runUntil(3*slotLength, "a lock at height 3", func() bool {
			record := committer.guard.signer.GetRecord()
			return record.Height == 3 && record.State.LockedRound != tendermint.NoRound
		})
		backup := committer.fs.Clone()
		n.runUntil(time.Second, "block 3", func() bool { return committer.getHeight() == 3 })
		prober.relaunchWith(prober.fs)
		n.runFor(time.Second)
		if isRestored {
			committer.relaunchWith(backup)
		}
		n.filter, n.deliveries = nil, nil
		n.answerProbesAs(3)
		n.runToHeight(4, 6*slotLength)
	})
}

// A quorum precommits a block that nobody commits. Two signers lose their copies, and the third its signing state.
func TestCandidateWithoutASigningStateResumesTheChain(t *testing.T) {
	runWithControl(t, func(t *testing.T, isSigningStateLost bool) {
		n := startWithoutCollectors(t, 4)
		n.runBlocks(2)
		holder := n.getProposer()
		quorum := holder.store.roster.Occupied()
		absent := n.nodes[(holder.id+1)%4]
		quorum.Clear(absent.id)
		certified := n.certifyWithoutCommit(quorum)
		for id := range quorum.All() {
			if id != holder.id {
				n.nodes[id].relaunchWithFiles("signing", "blocks")
			}
		}
		absent.start()
		if isSigningStateLost {
			holder.relaunchWithFiles(candidatePrefix, "blocks")
		} else {
			holder.start()
		}
		n.runToHeight(4, 30*slotLength)
		if n.hashes[3] != certified {
			t.Fatalf("block 3 is %s, expected %s", n.hashes[3], certified)
		}
	})
}

func TestReplayAfterACorruptBlockAppendsNoOtherBlock(t *testing.T) {
	n := startNetwork(t, 4)
	n.runBlocks(4)
	node := n.nodes[0]
	const name = "blocks-00000000000000000000.log"
	corrupt, corruptErr := node.ReadRecord(2)
	intact, intactErr := node.ReadRecord(3)
	content, err := vfs.ReadFile(node.fs, name)
	n.requireNoError(errors.Join(corruptErr, intactErr, err))
	node.stop()
	node.fs.FlipBit(name, 8*uint64(bytes.Index(content, corrupt.Extension)))
	if node.start(); node.getHeight() != 1 {
		t.Fatalf("setup: validator 0 has started at height %d, expected 1", node.getHeight())
	}
	n.runUntilRecovered(node)
	content, err = vfs.ReadFile(node.fs, name)
	n.requireNoError(err)
	if count := bytes.Count(content, intact.Extension); count != 1 {
		t.Fatalf("the log holds %d copies of block 3, expected 1", count)
	}
}

// Only validator 0 keeps its blocks and snapshots. Its block 1 is corrupt, and its newest snapshot becomes so, or is
// deleted, while it runs. The older snapshot and the blocks after that are intact.
func TestCorruptOfferedSnapshotIsReplaced(t *testing.T) {
	for _, name := range []string{"control", "corrupt", "deleted"} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 4)
			n.runBlocks(17)
			holder := n.nodes[0]
			const logName, snapshotName = "blocks-00000000000000000000.log", "snapshot-00000000000000000016.bin"
			first, readErr := holder.ReadRecord(1)
			log, logErr := vfs.ReadFile(holder.fs, logName)
			snapshot, snapshotErr := vfs.ReadFile(holder.fs, snapshotName)
			n.requireNoError(errors.Join(readErr, logErr, snapshotErr))
			holder.fs.FlipBit(logName, 8*uint64(bytes.Index(log, first.Extension)))
			switch name {
			case "deleted":
				n.requireNoError(holder.fs.Remove(snapshotName))
			case "corrupt":
				holder.fs.FlipBit(snapshotName, 8*uint64(len(snapshot)/2))
			}
			n.deliveries = nil
			for _, node := range n.nodes[1:] {
				node.relaunchWithFiles("signing")
			}
			n.runToHeight(18, 30*slotLength)
		})
	}
}

// Validator 3 is wiped, and the last to commit the restart block. Before that, validator 0 becomes trusted and sends it
// a probe reply of that height, which an earlier Status follows. The quorum needs validator 3 afterwards.
func TestDelayedStatusDoesNotKeepAnApproverStale(t *testing.T) {
	runWithControl(t, func(t *testing.T, isDelayed bool) {
		n := startWithoutCollectors(t, 4)
		n.runBlocks(2)
		intact, lagging := n.nodes[0], n.nodes[3]
		intact.relaunchWith(intact.fs)
		n.haltByWiping(n.nodes[2:]...)
		status := intact.current.gossip.buildStatus(intact.current.round)
		n.filter = func(_, to chain.ValidatorID, message protocol.Message) bool {
			return to != lagging.id || message.GetKind() != protocol.KindChunk && dropPrecommits(message)
		}
		n.approveRestart(n.nodes...)
		n.runUntil(slotLength, "a trusted disk", intact.guard.signer.MaySign)
		n.nodes[2].stop()
		n.runFor(3 * probeInterval)
		if isDelayed {
			n.sendForged(intact.id, lagging.id, status)
		}
		n.runFor(time.Second)
		n.filter = nil
		n.runToHeight(4, 6*slotLength)
	})
}
