package sheet

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"path"
	"strconv"
	"strings"
)

// Limits on a workbook. Its XML is compressed and its cells share strings, so the file's size bounds neither time nor
// memory (journal/payout-files.md).
const (
	// All passes over all parts together may read baseBudget bytes and budgetPerFileByte for each byte of the file.
	baseBudget        = 64 << 20
	budgetPerFileByte = 60
	maxBudget         = 1 << 30

	maxWorksheetCount    = 500
	maxRelationshipCount = 10_000
	maxSharedStringCount = 10_000_000
	maxSharedStringsSize = 200 << 20
)

var errBudgetExceeded = errors.New("the workbook expands to far more data than a payout of its file size holds; copy the rows into a new workbook, or save them as CSV")

// workbook holds what the cells of every worksheet refer to. The reader is written here because a payout needs each
// cell's type and number format while streaming; see journal/payout-files.md.
type workbook struct {
	parts         map[string]*zip.File // by lower-case name
	budget        int                  // remaining bytes
	sharedStrings stringTable
	styles        styleTable
	hasEpoch1904  bool
}

func (w *workbook) consumeBudget(byteCount int) error {
	if w.budget -= byteCount; w.budget < 0 {
		return errBudgetExceeded
	}
	return nil
}

func listWorksheets(data []byte) ([]Table, error) {
	archive, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return nil, err
	}
	book := &workbook{parts: make(map[string]*zip.File), budget: int(min(baseBudget+budgetPerFileByte*int64(len(data)), maxBudget))}
	for _, file := range archive.File {
		book.parts[strings.ToLower(file.Name)] = file
	}
	var tables []Table
	var relationshipIDs []string
	activeIndex := 0
	err = book.scanPart("xl/workbook.xml", startHandler(func(name, attributes []byte) error {
		switch string(name) {
		case "workbookPr":
			book.hasEpoch1904 = book.hasEpoch1904 || isTrue(getAttribute(attributes, "date1904"))
		case "workbookView":
			activeIndex, _ = strconv.Atoi(getAttributeText(attributes, "activeTab")) // The default is the first.
		case "sheet":
			if len(tables) == maxWorksheetCount {
				return fmt.Errorf("more than %d worksheets; copy the rows into a new workbook", maxWorksheetCount)
			}
			state := getAttributeText(attributes, "state")
			tables = append(tables, Table{Name: getAttributeText(attributes, "name"), Hidden: state != "" && state != "visible", Active: len(tables) == activeIndex})
			relationshipIDs = append(relationshipIDs, getAttributeText(attributes, "id"))
		}
		return nil
	}))
	if err != nil {
		return nil, err
	}
	partNames, err := book.loadRelatedParts()
	for index, id := range relationshipIDs {
		tables[index].ranges = new(worksheetRanges)
		tables[index].ListCommentedRows = func() ([]int, error) { return book.listCommentedRows(partNames[id]) }
		tables[index].HasTextBox = func() (bool, error) { return book.hasTextBox(partNames[id]) }
		if tables[index].Rows = book.iterateRows(partNames[id], tables[index].ranges); tables[index].Hidden {
			tables[index].Rows = func(func(Row, error) bool) {}
		}
	}
	return tables, err
}

// resolveTarget returns the name of the part to which a relationship of a part in directory refers.
func resolveTarget(directory string, attributes []byte) string {
	name, isAbsolute := strings.CutPrefix(getAttributeText(attributes, "Target"), "/")
	if isAbsolute {
		return name
	}
	return path.Join(directory, name)
}

// findRelatedPart returns the name of the part that worksheetPart has under relationshipType, or nothing.
func (w *workbook) findRelatedPart(worksheetPart, relationshipType string) (relatedPart string, err error) {
	directory, name := path.Split(worksheetPart)
	relationshipsPart := path.Join(directory, "_rels", name+".rels")
	if w.parts[strings.ToLower(relationshipsPart)] == nil {
		return "", nil
	}
	err = w.scanPart(relationshipsPart, startHandler(func(_, attributes []byte) error {
		if path.Base(getAttributeText(attributes, "Type")) == relationshipType {
			relatedPart = resolveTarget(directory, attributes)
		}
		return nil
	}))
	return relatedPart, err
}

func (w *workbook) hasTextBox(worksheetPart string) (hasText bool, err error) {
	drawingPart, err := w.findRelatedPart(worksheetPart, "drawing")
	if err != nil || w.parts[strings.ToLower(drawingPart)] == nil {
		return false, err
	}
	err = w.scanPart(drawingPart, startHandler(func(name, _ []byte) error {
		hasText = hasText || string(name) == "t"
		return nil
	}))
	return hasText, err
}

func (w *workbook) listCommentedRows(worksheetPart string) (rows []int, err error) {
	commentsPart, err := w.findRelatedPart(worksheetPart, "comments")
	if err != nil || commentsPart == "" {
		return nil, err
	}
	err = w.scanPart(commentsPart, startHandler(func(name, attributes []byte) error {
		if string(name) != "comment" {
			return nil
		}
		rows = append(rows, parseRow(getAttribute(attributes, "ref")))
		return w.consumeBudget(mergedRangeCost)
	}))
	return rows, err
}

// loadRelatedParts loads the shared strings and styles, and returns the part names by relationship id.
func (w *workbook) loadRelatedParts() (map[string]string, error) {
	partNames := make(map[string]string)
	var stringsPart, stylesPart string
	err := w.scanPart("xl/_rels/workbook.xml.rels", startHandler(func(_, attributes []byte) error {
		name := resolveTarget("xl", attributes)
		if partNames[getAttributeText(attributes, "Id")] = name; len(partNames) > maxRelationshipCount {
			return fmt.Errorf("more than %d related parts", maxRelationshipCount)
		}
		switch path.Base(getAttributeText(attributes, "Type")) {
		case "sharedStrings":
			stringsPart = name
		case "styles":
			stylesPart = name
		}
		return nil
	}))
	if err == nil && stringsPart != "" {
		if file := w.parts[strings.ToLower(stringsPart)]; file != nil {
			// Growing in steps would allocate five times the final size.
			w.sharedStrings.text.Grow(int(min(file.UncompressedSize64, maxSharedStringsSize)))
		}
		err = w.scanPart(stringsPart, &w.sharedStrings)
	}
	if err == nil && stylesPart != "" {
		err = w.scanPart(stylesPart, &w.styles)
	}
	return partNames, err
}

// stringTable collects the shared strings of a workbook in one allocation.
type stringTable struct {
	text strings.Builder
	ends []uint32
	// effects is parallel to ends.
	effects     []textEffects
	nextEffects textEffects
}

func (t *stringTable) startElement(name, attributes []byte) error {
	t.nextEffects.addElement(string(name), attributes)
	return nil
}

func (t *stringTable) endElement(name, text []byte) error {
	if string(name) != "si" {
		return nil
	}
	if len(t.ends) == maxSharedStringCount || t.text.Len()+len(text) > maxSharedStringsSize {
		return errBudgetExceeded
	}
	t.text.Write(text)
	t.ends = append(t.ends, uint32(t.text.Len()))
	t.effects, t.nextEffects = append(t.effects, t.nextEffects), textEffects{}
	return nil
}

func (t *stringTable) getCell(index int) (cell Cell, found bool) {
	if index < 0 || index >= len(t.ends) {
		return Cell{}, false
	}
	start := uint32(0)
	if index > 0 {
		start = t.ends[index-1]
	}
	return t.effects[index].applyTo(Cell{Value: t.text.String()[start:t.ends[index]]}), true
}
