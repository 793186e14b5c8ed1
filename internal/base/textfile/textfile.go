// Package textfile converts the contents of a text file, as editors and shells save it, to plain UTF-8.
package textfile

import (
	"bytes"
	"encoding/json"
	"fmt"

	"golang.org/x/text/encoding/unicode"
)

// HasByteOrderMark reports whether data starts with the mark of UTF-8 or UTF-16.
func HasByteOrderMark(data []byte) bool {
	return bytes.HasPrefix(data, []byte("\ufeff")) || isUTF16(data)
}

func isUTF16(data []byte) bool {
	return bytes.HasPrefix(data, []byte("\xff\xfe")) || bytes.HasPrefix(data, []byte("\xfe\xff"))
}

// Decode returns data without its byte-order mark, and converted to UTF-8 if the mark is that of UTF-16. Other data
// is not copied.
func Decode(data []byte) []byte {
	if isUTF16(data) {
		// The decoder replaces invalid code units, and fails only without a mark.
		data, _ = unicode.UTF16(unicode.LittleEndian, unicode.ExpectBOM).NewDecoder().Bytes(data)
	}
	return bytes.TrimPrefix(data, []byte("\ufeff"))
}

// DecodeJSON sets target from data, which must be one JSON value without a key that target lacks.
func DecodeJSON(data []byte, target any) error {
	data = Decode(data)
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		return err
	}
	if rest := bytes.TrimSpace(data[decoder.InputOffset():]); len(rest) > 0 {
		return fmt.Errorf("unexpected %.20q after the JSON value", rest)
	}
	return nil
}
