package ledger

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
)

const (
	// MaxRows bounds Outputs and Keys of one transaction.
	MaxRows = 4096
	// MaxPayers bounds the accounts that may pay one payout.
	MaxPayers = 4096

	approvalSize = ed25519.PublicKeySize + ed25519.SignatureSize
)

// Kind is the first byte of a transaction. It selects the fields that follow.
type Kind uint8

// Account kinds are signed by the key of Account and use up Sequence.
const (
	// KindPayment pays Outputs: one recipient or a list.
	KindPayment Kind = 1
	// KindPayout pays Outputs under Payout. Each row must equal an approved row,
	// and Account must be one of the payout's payers.
	KindPayout Kind = 2
	// KindCancel only uses up Sequence. Within one block it takes precedence
	// over a payment with the same Sequence.
	KindCancel Kind = 3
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
	fieldSequence
	fieldPayout
	fieldPayers
	fieldOutputs
	fieldKeys
)

type roleSet uint8

const (
	roleRegistrar roleSet = 1 << iota
	roleApprover
)

type kindRule struct {
	name        string
	fields      fieldSet
	signerCount int     // 0: the kind is undefined
	roles       roleSet // 0: the account's key signs
}

var kindRules = [256]kindRule{
	KindPayment:       {"payment", fieldAccount | fieldSequence | fieldOutputs, 1, 0},
	KindPayout:        {"payout", fieldAccount | fieldSequence | fieldPayout | fieldOutputs, 1, 0},
	KindCancel:        {"cancel", fieldAccount | fieldSequence, 1, 0},
	KindEnrol:         {"enrol", fieldKeys, 1, roleRegistrar},
	KindIssue:         {"issue", fieldOutputs, 2, roleApprover},
	KindRedeem:        {"redeem", fieldOutputs, 2, roleApprover},
	KindUnfreeze:      {"unfreeze", fieldAccount, 1, roleRegistrar | roleApprover},
	KindReplaceKey:    {"replace-key", fieldAccount | fieldKeys, 2, roleApprover},
	KindFreeze:        {"freeze", fieldAccount, 1, roleRegistrar | roleApprover},
	KindApprovePayout: {"approve-payout", fieldPayout | fieldPayers | fieldOutputs, 2, roleApprover},
	KindClosePayout:   {"close-payout", fieldPayout, 2, roleApprover},
}

func (k Kind) String() string {
	if kindRules[k].signerCount == 0 {
		return fmt.Sprintf("kind %d", uint8(k))
	}
	return kindRules[k].name
}

// IsOffice reports whether role keys sign this kind.
func (k Kind) IsOffice() bool { return kindRules[k].roles != 0 }

// CountSigners returns the number of different keys that must sign this kind.
func (k Kind) CountSigners() int { return kindRules[k].signerCount }

func (k Kind) hasField(field fieldSet) bool { return kindRules[k].fields&field != 0 }

func (k Kind) computeSignaturesSize() int {
	if k.IsOffice() {
		return k.CountSigners() * approvalSize
	}
	return ed25519.SignatureSize
}

// PayoutID names a payout. The ledger pays each (PayoutID, recipient) at most once.
type PayoutID [8]byte

// DerivePayoutID returns the ID of the payout with the given name.
func DerivePayoutID(name string) PayoutID {
	digest := sha256.Sum256([]byte("mixledger payout id\x00" + name))
	return PayoutID(digest[:8])
}

// Output is one row of a transaction.
type Output struct {
	Recipient uint32
	Amount    uint64 // 1 to MaxAmount
}

// Contents is a transaction without its signatures. Fields that Kind does not
// use are not encoded.
type Contents struct {
	Kind     Kind
	Account  uint32
	Sequence uint64  // from 0
	Salt     [8]byte // random, so that two equal payments have different IDs
	Payout   PayoutID
	Outputs  []Output
	Payers   []uint32
	Keys     [][32]byte
}

// CountRows returns the number of outcomes that executing the transaction produces.
func (c *Contents) CountRows() int {
	switch {
	case c.Kind.hasField(fieldOutputs):
		return len(c.Outputs)
	case c.Kind == KindEnrol:
		return len(c.Keys)
	}
	return 1
}

func (c *Contents) validate() error {
	switch rowCount := c.CountRows(); {
	case c.Kind.CountSigners() == 0:
		return fmt.Errorf("%v is undefined", c.Kind)
	case rowCount < 1 || rowCount > MaxRows:
		return fmt.Errorf("%v has %d rows, expected 1 to %d", c.Kind, rowCount, MaxRows)
	case c.Kind == KindReplaceKey && len(c.Keys) != 2:
		return fmt.Errorf("%v has %d keys, expected the current and the new key", c.Kind, len(c.Keys))
	case c.Kind == KindApprovePayout && (len(c.Payers) < 1 || len(c.Payers) > MaxPayers):
		return fmt.Errorf("%v has %d payers, expected 1 to %d", c.Kind, len(c.Payers), MaxPayers)
	}
	for index, output := range c.Outputs {
		if output.Amount < 1 || output.Amount > MaxAmount {
			return fmt.Errorf("amount at row index %d is outside 1 to %d", index, uint64(MaxAmount))
		}
	}
	return nil
}

func (c *Contents) appendTo(buffer []byte) []byte {
	buffer = append(append(buffer, byte(c.Kind)), c.Salt[:]...)
	if c.Kind.hasField(fieldAccount) {
		buffer = binary.AppendUvarint(buffer, uint64(c.Account))
	}
	if c.Kind.hasField(fieldSequence) {
		buffer = binary.AppendUvarint(buffer, c.Sequence)
	}
	if c.Kind.hasField(fieldPayout) {
		buffer = append(buffer, c.Payout[:]...)
	}
	if c.Kind.hasField(fieldPayers) {
		buffer = appendAccountNumbers(buffer, c.Payers)
	}
	if c.Kind.hasField(fieldOutputs) {
		buffer = binary.AppendUvarint(buffer, uint64(len(c.Outputs)))
		for _, output := range c.Outputs {
			buffer = binary.AppendUvarint(buffer, uint64(output.Recipient))
			buffer = binary.AppendUvarint(buffer, output.Amount)
		}
	}
	if c.Kind.hasField(fieldKeys) {
		buffer = binary.AppendUvarint(buffer, uint64(len(c.Keys)))
		for index := range c.Keys {
			buffer = append(buffer, c.Keys[index][:]...)
		}
	}
	return buffer
}

// readFrom overwrites c and reuses the capacity of its slices.
func (c *Contents) readFrom(reader *wire.Reader) {
	prefix := reader.Bytes(1 + len(c.Salt))
	if prefix == nil {
		return
	}
	c.Kind, c.Salt, c.Account, c.Sequence, c.Payout = Kind(prefix[0]), [8]byte(prefix[1:]), 0, 0, PayoutID{}
	c.Outputs, c.Payers, c.Keys = c.Outputs[:0], c.Payers[:0], c.Keys[:0]
	if c.Kind.hasField(fieldAccount) {
		c.Account = readAccountNumber(reader)
	}
	if c.Kind.hasField(fieldSequence) {
		c.Sequence = reader.Uvarint()
	}
	if c.Kind.hasField(fieldPayout) {
		reader.Fill(c.Payout[:])
	}
	if c.Kind.hasField(fieldPayers) {
		c.Payers = readAccountNumbers(reader, MaxPayers)
	}
	if c.Kind.hasField(fieldOutputs) {
		for range readCount(reader, MaxRows, 2) {
			c.Outputs = append(c.Outputs, Output{readAccountNumber(reader), reader.Uvarint()})
		}
	}
	if c.Kind.hasField(fieldKeys) {
		c.Keys = make([][32]byte, readCount(reader, MaxRows, 32))
		for index := range c.Keys {
			reader.Fill(c.Keys[index][:])
		}
	}
	if err := c.validate(); err != nil {
		reader.Fail("%v", err)
	}
}

// Encode returns the unsigned bytes, which are also the form of an office proposal.
func (c *Contents) Encode() ([]byte, error) {
	if err := c.validate(); err != nil {
		return nil, fmt.Errorf("ledger: encode transaction: %w", err)
	}
	return c.appendTo(make([]byte, 0, 96)), nil
}

// DecodeContents inverts Contents.Encode.
func DecodeContents(unsigned []byte) (Contents, error) {
	var contents Contents
	reader := wire.NewReader(unsigned)
	contents.readFrom(reader)
	if err := reader.Finish(); err != nil {
		return Contents{}, fmt.Errorf("ledger: decode transaction: %w", err)
	}
	return contents, nil
}

// ComputeID returns the ID that the transaction has once it is signed.
func (c *Contents) ComputeID() (chain.Hash, error) {
	unsigned, err := c.Encode()
	if err != nil {
		return chain.Hash{}, err
	}
	return sha256.Sum256(unsigned), nil
}

// ComputeSize returns the size of the signed transaction in bytes.
func (c *Contents) ComputeSize() int {
	var buffer [640]byte
	return len(c.appendTo(buffer[:0])) + c.Kind.computeSignaturesSize()
}

// Transaction is the signed, self-delimiting encoding of Contents.
type Transaction []byte

// splitSignatures returns the unsigned bytes and the signatures. Both are nil if t is too short.
func (t Transaction) splitSignatures() (unsigned, signatures []byte) {
	if len(t) == 0 {
		return nil, nil
	}
	end := len(t) - Kind(t[0]).computeSignaturesSize()
	if end < 0 {
		return nil, nil
	}
	return t[:end], t[end:]
}

// ComputeID returns the hash of the unsigned bytes.
func (t Transaction) ComputeID() chain.Hash {
	unsigned, _ := t.splitSignatures()
	return sha256.Sum256(unsigned)
}

// Decode returns the contents. It does not verify signatures.
func (t Transaction) Decode() (Contents, error) {
	unsigned, _ := t.splitSignatures()
	return DecodeContents(unsigned)
}

// readTransaction decodes the first transaction of data into contents and returns its bytes.
func readTransaction(data []byte, contents *Contents) (Transaction, error) {
	reader := wire.NewReader(data)
	contents.readFrom(reader)
	reader.Bytes(contents.Kind.computeSignaturesSize())
	if err := reader.Err(); err != nil {
		return nil, err
	}
	size := len(data) - reader.Len()
	return data[:size:size], nil
}

// visitTransactions calls visit for each transaction in data. The contents are
// valid only during the call.
func visitTransactions(data []byte, visit func(Transaction, *Contents)) error {
	var contents Contents
	for offset := 0; offset < len(data); {
		transaction, err := readTransaction(data[offset:], &contents)
		if err != nil {
			return fmt.Errorf("ledger: transaction at offset %d: %w", offset, err)
		}
		visit(transaction, &contents)
		offset += len(transaction)
	}
	return nil
}

// SplitTransactions splits a concatenation of transactions. The results alias data.
func SplitTransactions(data []byte) ([]Transaction, error) {
	var transactions []Transaction
	err := visitTransactions(data, func(transaction Transaction, _ *Contents) {
		transactions = append(transactions, transaction)
	})
	if err != nil {
		return nil, err
	}
	return transactions, nil
}
