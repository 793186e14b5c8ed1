package replica

import (
	"container/heap"
	"errors"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// TestRemovedValidatorDoesNotAnswerForItsSuccessor has 1 of 4 faulty validators and one wiped disk. An honest validator
// is replaced and keeps running. The wiped one catches up past that change while its transport still has the genesis
// roster, as it does during a slow address lookup. The harness fails on a fork.
func TestRemovedValidatorDoesNotAnswerForItsSuccessor(t *testing.T) {
	const wipedID, laggingID, faultyID, replacedID = 0, 1, 2, 3
	for name, isTransportOutdated := range map[string]bool{"control": false, "outdated_transport": true} {
		t.Run(name, func(t *testing.T) {
			n := startWithoutCollectors(t, 4)
			wiped, faulty, successor := n.nodes[wipedID], n.nodes[faultyID], n.nodes[replacedID]
			n.runBlocks(1)
			removed, member := successor.Replica, createMember(4)
			n.changeRoster(chain.RosterChange{Remove: []string{createMember(replacedID).Name}, Upsert: []chain.Member{member}})
			n.signers = []chain.Signer{
				wiped.getSigner(), n.nodes[laggingID].getSigner(), faulty.getSigner(), additiveKey(member.VoteKey),
			}
			disk := vfs.NewMemory()
			n.requireNoError(Initialize(disk, n.genesis, member.VoteKey))
			// Start the successor from a snapshot of the change, since it has the ID of the removed member only from then on.
			wiped.store.writeSnapshot()
			copySnapshot(t, wiped.fs, disk)
			successor.relaunchWith(disk)
			n.runBlocks(2)

			// The others commit two more heights while one validator is partitioned.
			n.isolateNode(laggingID)
			height := n.getHeight() + 1
			n.runUntil(5*slotLength, "the first height", func() bool { return faulty.getHeight() == height })
			faultyDisk := faulty.fs.Clone()
			n.runUntil(5*slotLength, "the second height", func() bool { return successor.getHeight() == height+1 })

			// The successor, which holds the second block, is now partitioned.
			answerAsRemoved := func(probe *protocol.Probe) {
				reply := protocol.Encode(removed.guard.signer.AnswerProbe(createMember(wipedID).VoteKey, probe))
				heap.Push(&n.deliveries, delivery{time: n.now.Add(2 * linkDelay), run: func() {
					n.requireNoError(wiped.HandleLinkMessage(n.now, replacedID, createMember(replacedID).LinkKey, reply))
				}})
			}
			n.deliveries = nil
			n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
				switch message := message.(type) {
				case *protocol.Probe:
					if isTransportOutdated && from == wipedID && to == replacedID {
						answerAsRemoved(message)
					}
				case *protocol.ProbeReply:
					if from == faultyID {
						message.Horizon, message.Disk, message.Witness = 1, protocol.DiskTrusted, nil
					}
				}
				return from != replacedID && to != replacedID
			}
			// The harness then reports a fork, and not the conflicting vote that precedes it.
			maps.DeleteFunc(n.votes, func(slot voteSlot, _ chain.Hash) bool { return slot.vote.Height > height })
			faulty.relaunchWith(faultyDisk)
			wiped.relaunchWith(vfs.NewMemory())
			n.submitPayments(16, 1)
			n.runFor(2 * time.Minute)
			if wiped.getHeight() != height || !wiped.guard.signer.IsStale() {
				t.Fatalf("wiped validator is %s at height %d, expected stale at %d", wiped.GetStatus().Disk, wiped.getHeight(), height)
			}
		})
	}
}

func copySnapshot(t *testing.T, source, target *vfs.Memory) {
	t.Helper()
	names, err := source.ListFiles()
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range names {
		if !strings.HasPrefix(name, "snapshot-") && name != "transitions.log" {
			continue
		}
		content, err := vfs.ReadFile(source, name)
		if err = errors.Join(err, vfs.WriteFileAtomic(target, name, content)); err != nil {
			t.Fatal(err)
		}
	}
}
