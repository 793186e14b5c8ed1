package sha256batch

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestDigestsEqualStandardLibrary(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	var queue Queue
	for messageCount := range 400 {
		actual, expected := make([][32]byte, messageCount), make([][32]byte, messageCount)
		for index := range actual {
			message := make([]byte, random.IntN(140))
			_, _ = source.Read(message)
			expected[index] = sha256.Sum256(message)
			if len(message) >= 32 && index%2 == 0 {
				actual[index] = [32]byte(message) // The digest may overwrite its prefix.
				queue.AddPrefixed(&actual[index], &actual[index], message[32:])
			} else {
				queue.Add(&actual[index], message)
			}
			clear(message)
		}
		queue.Flush()
		for index := range actual {
			if actual[index] != expected[index] {
				t.Fatalf("digest %d of %d is %x, expected %x", index, messageCount, actual[index], expected[index])
			}
		}
	}
}

func BenchmarkDigest(b *testing.B) {
	for _, size := range []int{48, 64} {
		message := make([]byte, size)
		var digests [laneCount][32]byte
		b.Run(fmt.Sprint("queue/", size), func(b *testing.B) {
			var queue Queue
			for index := 0; b.Loop(); index++ {
				queue.Add(&digests[index%laneCount], message)
			}
		})
		b.Run(fmt.Sprint("library/", size), func(b *testing.B) {
			for b.Loop() {
				digests[0] = sha256.Sum256(message)
			}
		})
	}
}
