package state

import (
	"math/bits"

	"github.com/bilvana/mixledger/internal/base/prefetch"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// accountSet is a bitmap of account numbers, after summarySize words with a bit for each of its words that is not zero.
type accountSet []uint64

const summarySize = ledger.MaxAccounts / 64 / 64

func (s accountSet) addNumber(number uint32) {
	s[summarySize+number/64] |= 1 << (number % 64)
	s[number/64/64] |= 1 << (number / 64 % 64)
}

// appendNumbers appends the members in ascending order.
func (s accountSet) appendNumbers(numbers []uint32) []uint32 {
	for summaryIndex, summary := range s[:(max(len(s)-summarySize, 0)+63)/64] {
		for ; summary != 0; summary &= summary - 1 {
			index := 64*summaryIndex + bits.TrailingZeros64(summary)
			for word := s[summarySize+index]; word != 0; word &= word - 1 {
				numbers = append(numbers, uint32(64*index+bits.TrailingZeros64(word)))
			}
		}
	}
	return numbers
}

// overlayAccount is a block's copy of an account. It fills three cache lines.
type overlayAccount struct {
	ledger.Account
	// unhashedCounts counts the entries of the sent and the received chain that are in chainExtender.
	unhashedCounts [2]uint32
}

// overlayLeaf is all that the end of a block reads of an overlayAccount.
type overlayLeaf struct {
	digest chain.Hash
	// The sent link and then the received link are at linkOffset of treeChange.encodedLinks.
	linkOffset uint32
	linkSizes  [2]uint8
	isChanged  bool // digest differs from the parent state's
}

// overlay holds copies of the accounts that a block uses.
type overlay struct {
	// numbers, accounts and leaves are indexed by overlay index.
	numbers  []uint32
	accounts pagedList[overlayAccount]
	leaves   pagedList[overlayLeaf]
	// indexes holds, by account number, 1 + the overlay index, or 0. It may be shorter than the account count.
	indexes []uint32
	// dirty holds the accounts whose overlayLeaf is out of date.
	dirty accountSet
}

func (o *overlay) getAccountAt(index uint32) *overlayAccount {
	return o.accounts.getElement(int(index))
}

// getLeaf requires the account to be in the overlay.
func (o *overlay) getLeaf(number uint32) *overlayLeaf {
	return o.leaves.getElement(int(o.indexes[number] - 1))
}

// findAccount returns the overlay's copy of an account, or else the one in parent.
func (o *overlay) findAccount(number uint32, parent []ledger.Account) *ledger.Account {
	if int(number) < len(o.indexes) && o.indexes[number] != 0 {
		return &o.getAccountAt(o.indexes[number] - 1).Account
	}
	return &parent[number]
}

// removeAccounts empties the overlay and keeps its memory.
func (o *overlay) removeAccounts() {
	for _, number := range o.numbers {
		o.indexes[number] = 0
	}
	o.numbers, o.accounts.length, o.leaves.length = o.numbers[:0], 0, 0
}

// growIndexes extends indexes and dirty to accountCount accounts.
func (o *overlay) growIndexes(accountCount uint32) {
	o.indexes = growTable(o.indexes, int(accountCount))
	o.dirty = append(o.dirty, make(accountSet, summarySize+int(accountCount+63)/64-len(o.dirty))...)
}

// preloadAccounts brings the accounts of single payments into the overlay and the CPU's cache, in ascending
// order and with overlapping cache misses. It does not affect the result.
func (e *executor) preloadAccounts(payments []*candidate) {
	e.growIndexes(e.summary.AccountCount)
	for _, item := range payments {
		if e.dirty.addNumber(item.account); item.amount != 0 && item.recipient < e.summary.AccountCount {
			e.dirty.addNumber(item.recipient)
		}
	}
	numbers := e.dirty.appendNumbers(e.tree.loaded[:0])
	for offset, number := range numbers {
		if offset+2*prefetch.Distance < len(numbers) {
			prefetch.RequestValue(&e.indexes[numbers[offset+2*prefetch.Distance]])
			prefetch.RequestValue(e.peekAccount(numbers[offset+prefetch.Distance]))
		}
		e.loadAccount(number)
	}
	e.tree.loaded = numbers
}

// peekAccount returns an existing account for reading. A later editAccount may return another copy.
func (e *executor) peekAccount(number uint32) *ledger.Account {
	return e.findAccount(number, e.state.accounts)
}

// editAccount returns the overlay's copy of an account, which is zero for a new account.
func (e *executor) editAccount(number uint32) *ledger.Account {
	return &e.getAccountAt(e.loadAccount(number)).Account
}

// loadAccount adds an account to the overlay if necessary, marks it dirty and returns its overlay index.
func (e *executor) loadAccount(number uint32) uint32 {
	if int(number) >= len(e.indexes) {
		e.growIndexes(e.summary.AccountCount)
	}
	if e.dirty.addNumber(number); e.indexes[number] == 0 {
		e.accounts.addElement().Account = *e.getParentAccount(number)
		e.leaves.addElement()
		e.numbers = append(growBuffer(e.numbers, 1), number)
		e.indexes[number] = uint32(len(e.numbers))
	}
	return e.indexes[number] - 1
}

var emptyAccount ledger.Account

func (e *executor) getParentAccount(number uint32) *ledger.Account {
	if number >= e.parent.AccountCount {
		return &emptyAccount
	}
	return &e.state.accounts[number]
}
