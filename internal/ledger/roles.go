package ledger

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/internal/crypto/token"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/curve"
)

const (
	// ApproverQuorum is the number of different approvers who sign a proposal.
	ApproverQuorum = 2
	// MaxRoleKeys bounds the keys that KindChangeRoles can leave with a role.
	MaxRoleKeys = 1024
)

// RoleSet is a bit set of roles.
type RoleSet uint8

// Roles.
const (
	RoleRegistrar RoleSet = 1 << iota
	RoleApprover
	RoleAuditor
	RolePayer
	RoleTokenAuthority

	AllRoles = RoleTokenAuthority<<1 - 1
)

var roleNames = []string{"registrar", "approver", "auditor", "payer", "token-authority"}

// String returns the names of the roles, separated by commas.
func (r RoleSet) String() string {
	var names []string
	for index, name := range roleNames {
		if r>>index&1 == 1 {
			names = append(names, name)
		}
	}
	return strings.Join(names, ", ")
}

// MarshalText implements encoding.TextMarshaler.
func (r RoleSet) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText accepts the name of one role.
func (r *RoleSet) UnmarshalText(text []byte) error {
	index := slices.Index(roleNames, strings.ToLower(string(text)))
	if index < 0 {
		return fmt.Errorf("role is %q, expected one of: %v", text, AllRoles)
	}
	*r = 1 << index
	return nil
}

// RoleChange gives one role to a key, or revokes it.
type RoleChange struct {
	Role   RoleSet   `json:"role"`
	Key    chain.Key `json:"key"`
	Revoke bool      `json:"revoke,omitempty"`
}

func (c RoleChange) isWellFormed() bool {
	return bits.OnesCount8(uint8(c.Role)) == 1 && c.Role <= AllRoles
}

func (c RoleChange) appendTo(buffer []byte) []byte {
	return wire.AppendBool(append(append(buffer, byte(c.Role)), c.Key[:]...), c.Revoke)
}

func readRoleChange(reader *wire.Reader) (change RoleChange) {
	change.Role = RoleSet(reader.Uint8())
	reader.Fill(change.Key[:])
	change.Revoke = reader.Bool()
	return change
}

// RoleKey is a key with at least one role.
type RoleKey struct {
	Key   chain.Key
	Roles RoleSet
}

// RoleTable lists the role keys in ascending order. It is immutable.
type RoleTable []RoleKey

// NewRoleTable returns the table of a genesis, or of a change signed by stake.
func NewRoleTable(roles *chain.Roles) (table RoleTable) {
	for role, keys := range map[RoleSet][]chain.Key{
		RoleRegistrar: roles.Registrars, RoleApprover: roles.Approvers, RoleAuditor: roles.Auditors,
		RolePayer: roles.Payers, RoleTokenAuthority: {roles.TokenAuthority},
	} {
		for _, key := range keys {
			if key != (chain.Key{}) {
				table = table.setRoles(key, table.FindRoles(key)|role)
			}
		}
	}
	return table
}

func (t RoleTable) searchKey(key chain.Key) (int, bool) {
	return slices.BinarySearchFunc(t, key, func(entry RoleKey, key chain.Key) int { return bytes.Compare(entry.Key[:], key[:]) })
}

// setRoles overwrites t.
func (t RoleTable) setRoles(key chain.Key, roles RoleSet) RoleTable {
	index, found := t.searchKey(key)
	if found {
		t = slices.Delete(t, index, index+1)
	}
	if roles != 0 {
		t = slices.Insert(t, index, RoleKey{key, roles})
	}
	return t
}

// FindRoles returns the roles of key.
func (t RoleTable) FindRoles(key chain.Key) RoleSet {
	if index, found := t.searchKey(key); found {
		return t[index].Roles
	}
	return 0
}

// ListKeys returns the keys that have role.
func (t RoleTable) ListKeys(role RoleSet) (keys []chain.Key) {
	for _, entry := range t {
		if entry.Roles&role != 0 {
			keys = append(keys, entry.Key)
		}
	}
	return keys
}

// FindTokenAuthority returns the token authority that signed a token certificate.
func (t RoleTable) FindTokenAuthority(certificate []byte) (chain.Key, error) {
	for _, key := range t.ListKeys(RoleTokenAuthority) {
		if token.IsCertifiedBy(key, certificate) {
			return key, nil
		}
	}
	return chain.Key{}, fmt.Errorf("%w: certificate is not signed by the token authority", token.ErrInvalid)
}

// ApplyChanges returns the table after all changes, or t and the reason to reject them.
func (t RoleTable) ApplyChanges(changes []RoleChange) (RoleTable, Outcome) {
	next := slices.Clone(t)
	for _, change := range changes {
		roles := next.FindRoles(change.Key)
		if hasRole := roles&change.Role != 0; hasRole && !change.Revoke {
			return t, OutcomeRoleHeld
		} else if !hasRole && change.Revoke {
			return t, OutcomeRoleNotHeld
		}
		if _, isValid := curve.ConvertPublicKey(change.Key); !isValid && !change.Revoke {
			return t, OutcomeInvalidKey
		}
		next = next.setRoles(change.Key, roles^change.Role)
	}
	switch {
	case len(next.ListKeys(RoleApprover)) < ApproverQuorum:
		return t, OutcomeTooFewApprovers
	case len(next) > max(MaxRoleKeys, len(t)):
		return t, OutcomeLimitExceeded
	}
	return next, OutcomeConfirmed
}

// Append appends the binary form.
func (t RoleTable) Append(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(t)))
	for _, entry := range t {
		buffer = append(append(buffer, entry.Key[:]...), byte(entry.Roles))
	}
	return buffer
}

// ComputeDigest returns the value of SystemCommitment.Roles.
func (t RoleTable) ComputeDigest() chain.Hash { return chain.ComputeHash("roles", t.Append(nil)) }

// ReadRoleTable inverts RoleTable.Append.
func ReadRoleTable(reader *wire.Reader) RoleTable {
	return wire.ReadList(reader, reader.Len(), func(reader *wire.Reader) RoleKey {
		return RoleKey{chain.Key(chain.ReadHash(reader)), RoleSet(reader.Uint8())}
	})
}

// SystemCommitment is the preimage of HeaderExtension.SystemRoot from format 2 on. Each part
// can be opened alone, so that a role learns only what it may read.
type SystemCommitment struct {
	Roles, OfficeLog, AccountKeys, Frozen chain.Hash
	// Money covers the payouts and the supply. It is blinded by the IDs of all office transactions.
	Money chain.Hash
}

// Append appends the binary form.
func (c SystemCommitment) Append(buffer []byte) []byte {
	return append(buffer, slices.Concat(c.Roles[:], c.OfficeLog[:], c.AccountKeys[:], c.Frozen[:], c.Money[:])...)
}

// ReadSystemCommitment inverts SystemCommitment.Append.
func ReadSystemCommitment(reader *wire.Reader) SystemCommitment {
	return SystemCommitment{chain.ReadHash(reader), chain.ReadHash(reader), chain.ReadHash(reader), chain.ReadHash(reader), chain.ReadHash(reader)}
}

// ComputeRoot returns the value of HeaderExtension.SystemRoot.
func (c SystemCommitment) ComputeRoot() chain.Hash { return chain.ComputeHash("system", c.Append(nil)) }
