package walletmodel

import "testing"

// The retention model follows one list, whose rows the original wallet sends and retries one at a time between other payments and
// other lists. A restored wallet then takes over, and enters that list again under its name or another. Transactions execute at
// once here, because the sequence model covers their delays.

const (
	listRowCount = 3
	memorySize   = 3 // 192 to 384: entries whose records the ledger keeps
	readLimit    = 2 // 192: entries that a restored wallet reads for the latest list
)

const (
	ruleRetainedLists  rule = "the ledger retains two lists"
	ruleWholeList      rule = "L2 needs the record that began the list"
	ruleRetryAfter     rule = "W7 a retry does not begin a list"
	ruleLatePart       rule = "a late part of a first attempt does not begin a list"
	ruleLatestList     rule = "W6 latest list"
	ruleUnknownList    rule = "a wallet that finds no list asks"
	ruleRecordsAreKept rule = "records outlast a key replacement"
	ruleListsAreSent   rule = "only the ledger calls a list forgotten"
)

type rowStatus int8

const (
	rowUnsent rowStatus = iota
	rowRejected
	rowPaid
)

// A listRecord is one row's record, or the mark of the list's beginning.
type listRecord struct {
	exists bool
	index  int8
}

type retentionState struct {
	sentCount, rememberedFrom int8
	paidRecords               [listRowCount]listRecord
	beginning, latestRecord   listRecord
	laterListCount            int8 // other lists since the list's latest record, up to 2
	isKeyReplaced, isRestored bool

	// The true history, which the original wallet knows.
	statuses    [listRowCount]rowStatus
	paidIndexes [listRowCount]int8
	lastIndex   int8
	wasEvicted  bool // the list has at some time not been one of the latest two
}

type retentionModel struct {
	entryCount int8 // bound
	removed    rule
}

func (m retentionModel) getInitialState() retentionState { return retentionState{} }

func (s *retentionState) isStarted() bool { return s.statuses != [listRowCount]rowStatus{} }

func (m retentionModel) appendEntry(state *retentionState) {
	state.sentCount++
	state.rememberedFrom = max(state.rememberedFrom, state.sentCount-memorySize)
	if state.laterListCount >= 2 || m.removed == ruleRetainedLists {
		state.dropRecordsBelow(state.sentCount - memorySize)
	}
}

func (s *retentionState) dropRecordsBelow(index int8) {
	drop := func(record *listRecord) {
		if record.index < index {
			*record = listRecord{}
		}
	}
	drop(&s.beginning)
	drop(&s.latestRecord)
	for row := range s.paidRecords {
		drop(&s.paidRecords[row])
	}
}

func (m retentionModel) visitSuccessors(state retentionState, visit visitor[retentionState]) {
	if state.isRestored {
		m.visitReentries(state, visit)
		return
	}
	if next := state; state.isStarted() {
		next.isRestored = true
		visit(next, step{restoredWallet, "takes over at count", state.sentCount}, noViolation)
		next.isKeyReplaced = true
		if m.removed != ruleKeyReplacement {
			next.rememberedFrom = state.sentCount
		}
		if m.removed == ruleRecordsAreKept {
			next.dropRecordsBelow(state.sentCount)
		}
		visit(next, step{restoredWallet, "takes over with a new key at count", state.sentCount}, noViolation)
	}
	if state.sentCount == m.entryCount {
		return
	}
	next := state
	m.appendEntry(&next)
	visit(next, step{originalWallet, "pays a single payment in entry", state.sentCount}, noViolation)
	if next = state; state.isStarted() {
		next.laterListCount = min(state.laterListCount+1, 2)
		next.wasEvicted = state.wasEvicted || next.laterListCount == 2
		m.appendEntry(&next)
		visit(next, step{originalWallet, "pays another list in entry", state.sentCount}, noViolation)
	}
	for row, status := range state.statuses {
		if status != rowPaid {
			visit(m.executeRow(state, row, rowPaid), step{originalWallet, "pays row", int8(row)}, noViolation)
			visit(m.executeRow(state, row, rowRejected), step{originalWallet, "gets a rejection of row", int8(row)}, noViolation)
		}
	}
}

// executeRow records a row of the original wallet.
func (m retentionModel) executeRow(state retentionState, row int, status rowStatus) retentionState {
	record := listRecord{exists: true, index: state.sentCount}
	mayBegin := !state.isStarted() || m.removed == ruleLatePart && state.statuses[row] == rowUnsent ||
		m.removed == ruleRetryAfter && state.statuses[row] == rowRejected
	if mayBegin && !state.latestRecord.exists {
		state.beginning = record
	}
	if status == rowPaid {
		state.paidRecords[row], state.paidIndexes[row] = record, record.index
	}
	state.statuses[row], state.latestRecord, state.lastIndex, state.laterListCount = status, record, record.index, 0
	m.appendEntry(&state)
	return state
}

// visitReentries checks each way in which the restored wallet can enter the list without a false confirmation by its user.
func (m retentionModel) visitReentries(state retentionState, visit visitor[retentionState]) {
	isLatest, readStart := state.laterListCount == 0, state.sentCount-readLimit
	isFound := isLatest && state.lastIndex >= readStart && m.removed != ruleLatestList
	asksUser := state.lastIndex < readStart && m.removed != ruleUnknownList
	for row, status := range state.statuses {
		visitOutcome := func(action string, isExecuted, isForgotten bool) {
			broken := noViolation
			if isExecuted && status == rowPaid {
				broken = paidTwice
			} else if isForgotten && !state.wasEvicted {
				broken = retainedListRefused
			}
			visit(state, step{restoredWallet, action, int8(row)}, broken)
		}
		isExecuted, isForgotten := m.decideRow(&state, row)
		if !state.isKeyReplaced {
			visitOutcome("sends, under the same name, row", isExecuted, isForgotten)
		} else if !isFound {
			visitOutcome("sends, under the same name and a new ID, row", state.rememberedFrom == 0, false)
		}
		switch {
		case isFound && state.isKeyReplaced && m.removed == ruleRecordsAreKept:
			// Without records, a continued list can rely only on the outcomes that the wallet has read.
			visitOutcome("continues the list with row", state.paidIndexes[row] < readStart, false)
		case isFound:
			visitOutcome("continues the list with row", isExecuted, isForgotten)
		case isLatest && !asksUser:
			// The user has truthfully confirmed that the name is new, so L2 does not apply.
			visitOutcome("sends, under a new name, row", true, false)
		}
	}
}

// decideRow applies L1 and L2 to a row with the list's ID and Since = 0.
func (m retentionModel) decideRow(state *retentionState, row int) (isExecuted, isForgotten bool) {
	if m.removed == ruleListsAreSent && state.rememberedFrom > 0 {
		return false, true
	}
	if state.paidRecords[row].exists {
		return false, false
	}
	isWhole := state.beginning.exists || m.removed == ruleWholeList && state.latestRecord.exists
	isForgotten = state.rememberedFrom > 0 && !isWhole && m.removed != ruleSince
	return !isForgotten, isForgotten
}

func TestRetentionRulesHold(t *testing.T) {
	checkModel(t, retentionModel{entryCount: 8}, noViolation)
}

func TestRetentionRulesHoldInLargerBounds(t *testing.T) {
	skipUnlessLarge(t)
	checkModel(t, retentionModel{entryCount: 16}, noViolation)
}

func TestEachRetentionRuleIsNeeded(t *testing.T) {
	for removed, expected := range map[rule]violation{
		ruleSince:          paidTwice,
		ruleKeyReplacement: paidTwice,
		ruleWholeList:      paidTwice,
		ruleRetryAfter:     paidTwice,
		ruleLatePart:       paidTwice,
		ruleLatestList:     paidTwice,
		ruleUnknownList:    paidTwice,
		ruleRecordsAreKept: paidTwice,
		ruleRetainedLists:  retainedListRefused,
		ruleListsAreSent:   retainedListRefused,
	} {
		t.Run(string(removed), func(t *testing.T) { checkModel(t, retentionModel{entryCount: 8, removed: removed}, expected) })
	}
}
