package inprocess

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/node"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// requireWaitingProposal requires that blocks continue, and that proposal number stays open with reason on validator 1.
func (n *Network) requireWaitingProposal(number uint32, reason string) {
	n.t.Helper()
	height := n.GetStatus(0).Height
	n.WaitForStatus(0, "further blocks", func(status node.Status) bool { return status.Height >= height+4 })
	n.WaitUntil("the reason "+reason, func() bool {
		proposal := n.GetProposal(1, number)
		if !proposal.IsOpen() {
			n.t.Fatalf("the proposal is %s, expected it to wait", proposal.State)
		}
		return strings.Contains(proposal.Problem, reason)
	})
}

// relaunchAtAddress starts validator index again with another listen address.
func (n *Network) relaunchAtAddress(index int, address string) {
	n.t.Helper()
	n.StopValidators(index)
	config, err := node.LoadConfig(n.Validators[index].Directory)
	n.RequireNoError(err)
	config.Listen = address
	n.RequireNoError(config.Save(n.Validators[index].Directory))
	n.StartValidators(index)
}

func (n *Network) requireAddress(index int, expected string) {
	n.t.Helper()
	roster, err := n.GetAdmin(0).GetRoster(n.t.Context())
	if n.RequireNoError(err); roster.Members[index].Address != expected {
		n.t.Fatalf("validator %d has the address %s, expected %s", index, roster.Members[index].Address, expected)
	}
}

func TestChangeWaitsUntilTheResultingRosterHasARunningQuorum(t *testing.T) {
	t.Parallel()
	for name, buildProposal := range map[string]func(members []chain.Member) chain.Proposal{
		"removal": func(members []chain.Member) chain.Proposal { return chain.Proposal{Remove: []string{members[0].Name}} },
		"stake": func(members []chain.Member) chain.Proposal {
			return chain.Proposal{Updates: []chain.MemberUpdate{{Name: members[3].Name, Stake: 2}}}
		},
		"address": func(members []chain.Member) chain.Proposal {
			return chain.Proposal{Updates: []chain.MemberUpdate{{Name: members[0].Name, Address: "127.0.0.9:1"}}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Run(t, 4, func(_ *testing.T, n *Network) {
				number := n.OpenProposal(1, buildProposal(n.Genesis.Members))
				n.ApproveProposal(number, 1, 3)
				n.StopValidators(3)
				n.ApproveProposal(number, 2)
				n.requireWaitingProposal(number, "blocks would stop")
				n.StartValidators(3)
				n.WaitForProposalState(1, number, chain.ProposalApplied)
			})
		})
	}
}

func TestChangeWaitsUntilEachLayerKeepsARunningMix(t *testing.T) {
	t.Parallel()
	Run(t, 4, func(_ *testing.T, n *Network) {
		proposal := removeMembers(n.Genesis.Members[1]) // the only middle
		proposal.Add = []chain.Member{n.startCandidate(1)}
		n.StopValidators(4)
		number := n.OpenProposal(0, proposal)
		n.ApproveProposal(number, 0, 1, 2)
		n.requireWaitingProposal(number, "layer 2 would have no running mix")
		n.StartValidators(4)
		n.WaitForProposalState(0, number, chain.ProposalApplied)
		n.ConfirmPayment(n.OpenPhone(0), "after", 1, 10)
	})
}

func TestMemberOnStandbyCountsAsAMixAndAsAVoter(t *testing.T) {
	t.Parallel()
	Run(t, 6, func(_ *testing.T, n *Network) {
		n.setLinkFaults(map[int]linkFault{exitIndex: delayBySatellite})(true)
		n.WaitForStatus(entryIndex, "the standby", func(status node.Status) bool { return !status.Members[exitIndex].Live })
		exits := n.Genesis.Directory().Roster.GetLayerSet(chain.LayerExit)
		exits.Clear(exitIndex)
		nearExit := int(slices.Collect(exits.All())[0])
		others := slices.DeleteFunc(n.listValidators(), func(index int) bool { return index == nearExit })
		n.ChangeRoster(chain.Proposal{Remove: []string{n.Genesis.Members[nearExit].Name}}, others...)
		n.ConfirmPayment(n.OpenPhone(0), "after", 1, 10)

		// The quorum now needs the distant member.
		stoppedIndex := others[slices.IndexFunc(others, func(index int) bool { return index != exitIndex && index != entryIndex })]
		n.StopValidators(stoppedIndex)
		n.ChangeRoster(setParameter("collector_count", 2), slices.DeleteFunc(others, func(index int) bool { return index == stoppedIndex })...)
	})
}

func TestGrowthWaitsUntilAThirdOfTheNewStakeHoldsTheChain(t *testing.T) {
	t.Parallel()
	Run(t, 3, func(_ *testing.T, n *Network) {
		number := n.OpenProposal(0, chain.Proposal{Add: []chain.Member{n.startCandidate(3), n.startCandidate(3), n.startCandidate(1)}})
		n.ApproveProposal(number, 0, 1, 2)
		n.requireWaitingProposal(number, "stake 3 of 10, expected at least a third")
		n.StopValidators(5)
		n.ChangeRoster(chain.Proposal{Updates: []chain.MemberUpdate{{Name: n.Genesis.Members[0].Name, Stake: 2}}}, 0, 1, 2)
		n.WaitForProposalState(0, number, chain.ProposalApplied)
		height := n.GetStatus(0).Height
		n.WaitForStatus(0, "a block of the new roster", func(status node.Status) bool { return status.Height > height })
	})
}

func TestCandidateWithoutASigningStateIsAddedOnlyBesideAQuorum(t *testing.T) {
	t.Parallel()
	Run(t, 4, func(_ *testing.T, n *Network) {
		proposal := chain.Proposal{Add: []chain.Member{n.startCandidate(1)}}
		n.StopValidators(3, 4)
		n.RequireNoError(n.Validators[4].WipeData())
		n.StartValidators(4)
		number := n.OpenProposal(0, proposal)
		n.ApproveProposal(number, 0, 1, 2)
		n.requireWaitingProposal(number, "cannot vote at once: candidate-4")
		n.StartValidators(3)
		n.WaitForStatus(4, "its votes", func(status node.Status) bool { return status.Ready })
	})
}

func TestRemovalOfALastHolderWaitsUnlessTheCheckIsSkipped(t *testing.T) {
	Run(t, 4, func(t *testing.T, n *Network) {
		// The successors hold no block yet, so one copy of each block would remain.
		proposal := chain.Proposal{Remove: []string{n.Genesis.Members[1].Name, n.Genesis.Members[2].Name, n.Genesis.Members[3].Name}}
		proposal.Add = []chain.Member{n.startCandidate(1), n.startCandidate(1)}
		checked := n.OpenProposal(0, proposal)
		n.ApproveProposal(checked, 0, 1, 2, 3)
		time.Sleep(5 * time.Minute)
		for index := range n.Genesis.Members {
			if status := n.GetProposal(index, checked); !strings.Contains(status.Problem, "the remaining validators keep") {
				t.Fatalf("validator %d has the proposal %+v, expected it to wait for copies", index, status)
			}
		}
		proposal.SkipsHistoryCheck = true
		n.ChangeRoster(proposal, 0, 1, 2, 3)
		n.WaitForProposalState(0, checked, chain.ProposalApplied)
	})
}

func TestRemovalOfTheLastHolderWaitsThroughItsReboot(t *testing.T) {
	t.Parallel()
	const holderIndex = 3
	parameters := chain.GetDefaultParameters("")
	parameters.SnapshotBlocks = 10
	RunWithParameters(t, 4, parameters, func(_ *testing.T, n *Network) {
		number := n.OpenProposal(0, chain.Proposal{Remove: []string{n.Genesis.Members[holderIndex].Name}})
		n.WaitForStatus(0, "two snapshots", func(status node.Status) bool { return status.Height > 22 })
		n.StopValidators(holderIndex)
		for index := range holderIndex {
			n.damageBlockLog(index)
		}
		n.ApproveProposal(number, 0, 1, 2)
		n.requireWaitingProposal(number, "has not reported what it holds")
		n.StartValidators(holderIndex)
		n.WaitForProposalState(0, number, chain.ProposalApplied)
		n.requireIntactCopies(0, 1, 2)
	})
}

func TestMemberThatTheQuorumNeedsChangesItsAddress(t *testing.T) {
	t.Parallel()
	Run(t, 3, func(t *testing.T, n *Network) {
		const movedIndex, address = 1, "127.0.0.9:20999"
		n.relaunchAtAddress(movedIndex, address)
		if err := n.GetAdmin(movedIndex).MoveAddress(t.Context(), "127.0.0.9:1"); err == nil || !strings.Contains(err.Error(), "has expired") {
			t.Fatalf("the move to an unused address returned %v, expected it to expire", err)
		}
		n.RequireNoError(n.GetAdmin(movedIndex).MoveAddress(t.Context(), address))
		n.ConfirmPayment(n.OpenPhone(0), "after", 1, 10)
		n.requireAddress(movedIndex, address)
	})
}

func TestMoveReachesMembersBehindANATOverTheLinks(t *testing.T) {
	t.Parallel()
	Run(t, 4, func(t *testing.T, n *Network) {
		const movedIndex, address, moveDatagramType = 3, "127.0.0.9:20999", 0xf0
		dropMoves := func(isInbound bool, datagram udp.Datagram) (time.Duration, bool) {
			return 0, isInbound && datagram.Data[0] == moveDatagramType
		}
		n.setLinkFaults(map[int]linkFault{1: dropMoves, 2: dropMoves})(true)
		n.relaunchAtAddress(movedIndex, address)
		n.RequireNoError(n.GetAdmin(movedIndex).MoveAddress(t.Context(), address))
	})
}

func TestFailedMoveNeverApplies(t *testing.T) {
	t.Parallel()
	Run(t, 7, func(t *testing.T, n *Network) {
		const movedIndex = 6
		n.StopValidators(3, 4, 5)
		if err := n.GetAdmin(movedIndex).MoveAddress(t.Context(), "127.0.0.9:1"); err == nil {
			t.Fatal("the move succeeded during a halt")
		}
		height := n.GetStatus(0).Height
		n.StartValidators(3, 4, 5)
		n.WaitForStatus(0, "further blocks", func(status node.Status) bool { return status.Height >= height+4 })
		n.requireAddress(movedIndex, n.Genesis.Members[movedIndex].Address)
	})
}

func TestMoveBackOutlastsAnInterruptedMove(t *testing.T) {
	t.Parallel()
	Run(t, 4, func(t *testing.T, n *Network) {
		const movedIndex = 3
		admin, address := n.GetAdmin(movedIndex), n.Genesis.Members[movedIndex].Address
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		if err := admin.MoveAddress(ctx, "127.0.0.9:1"); err == nil {
			t.Fatal("the move returned before its block")
		}
		n.RequireNoError(admin.MoveAddress(t.Context(), address))
		height := n.GetStatus(0).Height
		n.WaitForStatus(0, "further blocks", func(status node.Status) bool { return status.Height >= height+4 })
		n.requireAddress(movedIndex, address)
	})
}

func TestKnownIssueOneFailureRightAfterAGrowthHaltsTheChain(t *testing.T) {
	t.Parallel()
	Run(t, 3, func(t *testing.T, n *Network) {
		number := n.OpenProposal(0, chain.Proposal{Add: []chain.Member{n.startCandidate(3), n.startCandidate(3)}})
		n.ApproveProposal(number, 0, 1, 2)
		n.WaitForProposalState(0, number, chain.ProposalApplied)
		n.StopValidators(2)
		height := n.GetStatus(0).Height
		time.Sleep(5 * time.Minute)
		var violation error
		if n.GetStatus(0).Height <= height+1 {
			violation = errors.New("stake 8 of 9 has run for 5 minutes, and has saved no block")
		}
		knownissue.ExpectFailure(t, violation)
	})
}
