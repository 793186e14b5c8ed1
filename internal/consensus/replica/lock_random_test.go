package replica

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

var lockSeedCount = flag.Uint64("lock-seeds", 10, "number of seeds of TestRandomLocksAndPowerLossesDoNotHaltTheChain")

// Validator 3 is Byzantine, and reveals prevote quorums late and to single peers. All often lose power, which destroys
// the blocks that are only prevoted. Validator 3 then stops, and the quorum needs validator 0, which has too little stake
// to propose. In odd seeds the operators approve a restart at that point.
func TestRandomLocksAndPowerLossesDoNotHaltTheChain(t *testing.T) {
	for seed := range *lockSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 14))
			n := startNetwork(t, 4, func(n *testNetwork) {
				n.random, n.genesis.Parameters.CollectorCount = random, 0
				for id := 1; id < 4; id++ {
					n.genesis.Members[id].Stake = 1000
				}
			})
			n.runBlocks(1)
			b := &byzantineRun{testNetwork: n, faulty: chain.Bitmap{0b1000}, signers: make(map[chain.Vote]chain.Bitmap)}
			n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
				proposal, isProposal := message.(*protocol.Proposal)
				isEarlyProposal := isProposal && proposal.Round < firstSynchronizedRound
				return !isEarlyProposal && b.filterMessage(from, to, message) && dropPrecommits(message)
			}
			for range 300 + random.IntN(600) {
				switch draw := random.IntN(100); {
				case draw < 2:
					n.deliveries = nil
					for _, node := range n.nodes {
						node.relaunchWithoutPrevotedBlocks()
					}
				case draw < 12:
					b.revealCertificates(n.nodes[random.IntN(2)*random.IntN(3)])
				}
				n.runFor(time.Duration(random.Int64N(int64(400 * time.Millisecond))))
			}
			for _, node := range n.nodes {
				node.relaunchWithoutPrevotedBlocks()
				b.revealCertificates(node)
			}
			n.nodes[3].stop()
			n.answerProbesAs(3)
			n.runFor(2 * linkDelay)
			n.filter = nil
			n.runFor(time.Second)
			for _, node := range n.nodes[:3*(seed%2)] {
				n.runUntil(slotLength, "the end of the check", node.guard.isCaughtUp)
				n.approveRestart(node)
			}
			n.runToHeight(2, 15*time.Minute)
		})
	}
}
