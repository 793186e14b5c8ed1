package curve

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/flynn/noise"
)

type testRunner[T any] interface {
	Run(name string, run func(T)) bool
}

// testBackends holds the libraries and, where available, the kernels.
var testBackends = map[string]backend{"library": libraryBackend{}}

func runOnBackends[T testRunner[T]](t T, run func(T, backend)) {
	for _, name := range slices.Sorted(maps.Keys(testBackends)) {
		t.Run(name, func(t T) { run(t, testBackends[name]) })
	}
}

func generateArrays(seed byte, count int) [][32]byte {
	random, arrays := rand.NewChaCha8([32]byte{seed}), make([][32]byte, count)
	for i := range arrays {
		_, _ = random.Read(arrays[i][:]) // ChaCha8 never fails.
	}
	return arrays
}

func decodeHex(text string) [32]byte {
	data, err := hex.DecodeString(text)
	if err != nil {
		panic(err)
	}
	return [32]byte(data)
}

func encodeInteger(value *big.Int) (encoded [32]byte) {
	slices.Reverse(value.FillBytes(encoded[:]))
	return encoded
}

// listEdgeEncodings returns the values around zero and p, around every limb
// boundary, and the order-8 points of both curve forms, with both top bits.
func listEdgeEncodings() (encodings [][32]byte) {
	for offset := range int64(40) {
		top := new(big.Int).Lsh(big.NewInt(1), 255)
		encodings = append(encodings, encodeInteger(big.NewInt(offset)), encodeInteger(top.Sub(top, big.NewInt(offset+1))))
	}
	for bit := uint(51); bit < 255; bit += 51 {
		power := new(big.Int).Lsh(big.NewInt(1), bit)
		encodings = append(encodings, encodeInteger(power), encodeInteger(power.Sub(power, big.NewInt(1))))
	}
	for _, point := range listTorsionPoints() {
		encodings = append(encodings, [32]byte(point.Bytes()), [32]byte(point.BytesMontgomery()))
	}
	for _, encoded := range encodings {
		encoded[31] ^= 0x80
		encodings = append(encodings, encoded)
	}
	return encodings
}

func listTorsionPoints() []*edwards25519.Point {
	encoded := decodeHex("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a") // Order 8.
	generator, err := new(edwards25519.Point).SetBytes(encoded[:])
	if err != nil {
		panic(err)
	}
	points := []*edwards25519.Point{edwards25519.NewIdentityPoint()}
	for i := range 7 {
		points = append(points, new(edwards25519.Point).Add(points[i], generator))
	}
	return points
}

// computeReferenceX25519 uses the standard library, which no backend shares code with.
func computeReferenceX25519(t *testing.T, scalar, point [32]byte) [32]byte {
	t.Helper()
	private, privateErr := ecdh.X25519().NewPrivateKey(scalar[:])
	public, publicErr := ecdh.X25519().NewPublicKey(point[:])
	if err := errors.Join(privateErr, publicErr); err != nil {
		t.Fatal(err)
	}
	shared, err := private.ECDH(public)
	if err != nil {
		return [32]byte{} // Low-order point.
	}
	return [32]byte(shared)
}

func checkX25519(t *testing.T, b backend, scalars, points [][32]byte) {
	t.Helper()
	shared, public := slices.Clone(points), slices.Clone(scalars)
	b.multiply(shared, scalars, shared)
	b.multiplyBase(public, public)
	for i := range scalars {
		if expected := computeReferenceX25519(t, scalars[i], points[i]); shared[i] != expected {
			t.Fatalf("X25519(%x, %x) = %x, expected %x", scalars[i], points[i], shared[i], expected)
		}
		if expected := computeReferenceX25519(t, scalars[i], [32]byte{9}); public[i] != expected {
			t.Fatalf("X25519(%x, 9) = %x, expected %x", scalars[i], public[i], expected)
		}
	}
}

func TestX25519MatchesStandardLibrary(t *testing.T) {
	runOnBackends(t, func(t *testing.T, b backend) {
		for _, size := range []int{0, 1, 2, 4, 5, 7, 8, 9, 12, 13, 16, 24, 25, 31, 32, 33, 65, 500} {
			checkX25519(t, b, generateArrays(byte(size), size), generateArrays(byte(size+100), size))
		}
		edges := listEdgeEncodings()
		random := generateArrays(1, len(edges))
		checkX25519(t, b, random, edges)
		checkX25519(t, b, edges, random)
		checkX25519(t, b, edges, edges)
	})
}

func TestX25519IteratedVectorOfRFC7748(t *testing.T) {
	runOnBackends(t, func(t *testing.T, b backend) {
		k, u := [][32]byte{{9}}, [][32]byte{{9}}
		for range 1000 {
			b.multiply(u, k, u)
			k, u = u, k
		}
		if expected := decodeHex("684cf59ba83309552800ef566f2f4d3c1c3887c49360e3875f2eb94d99532c51"); k[0] != expected {
			t.Fatalf("result %x, expected %x", k[0], expected)
		}
	})
}

func FuzzX25519(f *testing.F) {
	f.Add([]byte{1}, []byte{9})
	f.Add(bytes.Repeat([]byte{0xff}, 32), bytes.Repeat([]byte{0xff}, 32))
	f.Fuzz(func(t *testing.T, scalar, point []byte) {
		var scalars, points [1][32]byte
		copy(scalars[0][:], scalar)
		copy(points[0][:], point)
		checkX25519(t, activeBackend, scalars[:], points[:])
	})
}

func TestExpandKeysMatchesLibrary(t *testing.T) {
	keys := append(listEdgeEncodings(), generateArrays(2, 2000)...)
	expected, actual := make([]VerifyKey, len(keys)), make([]VerifyKey, len(keys))
	libraryBackend{}.expandKeys(expected, keys)
	for start, size := 0, 0; start < len(keys); start, size = start+size, size+1 {
		end := min(start+size, len(keys))
		ExpandKeys(actual[start:end], keys[start:end])
	}
	for i := range keys {
		_, err := new(edwards25519.Point).SetBytes(keys[i][:])
		if actual[i] != expected[i] || actual[i].IsValid() != (err == nil) || actual[i].Bytes() != keys[i] {
			t.Fatalf("key %x expands to %x, expected %x", keys[i], actual[i].x, expected[i].x)
		}
	}
}

func TestConvertedKeysFormAPair(t *testing.T) {
	for _, seed := range generateArrays(3, 20) {
		public, ok := ConvertPublicKey([32]byte(ed25519.NewKeyFromSeed(seed[:])[32:]))
		if expected := computeReferenceX25519(t, ConvertPrivateKey(seed), [32]byte{9}); !ok || public != expected {
			t.Fatalf("seed %x: public key %x, %v, expected %x", seed, public, ok, expected)
		}
	}
	rejected := [][32]byte{{2}} // y = 2 is not on the curve.
	for _, point := range listTorsionPoints() {
		rejected = append(rejected, [32]byte(point.Bytes()))
	}
	for _, key := range rejected {
		if _, ok := ConvertPublicKey(key); ok {
			t.Errorf("key %x was converted", key)
		}
	}
}

func TestNoiseDHInteroperates(t *testing.T) {
	ours, ourErr := NoiseDH.GenerateKeypair(nil)
	theirs, theirErr := noise.DH25519.GenerateKeypair(nil)
	if err := errors.Join(ourErr, theirErr); err != nil {
		t.Fatal(err)
	}
	actual, ourErr := NoiseDH.DH(ours.Private, theirs.Public)
	expected, theirErr := noise.DH25519.DH(theirs.Private, ours.Public)
	if err := errors.Join(ourErr, theirErr); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("shared secret %x, expected %x, error %v", actual, expected, err)
	}
	if NoiseDH.DHName() != noise.DH25519.DHName() || NoiseDH.DHLen() != noise.DH25519.DHLen() {
		t.Error("DHName or DHLen differs from noise.DH25519")
	}
	if _, err := NoiseDH.DH(ours.Private, make([]byte, 32)); !errors.Is(err, ErrLowOrderPoint) {
		t.Errorf("low-order key: error %v", err)
	}
	if _, err := NoiseDH.DH(ours.Private, theirs.Public[1:]); err == nil {
		t.Error("a 31-byte public key was accepted")
	}
	if _, err := NoiseDH.GenerateKeypair(bytes.NewReader(nil)); err == nil {
		t.Error("an empty random source was accepted")
	}
}
