package inprocess

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/devnet"
	"github.com/bilvana/mixledger/internal/node"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// startCandidate starts a validator with new keys and the next index. It is not yet in the roster.
func (n *Network) startCandidate(stake uint64) chain.Member {
	index, directory := len(n.Validators), n.t.TempDir()
	getAddress := func(basePort int) string { return fmt.Sprintf("%s:%d", devnet.LoopbackHost, basePort+index) }
	member, err := node.InitDirectory(directory, node.InitOptions{
		Name: fmt.Sprint("candidate-", index), Address: getAddress(20000), Stake: stake,
	})
	n.RequireNoError(err)
	config := node.GetDefaultConfig(member.Address)
	config.Listen, config.AdminAddress, config.APIAddress = member.Address, getAddress(21000), getAddress(22000)
	n.RequireNoError(config.Save(directory))
	allocationPath := filepath.Join(n.Validators[0].Directory, node.AllocationFile)
	n.RequireNoError(node.InstallGenesis(directory, n.GenesisPath, allocationPath))
	n.Validators, n.stops = append(n.Validators, &devnet.Validator{Directory: directory}), append(n.stops, nil)
	n.StartValidators(index)
	n.t.Cleanup(func() { n.StopValidators(index) })
	return member
}

func (n *Network) listValidators() (indexes []int) {
	for index := range n.Validators {
		indexes = append(indexes, index)
	}
	return indexes
}

// setParameter returns the proposal that sets one integer parameter.
func setParameter(key string, value int) chain.Proposal {
	return chain.Proposal{Parameters: chain.ParameterValues{key: fmt.Append(nil, value)}}
}

// removeMembers returns the proposal that removes members without a check of the history.
func removeMembers(members ...chain.Member) chain.Proposal {
	proposal := chain.Proposal{SkipsHistoryCheck: true}
	for _, member := range members {
		proposal.Remove = append(proposal.Remove, member.Name)
	}
	return proposal
}

// A validator with 30% of the stake suspects an entry, whose block arrives after the evaluation. That block adds a
// member with 5%, which the entry therefore does not answer.
func TestNewMemberDoesNotHelpToExcludeADelayedEntry(t *testing.T) {
	const faultyIndex = 1
	for name, blockOffset := range map[string]time.Duration{"control": 0, "delayed": 7500 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stakes := []uint64{30, 30, 20, 1, 7, 7}
			runStoppedWithStakes(t, stakes, chain.GetDefaultParameters(""), func(t *testing.T, n *Network) {
				n.startAllValidators()
				faultyLink, entryLink := n.relaunchWithFaultyLink(faultyIndex), n.relaunchWithFaultyLink(entryIndex)
				n.WaitForStatus(faultyIndex, "its votes", func(status node.Status) bool { return status.Ready })
				number := n.OpenProposal(0, chain.Proposal{Add: []chain.Member{n.startCandidate(5)}})
				n.ApproveProposal(number, 0, 3, 4, 5)
				faultSlot := n.Genesis.GetSlot(time.Now()) // An earlier certificate can name the entry for its restart.
				faultyLink.Store(new(linkFault(func(_ bool, datagram udp.Datagram) (time.Duration, bool) {
					return 0, datagram.Address == n.getAddress(entryIndex)
				})))
				n.sleepUntilSlot(1)
				time.Sleep(5 * time.Second)
				n.ApproveProposal(number, 2) // The change is in the next block.
				time.Sleep(9*time.Second - n.getSlotOffset())
				entryLink.Store(new(linkFault(func(isInbound bool, datagram udp.Datagram) (time.Duration, bool) {
					if !isInbound || len(datagram.Data) <= maxHeartbeatSize {
						return 0, false
					}
					return max(blockOffset-n.getSlotOffset(), 0), false
				})))
				n.WaitForProposalState(0, number, chain.ProposalApplied)
				n.sleepUntilSlot(1)
				entryLink.Store(nil)
				status := n.GetStatus(0)
				if condition := status.Members[entryIndex].Condition; condition != "" {
					t.Errorf("validator 0 finds the condition %q for the entry, expected none", condition)
				}
				if status.Mix.CertifiedSlot >= faultSlot && slices.Contains(status.Mix.CertifiedSuspects, entryIndex) {
					t.Errorf("the certificate of slot %d excludes the entry", status.Mix.CertifiedSlot)
				}
			})
		})
	}
}
