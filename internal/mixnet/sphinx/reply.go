package sphinx

import (
	"bytes"
	"time"
)

// ReplyBlock lets an exit answer one packet without learning the sender.
type ReplyBlock struct {
	header   [HeaderSize]byte
	key      payloadKey
	firstHop uint16
	delay    time.Duration
}

func (b *ReplyBlock) decode(data []byte, keys *hopKeys) {
	b.firstHop, b.delay = decodeDeparture(data)
	copy(b.header[:], data[replyBlockSize-replyPrefixSize:replyBlockSize])
	copy(b.header[replyPrefixSize:], keys.replyPadding[:])
	b.key = keys.reply
}

// Seal returns the reply packet, the node to send it to and the time to hold it
// first. It pads body to ReplyBodySize with zeros and panics if body is longer.
// The sender chose firstHop and delay, so the caller must validate them.
func (b *ReplyBlock) Seal(body []byte) (packet *Packet, firstHop uint16, delay time.Duration) {
	packet = new(Packet)
	copy(packet[:], b.header[:])
	copyBody(packet.Payload()[integritySize:], body)
	b.key.encrypt(packet.Payload())
	return packet, b.firstHop, b.delay
}

// ReplyKeys is what a sender keeps until the reply arrives.
type ReplyKeys struct {
	exit payloadKey
	hops [ReplyHopCount]payloadKey
}

// Open decrypts the payload that the last reply hop's unwrap produced, and
// returns ReplyBodySize bytes. It returns false for a payload that was altered
// or belongs to another envelope. It does not modify payload.
func (k *ReplyKeys) Open(payload []byte) (body []byte, ok bool) {
	if len(payload) != PayloadSize {
		return nil, false
	}
	plaintext := bytes.Clone(payload)
	for i := ReplyHopCount - 1; i >= 0; i-- {
		k.hops[i].encrypt(plaintext)
	}
	k.exit.decrypt(plaintext)
	if !isIntact(plaintext) {
		return nil, false
	}
	return plaintext[integritySize:], true
}
