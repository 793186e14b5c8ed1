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

// ListApproverKeys returns the approvers of genesis.
func ListApproverKeys() []chain.Key {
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
	n.executeOffice(ledger.UnsignedTransaction{Kind: ledger.KindReplaceKey, Account: account, Keys: [][32]byte{getKey(), key}})
	n.WaitUntil("the key is replaced", 5*time.Minute, func() bool { return getKey() == key })
}

// ApprovePayout funds a payout that account pays, and returns once that has executed.
func (n *Network) ApprovePayout(id ledger.PayoutID, account uint32, rows []ledger.Output, repeats ...ledger.PayoutID) {
	revision := &ledger.Revision{Digest: chain.ComputeHash("test payout", id[:]), TransactionCount: 1, Repeats: repeats}
	n.executeOffice(ledger.UnsignedTransaction{Kind: ledger.KindFundPayout, Payout: id, Payers: []uint32{account}, Outputs: rows, Revision: revision})
	time.Sleep(SlotLength)
}

// SignOffice returns contents with the signatures of both approvers, who know the block at knownHeight.
func SignOffice(chainID chain.Hash, contents ledger.UnsignedTransaction, knownHeight uint64) (ledger.Transaction, error) {
	contents.ExpirySlot, contents.KnownHeight = math.MaxUint32, knownHeight
	return contents.Sign(chainID, approvers...)
}

func (n *Network) executeOffice(contents ledger.UnsignedTransaction) {
	n.WaitUntil("the first block", time.Minute, func() bool { return n.State.GetSummary().Height > 0 })
	transaction, err := SignOffice(n.Chain.Genesis.ID(), contents, n.State.GetSummary().Height)
	n.Require(err)
	n.Update(func() {
		batch, err := n.State.Check(transaction)
		n.Require(err)
		n.Pool.Add(batch)
	})
}
