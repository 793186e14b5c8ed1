package replica

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
)

// A faulty proposer chooses the ends and the sizes from which the next proposer splits the accounts.
func TestEarlierBlockCannotPutAllAccountsInOneRange(t *testing.T) {
	const accountCount, rangeCount, rangeSize = 160_000, protocol.MaxRangeCount, 560_000
	drawEnd := rand.New(rand.NewPCG(1, 2)).Uint32N
	for name, getEnd := range map[string]func(index uint32) uint32{
		"control":        func(index uint32) uint32 { return (index + 1) * accountCount / rangeCount },
		"first accounts": func(index uint32) uint32 { return index + 1 },
		"last accounts":  func(index uint32) uint32 { return accountCount - rangeCount + index + 1 },
		"unordered":      func(uint32) uint32 { return drawEnd(2 * accountCount) },
	} {
		var loads accountLoads
		for index := range uint32(rangeCount) {
			loads = append(loads, accountLoad{getEnd(index), rangeSize})
		}
		var start uint32
		for _, end := range loads.splitAccounts(accountCount, rangeCount) {
			if limit := uint32(6*accountCount/rangeCount + 1); end-start > limit {
				t.Errorf("%s: a range has %d accounts, expected at most %d", name, end-start, limit)
			}
			start = end
		}
	}
}

// countProposals returns how many of heightCount heights each member proposes if those in silent never do.
func countProposals(directory *chain.Directory, silent chain.Bitmap, heightCount uint64) map[chain.ValidatorID]int {
	counts := make(map[chain.ValidatorID]int)
	for height := range heightCount {
		var round tendermint.Round
		for silent.Has(SelectProposer(directory, height, round)) {
			round++
		}
		counts[SelectProposer(directory, height, round)]++
	}
	return counts
}

// The silent members are live, and precede a faulty one in the order of the heights.
func TestSilentProposersGiveAwayOnlyTheirOwnTurns(t *testing.T) {
	const memberCount, turnCount, faultyID, tolerance = 240, 100, 0, 3
	genesis := &chain.Genesis{Format: chain.GenesisFormat, Parameters: chain.GetDefaultParameters("")}
	for index := range memberCount {
		genesis.Members = append(genesis.Members, createMember(index))
	}
	chain.AssignLayers(genesis.Members)
	directory := genesis.Directory()
	for _, silentCount := range []int{0, 8, 79} {
		var silent chain.Bitmap
		for distance := uint64(1); silent.Count() < silentCount; distance++ {
			for height := uint64(100); height < 2000; height++ {
				if SelectProposer(directory, height, 0) == faultyID && silent.Count() < silentCount {
					silent.Set(SelectProposer(directory, height-distance, 0))
				}
			}
		}
		counts := countProposals(directory, silent, memberCount*turnCount)
		for id := range directory.Roster.Occupied().Subtract(silent).All() {
			if counts[id] < turnCount-tolerance {
				t.Errorf("beside %d silent members, member %d proposed %d times, expected at least %d", silentCount, id,
					counts[id], turnCount-tolerance)
			}
		}
		// The margin is three standard deviations of the faulty member's count beside 79 silent members.
		ratio, limit := float64(counts[faultyID])/turnCount, memberCount/float64(memberCount-silentCount)+0.21
		if ratio > limit {
			t.Errorf("beside %d silent members, the faulty one has %.2f times its share, expected at most %.2f",
				silentCount, ratio, limit)
		}
		t.Logf("beside %d silent members, the faulty one has %.2f times its share", silentCount, ratio)
	}
}

// sendUnusedShards has the faulty relays send each proposer a shard of a new stripe every 100 ms.
func (n *testNetwork) sendUnusedShards(faulty chain.Bitmap) {
	n.scheduleEvent(n.now.Add(100*time.Millisecond), func() { n.sendUnusedShards(faulty) })
	round := n.nodes[0].current.round
	if round.plan == nil {
		return
	}
	isSent := false
	data := binary.BigEndian.AppendUint64(nil, n.random.Uint64())
	forgeLane(round, 0, data, faulty, func(relay chain.ValidatorID, shard *protocol.Shard) {
		if !isSent {
			n.sendForged(relay, round.proposerID, shard)
			isSent = true
		}
	})
}

// The faulty validators are 7 of 12 members, and hold 0.1% of the stake. They claim an uplink of 1 bit/s.
func TestFalseUplinkRatesOfLittleStakeDoNotStallTheBuilders(t *testing.T) {
	const honestCount = 5
	for name, isLying := range map[string]bool{"control": false, "false rates": true} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 12, func(n *testNetwork) {
				n.accountsPerRange = testAccountCount / testRangeCount
				for index := range honestCount {
					n.genesis.Members[index].Stake = 1000
				}
			})
			n.filter = func(from, _ chain.ValidatorID, message protocol.Message) bool {
				if capacity, isCapacity := message.(*protocol.Capacity); isCapacity && isLying && from >= honestCount {
					capacity.UplinkBitsPerSecond = 1
				}
				return true
			}
			n.runBlocks(1)
			n.sendUnusedShards(chain.Bitmap{0b11100000, 0b1111})
			for account := range testAccountCount {
				payment := n.signPayment(account, 1)
				for _, node := range n.nodes {
					node.Submit(n.now, [][]byte{payment})
				}
			}
			rate := n.waitForPlan().RelayBitsPerSecond
			n.runToHeight(2, time.Hour)
			if rate < defaultUplinkBitsPerSecond/3 {
				t.Errorf("relay rate is %d bit/s, expected at least %d", rate, defaultUplinkBitsPerSecond/3)
			}
			n.requireLastCommit(0, slotLength/2)
			n.requireExecuted()
		})
	}
}

// The only exit is down, and every round starts after its hand-off time, as it does between wrong clocks.
func TestLateRoundWithoutAnExitIncludesPayments(t *testing.T) {
	for name, isExitDown := range map[string]bool{"control": false, "exit down": true} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 3, func(n *testNetwork) { n.genesis.Members[0].Stake = 2 })
			n.runBlocks(1)
			for id := range n.nodes[0].peers.exits.All() {
				if isExitDown {
					n.nodes[id].stop()
				}
			}
			n.runBlocks(1)
			payment := n.signPayment(0, 1)
			for _, node := range n.listRunning() {
				node.Submit(n.now, [][]byte{payment})
				node.pause(2 * slotLength)
			}
			n.runToHeight(3, 4*slotLength)
			n.requireExecuted()
		})
	}
}
