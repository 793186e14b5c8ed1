package replica

import (
	"log/slog"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/consensus/signer"
	"github.com/bilvana/mixledger/internal/ledger"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// Priority is the egress class of a message.
type Priority uint8

// The priorities. All but the last descend.
const (
	PriorityVote   Priority = iota // votes, certificates, heartbeats, status, hand-offs
	PriorityBulk                   // shards for their relays, and large hand-offs
	PriorityExits                  // relayed shards for the exits, whose replies wait for the block
	PriorityQuorum                 // relayed shards for the rest of a quorum
	PriorityRest                   // relayed shards for all others, and repairs, which any peer can request
	PrioritySync                   // catch-up data
	// PriorityProtected is PriorityVote for a reliable message that carries redundancy against the loss of one datagram.
	PriorityProtected
)

// Network sends messages over authenticated, unordered links.
type Network interface {
	// Send queues message, which is at most protocol.MaxMessageSize bytes, is
	// never modified afterwards and may be shared between recipients. A reliable
	// message is retransmitted for some seconds and may still be lost. Send must
	// not call the Replica.
	Send(to chain.ValidatorID, priority Priority, reliable bool, message []byte)
}

// Commit describes the latest certified state.
type Commit struct {
	Proof     chain.BlockProof   // without a certificate at height 0
	Directory *chain.Directory   // immutable
	State     *ledgerstate.State // a different pointer after a snapshot install
}

// Executed describes a block that has not been certified, and may never be. Its signatures may be unchecked.
type Executed struct {
	Header    chain.Header
	Directory *chain.Directory // after the block; immutable
	View      *ledgerstate.View
}

// Config holds the dependencies and local settings of a Replica.
type Config struct {
	Genesis *chain.Genesis
	// LoadAllocation is called only if the disk holds no usable snapshot.
	LoadAllocation func() (ledger.Allocation, error)
	Signer         chain.Signer
	Scheme         chain.Scheme
	FS             vfs.FS
	// KeyFS is the directory of the keys. It may hold restart approvals of an earlier release, and may be nil.
	KeyFS   vfs.FS
	Network Network
	// IsCopy means that the files of FS are known to be copies, as those of a restored backup are.
	IsCopy bool
	// IsCheckedOriginal means that the identities of the files of FS were readable, are stable and equal the recorded
	// ones. IsCopy overrides it. With neither, the identity of the disk is unknown.
	IsCheckedOriginal bool
	// MinSigningHeight is an earlier Status.SigningHeight of FS. A lower signing state counts as a copy.
	MinSigningHeight uint64
	// Seed selects peers and the nonce of the start-up probe. It must differ
	// between starts of one validator.
	Seed uint64
	// OnLoad is called from Open with the state of the snapshot or of genesis, before the later blocks are replayed. It may be nil.
	OnLoad func(Commit)
	// OnCommit is called from Open, after each block and after a snapshot
	// install. By then Replica.ReadBlock returns the block, but Replica.Blocks
	// may not. It may call only the concurrency-safe methods, and may be nil.
	OnCommit func(Commit)
	// OnLinks receives the validators that the IDs of messages stand for, from Open and after each change. It may not call
	// the Replica, and may be nil.
	OnLinks func(*blocksync.Links)
	// OnExecute is called once for each block that this validator executes for a vote, before it votes.
	// A height has several such blocks if a round fails, and none if its block is downloaded with its
	// certificate. OnExecute must return quickly, may not call the Replica, and may be nil.
	OnExecute func(Executed)
	// OnPrevoteQuorum is called with the earliest slot of the height once a quorum has prevoted a block. The rules of
	// OnExecute apply.
	OnPrevoteQuorum func(slot uint64)
	// GetResumeTime returns the local time at which the process last resumed from a suspension. It may be nil, and
	// a suspension may then lengthen timeouts as a slow machine does.
	GetResumeTime func() time.Time
	// GetAvailableMemory returns the bytes that the process can still allocate. It bounds the decoding of a snapshot that
	// only one peer offers. If it is nil, there is no bound.
	GetAvailableMemory func() int64
	// Logger may be nil.
	Logger *slog.Logger
	// UplinkBitsPerSecond limits the size of this validator's proposals to what
	// it can upload in a few seconds. 0 selects 20 Mbit/s.
	UplinkBitsPerSecond int64
	// AccountsPerRange sets how many builders this validator's proposals have at least. 0 selects 10,000.
	AccountsPerRange int
}

// StageTimes holds the times of one height's stages relative to the start of
// its slot. A stage that this validator did not perform is zero.
type StageTimes struct {
	Height           uint64        `json:"height"`
	Round            int32         `json:"round"`
	TransactionCount int           `json:"transaction_count"`
	HandoffsIn       time.Duration `json:"handoffs_in_ns"` // proposer only
	FirstShard       time.Duration `json:"first_shard_ns"` // sent or received
	LastStripe       time.Duration `json:"last_stripe_ns"`
	Proposal         time.Duration `json:"proposal_ns"`
	Executed         time.Duration `json:"executed_ns"`
	PrevoteQuorum    time.Duration `json:"prevote_quorum_ns"`
	Commit           time.Duration `json:"commit_ns"`
}

// Status is a snapshot of a Replica's progress and counters.
type Status struct {
	Height uint64 `json:"height"` // last committed block
	Round  int32  `json:"round"`  // of Height+1
	// CaughtUp reports that the start-up probe is complete, that no later roster is known and that no third of
	// stake is known to be two or more blocks ahead. Answer phones only if set.
	CaughtUp bool `json:"caught_up"`
	// Abstaining reports that the validator may not sign at Height+1.
	Abstaining bool `json:"abstaining"`
	// Disk is "unchecked" until peers have confirmed that the disk lacks no votes, "stale" while it may lack
	// some, "intact" while too many of those peers are stale, and otherwise "trusted".
	Disk string `json:"disk"`
	// DiskIsCopy reports that an unchecked disk is known to be a copy.
	DiskIsCopy bool `json:"disk_is_copy,omitempty"`
	// Resumption is nil unless the disk is unchecked and no known copy.
	Resumption *signer.Resumption `json:"resumption,omitempty"`
	// LacksIntactThird reports that too many disks are stale or unconfirmed copies for a restart to complete.
	LacksIntactThird bool `json:"lacks_intact_third,omitempty"`
	// Forked reports that the roster has certified two chains. The validator abstains until a restart.
	Forked bool `json:"forked,omitempty"`
	// SigningHeight is the height of the signing state.
	SigningHeight uint64 `json:"-"`
	// Voters holds the members, this one included, that it reaches and that may sign. VotingStake is their stake.
	Voters      chain.Bitmap `json:"voters"`
	VotingStake uint64       `json:"voting_stake"`
	// VotingClaimants holds the peers whose latest claim is that they may sign, suspected or not.
	VotingClaimants chain.Bitmap `json:"-"`
	// RestartApprovers holds the members that have entered the restart rounds of Height+1.
	RestartApprovers chain.Bitmap `json:"restart_approvers"`
	// Member reports whether the signing key is in the roster, as ID.
	Member       bool              `json:"member"`
	ID           chain.ValidatorID `json:"id"`
	NextProposer chain.ValidatorID `json:"next_proposer"`
	SignedStake  uint64            `json:"signed_stake"` // of the last certificate
	TotalStake   uint64            `json:"total_stake"`
	// Backfilling reports that blocks below Height are missing from the disk.
	Backfilling bool `json:"backfilling"`
	PoolSize    int  `json:"pool_size"` // transactions
	// Equivocators holds the members that are proven to have signed conflicting votes, and EvidenceCount is their number.
	Equivocators  chain.Bitmap `json:"equivocators"`
	EvidenceCount int          `json:"evidence_count"`
	// Drops counts discarded inputs by reason, and Events counts slow paths.
	Drops  map[string]uint64 `json:"drops"`
	Events map[string]uint64 `json:"events"`
	Stages StageTimes        `json:"stages"` // of the last height decided by voting
}
