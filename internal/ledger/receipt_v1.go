package ledger

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"math"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger/codec"
	"github.com/bilvana/mixledger/internal/ledger/merkle"
)

const receiptMagicV1 = "MXLRCPT\x01"

// ErrNotRestrictable reports a receipt for a transaction of a format 1 block, which can only disclose all rows.
var ErrNotRestrictable = errors.New("ledger: a receipt of format 1 cannot hide rows")

// selectReceiptReader returns the magic and the reader of the version that file claims.
func selectReceiptReader(file []byte) (magic string, read func(*wire.Reader) *Receipt) {
	if !bytes.HasPrefix(file, []byte(receiptMagicV1)) {
		return receiptMagic, readReceipt
	}
	return receiptMagicV1, func(reader *wire.Reader) *Receipt { return readReceiptV1(reader, file) }
}

// statementV1 is an account with its path in the tree of format 1.
type statementV1 struct {
	file                 []byte
	number, accountCount uint32
	account              Account
	path                 []chain.Hash
}

func readStatementV1(reader *wire.Reader) *statementV1 {
	statement := new(statementV1)
	reader.Fill(statement.account.Key[:])
	reader.Uvarint() // The height, which the block proof has too.
	statement.number, statement.accountCount = codec.ReadAccountNumber(reader), uint32(reader.Bounded(MaxAccounts))
	statement.account.readFieldsV1(reader)
	for range merkle.ComputeDepth(statement.accountCount) {
		statement.path = append(statement.path, chain.ReadHash(reader))
	}
	// Rejections, which the page has too.
	for range codec.ReadCount(reader, math.MaxInt, 2) {
		reader.Uvarint()
		readSummary(reader)
	}
	return statement
}

func readReceiptV1(reader *wire.Reader, file []byte) *Receipt {
	receipt := &Receipt{Proof: reader.Sized(len(file))}
	var err error
	receipt.statement, err = wire.Decode(reader.Sized(len(file)), readStatementV1)
	receipt.statement.file = file
	page := &receipt.Confirmation.Page
	page.Start.ReadFrom(reader)
	for index := range codec.ReadCount(reader, math.MaxInt, 33) {
		page.Sent = append(page.Sent, readFormat1Entry(reader, page.Start.Count+uint64(index)))
	}
	reader.Bounded(0) // The count of received entries.
	if receipt.Transaction = reader.Sized(len(file)); err != nil || len(receipt.Transaction) == 0 {
		reader.Fail("receipt has no valid statement and transaction")
	}
	return receipt
}

// verify returns false if s is nil.
func (s *statementV1) verify(accountRoot chain.Hash, page *Page) bool {
	if s == nil {
		return false
	}
	node := chain.Hash(sha256.Sum256(s.account.appendV1(nil)))
	for level := range s.path {
		left, right := &node, &s.path[level]
		if s.number>>level&1 == 1 {
			left, right = right, left
		}
		node = sha256.Sum256(merkle.JoinPair(left, right)[:])
	}
	return s.number < s.accountCount && merkle.HashRoot(s.accountCount, &node) == accountRoot && page.Verify(s.account.Sent)
}
