package ledger

import (
	"bytes"
	"crypto/ed25519"

	"github.com/bilvana/mixledger/internal/chain"
)

// AmountSource completes a payout in PackingRecipients. It sets the Payout of contents, of which only the first byte is
// known, and each amount. It reports false unless signature is the account's for the result.
type AmountSource func(contents *UnsignedTransaction, signature []byte) bool

// answerUnpackFailure is the first byte of an UnpackFailure.
const answerUnpackFailure = 0xff

// UnpackFailure is the answer to a request with a transaction that the exit's AmountSource cannot complete. It proves nothing,
// and tells nothing but that. Its digest of the transaction's R keeps any mix but the exit from making one.
type UnpackFailure [17]byte

// ComputeUnpackFailure returns the UnpackFailure of a transaction, which may be packed.
func ComputeUnpackFailure(signed []byte) (failure UnpackFailure) {
	digest := chain.ComputeHash("unpack failure", signed[len(signed)-ed25519.SignatureSize:][:commitmentSize])
	failure[0] = answerUnpackFailure
	copy(failure[1:], digest[:])
	return failure
}

// IsUnpackFailureOf reports whether answer is the UnpackFailure of transaction.
func IsUnpackFailureOf(answer []byte, transaction Transaction) bool {
	if len(answer) == 0 || answer[0] != answerUnpackFailure {
		return false
	}
	failure := ComputeUnpackFailure(transaction)
	return bytes.HasPrefix(answer, failure[:])
}

// SetUnpackFailures replaces the answer to each request that has an UnpackFailure by that, padded to size, and returns answers.
func SetUnpackFailures(answers [][]byte, requests []Request, size int) [][]byte {
	for index := range requests {
		if failure := requests[index].UnpackFailure; failure != nil {
			answers[index] = make([]byte, size)
			copy(answers[index], failure[:])
		}
	}
	return answers
}
