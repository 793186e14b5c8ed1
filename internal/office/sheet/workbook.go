package sheet

import (
	"archive/zip"
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"path"
	"regexp"
	"strings"
)

// Limits on the decompressed size of a workbook part. archive/zip fails a part that exceeds its declared size.
const (
	maxDataPartSize     = 1 << 30
	maxMetadataPartSize = 32 << 20
	maxSharedStrings    = 20_000_000
)

// workbook holds what the cells of every worksheet refer to. The reader is written here because a payout needs each
// cell's type and number format while streaming; see journal/payout-files.md.
type workbook struct {
	archive       *zip.Reader
	sharedStrings stringTable
	styleProblems []string // by style index: "a date or time", "a percentage" or empty
}

func listWorksheets(data []byte) ([]Table, error) {
	archive, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return nil, err
	}
	book := &workbook{archive: archive}
	var contents struct {
		Sheets []struct {
			Name         string `xml:"name,attr"`
			State        string `xml:"state,attr"`
			Relationship string `xml:"id,attr"`
		} `xml:"sheets>sheet"`
	}
	if err := book.decodePart("xl/workbook.xml", &contents); err != nil {
		return nil, err
	}
	partNames, err := book.loadRelatedParts()
	if err != nil {
		return nil, err
	}
	var tables []Table
	for _, entry := range contents.Sheets {
		if entry.State == "" || entry.State == "visible" {
			tables = append(tables, Table{Name: entry.Name, Rows: book.iterateRows(partNames[entry.Relationship])})
		}
	}
	return tables, nil
}

// loadRelatedParts loads the shared strings and styles, and returns the part names by relationship id.
func (w *workbook) loadRelatedParts() (map[string]string, error) {
	var relationships struct {
		Entries []struct {
			ID     string `xml:"Id,attr"`
			Type   string `xml:"Type,attr"`
			Target string `xml:"Target,attr"`
		} `xml:"Relationship"`
	}
	if err := w.decodePart("xl/_rels/workbook.xml.rels", &relationships); err != nil {
		return nil, err
	}
	partNames := make(map[string]string)
	var stringsPart, stylesPart string
	for _, entry := range relationships.Entries {
		name, isAbsolute := strings.CutPrefix(entry.Target, "/")
		if !isAbsolute {
			name = path.Join("xl", name)
		}
		partNames[entry.ID] = name
		switch path.Base(entry.Type) {
		case "sharedStrings":
			stringsPart = name
		case "styles":
			stylesPart = name
		}
	}
	if stringsPart != "" {
		if err := w.scanPart(stringsPart, &w.sharedStrings); err != nil {
			return nil, err
		}
	}
	if stylesPart != "" {
		return partNames, w.loadStyles(stylesPart)
	}
	return partNames, nil
}

func (w *workbook) openPart(name string, maxSize uint64) (io.ReadCloser, error) {
	for _, file := range w.archive.File {
		if !strings.EqualFold(file.Name, name) {
			continue
		}
		if file.UncompressedSize64 > maxSize {
			return nil, fmt.Errorf("part %s expands to %d bytes; the limit is %d", name, file.UncompressedSize64, maxSize)
		}
		return file.Open()
	}
	return nil, fmt.Errorf("part %q is missing", name)
}

func (w *workbook) decodePart(name string, target any) error {
	part, err := w.openPart(name, maxMetadataPartSize)
	if err != nil {
		return err
	}
	defer func() { _ = part.Close() }()
	if err := xml.NewDecoder(part).Decode(target); err != nil {
		return fmt.Errorf("part %s: %w", name, err)
	}
	return nil
}

// stringTable collects the shared strings of a workbook.
type stringTable []string

func (*stringTable) startElement(_, _ []byte) error { return nil }

func (t *stringTable) endElement(name, text []byte) error {
	if string(name) == "si" {
		*t = append(*t, string(text))
	}
	if len(*t) > maxSharedStrings {
		return fmt.Errorf("more than %d shared strings", maxSharedStrings)
	}
	return nil
}

// formatLiterals matches the parts of a number format that are not placeholders.
var formatLiterals = regexp.MustCompile(`"[^"]*"|\[[^\]]*\]|[\\_*].|(?i:general)`)

func (w *workbook) loadStyles(name string) error {
	type numberFormat struct {
		ID   int    `xml:"numFmtId,attr"`
		Code string `xml:"formatCode,attr"`
	}
	var styles struct {
		Formats []numberFormat `xml:"numFmts>numFmt"`
		Cells   []numberFormat `xml:"cellXfs>xf"`
	}
	if err := w.decodePart(name, &styles); err != nil {
		return err
	}
	placeholders := make(map[int]string)
	for _, format := range styles.Formats {
		placeholders[format.ID] = formatLiterals.ReplaceAllString(format.Code, "")
	}
	for _, style := range styles.Cells {
		code, isCustom := placeholders[style.ID]
		problem := ""
		switch id := style.ID; { // ECMA-376 part 1, 18.8.30 lists the built-in formats.
		case strings.ContainsAny(code, "dmyhs"), !isCustom && (id >= 14 && id <= 22 || id >= 27 && id <= 36 || id >= 45 && id <= 47 || id >= 50 && id <= 58):
			problem = "a date or time"
		case strings.Contains(code, "%"), !isCustom && (id == 9 || id == 10):
			problem = "a percentage"
		}
		w.styleProblems = append(w.styleProblems, problem)
	}
	return nil
}
