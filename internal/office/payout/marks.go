package payout

// A clerk can cancel a row by a colour or a remark. The reader cannot know what a mark means, so it refuses each row
// that stands out (journal/bug-cancelled-rows.md).

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/internal/office/sheet"
)

var (
	legendSubject = regexp.MustCompile(`(?i)(?:^|\PL)(?:` + cancellationWords + `)(?:\PL|$)`)
	legendColour  = regexp.MustCompile(`(?i)\b(?:colou?r|highlight|shad|red\b|yellow|gr[ae]y|green|blue|orange|pink|rouge|jaune|gris|roj[oa]|amarill)|أحمر`)
)

// rowColours holds the colours of a row's account and amount.
type rowColours [2]sheet.Colours

func (r record) getColours() rowColours { return rowColours{r.account.Colours, r.amount.Colours} }

func isRed(colours sheet.Colours) bool { return colours.Fill.IsRed() || colours.Font.IsRed() }

// redMark is the red fill and font of a column's cell. The other colours are 0.
type redMark struct {
	column  int
	colours sheet.Colours
}

// markFinder collects what may cancel rows.
type markFinder struct {
	isFlagColumn []bool // by column: its header is a word such as "cancelled"
	redRows      map[redMark][]int
	colouredRows []int // with any colour in an unmapped column
	rowCount     int
	// legendRow is a row around the list that says that a colour cancels, or 0.
	legendRow int
	// legendRowsByFont holds the rows that say so if a payment has their font colour.
	legendRowsByFont map[sheet.Colour]int
}

func newMarkFinder(layout *layout) markFinder {
	finder := markFinder{redRows: make(map[redMark][]int), legendRowsByFont: make(map[sheet.Colour]int)}
	for _, name := range layout.names {
		finder.isFlagColumn = append(finder.isFlagColumn, cancellationHeader.MatchString(normalizeName(name)))
	}
	return finder
}

// collectLegend takes a row above or below the list, and its text.
func (f *markFinder) collectLegend(row sheet.Row, text string) {
	text = text[:min(len(text), maxMentionTextSize)]
	if !legendSubject.MatchString(text) {
		return
	}
	if legendColour.MatchString(text) || slices.ContainsFunc(row.Cells, func(cell sheet.Cell) bool { return cell.Colours.Fill != 0 }) {
		f.legendRow = row.Number
	}
	for _, cell := range row.Cells {
		if cell.Colours.Font != 0 {
			f.legendRowsByFont[cell.Colours.Font] = row.Number
		}
	}
}

// findRedMark returns the reds that the cell at index shows and that neither its column nor the row's account has.
func findRedMark(row sheet.Row, index int, account sheet.Colours) redMark {
	cell, mark := row.Cells[index], redMark{column: index}
	if fill := cell.Colours.Fill; fill.IsRed() && fill != account.Fill && fill != row.GetColumnFill(index) {
		mark.colours.Fill = fill
	}
	if font := cell.Colours.Font; font.IsRed() && font != account.Font && !isBlank(cell) {
		mark.colours.Font = font
	}
	return mark
}

// collectMarks takes a payment's row, and returns its remark that may cancel it, or "".
func (r *listReader) collectMarks(row sheet.Row) (remark string) {
	r.marks.rowCount++
	isColoured := false
	for index, cell := range row.Cells {
		if index == r.layout.account || index == r.layout.amount {
			continue
		}
		if mark := findRedMark(row, index, row.GetCell(r.layout.account).Colours); isRed(mark.colours) {
			r.marks.redRows[mark] = append(r.marks.redRows[mark], row.Number)
		}
		if isBlank(cell) {
			continue
		}
		isColoured = isColoured || cell.Colours != sheet.Colours{}
		if index < len(r.marks.isFlagColumn) && r.marks.isFlagColumn[index] {
			if text, _ := cell.FormatText(); !negation.MatchString(strings.TrimSpace(text)) { // An unreadable value is no negation.
				remark = r.layout.names[index] + ": " + text[:min(len(text), maxCellSize)]
			}
		} else if cell.Kind == sheet.Text && mayCancel(cell.Value) {
			remark = cell.Value[:min(len(cell.Value), maxCellSize)]
		}
	}
	if isColoured {
		r.marks.colouredRows = append(r.marks.colouredRows, row.Number)
	}
	return strings.Clone(remark)
}

// checkColours refuses each payment whose account or amount has an unusual colour, or that has a red cell.
func (r *listReader) checkColours(payments []record) {
	usual := listUsualColours(payments)
	for _, colours := range usual {
		r.marks.legendRow = cmp.Or(r.marks.legendRow, r.marks.legendRowsByFont[colours[0].Font], r.marks.legendRowsByFont[colours[1].Font])
	}
	isMarked := make(map[int]bool)
	if r.marks.legendRow != 0 {
		usual = []rowColours{{}}
		for _, row := range r.marks.colouredRows {
			isMarked[row] = true
		}
	}
	for _, rows := range r.marks.redRows {
		if len(rows) < r.marks.rowCount || r.marks.legendRow != 0 {
			for _, row := range rows {
				isMarked[row] = true
			}
		}
	}
	for _, payment := range payments {
		if !isAccountShaped(payment.account) || !isMarked[payment.number] && slices.Contains(usual, payment.getColours()) {
			continue
		}
		const remedy = "delete the cancelled rows, and clear the fill and font colours of the others"
		if r.marks.legendRow != 0 {
			r.addProblem(payment.number, "the row has a colour, and row %d says that a colour cancels; %s", r.marks.legendRow, remedy)
		} else {
			r.addProblem(payment.number, "the row's colour differs from the other rows', so it may be cancelled; %s", remedy)
		}
	}
}

// listUsualColours returns the most frequent colours of payments, and the second ones if the two form bands.
func listUsualColours(payments []record) []rowColours {
	// Bands are irregular where rows were deleted or added. Red ones must be regular, over minRedBandRowCount rows.
	const minBandShare, minChangeShare, minBandRowCount, minRedBandRowCount = 1.0 / 3, 2.0 / 3, 2, 6
	counts, changeCount := make(map[rowColours]int), 0
	for index, payment := range payments {
		if counts[payment.getColours()]++; index > 0 && payment.getColours() != payments[index-1].getColours() {
			changeCount++
		}
	}
	hasRed := func(colours rowColours) bool { return slices.ContainsFunc(colours[:], isRed) }
	ranking := slices.SortedFunc(maps.Keys(counts), func(a, b rowColours) int {
		return cmp.Or(counts[b]-counts[a], slices.CompareFunc(a[:], b[:], func(a, b sheet.Colours) int {
			return cmp.Or(cmp.Compare(a.Fill, b.Fill), cmp.Compare(a.Font, b.Font))
		}))
	})
	if len(ranking) < 2 {
		return ranking
	}
	first, second, rowCount := ranking[0], ranking[1], float64(len(payments))
	isBanded := counts[second] >= minBandRowCount && float64(counts[second]) >= minBandShare*rowCount &&
		float64(changeCount) >= minChangeShare*(rowCount-1) && first[0].Font == second[0].Font && first[1].Font == second[1].Font
	isRegular := changeCount == len(payments)-1 && len(payments) >= minRedBandRowCount
	switch {
	case isBanded && (isRegular || hasRed(first) == hasRed(second)):
		return ranking[:2]
	case hasRed(first) && !hasRed(second):
		return ranking[1:2]
	}
	return ranking[:1]
}
