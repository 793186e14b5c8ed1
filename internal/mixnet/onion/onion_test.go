package onion

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/hpke"
	"crypto/rand"
	"crypto/sha256"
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

func unwrapLayer(key *KeyPair, label Label, parcel Parcel) *Layer {
	return unwrapAs(0, key, label, parcel)
}

func unwrapAs(rank int, key *KeyPair, label Label, parcel Parcel) *Layer {
	layer := &Layer{Label: label, Packet: parcel.GetPacket(), Wrap: parcel.GetWrap(rank)}
	UnwrapBatch(key, []*Layer{layer})
	return layer
}

func TestRoundTrip(t *testing.T) {
	envelope := must(NewEnvelope(testRoute, rand.Reader))
	packet := envelope.Seal(testBody)
	outer := unwrapLayer(middleKey, testRoute.Label, packet)
	inner := unwrapLayer(exitKey, testRoute.Label, outer.Content)
	if len(packet) != len(testBody)+2*(LayerOverhead+WrapsSize) || outer.Instruction != (Instruction{500, 120 * time.Millisecond}) ||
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
	parcel := must(NewEnvelope(testRoute, rand.Reader)).Seal(testBody)
	packet := parcel.GetPacket()
	layers := []*Layer{{Label: Label{78, true}, Packet: packet}, {Label: Label{77, false}, Packet: packet}}
	for index := range packet {
		altered := slices.Clone(packet)
		altered[index] ^= 0x80 // In byte 31, X25519 ignores this bit.
		layers = append(
			layers,
			&Layer{Label: testRoute.Label, Packet: altered},
			&Layer{Label: testRoute.Label, Packet: packet[:index]},
		)
	}
	UnwrapBatch(middleKey, append(layers, &Layer{Label: testRoute.Label, Packet: packet}))
	if index := slices.IndexFunc(layers, func(layer *Layer) bool { return layer.IsAuthentic }); index >= 0 {
		t.Fatalf("alteration %d is authentic", index)
	}
	if unwrapLayer(exitKey, testRoute.Label, parcel).IsAuthentic ||
		!unwrapLayer(middleKey, testRoute.Label, parcel).IsAuthentic {
		t.Fatal("expected only the middle's key to open the packet, also after another key was tried")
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
	keys, route := [recipientCount]*KeyPair{middleKey, generateKeyPair(), generateKeyPair()}, testRoute
	route.Middle.AlternativeKeys = [AlternativeCount][32]byte{keys[1].Public, keys[2].Public}
	envelope := must(NewEnvelope(route, rand.Reader))
	parcel := envelope.Seal(testBody)
	for rank, key := range keys {
		privateKey := must(hpke.NewDHKEMPrivateKey(must(ecdh.X25519().NewPrivateKey(key.Private[:]))))
		ephemeralKey, info := parcel[:keySize], []byte("mixledger/onion/3")
		recipient := must(hpke.NewRecipient(ephemeralKey, privateKey, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), info))
		seed := parcel.GetWrap(rank).xor(Wrap(must(recipient.Export("wrap", WrapSize))))
		aead := must(chacha20poly1305.New(must(hkdf.Extract(sha256.New, seed[:], ephemeralKey))))
		plaintext := must(
			aead.Open(nil, make([]byte, aead.NonceSize()), parcel.GetPacket()[keySize:], []byte{0, 0, 0, 77, 1}),
		)
		replyKey := ReplyKey(must(recipient.Export("reply\x00\x00\x00\x4d\x01", keySize)))
		if !bytes.HasPrefix(plaintext, []byte{1, 244, 0, 120}) || replyKey != envelope.GetReplyKeys().middle[rank] {
			t.Fatalf("rank %d: crypto/hpke opened %x, or exports another reply key", rank, plaintext)
		}
	}
}

func TestLayerOfAStandardHPKESenderOpens(t *testing.T) {
	publicKey := must(hpke.NewDHKEMPublicKey(must(ecdh.X25519().NewPublicKey(middleKey.Public[:]))))
	info := []byte("mixledger/onion/3")
	ephemeralKey, sender, err := hpke.NewSender(publicKey, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), info)
	if err != nil {
		t.Fatal(err)
	}
	seed := must(sender.Export("wrap", WrapSize)) // The first recipient's wrap is zero.
	aead := must(chacha20poly1305.New(must(hkdf.Extract(sha256.New, seed, ephemeralKey))))
	plaintext := slices.Concat([]byte{1, 244, 0, 120}, testBody)
	packet := aead.Seal(ephemeralKey, make([]byte, aead.NonceSize()), plaintext, []byte{0, 0, 0, 77, 1})
	layer := &Layer{Label: testRoute.Label, Packet: packet}
	UnwrapBatch(middleKey, []*Layer{layer})
	replyKey := ReplyKey(must(sender.Export("reply\x00\x00\x00\x4d\x01", keySize)))
	if !bytes.Equal(layer.Content, testBody) || layer.ReplyKey != replyKey {
		t.Fatalf("a layer of crypto/hpke unwrapped to %+v", layer)
	}
}

func TestAnyAlternativesCarryARoundTripUnderKeysOfTheirOwn(t *testing.T) {
	middles := [recipientCount]*KeyPair{middleKey, generateKeyPair(), generateKeyPair()}
	exits := [recipientCount]*KeyPair{exitKey, generateKeyPair(), generateKeyPair()}
	route := testRoute
	route.Middle.AlternativeKeys = [AlternativeCount][32]byte{middles[1].Public, middles[2].Public}
	route.Exit.AlternativeKeys = [AlternativeCount][32]byte{exits[1].Public, exits[2].Public}
	envelope := must(NewEnvelope(route, rand.Reader))
	parcel, keys, replyKeys := envelope.Seal(testBody), envelope.GetReplyKeys(), map[ReplyKey]bool{}
	for middleRank, middle := range middles {
		outer := unwrapAs(middleRank, middle, route.Label, parcel)
		for exitRank, exit := range exits {
			inner := unwrapAs(exitRank, exit, route.Label, outer.Content)
			reply := inner.ReplyKey.Seal(inner.Content)
			outer.ReplyKey.Mask(reply)
			if body, _ := keys.Open(reply); !bytes.Equal(body, testBody) {
				t.Fatalf("ranks %d and %d return %q", middleRank, exitRank, body)
			}
			replyKeys[outer.ReplyKey], replyKeys[inner.ReplyKey] = true, true
		}
		if unwrapAs((middleRank+1)%recipientCount, middle, route.Label, parcel).IsAuthentic {
			t.Fatalf("rank %d opens the packet with another's wrap", middleRank)
		}
	}
	if len(replyKeys) != 2*recipientCount {
		t.Fatalf("%d reply keys are in use, expected one for each of %d mixes", len(replyKeys), 2*recipientCount)
	}
}

// X25519 with a zero key gives zero, from which anybody could derive the pad.
func TestWrapOfAMissingAlternativeRevealsNoSeed(t *testing.T) {
	envelope := must(NewEnvelope(testRoute, rand.Reader))
	layer, zero := &envelope.layers[0], new([keySize]byte)
	if layer.wraps[0].xor(deriveRecipientKeys(zero, &layer.ephemeralKey, zero, testRoute.Label).pad) == layer.seed {
		t.Fatal("the wrap is under a public pad")
	}
}

func BenchmarkUnwrap(b *testing.B) {
	for _, size := range []int{1, 8, 32} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			layers := make([]*Layer, size)
			for index := range layers {
				layers[index] = &Layer{
					Label:  testRoute.Label,
					Packet: must(NewEnvelope(testRoute, rand.Reader)).Seal(testBody).GetPacket(),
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

// An alternative knows the seed, so it can seal the layer again under another label, which passes the replay filter.
func TestLayerRewrittenForAnotherLabelHasAnotherReplyKey(t *testing.T) {
	alternativeKey, route := generateKeyPair(), testRoute
	route.Exit.AlternativeKeys[0] = alternativeKey.Public
	envelope := must(NewEnvelope(route, rand.Reader))
	inner := unwrapLayer(middleKey, route.Label, envelope.Seal(testBody)).Content
	original, opened := unwrapLayer(exitKey, route.Label, inner), unwrapAs(1, alternativeKey, route.Label, inner)
	for _, label := range []Label{route.Label, {Slot: route.Slot + 1, IsBatched: true}, {Slot: route.Slot}} {
		rewritten := unwrapLayer(exitKey, label, envelope.layers[1].seal(label, opened.Instruction, opened.Content))
		if !rewritten.IsAuthentic {
			t.Fatalf("the layer with label %+v is not authentic", label)
		}
		if isEqual := rewritten.ReplyKey == original.ReplyKey; isEqual != (label == route.Label) {
			t.Errorf("label %+v: equality with the reply key of label %+v is %t", label, route.Label, isEqual)
		}
	}
}
