package ledger

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger/codec"
)

// MaxRows bounds Outputs and Keys of one transaction.
const MaxRows = 4096

// Kind is the first byte of a transaction. It selects the fields that follow.
type Kind uint8

// Class is a family of kinds with its own encoding, signers, conflict rule and
// execution. A block holds the classes in the order of these values.
//
// A new class needs a file like class_account.go here, a case in each switch of
// this file, and an implementation of transactionClass in package state.
type Class uint8

// Classes.
const (
	// ClassUndefined is the class of every undefined kind.
	ClassUndefined Class = iota
	// ClassOffice is signed by role keys.
	ClassOffice
	// ClassAccount is signed by the key of one account.
	ClassAccount
)

// GetClass returns the class of the kind.
func (k Kind) GetClass() Class {
	switch {
	case accountKindNames[k] != "":
		return ClassAccount
	case officeRules[k].name != "":
		return ClassOffice
	}
	return ClassUndefined
}

func (k Kind) String() string {
	switch k.GetClass() {
	case ClassAccount:
		return accountKindNames[k]
	case ClassOffice:
		return officeRules[k].name
	}
	return fmt.Sprintf("kind %d", uint8(k))
}

// CountSigners returns the number of different keys that must sign this kind.
func (k Kind) CountSigners() int {
	switch k.GetClass() {
	case ClassAccount:
		return 1
	case ClassOffice:
		return officeRules[k].signerCount
	}
	return 0
}

func (k Kind) computeSignaturesSize() int {
	if k.GetClass() == ClassOffice {
		return k.CountSigners() * ApprovalSize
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

// UnsignedTransaction holds the signed fields of a transaction. Those that Kind does not
// use are not encoded.
type UnsignedTransaction struct {
	Kind Kind
	// Encoding is that of an account kind. Only EncodingSalted has a Salt, and the ID of any other covers the signature's R.
	Encoding Encoding
	Account  uint32
	Sequence uint64  // from 0
	Salt     [8]byte // random, so that two equal payments have different IDs
	Payout   PayoutID
	Outputs  []Output
	Orders   []OrderPart // cover Outputs, or are empty
	Payers   []uint32
	Keys     [][32]byte

	// HasSince gives OutcomeForgotten to the rows of Orders, unless the ledger remembers every order ID from the sent
	// entry with index Since on.
	HasSince bool
	Since    uint64

	// Parts, Check and KnownCount exist only in EncodingPacked. Parts cover Outputs, or are empty. Check may be set on a
	// payment with Parts. KnownCount is then the number of sent entries that the signer knows, modulo 256.
	Parts      []Part
	Check      Check
	KnownCount uint8

	// ExpirySlot is the first slot in which a proposal is rejected. It is 0 in a format 1 encoding.
	ExpirySlot  uint64
	Revision    *Revision
	RoleChanges []RoleChange
	// RepeatSlot, if not 0, rejects an issue or redemption if an equal one has executed in this slot or later.
	RepeatSlot uint64
	// Reference, if not zero, rejects a redemption if its account has had one with the same Reference. It requires
	// RepeatSlot, which then disregards the redemptions that have a comparable Reference.
	Reference Reference
	// BindsSigner makes the ID of a freeze or unfreeze cover the signer's key. Only then has it an approver's authority.
	BindsSigner bool
	// KnownHeight is the latest block that the signers saw, or 0. A conflicting transaction in a later block rejects this
	// one. It requires ExpirySlot or BindsSigner.
	KnownHeight uint64
}

// CountRows returns the number of outcomes that executing the transaction produces.
func (c *UnsignedTransaction) CountRows() int {
	if c.Kind.GetClass() == ClassOffice {
		return c.countOfficeRows()
	}
	return c.countAccountRows()
}

func (c *UnsignedTransaction) validate() error {
	if c.Kind.GetClass() == ClassUndefined {
		return fmt.Errorf("%v is undefined", c.Kind)
	}
	if rowCount := c.CountRows(); rowCount < 1 || rowCount > MaxRows {
		return fmt.Errorf("%v has %d rows, expected 1 to %d", c.Kind, rowCount, MaxRows)
	}
	for index, output := range c.Outputs {
		if output.Amount < 1 || output.Amount > MaxAmount {
			return fmt.Errorf("amount at row index %d is outside 1 to %d", index, uint64(MaxAmount))
		}
	}
	if c.Kind.GetClass() == ClassOffice {
		return c.validateOffice()
	}
	return c.validateAccount()
}

// AppendTo is Encode without validation.
func (c *UnsignedTransaction) AppendTo(buffer []byte) []byte {
	switch c.Kind.GetClass() {
	case ClassAccount:
		return c.appendAccountFields(buffer)
	case ClassOffice:
		return c.appendOfficeFields(append(buffer, byte(c.Kind)))
	}
	return append(buffer, byte(c.Kind))
}

// ReadFrom overwrites c and reuses the capacity of its slices. It dispatches with
// a switch because an interface call would move every transaction's reader to the heap.
func (c *UnsignedTransaction) ReadFrom(reader *wire.Reader) {
	tag := reader.Uint8()
	*c = UnsignedTransaction{Kind: Kind(tag), Outputs: c.Outputs[:0], Orders: c.Orders[:0], Parts: c.Parts[:0]}
	if form := accountForms[tag]; form.kind != 0 {
		c.Kind, c.Encoding = form.kind, form.encoding
	}
	switch c.Kind.GetClass() {
	case ClassAccount:
		c.readAccountFields(reader, tag)
	case ClassOffice:
		escaping := *reader // Only this copy moves to the heap.
		c.readOfficeFields(&escaping)
		*reader = escaping
	}
	if err := c.validate(); err != nil {
		reader.Fail("%v", err)
	}
}

func (c *UnsignedTransaction) appendOutputs(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(c.Outputs)))
	for _, output := range c.Outputs {
		buffer = output.appendTo(buffer)
	}
	return buffer
}

func (c *UnsignedTransaction) readOutputs(reader *wire.Reader) {
	for range codec.ReadCount(reader, MaxRows, 2) {
		c.Outputs = append(c.Outputs, readOutput(reader))
	}
}

// Encode returns the unsigned bytes, which are also the form of an office proposal.
func (c *UnsignedTransaction) Encode() ([]byte, error) {
	if err := c.validate(); err != nil {
		return nil, fmt.Errorf("ledger: encode transaction: %w", err)
	}
	return c.AppendTo(make([]byte, 0, 96)), nil
}

// DecodeUnsigned inverts UnsignedTransaction.Encode.
func DecodeUnsigned(unsigned []byte) (UnsignedTransaction, error) {
	var contents UnsignedTransaction
	reader := wire.NewReader(unsigned)
	contents.ReadFrom(reader)
	if err := reader.Finish(); err != nil {
		return UnsignedTransaction{}, fmt.Errorf("ledger: decode transaction: %w", err)
	}
	return contents, nil
}

// ComputeSize returns the size of the signed transaction in bytes.
func (c *UnsignedTransaction) ComputeSize() int {
	var buffer [640]byte
	return len(c.AppendTo(buffer[:0])) + c.Kind.computeSignaturesSize()
}

// Transaction is the self-delimiting encoding of an UnsignedTransaction and its signatures.
type Transaction []byte

// SplitSignatures returns the unsigned bytes and the signatures. Both are nil if t is too short.
func (t Transaction) SplitSignatures() (unsigned, signatures []byte) {
	if len(t) == 0 {
		return nil, nil
	}
	end := len(t) - Kind(t[0]).computeSignaturesSize()
	if end < 0 {
		return nil, nil
	}
	return t[:end], t[end:]
}

// GetIDPreimage returns the unsigned bytes, followed by the signature's R if IsPacked, or the key with BindsSigner.
func (t Transaction) GetIDPreimage() []byte {
	unsigned, signatures := t.SplitSignatures()
	if t.IsPacked() {
		return t[:len(unsigned)+len(signatures)/2]
	}
	if len(unsigned) > 0 && Kind(t[0]).bindsSigner() {
		return t[:len(unsigned)+ed25519.PublicKeySize]
	}
	return unsigned
}

// ComputeID returns the hash of GetIDPreimage.
func (t Transaction) ComputeID() chain.Hash { return sha256.Sum256(t.GetIDPreimage()) }

// Decode returns the contents. It does not verify signatures.
func (t Transaction) Decode() (UnsignedTransaction, error) {
	unsigned, _ := t.SplitSignatures()
	return DecodeUnsigned(unsigned)
}

// ReadTransaction decodes the first transaction of data into contents and returns its bytes.
func ReadTransaction(data []byte, contents *UnsignedTransaction) (Transaction, error) {
	reader := wire.NewReader(data)
	contents.ReadFrom(reader)
	reader.Bytes(contents.Kind.computeSignaturesSize())
	if err := reader.Err(); err != nil {
		return nil, err
	}
	size := len(data) - reader.Len()
	return data[:size:size], nil
}

// VisitTransactions calls visit for each transaction in data. The contents are
// valid only during the call.
func VisitTransactions(data []byte, visit func(Transaction, *UnsignedTransaction)) error {
	var contents UnsignedTransaction
	for offset := 0; offset < len(data); {
		transaction, err := ReadTransaction(data[offset:], &contents)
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
	err := VisitTransactions(data, func(transaction Transaction, _ *UnsignedTransaction) {
		transactions = append(transactions, transaction)
	})
	if err != nil {
		return nil, err
	}
	return transactions, nil
}
