package inprocess

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/node"
	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// damageBlockLog overwrites some of the first 20 blocks of a validator.
func (n *Network) damageBlockLog(index int) {
	file, err := os.OpenFile(filepath.Join(n.Validators[index].GetDataDirectory(), "blocks-00000000000000000000.log"), os.O_WRONLY, 0)
	n.RequireNoError(err)
	_, err = file.WriteAt(make([]byte, 8000), 17_000)
	n.RequireNoError(errors.Join(err, file.Close()))
}

// requireIntactCopies requires that two of the validators hold every block.
func (n *Network) requireIntactCopies(indexes ...int) {
	n.t.Helper()
	intactCount := 0
	for _, index := range indexes {
		fs, err := vfs.OpenOS(n.Validators[index].GetDataDirectory())
		n.RequireNoError(err)
		if store.VerifySegments(n.t.Context(), fs, func(store.SegmentReport) {}) == nil {
			intactCount++
		}
	}
	if intactCount < 2 {
		n.t.Fatalf("%d remaining members hold every block, expected at least 2", intactCount)
	}
}

func TestRemovalThatWasApprovedBeforeAHaltWaitsUntilTheHistoryIsRepaired(t *testing.T) {
	const removedIndex = 3
	parameters := chain.GetDefaultParameters("")
	parameters.SnapshotBlocks = 10
	RunWithParameters(t, 4, parameters, func(t *testing.T, n *Network) {
		n.WaitForStatus(0, "two snapshots", func(status node.Status) bool { return status.Height > 22 })
		getPath := func(index int, name string) string {
			return filepath.Join(n.Validators[index].Directory, node.DataDirectory, name)
		}
		renameSigningFiles := func(oldPrefix, newPrefix string) {
			for index := range 2 {
				for _, suffix := range []string{".0", ".1"} {
					n.RequireNoError(os.Rename(getPath(index, oldPrefix+suffix), getPath(index, newPrefix+suffix)))
				}
			}
		}
		number := n.OpenProposal(removedIndex, chain.Proposal{Remove: []string{n.Genesis.Members[removedIndex].Name}})
		n.ApproveProposal(number, 0, 1, 2)
		time.Sleep(9*time.Second - n.getSlotOffset()) // The validators have checked the history.
		n.StopValidators(0, 1)
		renameSigningFiles("signing", "saved")
		n.StartValidators(0, 1)
		time.Sleep(time.Minute)
		if proposal := n.GetProposal(removedIndex, number); !proposal.IsOpen() {
			t.Fatalf("the proposal is %s in the halt, expected it to stay open", proposal.State)
		}

		n.StopValidators(0, 1, 2)
		renameSigningFiles("saved", "signing")
		for index := range removedIndex {
			n.damageBlockLog(index)
		}
		n.StartValidators(0, 1, 2)
		n.WaitForStatus(0, "the removal", func(status node.Status) bool { return len(status.Members) == removedIndex })
		n.requireIntactCopies(0, 1, 2)
	})
}

func TestRemovedValidatorErasesItsVoteKey(t *testing.T) {
	Run(t, 4, func(t *testing.T, n *Network) {
		removed := n.Genesis.Members[3]
		n.ChangeRoster(removeMembers(removed), 0, 1, 2, 3)
		time.Sleep(30 * time.Second)
		if problem := n.GetStatus(3).Problem; !strings.HasPrefix(problem, "removed: not a member") {
			t.Fatalf("before the erasure the problem is %q, expected the removal", problem)
		}
		time.Sleep(150 * time.Second)
		for index, expected := range []error{nil, nil, nil, node.ErrKeyErased} {
			if _, err := node.LoadVoteKey(n.Validators[index].Directory); !errors.Is(err, expected) {
				t.Fatalf("validator %d: LoadVoteKey returned %v, expected %v", index, err, expected)
			}
		}
		n.StopValidators(3)
		n.StartValidators(3)
		n.WaitForStatus(3, "the handover", func(status node.Status) bool {
			return status.KeyErased && status.VoteKey == removed.VoteKey && status.MayStop()
		})
		if _, err := n.GetAdmin(0).Propose(t.Context(), chain.Proposal{Add: []chain.Member{removed}}); err == nil || !strings.Contains(err.Error(), "removed earlier") {
			t.Fatalf("the readmission returned %v, expected a refusal", err)
		}
	})
}

// The validator gets no block, only the certified transition.
func TestValidatorThatIsRemovedWhileOfflineErasesItsVoteKey(t *testing.T) {
	Run(t, 4, func(t *testing.T, n *Network) {
		n.StopValidators(3)
		n.ChangeRoster(removeMembers(n.Genesis.Members[3]), 0, 1, 2)
		n.StartValidators(3)
		n.WaitForStatus(3, "its removal", func(status node.Status) bool { return status.Removed && status.MayStop() })
		time.Sleep(3 * time.Minute)
		if _, err := node.LoadVoteKey(n.Validators[3].Directory); !errors.Is(err, node.ErrKeyErased) {
			t.Fatalf("LoadVoteKey returned %v, expected %v", err, node.ErrKeyErased)
		}
		n.StopValidators(3)
		n.StartValidators(3)
		time.Sleep(time.Minute)
		if status := n.GetStatus(3); !status.KeyErased || !status.MayStop() {
			t.Errorf("after a start KeyErased is %v and MayStop is %v, expected both", status.KeyErased, status.MayStop())
		}
	})
}

// Two-thirds of the new roster, the most that a change can add, get only lookups from the old one.
func TestRemovedValidatorWaitsUntilItsSuccessorsHoldTheBlock(t *testing.T) {
	Run(t, 4, func(t *testing.T, n *Network) {
		proposal := removeMembers(n.Genesis.Members[:3]...)
		proposal.Add = []chain.Member{n.startCandidate(1), n.startCandidate(1)}
		var isHealed atomic.Bool
		fault := new(linkFault(func(_ bool, datagram udp.Datagram) (time.Duration, bool) {
			isSuccessor := slices.ContainsFunc(proposal.Add, func(member chain.Member) bool { return member.Address == datagram.Address.String() })
			return 0, !isHealed.Load() && isSuccessor && !phonelink.IsDatagram(datagram.Data)
		}))
		for index := range n.Genesis.Members {
			n.relaunchWithFaultyLink(index).Store(fault)
		}
		n.WaitForStatus(0, "blocks", func(status node.Status) bool { return status.Ready })
		n.ChangeRoster(proposal, 0, 1, 2, 3)
		time.Sleep(time.Minute)
		if status, heightSum := n.GetStatus(0), n.GetStatus(4).Height+n.GetStatus(5).Height; heightSum > 0 || status.MayStop() {
			t.Fatalf("the successors hold %d blocks and MayStop is %v, expected 0 and false", heightSum, status.MayStop())
		}
		isHealed.Store(true)
		n.WaitForStatus(0, "the handover", func(status node.Status) bool { return status.MayStop() })
		n.StopValidators(0, 1, 2)
		height := n.GetStatus(4).Height
		n.WaitForStatus(4, "two more blocks", func(status node.Status) bool { return status.Height >= height+2 })
	})
}

func TestValidatorKeepsItsVoteKeyWhileItWaitsToJoin(t *testing.T) {
	RunOnDisk(t, 4, func(t *testing.T, n *Network) {
		n.StopValidators(3)
		n.ChangeRoster(removeMembers(n.Genesis.Members[3]), 0, 1, 2)
		directory, initialized := n.Validators[3].Directory, t.TempDir()
		_, err := node.InitDirectory(initialized, node.InitOptions{Name: "new", Address: n.Genesis.Members[3].Address, Stake: 1})
		n.RequireNoError(errors.Join(err, os.RemoveAll(filepath.Join(directory, node.KeysDirectory)), os.RemoveAll(filepath.Join(directory, node.DataDirectory))))
		n.RequireNoError(os.Rename(filepath.Join(initialized, node.KeysDirectory), filepath.Join(directory, node.KeysDirectory)))
		n.StartValidators(3)
		n.WaitForStatus(3, "the latest roster", func(status node.Status) bool { return status.LatestRosterEpoch == 1 && status.MayStop() })
		time.Sleep(3 * time.Minute)
		_, err = node.LoadVoteKey(directory)
		n.RequireNoError(err)
	})
}

// resumeChainBeforeRemovals removes validators 1 and 2, and stops everybody after runTime. It then follows "After a
// fork" for validator 3's chain from before the removals, and returns an error unless a block follows.
func resumeChainBeforeRemovals(t *testing.T, runTime time.Duration) (violation error) {
	RunOnDisk(t, 4, func(t *testing.T, n *Network) {
		indexes := []int{0, 1, 2, 3}
		getDataPath := func(index int) string { return filepath.Join(n.Validators[index].Directory, node.DataDirectory) }
		n.WaitForStatus(3, "two blocks", func(status node.Status) bool { return status.Height >= 2 })
		n.StopValidators(3)
		backup := filepath.Join(t.TempDir(), "backup")
		n.RequireNoError(os.CopyFS(backup, os.DirFS(getDataPath(3))))
		n.StartValidators(3)
		time.Sleep(time.Minute)
		proposal := removeMembers(n.Genesis.Members[1:3]...)
		proposal.Add = []chain.Member{n.startCandidate(1)}
		n.ChangeRoster(proposal, indexes...)
		time.Sleep(runTime)
		n.StopValidators(0, 1, 2, 3, 4)
		for _, index := range indexes {
			n.RequireNoError(os.RemoveAll(getDataPath(index)))
		}
		n.RequireNoError(os.Rename(backup, getDataPath(3)))
		n.StartValidators(indexes...)
		time.Sleep(time.Minute)
		height := n.GetStatus(3).Height + 1
		for _, index := range indexes {
			admin := n.GetAdmin(index)
			admin.AbandonsOtherChain = true
			violation = errors.Join(violation, admin.ApproveRestart(t.Context(), height))
		}
		if time.Sleep(time.Minute); n.GetStatus(3).Height <= height {
			violation = errors.Join(violation, errors.New("no block follows the approvals"))
		}
	})
	return violation
}

// A validator cannot tell that its removal is on a chain which the operators will abandon.
func TestLimitKeysErasedOnAnAbandonedChainPreventTheRecovery(t *testing.T) {
	if err := resumeChainBeforeRemovals(t, 30*time.Second); err != nil {
		t.Fatalf("before the erasure the recovery returned %v, expected nil", err)
	}
	if err := resumeChainBeforeRemovals(t, 3*time.Minute); !errors.Is(err, node.ErrKeyErased) {
		t.Errorf("after the erasure the recovery returned %v, expected %v", err, node.ErrKeyErased)
	}
}

func TestChangeThatPublishesAnErasedMixKeyIsRefused(t *testing.T) {
	Run(t, 4, func(t *testing.T, n *Network) {
		member := n.Genesis.Members[3]
		for _, name := range []string{member.Name, "renamed"} {
			added := member
			added.Name = name
			proposal := chain.Proposal{Remove: []string{member.Name}, Add: []chain.Member{added}}
			if _, err := n.GetAdmin(0).Propose(t.Context(), proposal); err == nil || !strings.Contains(err.Error(), "mix key") {
				t.Fatalf("adding the keys again as %q returned %v, expected a refusal", name, err)
			}
		}
		member.Stake++
		n.ChangeRoster(chain.Proposal{Add: []chain.Member{member}}, 0, 1, 2)
	})
}
