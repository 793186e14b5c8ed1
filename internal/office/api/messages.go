package api

import (
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/system"
)

// Limits of one call. The Client splits longer lists.
const (
	maxRequestSize  = 16 << 20
	maxResponseSize = 256 << 20
	maxListLength   = 50_000
	maxOfficeIDs    = 256
	maxTransitions  = 64
	maxBlockCount   = 1000
	blockBatchSize  = 4 << 20
	answerSize      = 64 << 10
)

// maxElementCount bounds the JSON values of a response, and so its decoded size. Every account may be frozen.
const maxElementCount = ledger.MaxAccounts + 1<<20

// method ties a path to its request and response types, for the server and the client alike.
type method[Request, Response any] struct {
	path  string
	roles ledger.RoleSet
}

// isServedWhileBehind reports whether the method at path serves only what is dated, and so is true however old it is.
func isServedWhileBehind(path string) bool {
	return path == proofMethod.path || path == blocksMethod.path || path == allocationMethod.path || path == networkMethod.path
}

// officers excludes the payer, whose machine runs unattended, and the token authority.
const officers = ledger.RoleRegistrar | ledger.RoleApprover | ledger.RoleAuditor

var (
	proofMethod      = method[proofRequest, proofResponse]{"/v1/proof", ledger.AllRoles}
	submitMethod     = method[[]byte, struct{}]{"/v1/submit", officers | ledger.RolePayer}
	queryMethod      = method[[]byte, []byte]{"/v1/query", officers | ledger.RolePayer}
	blocksMethod     = method[uint64, []Block]{"/v1/blocks", ledger.RoleAuditor}
	allocationMethod = method[struct{}, []byte]{"/v1/allocation", ledger.RoleAuditor}

	rolesMethod   = method[struct{}, provenResponse[[]byte]]{"/v2/roles", ledger.AllRoles}
	resultsMethod = method[[]chain.Hash, provenResponse[recordsOpening]]{"/v2/results", officers | ledger.RolePayer}
	findMethod    = method[[]chain.Key, provenResponse[keysOpening]]{"/v2/find", officers}
	accountMethod = method[uint32, provenResponse[accountOpening]]{"/v2/account", officers}
	// A registrar knows who holds each account, and so must not learn amounts.
	payoutMethod = method[payoutRequest, provenResponse[payoutOpening]]{"/v5/payout", ledger.RoleApprover | ledger.RoleAuditor | ledger.RolePayer}

	logMethod            = method[uint32, provenResponse[recordsOpening]]{"/v6/log", payoutMethod.roles}
	repeatsMethod        = method[repeatsRequest, []system.Repeat]{"/v4/repeats", payoutMethod.roles}
	previousPayoutMethod = method[ledger.PayoutID, []ledger.PayoutID]{"/v5/previous-payout", payoutMethod.roles}
	equalRecordMethod    = method[equalRecordRequest, []chain.Hash]{"/v3/equal-record", ledger.RoleApprover}
)

type proofRequest struct {
	Height      uint64 `json:"height"`       // 0 selects the latest block
	RosterEpoch uint32 `json:"roster_epoch"` // the caller's
}

type proofResponse struct {
	Proof       []byte   `json:"proof"` // empty before the first block
	Transitions [][]byte `json:"transitions"`
}

// stateAnchor links a ledger.SystemCommitment to the header at Height.
type stateAnchor struct {
	Height     uint64 `json:"height"`
	Extension  []byte `json:"detail"`
	Commitment []byte `json:"commitment"`
}

// provenResponse opens a part of the anchor's commitment.
type provenResponse[Opening any] struct {
	Anchor  stateAnchor `json:"anchor"`
	Opening Opening     `json:"opening"`
}

type recordsOpening struct {
	Records map[int]system.Record `json:"records"` // by index in the office log
	Log     system.ListProof      `json:"log"`
}

type keysOpening struct {
	Accounts map[chain.Key]uint32 `json:"accounts"`
	Keys     system.ListProof     `json:"keys"`
	// Replacements and Transactions hold the format 1 replacements of requested keys, by index in the office log.
	Replacements recordsOpening             `json:"replacements"`
	Transactions map[int]ledger.Transaction `json:"transactions"`
}

type registryOpening struct {
	Keys   system.ListProof `json:"keys"`
	Frozen system.FrozenSet `json:"frozen"`
}

type accountOpening struct {
	Registry  registryOpening `json:"registry"`
	Roles     []byte          `json:"roles"`
	Statement []byte          `json:"statement,omitempty"` // for auditors only
	// IsRevokedPayer has no proof.
	IsRevokedPayer bool `json:"revoked_payer,omitempty"`
}

type payoutRequest struct {
	ID ledger.PayoutID `json:"id"`
	// KnownDigest is that of the version which the caller has, or zero.
	KnownDigest chain.Hash `json:"known_digest"`
}

type payoutOpening struct {
	Payout   system.PayoutProof `json:"payout"`
	Registry registryOpening    `json:"registry"`
}

// Block holds what an auditor needs to verify and execute one block.
type Block struct {
	Proof     []byte `json:"proof"`
	Extension []byte `json:"detail"`
	Actions   []byte `json:"actions"`
	Body      []byte `json:"body"`
}
