// Package textcode encodes bytes as a code that people copy or scan: an upper-case prefix, then the payload
// and a checksum in unpadded base32. Every character is in a QR code's alphanumeric set.
package textcode

import (
	"bytes"
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"slices"
	"strings"
)

const checksumSize = 4

var encoding = base32.StdEncoding.WithPadding(base32.NoPadding)

// ComputeChecksum returns the 4 bytes that end the code of payload.
func ComputeChecksum(prefix string, payload []byte) []byte {
	digest := sha256.Sum256(slices.Concat([]byte(prefix), payload))
	return digest[:checksumSize]
}

// Encode returns the code whose payload is the concatenation of fields.
func Encode(prefix string, fields ...[]byte) string {
	payload := slices.Concat(fields...)
	return prefix + encoding.EncodeToString(append(payload, ComputeChecksum(prefix, payload)...))
}

// normalizeCode removes letter case and white space, which messaging apps and line wrapping change.
func normalizeCode(code string) string {
	return strings.ToUpper(strings.Join(strings.Fields(strings.TrimPrefix(code, "\ufeff")), ""))
}

// HasPrefix reports whether Decode would find prefix at the start of code.
func HasPrefix(code, prefix string) bool { return strings.HasPrefix(normalizeCode(code), prefix) }

// Decode returns the payload of code, which has at least minSize bytes. It ignores letter case and white space.
func Decode(prefix, code string, minSize int) ([]byte, error) {
	text, hasPrefix := strings.CutPrefix(normalizeCode(code), prefix)
	if !hasPrefix {
		return nil, fmt.Errorf("code does not start with %q", prefix)
	}
	if expected := encoding.EncodedLen(minSize + checksumSize); len(text) < expected {
		return nil, fmt.Errorf("code has %d characters after %q, expected at least %d; copy it again", len(text), prefix, expected)
	}
	data, err := encoding.DecodeString(text)
	end := len(data) - checksumSize
	if err != nil || end < minSize || len(text) != encoding.EncodedLen(len(data)) || !bytes.Equal(data[end:], ComputeChecksum(prefix, data[:end])) {
		return nil, ErrDamaged
	}
	return data[:end], nil
}
