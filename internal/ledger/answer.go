package ledger

import (
	"crypto/ed25519"
	"crypto/hmac"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
)

// The first byte of an answer, which is never 0. The height follows, unencrypted, so that a carrier can add the header.
const (
	answerToQuery = 1 << iota
	answerToSubmission
	answerHasSealedKey
	answerHasProof
	answerHasOmitted
	answerHasItem
	answerIsFirstPart
	// These two are whole first bytes.
	answerSecondPart
	answerArrivals = answerSecondPart + 1
	answerBacklog  = answerSecondPart + 8

	// answerIsLong marks the first part of an answer to a query whose second part continues its ciphertext.
	answerIsLong = answerHasProof
)

// Flags in the first plaintext byte of the answer to a query.
const (
	answerHasStatement = 1 << iota
	answerHasPage
)

// ErrNotAnswer means that the data is not an answer that this key opens.
var ErrNotAnswer = errors.New("ledger: data is not an answer for this key")

// Answer is the answer to a query. Anybody can seal one, so the caller must verify Statement and Page.
// Both are nil if a statement does not fit beside the sealed view key; the next query then sets HasViewKey.
type Answer struct {
	Height    uint64
	ViewKey   ViewKey
	Statement *Statement
	Page      *Page
	// IsFirstPart is set by the exit if Statement lacks its upper path, or if Page alone is longer than an answer.
	IsFirstPart bool
}

func (a *Answer) appendPlaintext(buffer []byte) []byte {
	buffer = append(buffer, setFlag(setFlag(0, answerHasStatement, a.Statement != nil), answerHasPage, a.Page != nil))
	if a.Statement != nil {
		buffer = a.Statement.appendFields(buffer)
	}
	if a.Page != nil {
		buffer = a.Page.AppendTo(buffer, nil)
	}
	return buffer
}

// ComputeSize returns the least size that Seal needs.
func (a *Answer) ComputeSize(hasSealedKey bool) int {
	size := len(a.appendPlaintext(binary.AppendUvarint([]byte{answerToQuery}, a.Height)))
	if hasSealedKey {
		size += len(SealedViewKey{})
	}
	return size + tagSize
}

// ComputeSizeBound returns a size that holds the answer without its page, whatever the account's contents are. A
// carrier sees whether an answer has two parts, so that depends on this size alone.
func (a *Answer) ComputeSizeBound(hasSealedKey bool) int {
	widest := *a.Statement
	widest.Sent.Count, widest.Sequences = counterBound, SequenceWindow{2 * counterBound, math.MaxUint64}
	widest.Account = widest.widenPrivate()
	return (&Answer{Height: a.Height, Statement: &widest}).ComputeSize(hasSealedKey)
}

// Seal returns exactly size bytes, which must be at least ComputeSize. sealedKey may be nil.
func (a *Answer) Seal(sealedKey *SealedViewKey, size int) []byte {
	flags := setFlag(setFlag(answerToQuery, answerHasSealedKey, sealedKey != nil), answerIsFirstPart, a.IsFirstPart)
	buffer := append(make([]byte, 0, size), setFlag(flags, answerIsLong, a.IsFirstPart && a.Statement == nil && a.Page != nil))
	buffer = binary.AppendUvarint(buffer, a.Height)
	if sealedKey != nil {
		buffer = append(buffer, sealedKey[:]...)
	}
	sealed := a.appendPlaintext(buffer[:len(buffer)+tagSize])[:size]
	plaintext := sealed[len(buffer)+tagSize:]
	tag := a.ViewKey.computeTag(buffer, plaintext)
	copy(sealed[len(buffer):], tag)
	a.ViewKey.applyCipher(plaintext, tag)
	return sealed
}

// ReadAnswerHeight returns the height that the answer to a query claims.
func ReadAnswerHeight(sealed []byte) (uint64, error) {
	sealed, _ = splitParts(sealed)
	reader := wire.NewReader(sealed)
	flags, height := reader.Uint8(), reader.Uvarint()
	if flags&^(answerHasSealedKey|answerIsFirstPart|answerIsLong) != answerToQuery || reader.Err() != nil {
		return 0, ErrNotAnswer
	}
	return height, nil
}

// OpenAnswer decrypts and decodes the answer to a query without HasViewKey.
func OpenAnswer(key ed25519.PrivateKey, sealed []byte) (*Answer, error) {
	return OpenAnswerWithViewKey(key, ViewKey{}, sealed)
}

// OpenAnswerWithViewKey is OpenAnswer for any query. It ignores viewKey if the answer holds one.
func OpenAnswerWithViewKey(key ed25519.PrivateKey, viewKey ViewKey, sealed []byte) (*Answer, error) {
	if _, err := ReadAnswerHeight(sealed); err != nil {
		return nil, err
	}
	sealed, upperPath := splitParts(sealed)
	if sealed[0]&answerIsLong != 0 {
		sealed = slices.Concat(sealed, upperPath)
	}
	reader := wire.NewReader(sealed[1:])
	answer := &Answer{Height: reader.Uvarint(), ViewKey: viewKey}
	if sealed[0]&answerHasSealedKey != 0 {
		var sealedKey SealedViewKey
		reader.Fill(sealedKey[:])
		answer.ViewKey = sealedKey.Open(key)
	}
	prefix := sealed[:len(sealed)-reader.Len()]
	tag, plaintext := reader.Bytes(tagSize), slices.Clone(reader.Rest())
	answer.ViewKey.applyCipher(plaintext, tag)
	if !hmac.Equal(tag, answer.ViewKey.computeTag(prefix, plaintext)) {
		return nil, ErrNotAnswer
	}

	reader = wire.NewReader(plaintext)
	flags := reader.Bounded(answerHasStatement | answerHasPage)
	if flags&answerHasStatement != 0 {
		answer.Statement = &Statement{Height: answer.Height, Account: Account{Key: GetPublicKey(key), ViewKey: answer.ViewKey}}
		answer.Statement.readFields(reader, upperPath)
	}
	if flags&answerHasPage != 0 {
		answer.Page = new(Page)
		answer.Page.ReadFrom(reader, nil)
	}
	if err := finishPadded(reader); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotAnswer, err)
	}
	return answer, nil
}
