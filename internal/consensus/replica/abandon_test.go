package replica

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/signer"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// findHaltAfterProcessStarts restarts the members of startLateMember's chosen chain, and returns an error unless blocks follow.
func (n *testNetwork) findHaltAfterProcessStarts() error {
	takeBackups(n.nodes[0], n.nodes[1], n.nodes[3])()
	height := n.nodes[3].getHeight()
	if n.runFor(2 * time.Minute); n.nodes[3].getHeight() <= height+1 {
		return fmt.Errorf("the chosen chain halts at height %d", height)
	}
	return nil
}

func TestMemberOfAnAbandonedChainShowsNoWitnessToTheChosenOne(t *testing.T) {
	n := startLateMember(t, 30)
	n.requireNoError(n.findHaltAfterProcessStarts())
}

func TestMemberOfTheResumedChainStillShowsItsWitness(t *testing.T) {
	n, node := startForkedNetwork(t, 5)
	n.resumeChainOf(node, n.nodes[:3]...)
	restore := takeBackups(node)
	n.runBlocks(3)
	hasWitness := false
	n.filter = func(_, to chain.ValidatorID, message protocol.Message) bool {
		if reply, isReply := message.(*protocol.ProbeReply); isReply && to == node.id {
			hasWitness = hasWitness || reply.Witness != nil
		}
		return true
	}
	restore()
	if n.runFor(time.Second); !hasWitness || node.guard.resumed.RestartHeight != 4 {
		t.Fatalf("hasWitness is %v and the resumed chain is %+v, expected a witness and restart height 4", hasWitness, node.guard.resumed)
	}
}

func TestOneApprovalAbandonsATransitionOfTheNextHeight(t *testing.T) {
	n, node := startForkedNetwork(t, 3)
	n.changeRoster(chain.RosterChange{Remove: []string{n.genesis.Members[3].Name}})
	n.storeTransitions(node, n.nodes[1])
	certificate := (&tip{proof: listTransitions(n.nodes[1])[0].Proof}).getCertificate()
	n.approveChainOf(node, n.nodes[:3]...)
	for _, member := range n.nodes[1:] {
		n.sendForged(0, member.id, certificate)
	}
	n.requireResumed()
}

func TestClaimOfLessThanAThirdAbandonsNoChain(t *testing.T) {
	n := startNetwork(t, 4)
	n.runBlocks(2)
	n.approveRestart(n.nodes...)
	n.requireResumed()
	header := listTransitions(n.nodes[0])[0].Proof.Header
	relaunch, other := protocol.ResumedChain{RestartHeight: header.Height, RestartBlock: header.Hash()}, protocol.ResumedChain{RestartHeight: header.Height}
	for index, step := range []struct {
		from            chain.ValidatorID
		claim, expected protocol.ResumedChain
	}{{from: 1, claim: other}, {from: 2, claim: other}, {from: 1, claim: relaunch}, {2, relaunch, relaunch}} {
		n.requireNoError(n.nodes[0].HandleMessage(n.now, step.from, protocol.Encode(&protocol.Status{Reply: true, Resumed: step.claim})))
		if actual := n.nodes[0].guard.resumed; actual != step.expected {
			t.Fatalf("after claim %d the resumed chain is %+v, expected %+v", index, actual, step.expected)
		}
	}
}

// Both runs resume the same chain, and then certify different roster changes.
func TestForkAfterAResumedChainStillStopsAValidator(t *testing.T) {
	var networks [2]*testNetwork
	for index := range networks {
		n, node := startForkedNetwork(t, 5)
		n.resumeChainOf(node, n.nodes[:3]...)
		n.runBlocks(1 + uint64(index))
		n.approveRestart(n.nodes...)
		n.requireResumed()
		networks[index] = n
	}
	n, node := networks[0], networks[0].nodes[0]
	node.CompareTransition(n.now, listTransitions(networks[1].nodes[0])[1])
	if err := node.Advance(n.now); !errors.Is(err, blocksync.ErrFork) {
		t.Fatalf("Advance returned %v, expected ErrFork", err)
	}
}

// findStopByLateMember starts late, which holds an abandoned chain of blockCount blocks, and returns the failure of observer.
func (n *testNetwork) findStopByLateMember(late, observer *testNode, blockCount uint64) error {
	for _, node := range n.nodes {
		node.isFailureExpected = true
	}
	late.start()
	delete(n.hashes, late.getHeight()) // The start has reported its last block.
	n.runFor(time.Duration(blockCount) * slotLength)
	return observer.failure
}

func TestLateMemberOfAnAbandonedChainStopsNobodyAfterASecondRestart(t *testing.T) {
	const blockCount = 30
	n, node := startForkedNetwork(t, blockCount)
	late := n.nodes[2]
	late.stop()
	n.resumeChainOf(node, n.nodes[:2]...)
	n.approveRestart(n.listRunning()...)
	n.requireResumed()
	n.requireNoError(n.findStopByLateMember(late, node, blockCount))
}

func TestLateMemberOfAnAbandonedChainStopsNoValidatorWithoutAnApproval(t *testing.T) {
	const blockCount = 30
	first, n := startNetwork(t, 7), startNetwork(t, 7)
	first.runLoadedBlocks(3)
	holder, late, approver := n.nodes[6], n.nodes[5], n.nodes[4]
	holder.stop()
	n.runToHeight(blockCount, time.Hour)
	holder.fs, n.hashes[3] = first.nodes[6].fs.Clone(), first.hashes[3]
	late.stop()
	approver.stop()
	n.resumeChainOf(holder, n.nodes[:4]...)
	approver.relaunchWith(vfs.NewMemory())
	n.runBlocks(3)
	n.requireRefusal(approver.ApproveRestartAfterFork(n.now, 4), "restart is complete")
	n.requireNoError(n.findStopByLateMember(late, approver, blockCount))

	// The first probe of a process is reliable, so a member answers it whenever it starts.
	probe, _ := approver.guard.signer.BuildProbe()
	vote := n.signVote(approver.id, chain.Vote{Type: chain.Prevote, Height: 1000})
	reply := &protocol.ProbeReply{Nonce: probe.Nonce, Witness: &protocol.Certificate{Vote: vote.Vote, Signature: vote.Signature}}
	n.requireNoError(approver.HandleMessage(n.now, late.id, protocol.Encode(reply)))
	if state := approver.guard.signer.GetDiskState(); state != protocol.DiskTrusted {
		t.Fatalf("after the reply to a probe from before the restart the disk is %v, expected trusted", state)
	}
}

func TestExpiredApprovalKeepsTheResumedChain(t *testing.T) {
	const blockCount = 30
	n, node := startForkedNetwork(t, blockCount)
	abandoned := n.nodes[2].fs.Clone()
	n.resumeChainOf(node, n.nodes[:3]...)
	expected := node.guard.resumed
	n.runBlocks(2)
	n.requireNoError(node.ApproveRestartAfterFork(n.now, node.getHeight()+1))
	n.runBlocks(2 * signer.ApprovalSpan)
	takeBackups(node)()
	if actual := node.guard.resumed; actual != expected {
		t.Errorf("the resumed chain is %+v, expected %+v", actual, expected)
	}
	n.runBlocks(2)
	late := n.nodes[2]
	late.stop()
	late.fs = abandoned
	n.requireNoError(n.findStopByLateMember(late, node, blockCount))
}

func TestExpiredApprovalDoesNotHideTheClaimOfAThird(t *testing.T) {
	n := startNetwork(t, 4)
	n.runBlocks(2)
	n.approveRestart(n.nodes...)
	n.requireResumed()
	node := n.nodes[0]
	n.requireNoError(node.ApproveRestartAfterFork(n.now, node.getHeight()+1))
	n.runBlocks(2 * signer.ApprovalSpan)
	header := listTransitions(node)[0].Proof.Header
	claim := protocol.ResumedChain{RestartHeight: header.Height, RestartBlock: header.Hash()}
	for _, from := range []chain.ValidatorID{1, 2} {
		n.requireNoError(node.HandleMessage(n.now, from, protocol.Encode(&protocol.Status{Reply: true, Resumed: claim})))
	}
	if actual := node.guard.resumed; actual != claim {
		t.Fatalf("the resumed chain is %+v, expected %+v", actual, claim)
	}
}
