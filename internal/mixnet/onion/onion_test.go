package onion

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/bilvana/mixledger/internal/crypto/curve"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func generateKeyPair() *KeyPair {
	key := must(ecdh.X25519().GenerateKey(rand.Reader))
	return &KeyPair{[32]byte(key.Bytes()), [32]byte(key.PublicKey().Bytes())}
}

var (
	middleKey, exitKey = generateKeyPair(), generateKeyPair()
	testBody           = bytes.Repeat([]byte("body"), 100)
	testRoute          = Route{
		Label:  Label{Slot: 77, IsBatched: true},
		Middle: Hop{Node: 4, PublicKey: middleKey.Public, Delay: 120 * time.Millisecond},
		Exit:   Hop{Node: 500, PublicKey: exitKey.Public, Delay: 2 * MaxDelay},
	}
)

var outerSize = len(testBody) + InnerOverhead + OuterOverhead

func unwrapLayer(key *KeyPair, label Label, packet []byte) *Layer {
	layer := &Layer{Label: label, Packet: packet, IsOuter: len(packet) == outerSize}
	UnwrapBatch(key, []*Layer{layer})
	return layer
}

func TestRoundTrip(t *testing.T) {
	envelope := must(NewEnvelope(testRoute, rand.Reader))
	packet := envelope.Seal(testBody)
	outer := unwrapLayer(middleKey, testRoute.Label, packet)
	inner := unwrapLayer(exitKey, testRoute.Label, outer.Content)
	if len(packet) != len(testBody)+InnerOverhead+OuterOverhead || outer.Instruction != (Instruction{500, 120 * time.Millisecond}) ||
		inner.Instruction != (Instruction{0, MaxDelay}) ||
		!bytes.Equal(inner.Content, testBody) {
		t.Fatalf("the layers are %+v and %+v", outer, inner)
	}
	reply, keys := inner.ReplyKey.Seal([]byte("answer")), envelope.GetReplyKeys()
	if _, ok := keys.Open(reply); ok {
		t.Fatal("a reply without the middle's layer opened")
	}
	outer.ReplyKey.Mask(reply)
	if body, ok := keys.Open(reply); !ok || string(body) != "answer" {
		t.Fatalf("the reply opened to %q, %t", body, ok)
	}
	for index := range reply {
		altered := slices.Clone(reply)
		altered[index] ^= 1
		if _, ok := keys.Open(altered); ok {
			t.Fatalf("a reply with byte %d altered opened", index)
		}
	}
}

// Cover has a constant body, and a constant byte would show an observer where its padding or its layers lie.
func TestNoByteIsConstantOnAnyLink(t *testing.T) {
	const sampleCount = 16
	var samples [sampleCount][4][]byte
	for index := range samples {
		packet := must(NewEnvelope(testRoute, rand.Reader)).Seal(make([]byte, len(testBody)))
		outer := unwrapLayer(middleKey, testRoute.Label, slices.Clone(packet))
		reply := unwrapLayer(
			exitKey,
			testRoute.Label,
			slices.Clone(outer.Content),
		).ReplyKey.Seal(
			make([]byte, len(testBody)),
		)
		masked := slices.Clone(reply)
		outer.ReplyKey.Mask(masked)
		samples[index] = [...][]byte{packet, outer.Content, reply, masked}
	}
	for link, first := range samples[0] {
		for offset := range first {
			if !slices.ContainsFunc(
				samples[1:],
				func(sample [4][]byte) bool { return sample[link][offset] != first[offset] },
			) {
				t.Fatalf("link %d: byte %d is constant", link, offset)
			}
		}
	}
}

func TestFirstMixDropsEveryAlteration(t *testing.T) {
	packet := must(NewEnvelope(testRoute, rand.Reader)).Seal(testBody)
	layers := []*Layer{
		{Label: Label{78, true, 0}, Packet: packet}, {Label: Label{77, false, 0}, Packet: packet}, {Label: Label{77, true, 1}, Packet: packet},
	}
	for index := range packet {
		altered := slices.Clone(packet)
		altered[index] ^= 0x80 // In byte 31, X25519 ignores this bit.
		layers = append(
			layers,
			&Layer{Label: testRoute.Label, Packet: altered},
			&Layer{Label: testRoute.Label, Packet: packet[:index]},
		)
	}
	for _, layer := range layers {
		layer.IsOuter = true
	}
	UnwrapBatch(middleKey, append(layers, &Layer{Label: testRoute.Label, Packet: packet, IsOuter: true}))
	if index := slices.IndexFunc(layers, func(layer *Layer) bool { return layer.IsAuthentic }); index >= 0 {
		t.Fatalf("alteration %d is authentic", index)
	}
	if unwrapLayer(exitKey, testRoute.Label, packet).IsAuthentic ||
		!unwrapLayer(middleKey, testRoute.Label, packet).IsAuthentic {
		t.Fatal("expected only the middle's key to open the packet, also after another key was tried")
	}
}

func TestEachAuthenticPacketOfAMixedBatchGetsItsOwnEphemeralKey(t *testing.T) {
	var layers []*Layer
	for index := range 2*unwrapChunkSize + 3 {
		route := testRoute
		if index%3 == 1 {
			route.Exit.PublicKey = middleKey.Public
		}
		envelope := must(NewEnvelope(route, rand.Reader))
		layer := &Layer{Label: route.Label, Packet: envelope.Seal(testBody), IsOuter: true}
		switch index % 3 {
		case 1:
			layer.Packet, layer.IsOuter = envelope.SealInner(testBody), false
		case 2:
			layer.Label.Slot++
		}
		layers = append(layers, layer)
	}
	UnwrapBatch(middleKey, layers)
	for index, layer := range layers {
		if index%3 == 0 {
			layer = unwrapLayer(exitKey, testRoute.Label, layer.Content)
		}
		if isOpened := bytes.Equal(layer.Content, testBody); isOpened != (index%3 != 2) {
			t.Errorf("packet %d: opened is %t", index, isOpened)
		}
	}
}

func TestLowOrderMixKeyIsRefused(t *testing.T) {
	route := testRoute
	route.Exit.PublicKey = [32]byte{1}
	if _, err := NewEnvelope(route, rand.Reader); !errors.Is(err, curve.ErrLowOrderPoint) {
		t.Fatalf("error is %v, expected ErrLowOrderPoint", err)
	}
}

// The standard library's HPKE passes the vectors of RFC 9180.
func TestLayersInteroperateWithStandardHPKE(t *testing.T) {
	envelope := must(NewEnvelope(testRoute, rand.Reader))
	packet := envelope.Seal(testBody)
	privateKey := must(hpke.NewDHKEMPrivateKey(must(ecdh.X25519().NewPrivateKey(middleKey.Private[:]))))
	info := []byte("mixledger/onion/5")
	recipient := must(hpke.NewRecipient(packet[:keySize], privateKey, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), info))
	aead := must(chacha20poly1305.New(must(recipient.Export("packet", keySize))))
	plaintext := must(aead.Open(nil, make([]byte, aead.NonceSize()), packet[keySize:], []byte{0, 0, 0, 77, 1}))
	replyKey := ReplyKey(must(recipient.Export("reply\x00\x00\x00\x4d\x01", keySize)))
	if !bytes.HasPrefix(plaintext, []byte{1, 244, 0, 120}) || replyKey != envelope.GetReplyKeys().middle {
		t.Fatalf("crypto/hpke opened %x, or exports another reply key", plaintext)
	}
	blinding := must(ecdh.X25519().NewPrivateKey(must(recipient.Export("blinding", keySize))))
	inner := slices.Concat(must(blinding.ECDH(must(ecdh.X25519().NewPublicKey(packet[:keySize])))), plaintext[instructionSize:])
	if !bytes.Equal(unwrapLayer(exitKey, testRoute.Label, inner).Content, testBody) {
		t.Fatal("the inner packet with an ephemeral key that crypto/ecdh has blinded does not open")
	}
}

func TestLayerOfAStandardHPKESenderOpens(t *testing.T) {
	publicKey := must(hpke.NewDHKEMPublicKey(must(ecdh.X25519().NewPublicKey(middleKey.Public[:]))))
	info := []byte("mixledger/onion/5")
	ephemeralKey, sender, err := hpke.NewSender(publicKey, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), info)
	if err != nil {
		t.Fatal(err)
	}
	aead := must(chacha20poly1305.New(must(sender.Export("packet", keySize))))
	plaintext := slices.Concat([]byte{0, 120}, testBody)
	packet := aead.Seal(ephemeralKey, make([]byte, aead.NonceSize()), plaintext, []byte{0, 0, 0, 77, 1})
	layer := &Layer{Label: testRoute.Label, Packet: packet}
	UnwrapBatch(middleKey, []*Layer{layer})
	replyKey := ReplyKey(must(sender.Export("reply\x00\x00\x00\x4d\x01", keySize)))
	if !bytes.Equal(layer.Content, testBody) || layer.ReplyKey != replyKey {
		t.Fatalf("a layer of crypto/hpke unwrapped to %+v", layer)
	}
}

func BenchmarkUnwrap(b *testing.B) {
	for _, size := range []int{1, 8, 32} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			layers := make([]*Layer, size)
			for index := range layers {
				layers[index] = &Layer{
					Label:   testRoute.Label,
					Packet:  must(NewEnvelope(testRoute, rand.Reader)).Seal(testBody),
					IsOuter: true,
				}
			}
			for b.Loop() {
				UnwrapBatch(middleKey, layers)
			}
			b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*size), "µs/packet")
		})
	}
}

func BenchmarkNewEnvelope(b *testing.B) {
	for b.Loop() {
		must(NewEnvelope(testRoute, rand.Reader))
	}
}
