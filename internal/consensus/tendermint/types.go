// Package tendermint implements Algorithm 1 of "The latest gossip on BFT
// consensus" (arXiv 1807.04938) for one height, weighted by stake.
//
// The package has no I/O, clock, goroutine or cryptography. The caller verifies
// votes and adds them to a [Tally], passes each resulting [Threshold] to a
// [Machine], and performs each [Output] of the machine. Comments of the form
// "Line 22" refer to the lines of the paper's algorithm. Lines 14-19 are the
// caller's: on OutputStartRound a proposer builds or re-proposes a value and
// passes it to [Machine.HandleProposal] like any other.
//
// Safety depends on two obligations of the caller: [Machine.GetState] must be
// durable before an OutputVote is signed and sent, and a
// restarted validator must pass that state to [NewMachine]. For liveness, the
// valid value's block and prevote certificate must be durable too, and the
// caller must rebroadcast its latest votes periodically.
package tendermint

// Round is the index of a round within a height, starting at 0.
type Round int32

// NoRound is the paper's round -1.
const NoRound Round = -1

// ValueID is the hash of a proposed value. The zero value is the paper's nil.
type ValueID = [32]byte

// NilValue is the ValueID of a vote for no value.
var NilValue ValueID

// Step is the position of a validator within a round.
type Step uint8

// The steps of a round, in order.
const (
	StepPropose Step = iota
	StepPrevote
	StepPrecommit
)

// VoteType distinguishes prevotes from precommits.
type VoteType uint8

// The vote types. Each has the numeric value of the Step that casting it enters.
const (
	Prevote   = VoteType(StepPrevote)
	Precommit = VoteType(StepPrecommit)
)

// ThresholdKind identifies the stake condition that a Threshold reports.
type ThresholdKind uint8

const (
	// QuorumForValue reports that more than 2/3 of stake cast VoteType for
	// Value, which may be NilValue, in Round.
	QuorumForValue ThresholdKind = iota + 1
	// QuorumForAny reports that more than 2/3 of stake cast VoteType in Round
	// for any value, or has voted in a later step or round.
	QuorumForAny
	// SkipRound reports that more than 1/3 of stake has voted in Round or later.
	SkipRound
)

// Threshold is a stake condition that verified votes have met.
type Threshold struct {
	Kind     ThresholdKind
	VoteType VoteType
	Round    Round
	Value    ValueID
}

// OutputKind identifies the action that an Output requests.
type OutputKind uint8

const (
	// OutputStartRound reports that the machine has entered Round.
	OutputStartRound OutputKind = iota + 1
	// OutputVote requests a broadcast of the vote (VoteType, Round, Value).
	OutputVote
	// OutputScheduleTimeout requests a later call of Machine.HandleTimeout(Step, Round).
	OutputScheduleTimeout
	// OutputDecide reports that Value was decided in Round. It is the last output.
	OutputDecide
)

// Output is an action that the caller must perform. Kind selects the fields in use.
type Output struct {
	Kind     OutputKind
	Round    Round
	Value    ValueID
	VoteType VoteType
	Step     Step
}
