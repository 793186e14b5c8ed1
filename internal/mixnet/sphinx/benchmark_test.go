package sphinx

import (
	"crypto/rand"
	"fmt"
	"testing"
)

func BenchmarkUnwrap(b *testing.B) {
	network := newTestNetwork()
	for _, size := range []int{1, 4, 8, 32} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			originals, packets, results := make([]*Packet, size), make([]*Packet, size), make([]Result, size)
			for i := range originals {
				originals[i], packets[i] = network.newEnvelope(b, rand.Reader).Seal(nil), new(Packet)
			}
			for b.Loop() {
				for i := range packets {
					*packets[i] = *originals[i]
				}
				UnwrapBatch(&network.privateKeys[0], packets, results)
				if err := results[size-1].Err; err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*size), "µs/packet")
		})
	}
}

func BenchmarkNewEnvelope(b *testing.B) {
	network := newTestNetwork()
	for b.Loop() {
		network.newEnvelope(b, rand.Reader)
	}
}

func BenchmarkSeal(b *testing.B) {
	envelope := newTestNetwork().newEnvelope(b, rand.Reader)
	for b.Loop() {
		envelope.Seal(nil)
	}
}
