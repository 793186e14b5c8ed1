package sheet

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"strconv"
	"strings"
)

const (
	maxColumnCount = 16384
	// minVisibleWidth is in characters.
	minVisibleWidth = 0.5
	// minVisibleHeight is in points.
	minVisibleHeight = 2
	// mergedRangeCost is charged to the workbook's budget, so that the ranges take a small share of it in memory.
	mergedRangeCost = 256
	// significantDigits is the precision of a spreadsheet number. Later digits in the file are binary rounding error.
	significantDigits = 15
)

// rowScanner assembles rows from the elements of a worksheet.
type rowScanner struct {
	book  *workbook
	yield func(Row, error) bool
	row   Row

	ranges *worksheetRanges
	// conditionalRanges holds the references of the current conditional format. They precede its rules, or in an
	// extension follow them. A rule's style is in the style table, or in an extension inside the rule.
	conditionalRanges []byte
	hasStrikingRule   bool

	column     int // of the current cell, from 1
	cellType   []byte
	styleIndex int
	hasFormula bool
	effects    textEffects
	valueCount int // of <v> and <is> elements
}

func (w *workbook) iterateRows(partName string, ranges *worksheetRanges) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		*ranges = worksheetRanges{}
		scanner := rowScanner{book: w, yield: yield, ranges: ranges}
		if err := w.scanPart(partName, &scanner); err != nil {
			if !errors.Is(err, errBudgetExceeded) {
				err = fmt.Errorf("workbook is corrupt: %w", err)
			}
			yield(Row{}, err)
		}
	}
}

func isTrue(value []byte) bool { return string(value) == "1" || string(value) == "true" }

// readColumns records a <col> element that a spreadsheet does not show, or that has a fill.
func (s *rowScanner) readColumns(attributes []byte) error {
	width, err := strconv.ParseFloat(string(getAttribute(attributes, "width")), 64)
	isHidden := err == nil && width < minVisibleWidth || isTrue(getAttribute(attributes, "hidden"))
	styleIndex, _ := strconv.Atoi(string(getAttribute(attributes, "style"))) // The default is the first.
	fill := getOrZero(s.book.styles.colours.styles, styleIndex).Fill
	if !isHidden && fill == 0 {
		return nil
	}
	if s.row.HiddenColumns == nil {
		s.row.HiddenColumns, s.row.columnFills = make([]bool, maxColumnCount), make([]Colour, maxColumnCount)
	}
	first, _ := strconv.Atoi(string(getAttribute(attributes, "min"))) // An unreadable range is empty.
	last, _ := strconv.Atoi(string(getAttribute(attributes, "max")))
	first, last = max(first, 1), min(max(last, 0), maxColumnCount)
	for column := first; column <= last; column++ {
		s.row.HiddenColumns[column-1] = s.row.HiddenColumns[column-1] || isHidden
		s.row.columnFills[column-1] = fill
	}
	return s.book.consumeBudget(max(0, last-first))
}

func isRowHidden(attributes []byte) bool {
	if value := getAttribute(attributes, "ht"); value != nil {
		if height, err := strconv.ParseFloat(string(value), 64); err == nil && height < minVisibleHeight {
			return true
		}
	}
	return isTrue(getAttribute(attributes, "hidden"))
}

// parseColumn returns the column of a cell reference such as B7, from 1, or 0 if it has no letters.
func parseColumn(reference []byte) (column int) {
	for _, letter := range bytes.TrimRight(reference, "0123456789") {
		column = min(column*26+int(letter-'A')+1, maxColumnCount+1)
	}
	return column
}

// parseRow returns the row number of a cell reference, or 0 if it is unreadable.
func parseRow(reference []byte) int {
	number, _ := strconv.Atoi(string(bytes.TrimLeft(reference, "ABCDEFGHIJKLMNOPQRSTUVWXYZ")))
	return number
}

// addRanges appends references such as "A1:B7 C9" to ranges.
func (s *rowScanner) addRanges(ranges *[]Range, references []byte) error {
	for reference := range bytes.FieldsSeq(references) {
		first, last, isRange := bytes.Cut(reference, []byte(":"))
		if !isRange {
			last = first
		}
		*ranges = append(*ranges, Range{
			FirstRow: parseRow(first), LastRow: cmp.Or(parseRow(last), maxWorksheetRows),
			FirstColumn: parseColumn(first) - 1, LastColumn: parseColumn(last) - 1,
		})
		if err := s.book.consumeBudget(mergedRangeCost); err != nil {
			return err
		}
	}
	return nil
}

func (s *rowScanner) startElement(name, attributes []byte) error {
	switch string(name) {
	case "col":
		return s.readColumns(attributes)
	case "mergeCell":
		return s.addRanges(&s.ranges.merged, getAttribute(attributes, "ref"))
	case "conditionalFormatting":
		s.conditionalRanges, s.hasStrikingRule, s.effects = bytes.Clone(getAttribute(attributes, "sqref")), false, textEffects{}
	case "cfRule":
		s.ranges.hasConditionalFormat = true
		struck := s.book.styles.struckDifferentials
		if id, err := strconv.Atoi(string(getAttribute(attributes, "dxfId"))); err == nil && id >= 0 && id < len(struck) && struck[id] {
			s.hasStrikingRule = true
		}
	case "row":
		number, err := strconv.Atoi(string(getAttribute(attributes, "r")))
		if err != nil {
			number = s.row.Number + 1
		}
		if number <= s.row.Number {
			return fmt.Errorf("row %d follows row %d", number, s.row.Number)
		}
		s.row.Number, s.row.Cells, s.row.Hidden, s.column = number, s.row.Cells[:0], isRowHidden(attributes), 0
		s.row.EmptyFills = s.row.EmptyFills[:0]
		if isTrue(getAttribute(attributes, "customFormat")) {
			styleIndex, _ := strconv.Atoi(string(getAttribute(attributes, "s"))) // The default is the first.
			s.addEmptyFill(-1, styleIndex)
		}
	case "c":
		s.cellType, s.hasFormula = append(s.cellType[:0], getAttribute(attributes, "t")...), false
		s.styleIndex, s.effects, s.valueCount = 0, textEffects{}, 0
		if style := getAttribute(attributes, "s"); style != nil {
			s.styleIndex, _ = strconv.Atoi(string(style)) // An unreadable index selects the default style.
		}
		column := cmp.Or(parseColumn(getAttribute(attributes, "r")), s.column+1)
		if column <= s.column || column > maxColumnCount {
			return fmt.Errorf("row %d has a cell out of order or outside the %d columns", s.row.Number, maxColumnCount)
		}
		s.column = column
	case "f":
		s.hasFormula = true
	case "v", "is":
		s.valueCount++
	case "strike", "vertAlign", "color":
		s.effects.addElement(string(name), attributes)
	}
	return nil
}

func (s *rowScanner) addEmptyFill(column, styleIndex int) {
	if fill := getOrZero(s.book.styles.colours.styles, styleIndex).Fill; fill != 0 && len(s.row.EmptyFills) <= maxColumnCount {
		s.row.EmptyFills = append(s.row.EmptyFills, EmptyFill{column, fill})
	}
}

func (s *rowScanner) endElement(name, text []byte) error {
	switch string(name) {
	case "c":
		cell, gapSize := s.effects.applyTo(s.decodeCell(text)), s.column-1-len(s.row.Cells)
		if gapSize < 0 {
			return nil
		}
		if cell.Value == "" {
			s.addEmptyFill(s.column-1, s.styleIndex)
			return nil
		}
		colours, format := getOrZero(s.book.styles.colours.styles, s.styleIndex), s.book.styles.getFormat(s.styleIndex)
		if cell.Kind == Text {
			cell.Colours.Font = cmp.Or(cell.Colours.Font, format.textColour)
		} else {
			cell.Colours.Font = cmp.Or(cell.Colours.Font, format.numberColour)
		}
		cell.IsStruck = cell.IsStruck || s.book.styles.isStruck(s.styleIndex)
		cell.HasTextEffect = cell.HasTextEffect || cell.IsStruck
		cell.Colours = Colours{Fill: colours.Fill, Font: cmp.Or(cell.Colours.Font, colours.Font)}
		s.row.Cells = append(append(s.row.Cells, make([]Cell, gapSize)...), cell)
		// Skipped columns and shared strings cost the caller time, and take no room in the XML.
		return s.book.consumeBudget(gapSize + max(0, len(cell.Value)-len(text)))
	case "sqref":
		s.conditionalRanges = bytes.Clone(text)
	case "conditionalFormatting":
		if s.hasStrikingRule || s.effects.isStruck {
			return s.addRanges(&s.ranges.conditionallyStruck, s.conditionalRanges)
		}
	case "row":
		if !s.yield(s.row, nil) {
			return errStopScan
		}
	}
	return nil
}

func (s *rowScanner) decodeCell(text []byte) Cell {
	if len(text) == 0 {
		if s.hasFormula && string(s.cellType) != "str" {
			return Cell{Kind: Invalid, Value: "a formula that was never calculated"}
		}
		return Cell{}
	}
	if s.valueCount > 1 { // text is their concatenation.
		return Cell{Kind: Invalid, Value: "a cell with two stored values"}
	}
	switch string(s.cellType) {
	case "str", "inlineStr":
		return Cell{Value: string(text)}
	case "s":
		index, err := strconv.Atoi(string(text))
		if shared, found := s.book.sharedStrings.getCell(index); err == nil && found {
			return shared
		}
		return Cell{Kind: Invalid, Value: "a reference to missing text"}
	case "b":
		return Cell{Kind: Invalid, Value: "TRUE or FALSE", display: strings.ToUpper(strconv.FormatBool(isTrue(text)))}
	case "d":
		return Cell{Kind: Invalid, Value: dateProblem, display: string(text)}
	case "e":
		return Cell{Kind: Invalid, Value: fmt.Sprintf("the error %.20q", text), display: string(text)}
	}
	format := s.book.styles.getFormat(s.styleIndex)
	if format.problem != "" {
		return Cell{Kind: Invalid, Value: format.problem, display: s.book.formatSerial(string(text), format.problem)}
	}
	cell := decodeNumber(string(text))
	if cell.Label = format.label; cell.Kind == Invalid {
		cell.display = string(text)
	} else if !strings.ContainsAny(cell.Value, "-.") {
		cell.display = format.integerTemplate
	}
	return cell
}

// decodeNumber rewrites a stored double, such as 1.1000000000000001 or 1.5E+3, as the spreadsheet shows it at full
// precision. Every decimal of up to 15 digits survives the conversion to a double and back.
func decodeNumber(text string) Cell {
	if len(text) <= significantDigits && strings.Trim(text, "-.0123456789") == "" {
		return Cell{Kind: Number, Value: text}
	}
	value, err := strconv.ParseFloat(text, 64)
	if err != nil || strings.Trim(text, "-+.0123456789Ee") != "" {
		return Cell{Kind: Invalid, Value: "an unreadable number"}
	}
	if math.Abs(value) >= math.Pow10(significantDigits) {
		return Cell{Kind: Invalid, Value: "a number of more than 15 digits, which a spreadsheet cannot store exactly"}
	}
	value, _ = strconv.ParseFloat(strconv.FormatFloat(value, 'e', significantDigits-1, 64), 64) // FormatFloat's output parses.
	return Cell{Kind: Number, Value: strconv.FormatFloat(value, 'f', -1, 64)}
}
