package ledger

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger/codec"
)

// privateSize is the size to which the private half is padded, so that the ciphertext's size discloses nothing.
const privateSize = 80

// Confirmation is the answer to a Submission. Whoever has the submitted transactions can verify their
// outcomes with it. Other transactions appear as opaque entries, and only the owner decrypts the balance.
type Confirmation struct {
	// Proof is nil if the submission had an End. Page ends there, or else at Proof.Sent.
	Proof *AccountProof
	Page  Page
	// Hints holds the exit's word on the entries before Page, if Proof is partial.
	Hints []SentEntry
	// Bit i of Omitted is the exit's word that submitted transaction i can no longer execute, and that its sequence number
	// is not in Page.
	Omitted uint8
	// SealedKey is set if the owner lacks the view key and there is room.
	SealedKey *SealedViewKey
	// Private is the encrypted private half of the account. It is truncated where room is short.
	Private []byte
}

// AppendTo appends the binary form, which is not self-delimiting. known lists transactions that the reader has.
func (c *Confirmation) AppendTo(buffer []byte, known []Transaction) []byte {
	if c.Proof != nil && c.Proof.Item != nil {
		return c.appendItemForm(buffer, known)
	}
	flags := setFlag(setFlag(answerToSubmission, answerHasProof, c.Proof != nil), answerHasOmitted, c.Omitted != 0)
	flags = setFlag(flags, answerIsFirstPart, c.Proof != nil && !c.Proof.Path.IsWhole())
	if buffer = append(buffer, setFlag(flags, answerHasSealedKey, c.SealedKey != nil)); c.Omitted != 0 {
		buffer = append(buffer, c.Omitted)
	}
	if proof := c.Proof; proof != nil {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, proof.Height), uint64(proof.RecentLeaf))
		buffer = proof.Path.AppendTo(append(buffer, proof.PrivateDigest[:]...))
	}
	if buffer = c.Page.AppendTo(buffer, known); c.SealedKey != nil {
		buffer = append(buffer, c.SealedKey[:]...)
	}
	return append(buffer, c.Private...)
}

// EncryptPrivate sets Private for the account that Proof describes. The digest of the plaintext is the
// nonce, so that the exit needs neither randomness nor a public-key operation.
func (c *Confirmation) EncryptPrivate(account *Account) {
	c.Private = account.appendPrivate(make([]byte, 0, privateSize))[:privateSize]
	account.ViewKey.applyCipher(c.Private, c.Proof.PrivateDigest[:])
}

// DecodeConfirmation inverts AppendTo, for a submission of account. data may be a result of JoinParts, and the result aliases it.
// The caller sets Proof.Height, or calls its ExpandHeight.
func DecodeConfirmation(data []byte, account uint32, known []Transaction) (*Confirmation, error) {
	data, upperPath := splitParts(data)
	reader, confirmation := wire.NewReader(data), new(Confirmation)
	flags := reader.Uint8()
	if flags&answerHasOmitted != 0 {
		confirmation.Omitted = reader.Uint8()
	}
	switch kind := flags &^ answerHasOmitted; {
	case kind&^(itemIsSuperseded|itemHasLaterCount|itemHasAccumulator) == answerHasItem:
		confirmation.readItemForm(reader, flags, account, known)
	case kind&^(answerHasProof|answerHasSealedKey|answerIsFirstPart) == answerToSubmission:
		if flags&answerHasProof != 0 {
			confirmation.Proof = &AccountProof{Height: reader.Uvarint(), Number: account, RecentLeaf: codec.ReadAccountNumber(reader), PrivateDigest: chain.ReadHash(reader)}
			confirmation.Proof.Path.ReadFrom(reader, MaxAccounts, upperPath)
		}
		confirmation.readPageAndPrivate(reader, flags, known)
	default:
		reader.Fail("first byte is %#x", flags)
	}
	if err := finishPadded(reader); err != nil {
		return nil, fmt.Errorf("ledger: decode confirmation: %w", err)
	}
	return confirmation, nil
}

func (c *Confirmation) readPageAndPrivate(reader *wire.Reader, flags uint8, known []Transaction) {
	if c.Page.ReadFrom(reader, known); len(c.Page.Received) > 0 {
		reader.Fail("page has received entries")
	}
	if flags&answerHasSealedKey != 0 {
		c.SealedKey = new(SealedViewKey)
		reader.Fill(c.SealedKey[:])
	}
	if c.Private = reader.Bytes(min(reader.Len(), privateSize)); c.Proof != nil {
		c.Proof.Sent = c.Page.ComputeEnd()
	}
}

// Verify reports whether Proof and Page match the header's accountRoot at Proof.Height.
func (c *Confirmation) Verify(accountRoot chain.Hash) bool {
	switch {
	case c.Proof == nil:
		return false
	case c.Proof.Item != nil:
		return c.verifyItem(accountRoot)
	case c.Proof.RecentLeaf != 0:
		return c.verifyRecent(accountRoot)
	}
	return c.Page.Verify(c.Proof.Sent) && c.Proof.Verify(accountRoot)
}

// ListOmitted returns the sequence numbers that Omitted names among the submitted transactions.
func (c *Confirmation) ListOmitted(submitted []Transaction) (sequences []uint64) {
	for index, transaction := range submitted {
		if c.Omitted>>index&1 == 0 {
			continue
		}
		if contents, err := transaction.Decode(); err == nil {
			sequences = append(sequences, contents.Sequence)
		}
	}
	return sequences
}

// HasWholePrivate reports whether Private is not truncated.
func (c *Confirmation) HasWholePrivate() bool { return len(c.Private) == privateSize }

// counterBound is 85 years of blocks.
const counterBound = 1<<28 - 1

// widenPrivate returns the account with the longest encoding of each field that is hidden from a payment's carrier. The
// sequence window is not hidden.
func (a *Account) widenPrivate() Account {
	widest := *a
	widest.Balance = MaxAmount
	for _, counter := range []*uint64{&widest.Sent.Height, &widest.Received.Height, &widest.Received.Count} {
		*counter = max(*counter, counterBound)
	}
	return widest
}

// ComputePrivateBound returns a size that the private half does not exceed, and that depends on nothing that is hidden.
func (a *Account) ComputePrivateBound() int { return len(new(a.widenPrivate()).appendPrivate(nil)) }

// OpenStatement returns the whole account, as trustworthy as Proof. It returns nil if a key is wrong, if any byte of
// Private is modified, or if Private is too short for some balance.
func (c *Confirmation) OpenStatement(key [32]byte, viewKey ViewKey) *Statement {
	proof, plaintext := c.Proof, slices.Clone(c.Private)
	viewKey.applyCipher(plaintext, proof.PrivateDigest[:])
	statement := &Statement{
		Height: proof.Height, Number: proof.Number, AccountCount: proof.Path.AccountCount, Path: proof.Path,
		Account: Account{Key: key, ViewKey: viewKey, Sent: proof.Sent},
	}
	reader := wire.NewReader(plaintext)
	statement.readPrivate(reader)
	if finishPadded(reader) != nil || len(plaintext) < statement.ComputePrivateBound() ||
		!proof.HasAccountLeaf() || statement.computePrivateDigest() != proof.PrivateDigest {
		return nil
	}
	return statement
}
