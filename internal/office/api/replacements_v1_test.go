package api_test

import (
	"testing"
	"testing/synctest"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/storage/store"
)

// unreadableBackend reads no block while isUnreadable is set.
type unreadableBackend struct {
	api.Backend
	isUnreadable bool
}

func (b *unreadableBackend) ReadRecord(height uint64) (store.Record, error) {
	if b.isUnreadable {
		return store.Record{}, store.ErrNotFound
	}
	return b.Backend.ReadRecord(height)
}

func TestUnreadableFormat1BlockDoesNotHideAKeyReplacement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.StartInFormat(t, 2, chain.Format4)
		retiredKey := apitest.DerivePublicKey(0)
		executeApproved(network, ledger.UnsignedTransaction{
			Kind: ledger.KindReplaceKey, Keys: [][32]byte{retiredKey, apitest.DerivePublicKey("new phone")},
		})
		backend := &unreadableBackend{Backend: network, isUnreadable: true}
		findReplacements := api.NewFormat1Lookup(backend)
		if count, err := findReplacements(retiredKey); err == nil {
			t.Errorf("without the block, the lookup returns %d replacements and no error", count)
		}
		if _, err := findReplacements(apitest.DerivePublicKey(1)); err != nil {
			t.Errorf("without the block, the lookup of a key with an account gives error %v", err)
		}
		backend.isUnreadable = false
		if count, err := findReplacements(retiredKey); count != 1 || err != nil {
			t.Errorf("with the block, the lookup returns %d replacements and error %v", count, err)
		}
	})
}
