package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger/codec"
)

const (
	// MaxAmount bounds every amount and the sum of opening and issued money,
	// so no balance can overflow.
	MaxAmount = 999_999_999_999_999_999
	// MaxAccounts is the largest account count whose Merkle path fits two answers.
	MaxAccounts = 1 << 21

	// accountTextOffset gives every text form at least 6 digits and no leading zero.
	accountTextOffset = 1000
	// MinAccountSize is the shortest output of Account.AppendTo, without the key.
	MinAccountSize = 2*sha256.Size + 7
)

// Errors of ParseAccount.
var (
	ErrAccountSyntax   = errors.New("not an account number: expected 6 to 9 digits")
	ErrAccountChecksum = errors.New("account number is mistyped: its check digits do not match")
)

// FormatAccount returns the text form of an account number: decimal digits with
// no leading zero, the last two of which are ISO 7064 MOD 97-10 check digits.
func FormatAccount(account uint32) string {
	value := (uint64(account) + accountTextOffset) * 100
	return strconv.FormatUint(value+98-value%97, 10)
}

// ParseAccount inverts FormatAccount. It ignores spaces and hyphens.
func ParseAccount(text string) (uint32, error) {
	digits := strings.ReplaceAll(strings.ReplaceAll(text, " ", ""), "-", "")
	value, err := strconv.ParseUint(digits, 10, 64)
	if err != nil || digits[0] == '0' || value/100 < accountTextOffset || value/100 >= accountTextOffset+MaxAccounts {
		return 0, ErrAccountSyntax
	}
	payload := value - value%100
	if value%100 != 98-payload%97 {
		return 0, ErrAccountChecksum
	}
	return uint32(value/100 - accountTextOffset), nil
}

// Checkpoint is a position in an account's sent or received hash chain. The
// zero value is the start of a chain.
type Checkpoint struct {
	Count       uint64     // entries before this position
	Accumulator chain.Hash // hash chain over those entries
	Height      uint64     // block that holds entry Count-1
}

// Account is the content of one Merkle leaf.
type Account struct {
	Key            [32]byte // Ed25519
	Balance        uint64
	Frozen         bool
	Sent, Received Checkpoint
	Sequences      SequenceWindow
	// ViewKey is zero in format 1.
	ViewKey ViewKey
	// RejectionEnd is 1 + the last sequence number that had a rejected row, or 0. Only format 1 has it.
	RejectionEnd uint64
}

// AppendTo appends the encoding to buffer.
func (c *Checkpoint) AppendTo(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, c.Count)
	buffer = binary.AppendUvarint(buffer, c.Height)
	return append(buffer, c.Accumulator[:]...)
}

// ReadFrom inverts AppendTo.
func (c *Checkpoint) ReadFrom(reader *wire.Reader) {
	c.Count = reader.Uvarint()
	c.Height = reader.Uvarint()
	reader.Fill(c.Accumulator[:])
}

// AppendTo appends the account's form in a snapshot of the given format.
func (a *Account) AppendTo(buffer []byte, format chain.Format) []byte {
	if format == chain.Format1 {
		return a.appendV1(buffer)
	}
	return a.appendHalves(append(append(buffer, a.Key[:]...), a.ViewKey[:]...))
}

// ReadFrom inverts AppendTo.
func (a *Account) ReadFrom(reader *wire.Reader, format chain.Format) {
	reader.Fill(a.Key[:])
	if format == chain.Format1 {
		a.readFieldsV1(reader)
		return
	}
	reader.Fill(a.ViewKey[:])
	a.readHalves(reader)
}

// OpeningAccount is one account at genesis.
type OpeningAccount = struct {
	Key     [32]byte
	Balance uint64
}

// Allocation lists the accounts at genesis, indexed by account number.
type Allocation []OpeningAccount

const allocationMagic = "MXLALLO\x01"

// ComputeRoot returns the value of Genesis.AccountRoot for a new network.
func (a Allocation) ComputeRoot() chain.Hash { return a.ComputeRootInFormat(chain.CurrentFormat) }

// ComputeRootInFormat returns the value of Genesis.AccountRoot for a genesis of the given format.
func (a Allocation) ComputeRootInFormat(format chain.Format) chain.Hash {
	accounts := a.BuildAccounts()
	if format == chain.Format1 {
		return BuildTree(accounts).ComputeRoot()
	}
	tree := BuildAccountTree(ConvertAccounts(accounts), accounts, nil, nil)
	return tree.Nodes.ComputeRoot()
}

// BuildAccounts returns the accounts at height 0.
func (a Allocation) BuildAccounts() []Account {
	accounts := make([]Account, len(a))
	for index, opening := range a {
		accounts[index] = Account{Key: opening.Key, Balance: opening.Balance}
	}
	return accounts
}

// ComputeTotal returns the sum of the balances, or an error if a limit is exceeded.
func (a Allocation) ComputeTotal() (uint64, error) {
	if len(a) > MaxAccounts {
		return 0, fmt.Errorf("ledger: allocation has %d accounts, the maximum is %d", len(a), MaxAccounts)
	}
	var total uint64
	for index, opening := range a {
		if opening.Balance > MaxAmount-total {
			return 0, fmt.Errorf("ledger: allocation total exceeds %d at account index %d", uint64(MaxAmount), index)
		}
		total += opening.Balance
	}
	return total, nil
}

// Encode returns the content of an allocation file.
func (a Allocation) Encode() []byte {
	buffer := append(make([]byte, 0, 32+40*len(a)), allocationMagic...)
	buffer = binary.AppendUvarint(buffer, uint64(len(a)))
	for index := range a {
		buffer = binary.AppendUvarint(append(buffer, a[index].Key[:]...), a[index].Balance)
	}
	return codec.AppendChecksum(buffer)
}

// DecodeAllocation inverts Allocation.Encode.
func DecodeAllocation(data []byte) (Allocation, error) {
	reader, err := codec.OpenFile(data, allocationMagic)
	if err != nil {
		return nil, fmt.Errorf("ledger: decode allocation: %w", err)
	}
	allocation := make(Allocation, codec.ReadCount(reader, MaxAccounts, 33))
	for index := range allocation {
		reader.Fill(allocation[index].Key[:])
		allocation[index].Balance = reader.Uvarint()
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("ledger: decode allocation: %w", err)
	}
	if _, err := allocation.ComputeTotal(); err != nil {
		return nil, err
	}
	return allocation, nil
}
