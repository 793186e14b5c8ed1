package sheet

import (
	"bytes"
	"fmt"
	"iter"
	"math/big"
	"strconv"
	"strings"
)

const (
	maxColumnCount = 16384
	// significantDigits is the precision of a spreadsheet number. Later digits in the file are binary rounding error.
	significantDigits = 15
)

// rowScanner assembles rows from the elements of a worksheet.
type rowScanner struct {
	book  *workbook
	yield func(Row, error) bool
	row   Row

	cellType   string
	styleIndex int
	hasFormula bool
}

func (w *workbook) iterateRows(partName string) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		scanner := rowScanner{book: w, yield: yield}
		if err := w.scanPart(partName, &scanner); err != nil {
			yield(Row{}, fmt.Errorf("workbook is corrupt: %w", err))
		}
	}
}

func (s *rowScanner) startElement(name, attributes []byte) error {
	switch string(name) {
	case "row":
		number, err := strconv.Atoi(string(getAttribute(attributes, "r")))
		if err != nil {
			number = s.row.Number + 1
		}
		hidden := string(getAttribute(attributes, "hidden"))
		s.row = Row{Number: number, Cells: s.row.Cells[:0], Hidden: hidden == "1" || hidden == "true"}
	case "c":
		s.cellType, s.hasFormula = string(getAttribute(attributes, "t")), false
		s.styleIndex = 0
		if style := getAttribute(attributes, "s"); style != nil {
			s.styleIndex, _ = strconv.Atoi(string(style)) // An unreadable index selects the default style.
		}
		column := 0
		for _, letter := range bytes.TrimRight(getAttribute(attributes, "r"), "0123456789") {
			column = min(column*26+int(letter-'A')+1, maxColumnCount+1)
		}
		if column > maxColumnCount || len(s.row.Cells) == maxColumnCount {
			return fmt.Errorf("row %d has a cell outside the %d columns", s.row.Number, maxColumnCount)
		}
		for len(s.row.Cells) < column-1 {
			s.row.Cells = append(s.row.Cells, Cell{})
		}
	case "f":
		s.hasFormula = true
	}
	return nil
}

func (s *rowScanner) endElement(name, text []byte) error {
	switch string(name) {
	case "c":
		s.row.Cells = append(s.row.Cells, s.decodeCell(string(text)))
	case "row":
		if !s.yield(s.row, nil) {
			return errStopScan
		}
	}
	return nil
}

func (s *rowScanner) decodeCell(text string) Cell {
	switch {
	case text == "" && s.hasFormula && s.cellType != "str":
		return Cell{Kind: Invalid, Value: "a formula that was never calculated"}
	case text == "" || s.cellType == "str" || s.cellType == "inlineStr":
		return Cell{Value: text}
	case s.cellType == "s":
		if index, err := strconv.Atoi(text); err == nil && index >= 0 && index < len(s.book.sharedStrings) {
			return Cell{Value: s.book.sharedStrings[index]}
		}
		return Cell{Kind: Invalid, Value: "a reference to missing text"}
	case s.cellType == "b":
		return Cell{Kind: Invalid, Value: "TRUE or FALSE"}
	case s.cellType == "d":
		return Cell{Kind: Invalid, Value: "a date or time"}
	case s.cellType == "e":
		return Cell{Kind: Invalid, Value: "the error " + text}
	case s.styleIndex >= 0 && s.styleIndex < len(s.book.styleProblems) && s.book.styleProblems[s.styleIndex] != "":
		return Cell{Kind: Invalid, Value: s.book.styleProblems[s.styleIndex]}
	}
	return decodeNumber(text)
}

// decodeNumber rewrites a stored number, such as 1.1000000000000001 or 1.5E+3, as the spreadsheet shows it at full
// precision. It uses exact rational arithmetic.
func decodeNumber(text string) Cell {
	mantissa, exponent, hasExponent := strings.Cut(strings.ToUpper(text), "E")
	isValid := len(mantissa) <= 40 && len(exponent) <= 3 && strings.Trim(mantissa, "-.0123456789") == ""
	if isValid && !hasExponent && len(text) <= significantDigits {
		return Cell{Kind: Number, Value: text}
	}
	value := new(big.Rat)
	if isValid {
		_, isValid = value.SetString(text)
	}
	if !isValid {
		return Cell{Kind: Invalid, Value: "an unreadable number"}
	}
	wholeDigits, _, _ := strings.Cut(strings.TrimLeft(value.FloatString(significantDigits), "-0"), ".")
	if len(wholeDigits) > significantDigits {
		return Cell{Kind: Invalid, Value: "a number of more than 15 digits, which a spreadsheet cannot store exactly"}
	}
	rounded := value.FloatString(significantDigits - len(wholeDigits))
	if strings.Contains(rounded, ".") {
		rounded = strings.TrimSuffix(strings.TrimRight(rounded, "0"), ".")
	}
	return Cell{Kind: Number, Value: rounded}
}
