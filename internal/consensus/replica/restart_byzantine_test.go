package replica

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/signer"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// byzantineRun has Byzantine validators that see every vote, and a network that they control.
type byzantineRun struct {
	*testNetwork
	faulty chain.Bitmap
	// signers holds the senders of each vote, and all faulty validators.
	signers map[chain.Vote]chain.Bitmap
	// certificates holds every quorum in signers, oldest first.
	certificates []*protocol.Certificate
	// deliveryPercent applies to votes and certificates.
	deliveryPercent int
}

func (b *byzantineRun) recordVote(from chain.ValidatorID, vote chain.Vote) {
	roster := b.genesis.Directory().Roster
	isQuorum := func(signers chain.Bitmap) bool { return roster.IsQuorum(roster.SumStake(signers)) }
	previous := b.signers[vote].Union(b.faulty)
	signers := previous
	signers.Set(from)
	b.signers[vote] = signers
	if isQuorum(signers) && !isQuorum(previous) {
		b.certificates = append(b.certificates, b.buildCertificate(vote, signers))
	}
}

func (b *byzantineRun) filterMessage(from, to chain.ValidatorID, message protocol.Message) bool {
	isDelivered := b.random.IntN(100) < b.deliveryPercent
	switch message := message.(type) {
	case *protocol.Vote:
		b.recordVote(from, message.Vote)
		for id := range b.faulty.All() {
			if vote := message.Vote; id != to && b.random.IntN(len(b.nodes)) == 0 {
				vote.Block = []chain.Hash{vote.Block, {}}[b.random.IntN(2)]
				b.sendForged(id, to, b.signVote(id, vote))
			}
		}
		return isDelivered && !b.faulty.Has(from)
	case *protocol.Certificate:
		return isDelivered
	case *protocol.Status:
		if !isDelivered || b.faulty.Has(from) {
			message.Votes, message.Certificates = nil, nil
		}
	case *protocol.ProbeReply:
		if b.faulty.Has(from) {
			message.Horizon, message.Disk, message.Witness, message.Keys = 1, protocol.DiskTrusted, nil, nil
		}
	}
	return true
}

// revealCertificates sends target some recent certificates, with a claim of a random step of its own or a later round.
func (b *byzantineRun) revealCertificates(target *testNode) {
	status := &protocol.Status{
		Position: target.current.round.position, Step: tendermint.Step(b.random.IntN(3)), Voting: b.random.IntN(8) > 0,
	}
	status.Round += []tendermint.Round{0, 0, 1, chain.RestartRound / 4}[b.random.IntN(4)]
	for _, certificate := range b.certificates[max(0, len(b.certificates)-4):] {
		if !signer.IsLock(certificate.Vote) && b.random.IntN(2) == 0 || b.random.IntN(16) == 0 {
			status.Certificates = append(status.Certificates, certificate)
		}
	}
	for id := range b.faulty.All() {
		if id != target.id {
			b.sendForged(id, target.id, status)
		}
	}
}

// Each seed has Byzantine validators and wiped ones, which together hold less than a third. The Byzantine ones
// equivocate, lie in probe replies, and reveal certificates late and to single peers, while most votes are lost.
// Operators approve at random times, and processes lose power alone or together. The Byzantine validators then stop.
func TestRandomRestartsWithByzantineValidatorsKeepEveryCertifiedBlock(t *testing.T) {
	t.Parallel()
	competingCount := 0
	for seed := range *restartSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 13))
			count := []int{4, 4, 5, 7}[random.IntN(4)]
			b := &byzantineRun{signers: make(map[chain.Vote]chain.Bitmap)}
			b.testNetwork = startNetwork(t, count, func(n *testNetwork) {
				n.random, n.genesis.Parameters.CollectorCount = random, random.IntN(3)
			})
			b.runLoadedBlocks(1)
			ids := random.Perm(count)[:(count-1)/3]
			faultyCount := 1 + random.IntN(len(ids))
			for _, id := range ids[:faultyCount] {
				b.faulty.Set(chain.ValidatorID(id))
			}
			b.filter = b.filterMessage
			approvalStep, stepCount := random.IntN(200), 200+random.IntN(600)
			for step := range stepCount {
				if step%25 == 0 {
					b.deliveryPercent = []int{0, 0, 10, 30, 60}[random.IntN(5)]
				}
				switch node, draw := b.nodes[random.IntN(count)], random.IntN(200); {
				case draw < 1:
					b.deliveries = nil
					for _, node := range b.nodes {
						node.relaunchWith(node.fs)
					}
				case draw < 5 && slices.Contains(ids, int(node.id)):
					// A stale approver may contradict its lost votes.
					maps.DeleteFunc(b.votes, func(slot voteSlot, _ chain.Hash) bool { return slot.signer == node.id })
					node.relaunchWith(vfs.NewMemory())
				case draw < 5:
					node.relaunchWith(node.fs)
				case draw < 25 && step >= approvalStep:
					_ = node.ApproveRestart(b.now, node.getHeight()+1) // The operator repeats it after a refusal.
				case draw < 70:
					b.revealCertificates(node)
				}
				b.runFor(time.Duration(random.Int64N(int64(400 * time.Millisecond))))
			}

			b.filter, b.deliveries = nil, nil
			for id := range b.faulty.All() {
				b.nodes[id].stop()
			}
			finalHeight := b.getHeight() + 2
			for attempt := 0; b.getHeight() < finalHeight; attempt++ {
				if attempt == 20 {
					b.runToHeight(finalHeight, 0)
				}
				height := b.getHeight()
				b.runFor(3 * slotLength)
				for _, node := range b.listRunning() {
					if b.getHeight() == height {
						_ = node.ApproveRestart(b.now, node.getHeight()+1)
					}
				}
			}
			isCompeting := false
			for _, certificate := range b.certificates {
				vote := certificate.Vote
				isOtherBlock := vote.Block != chain.Hash{} && vote.Block != b.hashes[vote.Height]
				if isOtherBlock && vote.Type == chain.Precommit {
					t.Fatalf("%+v has a quorum, but the chain has block %s", vote, b.hashes[vote.Height])
				}
				isCompeting = isCompeting || isOtherBlock
			}
			if isCompeting {
				competingCount++
			}
		})
	}
	t.Logf("%d of %d seeds had a prevote quorum for a block that was not decided", competingCount, *restartSeedCount)
}

// Validator 3 completes a prevote quorum of each round in secret. It reveals that to one validator just before the next
// round's prevotes, so that they are split between an ordinary block and the restart block.
func TestLateQuorumsDoNotDelayARestartWithoutBound(t *testing.T) {
	n := startWithoutCollectors(t, 4)
	n.runBlocks(2)
	honest := n.nodes[:3]
	n.filter = func(_, _ chain.ValidatorID, message protocol.Message) bool {
		return message.GetKind() != protocol.KindVote && message.GetKind() != protocol.KindStatus
	}
	n.runFor(2 * slotLength)
	n.nodes[3].stop()
	n.approveRestart(honest...)
	n.filter = nil
	hiddenRound := uint32(0)
	for round := tendermint.Round(chain.RestartRound + 1); n.getHeight() == 2; round++ {
		if round > chain.RestartRound+12 {
			t.Fatal("no block after 12 restart rounds")
		}
		var last *testNode
		var lastExpiry time.Time
		for _, node := range honest {
			n.runUntil(time.Minute, "the proposal's timer", func() bool {
				return n.getHeight() > 2 || node.current.round.number == round && !node.current.round.voter.timers[0].expiry.IsZero()
			})
			if expiry := node.current.round.voter.timers[0].expiry; !expiry.Before(lastExpiry) {
				last, lastExpiry = node, expiry
			}
		}
		n.runFor(lastExpiry.Sub(n.now) - time.Millisecond)
		signers := make(map[chain.Vote]chain.Bitmap)
		for _, node := range honest {
			vote := chain.Vote{Type: chain.Prevote, Height: 3, Round: hiddenRound}
			vote.Block = n.votes[voteSlot{node.id, vote}]
			if signers[vote] = signers[vote].Union(chain.Bitmap{0b1000 | 1<<node.id}); signers[vote].Count() == 3 {
				last.handleResult(last.HandleMessage(n.now, 3, protocol.Encode(n.buildCertificate(vote, signers[vote]))))
			}
		}
		hiddenRound = uint32(round)
	}
}
