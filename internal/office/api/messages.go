package api

import (
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// Limits of one call. The Client splits longer lists.
const (
	maxRequestSize  = 8 << 20
	maxResponseSize = 256 << 20
	maxListLength   = 50_000
	maxOfficeIDs    = 64
	maxTransitions  = 64
	maxBlockCount   = 1000
	blockBatchSize  = 4 << 20
	answerSize      = 64 << 10
)

// Role is a set of genesis roles.
type Role uint8

// The roles.
const (
	RolePayer Role = 1 << iota
	RoleRegistrar
	RoleApprover
	RoleAuditor

	anyRole = RolePayer | RoleRegistrar | RoleApprover | RoleAuditor
)

// FindRoles returns the roles that genesis gives to key.
func FindRoles(genesis *chain.Genesis, key chain.Key) Role {
	var roles Role
	for role, keys := range map[Role][]chain.Key{
		RolePayer: genesis.Roles.Payers, RoleRegistrar: genesis.Roles.Registrars,
		RoleApprover: genesis.Roles.Approvers, RoleAuditor: genesis.Roles.Auditors,
	} {
		if slices.Contains(keys, key) {
			roles |= role
		}
	}
	return roles
}

// method ties a path to its request and response types, for the server and the client alike.
type method[Request, Response any] struct {
	path  string
	roles Role
}

var (
	proofMethod      = method[proofRequest, proofResponse]{"/v1/proof", anyRole}
	submitMethod     = method[[]byte, struct{}]{"/v1/submit", anyRole}
	queryMethod      = method[[]byte, []byte]{"/v1/query", anyRole}
	resultsMethod    = method[[]chain.Hash, []OfficeResult]{"/v1/results", anyRole}
	findMethod       = method[[]chain.Key, map[chain.Key]uint32]{"/v1/find", anyRole &^ RolePayer}
	accountMethod    = method[uint32, AccountInfo]{"/v1/account", anyRole &^ RolePayer}
	payoutMethod     = method[payoutRequest, Payout]{"/v1/payout", anyRole}
	blocksMethod     = method[uint64, []Block]{"/v1/blocks", RoleAuditor}
	allocationMethod = method[struct{}, []byte]{"/v1/allocation", RoleAuditor}
)

type proofRequest struct {
	Height      uint64 `json:"height"`       // 0 selects the latest block
	RosterEpoch uint32 `json:"roster_epoch"` // the caller's
}

type proofResponse struct {
	Proof       []byte   `json:"proof"` // empty before the first block
	Transitions [][]byte `json:"transitions"`
}

// OfficeResult is the state of a transaction signed by role keys.
type OfficeResult struct {
	Height   uint64           `json:"height"` // 0 if it has not executed
	Outcomes []ledger.Outcome `json:"outcomes"`
}

// AccountInfo is what a registrar or an approver may know about an account.
type AccountInfo struct {
	Key     chain.Key `json:"key"`
	Frozen  bool      `json:"frozen"`
	Balance *uint64   `json:"balance,omitempty"` // for auditors only
}

type payoutRequest struct {
	ID         ledger.PayoutID `json:"id"`
	Recipients []uint32        `json:"recipients"`
}

// Payout is the ledger's record of a payout and of the requested recipients.
type Payout struct {
	Exists bool        `json:"exists"`
	Closed bool        `json:"closed"`
	Payers []uint32    `json:"payers"`
	Rows   []PayoutRow `json:"rows"`
}

// PayoutRow is one recipient's state in a payout.
type PayoutRow struct {
	Approved uint64 `json:"approved,omitempty"` // amount
	Paid     bool   `json:"paid,omitempty"`
	Unknown  bool   `json:"unknown,omitempty"` // no such account
	Frozen   bool   `json:"frozen,omitempty"`
}

// Block holds what an auditor needs to verify and execute one block.
type Block struct {
	Proof   []byte `json:"proof"`
	Detail  []byte `json:"detail"`
	Actions []byte `json:"actions"`
	Body    []byte `json:"body"`
}
