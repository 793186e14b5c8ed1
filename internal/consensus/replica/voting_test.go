package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/erasure"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
	"github.com/bilvana/mixledger/internal/ledger"
)

func TestFastPathCommitsEachSlot(t *testing.T) {
	for _, test := range []struct{ validatorCount, collectorCount int }{{3, 3}, {4, 0}, {4, 1}, {7, 3}, {31, 3}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			n := startNetwork(t, test.validatorCount, func(n *testNetwork) { n.genesis.Parameters.CollectorCount = test.collectorCount })
			for _, rowCount := range []int{0, 1, 100} {
				n.submitPayments(min(1, rowCount)*testAccountCount, rowCount)
				n.runBlocks(1)
				n.requireExecuted()
				n.requireLastCommit(0, 3200*time.Millisecond)
			}
			if slot := n.nodes[0].store.proof.Header.Slot; slot != 2 {
				t.Fatalf("third block has slot %d, expected 2", slot)
			}
			for _, slowPath := range []string{"status broadcast", "shard request", "block downloaded"} {
				if count := n.countEvents(slowPath); count > 0 {
					t.Errorf("%q occurred %d times, expected never", slowPath, count)
				}
			}
		})
	}
}

func TestDeadProposerIsReplacedBeforeTheLastHandoff(t *testing.T) {
	n := startNetwork(t, 7)
	n.runBlocks(1)
	n.getProposer().stop()
	n.submitPayments(testAccountCount, 1)
	n.runBlocks(1)
	n.requireExecuted()
	n.requireLastCommit(1, 3300*time.Millisecond)
}

func TestProposerThatDiesMidRoundLosesNoTransaction(t *testing.T) {
	n := startNetwork(t, 7)
	n.runBlocks(1)
	proposer := n.getProposer()
	n.submitPayments(testAccountCount, 1)
	n.runUntil(slotLength, "first stripe", func() bool { return n.sentCounts[protocol.KindShard] > 0 })
	n.filter = func(from, _ chain.ValidatorID, _ protocol.Message) bool { return from != proposer.id }
	n.runToHeight(2, 10*time.Second)
	n.filter = nil
	n.runBlocks(1)
	n.requireExecuted()
}

func TestFaultyCollectorsFallBackToAllToAll(t *testing.T) {
	n := startNetwork(t, 10)
	n.filter = func(_, _ chain.ValidatorID, message protocol.Message) bool {
		return message.GetKind() != protocol.KindVote
	}
	n.submitPayments(testAccountCount, 1)
	n.runBlocks(1)
	n.requireExecuted()
	n.requireLastCommit(0, 5500*time.Millisecond)
}

func TestInvalidVoteSignaturesAreLocated(t *testing.T) {
	n := startNetwork(t, 10)
	n.filter = func(from, _ chain.ValidatorID, message protocol.Message) bool {
		if vote, isVote := message.(*protocol.Vote); isVote && from < 3 {
			vote.Signature[0]++
		}
		return true
	}
	n.runBlocks(1)
	if n.countEvents("invalid signature") == 0 {
		t.Fatal("no invalid signature was counted")
	}
	n.requireCompleteLog(n.nodes[9])
}

func TestNoQuorumHaltsAndHealsWithin15Seconds(t *testing.T) {
	for _, halt := range []time.Duration{13 * time.Second, 27 * time.Second, 10 * time.Minute} {
		n := startNetwork(t, 6)
		n.runBlocks(1)
		n.filter = func(from, to chain.ValidatorID, _ protocol.Message) bool { return (from < 4) == (to < 4) }
		n.submitPayments(testAccountCount, 1)
		if n.runFor(halt); n.getHeight() != 1 {
			t.Fatalf("exactly two-thirds of stake committed height %d", n.getHeight())
		}
		if !n.nodes[0].GetStatus().CaughtUp {
			t.Fatal("CaughtUp is false during a halt")
		}
		n.filter = nil
		n.runToHeight(2, 15*time.Second)
		n.runBlocks(1)
		n.requireExecuted()
	}
}

func isPrevoteEvidence(message protocol.Message, round uint32) bool {
	switch message := message.(type) {
	case *protocol.Certificate:
		return message.Vote.Type == chain.Prevote && message.Vote.Round == round
	case *protocol.Vote:
		return message.Vote.Type == chain.Prevote && message.Vote.Round == round
	case *protocol.Status:
		message.Votes, message.Certificates = nil, nil
	}
	return false
}

func TestHiddenLockIsProposedAgain(t *testing.T) {
	n := startNetwork(t, 4, func(n *testNetwork) { n.genesis.Parameters.CollectorCount = 0 })
	locked, silent := n.nodes[0], n.nodes[3]
	n.submitPayments(testAccountCount, 1)
	// Only one validator sees the prevotes of round 0. Then another one stops, so a quorum needs the locked one.
	n.filter = func(_, to chain.ValidatorID, message protocol.Message) bool {
		return to == locked.id || !isPrevoteEvidence(message, 0)
	}
	n.runUntil(2*slotLength, "round 1", func() bool { return locked.current.round.number == 1 })
	state := locked.current.machine.GetState()
	if state.LockedRound != 0 || n.nodes[1].current.certificates.valid != nil {
		t.Fatalf("lock is not hidden: %+v", state)
	}
	silent.stop()
	n.filter = nil
	if n.runToHeight(1, 3*slotLength); n.hashes[1] != state.LockedValue {
		t.Fatal("the committed block is not the locked one")
	}
}

func TestEquivocationIsRecordedOnChain(t *testing.T) {
	n := startNetwork(t, 7)
	const equivocator = 2
	n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
		if vote, isVote := message.(*protocol.Vote); isVote && from == equivocator && vote.Vote.Type == chain.Prevote {
			conflicting := vote.Vote
			conflicting.Block[0]++
			n.sendForged(from, to, n.signVote(from, conflicting))
		}
		return true
	}
	n.runBlocks(3)
	if equivocators := n.nodes[0].store.directory.Equivocators; !equivocators.Has(equivocator) || equivocators.Count() != 1 {
		t.Fatalf("Equivocators has %d members, expected only %d", equivocators.Count(), equivocator)
	}
	if n.nodes[0].GetStatus().EvidenceCount+n.nodes[1].GetStatus().EvidenceCount+n.nodes[3].GetStatus().EvidenceCount != 3 {
		t.Fatal("no validator stored the evidence")
	}
}

func TestInvalidProposalCostsOneRound(t *testing.T) {
	for name, corrupt := range map[string]func(*protocol.Proposal){
		"contents": func(p *protocol.Proposal) { p.Parts[0] = protocol.Part{Size: 1, Data: []byte{255}} },
		"actions":  func(p *protocol.Proposal) { p.Parts[1] = protocol.Part{Lane: 1, Size: 1, Data: []byte{255}} },
		"lane":     func(p *protocol.Proposal) { p.Parts[0].Lane++ },
		"size":     func(p *protocol.Proposal) { p.Parts[0].Size, p.Parts[0].Hashes = 1<<28, make([]erasure.Hash, 1) },
		"slot":     func(p *protocol.Proposal) { p.Slot += 1000 },
		"no parts": func(p *protocol.Proposal) { p.Parts = nil },
	} {
		// The smaller block travels in the proposal.
		for _, paymentCount := range []int{4, testAccountCount} {
			t.Run(fmt.Sprint(name, " ", paymentCount), func(t *testing.T) {
				n := startNetwork(t, 7)
				n.filter = func(_, _ chain.ValidatorID, message protocol.Message) bool {
					if proposal, isProposal := message.(*protocol.Proposal); isProposal && proposal.Round == 0 {
						proposal.Parts = slices.Clone(proposal.Parts)
						corrupt(proposal)
					}
					return true
				}
				n.submitPayments(paymentCount, 1)
				n.runToHeight(1, 2*slotLength)
				n.requireLastCommit(1, slotLength)
				n.requireExecuted()
			})
		}
	}
}

func TestFalseSlotDoesNotPostponeBlocks(t *testing.T) {
	n := startNetwork(t, 4)
	n.runBlocks(1)
	n.getProposer().SetClockOffset(1000 * time.Hour)
	n.runToHeight(6, 5*slotLength+time.Second)
}

func TestBlocksContinueAfterClockJumps(t *testing.T) {
	n := startNetwork(t, 4)
	for _, offset := range []time.Duration{0, 72 * time.Hour, -72 * time.Hour, 0} {
		for _, node := range n.nodes {
			node.SetClockOffset(offset)
		}
		n.runToHeight(n.getHeight()+2, 3*slotLength)
	}
}

func TestWithheldShardsAreRepaired(t *testing.T) {
	// Half of the nodes hold under a third of stake.
	n := startNetwork(t, 30, func(n *testNetwork) {
		for index := 15; index < 30; index++ {
			n.genesis.Members[index].Stake = 10
		}
	})
	n.runBlocks(1)
	n.filter = func(from, _ chain.ValidatorID, message protocol.Message) bool {
		return from >= 15 || message.GetKind() != protocol.KindShard
	}
	for account := range testAccountCount {
		n.nodes[15+account%15].Submit(n.now, [][]byte{n.signPayment(account, 100)})
	}
	n.runBlocks(1)
	n.requireExecuted()
	if n.countEvents("shard request") == 0 {
		t.Fatal("no shard was requested")
	}
}

func TestProposersSendSpareShardsAfterARepair(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 100)
	for _, expectsRepair := range []bool{true, false} {
		requestsBefore := n.sentCounts[protocol.KindShardRequest]
		// 30 of 99 relays fail: more than the usual spare shards cover, and fewer than the code tolerates.
		proposer := n.getProposer().id
		n.filter = func(from, _ chain.ValidatorID, message protocol.Message) bool {
			return message.GetKind() != protocol.KindShard || from >= 30 || from == proposer
		}
		for account := range 10 {
			n.nodes[0].Submit(n.now, [][]byte{n.signPayment(account, ledger.MaxRows)})
		}
		n.runBlocks(1)
		n.requireExecuted()
		if hasRepaired := n.sentCounts[protocol.KindShardRequest] > requestsBefore; hasRepaired != expectsRepair {
			t.Fatalf("height %d: repair is %v, expected %v", n.getHeight(), hasRepaired, expectsRepair)
		}
	}
}

func TestValidatorOmittedByTheProposerDownloadsTheBlock(t *testing.T) {
	n := startNetwork(t, 7)
	omitted := (n.getProposer().id + 1) % 7
	n.filter = func(_, to chain.ValidatorID, message protocol.Message) bool {
		return to != omitted || message.GetKind() != protocol.KindShard && message.GetKind() != protocol.KindProposal
	}
	n.submitPayments(testAccountCount, 500)
	n.runBlocks(1)
	n.requireExecuted()
	n.requireLastCommit(0, 4*time.Second)
}

func TestCensoredTransactionsReachTheNextProposer(t *testing.T) {
	n := startNetwork(t, 7)
	n.filter = func(_, _ chain.ValidatorID, message protocol.Message) bool {
		if handoff, isHandoff := message.(*protocol.Handoff); isHandoff && handoff.Height == 1 {
			*handoff = protocol.Handoff{Position: handoff.Position}
		}
		return true
	}
	n.submitPayments(testAccountCount, 1)
	n.runBlocks(2)
	n.requireExecuted()
}

func TestLargeSubmissionIsFragmented(t *testing.T) {
	n := startNetwork(t, 4)
	for account := range testAccountCount {
		n.nodes[0].Submit(n.now, [][]byte{n.signPayment(account, ledger.MaxRows)})
	}
	n.runBlocks(1)
	n.requireExecuted()
}

func TestOneSenderCannotFillABlock(t *testing.T) {
	n := startNetwork(t, 6, func(n *testNetwork) { n.genesis.Parameters.MaxBlockBytes = 1 << 16 })
	exits := n.genesis.Directory().Roster.Layer(chain.LayerExit)
	for account := 1; account < testAccountCount; account++ {
		n.nodes[exits[0]].Submit(n.now, [][]byte{n.signPayment(account, 800)})
	}
	n.runFor(4 * time.Second)
	n.nodes[exits[1]].Submit(n.now, [][]byte{n.signPayment(0, 1)})
	n.runBlocks(1)
	if account, _ := n.nodes[0].store.state.GetAccount(0); account.Sent.Count != 1 || n.countEvents("block full") == 0 {
		t.Fatalf("account 0 has sent %d transactions, expected 1 in a full block", account.Sent.Count)
	}
}

func (n *testNetwork) setSuspects(reporters []*testNode, ids ...chain.ValidatorID) {
	var suspects chain.Bitmap
	for _, id := range ids {
		suspects.Set(id)
	}
	for _, node := range reporters {
		node.SetSuspects(n.now, suspects)
	}
}

func TestLiveSetFollowsAThirdOfStake(t *testing.T) {
	n := startNetwork(t, 10)
	n.runBlocks(1)
	n.setSuspects(n.nodes[:3], 9)
	if n.runBlocks(1); !n.nodes[0].store.directory.Live.Has(9) {
		t.Fatal("less than a third of stake removed a member")
	}
	dead := n.getProposer()
	dead.stop()
	n.setSuspects(n.listRunning(), dead.id)
	if n.runBlocks(1); n.listRunning()[0].store.directory.Live.Has(dead.id) {
		t.Fatal("the next block did not remove the dead member")
	}
	for range 12 {
		n.runBlocks(1)
		n.requireLastCommit(0, 3200*time.Millisecond)
	}
	dead.start()
	n.setSuspects(n.nodes)
	if n.runBlocks(1); !dead.store.directory.Live.Has(dead.id) {
		t.Fatal("the next block did not restore the member")
	}
}

func TestMixKeyAnnouncementsAreCommitted(t *testing.T) {
	n := startNetwork(t, chain.MaxAnnouncements+2)
	for _, node := range n.nodes {
		announcement := chain.MixKeyAnnouncement{Validator: node.id, Epoch: node.store.directory.Pending.Epoch, Key: chain.Key{9, byte(node.id)}}
		announcement.Signature = node.config.Signer.Sign(announcement.SignBytes(node.chainID, node.store.directory.Roster))
		node.SubmitActions(n.now, chain.Actions{MixKeys: []chain.MixKeyAnnouncement{announcement}})
	}
	n.runBlocks(3)
	if _, hasPending := n.nodes[0].actions.pending.SelectValid(n.nodes[0].store.getActionVerifier()); n.nodes[0].store.directory.Announced.Count() != len(n.nodes) || hasPending {
		t.Fatalf("%d announcements are committed, expected %d", n.nodes[0].store.directory.Announced.Count(), len(n.nodes))
	}
}

func TestProposerSelectionFollowsStakeAndLiveSet(t *testing.T) {
	n := startNetwork(t, 4, func(n *testNetwork) { n.genesis.Members[0].Stake = 3 })
	directory := *n.genesis.Directory()
	directory.Live.Clear(3)
	var counts [unrestrictedRoundPeriod][4]int
	for height := range uint64(600) {
		for round := range tendermint.Round(unrestrictedRoundPeriod) {
			counts[round][SelectProposer(&directory, height, round)]++
		}
	}
	for round, expected := range map[int][4]int{0: {360, 120, 120, 0}, 3: {0, 0, 0, 600}} {
		for id, count := range counts[round] {
			if count < expected[id]-3 || count > expected[id]+3 {
				t.Errorf("round %d: validator %d proposed %d times, expected %d", round, id, count, expected[id])
			}
		}
	}
}

func TestLiveSetWithoutAQuorumDoesNotRestrictProposers(t *testing.T) {
	directory := *startNetwork(t, 4).genesis.Directory()
	directory.Live = chain.Bitmap{1}
	var proposers chain.Bitmap
	for height := range uint64(8) {
		proposers.Set(SelectProposer(&directory, height, 0))
	}
	if proposers.Count() != 4 {
		t.Fatalf("%d validators proposed, expected 4", proposers.Count())
	}
}

func TestSlowComputationExtendsTimeoutsForAWhile(t *testing.T) {
	start := time.Unix(1000, 0)
	c := clock{now: start, deadline: start.Add(time.Second)}
	if c.setTime(start.Add(5 * time.Second)); c.getSlowdown() != 0 {
		t.Fatalf("slowdown after a suspension is %v, expected 0", c.getSlowdown())
	}
	c.setTimer(new(timer), time.Second)
	if c.setTime(c.now.Add(2 * time.Second)); c.getSlowdown() != 3*time.Second {
		t.Fatalf("slowdown after a call of 2 s is %v, expected 3 s", c.getSlowdown())
	}
	c.endCall(c.now.Add(maxSleep))
	if c.setTime(c.now.Add(2 * lagWindow)); c.getSlowdown() != 0 {
		t.Fatalf("slowdown after two idle windows is %v, expected 0", c.getSlowdown())
	}
}

func FuzzHandleMessage(f *testing.F) {
	recorded := startNetwork(f, 4)
	seenKinds := make(map[protocol.Kind]bool)
	recorded.filter = func(_, _ chain.ValidatorID, message protocol.Message) bool {
		// A recorded certificate would hold other validators' valid signatures, which a faulty validator cannot make.
		if !seenKinds[message.GetKind()] && message.GetKind() != protocol.KindCertificate {
			seenKinds[message.GetKind()] = true
			f.Add(protocol.Encode(message), uint16(2000))
		}
		return true
	}
	recorded.submitPayments(16, 1)
	recorded.runBlocks(1)
	f.Add(protocol.Encode(&protocol.ChunkRequest{Object: protocol.ObjectID{Number: 1}}), uint16(6000))
	f.Add(protocol.Encode(&protocol.Certificate{Vote: chain.Vote{Type: chain.Prevote, Height: 1}, Signers: chain.Bitmap{15}}), uint16(3000))
	f.Fuzz(func(t *testing.T, data []byte, delayMilliseconds uint16) {
		n := startNetwork(t, 4)
		n.submitPayments(16, 1)
		n.runFor(time.Duration(delayMilliseconds%8000) * time.Millisecond)
		for _, to := range []chain.ValidatorID{0, 1, 3} {
			n.scheduleDelivery(n.now, 2, to, data)
		}
		n.runToHeight(2, 6*slotLength)
	})
}
