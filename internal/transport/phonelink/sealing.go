package phonelink

import (
	"crypto/cipher"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"math"
	"time"

	"golang.org/x/crypto/chacha20poly1305"
)

// The header of a session's datagram is its type, the session index (uplink only) and a sequence field, which holds a
// distance and the low bits of the counter. The header is the associated data, and the whole counter is the nonce.
const (
	indexSize, sequenceSize = 3, 2
	indexLimit              = 1 << (8 * indexSize)
	downlinkHeaderSize      = 1 + sequenceSize
	uplinkHeaderSize        = downlinkHeaderSize + indexSize

	ackTagSize = 8

	counterBits = 10
	counterMask = 1<<counterBits - 1
	maxDistance = math.MaxUint16 >> counterBits
	// maxCounterAge is how far below the highest received counter a sequence field can point. It covers the replay window.
	maxCounterAge = 128
)

// packet is a decrypted datagram.
type packet struct {
	kind    byte
	counter uint32
	// distance is counter minus the counter of the first datagram of the same frame.
	distance uint32
	payload  []byte
}

// sessionKeys protects the datagrams of one direction.
type sessionKeys struct {
	// cipher is that of Noise's transport messages. The noise package's own allocates each nonce.
	cipher cipher.AEAD
	ackKey [sha256.Size]byte
}

// newSessionKeys takes the key of a Noise cipher state.
func newSessionKeys(key [keySize]byte) sessionKeys {
	aead, err := chacha20poly1305.New(key[:])
	if err != nil {
		panic(err) // The key size is a constant.
	}
	return sessionKeys{aead, sha256.Sum256(append(key[:], "mixledger acknowledgement key"...))}
}

func isAck(kind byte) bool { return kind == typeAck || kind == typeDelayedAck }

// appendAckTag appends the tag of an acknowledgement, which is not encrypted. One forged in 2^64 datagrams would do what
// anybody on the path can do by dropping or delaying one. The output is truncated, so it cannot be extended.
func (k *sessionKeys) appendAckTag(buffer []byte, counter uint32, datagram []byte) []byte {
	input := binary.BigEndian.AppendUint32(append(make([]byte, 0, sha256.BlockSize), k.ackKey[:]...), counter)
	tag := sha256.Sum256(append(input, datagram...))
	return append(buffer, tag[:ackTagSize]...)
}

func appendIndex(data []byte, index uint32) []byte {
	return append(data, byte(index>>16), byte(index>>8), byte(index))
}

func decodeIndex(data []byte) uint32 {
	return uint32(data[0])<<16 | uint32(binary.BigEndian.Uint16(data[1:]))
}

// getNonce returns Noise's nonce for counter, which is valid until the next call.
func (c *channel) getNonce(counter uint32) []byte {
	binary.LittleEndian.PutUint32(c.nonce[4:], counter)
	return c.nonce[:]
}

// seal returns the datagram with the next counter, whose payload is prefix and then content.
func (c *channel) seal(kind byte, distance uint32, prefix, content []byte) []byte {
	datagram := append(make([]byte, 0, uplinkHeaderSize+len(prefix)+len(content)+tagSize), kind)
	if c.isPhone {
		datagram = appendIndex(datagram, c.index)
	} else if c.isIsolated {
		datagram[0] |= flagIsolated
	}
	header := binary.BigEndian.AppendUint16(datagram, uint16(distance<<counterBits|c.nextCounter&counterMask))
	plaintext := append(append(header, prefix...), content...)[len(header):]
	counter := c.nextCounter
	if c.nextCounter++; isAck(kind) {
		datagram = header[:len(header)+len(plaintext)]
		return c.sendKeys.appendAckTag(datagram, counter, datagram)
	}
	sealed := c.sendKeys.cipher.Seal(plaintext[:0], c.getNonce(counter), plaintext, header)
	return header[:len(header)+len(sealed)]
}

// expandCounter returns the first counter with the low bits of sequence that is at most maxCounterAge below highest.
func expandCounter(sequence, highest uint32) uint32 {
	lowest := highest - min(highest, maxCounterAge)
	return lowest + (sequence-lowest)&counterMask
}

func (c *channel) open(now time.Time, datagram []byte) (packet, error) {
	headerSize := uplinkHeaderSize
	if c.isPhone {
		headerSize = downlinkHeaderSize
	}
	if len(datagram) < headerSize+ackTagSize || len(datagram) > maxDatagramSize {
		return packet{}, ErrMalformed
	}
	sequence := uint32(binary.BigEndian.Uint16(datagram[headerSize-sequenceSize:]))
	counter := expandCounter(sequence, uint32(c.counters.Highest()))
	payload, isAuthentic := c.openPayload(counter, datagram, headerSize)
	if !isAuthentic {
		return packet{}, ErrMalformed
	}
	if !c.counters.Add(uint64(counter)) {
		return packet{}, ErrReplay
	}
	c.lastHeard = now
	if c.isPhone && c.isNewest(counter) {
		c.isIsolated = datagram[0]&flagIsolated != 0
	}
	return packet{datagram[0] &^ flagIsolated, counter, sequence >> counterBits, payload}, nil
}

// openPayload returns a part of datagram for an acknowledgement, and otherwise a new slice.
func (c *channel) openPayload(counter uint32, datagram []byte, headerSize int) (payload []byte, isAuthentic bool) {
	if isAck(datagram[0] &^ flagIsolated) {
		content, tag := datagram[:len(datagram)-ackTagSize], datagram[len(datagram)-ackTagSize:]
		expected := c.receiveKeys.appendAckTag(make([]byte, 0, ackTagSize), counter, content)
		return content[headerSize:], subtle.ConstantTimeCompare(tag, expected) == 1
	}
	payload, err := c.receiveKeys.cipher.Open(nil, c.getNonce(counter), datagram[headerSize:], datagram[:headerSize])
	return payload, err == nil
}

// isNewest reports whether counter is the highest that was received.
func (c *channel) isNewest(counter uint32) bool { return uint64(counter) == c.counters.Highest() }
