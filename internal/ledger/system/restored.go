package system

import (
	"math"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// A revocation voids what the key has signed. These rules keep that void if the key can get its role back.

// restoredKey is a key to which the stake has given a lost role again, in the block at height.
type restoredKey struct {
	key    chain.Key
	height uint64
}

func (k restoredKey) Append(buffer []byte) []byte {
	return appendUvarints(append(buffer, k.key[:]...), k.height)
}

func readRestoredKeys(reader *wire.Reader) []restoredKey {
	return wire.ReadList(reader, math.MaxInt, func(reader *wire.Reader) restoredKey {
		return restoredKey{chain.Key(chain.ReadHash(reader)), reader.Uvarint()}
	})
}

// recordRestoredKeys notes the keys to which roles, which the stake has set, returns a lost role of a signer.
func (e *Editor) recordRestoredKeys(roles ledger.RoleTable) {
	for _, entry := range roles {
		if e.protocol.Format >= chain.Format4 && e.next.HasLostRole(entry.Key, entry.Roles&(ledger.RoleApprover|ledger.RoleRegistrar)) {
			e.next.restoredKeys = append(slices.Clip(e.next.restoredKeys), restoredKey{entry.Key, e.height})
		}
	}
}

// IsRestoredAfter reports whether one of keys has regained a role in a block above knownHeight.
func (s *State) IsRestoredAfter(keys []chain.Key, knownHeight uint64) bool {
	return slices.ContainsFunc(s.restoredKeys, func(restored restoredKey) bool {
		return restored.height > knownHeight && slices.Contains(keys, restored.key)
	})
}

// MayUndoFormat2Revocation reports whether contents, a KindChangeRoles, may return a role that format 2 took without
// recording the key. The office signs every role change of format 4 with a KnownHeight. log is the office log.
func (s *State) MayUndoFormat2Revocation(contents *ledger.UnsignedTransaction, log []Record) bool {
	isGrant := func(change ledger.RoleChange) bool { return !change.Revoke }
	isFormat2Change := func(record Record) bool {
		return record.Kind == ledger.KindChangeRoles && record.Slot == 0 && len(record.Outcomes) == 0
	}
	return contents.KnownHeight == 0 && slices.ContainsFunc(contents.RoleChanges, isGrant) && (s.rolesEpoch > 0 || slices.ContainsFunc(log, isFormat2Change))
}
