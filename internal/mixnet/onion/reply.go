package onion

import (
	"bytes"

	"golang.org/x/crypto/chacha20"
)

// ReplyKey is one mix's key for the reply to one packet. It is used at most once with each nonce.
type ReplyKey [keySize]byte

var zeroNonce, provisionalNonce = [chacha20.NonceSize]byte{}, [chacha20.NonceSize]byte{1}

// Seal returns the exit's reply, which is ReplyOverhead bytes longer than body.
func (k *ReplyKey) Seal(body []byte) []byte {
	return newAEAD((*[keySize]byte)(k)).Seal(nil, zeroNonce[:], body, nil)
}

// Mask adds or removes the middle's layer in place. It authenticates nothing, so an entry cannot tell a
// reply from one that the exit spoiled or the middle made up.
func (k *ReplyKey) Mask(reply []byte) { k.applyKeystream(&zeroNonce, reply) }

// MaskProvisional is Mask with an independent keystream, for a reply that a second one may replace. An entry that
// gets both cannot tell whether they have the same contents.
func (k *ReplyKey) MaskProvisional(reply []byte) { k.applyKeystream(&provisionalNonce, reply) }

func (k *ReplyKey) applyKeystream(nonce *[chacha20.NonceSize]byte, reply []byte) {
	stream, err := chacha20.NewUnauthenticatedCipher(k[:], nonce[:])
	if err != nil {
		panic(err) // Both sizes are constants.
	}
	stream.XORKeyStream(reply, reply)
}

// ReplyKeys is what a sender keeps until the reply arrives.
type ReplyKeys struct{ middle, exit ReplyKey }

// Open returns the body of reply, or false if reply was altered or belongs to another envelope.
// It does not modify reply.
func (k *ReplyKeys) Open(reply []byte) (body []byte, ok bool) {
	sealed := bytes.Clone(reply)
	k.middle.Mask(sealed)
	if body, ok = k.OpenInner(sealed); ok {
		return body, true
	}
	copy(sealed, reply)
	k.middle.MaskProvisional(sealed)
	return k.OpenInner(sealed)
}

// OpenInner is Open for a reply that no middle has masked.
func (k *ReplyKeys) OpenInner(reply []byte) (body []byte, ok bool) {
	body, err := newAEAD((*[keySize]byte)(&k.exit)).Open(nil, zeroNonce[:], reply, nil)
	return body, err == nil
}
