package onion

import (
	"bytes"
	"encoding/hex"
	"slices"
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
	keyScheduleContext = slices.Concat(keyScheduleContext[:1+32], extractLabeled(hpkeSuite, nil, "info_hash", []byte("Ode on a Grecian Urn")))

	var publicKeys, secrets [1][32]byte
	curve.X25519BaseBatch(publicKeys[:], [][32]byte{privateKey})
	curve.X25519Batch(secrets[:], [][32]byte{privateKey}, [][32]byte{ephemeralKey})
	keys := deriveLayerKeys(&secrets[0], &ephemeralKey, &publicKeys[0])
	for expected, actual := range map[string][]byte{
		"ad2744de8e17f4ebba575b3f5f5a8fa1f69c2a07f6e7500bc60ca6e3e3ec1c91": keys.key[:],
		"5c4d98150661b848853b547f": keys.nonce[:],
		"1c5250d8034ec2b784ba2cfd69dbdb8af406cfe3ff938e131f0def8c8b60b4db21993c62ce81883d2dd1b51a28": newAEAD(&keys.key).Seal(nil, keys.nonce[:], []byte("Beauty is truth, truth beauty"), []byte("Count-0")),
		"5acb09211139c43b3090489a9da433e8a30ee7188ba8b0a9a1ccf0c229283e53":                           expandLabeled(hpkeSuite, exporterSecret, "sec", []byte("TestContext"), keySize),
	} {
		if !bytes.Equal(actual, decodeHex(expected)) {
			t.Errorf("derived %x, expected %s", actual, expected)
		}
	}
	if expected := expandLabeled(hpkeSuite, exporterSecret, "sec", []byte(replyExportName), keySize); !bytes.Equal(keys.reply[:], expected) {
		t.Errorf("reply key is %x, expected the export %x", keys.reply, expected)
	}
}
