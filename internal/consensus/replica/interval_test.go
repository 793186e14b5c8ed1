package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// Two fifths of the validators, the proposer among them, reach the height 6.4 s into its slot. The others have
// prevoted nil by then, so the proposer's upload could not give a block.
func TestLateProposerCostsNoUpload(t *testing.T) {
	t.Parallel()
	const lateness = 6400 * time.Millisecond
	n := startNetwork(t, 30, useLinks(func(int) linkProfile {
		profile := homeLink
		profile.uplinkBitsPerSecond /= 20 // The block then takes about three seconds to upload.
		return profile
	}), func(n *testNetwork) { n.addAccounts(6000) })
	n.runBlocks(1)
	n.submitToExits(6000)
	proposer, resumeAt := n.getProposer(), n.getSlotTime(lateness)
	for offset := range chain.ValidatorID(12) {
		n.nodes[(proposer.id+offset)%30].busyUntil = resumeAt
	}
	n.runToHeight(2, 3*slotLength)
	n.requireLastCommit(1, lateness+5500*time.Millisecond)
}

// More relays die than the spare shards cover, too late for the proposer to leave them out.
func TestRelaysThatDieBeforeTheStreamCostLessThanASlot(t *testing.T) {
	t.Parallel()
	const validatorCount, deadCount = 100, 20
	n := startNetwork(t, validatorCount, useLinks(getHomeLink), func(n *testNetwork) { n.addAccounts(300) })
	n.runBlocks(1)
	exits := slices.Collect(n.nodes[0].peers.exits.All())
	for account := range 300 {
		n.nodes[exits[account%len(exits)]].Submit(n.now, [][]byte{n.signPayment(account, 200)})
	}
	proposer := n.getProposer()
	n.scheduleEvent(n.getSlotTime(0), func() {
		for offset := range chain.ValidatorID(deadCount) {
			n.nodes[(proposer.id+1+4*offset)%validatorCount].stop()
		}
	})
	if n.runToHeight(2, 3*slotLength); n.countEvents("shard request") == 0 {
		t.Fatal("no shard was repaired")
	}
	n.requireLastCommit(0, 6*time.Second)
}
