package replica

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/signer"
	"github.com/bilvana/mixledger/internal/lab/longtest"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

var upgradeSeedCount = flag.Uint64("upgrade-seeds", longtest.Choose[uint64](8, 15), "number of seeds of each test of random upgrades")

// upgradeRun is a network that starts in an earlier format.
type upgradeRun struct {
	*testNetwork
	// isUpgraded is false while the validators act as the previous release, and vote in that format.
	isUpgraded  bool
	lossPercent int
	// precommits holds the signers of each precommit for a block, whoever received it.
	precommits map[chain.Vote]chain.Bitmap
	// hasLostDisk holds the validators that may lose their disks, and backups an earlier copy of each one's.
	hasLostDisk chain.Bitmap
	backups     map[chain.ValidatorID]*vfs.Memory
}

func (u *upgradeRun) filterMessage(from, _ chain.ValidatorID, message protocol.Message) bool {
	if vote, isVote := message.(*protocol.Vote); isVote && signer.IsLock(vote.Vote) {
		signers := u.precommits[vote.Vote]
		signers.Set(from)
		u.precommits[vote.Vote] = signers
	}
	return u.random.IntN(100) >= u.lossPercent
}

// makeByzantine has validator id sign every vote of any other, send it to random peers, and claim the lowest horizon
// of a trusted disk without a witness.
func (u *upgradeRun) makeByzantine(id chain.ValidatorID) {
	u.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
		switch message := message.(type) {
		case *protocol.Vote:
			forged := u.signVote(id, message.Vote)
			if from != id && to != id && u.filterMessage(id, to, forged) && u.random.IntN(2) == 0 {
				u.sendForged(id, to, forged)
			}
		case *protocol.ProbeReply:
			if from == id {
				message.Horizon, message.Disk, message.Witness, message.Keys = 1, protocol.DiskTrusted, nil, nil
			}
		}
		return u.filterMessage(from, to, message)
	}
}

// permitOldFormatVotes shows each guard a roster of the current format.
func (u *upgradeRun) permitOldFormatVotes() {
	for _, node := range u.listRunning() {
		if guard := node.guard; !u.isUpgraded && guard.roster.Format < chain.CurrentFormat {
			guard.tip = new(*guard.tip)
			guard.roster = new(*guard.roster)
			guard.roster.Format = chain.CurrentFormat
			node.emit(peerStateReceived)
			node.handleResult(node.Advance(u.now))
		}
	}
}

// runVotes runs until count more votes exist, or for timeout.
func (u *upgradeRun) runVotes(count int, timeout time.Duration) {
	limit, voteLimit := u.now.Add(timeout), len(u.votes)+count
	for len(u.votes) < voteLimit && u.runStep(limit) {
		u.permitOldFormatVotes()
	}
}

// submitChange offers every validator a change that admits the spare node, or gives an intact disk more stake.
func (u *upgradeRun) submitChange() {
	roster := u.nodes[1].store.roster
	member := createMember(len(u.nodes) - 1)
	if id := u.random.IntN(len(u.nodes)); roster.Has(chain.ValidatorID(id)) && !u.hasLostDisk.Has(chain.ValidatorID(id)) {
		member = createMember(id)
		member.Stake += uint64(u.random.IntN(3)) + roster.Members[id].Stake
	}
	change := u.certifyChange(chain.RosterChange{Upsert: []chain.Member{member}})
	for _, node := range u.nodes {
		node.SubmitActions(u.now, chain.Actions{Change: change})
	}
}

// relaunchNode cuts the power of node, and may replace its disk.
func (u *upgradeRun) relaunchNode(node *testNode) {
	disk := node.fs
	if u.hasLostDisk.Has(node.id) && u.random.IntN(3) > 0 {
		disk = vfs.NewMemory()
		if backup := u.backups[node.id]; backup != nil && u.random.IntN(2) == 0 {
			disk = backup.Clone()
		}
	}
	if u.hasLostDisk.Has(node.id) {
		// A stale approver may contradict its lost votes.
		maps.DeleteFunc(u.votes, func(slot voteSlot, _ chain.Hash) bool { return slot.signer == node.id })
	}
	node.relaunchWith(disk)
}

// getStoredHeight is below getHeight if every validator that had the last block has lost its disk.
func (u *upgradeRun) getStoredHeight() (height uint64) {
	for _, node := range u.nodes {
		height = max(height, node.getHeight())
	}
	return height
}

// approveIfHalted acts as the operators, who all approve whenever the last attempt has given no block.
func (u *upgradeRun) approveIfHalted(previousHeight uint64) {
	for _, node := range u.nodes {
		if u.getStoredHeight() == previousHeight && node.getHeight() == previousHeight && u.random.IntN(4) > 0 {
			_ = node.ApproveRestart(u.now, previousHeight+1) // The operator repeats it after a refusal.
		}
	}
}

func (u *upgradeRun) requireCertifiedBlocks() {
	u.t.Helper()
	store := u.nodes[0].store
	for vote, signers := range u.precommits {
		if vote.Height > u.nodes[0].getHeight() || u.hashes[vote.Height] == vote.Block {
			continue
		}
		record, err := store.blocks.Read(vote.Height)
		u.requireNoError(err)
		block, err := blocksync.ParseRecord(record)
		u.requireNoError(err)
		roster, err := store.rosters.GetRoster(block.GetSigningEpoch())
		u.requireNoError(err)
		if roster.IsQuorum(roster.SumStake(signers)) {
			u.t.Fatalf("%+v has a quorum, but the chain has block %s", vote, u.hashes[vote.Height])
		}
	}
}

// Each seed upgrades a network of format 1 or 2 at a random step of consensus, beside roster changes, lost messages and power
// losses. In even seeds less than a third of the stake gets empty or old disks. In odd ones, up to two-thirds get
// empty ones.
func TestRandomUpgradesKeepEveryCertifiedBlock(t *testing.T) { runRandomUpgrades(t, false) }

// The seeds are even, and one of the validators that lose their disks is also Byzantine.
func TestRandomUpgradesWithAByzantineValidatorKeepEveryCertifiedBlock(t *testing.T) {
	t.Parallel()
	runRandomUpgrades(t, true)
}

func runRandomUpgrades(t *testing.T, hasByzantineValidator bool) {
	for _, format := range []chain.Format{chain.Format1, chain.Format2, chain.Format3} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) { runUpgradeSeeds(t, format, hasByzantineValidator) })
	}
}

func runUpgradeSeeds(t *testing.T, format chain.Format, hasByzantineValidator bool) {
	changedCount, pendingCount := 0, 0
	for seed := range *upgradeSeedCount {
		if hasByzantineValidator {
			seed *= 2
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			count := 4 + random.IntN(4)
			u := &upgradeRun{precommits: make(map[chain.Vote]chain.Bitmap), backups: make(map[chain.ValidatorID]*vfs.Memory)}
			u.testNetwork = startNetwork(t, count, func(n *testNetwork) {
				n.random, n.genesis.Format, n.genesis.Parameters.CollectorCount = random, format, random.IntN(3)
				n.genesis.Parameters.SnapshotBlocks = 2 + random.Uint64N(4)
			})
			u.addNode().start()
			lostCount := (count - 1) / 3
			if seed%2 == 1 {
				lostCount = 1 + random.IntN(count-count/3-1)
			}
			for _, id := range random.Perm(count)[:lostCount] {
				u.hasLostDisk.Set(chain.ValidatorID(id))
			}
			u.filter = u.filterMessage
			if hasByzantineValidator {
				u.makeByzantine(slices.Collect(u.hasLostDisk.All())[0])
			}
			for range 1 + random.IntN(6) {
				if format > chain.Format1 { // A builder of today writes sections, which format 1 does not have.
					u.submitPayments(4, 2)
				}
				if random.IntN(2) == 0 {
					u.submitChange()
				}
				if id := chain.ValidatorID(random.IntN(count)); seed%2 == 0 {
					u.backups[id] = u.nodes[id].fs.Clone()
				}
				u.runVotes(1+random.IntN(4*count), time.Minute)
				u.lossPercent = random.IntN(40)
			}

			u.isUpgraded, u.deliveries = true, nil
			upgradeHeight := u.getHeight()
			if u.nodes[1].store.roster.Epoch > 0 {
				changedCount++
			}
			for _, node := range u.nodes {
				u.relaunchNode(node)
			}
			for range random.IntN(12) {
				height := u.getStoredHeight()
				u.runVotes(1+random.IntN(2*count), time.Duration(random.Int64N(int64(2*slotLength))))
				u.approveIfHalted(height)
				if random.IntN(3) == 0 {
					u.submitChange()
				}
				u.relaunchNode(u.nodes[random.IntN(len(u.nodes))])
			}

			u.lossPercent = 0
			isRecovering := func(node *testNode) bool {
				status := node.GetStatus()
				return status.Member && (status.Abstaining || status.Backfilling)
			}
			for attempt := 0; slices.ContainsFunc(u.nodes, isRecovering); attempt++ {
				if attempt == 30 {
					node := u.nodes[slices.IndexFunc(u.nodes, isRecovering)]
					t.Fatalf("validator %d has not recovered: %+v", node.id, node.GetStatus())
				}
				height := u.getStoredHeight()
				u.runFor(4 * slotLength)
				u.approveIfHalted(height)
			}
			u.runFor(2 * slotLength)
			u.requireCertifiedBlocks()
			if format == chain.Format1 {
				u.nodes[0].Submit(u.now, [][]byte{u.signPayment(0, 2)})
				u.runFor(6 * slotLength)
				if account, _ := u.nodes[0].store.state.GetAccount(0); account.Sent.Count != 1 {
					t.Fatalf("account 0 has sent %d transactions after the upgrade, expected 1", account.Sent.Count)
				}
			}
			if u.nodes[0].store.roster.FormatHeight > upgradeHeight+2 {
				pendingCount++
			}
		})
	}
	t.Logf("%d seeds changed the roster in the old format, and %d decided an unsaved block of it", changedCount, pendingCount)
	if min(changedCount, pendingCount) == 0 {
		t.Error("the seeds miss one of those cases")
	}
}
