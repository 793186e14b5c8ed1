package curve

import (
	"fmt"
	"slices"
	"testing"
)

func runPerItem(b *testing.B, name string, itemCount int, run func()) {
	b.Helper()
	b.Run(name, func(b *testing.B) {
		run() // Builds tables and fills pools before b.Loop starts the timer.
		for b.Loop() {
			run()
		}
		b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*itemCount), "µs/item")
	})
}

func BenchmarkX25519(b *testing.B) {
	scalars, points, out := generateArrays(1, 32), generateArrays(2, 32), make([][32]byte, 32)
	runOnBackends(b, func(b *testing.B, implementation backend) {
		for _, size := range []int{1, 4, 8, 32} {
			runPerItem(b, fmt.Sprintf("variable/%d", size), size, func() { implementation.multiply(out[:size], scalars, points) })
			runPerItem(b, fmt.Sprintf("base/%d", size), size, func() { implementation.multiplyBase(out[:size], scalars) })
		}
	})
}

func BenchmarkExpandKeys(b *testing.B) {
	keys, out := make([][32]byte, 1024), make([]VerifyKey, 1024)
	for i, item := range generateSignatures(len(keys), len(keys), func(int) int { return 0 }) {
		keys[i] = item.Key.Bytes()
	}
	runOnBackends(b, func(b *testing.B, implementation backend) {
		runPerItem(b, "1024", len(keys), func() { implementation.expandKeys(out, keys) })
	})
}

// BenchmarkVerify signs 64-byte messages, which take two SHA-512 blocks.
func BenchmarkVerify(b *testing.B) {
	getSize := func(int) int { return 64 }
	distinct, repeated := generateSignatures(30000, 30000, getSize), generateSignatures(4096, 512, getSize)
	oneInvalid, allInvalid := slices.Clone(distinct[:4096]), slices.Clone(distinct[:4096])
	oneInvalid[2000].Message = nil
	for i := range allInvalid {
		allInvalid[i].Message = allInvalid[i].Message[1:]
	}
	runOnBackends(b, func(b *testing.B, implementation backend) {
		run := func(name string, items []SignedMessage, expectsInvalid bool) {
			valid := make([]bool, len(items))
			runPerItem(b, fmt.Sprintf("%s/%d", name, len(items)), len(items), func() {
				if implementation.verify(items, valid); slices.Contains(valid, false) != expectsInvalid {
					panic("unexpected verdict")
				}
			})
		}
		for _, size := range []int{1, 8, 32, 40, 128, 300, 1024, 4096, 30000} {
			run("distinct", distinct[:size], false)
		}
		for _, size := range []int{64, 128, 512, 2048, 4096} {
			items := distinct[:size]
			response := aggregateResponses(implementation, items)
			runPerItem(b, fmt.Sprintf("aggregate/%d", size), size, func() { aggregateResponses(implementation, items) })
			runPerItem(b, fmt.Sprintf("verifyAggregate/%d", size), size, func() {
				if !verifyAggregate(implementation, items, &response) {
					panic("unexpected verdict")
				}
			})
		}
		run("eightPerKey", repeated, false)
		run("oneInvalid", oneInvalid, true)
		run("allInvalid", allInvalid, true)
	})
}
