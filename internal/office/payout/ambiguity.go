package payout

// A clerk can cancel a row by a remark or a colour, and no program knows which ones do. So the reader looks only at
// which rows differ from the others, and the user chooses (journal/stated-totals.md).

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/office/sheet"
)

// The values of Ambiguity.Key. That of a column is "column-" and its letters.
const (
	KeyColours            = "colours"
	KeyRepeatedAccounts   = "repeated-accounts"
	KeyRepeatedReferences = "repeated-references"
)

const cancelRemedy = "delete the rows that are not due"

// maxNamedRowCount bounds Ambiguity.Rows.
const maxNamedRowCount = 20

// Ambiguity is a column, a colour or a repeated reference or account that singles out some rows, which may not be due.
type Ambiguity struct {
	Key string `json:"key"` // for Options.Ignored
	// Message names the rows, and unless IsIgnored is set, the remedies.
	Message   string `json:"message"`
	Rows      []int  `json:"rows"` // the first ones, ascending
	RowCount  int    `json:"row_count"`
	IsIgnored bool   `json:"ignored"`
}

// markFinder groups the payments by what they hold beside the account and the amount.
type markFinder struct {
	rows    []int              // the number of each payment
	columns map[int]*rowGroups // by index; nil for an empty column
	colours rowGroups
	// firstRows holds for each column of references the first row of each.
	firstRows map[int]map[string]int
	repeated  rowGroup
	// repetitions describes the first rows of repeated.
	repetitions []string
}

var referenceHeader = regexp.MustCompile(`^(household|reference)( ?(id|no\.?|number|#|ref\.?|reference))?$`)

// IsReferenceHeader reports whether a column with this name identifies households.
func IsReferenceHeader(name string) bool {
	return referenceHeader.MatchString(identifier.NormalizeName(name))
}

// NormalizeReference returns the form in which references are compared.
func NormalizeReference(text string) string { return strings.ToUpper(amount.NormalizeDigits(text)) }

// newMarkFinder reserves memory for rowCount payments.
func newMarkFinder(layout *layout, rowCount int) markFinder {
	finder := markFinder{columns: make(map[int]*rowGroups), firstRows: make(map[int]map[string]int)}
	for index, name := range layout.names {
		if index == layout.reference || IsReferenceHeader(name) {
			finder.firstRows[index] = make(map[string]int)
		}
	}
	if layout.reference >= 0 { // A header can name any number of other such columns, so only this one is reserved.
		finder.firstRows[layout.reference] = make(map[string]int, rowCount)
	}
	return finder
}

// collectMarks takes the row of a payment.
func (r *listReader) collectMarks(row sheet.Row) {
	marks := &r.marks
	marks.rows = append(marks.rows, row.Number)
	if colours := encodeColours(row); colours != "" {
		marks.colours.addValue(marks.rows, colours)
	}
	for index, cell := range row.Cells {
		if index == r.layout.account || index == r.layout.amount || isBlank(cell) {
			continue
		}
		text := formatCell(cell)
		if text = text[:min(len(text), maxCellSize)]; slices.Contains(r.units.columns, index) && r.options.Currency.HasUnit(text) {
			text = r.options.Currency.Code
		}
		if marks.columns[index] == nil {
			marks.columns[index] = new(rowGroups)
		}
		marks.columns[index].addValue(marks.rows, text)
		if firstRows := marks.firstRows[index]; firstRows != nil {
			marks.addReference(firstRows, row.Number, text)
		}
	}
}

func (f *markFinder) addReference(firstRows map[string]int, row int, text string) {
	reference := NormalizeReference(text)
	firstRow, isRepeated := firstRows[reference]
	if !isRepeated {
		firstRows[strings.Clone(reference)] = row
		return
	}
	if firstRow > 0 { // A negative row is counted already.
		f.repeated.addRows(firstRow)
		firstRows[reference] = -firstRow
	}
	if f.repeated.addRows(row); len(f.repetitions) < maxNamedRowCount {
		f.repetitions = append(f.repetitions, fmt.Sprintf("%q is in rows %d and %d", text, max(firstRow, -firstRow), row))
	}
}

// encodeColours returns a text that is equal for rows that look alike, and empty for one without colours of its own.
func encodeColours(row sheet.Row) string {
	var marks []string
	addMark := func(column int, colours sheet.Colours) {
		if colours.Fill == row.GetColumnFill(column) {
			colours.Fill = 0
		}
		if colours != (sheet.Colours{}) {
			encoded := binary.AppendVarint(nil, int64(column))
			marks = append(marks, string(binary.BigEndian.AppendUint64(encoded, uint64(colours.Fill)<<32|uint64(colours.Font))))
		}
	}
	for _, empty := range row.EmptyFills {
		addMark(empty.Column, sheet.Colours{Fill: empty.Fill})
	}
	for index, cell := range row.Cells {
		addMark(index, cell.Colours)
	}
	slices.Sort(marks)
	return strings.Join(marks, "")
}

func (r *listReader) listAmbiguities() {
	marks := &r.marks
	for _, index := range slices.Sorted(maps.Keys(marks.columns)) {
		column := Column{Letter: sheet.FormatColumn(index)}
		if index < len(r.layout.names) {
			column.Name = r.layout.names[index]
		}
		key, groups := "column-"+column.Letter, marks.columns[index].listGroups(marks.rows)
		usual := groups[0]
		// Most rows of a column of names differ too, and single out none.
		if hasMajority := 2*usual.rowCount >= len(marks.rows) && (usual.value == "" || usual.rowCount > 1 && usual.value != otherValues); hasMajority && len(groups) > 1 {
			r.addAmbiguity(key, mergeGroups(groups[1:]), cancelRemedy, "%s singles out %s: %s, where most rows have %s",
				column, mergeGroups(groups[1:]), quoteValues(groups[1:]), quoteValues(groups[:1]))
		} else if foreign := r.selectForeignUnits(index, groups); len(foreign) > 0 {
			r.addAmbiguity(key, mergeGroups(foreign), "convert the amounts if they are in that currency", "%s holds another currency, %s, from row %d",
				column, quoteValues(foreign), mergeGroups(foreign).firstRows[0])
		} else if len(groups) == 1 && index != r.layout.reference && index < maxListedColumns {
			r.Uninterpreted = append(r.Uninterpreted, fmt.Sprintf("%s, in every row: %s", column, quoteValues(groups)))
		}
	}
	if groups := marks.colours.listGroups(marks.rows); len(groups) > 1 {
		r.addAmbiguity(KeyColours, mergeGroups(groups[1:]), cancelRemedy, "a fill or a font colour singles out %s", mergeGroups(groups[1:]))
	}
	if marks.repeated.rowCount > 0 {
		r.addAmbiguity(KeyRepeatedReferences, mergeGroups([]rowGroup{marks.repeated}), cancelRemedy,
			"a reference is repeated, so a household may be paid twice: %s", strings.Join(marks.repetitions, "; "))
	}
}

// checkRepeatedAccounts follows the parsing of the rows.
func (r *listReader) checkRepeatedAccounts() {
	if !r.options.AllowsRepeatedAccounts {
		return
	}
	rowCounts := make(map[uint32]int, len(r.Rows))
	for _, row := range r.Rows {
		rowCounts[row.Recipient]++
	}
	var repeated rowGroup
	for _, row := range r.Rows {
		if rowCounts[row.Recipient] > 1 {
			repeated.addRows(row.Number)
		}
	}
	if repeated.rowCount > 0 {
		r.addAmbiguity(KeyRepeatedAccounts, repeated, cancelRemedy, "an account is repeated, so it would be paid more than once: %s", repeated)
	}
}

// selectForeignUnits returns the groups of another currency, if the column at index holds only currencies and
// checkUnits has not read it.
func (r *listReader) selectForeignUnits(index int, groups []rowGroup) (foreign []rowGroup) {
	if r.options.Currency.Code == "" || len(r.units.headerUnits) > 0 || slices.Contains(r.units.columns, index) {
		return nil
	}
	for _, group := range groups {
		switch {
		case r.options.Currency.HasUnit(group.value) || group.value == "":
		case !amount.IsUnit(group.value):
			return nil
		default:
			foreign = append(foreign, group)
		}
	}
	return foreign
}

func (r *listReader) addAmbiguity(key string, rows rowGroup, remedy, format string, arguments ...any) {
	ambiguity := Ambiguity{Key: key, Message: fmt.Sprintf(format, arguments...), Rows: rows.firstRows, RowCount: rows.rowCount}
	if ambiguity.IsIgnored = slices.ContainsFunc(r.options.Ignored, func(ignored string) bool { return strings.EqualFold(ignored, key) }); ambiguity.IsIgnored {
		ambiguity.Message = "Ignored: " + ambiguity.Message
		r.addNotice("%s is ignored, and the rows that it singles out are paid", key)
	} else {
		ambiguity.Message += fmt.Sprintf("; %s, or to pay every row as written, %s %s", remedy, r.options.selectRemedy("pass --ignore", "choose to ignore"), key)
	}
	r.Ambiguities = append(r.Ambiguities, ambiguity)
}

// quoteValues lists the values of the first groups.
func quoteValues(groups []rowGroup) string {
	const maxValueCount, maxValueLength = 5, 80
	var values []string
	for _, group := range groups[:min(len(groups), maxValueCount)] {
		values = append(values, cmp.Or(map[string]string{"": "no value", otherValues: "other values"}[group.value], fmt.Sprintf("%.*q", maxValueLength, group.value)))
	}
	if len(groups) > maxValueCount {
		values = append(values, "…")
	}
	return strings.Join(values, ", ")
}

func (g rowGroup) String() string {
	var numbers []string
	for _, row := range g.firstRows {
		numbers = append(numbers, strconv.Itoa(row))
	}
	switch text := strings.Join(numbers, ", "); {
	case g.rowCount == 1:
		return "row " + text
	case g.rowCount > len(numbers):
		return fmt.Sprintf("rows %s and %d more", text, g.rowCount-len(numbers))
	default:
		return "rows " + text
	}
}
