package curve

import (
	"encoding/hex"
	"testing"
)

func TestIsLowOrderMatchesTheZeroOutput(t *testing.T) {
	for _, text := range lowOrderPoints {
		decoded, err := hex.DecodeString(text)
		if err != nil {
			t.Fatal(err)
		}
		for bit := -1; bit < 256; bit++ {
			point, secret := [32]byte(decoded), make([][32]byte, 1)
			if bit >= 0 {
				point[bit/8] ^= 1 << (bit % 8)
			}
			X25519Batch(secret, [][32]byte{{1, 2, 3}}, [][32]byte{point})
			if IsLowOrder(point) != IsZero(&secret[0]) {
				t.Errorf("IsLowOrder(%x) is %v, but the output is %x", point, IsLowOrder(point), secret[0])
			}
		}
	}
}
