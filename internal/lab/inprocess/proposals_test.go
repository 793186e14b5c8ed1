package inprocess

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/lab/devnet"
	"github.com/bilvana/mixledger/internal/node"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

func TestApprovalsSurviveLostDisksAndAnUnrelatedChange(t *testing.T) {
	t.Parallel()
	parameters := chain.GetDefaultParameters("")
	parameters.SnapshotBlocks = 3
	RunWithParameters(t, 4, parameters, func(t *testing.T, n *Network) {
		number := n.OpenProposal(0, setParameter("collector_count", 2))
		n.ApproveProposal(number, 0, 1)
		n.RequireNoError(n.GetAdmin(1).Withdraw(t.Context(), number))
		n.ApproveProposal(number, 2, 2)
		n.ChangeRoster(setParameter("snapshot_blocks", 4), 1, 2, 3)
		n.StopValidators(0)
		n.RequireNoError(n.Validators[0].WipeData())
		n.StartValidators(0)
		n.WaitForStatus(0, "its votes", func(status node.Status) bool { return status.Ready })
		if proposal := n.GetProposal(0, number); !proposal.IsApprovedBySelf || !slices.Equal(proposal.Missing, []string{"validator-001", "validator-003"}) {
			t.Fatalf("the proposal is %+v, expected the approvals of validators 0 and 2", proposal)
		}
		n.ApproveProposal(number, 3)
		n.WaitForProposalState(0, number, chain.ProposalApplied)
		roster, err := n.GetAdmin(0).GetRoster(t.Context())
		if n.RequireNoError(err); roster.Parameters.CollectorCount != 2 || roster.Parameters.SnapshotBlocks != 4 {
			t.Fatalf("the parameters are %+v, expected both changes", roster.Parameters)
		}
	})
}

func TestRequestsOfAHaltTakeEffectInTheirOrder(t *testing.T) {
	t.Parallel()
	Run(t, 4, func(t *testing.T, n *Network) {
		number, admin := n.OpenProposal(0, setParameter("collector_count", 2)), n.GetAdmin(0)
		n.StopValidators(2, 3)
		if err := admin.Approve(t.Context(), number); err == nil || !strings.Contains(err.Error(), "stays pending") {
			t.Fatalf("the approval returned %v, expected it to stay pending", err)
		}
		if err := admin.Withdraw(t.Context(), number); err == nil || !strings.Contains(err.Error(), "was not made") {
			t.Fatalf("the withdrawal returned %v, expected a refusal", err)
		}
		n.StartValidators(2, 3)
		n.RequireNoError(admin.Withdraw(t.Context(), number))
		time.Sleep(30 * time.Second)
		if proposal := n.GetProposal(1, number); !proposal.IsOpen() || proposal.ApprovedStake != 0 {
			t.Fatalf("the proposal is %+v, expected no approval", proposal)
		}
		n.RequireNoError(admin.Cancel(t.Context(), number))
		n.WaitForProposalState(1, number, chain.ProposalCancelled)
	})
}

func TestValidatorApprovesNoKeyWithoutAProofOfPossession(t *testing.T) {
	t.Parallel()
	Run(t, 3, func(t *testing.T, n *Network) {
		rogue := chaintest.NewValidator("rogue").Member
		rogue.Possession = n.Genesis.Members[0].Possession
		number := n.OpenProposal(0, chain.Proposal{Add: []chain.Member{rogue}})
		if err := n.GetAdmin(1).Approve(t.Context(), number); err == nil || !strings.Contains(err.Error(), "possession") {
			t.Fatalf("the approval returned %v, expected a refusal", err)
		}
	})
}

func TestMemberWithoutLinksChangesItsAddressAlone(t *testing.T) {
	t.Parallel()
	Run(t, 4, func(t *testing.T, n *Network) {
		const movedIndex, address = 3, "127.0.0.9:20999" // one of two entries
		phone, admin := n.OpenPhone(0), n.GetAdmin(movedIndex)
		n.StopValidators(movedIndex)
		n.ChangeRoster(setParameter("collector_count", 2), 0, 1, 2)
		n.relaunchAtAddress(movedIndex, address)
		time.Sleep(30 * time.Second)
		if status := n.GetStatus(movedIndex); status.Ready {
			t.Fatal("the validator is ready at an address that the roster lacks")
		}
		n.RequireNoError(admin.MoveAddress(t.Context(), fmt.Sprint(devnet.LoopbackHost, ":1"))) // by mistake
		n.RequireNoError(admin.MoveAddress(t.Context(), address))
		n.WaitForStatus(movedIndex, "its votes", func(status node.Status) bool { return status.Ready })
		n.ConfirmPayment(phone, "after", 1, 10)
		if err := admin.MoveAddress(t.Context(), "127.0.0.9:2"); err == nil || !strings.Contains(err.Error(), "alone again in") {
			t.Fatalf("the third move returned %v, expected a refusal", err)
		}
	})
}

func TestNetworkProposesToRemoveAStoppedMemberButNotOneThatOnlyCannotMix(t *testing.T) {
	t.Parallel()
	const stoppedIndex, closedIndex = 6, 0 // both entries
	parameters := chain.GetDefaultParameters("")
	parameters.AbsencePeriod, parameters.MixKeyEpochBlocks = 140*time.Second, 6
	RunWithParameters(t, 7, parameters, func(t *testing.T, n *Network) {
		n.SetPortClosed(closedIndex, true)
		n.WaitForStatus(1, "the exclusion of the entry", func(status node.Status) bool { return !status.Members[closedIndex].Live })
		n.StopValidators(stoppedIndex)
		time.Sleep(200 * time.Second)
		proposals, err := n.GetAdmin(1).ListProposals(t.Context())
		if n.RequireNoError(err); len(proposals) != 1 || proposals[0].Summary != "remove validator-006" || proposals[0].Author != "" {
			t.Fatalf("the proposals are %+v, expected the removal of validator 6", proposals)
		}
		for _, expected := range []string{"validator-006 has been silent for", "then has 35.0%", "a third of the stake: 3 -> 2", "members of layer 1: 3 -> 2"} {
			if !strings.Contains(proposals[0].Effect, expected) {
				t.Errorf("the effect lacks %q:\n%s", expected, proposals[0].Effect)
			}
		}
		n.ApproveProposal(1, 0, 1, 2, 3, 4)
		n.WaitForProposalState(1, 1, chain.ProposalApplied)
	})
}

func TestRemovalAppliesAlthoughItsAuthorHasNoLinkToTheMember(t *testing.T) {
	t.Parallel()
	Run(t, 7, func(_ *testing.T, n *Network) {
		const authorIndex, removedIndex = 0, 6
		number := n.OpenProposal(authorIndex, chain.Proposal{Remove: []string{n.Genesis.Members[removedIndex].Name}})
		n.setLinkFaults(map[int]linkFault{removedIndex: func(_ bool, datagram udp.Datagram) (time.Duration, bool) {
			return 0, datagram.Address == n.getAddress(authorIndex)
		}})(true)
		n.sleepUntilSlot(4)
		n.ApproveProposal(number, 1, 2, 3, 4, 5)
		n.WaitForProposalState(authorIndex, number, chain.ProposalApplied)
	})
}

func TestValidatorThatIsRemovedWhileOfflineRefusesRequests(t *testing.T) {
	t.Parallel()
	Run(t, 4, func(t *testing.T, n *Network) {
		n.StopValidators(3)
		n.ChangeRoster(removeMembers(n.Genesis.Members[3]), 0, 1, 2)
		n.StartValidators(3)
		n.WaitForStatus(3, "its removal", func(status node.Status) bool { return status.Removed })
		if _, err := n.GetAdmin(3).Propose(t.Context(), setParameter("collector_count", 2)); err == nil || !strings.Contains(err.Error(), "not a member") {
			t.Fatalf("the proposal returned %v, expected a refusal", err)
		}
	})
}

func TestAuthorThatMissesTheApplicationOfItsProposalReportsNoFalseOutcome(t *testing.T) {
	t.Parallel()
	parameters := chain.GetDefaultParameters("")
	parameters.SnapshotBlocks = 3
	RunWithParameters(t, 4, parameters, func(t *testing.T, n *Network) {
		setInboundLoss := n.setLinkFaults(map[int]linkFault{0: func(isInbound bool, _ udp.Datagram) (time.Duration, bool) { return 0, isInbound }})
		n.WaitForStatus(0, "its votes", func(status node.Status) bool { return status.Ready })
		n.sleepUntilSlot(1)
		time.Sleep(3 * time.Second)
		result := make(chan error, 1)
		go func() {
			_, err := n.GetAdmin(0).Propose(t.Context(), setParameter("collector_count", 2))
			result <- err
		}()
		n.sleepUntilSlot(1) // The others hold the motion, and no block does yet.
		setInboundLoss(true)
		n.ApproveProposal(1, 1, 2, 3)
		n.WaitForProposalState(1, 1, chain.ProposalApplied)
		setInboundLoss(false)
		if err := <-result; err != nil && !strings.Contains(err.Error(), "has closed since") {
			t.Fatalf("the applied proposal returned %v, expected its number or a reference to the outcomes", err)
		}
	})
}

func TestValidatorThatIsRemovedDuringARequestDoesNotCallItPending(t *testing.T) {
	t.Parallel()
	Run(t, 4, func(t *testing.T, n *Network) {
		number := n.OpenProposal(0, setParameter("collector_count", 2))
		n.ApproveProposal(number, 3)
		n.SetIsolated(3, true)
		n.ChangeRoster(removeMembers(n.Genesis.Members[3]), 0, 1, 2)
		admin := n.GetAdmin(3)
		if err := admin.Approve(t.Context(), number+1); err == nil || !strings.Contains(err.Error(), "the network may be further") {
			t.Fatalf("the approval of a proposal that it has missed returned %v", err)
		}
		if staleness, err := admin.DescribeStaleness(t.Context()); err != nil || staleness == "" {
			t.Fatalf("DescribeStaleness returned %q and %v, expected a line", staleness, err)
		}
		time.AfterFunc(20*time.Second, func() { n.SetIsolated(3, false) })
		if err := admin.Withdraw(t.Context(), number); err == nil || !strings.Contains(err.Error(), "not a member") {
			t.Fatalf("the withdrawal returned %v, expected it to report the removal", err)
		}
	})
}
