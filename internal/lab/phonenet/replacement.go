package phonenet

import (
	"bytes"
	"crypto/ed25519"
	"math"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

var approvers = []ed25519.PrivateKey{
	ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize)),
	ed25519.NewKeyFromSeed(bytes.Repeat([]byte{2}, ed25519.SeedSize)),
}

func listApproverKeys() []chain.Key {
	return []chain.Key{ledger.GetPublicKey(approvers[0]), ledger.GetPublicKey(approvers[1])}
}

// ReplaceKey gives account the key with seed, and returns once that has executed.
func (n *Network) ReplaceKey(account uint32, seed [32]byte) {
	getKey := func() (key [32]byte) {
		n.Update(func() {
			state, _ := n.State.GetAccount(account)
			key = state.Key
		})
		return key
	}
	key := ledger.GetPublicKey(ed25519.NewKeyFromSeed(seed[:]))
	n.WaitUntil("the first block", time.Minute, func() bool { return n.State.GetSummary().Height > 0 })
	contents := ledger.UnsignedTransaction{
		Kind: ledger.KindReplaceKey, Account: account, Keys: [][32]byte{getKey(), key}, ExpirySlot: math.MaxUint32, KnownHeight: 1,
	}
	transaction, err := contents.Sign(n.Chain.Genesis.ID(), approvers...)
	n.Require(err)
	n.Update(func() {
		batch, err := n.State.Check(transaction)
		n.Require(err)
		n.Pool.Add(batch)
	})
	n.WaitUntil("the key is replaced", 5*time.Minute, func() bool { return getKey() == key })
}
