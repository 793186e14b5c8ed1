package ledger

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger/codec"
)

const (
	// MaxPayers bounds the accounts that may pay one payout.
	MaxPayers = 4096
	// MaxRepeats bounds Revision.Repeats.
	MaxRepeats = 4096
	// MaxPayoutNameSize bounds Revision.Name, in bytes.
	MaxPayoutNameSize = 256
	// ApprovalSize is the size of a role key and its signature.
	ApprovalSize = ed25519.PublicKeySize + ed25519.SignatureSize
)

// Office kinds are signed by the current role keys. They have no sequence
// number: an ID executes at most once. They execute before the account kinds of
// their block, in the order of these values.
const (
	// KindEnrol creates an account for each of Keys. One registrar signs.
	KindEnrol Kind = 16
	// KindIssue creates money in the accounts of Outputs. Two approvers sign.
	KindIssue Kind = 17
	// KindRedeem destroys money in the accounts of Outputs. Two approvers sign.
	KindRedeem Kind = 18
	// KindUnfreeze unfreezes Account. One registrar or approver signs; only an
	// approver lifts an approver's freeze, and nobody one above KnownHeight.
	KindUnfreeze Kind = 19
	// KindReplaceKey changes the key of Account from Keys[0] to Keys[1]. It does
	// not unfreeze the account. Two approvers sign.
	KindReplaceKey Kind = 20
	// KindFreeze stops payments from and to Account. One registrar or approver signs.
	KindFreeze Kind = 21
	// KindApprovePayout adds Payers and the rows in Outputs to Payout. It moves no
	// money, and repeating a row is harmless. Two approvers sign. It is the
	// approval of format 1, and is rejected once Payout has a revision.
	KindApprovePayout Kind = 22
	// KindClosePayout ends Payout, returns its balance to its source and makes its ID unusable. Two approvers sign.
	KindClosePayout Kind = 23
	// KindRevisePayout is the approval of format 2: KindFundPayout without a source, for payers that hold the money.
	KindRevisePayout Kind = 24
	// KindReversePayout takes back what Payout paid to Account. Outputs[0] holds
	// that amount and the account that gets it. Two approvers sign.
	KindReversePayout Kind = 25
	// KindChangeRoles applies RoleChanges from the next block on. Two approvers sign.
	KindChangeRoles Kind = 26
	// KindFundPayout is one transaction of a Revision, which creates Payout or replaces its payers and unpaid rows.
	// The last one moves money between Account and the payout, until that holds the total of its unpaid rows.
	// Two approvers sign.
	KindFundPayout Kind = 27
)

// Offsets that are added to the first byte of a format 1 kind.
const (
	// expiringKindOffset marks an ExpirySlot.
	expiringKindOffset = 16
	// format3KindOffset marks an ExpirySlot and a RepeatSlot, or BindsSigner.
	format3KindOffset = 32
	// extendedRevisionOffset marks a Revision with a BaseSalt or several Repeats.
	extendedRevisionOffset = 32
	// knownHeightOffset marks a KnownHeight, and is added to any of the above.
	knownHeightOffset = 64
)

// kindReferencedRedeem is the first byte of a KindRedeem with a RepeatSlot and a Reference, from format 6.
const kindReferencedRedeem Kind = 60

// Reference identifies a shop's claim without disclosing its text: ReferenceKeyIDSize bytes that identify a secret key,
// and then a digest under that key.
type Reference [8]byte

// ReferenceKeyIDSize is the size of the first part of a Reference.
const ReferenceKeyIDSize = 2

// IsComparable reports whether both references are set under one key, so that they differ only if their claims do.
func (r Reference) IsComparable(other Reference) bool {
	return r != Reference{} && other != Reference{} && [ReferenceKeyIDSize]byte(r[:]) == [ReferenceKeyIDSize]byte(other[:])
}

// HasReference reports whether t is a redemption with a Reference.
func (t Transaction) HasReference() bool { return Kind(t[0]).hasField(fieldReference) }

// Revision describes the approval that a KindFundPayout belongs to. Nothing
// changes until all its transactions have executed.
type Revision struct {
	// Name is the payout's name, for reports.
	Name string
	// Digest identifies the approval's payers and rows. Base is the digest of those that the
	// approvers saw it replace, or zero. The ledger rejects it if they are not the current ones.
	Base, Digest                       chain.Hash
	TransactionIndex, TransactionCount uint16
	// BaseSalt is the Salt of the approval that offline approvers saw it replace, or zero.
	BaseSalt [8]byte
	// Repeats holds the payouts whose rows the approvers agree to pay again. None is zero.
	Repeats []PayoutID
	// NotesDigest identifies the remarks that the approvers read.
	NotesDigest chain.Hash
}

// isExtended reports whether the encoding of format 3 cannot hold r, which may be nil.
func (r *Revision) isExtended() bool {
	return r != nil && (len(r.Repeats) > 1 || r.BaseSalt != [8]byte{})
}

// appendFundingFields appends the fields that KindRevisePayout lacks.
func (r *Revision) appendFundingFields(buffer []byte) []byte {
	switch {
	case r.isExtended():
		buffer = wire.AppendList(append(buffer, r.BaseSalt[:]...), r.Repeats)
	case len(r.Repeats) == 1:
		buffer = r.Repeats[0].Append(buffer)
	default:
		buffer = PayoutID{}.Append(buffer)
	}
	return append(buffer, r.NotesDigest[:]...)
}

func (r *Revision) readFundingFields(reader *wire.Reader, isExtended bool) {
	if isExtended {
		reader.Fill(r.BaseSalt[:])
		if r.Repeats = wire.ReadList(reader, MaxRepeats, ReadPayoutID); !r.isExtended() {
			reader.Fail("extended revision has no base salt and %d repeated payouts, expected at least 2", len(r.Repeats))
		}
	} else if id := ReadPayoutID(reader); id != (PayoutID{}) {
		r.Repeats = []PayoutID{id}
	}
	r.NotesDigest = chain.ReadHash(reader)
}

// Append appends id to buffer.
func (id PayoutID) Append(buffer []byte) []byte { return append(buffer, id[:]...) }

// ReadPayoutID inverts PayoutID.Append.
func ReadPayoutID(reader *wire.Reader) (id PayoutID) {
	reader.Fill(id[:])
	return id
}

type fieldSet uint16

const (
	fieldAccount fieldSet = 1 << iota
	fieldPayout
	fieldPayers
	fieldOutputs
	fieldKeys
	fieldRevision
	fieldRoleChanges
	fieldExpiry
	fieldRepeatSlot
	fieldKnownHeight
	fieldReference
)

type officeRule struct {
	name        string // empty: not an office kind
	fields      fieldSet
	signerCount int
	roles       RoleSet
}

var officeRules = buildOfficeRules()

func buildOfficeRules() [256]officeRule {
	rules := [256]officeRule{
		KindEnrol:         {"enrol", fieldKeys, 1, RoleRegistrar},
		KindIssue:         {"issue", fieldOutputs, ApproverQuorum, RoleApprover},
		KindRedeem:        {"redeem", fieldOutputs, ApproverQuorum, RoleApprover},
		KindUnfreeze:      {"unfreeze", fieldAccount, 1, RoleRegistrar | RoleApprover},
		KindReplaceKey:    {"replace-key", fieldAccount | fieldKeys, ApproverQuorum, RoleApprover},
		KindFreeze:        {"freeze", fieldAccount, 1, RoleRegistrar | RoleApprover},
		KindApprovePayout: {"approve-payout", fieldPayout | fieldPayers | fieldOutputs, ApproverQuorum, RoleApprover},
		KindClosePayout:   {"close-payout", fieldPayout, ApproverQuorum, RoleApprover},
		KindRevisePayout:  {"approve-payout", fieldPayout | fieldPayers | fieldOutputs | fieldRevision | fieldExpiry, ApproverQuorum, RoleApprover},
		KindReversePayout: {"reverse-payout", fieldAccount | fieldPayout | fieldOutputs | fieldExpiry, ApproverQuorum, RoleApprover},
		KindChangeRoles:   {"change-roles", fieldRoleChanges | fieldExpiry, ApproverQuorum, RoleApprover},
	}
	rules[KindFundPayout] = rules[KindRevisePayout]
	rules[KindFundPayout].fields |= fieldAccount
	rules[KindFundPayout+extendedRevisionOffset] = rules[KindFundPayout]
	for _, kind := range []Kind{KindIssue, KindRedeem, KindReplaceKey, KindClosePayout} {
		rules[kind+expiringKindOffset] = rules[kind]
		rules[kind+expiringKindOffset].fields |= fieldExpiry
	}
	for _, kind := range []Kind{KindIssue, KindRedeem} {
		rules[kind+format3KindOffset] = rules[kind]
		rules[kind+format3KindOffset].fields |= fieldExpiry | fieldRepeatSlot
	}
	rules[kindReferencedRedeem] = rules[KindRedeem+format3KindOffset]
	rules[kindReferencedRedeem].fields |= fieldReference
	for _, kind := range []Kind{KindFreeze, KindUnfreeze} {
		rules[kind+format3KindOffset] = rules[kind]
	}
	rules[KindUnfreeze+format3KindOffset].fields |= fieldKnownHeight
	for kind, rule := range rules[:knownHeightOffset] {
		if rule.fields&fieldExpiry != 0 || Kind(kind) == KindFreeze+format3KindOffset {
			rule.fields |= fieldKnownHeight
			rules[kind+knownHeightOffset] = rule
		}
	}
	return rules
}

// IsCurrent reports whether format 5 admits the transaction. Of an office kind it admits only the forms that carry every
// guard which their signers can supply: offline signers may know no block.
func (c *UnsignedTransaction) IsCurrent() bool {
	switch hasExpiry, hasKnownHeight := c.ExpirySlot != 0, c.KnownHeight != 0; c.Kind {
	case KindPayment, KindPayout, KindCancel:
		return c.Encoding == EncodingCurrent
	case KindEnrol:
		return true
	case KindIssue:
		return hasExpiry && c.RepeatSlot == 0
	case KindRedeem, KindClosePayout:
		return hasExpiry
	case KindUnfreeze:
		return c.BindsSigner
	case KindFreeze, KindReplaceKey, KindReversePayout, KindChangeRoles:
		return hasKnownHeight
	case KindFundPayout:
		return hasKnownHeight || len(c.Revision.Repeats) == 0
	}
	return false
}

// IsPayoutApproval reports whether the kind approves a payout, in any format.
func (k Kind) IsPayoutApproval() bool { return k.hasField(fieldPayers) }

// bindsSigner reports whether the ID of a transaction that starts with k covers its signer's key.
func (k Kind) bindsSigner() bool {
	return k&^knownHeightOffset == KindFreeze+format3KindOffset || k == KindUnfreeze+format3KindOffset
}

// GetSignerRoles returns the roles that may sign an office kind.
func (k Kind) GetSignerRoles() RoleSet { return officeRules[k].roles }

// CreditsOutputs reports whether a confirmed row of this kind pays its recipient.
func (k Kind) CreditsOutputs() bool {
	return k.GetClass() == ClassAccount || k == KindIssue || k == KindReversePayout
}

// ListSigners returns the role keys that signed a well-formed office transaction, and nil for another class.
func (t Transaction) ListSigners() (keys []chain.Key) {
	if Kind(t[0]).GetClass() == ClassOffice {
		_, approvals := t.SplitSignatures()
		for approval := range slices.Chunk(approvals, ApprovalSize) {
			keys = append(keys, chain.Key(approval))
		}
	}
	return keys
}

// RepeatOutcome returns outcome for every row.
func (c *UnsignedTransaction) RepeatOutcome(outcome Outcome) []Outcome {
	return slices.Repeat([]Outcome{outcome}, c.CountRows())
}

// getEncodedKind returns the first byte of an office transaction.
func (c *UnsignedTransaction) getEncodedKind() Kind {
	kind := c.Kind
	switch {
	case kind == KindRedeem && c.Reference != Reference{}:
		kind = kindReferencedRedeem
	case c.RepeatSlot != 0 || c.BindsSigner:
		kind += format3KindOffset
	case kind == KindFundPayout && c.Revision.isExtended():
		kind += extendedRevisionOffset
	case c.ExpirySlot != 0 && !c.Kind.hasField(fieldExpiry):
		kind += expiringKindOffset
	}
	if c.KnownHeight != 0 && !kind.hasField(fieldKnownHeight) {
		kind += knownHeightOffset
	}
	return kind
}

func (k Kind) hasField(field fieldSet) bool { return officeRules[k].fields&field != 0 }

func (c *UnsignedTransaction) countOfficeRows() int {
	switch {
	case c.Kind.hasField(fieldOutputs):
		return len(c.Outputs)
	case c.Kind == KindEnrol:
		return len(c.Keys)
	}
	return 1
}

func (c *UnsignedTransaction) validateOffice() error {
	encodedKind := c.getEncodedKind()
	switch {
	case encodedKind.hasField(fieldRepeatSlot) != (c.RepeatSlot != 0) || encodedKind.bindsSigner() != c.BindsSigner:
		return fmt.Errorf("%v cannot have RepeatSlot %d and BindsSigner %t", c.Kind, c.RepeatSlot, c.BindsSigner)
	case encodedKind.hasField(fieldReference) != (c.Reference != Reference{}):
		return fmt.Errorf("%v cannot have Reference %x", c.Kind, c.Reference)
	case c.KnownHeight != 0 && !encodedKind.hasField(fieldKnownHeight):
		return fmt.Errorf("%v with BindsSigner %t cannot have KnownHeight %d", c.Kind, c.BindsSigner, c.KnownHeight)
	case c.Kind == KindReplaceKey && len(c.Keys) != 2:
		return fmt.Errorf("%v has %d keys, expected the current and the new key", c.Kind, len(c.Keys))
	case (c.Kind == KindReversePayout || c.RepeatSlot != 0) && len(c.Outputs) != 1:
		return fmt.Errorf("%v has %d outputs, expected 1", c.Kind, len(c.Outputs))
	case c.Kind > KindFundPayout || encodedKind.hasField(fieldExpiry) != (c.ExpirySlot != 0):
		return fmt.Errorf("%v cannot have expiry slot %d", c.Kind, c.ExpirySlot)
	case c.Kind.hasField(fieldRevision) &&
		(c.Revision == nil || c.Revision.TransactionIndex >= c.Revision.TransactionCount):
		return fmt.Errorf("%v has no revision, or its transaction index is not below the count", c.Kind)
	case c.Kind.hasField(fieldRevision) && len(c.Revision.Name) > MaxPayoutNameSize:
		return fmt.Errorf("payout name has %d bytes, expected at most %d", len(c.Revision.Name), MaxPayoutNameSize)
	case c.Kind == KindFundPayout && (len(c.Revision.Repeats) > MaxRepeats || slices.Contains(c.Revision.Repeats, PayoutID{})):
		return fmt.Errorf("%v repeats %d payouts, expected at most %d and no zero ID", c.Kind, len(c.Revision.Repeats), MaxRepeats)
	case c.Kind == KindChangeRoles && (len(c.RoleChanges) < 1 || len(c.RoleChanges) > MaxRoleKeys):
		return fmt.Errorf("%v has %d changes, expected 1 to %d", c.Kind, len(c.RoleChanges), MaxRoleKeys)
	case slices.ContainsFunc(c.RoleChanges, func(change RoleChange) bool { return !change.isWellFormed() }):
		return fmt.Errorf("%v has a change that does not name exactly one role", c.Kind)
	case c.Kind.hasField(fieldPayers) && (len(c.Payers) < 1 || len(c.Payers) > MaxPayers):
		return fmt.Errorf("%v has %d payers, expected 1 to %d", c.Kind, len(c.Payers), MaxPayers)
	}
	return nil
}

// appendOfficeFields takes a buffer that ends in Kind, and replaces that by the encoded kind.
func (c *UnsignedTransaction) appendOfficeFields(buffer []byte) []byte {
	buffer = append(append(buffer[:len(buffer)-1], byte(c.getEncodedKind())), c.Salt[:]...)
	if c.ExpirySlot != 0 {
		buffer = binary.AppendUvarint(buffer, c.ExpirySlot)
	}
	if c.RepeatSlot != 0 {
		buffer = binary.AppendUvarint(buffer, c.RepeatSlot)
	}
	if c.getEncodedKind().hasField(fieldKnownHeight) {
		buffer = binary.AppendUvarint(buffer, c.KnownHeight)
	}
	if c.Reference != (Reference{}) {
		buffer = append(buffer, c.Reference[:]...)
	}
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
	if revision := c.Revision; revision != nil && c.Kind.hasField(fieldRevision) {
		buffer = append(append(wire.AppendSized(buffer, []byte(revision.Name)), revision.Base[:]...), revision.Digest[:]...)
		buffer = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(buffer, revision.TransactionIndex), revision.TransactionCount)
		if c.Kind == KindFundPayout {
			buffer = revision.appendFundingFields(buffer)
		}
	}
	if c.Kind.hasField(fieldRoleChanges) {
		buffer = binary.AppendUvarint(buffer, uint64(len(c.RoleChanges)))
		for _, change := range c.RoleChanges {
			buffer = change.appendTo(buffer)
		}
	}
	return buffer
}

func (c *UnsignedTransaction) readOfficeFields(reader *wire.Reader) {
	reader.Fill(c.Salt[:])
	if c.Kind.hasField(fieldExpiry) {
		c.ExpirySlot = reader.Uvarint()
	}
	if c.Kind.hasField(fieldRepeatSlot) {
		c.RepeatSlot = reader.Uvarint()
	}
	if c.Kind.hasField(fieldKnownHeight) {
		c.KnownHeight = reader.Uvarint()
	}
	if c.Kind.hasField(fieldReference) {
		reader.Fill(c.Reference[:])
	}
	c.BindsSigner = c.Kind.bindsSigner()
	// validateOffice refuses a kind that keeps its offset.
	if c.KnownHeight != 0 {
		c.Kind &^= knownHeightOffset
	}
	isExtended := c.Kind == KindFundPayout+extendedRevisionOffset
	switch {
	case isExtended:
		c.Kind = KindFundPayout
	case c.Kind == kindReferencedRedeem && c.Reference != Reference{}:
		c.Kind = KindRedeem
	case c.RepeatSlot != 0 || c.BindsSigner:
		c.Kind -= format3KindOffset
	case c.ExpirySlot != 0 && c.Kind > KindFundPayout && !c.Kind.hasField(fieldRepeatSlot):
		c.Kind -= expiringKindOffset
	}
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
	if c.Kind.hasField(fieldRevision) {
		c.Revision = &Revision{
			Name: string(reader.Sized(MaxPayoutNameSize)), Base: chain.ReadHash(reader), Digest: chain.ReadHash(reader),
			TransactionIndex: reader.Uint16(), TransactionCount: reader.Uint16(),
		}
		if c.Kind == KindFundPayout {
			c.Revision.readFundingFields(reader, isExtended)
		}
	}
	if c.Kind.hasField(fieldRoleChanges) {
		for range codec.ReadCount(reader, MaxRoleKeys, 34) {
			c.RoleChanges = append(c.RoleChanges, readRoleChange(reader))
		}
	}
}
