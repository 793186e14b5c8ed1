package state

import (
	"github.com/bilvana/mixledger/internal/base/parallel"
	"github.com/bilvana/mixledger/internal/base/prefetch"
	"github.com/bilvana/mixledger/internal/crypto/curve"
	"github.com/bilvana/mixledger/internal/ledger"
)

// maxExpandedKeys bounds the memory of the expanded keys to 8 MB. A later account's key is expanded for each signature,
// which adds a seventh to its check and saves 64 B an account (journal/state-at-scale.md).
const maxExpandedKeys = 1 << 17

func expandInParallel(keys [][32]byte) []curve.VerifyKey {
	expanded := make([]curve.VerifyKey, len(keys))
	parallel.RunRanges(len(keys), 1024, func(start, end int) { curve.ExpandKeys(expanded[start:end], keys[start:end]) })
	return expanded
}

// expandKeys derives expandedKeys from the accounts.
func (s *State) expandKeys() {
	keys := make([][32]byte, min(len(s.accounts), maxExpandedKeys))
	for number := range keys {
		keys[number] = s.accounts[number].Key
	}
	s.expandedKeys = expandInParallel(keys)
}

// expandNewKeys returns those of a block's new keys that belong in expandedKeys.
func expandNewKeys(changes *changeSet) []curve.VerifyKey {
	var keys [][32]byte
	for index, number := range changes.newKeyOwners {
		if number < maxExpandedKeys {
			keys = append(keys, changes.newKeys[index])
		}
	}
	return expandInParallel(keys)
}

// commitKeys takes the result of expandNewKeys, and requires the mutex.
func (s *State) commitKeys(changes *changeSet, expanded []curve.VerifyKey) {
	s.expandedKeys = append(s.expandedKeys, make([]curve.VerifyKey, min(len(s.accounts), maxExpandedKeys)-len(s.expandedKeys))...)
	for _, number := range changes.newKeyOwners {
		if number < maxExpandedKeys {
			s.expandedKeys[number], expanded = expanded[0], expanded[1:]
		}
	}
}

// keyLoader copies the keys of transactions' accounts out of a State. The zero value is ready to use.
type keyLoader struct {
	// keys is parallel to the candidates, and arbitrary for an office transaction.
	keys []curve.VerifyKey
	// These are parallel, and hold the keys that the state has not expanded.
	indexes  []int
	encoded  [][32]byte
	expanded []curve.VerifyKey
}

// loadKeys takes admissible candidates. A key may be newer than their batch, which keyVersion then shows to be outdated.
func (l *keyLoader) loadKeys(s *State, candidates []candidate) {
	l.keys, l.indexes, l.encoded = resetBuffer(l.keys, len(candidates))[:len(candidates)], l.indexes[:0], l.encoded[:0]
	s.mutex.RLock()
	for index := range candidates {
		if upcoming := candidates[min(index+2*prefetch.Distance, len(candidates)-1)].account; upcoming < uint32(len(s.expandedKeys)) {
			prefetch.RequestValue(&s.expandedKeys[upcoming])
		} else if upcoming < uint32(len(s.accounts)) {
			prefetch.RequestValue(&s.accounts[upcoming].Key)
		}
		switch item := &candidates[index]; {
		case item.kind.GetClass() != ledger.ClassAccount:
		case item.account < maxExpandedKeys:
			l.keys[index] = s.expandedKeys[item.account]
		default:
			l.indexes, l.encoded = append(l.indexes, index), append(l.encoded, s.accounts[item.account].Key)
		}
	}
	s.mutex.RUnlock()
	l.expanded = resetBuffer(l.expanded, len(l.encoded))[:len(l.encoded)]
	curve.ExpandKeys(l.expanded, l.encoded)
	for offset, index := range l.indexes {
		l.keys[index] = l.expanded[offset]
	}
}
