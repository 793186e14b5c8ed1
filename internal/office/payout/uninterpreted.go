package payout

// No program can tell whether a title changes what the amounts mean. So text outside the table is shown, and the stated
// total decides (journal/stated-totals.md).

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/bilvana/mixledger/internal/office/sheet"
)

// UninterpretedHeading introduces List.Uninterpreted.
const UninterpretedHeading = "Every row is paid as written, whatever this text means"

// maxOutsideTextSize bounds the text outside the table, all of which is shown.
const maxOutsideTextSize = 32768

// FormatUninterpreted returns lines, a List.Uninterpreted, under their heading for a terminal.
func FormatUninterpreted(lines []string) string {
	if len(lines) == 0 {
		return ""
	}
	return UninterpretedHeading + ":\n  " + strings.Join(lines, "\n  ") + "\n"
}

func (r *listReader) addOutsideText(format string, arguments ...any) {
	r.Uninterpreted, r.needsTotal = append(r.Uninterpreted, fmt.Sprintf(format, arguments...)), true
}

// defaultWorksheetName matches a name that a spreadsheet gives, such as Sheet1 or Feuil2, and the empty one of a CSV file.
var defaultWorksheetName = regexp.MustCompile(`^(Sheet|\pL+\d+)?$`)

func (r *listReader) quoteWorksheetName() {
	if name := r.layout.table.Name; !defaultWorksheetName.MatchString(name) {
		r.addOutsideText("sheet name: %q", name)
	}
}

// formatCell returns the text that cell shows.
func formatCell(cell sheet.Cell) string {
	text, err := cell.FormatText()
	if err != nil {
		text = cell.Value
	}
	return strings.TrimSpace(text)
}

// quoteOutsideRow takes a row above or below the table.
func (r *listReader) quoteOutsideRow(row sheet.Row) {
	var texts []string
	for _, cell := range row.Cells {
		if !isBlank(cell) {
			texts = append(texts, formatCell(cell))
		}
	}
	if row.Err != nil {
		texts = []string{strings.TrimSpace(string(row.Source))}
	}
	text, wasWithinLimit := strings.Join(texts, ", "), r.outsideTextSize <= maxOutsideTextSize
	switch r.outsideTextSize += len(text); {
	case text == "" || !wasWithinLimit:
	case r.outsideTextSize > maxOutsideTextSize:
		r.addProblem(row.Number, "the text outside the table exceeds %d bytes; shorten or delete it", maxOutsideTextSize)
	default:
		r.addOutsideText("row %d: %q", row.Number, text)
	}
}

// quoteEmptyColumns takes each name above no values for a remark in the header row.
func (r *listReader) quoteEmptyColumns() {
	var names []string
	for index, name := range r.layout.names {
		if name != "" && index != r.layout.account && index != r.layout.amount && index != r.layout.reference && r.marks.columns[index] == nil {
			names = append(names, name)
		}
	}
	if len(names) > 0 && len(r.marks.rows) > 0 {
		r.addOutsideText("row %d, above empty columns: %s", r.layout.headerRow, quoteNames(names))
	}
}
