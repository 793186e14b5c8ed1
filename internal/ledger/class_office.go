package ledger

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/ledger/codec"
)

const (
	// MaxPayers bounds the accounts that may pay one payout.
	MaxPayers = 4096
	// ApprovalSize is the size of a role key and its signature.
	ApprovalSize = ed25519.PublicKeySize + ed25519.SignatureSize
)

// Office kinds are signed by role keys from genesis. They have no sequence
// number: an ID executes at most once. They execute before the account kinds of
// their block, in the order of these values.
const (
	// KindEnrol creates an account for each of Keys. One registrar signs.
	KindEnrol Kind = 16
	// KindIssue creates money in the accounts of Outputs. Two approvers sign.
	KindIssue Kind = 17
	// KindRedeem destroys money in the accounts of Outputs. Two approvers sign.
	KindRedeem Kind = 18
	// KindUnfreeze unfreezes Account. One registrar or approver signs.
	KindUnfreeze Kind = 19
	// KindReplaceKey changes the key of Account from Keys[0] to Keys[1]. It does
	// not unfreeze the account. Two approvers sign.
	KindReplaceKey Kind = 20
	// KindFreeze stops payments from and to Account. One registrar or approver signs.
	KindFreeze Kind = 21
	// KindApprovePayout adds Payers and the rows in Outputs to Payout. It moves no
	// money, and repeating a row is harmless. Two approvers sign.
	KindApprovePayout Kind = 22
	// KindClosePayout deletes the rows of Payout and makes its ID unusable. Two approvers sign.
	KindClosePayout Kind = 23
)

type fieldSet uint8

const (
	fieldAccount fieldSet = 1 << iota
	fieldPayout
	fieldPayers
	fieldOutputs
	fieldKeys
)

// RoleSet is a bit set of roles.
type RoleSet uint8

// Roles.
const (
	RoleRegistrar RoleSet = 1 << iota
	RoleApprover
)

type officeRule struct {
	name        string // empty: not an office kind
	fields      fieldSet
	signerCount int
	roles       RoleSet
}

var officeRules = [256]officeRule{
	KindEnrol:         {"enrol", fieldKeys, 1, RoleRegistrar},
	KindIssue:         {"issue", fieldOutputs, 2, RoleApprover},
	KindRedeem:        {"redeem", fieldOutputs, 2, RoleApprover},
	KindUnfreeze:      {"unfreeze", fieldAccount, 1, RoleRegistrar | RoleApprover},
	KindReplaceKey:    {"replace-key", fieldAccount | fieldKeys, 2, RoleApprover},
	KindFreeze:        {"freeze", fieldAccount, 1, RoleRegistrar | RoleApprover},
	KindApprovePayout: {"approve-payout", fieldPayout | fieldPayers | fieldOutputs, 2, RoleApprover},
	KindClosePayout:   {"close-payout", fieldPayout, 2, RoleApprover},
}

// GetSignerRoles returns the roles that may sign an office kind.
func (k Kind) GetSignerRoles() RoleSet { return officeRules[k].roles }

func (k Kind) hasField(field fieldSet) bool { return officeRules[k].fields&field != 0 }

func (c *Contents) countOfficeRows() int {
	switch {
	case c.Kind.hasField(fieldOutputs):
		return len(c.Outputs)
	case c.Kind == KindEnrol:
		return len(c.Keys)
	}
	return 1
}

func (c *Contents) validateOffice() error {
	switch {
	case c.Kind == KindReplaceKey && len(c.Keys) != 2:
		return fmt.Errorf("%v has %d keys, expected the current and the new key", c.Kind, len(c.Keys))
	case c.Kind == KindApprovePayout && (len(c.Payers) < 1 || len(c.Payers) > MaxPayers):
		return fmt.Errorf("%v has %d payers, expected 1 to %d", c.Kind, len(c.Payers), MaxPayers)
	}
	return nil
}

func (c *Contents) appendOfficeFields(buffer []byte) []byte {
	buffer = append(buffer, c.Salt[:]...)
	if c.Kind.hasField(fieldAccount) {
		buffer = binary.AppendUvarint(buffer, uint64(c.Account))
	}
	if c.Kind.hasField(fieldPayout) {
		buffer = append(buffer, c.Payout[:]...)
	}
	if c.Kind.hasField(fieldPayers) {
		buffer = codec.AppendAccountNumbers(buffer, c.Payers)
	}
	if c.Kind.hasField(fieldOutputs) {
		buffer = c.appendOutputs(buffer)
	}
	if c.Kind.hasField(fieldKeys) {
		buffer = binary.AppendUvarint(buffer, uint64(len(c.Keys)))
		for index := range c.Keys {
			buffer = append(buffer, c.Keys[index][:]...)
		}
	}
	return buffer
}

func (c *Contents) readOfficeFields(reader *wire.Reader) {
	reader.Fill(c.Salt[:])
	if c.Kind.hasField(fieldAccount) {
		c.Account = codec.ReadAccountNumber(reader)
	}
	if c.Kind.hasField(fieldPayout) {
		reader.Fill(c.Payout[:])
	}
	if c.Kind.hasField(fieldPayers) {
		c.Payers = codec.ReadAccountNumbers(reader, MaxPayers)
	}
	if c.Kind.hasField(fieldOutputs) {
		c.readOutputs(reader)
	}
	if c.Kind.hasField(fieldKeys) {
		c.Keys = make([][32]byte, codec.ReadCount(reader, MaxRows, 32))
		for index := range c.Keys {
			reader.Fill(c.Keys[index][:])
		}
	}
}
