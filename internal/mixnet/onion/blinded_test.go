package onion

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/crypto/curve"
)

// This file is the alternative header of the Sphinx paper: the middle derives the exit's group element by
// blinding its own, so the packet holds one element and not two. It saves 32 B and costs the middle a second
// scalar multiplication. It is kept to measure that trade-off; see journal/onion-format.md.

func deriveBlindingFactor(keys *layerKeys) [keySize]byte { return sha256.Sum256(keys.key[:]) }

func sealBlinded(route Route, body []byte) []byte {
	envelope, scalars := &Envelope{Route: route}, make([][keySize]byte, 2)
	_, _ = rand.Read(scalars[0][:])
	scalars[1] = scalars[0]
	secrets := [][keySize]byte{route.Middle.PublicKey, route.Exit.PublicKey}
	curve.X25519BaseBatch(envelope.ephemeralKeys[:1], scalars[:1])
	curve.X25519Batch(secrets, scalars, secrets)
	envelope.keys[0] = deriveLayerKeys(&secrets[0], &envelope.ephemeralKeys[0], &route.Middle.PublicKey)
	factor := deriveBlindingFactor(&envelope.keys[0])
	blinded := [][keySize]byte{envelope.ephemeralKeys[0], secrets[1]}
	curve.X25519Batch(blinded, [][keySize]byte{factor, factor}, blinded)
	envelope.ephemeralKeys[1], envelope.keys[1] = blinded[0], deriveLayerKeys(&blinded[1], &blinded[0], &route.Exit.PublicKey)
	inner := envelope.sealLayer(1, Instruction{Delay: route.Exit.Delay}, body)
	return envelope.sealLayer(0, Instruction{route.Exit.Node, route.Middle.Delay}, inner[keySize:])
}

// unwrapBlinded returns the inner packets.
func unwrapBlinded(key *KeyPair, label Label, packets [][]byte) (inner [][]byte) {
	scalars, elements, secrets := make([][keySize]byte, len(packets)), make([][keySize]byte, len(packets)), make([][keySize]byte, len(packets))
	for index, packet := range packets {
		scalars[index], elements[index] = key.Private, [keySize]byte(packet)
	}
	curve.X25519Batch(secrets, scalars, elements)
	for index, packet := range packets {
		keys := deriveLayerKeys(&secrets[index], &elements[index], &key.Public)
		scalars[index] = deriveBlindingFactor(&keys)
		inner = append(inner, must(newAEAD(&keys.key).Open(nil, keys.nonce[:], packet[keySize:], label.encode()))[instructionSize:])
	}
	curve.X25519Batch(elements, scalars, elements)
	for index := range inner {
		inner[index] = slices.Concat(elements[index][:], inner[index])
	}
	return inner
}

func TestBlindedHeaderSavesOneGroupElement(t *testing.T) {
	packet := sealBlinded(testRoute, testBody)
	inner := unwrapLayer(exitKey, testRoute.Label, unwrapBlinded(middleKey, testRoute.Label, [][]byte{packet})[0])
	if len(packet) != len(testBody)+2*LayerOverhead-keySize || !bytes.Equal(inner.Content, testBody) {
		t.Fatalf("a packet of %d bytes delivered %q", len(packet), inner.Content)
	}
}

func BenchmarkBlinded(b *testing.B) {
	b.Run("seal", func(b *testing.B) {
		for b.Loop() {
			sealBlinded(testRoute, testBody)
		}
	})
	b.Run("unwrap 8", func(b *testing.B) {
		packets := slices.Repeat([][]byte{sealBlinded(testRoute, testBody)}, 8)
		for b.Loop() {
			unwrapBlinded(middleKey, testRoute.Label, packets)
		}
		b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*len(packets)), "µs/packet")
	})
}
