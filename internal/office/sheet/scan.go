package sheet

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/orisano/gosax"
)

// errStopScan ends scanPart without an error.
var errStopScan = errors.New("scan stopped")

// elementHandler receives the elements of a part. Its arguments are valid only during the call.
type elementHandler interface {
	startElement(name, attributes []byte) error
	// endElement receives the text of the <t> and <v> elements since the last <si> or <c> began, without phonetic
	// annotations.
	endElement(name, text []byte) error
}

// scanPart streams a part through handler. It uses gosax because encoding/xml misses the time target of a large
// workbook (journal/payout-files.md).
func (w *workbook) scanPart(name string, handler elementHandler) error {
	part, err := w.openPart(name, maxDataPartSize)
	if err != nil {
		return err
	}
	defer func() { _ = part.Close() }()
	if err := scanElements(part, handler); err != nil && !errors.Is(err, errStopScan) {
		return fmt.Errorf("part %s: %w", name, err)
	}
	return nil
}

// splitTag returns a tag's name without its namespace prefix, and its attributes.
func splitTag(tag []byte) (name, attributes []byte) {
	name, attributes = gosax.Name(tag)
	return name[bytes.IndexByte(name, ':')+1:], attributes
}

func scanElements(input io.Reader, handler elementHandler) error {
	const bufferSize = 64 << 10
	reader := gosax.NewReaderSize(input, bufferSize)
	reader.EmitSelfClosingTag = true
	var text, characters []byte
	var inText, inPhonetic bool
	for depth := 0; ; {
		event, err := reader.Event()
		switch kind := event.Type(); {
		case err != nil:
		case kind == gosax.EventEOF && depth == 0:
			return nil
		case kind == gosax.EventEOF:
			err = io.ErrUnexpectedEOF
		case kind == gosax.EventStart:
			depth++
			name, attributes := splitTag(event.Bytes)
			if string(name) == "si" || string(name) == "c" {
				text = text[:0]
			}
			inPhonetic = inPhonetic || string(name) == "rPh"
			inText = !inPhonetic && (string(name) == "t" || string(name) == "v")
			err = handler.startElement(name, attributes)
		case kind == gosax.EventEnd:
			depth--
			name, _ := splitTag(event.Bytes)
			inText, inPhonetic = false, inPhonetic && string(name) != "rPh"
			err = handler.endElement(name, text)
		case kind == gosax.EventText && inText:
			characters, err = gosax.Unescape(event.Bytes)
			text = append(text, characters...)
		case kind == gosax.EventCData && inText:
			text = append(text, bytes.TrimSuffix(bytes.TrimPrefix(event.Bytes, []byte("<![CDATA[")), []byte("]]>"))...)
		}
		if err != nil {
			return err
		}
	}
}

// getAttribute returns the value of the named attribute, or nil.
func getAttribute(attributes []byte, name string) []byte {
	for len(attributes) > 0 {
		attribute, rest, err := gosax.NextAttribute(attributes)
		if err == nil && string(attribute.Key) == name {
			return bytes.Trim(attribute.Value, `"'`)
		}
		attributes = rest
	}
	return nil
}
