package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/bilvana/mixledger/internal/base/prefetch"
	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// This file decides what an account's log keeps: two generations of ledger.RememberedCount sent entries, and its
// latest lists.

const (
	keptListCount = 2
	// maxKeptListSize bounds the bytes of a list that outlasts its generation. A row takes about 7.
	maxKeptListSize = 256 << 10
	// maxGenerationSize exceeds the entries of ledger.RememberedCount transactions and of the kept lists.
	maxGenerationSize = 2 << 20
)

// editOrders returns the edit of the current transaction's account. Accounts execute in ascending order.
func (e *executor) editOrders() *orderEdit {
	edits, account, end := &e.orders.edits, e.contents.Account, len(e.orders.added)
	if edits.length == 0 || edits.getElement(edits.length-1).account != account {
		page, edit := e.parentOrders.getPage(account), edits.addElement()
		*edit = orderEdit{account: account, firstAdded: end, firstNewer: end, digest: *page.digests.getDigest(account)}
		edit.horizon, e.orders.unhashedCount = page.logs[account%orderPageSize].horizon, 0
	}
	return edits.getElement(edits.length - 1)
}

func (e *executor) addEntry(edit *orderEdit, id ledger.OrderID, body []byte) {
	start := len(e.orders.added)
	e.orders.added = wire.AppendSized(append(e.orders.added, id[:]...), body)
	chains := &e.orders.chains
	chains.addExtension(&edit.digest, &e.orders.unhashedCount, append(chains.entries, e.orders.added[start:]...))
}

// The distances, in transactions, by which the stages of prefetchOrders precede the execution. The last takes about half a
// millisecond, and covers ten reads of the disk.
const (
	recordsDistance = 256
	filterDistance  = recordsDistance + prefetch.Distance
	logDistance     = filterDistance + prefetch.Distance
)

// prefetchOrders requests what the items after index read of their logs. index runs from -logDistance on.
func (e *executor) prefetchOrders(items []*candidate, index int) {
	table := e.parentOrders
	if ahead := index + logDistance; ahead < len(items) {
		table.prefetchLog(items[ahead].account)
	}
	if ahead := index + filterDistance; ahead >= 0 && ahead < len(items) {
		table.prefetchFilter(items[ahead].account, getFilterKey(items[ahead].orderID[:]))
	}
	if ahead := index + recordsDistance; ahead >= 0 && ahead < len(items) && items[ahead].amount != 0 {
		if item := items[ahead]; table.mayHaveRecord(item.account, getFilterKey(item.orderID[:])) {
			table.prefetchRecords(item.account)
		}
	}
}

// advanceHorizon precedes each transaction of account. Order IDs depend on the account's key, so the log of an
// earlier key or format does not answer for them.
func (e *executor) advanceHorizon(account *ledger.Account) {
	edit, sentCount := e.editOrders(), account.Sent.Count
	horizon := edit.horizon
	if keyPrefix := binary.BigEndian.Uint64(account.Key[:]); keyPrefix != horizon.keyPrefix {
		horizon = orderHorizon{keyPrefix, sentCount}
	}
	isNewGeneration := sentCount > 0 && sentCount%ledger.RememberedCount == 0
	if isNewGeneration {
		horizon.start = max(horizon.start, sentCount-ledger.RememberedCount)
		e.rotateGenerations(edit, selectKeptEntries(e.readGenerations(edit)))
	}
	if isNewGeneration || horizon != edit.horizon {
		edit.horizon, e.entryBody = horizon, horizon.appendTo(e.entryBody[:0])
		e.addEntry(edit, ledger.OrderID{}, e.entryBody)
	}
}

// readGenerations returns copies of the two generations after edit.
func (e *executor) readGenerations(edit *orderEdit) (older, newer recordList) {
	generations := [...]recordList{e.orders.added[edit.firstAdded:edit.firstNewer], e.orders.added[edit.firstNewer:]}
	for index := range generations {
		var inherited recordList
		if parentIndex := index + edit.rotationCount; parentIndex <= newerGeneration {
			inherited = e.parentOrders.readGeneration(edit.account, parentIndex)
		}
		generations[index] = slices.Concat(inherited, generations[index])
	}
	return generations[olderGeneration], generations[newerGeneration]
}

// rotateGenerations drops the older generation. The newer one, followed by kept, takes its index.
func (e *executor) rotateGenerations(edit *orderEdit, kept recordList) {
	e.orders.hashEntries()
	e.orders.added = append(slices.Delete(e.orders.added, edit.firstAdded, edit.firstNewer), kept...)
	older := e.orders.added[edit.firstAdded:]
	if edit.rotationCount == 0 {
		older = slices.Concat(e.parentOrders.readGeneration(edit.account, newerGeneration), older)
	}
	edit.rotationCount, edit.firstNewer, edit.digest = min(edit.rotationCount+1, 2), len(e.orders.added), hashGeneration(older)
	edit.olderFilterIndex, e.orders.olderFilters = uint32(len(e.orders.olderFilters)), append(e.orders.olderFilters, recordFilter{})
	e.orders.olderFilters[edit.olderFilterIndex].addRecords(older, e.summary.Format >= chain.Format5)
}

// selectKeptEntries returns the entries of older that belong to the lists with the latest entries. It keeps all of a
// list or none.
func selectKeptEntries(older, newer recordList) (kept recordList) {
	for _, list := range findLatestLists(older, newer) {
		start := len(kept)
		for entry := range older.listEntries() {
			if entry.getID() == list.id {
				kept = append(kept, entry...)
			}
		}
		if len(kept)-start > maxKeptListSize {
			kept = kept[:start]
		}
	}
	return kept
}

// listEnd is a list with the sent index of its latest entry.
type listEnd struct {
	id        ledger.OrderID
	sentIndex uint64
}

// findLatestLists returns up to keptListCount lists, the latest first.
func findLatestLists(generations ...recordList) (latest []listEnd) {
	for _, records := range generations {
		for entry := range records.listEntries() {
			flags, sentIndex, _ := entry.readHeader()
			if entry.isHorizon() || flags&entryIsList == 0 {
				continue
			}
			if index := slices.IndexFunc(latest, func(list listEnd) bool { return list.id == entry.getID() }); index >= 0 {
				latest[index].sentIndex = max(latest[index].sentIndex, sentIndex)
			} else {
				latest = append(latest, listEnd{entry.getID(), sentIndex})
			}
			slices.SortFunc(latest, func(a, b listEnd) int {
				return cmp.Or(cmp.Compare(b.sentIndex, a.sentIndex), bytes.Compare(a.id[:], b.id[:]))
			})
			latest = latest[:min(len(latest), keptListCount)]
		}
	}
	return latest
}
