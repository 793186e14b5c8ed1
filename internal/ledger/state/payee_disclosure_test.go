package state

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/merkle"
)

func (f *fixture) getViewKey(number uint32) ledger.ViewKey {
	account, _ := f.state.GetAccount(number)
	return account.ViewKey
}

// The payer knows its own entry of the payee's received chain, and the tree's salt. The payee's item is its item's sibling.
func TestPayerCannotGuessThePayeesItem(t *testing.T) {
	f := newLargeFixture(t, 2000)
	f.commitBlock(f.signNextSingle(1, ledger.Output{Recipient: 2, Amount: 4321}))
	contents := f.newSingle(0, payOne(1))
	payment := f.signUnsigned(contents)
	f.commitBlock(payment)
	path := f.fetchItem(payment).Proof.Item.Path

	salt, position := merkle.JoinSalt(f.getRoot(2), path.SaltTail), path.Position^1
	hashNode := func(position uint32, input []byte) []byte {
		digest := sha256.Sum256(slices.Concat(salt[:], binary.BigEndian.AppendUint32(nil, 1<<23+position)[1:], input))
		return digest[:merkle.NodeSize]
	}
	var received ledger.Checkpoint
	received.AppendReceived(new(ledger.BuildReceivedEntry(f.genesis.Format, 2, &contents, 0)))
	secondNode := hashNode(2*position+1, received.Accumulator[:])
	payee, _ := f.state.GetAccount(1)
	isConfirmed := func(viewKey ledger.ViewKey) bool {
		digest := sha256.Sum256(ledger.AppendReceivedItem(nil, 1, viewKey.DeriveItemBlinding(1), 1, ledger.PayeeState{SentCount: 1, Balance: payee.Balance}))
		return bytes.Equal(hashNode(position, slices.Concat(hashNode(2*position, digest[:]), secondNode)), path.Siblings[:merkle.NodeSize])
	}
	if !isConfirmed(payee.ViewKey) {
		t.Fatal("setup: the sibling is not the payee's item")
	}
	if isConfirmed(f.getViewKey(0)) || isConfirmed(ledger.ViewKey{}) {
		t.Error("the payer's confirmation confirms a right guess of the payee's balance without the payee's view key")
	}
}
