package ledger

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/curve"
	"github.com/bilvana/mixledger/internal/crypto/sha256batch"
)

// Message prefixes separate the two things that an account key signs.
const (
	transactionPrefix = "mxl-txn1"
	queryPrefix       = "mxl-qry1"
)

// SignedMessage is a prefix and a digest. At 40 bytes, the Ed25519 challenge
// takes one SHA-512 block.
type SignedMessage [8 + sha256.Size]byte

func (m *SignedMessage) queueDigest(queue *sha256batch.Queue, prefix string, chainID chain.Hash, unsigned []byte) {
	queue.AddPrefixed((*[32]byte)(m[copy(m[:], prefix):]), (*[32]byte)(&chainID), unsigned)
}

// QueueTransaction queues the computation of the message of a transaction.
func (m *SignedMessage) QueueTransaction(queue *sha256batch.Queue, chainID chain.Hash, unsigned []byte) {
	m.queueDigest(queue, transactionPrefix, chainID, unsigned)
}

func computeSignedMessage(prefix string, chainID chain.Hash, unsigned []byte) (message SignedMessage) {
	var queue sha256batch.Queue
	message.queueDigest(&queue, prefix, chainID, unsigned)
	queue.Flush()
	return message
}

// GetPublicKey returns the public half of key.
func GetPublicKey(key ed25519.PrivateKey) [32]byte {
	return [32]byte(key[ed25519.SeedSize:])
}

func verifySignature(key [32]byte, message SignedMessage, signature *[64]byte) bool {
	var expanded [1]curve.VerifyKey
	curve.ExpandKeys(expanded[:], [][32]byte{key})
	items := []curve.SignedMessage{{Key: &expanded[0], Message: message[:], Signature: signature}}
	return curve.VerifyBatch(items, make([]bool, 1))
}

// ComputeSignedMessage returns the message that the transaction's signatures cover.
func (t Transaction) ComputeSignedMessage(chainID chain.Hash) SignedMessage {
	unsigned, _ := t.SplitSignatures()
	return computeSignedMessage(transactionPrefix, chainID, unsigned)
}

// VerifySignature reports whether key signed t, which must be a well-formed account kind.
func (t Transaction) VerifySignature(chainID chain.Hash, key [32]byte) bool {
	_, signature := t.SplitSignatures()
	return verifySignature(key, t.ComputeSignedMessage(chainID), (*[64]byte)(signature))
}

// Approval is one key's signature over a transaction's contents.
type Approval struct {
	Key       [32]byte
	Signature [64]byte
}

// Approve signs the contents with one key, for approvers who sign separately.
func (c *UnsignedTransaction) Approve(chainID chain.Hash, key ed25519.PrivateKey) (Approval, error) {
	unsigned, err := c.Encode()
	if err != nil {
		return Approval{}, err
	}
	message := computeSignedMessage(transactionPrefix, chainID, unsigned)
	return Approval{Key: GetPublicKey(key), Signature: [64]byte(ed25519.Sign(key, message[:]))}, nil
}

// VerifyApproval reports whether approval signs exactly these contents. It does
// not check that the key has a role.
func (c *UnsignedTransaction) VerifyApproval(chainID chain.Hash, approval Approval) bool {
	unsigned, err := c.Encode()
	return err == nil &&
		verifySignature(approval.Key, computeSignedMessage(transactionPrefix, chainID, unsigned), &approval.Signature)
}

// Assemble joins the contents and their approvals, which it does not verify.
func (c *UnsignedTransaction) Assemble(approvals ...Approval) (Transaction, error) {
	transaction, err := c.Encode()
	if err != nil {
		return nil, err
	}
	if len(approvals) != c.Kind.CountSigners() {
		return nil, fmt.Errorf("ledger: %v has %d signatures, expected %d", c.Kind, len(approvals), c.Kind.CountSigners())
	}
	if len(approvals) == 2 && approvals[0].Key == approvals[1].Key {
		return nil, fmt.Errorf("ledger: %v needs signatures from two different keys", c.Kind)
	}
	for _, approval := range approvals {
		if c.Kind.GetClass() == ClassOffice {
			transaction = append(transaction, approval.Key[:]...)
		}
		transaction = append(transaction, approval.Signature[:]...)
	}
	return transaction, nil
}

// Sign signs with the account's key, or with all role keys that an office kind needs.
func (c *UnsignedTransaction) Sign(chainID chain.Hash, keys ...ed25519.PrivateKey) (Transaction, error) {
	approvals := make([]Approval, len(keys))
	for index, key := range keys {
		var err error
		if approvals[index], err = c.Approve(chainID, key); err != nil {
			return nil, err
		}
	}
	return c.Assemble(approvals...)
}
