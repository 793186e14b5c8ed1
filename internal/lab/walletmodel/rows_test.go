package walletmodel

import (
	"slices"
	"testing"
)

// The row model follows one list ID that the ledger remembers. Two wallets, neither of which knows the other's outcomes, enter
// and retry any of the files below. Each row is a transaction, which pays or is refused at any time, or never. A refusal stands for
// a rejection and for a cancellation, since both give the same record.

const (
	recipientCount = 2
	maxTotal       = 4 // of one recipient in one file
	maxRowCount    = 3
)

const (
	ruleOffsets       rule = "a repeated recipient has an offset"
	ruleSortedOffsets rule = "offsets follow the amounts and not the file"
	ruleOverlap       rule = "L1 compares intervals"
	ruleEqualOffset   rule = "L1 paid before needs an equal offset"
	ruleTotalCap      rule = "a retry stays within its file's total"
)

type listRow struct{ recipient, amount, offset int8 }

func (r listRow) overlaps(other listRow) bool {
	return r.recipient == other.recipient && r.offset < other.offset+other.amount && other.offset < r.offset+r.amount
}

// listFiles are versions of one list. The first unchangedFileCount have the same rows.
var listFiles = [...][]listRow{
	{{0, 1, 0}, {0, 2, 0}, {1, 1, 0}},
	{{1, 1, 0}, {0, 2, 0}, {0, 1, 0}},
	{{0, 1, 0}, {0, 1, 0}},
	{{0, 2, 0}, {1, 2, 0}},
	{{0, 1, 0}},
	{{0, 2, 0}, {0, 2, 0}},
}

const unchangedFileCount = 2

func sumAmounts(rows []listRow, recipient int8) (total int8) {
	for _, row := range rows {
		if row.recipient == recipient {
			total += row.amount
		}
	}
	return total
}

// paidRows holds rows that do not overlap, by recipient and offset.
type paidRows [recipientCount][maxTotal]listRow

func (p *paidRows) findOverlap(row listRow) (listRow, bool) {
	index := slices.IndexFunc(p[row.recipient][:], func(paid listRow) bool { return paid.amount > 0 && paid.overlaps(row) })
	if index < 0 {
		return listRow{}, false
	}
	return p[row.recipient][index], true
}

type rowWallet struct {
	file, after, nextAfter int8
	isPending              [maxRowCount]bool
	known                  paidRows
	shownTotals            [recipientCount]int8 // what the ledger has called paid in this attempt
}

type rowState struct {
	sentCount, attemptCount int8
	paid                    paidRows
	unpaidEnds              [recipientCount][maxTotal]int8 // for each unit of an interval, 1 + the index of its last refusal
	wallets                 [2]rowWallet

	// The true history, which only the properties read.
	receivedTotals, greatestTotals [recipientCount]int8
	refusalEnds                    [len(listFiles)][maxRowCount]int8
	isEdited                       bool
}

type rowModel struct {
	walletCount  int
	attemptCount int8 // bound, for all wallets together
	removed      rule
}

func (m rowModel) getInitialState() rowState { return rowState{} }

// getRow returns row index of a file, with its offset.
func (m rowModel) getRow(file int8, index int) listRow {
	row := listFiles[file][index]
	for otherIndex, other := range listFiles[file] {
		isEarlier := otherIndex < index
		if other.amount != row.amount && m.removed != ruleSortedOffsets {
			isEarlier = other.amount < row.amount
		}
		if isEarlier && other.recipient == row.recipient && m.removed != ruleOffsets {
			row.offset += other.amount
		}
	}
	return row
}

func (m rowModel) visitSuccessors(state rowState, visit visitor[rowState]) {
	for actor, wallet := range state.wallets[:m.walletCount] {
		if state.attemptCount < m.attemptCount && wallet.isPending == [maxRowCount]bool{} {
			for file := range int8(len(listFiles)) {
				visit(m.enterFile(state, actor, file), step{actor, "enters file", file}, noViolation)
			}
		}
		for index, isPending := range wallet.isPending {
			if isPending {
				next, broken := m.executeRow(state, actor, index, true)
				visit(next, step{actor, "executes row", int8(index)}, broken)
				next, broken = m.executeRow(state, actor, index, false)
				visit(next, step{actor, "executes, cancelled or without funds, row", int8(index)}, broken)
			}
		}
	}
}

// enterFile signs the rows of file that the wallet does not know to be paid, as far as the file's totals allow.
func (m rowModel) enterFile(state rowState, actor int, file int8) rowState {
	wallet := &state.wallets[actor]
	state.attemptCount++
	state.isEdited = state.isEdited || file >= unchangedFileCount
	wallet.file, wallet.after, wallet.shownTotals = file, wallet.nextAfter, [recipientCount]int8{}
	var unpaidTotals [recipientCount]int8
	for recipient := range int8(recipientCount) {
		total := sumAmounts(listFiles[file], recipient)
		state.greatestTotals[recipient] = max(state.greatestTotals[recipient], total)
		unpaidTotals[recipient] = total - sumAmounts(wallet.known[recipient][:], recipient)
	}
	for index := range listFiles[file] {
		row := m.getRow(file, index)
		if _, isKnown := wallet.known.findOverlap(row); !isKnown && (row.amount <= unpaidTotals[row.recipient] || m.removed == ruleTotalCap) {
			wallet.isPending[index] = true
			unpaidTotals[row.recipient] -= row.amount
		}
	}
	return state
}

// executeRow applies L1, L4 and L5 to row index of a wallet's attempt.
func (m rowModel) executeRow(state rowState, actor, index int, isPayable bool) (rowState, violation) {
	wallet := &state.wallets[actor]
	row := m.getRow(wallet.file, index)
	state.sentCount++
	wallet.isPending[index], wallet.nextAfter = false, state.sentCount
	unpaidEnds := state.unpaidEnds[row.recipient][row.offset : row.offset+row.amount]
	paid, isPaid := state.paid.findOverlap(row)
	broken := noViolation
	switch {
	case isPaid && (paid == row || paid.amount == row.amount && m.removed == ruleEqualOffset):
	case isPaid && m.removed != ruleOverlap:
		if !state.isEdited {
			broken = conflictWithoutEdit
		}
		return state, broken
	case !isPayable, slices.Max(unpaidEnds) > wallet.after && m.removed != ruleRefusalRecords:
		for unit := range unpaidEnds {
			unpaidEnds[unit] = state.sentCount
		}
		state.refusalEnds[wallet.file][index] = state.sentCount
		return state, noViolation
	default:
		state.paid[row.recipient][row.offset] = row
		state.receivedTotals[row.recipient] += row.amount
		broken = m.checkPayment(&state, wallet, index)
	}
	wallet.known[row.recipient][row.offset] = row
	wallet.shownTotals[row.recipient] += row.amount
	if wallet.shownTotals[row.recipient] > state.receivedTotals[row.recipient] {
		broken = shownPaidWrongly
	}
	return state, broken
}

func (m rowModel) checkPayment(state *rowState, wallet *rowWallet, index int) violation {
	recipient := listFiles[wallet.file][index].recipient
	switch received := state.receivedTotals[recipient]; {
	case received > state.greatestTotals[recipient]:
		return exceededEveryFile
	case m.walletCount == 1 && received > sumAmounts(listFiles[wallet.file], recipient):
		// A second wallet does not know what is paid, so only exceededEveryFile bounds it.
		return exceededCurrentFile
	case state.refusalEnds[wallet.file][index] > wallet.after:
		return paidAfterRefusal
	}
	return noViolation
}

func TestRowRulesHold(t *testing.T) {
	t.Run("one wallet", func(t *testing.T) { checkModel(t, rowModel{walletCount: 1, attemptCount: 3}, noViolation) })
	t.Run("two wallets", func(t *testing.T) { checkModel(t, rowModel{walletCount: 2, attemptCount: 2}, noViolation) })
}

func TestRowRulesHoldInLargerBounds(t *testing.T) {
	skipUnlessLarge(t)
	t.Run("one wallet", func(t *testing.T) { checkModel(t, rowModel{walletCount: 1, attemptCount: 5}, noViolation) })
	t.Run("two wallets", func(t *testing.T) { checkModel(t, rowModel{walletCount: 2, attemptCount: 3}, noViolation) })
}

func TestEachRowRuleIsNeeded(t *testing.T) {
	for _, test := range []struct {
		searched rowModel
		expected violation
	}{
		{rowModel{walletCount: 1, attemptCount: 1, removed: ruleOffsets}, conflictWithoutEdit},
		{rowModel{walletCount: 2, attemptCount: 2, removed: ruleSortedOffsets}, conflictWithoutEdit},
		{rowModel{walletCount: 2, attemptCount: 2, removed: ruleOverlap}, exceededEveryFile},
		{rowModel{walletCount: 2, attemptCount: 2, removed: ruleEqualOffset}, shownPaidWrongly},
		{rowModel{walletCount: 2, attemptCount: 2, removed: ruleRefusalRecords}, paidAfterRefusal},
		{rowModel{walletCount: 1, attemptCount: 2, removed: ruleTotalCap}, exceededCurrentFile},
	} {
		t.Run(string(test.searched.removed), func(t *testing.T) { checkModel(t, test.searched, test.expected) })
	}
}
