package onion

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/bilvana/mixledger/internal/crypto/curve"
)

// The values are those of RFC 9180, appendix A.2.1. Its info and exporter context differ from a layer's.
func TestKeyScheduleMatchesVectorOfRFC9180(t *testing.T) {
	decodeHex := func(text string) []byte { return must(hex.DecodeString(text)) }
	privateKey := [32]byte(decodeHex("8057991eef8f1f1af18f4a9491d16a1ce333f695d4db8e38da75975c4478e0fb"))
	ephemeralKey := [32]byte(decodeHex("1afa08d3dec047a643885163f1180476fa7ddb54c6a8029ea33f95796bf2ac4a"))
	exporterSecret := decodeHex("a3b010d4994890e2c6968a36f64470d3c824c8f5029942feb11e7a74b2921922")
	defer func(original []byte) { keyScheduleContext = original }(keyScheduleContext)
	keyScheduleContext = buildKeyScheduleContext("Ode on a Grecian Urn")

	var publicKeys, secrets [1][32]byte
	curve.X25519BaseBatch(publicKeys[:], [][32]byte{privateKey})
	curve.X25519Batch(secrets[:], [][32]byte{privateKey}, [][32]byte{ephemeralKey})
	keys := deriveLayerKeys(&secrets[0], &ephemeralKey, &publicKeys[0], Label{Slot: 7}, true)
	export := func(context string) [keySize]byte {
		return expandLabeled(hpkeSuite, [keySize]byte(exporterSecret), "sec", []byte(context), keySize)
	}
	expected := decodeHex("5acb09211139c43b3090489a9da433e8a30ee7188ba8b0a9a1ccf0c229283e53")
	if actual := export("TestContext"); !bytes.Equal(actual[:], expected) {
		t.Errorf("exported %x, expected %x", actual, expected)
	}
	if replyKey := export("reply\x00\x00\x00\x07\x00"); keys.reply != replyKey {
		t.Errorf("reply key is %x, expected the export %x", keys.reply, replyKey)
	}
}

func TestKeyDerivationDoesNotAllocate(t *testing.T) {
	var key [keySize]byte
	if count := testing.AllocsPerRun(10, func() { deriveLayerKeys(&key, &key, &key, Label{}, true) }); count > 0 {
		t.Errorf("deriveLayerKeys allocates %v times, expected 0", count)
	}
}
