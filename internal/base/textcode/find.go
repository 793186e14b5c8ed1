package textcode

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Errors of Find.
var (
	ErrNotFound = errors.New("the text holds no code")
	ErrDamaged  = errors.New("checksum of the code does not match; copy it again")
	ErrSeveral  = errors.New("the text holds several codes")
)

// Match is an occurrence of a prefix in a text.
type Match struct {
	Prefix string
	// Code is the code as Encode wrote it. It is empty if no checksum matches.
	Code string
	// Start and End are the byte offsets of the code in the text. Without Code they are those of the prefix.
	Start, End int
}

// FindAll returns the occurrences of prefixes in text, in order. Each prefix ends with a colon.
//
// Every byte other than an ASCII letter or digit and the colon is a separator, and is skipped. That undoes line
// wrapping, quotation marks and direction marks. The code ends at the first separator where its checksum matches.
func FindAll(text string, prefixes ...string) (matches []Match) {
	for index := range len(text) {
		if text[index] != ':' {
			continue
		}
		for _, prefix := range prefixes {
			if start, found := findPrefixStart(text[:index+1], prefix); found {
				body, size := readBody(prefix, text[index+1:])
				match := Match{Prefix: prefix, Start: start, End: index + 1 + size}
				if body != "" {
					match.Code = prefix + body
				}
				matches = append(matches, match)
				break
			}
		}
	}
	return matches
}

// Find returns the first intact code in text that has one of prefixes. It fails if text holds a different code with
// the same prefix.
func Find(text string, prefixes ...string) (Match, error) {
	matches := FindAll(text, prefixes...)
	if len(matches) == 0 {
		return Match{}, fmt.Errorf("%w that starts with %s", ErrNotFound, strings.Join(prefixes, " or "))
	}
	// A damaged code must not be replaced by an older one that the message quotes below it.
	first := matches[0]
	if first.Code == "" {
		return Match{}, ErrDamaged
	}
	isConflicting := func(other Match) bool { return other.Prefix == first.Prefix && other.Code != first.Code }
	if slices.ContainsFunc(matches, isConflicting) {
		return Match{}, fmt.Errorf("%w that start with %s; copy only one", ErrSeveral, first.Prefix)
	}
	return first, nil
}

// FindAndDecode is Decode for the code that Find returns.
func FindAndDecode(prefix, text string, minSize int) ([]byte, error) {
	match, err := Find(text, prefix)
	if err != nil {
		return nil, err
	}
	return Decode(prefix, match.Code, minSize)
}

// normalizeByte returns character in upper case, or 0 for a separator.
func normalizeByte(character byte) byte {
	switch {
	case character >= 'a' && character <= 'z':
		return character - 'a' + 'A'
	case character >= 'A' && character <= 'Z', character >= '0' && character <= '9', character == ':':
		return character
	}
	return 0
}

// findPrefixStart returns the offset of prefix, if text ends with it.
func findPrefixStart(text, prefix string) (start int, found bool) {
	for start = len(text) - 1; start >= 0; start-- {
		switch normalizeByte(text[start]) {
		case 0:
		case prefix[len(prefix)-1]:
			prefix = prefix[:len(prefix)-1]
			if prefix == "" {
				return start, true
			}
		default:
			return 0, false
		}
	}
	return 0, false
}

// readBody returns the shortest run of words at the start of text that ends with its checksum, and its size in text.
// The hash is incremental, so the time is linear in the size of text.
func readBody(prefix, text string) (body string, size int) {
	const quantumSize = 8 // base32 characters that decode to whole bytes
	var characters, decoded, digest []byte
	hash, hashedSize := sha256.New(), 0
	hash.Write([]byte(prefix))
	for index := range len(text) {
		character := normalizeByte(text[index])
		if character == 0 {
			continue
		}
		characters = append(characters, character)
		if character == ':' {
			break
		}
		if index+1 < len(text) && normalizeByte(text[index+1]) != 0 && text[index+1] != ':' {
			continue
		}
		quantumCount := len(decoded) / encoding.DecodedLen(quantumSize)
		decoded = decoded[:encoding.DecodedLen(quantumCount*quantumSize)]
		if len(characters) != encoding.EncodedLen(encoding.DecodedLen(len(characters))) {
			continue
		}
		var err error
		decoded, err = encoding.AppendDecode(decoded, characters[quantumCount*quantumSize:])
		if err != nil {
			break
		}
		payloadSize := len(decoded) - checksumSize
		if payloadSize < 0 {
			continue
		}
		hash.Write(decoded[hashedSize:payloadSize])
		hashedSize, digest = payloadSize, hash.Sum(digest[:0])
		if bytes.Equal(digest[:checksumSize], decoded[payloadSize:]) {
			return string(characters), index + 1
		}
	}
	return "", 0
}
