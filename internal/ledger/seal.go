package ledger

import (
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/crypto/curve"
)

// SealOverhead is the ephemeral public key and the authentication tag.
const SealOverhead = 32 + chacha20poly1305.Overhead

// Flags in the first plaintext byte of an answer.
const (
	answerHasStatement = 1 << iota
	answerHasPage
)

// zeroNonce is safe because every answer has its own ephemeral key.
var zeroNonce [chacha20poly1305.NonceSize]byte

// ErrNotAnswer means that the data was not sealed to this key, or was modified.
var ErrNotAnswer = errors.New("ledger: data is not an answer for this key")

// Answer holds a Statement, a Page or both. Anybody can seal an answer, so the
// caller must verify each with Statement.ComputeRoot and Page.Verify.
type Answer struct {
	Statement *Statement
	Page      *Page
}

// AppendTo appends the encoding to buffer.
func (a *Answer) AppendTo(buffer []byte) []byte {
	flagsIndex := len(buffer)
	buffer = append(buffer, 0)
	if a.Statement != nil {
		buffer = a.Statement.appendFields(buffer)
		buffer[flagsIndex] |= answerHasStatement
	}
	if a.Page != nil {
		buffer = a.Page.AppendTo(buffer)
		buffer[flagsIndex] |= answerHasPage
	}
	return buffer
}

// DecodeAnswer decodes the plaintext of an answer for the account with key.
func DecodeAnswer(plaintext []byte, key [32]byte) (*Answer, error) {
	answer, reader := new(Answer), wire.NewReader(plaintext)
	flags := reader.Bounded(answerHasStatement | answerHasPage)
	if flags == 0 {
		reader.Fail("answer has neither a statement nor a page")
	}
	if flags&answerHasStatement != 0 {
		answer.Statement = &Statement{Account: Account{Key: key}}
		answer.Statement.readFields(reader)
	}
	if flags&answerHasPage != 0 {
		answer.Page = new(Page)
		answer.Page.ReadFrom(reader)
	}
	if err := finishPadded(reader); err != nil {
		return nil, fmt.Errorf("ledger: decode answer: %w", err)
	}
	return answer, nil
}

func newAnswerCipher(secret, ephemeralKey, accountKey [32]byte) cipher.AEAD {
	key := sha256.Sum256(slices.Concat([]byte("mxl-answer1"), secret[:], ephemeralKey[:], accountKey[:]))
	aead, err := chacha20poly1305.New(key[:])
	if err != nil {
		panic(err) // only for a key size other than 32
	}
	return aead
}

// SealAnswers replaces each non-nil plaintext by size bytes that only the private
// key of the same index in keys opens, or by nil if it is too long or the key is invalid.
func SealAnswers(plaintexts [][]byte, keys [][32]byte, size int) {
	var indexes []int
	var points [][32]byte
	for index, plaintext := range plaintexts {
		if plaintext == nil {
			continue
		}
		if point, valid := curve.ConvertPublicKey(keys[index]); valid && len(plaintext) <= size-SealOverhead {
			indexes, points = append(indexes, index), append(points, point)
		} else {
			plaintexts[index] = nil
		}
	}
	scalars, ephemeralKeys, secrets := make([][32]byte, len(points)), make([][32]byte, len(points)), make([][32]byte, len(points))
	for index := range scalars {
		_, _ = rand.Read(scalars[index][:]) // never fails
	}
	curve.X25519BaseBatch(ephemeralKeys, scalars)
	curve.X25519Batch(secrets, scalars, points)
	for offset, index := range indexes {
		sealed := make([]byte, size)
		copy(sealed, ephemeralKeys[offset][:])
		padded := sealed[32 : size-chacha20poly1305.Overhead]
		copy(padded, plaintexts[index])
		newAnswerCipher(secrets[offset], ephemeralKeys[offset], keys[index]).Seal(padded[:0], zeroNonce[:], padded, nil)
		plaintexts[index] = sealed
	}
	clear(scalars)
	clear(secrets)
}

// OpenAnswer decrypts and decodes exactly the bytes that AnswerBatch returned.
func OpenAnswer(key ed25519.PrivateKey, answer []byte) (*Answer, error) {
	if len(answer) < SealOverhead {
		return nil, ErrNotAnswer
	}
	var secret [1][32]byte
	ephemeralKey, publicKey := [32]byte(answer), GetPublicKey(key)
	curve.X25519Batch(secret[:], [][32]byte{curve.ConvertPrivateKey([32]byte(key))}, [][32]byte{ephemeralKey})
	plaintext, err := newAnswerCipher(secret[0], ephemeralKey, publicKey).Open(nil, zeroNonce[:], answer[32:], nil)
	if err != nil {
		return nil, ErrNotAnswer
	}
	return DecodeAnswer(plaintext, publicKey)
}

// OpenStatement is OpenAnswer for an answer that must hold a statement.
func OpenStatement(key ed25519.PrivateKey, answer []byte) (*Statement, error) {
	opened, err := OpenAnswer(key, answer)
	if err != nil {
		return nil, err
	}
	if opened.Statement == nil {
		return nil, errors.New("ledger: answer has no statement")
	}
	return opened.Statement, nil
}
