package ledger

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger/codec"
	"github.com/bilvana/mixledger/internal/ledger/merkle"
)

// Statement is an account with its Merkle path. No field is trustworthy until
// Verify accepts AccountRoot of the certified header at Height.
type Statement struct {
	Height uint64
	Number uint32
	// AccountCount lets a wallet refuse an unknown recipient without asking anybody.
	AccountCount uint32
	Account
	Path merkle.SaltedPath
}

// GetProof returns the statement without its private half.
func (s *Statement) GetProof() *AccountProof {
	return &AccountProof{Height: s.Height, Number: s.Number, Sent: s.Sent, PrivateDigest: s.computePrivateDigest(), Path: s.Path}
}

// Verify reports whether the tree with accountRoot holds the account.
func (s *Statement) Verify(accountRoot chain.Hash) bool {
	return s.AccountCount == s.Path.AccountCount && s.GetProof().Verify(accountRoot)
}

// appendFields encodes everything but Height and the two keys.
func (s *Statement) appendFields(buffer []byte) []byte {
	return s.Path.AppendTo(s.appendHalves(binary.AppendUvarint(buffer, uint64(s.Number))))
}

func (s *Statement) readFields(reader *wire.Reader, upperPath []byte) {
	s.Number = codec.ReadAccountNumber(reader)
	s.readHalves(reader)
	s.Path.ReadFrom(reader, MaxAccounts, upperPath)
	s.AccountCount = s.Path.AccountCount
}

// Encode returns the statement with its keys, for a reader of the ledger.
func (s *Statement) Encode() []byte {
	return s.appendFields(append(append(binary.AppendUvarint(nil, s.Height), s.Key[:]...), s.ViewKey[:]...))
}

// DecodeStatement inverts Statement.Encode. The result aliases data.
func DecodeStatement(data []byte) (*Statement, error) {
	return wire.Decode(data, func(reader *wire.Reader) *Statement {
		statement := &Statement{Height: reader.Uvarint()}
		reader.Fill(statement.Key[:])
		reader.Fill(statement.ViewKey[:])
		statement.readFields(reader, nil)
		return statement
	})
}

// AccountProof proves the end of an account's sent chain, and discloses nothing else about the account.
type AccountProof struct {
	Height        uint64
	Number        uint32
	Sent          Checkpoint // Verify does not cover its Height
	PrivateDigest chain.Hash
	Path          merkle.SaltedPath
	// RecentLeaf, unless it is 0, is the index of the RecentEntry that Path proves in place of the account.
	// Sent.Count is then 1 + the index of that entry, and the accumulators are meaningless.
	// Only formats 2 to 4 have one.
	RecentLeaf uint32
	// Item, unless it is nil, takes the place of PrivateDigest and Path.
	Item *SentItem `json:",omitempty"`
}

// IsPartial reports whether the proof shows one entry, and no accumulator. Sent.Count is then at most the chain's length.
func (p *AccountProof) IsPartial() bool {
	return p.RecentLeaf != 0 || p.Item != nil && p.Item.AccumulatorNode != nil
}

// HasAccountLeaf reports whether Path proves the account's leaf.
func (p *AccountProof) HasAccountLeaf() bool { return p.RecentLeaf == 0 && p.Item == nil }

// Verify reports whether the tree with accountRoot holds the account.
func (p *AccountProof) Verify(accountRoot chain.Hash) bool {
	return p.HasAccountLeaf() && p.Number < p.Path.AccountCount && p.Path.Verify(accountRoot, p.Number, sha256.Sum256(appendLeafPreimage(nil, &p.PrivateDigest, &p.Sent)))
}
