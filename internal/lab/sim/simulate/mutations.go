package main

import "github.com/bilvana/mixledger/internal/lab/sim"

// mutation is a bug in the production source. It is applied through the go command's -overlay flag, so neither the
// work tree nor a release contains it.
type mutation struct {
	name string
	// consequence is the violation that some seed must show when the checks of single votes are off.
	consequence sim.ViolationKind
	edits       []sourceEdit
}

// sourceEdit replaces the single occurrence of original in the file at path, relative to the module root.
type sourceEdit struct{ path, original, replacement string }

// horizonsMutationName is the mutation that runs with sim.Options.WipesAfterRestart.
const horizonsMutationName = "restart releases without horizons"

// blackoutMutationPrefix starts the names of the mutations that run with sim.Options.Blackouts.
const blackoutMutationPrefix = "blackout: "

// departureMutationPrefix starts the names of those that run with sim.Options.Departures.
const departureMutationPrefix = "departure: "

var mutations = []mutation{
	{"no lock", sim.ViolationFork, []sourceEdit{
		{"internal/consensus/tendermint/rules.go", "received.valid && lockPermits", "received.valid && (lockPermits || true)"},
	}},
	{"quorum of more than half", sim.ViolationFork, []sourceEdit{
		{"internal/chain/roster.go", "3*stake > 2*r.totalStake", "2*stake > r.totalStake"},
		{"internal/consensus/tendermint/tally.go", "return stake > limit", "return stake > limit || numerator == 2 && 2*stake > t.totalStake"},
	}},
	// Two such quorums share a third of stake, which is more than the faulty stake. The stored certificates show it.
	{"quorum of exactly two-thirds", sim.ViolationDurability, []sourceEdit{
		{"internal/chain/roster.go", "3*stake > 2*r.totalStake", "3*stake >= 2*r.totalStake"},
		{"internal/consensus/tendermint/tally.go", "return stake > limit", "return stake > limit || numerator == 2 && 3*stake == low"},
	}},
	{"no fsync before a vote", sim.ViolationFork, []sourceEdit{
		// The first save, which initialises the directory, keeps its fsync.
		{"internal/storage/store/statefile.go", "return file.Sync()", "if sequence > 1 {\nreturn nil\n}\nreturn file.Sync()"},
	}},
	{"no sequence check", sim.ViolationLedger, []sourceEdit{
		{"internal/ledger/state/class_account.go", "!s.accounts[item.account].Sequences.IsOpen(item.sequence)", "false"},
		{"internal/ledger/state/selection.go", "item.sequence >= c.minSequence && window.IsOpen(item.sequence)", "true"},
	}},
	{"hand-offs too small to fill a block", sim.ViolationBacklog, []sourceEdit{
		{"internal/consensus/mempool/mempool.go", "4*plan.BlockBytes/", "plan.BlockBytes/2/"},
	}},
	{"motion can be replayed", sim.ViolationProposal, []sourceEdit{
		{"internal/chain/motion.go", "motion.Height < record.LastMotionHeight ||", ""},
	}},
	{"withdrawal has no effect", sim.ViolationProposal, []sourceEdit{
		{"internal/chain/motion.go", "g.Proposals[index].Approvers.Clear(motion.Validator)", ""},
	}},
	{departureMutationPrefix + "change is not checked when it applies", sim.ViolationLiveness, []sourceEdit{
		{"internal/chain/continuity.go", "!next.IsQuorum(stake)", "false"},
	}},
	{departureMutationPrefix + "voters trust the proposer's checks of a change", sim.ViolationLiveness, []sourceEdit{
		{"internal/consensus/replica/height.go", "h.guard.acceptsChange(streamed.Actions.Change)", "true"},
	}},
	{departureMutationPrefix + "newcomer without a signing state counts as a voter", sim.ViolationLiveness, []sourceEdit{
		{"internal/chain/continuity.go", "responders.Subtract(presence.Stale)", "responders"},
	}},
	{"no stale-disk guard", sim.ViolationFork, []sourceEdit{
		{"internal/consensus/signer/signer.go", "s.GetDiskState() == protocol.DiskTrusted && ", ""},
	}},
	{"horizon of an unchecked disk counts", sim.ViolationFork, []sourceEdit{
		{"internal/consensus/signer/guard.go", "p.reply.Disk == protocol.DiskTrusted && p.reply.Horizon",
			"p.reply.Disk != protocol.DiskStale && p.reply.Horizon"},
	}},
	{"rollback within a height is ignored", sim.ViolationFork, []sourceEdit{
		{"internal/consensus/signer/guard.go", "&& !isKnownStale",
			"&& !isKnownStale && vote.Height != s.state.record.Height"},
	}},
	{"restart ignores locks", sim.ViolationFork, []sourceEdit{
		{"internal/consensus/tendermint/rules.go", "received.valid && lockPermits",
			"received.valid && (lockPermits || m.state.Round > 1<<30)"},
		{"internal/consensus/replica/restart.go", "if held != nil {", "if false {"},
	}},
	{"stale validator needs no intact third", sim.ViolationFork, []sourceEdit{
		{"internal/consensus/signer/restart.go", "return !s.IsStale() ||", "return true ||"},
	}},
	{horizonsMutationName, sim.ViolationFork, []sourceEdit{
		{"internal/consensus/signer/guard.go", " && p.intactReply.Horizon <= height", ""},
	}},
	{"unchecked quorum confirms a disk", sim.ViolationRollback, []sourceEdit{
		{"internal/consensus/signer/resumption.go", "answered == s.tip.Roster.Occupied()", "true"},
	}},
	{blackoutMutationPrefix + "three-quarters are a supermajority", sim.ViolationRollback, []sourceEdit{
		{"internal/consensus/signer/resumption.go", "4*roster.TotalStake()/5", "3*roster.TotalStake()/4"},
	}},
	{blackoutMutationPrefix + "supermajority does not wait", sim.ViolationRollback, []sourceEdit{
		{"internal/consensus/signer/resumption.go", "SupermajorityWait = time.Minute", "SupermajorityWait = LaterRosterWait"},
	}},
	{blackoutMutationPrefix + "unknown identity counts as original", sim.ViolationRollback, []sourceEdit{
		{"internal/consensus/signer/resumption.go", "s.config.IsCheckedOriginal && ", ""},
	}},
	{blackoutMutationPrefix + "supermajority confirms no disk", sim.ViolationRecoveryDelay, []sourceEdit{
		{"internal/consensus/signer/resumption.go", "!s.acceptsSupermajority() ||", "true ||"},
	}},
	{blackoutMutationPrefix + "nobody joins a restart", sim.ViolationLiveness, []sourceEdit{
		{"internal/consensus/replica/restart.go", "if !h.isJoinNeeded() {", "if true {"},
	}},
	{"later roster is not looked up", sim.ViolationRollback, []sourceEdit{
		{"internal/consensus/replica/links.go", "if r.err != nil {", "if true {"},
	}},
	{"claims lead into a restart round", sim.ViolationRestart, []sourceEdit{
		{"internal/consensus/replica/height.go", "h.updateRestartClaims(); !h.guard.mayRestart()", "h.updateRestartClaims(); false"},
	}},
	{"prevoted block is not stored", sim.ViolationLiveness, []sourceEdit{
		{"internal/consensus/replica/votes.go", "v.candidates.storePrevoted(prevoted, v.number)", ""},
	}},
	{"witness of an unknown roster is dropped", sim.ViolationFork, []sourceEdit{
		{"internal/consensus/signer/guard.go", "s.verifyWitness(reply.Witness, reply.Keys)",
			"s.verifyWitness(reply.Witness, nil)"},
	}},
}

// knownSeeds holds, by name, a seed that has detected each of the mutations that few seeds detect. It runs first. Any
// change of the replica's messages alters every run, and the search then starts from the first seed: copy its result here.
var knownSeeds = map[string]uint64{
	"stale validator needs no intact third":                        3421,
	"unchecked quorum confirms a disk":                             106,
	blackoutMutationPrefix + "three-quarters are a supermajority":  60,
	blackoutMutationPrefix + "unknown identity counts as original": 61,
	"later roster is not looked up":                                1776,
	"claims lead into a restart round":                             128,
	"witness of an unknown roster is dropped":                      3700,
}
