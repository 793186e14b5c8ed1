package chaintest

import (
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
)

func TestSignAndCachedSchemeAgreeWithPackageBLS(t *testing.T) {
	network, message := NewNetwork(t, chain.LayerCount, chain.GetDefaultParameters("")), []byte("message")
	var keys []chain.VoteKey
	var signatures []chain.Signature
	for _, member := range network.Genesis.Members {
		keys, signatures = append(keys, member.VoteKey), append(signatures, network.GetValidator(member.Name).VoteKey.Sign(message))
	}
	signers := []chain.ValidatorID{0, 1, 2}
	for count := range len(signers) + 1 {
		signature := network.Sign(t, NewBitmap(signers[:count]...), message)
		if expected, err := network.Scheme.Aggregate(signatures[:count]); err != nil || signature != expected {
			t.Errorf("signature of %d members is %x, expected %x; error %v", count, signature, expected, err)
		}
		for keyCount := range len(keys) + 1 {
			for _, signed := range [][]byte{message, []byte("other")} {
				actual, expected := network.CachedScheme.Verify(keys[:keyCount], signed, signature), network.Scheme.Verify(keys[:keyCount], signed, signature)
				if actual != expected {
					t.Errorf("%d signers, %d keys, message %q: result is %t, expected %t", count, keyCount, signed, actual, expected)
				}
			}
		}
	}
}
