package state

import (
	"iter"
	"math/bits"
)

// recordFilter is a Bloom filter of one generation, with 8 bits for each of ledger.RememberedCount orders. All bits of a key
// are in one cache line. A full one passes 2.3% of new keys.
type recordFilter [3]filterLine

type filterLine [8]uint64

const filterBitCount = 5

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

// listFilterKeys yields the key of each of records in a recordFilter.
func (t *orderTable) listFilterKeys(records recordList) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		if t.hasEntries {
			for entry := range records.listEntries() {
				if !yield(getFilterKey(entry)) {
					return
				}
			}
			return
		}
		for offset := 0; offset < len(records) && yield(records.getRecord(offset).getFilterKey()); {
			offset += recordSize
		}
	}
}

// getFilter returns the filter of a generation, or nil if that has no record.
func (t *orderTable) getFilter(account uint32, generationIndex int) *recordFilter {
	if generation := t.getGeneration(account, generationIndex); generation.size > 0 {
		return t.filters.getElement(int(generation.filterNumber - 1))
	}
	return nil
}

// mayHaveRecord reports false only if no record of the generation has filterKey.
func (t *orderTable) mayHaveRecord(account uint32, generationIndex int, filterKey uint64) bool {
	filter := t.getFilter(account, generationIndex)
	return filter != nil && filter.mayContain(hashFilterKey(filterKey))
}
