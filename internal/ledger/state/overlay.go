package state

import (
	"math/bits"

	"github.com/bilvana/mixledger/internal/base/prefetch"
	"github.com/bilvana/mixledger/internal/ledger"
)

// accountSet is a bitmap of account numbers.
type accountSet []uint64

func newAccountSet(accountCount uint32) accountSet { return make(accountSet, (accountCount+63)/64) }

func (s accountSet) addNumber(number uint32) { s[number/64] |= 1 << (number % 64) }

// appendNumbers appends the members in ascending order.
func (s accountSet) appendNumbers(numbers []uint32) []uint32 {
	for index, word := range s {
		for ; word != 0; word &= word - 1 {
			numbers = append(numbers, uint32(64*index+bits.TrailingZeros64(word)))
		}
	}
	return numbers
}

// preloadAccounts copies the accounts of single payments to the overlay in
// ascending order, which turns this and all later passes over them into
// sequential memory access, and reserves capacity for the recipients of lists and for the new chain entries.
// It does not affect the result.
func (e *executor) preloadAccounts(payments []*candidate) {
	set := newAccountSet(e.summary.AccountCount)
	senderCount, listRowCount := 0, 0
	for index, item := range payments {
		if index == 0 || payments[index-1].account != item.account {
			senderCount++
		}
		set.addNumber(item.account)
		if item.amount == 0 {
			listRowCount += int(item.rowCount)
		} else if item.recipient < e.summary.AccountCount {
			set.addNumber(item.recipient)
		}
	}
	numbers := set.appendNumbers(resetBuffer(e.tree.loaded, min(2*len(payments), int(e.summary.AccountCount))))
	loadCount := min(len(numbers)+listRowCount, int(e.summary.AccountCount))
	e.tree.loaded, e.numbers, e.accounts = numbers, growBuffer(e.numbers, loadCount), growBuffer(e.accounts, loadCount)
	e.sentLog.reserveEntries(senderCount, len(payments))
	e.chains.reserveEntries(len(payments), len(payments)+listRowCount, len(e.accounts)+loadCount)
	for index, number := range numbers {
		if index+prefetch.Distance < len(numbers) {
			prefetch.RequestValue(e.getParentAccount(numbers[index+prefetch.Distance]))
		}
		e.loadAccount(number)
	}
}

// peekAccount returns an existing account for reading. The pointer is valid
// until the next call of editAccount or loadAccount.
func (e *executor) peekAccount(number uint32) *ledger.Account {
	if indexes := e.state.overlayIndexes; int(number) < len(indexes) && indexes[number] != 0 {
		return &e.accounts[indexes[number]-1]
	}
	return &e.state.accounts[number]
}

// editAccount returns the overlay's copy of an account, which is zero for a new
// account. The pointer is valid until the next call of editAccount or loadAccount.
func (e *executor) editAccount(number uint32) *ledger.Account {
	index := e.loadAccount(number)
	return &e.accounts[index]
}

// loadAccount adds an account to the overlay if necessary and returns its index there.
func (e *executor) loadAccount(number uint32) uint32 {
	state := e.state
	if int(number) >= len(state.overlayIndexes) {
		missingCount := int(e.summary.AccountCount) - len(state.overlayIndexes)
		state.overlayIndexes = append(state.overlayIndexes, make([]uint32, missingCount)...)
	}
	if state.overlayIndexes[number] == 0 {
		e.numbers, e.accounts = append(e.numbers, number), append(e.accounts, *e.getParentAccount(number))
		state.overlayIndexes[number] = uint32(len(e.accounts))
	}
	return state.overlayIndexes[number] - 1
}

var emptyAccount ledger.Account

func (e *executor) getParentAccount(number uint32) *ledger.Account {
	if number >= e.parent.AccountCount {
		return &emptyAccount
	}
	return &e.state.accounts[number]
}

// finishExecution computes the roots and Results and clears overlayIndexes.
func (e *executor) finishExecution(body []byte) *Execution {
	e.finishAccounts()
	e.system = e.editor.Finish(e.summary.Supply)
	e.summary.SystemRoot = e.system.Root
	return &Execution{
		Height: e.summary.Height, Body: body, Results: e.results.EncodeResults(),
		AccountRoot: e.summary.AccountRoot, SystemRoot: e.summary.SystemRoot,
		TransactionCount: e.results.TransactionCount, changes: e.changeSet,
	}
}
