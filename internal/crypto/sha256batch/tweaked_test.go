package sha256batch

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTweakedHashesEqualStandardLibrary(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	for _, firstPosition := range []uint32{0, 250, 65_500, 1<<24 - 100} {
		for count := range 100 {
			var salt [SaltSize]byte
			var expected []byte
			inputs, actual := make([]byte, count*InputSize), make([]byte, (count+1)*OutputSize)
			_, _ = source.Read(salt[:])
			_, _ = source.Read(inputs)
			for index := range count {
				position := firstPosition + uint32(index)
				digest := sha256.Sum256(slices.Concat(salt[:], []byte{byte(position >> 16), byte(position >> 8), byte(position)}, inputs[index*InputSize:][:InputSize]))
				expected = append(expected, digest[:OutputSize]...)
			}
			HashTweaked(actual, &salt, firstPosition, inputs)
			if expected = append(expected, make([]byte, OutputSize)...); !bytes.Equal(actual, expected) {
				t.Fatalf("%d outputs from position %d are %x, expected %x", count, firstPosition, actual, expected)
			}
		}
	}
}

func BenchmarkTweaked(b *testing.B) {
	const count = 4096
	inputs, outputs := make([]byte, count*InputSize), make([]byte, count*OutputSize)
	for b.Loop() {
		HashTweaked(outputs, &[SaltSize]byte{}, 0, inputs)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count), "ns/hash")
}
