package state

import "math/bits"

// recordFilter is a Bloom filter of an account's records, which a rotation rebuilds. All bits of a key are in one cache
// line. With single payments it passes 1% of new keys after a rotation, 8% before the next, and 4% on average.
type recordFilter [4]filterLine

type filterLine [8]uint64

const filterBitCount = 4

// hashFilterKey spreads consecutive IDs too. Whoever chooses colliding ones slows only their own account's transactions.
func hashFilterKey(key uint64) uint64 {
	high, low := bits.Mul64(key^0xa0761d6478bd642f, 0x9e3779b97f4a7c15)
	high, low = bits.Mul64(high^low, 0xe7037ed1a0b428db)
	return high ^ low
}

func (f *recordFilter) getLine(hash uint64) *filterLine { return &f[hash>>48*uint64(len(f))>>16] }

func (f *recordFilter) addHash(hash uint64) {
	line := f.getLine(hash)
	for range filterBitCount {
		line[hash>>6%8] |= 1 << (hash % 64)
		hash >>= 9
	}
}

func (f *recordFilter) mayContain(hash uint64) bool {
	line, isSet := f.getLine(hash), uint64(1)
	for range filterBitCount {
		isSet &= line[hash>>6%8] >> (hash % 64)
		hash >>= 9
	}
	return isSet != 0
}

// addRecords takes entries if hasEntries is set, and otherwise the records of formats 3 and 4.
func (f *recordFilter) addRecords(records recordList, hasEntries bool) {
	if hasEntries {
		for entry := range records.listEntries() {
			f.addHash(hashFilterKey(getFilterKey(entry)))
		}
		return
	}
	for offset := 0; offset < len(records); offset += recordSize {
		f.addHash(hashFilterKey(records.getRecord(offset).getFilterKey()))
	}
}

// getFilter returns nil if account has never had a record.
func (t *orderTable) getFilter(account uint32) *recordFilter {
	if number := t.getLog(account).filterNumber; number > 0 {
		return t.filters.getElement(int(number - 1))
	}
	return nil
}

func (t *orderTable) editFilter(account uint32) *recordFilter {
	log := &t.editPage(account).logs[account%orderPageSize]
	if log.filterNumber == 0 {
		t.filters.addElement()
		log.filterNumber = uint32(t.filters.length)
	}
	return t.filters.getElement(int(log.filterNumber - 1))
}

// mayHaveRecord reports false only if no record of account has filterKey.
func (t *orderTable) mayHaveRecord(account uint32, filterKey uint64) bool {
	filter := t.getFilter(account)
	return filter != nil && filter.mayContain(hashFilterKey(filterKey))
}
