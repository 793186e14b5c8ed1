package client

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// ErrInvalidPhrase reports a recovery phrase with a wrong length, word or checksum.
var ErrInvalidPhrase = errors.New("client: invalid recovery phrase")

// A recovery phrase is the 32-byte seed and a 4-byte checksum as 18 proquints: each word
// spells 16 bits in five alternating consonants and vowels, and belongs to no language.
const (
	phraseWordCount = 18
	consonants      = "bdfghjklmnprstvz"
	vowels          = "aiou"
)

var wordAlphabets = [...]string{consonants, vowels, consonants, vowels, consonants}

func appendPhraseChecksum(seed [32]byte) []byte {
	checksum := sha256.Sum256(append([]byte("mixledger recovery phrase v1\x00"), seed[:]...))
	return append(seed[:], checksum[:4]...)
}

func encodePhrase(seed [32]byte) string {
	words := make([]string, 0, phraseWordCount)
	for pair := range slices.Chunk(appendPhraseChecksum(seed), 2) {
		value := int(binary.BigEndian.Uint16(pair))
		var word [len(wordAlphabets)]byte
		for i, alphabet := range slices.Backward(wordAlphabets[:]) {
			word[i], value = alphabet[value%len(alphabet)], value/len(alphabet)
		}
		words = append(words, string(word[:]))
	}
	return strings.Join(words, " ")
}

// splitPhrase ignores letter case, and treats everything but letters as a separator.
func splitPhrase(phrase string) []string {
	return strings.FieldsFunc(strings.ToLower(phrase), func(r rune) bool { return !unicode.IsLetter(r) })
}

// CountMissingWords returns how many words a partly entered recovery phrase still lacks.
func CountMissingWords(phrase string) int { return max(0, phraseWordCount-len(splitPhrase(phrase))) }

func decodePhrase(phrase string) ([32]byte, error) {
	words := splitPhrase(phrase)
	if len(words) != phraseWordCount {
		return [32]byte{}, fmt.Errorf("%w: it has %d words, expected %d", ErrInvalidPhrase, len(words), phraseWordCount)
	}
	var data []byte
	for wordIndex, word := range words {
		value, ok := decodeWord(word)
		if !ok {
			return [32]byte{}, fmt.Errorf("%w: word %d is misspelled", ErrInvalidPhrase, wordIndex+1)
		}
		data = binary.BigEndian.AppendUint16(data, value)
	}
	seed := [32]byte(data)
	if !slices.Equal(data, appendPhraseChecksum(seed)) {
		return [32]byte{}, fmt.Errorf("%w: checksum mismatch; a word is wrong or out of order", ErrInvalidPhrase)
	}
	return seed, nil
}

func decodeWord(word string) (value uint16, ok bool) {
	if len(word) != len(wordAlphabets) {
		return 0, false
	}
	for i, alphabet := range wordAlphabets {
		digit := strings.IndexByte(alphabet, word[i])
		if digit < 0 {
			return 0, false
		}
		value = value*uint16(len(alphabet)) + uint16(digit)
	}
	return value, true
}
