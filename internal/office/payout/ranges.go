package payout

import (
	"cmp"
	"slices"

	"github.com/bilvana/mixledger/internal/office/sheet"
)

// checkComments refuses each payment that has a comment, which an approver sees only by pointing at its cell.
func (r *listReader) checkComments() error {
	if r.layout.table.ListCommentedRows == nil {
		return nil
	}
	rows, err := r.layout.table.ListCommentedRows()
	slices.Sort(rows)
	for _, row := range slices.Compact(rows) {
		if isAccountShaped(r.findFirstRecord(row, row).account) {
			r.addProblem(row, "a cell has a comment, which may cancel or change the payment; delete the row, or the comment to pay it")
		}
	}
	return err
}

// noteUnreadMarks makes a wallet's user state the total of a worksheet that may mark rows in a way that is not read.
func (r *listReader) noteUnreadMarks() error {
	table := r.layout.table
	if table.HasConditionalFormat() {
		r.addOutsideText("a conditional format, whose colours are not read")
	}
	if table.HasTextBox == nil {
		return nil
	}
	hasTextBox, err := table.HasTextBox()
	if hasTextBox {
		r.addOutsideText("a text box, whose text is not read")
	}
	return err
}

// checkMergedRanges refuses each range that hides an account or an amount.
func (r *listReader) checkMergedRanges() {
	for _, merged := range r.layout.table.ListMergedRanges() {
		const message = "account or amount is hidden by a merged cell; delete the row, or unmerge the cells to pay it"
		if record := r.findMergedRecord(merged, r.layout.account); !isBlank(record.account) {
			r.addProblem(record.number, message)
		} else if record := r.findMergedRecord(merged, r.layout.amount); !isBlank(record.amount) {
			r.addProblem(record.number, message)
		}
	}
}

// checkConditionalFormats refuses a list in which a conditional format can strike a payment through.
func (r *listReader) checkConditionalFormats() {
	for _, struck := range r.layout.table.ListConditionallyStruckRanges() {
		if first := r.findFirstRecord(struck.FirstRow, struck.LastRow); isAccountShaped(first.account) {
			r.addProblem(first.number, "a conditional format can strike through rows %d to %d, so some may be cancelled; delete those, and remove the format", struck.FirstRow, struck.LastRow)
			return
		}
	}
}

// findMergedRecord returns the first record whose cell in column is hidden by merged, or the zero record. Later ones
// need no check: if that cell is blank, the record is refused or belongs to the footer.
func (r *listReader) findMergedRecord(merged sheet.Range, column int) record {
	firstRow := merged.FirstRow
	if column == merged.FirstColumn {
		firstRow++
	}
	if column < merged.FirstColumn || column > merged.LastColumn {
		return record{}
	}
	return r.findFirstRecord(firstRow, merged.LastRow)
}

// findFirstRecord returns the first record from firstRow to lastRow, or the zero record.
func (r *listReader) findFirstRecord(firstRow, lastRow int) record {
	index, _ := slices.BinarySearchFunc(r.records, firstRow, func(current record, number int) int {
		return cmp.Compare(current.number, number)
	})
	if index == len(r.records) || r.records[index].number > lastRow {
		return record{}
	}
	return r.records[index]
}
