package ledger

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/ledger/merkle"
)

// listOpenedEdits reports whether isOpened accepts each truncation of data, and then each change of one bit.
func listOpenedEdits(data []byte, isOpened func([]byte) bool) (results []bool) {
	for size := range len(data) + 1 {
		results = append(results, isOpened(data[:size]))
	}
	for bit := range 8 * len(data) {
		edited := slices.Clone(data)
		edited[bit/8] ^= 1 << (bit % 8)
		results = append(results, isOpened(edited))
	}
	return results
}

func TestWhetherAnEditedAnswerOpensDoesNotDependOnTheAccount(t *testing.T) {
	key, viewKey := ed25519.NewKeyFromSeed(make([]byte, 32)), ViewKey{1}
	var expected []bool
	for _, secret := range []uint64{0, 127, 128, 123_457, 1 << 27, MaxAmount} {
		counter := min(secret, 1<<27)
		statement := &Statement{Height: 9, AccountCount: 1, Path: merkle.SaltedPath{Shape: merkle.Shape{AccountCount: 1}}}
		statement.Account = Account{
			Key: GetPublicKey(key), ViewKey: viewKey, Balance: secret, Frozen: secret%2 == 1,
			Sent: Checkpoint{Height: counter}, Received: Checkpoint{Count: counter, Height: counter},
		}
		confirmation := Confirmation{Proof: statement.GetProof()}
		confirmation.EncryptPrivate(&statement.Account)
		results := listOpenedEdits(confirmation.Private, func(private []byte) bool {
			return (&Confirmation{Proof: confirmation.Proof, Private: private}).OpenStatement(statement.Key, viewKey) != nil
		})
		if !results[privateSize] || slices.Contains(results[privateSize+1:], true) {
			t.Fatalf("balance %d: expected the private half to open, and not with any changed bit", secret)
		}
		if expected == nil {
			expected = results
		}
		if !slices.Equal(results, expected) {
			t.Errorf("balance %d: the truncations that open differ from those of balance 0", secret)
		}

		const size = 240
		for _, sealedKey := range []*SealedViewKey{nil, SealViewKeys([]*Account{&statement.Account})[0]} {
			sealed := (&Answer{Height: 9, ViewKey: viewKey, Statement: statement}).Seal(sealedKey, size)
			results := listOpenedEdits(sealed, func(data []byte) bool {
				_, err := OpenAnswerWithViewKey(key, viewKey, data)
				return err == nil
			})
			if !results[size] || slices.Contains(slices.Delete(results, size, size+1), true) {
				t.Errorf("balance %d: expected only the unmodified answer to open", secret)
			}
		}
	}
}
