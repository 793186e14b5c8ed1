package sheet

import (
	"bytes"
	"errors"
	"fmt"
	"html"
	"io"
	"strings"

	"github.com/orisano/gosax"
)

const (
	// maxTokenSize bounds the tokenizer's buffer, which grows until it holds one tag or one run of text.
	maxTokenSize = 1 << 20
	// maxTextSize is the length at which a cell's text is truncated. No spreadsheet stores a longer one.
	maxTextSize = 3 * maxCellUTF16Units
	// maxAttributeSize is the length at which an attribute is truncated.
	maxAttributeSize = 1024
)

// errStopScan ends scanPart without an error.
var errStopScan = errors.New("scan stopped")

// elementHandler receives the elements of a part. Its arguments are valid only during the call.
type elementHandler interface {
	startElement(name, attributes []byte) error
	// endElement receives the text of the <t> and <v> elements since the last <si> or <c> began, without phonetic
	// annotations, or that of a <sqref>.
	endElement(name, text []byte) error
}

// startHandler is an elementHandler for a part that holds its data in attributes.
type startHandler func(name, attributes []byte) error

func (h startHandler) startElement(name, attributes []byte) error { return h(name, attributes) }
func (startHandler) endElement(_, _ []byte) error                 { return nil }

// partReader charges the bytes of a part to the workbook's budget.
type partReader struct {
	book      *workbook
	part      io.Reader
	tokenSize int // bytes read since the last token
}

func (r *partReader) Read(buffer []byte) (int, error) {
	if r.tokenSize > maxTokenSize {
		return 0, fmt.Errorf("a tag or a text is longer than %d bytes", maxTokenSize)
	}
	size, err := r.part.Read(buffer[:min(len(buffer), maxTokenSize/2)])
	r.tokenSize += size
	if err := r.book.consumeBudget(size); err != nil {
		return 0, err
	}
	return size, err
}

// scanPart streams a part through handler. It uses gosax because encoding/xml misses the time target of a large
// workbook (journal/payout-files.md).
func (w *workbook) scanPart(name string, handler elementHandler) error {
	file := w.parts[strings.ToLower(name)]
	if file == nil {
		return fmt.Errorf("part %q is missing", name)
	}
	if file.UncompressedSize64 > uint64(max(w.budget, 0)) {
		return errBudgetExceeded
	}
	part, err := file.Open()
	if err != nil {
		return err
	}
	defer func() { _ = part.Close() }()
	switch err := scanElements(&partReader{book: w, part: part}, handler); {
	case err == nil, errors.Is(err, errStopScan):
		return nil
	case errors.Is(err, errBudgetExceeded):
		return err
	default:
		return fmt.Errorf("part %q: %w", name, err)
	}
}

// splitTag returns a tag's name without its namespace prefix, and its attributes.
func splitTag(tag []byte) (name, attributes []byte) {
	name, attributes = gosax.Name(tag)
	return name[bytes.IndexByte(name, ':')+1:], attributes
}

func scanElements(input *partReader, handler elementHandler) error {
	const bufferSize = 64 << 10
	reader := gosax.NewReaderSize(input, bufferSize)
	reader.EmitSelfClosingTag = true
	var text, characters []byte
	var inText, inPhonetic bool
	for depth := 0; ; {
		event, err := reader.Event()
		input.tokenSize = 0
		switch kind := event.Type(); {
		case err != nil:
		case kind == gosax.EventEOF && depth == 0:
			return nil
		case kind == gosax.EventEOF:
			err = io.ErrUnexpectedEOF
		case kind == gosax.EventStart:
			depth++
			name, attributes := splitTag(event.Bytes)
			if string(name) == "si" || string(name) == "c" || string(name) == "sqref" {
				text = text[:0]
			}
			inPhonetic = inPhonetic || string(name) == "rPh"
			inText = !inPhonetic && (string(name) == "t" || string(name) == "v" || string(name) == "sqref")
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
		if len(text) > maxTextSize {
			text = append(text[:maxTextSize], "…"...)
		}
	}
}

// getAttributeText is getAttribute with character references resolved.
func getAttributeText(attributes []byte, name string) string {
	value := getAttribute(attributes, name)
	return html.UnescapeString(string(value[:min(len(value), maxAttributeSize)]))
}

// getAttribute returns the value of the attribute with the given name and any namespace prefix, or nil.
func getAttribute(attributes []byte, name string) []byte {
	for len(attributes) > 0 {
		attribute, rest, err := gosax.NextAttribute(attributes)
		if err != nil {
			break
		}
		if string(attribute.Key[bytes.IndexByte(attribute.Key, ':')+1:]) == name && len(attribute.Value) >= len(`""`) {
			return attribute.Value[1 : len(attribute.Value)-1]
		}
		attributes = rest
	}
	return nil
}
