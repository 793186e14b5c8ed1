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
	legendSubject = regexp.MustCompile(`(?:^|\PL)(?:` + cancellationWords + `)(?:\PL|$)`)
	legendColour  = regexp.MustCompile(`(?i)\b(?:colou?r|highlight|shad|red\b|yellow|gr[ae]y|green|blue|orange|pink|rouge|jaune|gris|roj[oa]|amarill)|أحمر`)
)

// rowColours holds the colours of a row's account and amount.
type rowColours [2]sheet.Colours

func (r record) getColours() rowColours { return rowColours{r.account.Colours, r.amount.Colours} }

func isRed(colours sheet.Colours) bool { return colours.Fill.IsRed() || colours.Font.IsRed() }

// colourMark holds the colours of a column's cell that neither the column nor the row's account has. Either all are red or none is.
type colourMark struct {
	column  int
	colours sheet.Colours
}

// markFinder collects what may cancel rows.
type markFinder struct {
	isFlagColumn []bool // by column: its header is a word such as "cancelled"
	rowsByMark   map[colourMark][]int
	colouredRows []int // with a coloured value outside the account and the amount
	rowCount     int
	// legendRow is a row around the list that says that a colour cancels, or 0.
	legendRow int
	// legendRowsByFont holds the rows that say so if a payment has their font colour.
	legendRowsByFont map[sheet.Colour]int
	// legendRowsBySample holds the rows that say so if the fill of one of their empty cells distinguishes a payment.
	legendRowsBySample map[sheet.Colour]int
	// lastSampleRow is the greatest row in legendRowsBySample, or 0.
	lastSampleRow int
}

func newMarkFinder(layout *layout) markFinder {
	finder := markFinder{
		rowsByMark: make(map[colourMark][]int), legendRowsByFont: make(map[sheet.Colour]int), legendRowsBySample: make(map[sheet.Colour]int),
	}
	for _, name := range layout.names {
		finder.isFlagColumn = append(finder.isFlagColumn, cancellationHeader.MatchString(foldRemark(normalizeName(name))))
	}
	return finder
}

// collectLegend takes a row above or below the list, and its text.
func (f *markFinder) collectLegend(row sheet.Row, text string) {
	text = text[:min(len(text), maxMentionTextSize)]
	if !legendSubject.MatchString(foldRemark(text)) {
		return
	}
	isSampleLabel := len(row.EmptyFills) > 0 && cancellationHeader.MatchString(strings.Trim(foldRemark(text), " =:,"))
	if isSampleLabel || legendColour.MatchString(text) || slices.ContainsFunc(row.Cells, func(cell sheet.Cell) bool { return cell.Colours.Fill != 0 }) {
		f.legendRow = row.Number
	}
	for _, empty := range row.EmptyFills {
		f.legendRowsBySample[empty.Fill], f.lastSampleRow = row.Number, max(f.lastSampleRow, row.Number)
	}
	for _, cell := range row.Cells {
		if cell.Colours.Font != 0 {
			f.legendRowsByFont[cell.Colours.Font] = row.Number
		}
	}
}

// collectColours takes the colours that row shows in column, which is not that of the account or the amount. A red is a
// mark unless the whole column or the row's account has it.
func (r *listReader) collectColours(row sheet.Row, column int, colours sheet.Colours) {
	if colours == (sheet.Colours{}) {
		return
	}
	account, mark := row.GetCell(r.layout.account).Colours, colourMark{column: column}
	if fill := colours.Fill; fill != account.Fill && fill != row.GetColumnFill(column) {
		mark.colours.Fill = fill
	}
	if font := colours.Font; font != account.Font {
		mark.colours.Font = font
	}
	r.marks.addMark(row.Number, mark)
}

// addMark records the red colours of mark apart from the others, which do not decide whether a red column is uniform.
func (f *markFinder) addMark(row int, mark colourMark) {
	red := colourMark{column: mark.column}
	if mark.colours.Fill.IsRed() {
		red.colours.Fill, mark.colours.Fill = mark.colours.Fill, 0
	}
	if mark.colours.Font.IsRed() {
		red.colours.Font, mark.colours.Font = mark.colours.Font, 0
	}
	for _, part := range []colourMark{red, mark} {
		if part.colours != (sheet.Colours{}) {
			f.rowsByMark[part] = append(f.rowsByMark[part], row)
		}
	}
}

// collectMarks takes a payment's row, and returns its remark that may cancel it, or "".
func (r *listReader) collectMarks(row sheet.Row) (remark string) {
	r.marks.rowCount++
	isColoured := false
	for _, empty := range row.EmptyFills {
		r.collectColours(row, empty.Column, sheet.Colours{Fill: empty.Fill})
	}
	for index, cell := range row.Cells {
		if index == r.layout.account || index == r.layout.amount {
			continue
		}
		if isBlank(cell) {
			r.collectColours(row, index, sheet.Colours{Fill: cell.Colours.Fill})
			continue
		}
		isColoured = isColoured || cell.Colours != sheet.Colours{}
		r.collectColours(row, index, cell.Colours)
		r.collectCellText(row.Number, index, cell)
		if index < len(r.marks.isFlagColumn) && r.marks.isFlagColumn[index] {
			if text, _ := cell.FormatText(); !negation.MatchString(strings.TrimSpace(foldRemark(text))) { // An unreadable value is no negation.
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
		r.marks.legendRow = cmp.Or(r.marks.legendRow, r.marks.legendRowsByFont[colours[0].Font], r.marks.legendRowsByFont[colours[1].Font],
			r.marks.legendRowsBySample[colours[0].Fill], r.marks.legendRowsBySample[colours[1].Fill])
	}
	// A mark that every row has distinguishes none.
	maps.DeleteFunc(r.marks.rowsByMark, func(_ colourMark, rows []int) bool { return len(rows) == r.marks.rowCount })
	// Any fill that distinguishes rows may be the sample's, in another shade.
	hasDistinctFill := len(usual) > 1
	for mark := range r.marks.rowsByMark {
		hasDistinctFill = hasDistinctFill || mark.colours.Fill != 0
	}
	if hasDistinctFill {
		r.marks.legendRow = max(r.marks.legendRow, r.marks.lastSampleRow)
	}
	isMarked := make(map[int]bool)
	if r.marks.legendRow != 0 {
		usual = []rowColours{{}}
		for _, row := range r.marks.colouredRows {
			isMarked[row] = true
		}
	}
	var unexplainedRows []int
	sideNotes := r.listSideNotes()
	for mark, rows := range r.marks.rowsByMark {
		for _, row := range rows {
			isSideNote := mark.colours.Font == 0 && mark.colours.Fill.IsPale() &&
				slices.ContainsFunc(sideNotes, func(note sheet.Range) bool { return note.Contains(row, mark.column) })
			if r.marks.legendRow != 0 || isRed(mark.colours) && !isSideNote {
				isMarked[row] = true
			} else {
				unexplainedRows = append(unexplainedRows, row)
			}
		}
	}
	r.describeColours(usual, unexplainedRows)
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

// listSideNotes returns the merged ranges of several rows that an empty column separates from the list. A pale fill
// of one belongs to no row.
func (r *listReader) listSideNotes() (notes []sheet.Range) {
	const maxSideNoteCount = 20
	for _, merged := range r.layout.table.ListMergedRanges() {
		if merged.FirstColumn > len(r.layout.names) && merged.LastRow > merged.FirstRow && len(notes) < maxSideNoteCount {
			notes = append(notes, merged)
		}
	}
	return notes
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
