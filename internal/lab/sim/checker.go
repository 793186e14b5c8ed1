package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/replica"
	"github.com/bilvana/mixledger/internal/ledger"
)

// checker observes every commit and every vote of honest nodes. It does its own
// stake arithmetic and bookkeeping, so that it shares no rule with the code under test.
type checker struct {
	simulation *simulation
	// blocks holds the first block committed at each height, from genesis.
	blocks      []committedBlock
	executedIDs map[chain.Hash]bool
	histories   map[*validator]*voteHistory
	// suspectedByHonest holds the IDs that an honest node has ever failed to reach.
	suspectedByHonest chain.Bitmap
	// precommitters holds the honest signers of each precommit for a block, and certifiedBlocks those with a quorum.
	precommitters   map[chain.Vote][]*validator
	certifiedBlocks map[uint64]chain.Hash
	lastBlockTime   time.Duration
	// approvals and minMotionHeights follow from the motions in the blocks.
	approvals        map[approval]bool
	minMotionHeights map[chain.VoteKey]uint64
}

type committedBlock struct {
	header    chain.Header
	bodyHash  chain.Hash
	proof     chain.BlockProof
	content   []byte // as block sync serves it
	directory *chain.Directory
	accounts  []modelAccount
	// changeCount is the number of the scenario's roster changes up to the block.
	changeCount int
}

// modelAccount is the reference model of an account.
type modelAccount struct{ balance, sentCount uint64 }

func newChecker(sim *simulation) *checker {
	first := committedBlock{header: sim.genesis.Header(), directory: sim.genesis.Directory(), accounts: make([]modelAccount, len(sim.scenario.allocation))}
	for account := range first.accounts {
		first.accounts[account].balance = openingBalance
	}
	c := &checker{simulation: sim, blocks: []committedBlock{first}, executedIDs: make(map[chain.Hash]bool), histories: make(map[*validator]*voteHistory)}
	c.precommitters, c.certifiedBlocks = make(map[chain.Vote][]*validator), make(map[uint64]chain.Hash)
	c.approvals, c.minMotionHeights = make(map[approval]bool), make(map[chain.VoteKey]uint64)
	for _, v := range sim.scenario.validators {
		c.histories[v] = &voteHistory{votes: make(map[voteKey]chain.Hash), rounds: make(map[uint64][]uint32)}
	}
	return c
}

func (c *checker) getHeight() uint64               { return uint64(len(c.blocks) - 1) }
func (c *checker) getLatestBlock() *committedBlock { return &c.blocks[c.getHeight()] }
func (c *checker) getRoster() *chain.Roster        { return c.getLatestBlock().directory.Roster }

// getSigningRoster returns the roster that votes at height, which is at most getHeight() + 1.
func (c *checker) getSigningRoster(height uint64) *chain.Roster {
	return c.blocks[height-1].directory.Roster
}

func (c *checker) isCertified(proof chain.BlockProof) bool {
	roster := c.getSigningRoster(proof.Header.Height)
	var keys []chain.VoteKey
	var stake uint64
	for id := range proof.Certificate.Signers.Intersect(roster.Occupied()).All() {
		keys, stake = append(keys, roster.Members[id].VoteKey), stake+roster.Members[id].Stake
	}
	vote := chain.Vote{Type: chain.Precommit, Height: proof.Header.Height, Round: proof.Certificate.Round, Block: proof.Header.Hash()}
	return 3*stake > 2*roster.TotalStake() && chaintest.AdditiveScheme{}.Verify(keys, vote.SignBytes(c.simulation.genesis.ID()), proof.Certificate.Signature)
}

// checkCommit also checks Byzantine nodes, since their replicas receive unmodified certificates.
func (c *checker) checkCommit(n *node, commit replica.Commit) {
	sim, header := c.simulation, commit.Proof.Header
	switch {
	case header.Height == 0:
		return
	case header.Height > c.getHeight()+1 || !sim.options.ForksOnly && !c.isCertified(commit.Proof):
		sim.reportViolation(ViolationQuorum, "%s committed height %d with signers %v", n.name, header.Height, commit.Proof.Certificate.Signers.Append(nil))
		return
	case header.Height > c.getHeight():
		c.appendBlock(n, commit)
	}
	c.checkCertificate(&protocol.Certificate{
		Vote:    chain.Vote{Type: chain.Precommit, Height: header.Height, Round: commit.Proof.Certificate.Round, Block: header.Hash()},
		Signers: commit.Proof.Certificate.Signers,
	})
	expected := &c.blocks[header.Height]
	if header != expected.header {
		sim.reportViolation(ViolationFork, "%s committed %.6s at height %d after %.6s", n.name, header.Hash(), header.Height, expected.header.Hash())
	}
	for number, model := range expected.accounts {
		if account, _ := commit.State.GetAccount(uint32(number)); (modelAccount{account.Balance, account.Sent.Count}) != model {
			sim.reportViolation(ViolationLedger, "%s at height %d: account %d is %+v, expected %+v", n.name, header.Height, number, account, model)
		}
	}
}

func (c *checker) appendBlock(n *node, commit replica.Commit) {
	sim, header := c.simulation, commit.Proof.Header
	record, err := n.replica.ReadRecord(header.Height)
	body, results := record.Body, record.Results
	var transactions []ledger.ExecutedTransaction
	if err == nil {
		transactions, err = ledger.DecodeBlock(body, results)
	}
	if err != nil {
		sim.reportViolation(ViolationLedger, "%s cannot read the block that it committed: %v", n.name, err)
	}
	block := committedBlock{header: header, bodyHash: chain.HashBody(body), directory: commit.Directory, accounts: slices.Clone(c.getLatestBlock().accounts)}
	block.proof, block.content = commit.Proof, blocksync.EncodeContent(&record)
	for _, transaction := range transactions {
		c.applyTransaction(block.accounts, transaction)
	}
	for id := range c.getLatestBlock().header.Live.Subtract(header.Live).Subtract(c.suspectedByHonest).All() {
		previous := c.getRoster().Members[id]
		if commit.Directory.Roster.Members[id].VoteKey == previous.VoteKey && sim.scenario.getValidator(previous.VoteKey).behaviors == 0 {
			sim.reportViolation(ViolationDirectory, "height %d removes %s, which no honest validator suspects", header.Height, previous.Name)
		}
	}
	block.changeCount = c.getLatestBlock().changeCount
	if c.checkActions(record.Actions, commit.Directory.Roster) {
		block.changeCount++
		previous := c.getRoster()
		sim.scheduleAfter(0, func() {
			removed, _ := sim.splitDisks(previous, block.directory.Roster)
			sim.recordLostBlocks(removed...)
		})
	}
	if commit.Directory.Roster.RestartHeight == header.Height {
		if sim.countEvent("restart: blocks"); !sim.hasApprovals {
			sim.reportViolation(ViolationRestart, "block %d is a restart block, and no approval is in force", header.Height)
		}
	} else if commit.Proof.Certificate.Round >= chain.RestartRound {
		sim.countEvent("restart: pending blocks")
	}
	c.blocks, c.lastBlockTime = append(c.blocks, block), sim.now
	c.recordCertifiedBlock(header.Height, header.Hash())
	sim.result.Counters["transactions"] += uint64(len(transactions))
	if sim.recordNewBlock(); sim.scenario.hasOverload {
		sim.scheduleAfter(0, func() { sim.workload.checkBacklog(len(body)) })
	}
}

// computeSequenceKey returns the key in executedIDs that marks a used sequence number.
func computeSequenceKey(account uint32, sequence uint64) chain.Hash {
	return chain.ComputeHash("sequence", fmt.Append(nil, account, sequence))
}

// applyTransaction moves the confirmed amounts, so the model conserves money by construction.
func (c *checker) applyTransaction(accounts []modelAccount, transaction ledger.ExecutedTransaction) {
	sender := &accounts[transaction.Account]
	sequenceKey := computeSequenceKey(transaction.Account, transaction.Sequence)
	if c.executedIDs[transaction.ID] || c.executedIDs[sequenceKey] {
		c.simulation.reportViolation(ViolationLedger, "account %d executed sequence %d twice", transaction.Account, transaction.Sequence)
	}
	c.executedIDs[transaction.ID], c.executedIDs[sequenceKey] = true, true
	sender.sentCount++
	for row, output := range transaction.Outputs {
		if transaction.Outcomes[row] != ledger.OutcomeConfirmed {
			continue
		}
		if output.Recipient >= uint32(len(accounts)) || output.Amount > sender.balance {
			c.simulation.reportViolation(ViolationLedger, "account %d with balance %d paid %+v", transaction.Account, sender.balance, output)
			return
		}
		sender.balance -= output.Amount
		accounts[output.Recipient].balance += output.Amount
	}
}
