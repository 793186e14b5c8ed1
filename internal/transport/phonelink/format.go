// Package phonelink carries frames between a phone and its entry over UDP.
//
// A session starts with one Noise IK round trip, in which the phone shows its device
// token. After that every frame is encrypted, and retransmitted until it has arrived or its
// deadline has passed, whatever it holds. Frames are delivered at most once and in any order.
// The response and every acknowledgement to the phone carry the entry's network time.
//
// Server is the entry's side. Handshake and Link are the phone's side; they have no
// I/O, clock or goroutine. docs/protocol/phone-link.md gives the formats.
package phonelink

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/flynn/noise"

	"github.com/bilvana/mixledger/internal/crypto/curve"
	"github.com/bilvana/mixledger/internal/crypto/token"
)

// The first byte of a datagram. Values below 0x80 belong to the validator mesh.
const (
	typeInitiation byte = 0x80 + iota
	typeResponse
	typeFrame
	typeAck
	typeClose
	typePathChallenge
	typePathResponse
	typeLookupRequest
	typeLookupResponse
	typeShard
	typeStatusRequest
	typeStatusResponse
	typeSourceChallenge
	typeDelayedAck // from a backlogged entry; its round trip is not typical
	typePeriodicFrame
	typeHeldFrame // a periodic frame that needs no acknowledgement
	typeRepeatRequest
	typeDeferral

	// flagIsolated is added to the type of an entry's encrypted datagrams while it is cut off from the other validators.
	flagIsolated byte = 0x40
)

const (
	attemptIDSize = 4
	tagSize       = 16
	keySize       = 32
	timeSize      = 6
	// An acknowledgement holds the low bits of a counter and, from the entry, the arrival time.
	ackCounterSize = 2

	handshakeHeaderSize = 1 + attemptIDSize
	initiationSize      = handshakeHeaderSize + keySize + keySize + tagSize + token.Size + tagSize
	// An accepting response holds status, session index, receive time, hold time and repeat number.
	responseFieldsSize = 1 + indexSize + timeSize + 2 + 1
	responseOverhead   = handshakeHeaderSize + keySize + responseFieldsSize + tagSize

	// maxDatagramSize fits an MTU of 1,280 bytes with IPv6 and UDP headers.
	maxDatagramSize = 1280 - 48

	// InitiationSize is the size of a handshake's datagram without a cookie.
	InitiationSize = initiationSize
	// MaxHandshakeFrameSize keeps the response no larger than the initiation, so that a
	// forged source address gains no amplification.
	MaxHandshakeFrameSize = initiationSize - responseOverhead
	// UplinkOverhead is the bytes that a phone's datagram adds to a frame. An entry's adds fewer.
	UplinkOverhead = uplinkHeaderSize + tagSize
	// MaxFrameSize is the size of the largest frame in bytes.
	MaxFrameSize = maxDatagramSize - UplinkOverhead
)

// The first byte of a response's payload.
const (
	statusAccepted byte = iota
	statusNotReady
	statusTokenInvalid
	statusTokenExpired
	statusAcceptedIsolated
)

var (
	// ErrMalformed reports a datagram that does not parse or authenticate.
	ErrMalformed = errors.New("phonelink: malformed or unauthenticated datagram")
	// ErrReplay reports a datagram whose counter was already received.
	ErrReplay = errors.New("phonelink: replayed datagram")
	// ErrFrameSize reports a frame larger than MaxFrameSize.
	ErrFrameSize = errors.New("phonelink: frame exceeds MaxFrameSize")
	// ErrQueueFull reports that too many frames await an acknowledgement.
	ErrQueueFull = errors.New("phonelink: send queue is full")
	// ErrSessionClosed reports a send on a session that has ended.
	ErrSessionClosed = errors.New("phonelink: session is closed")
	// ErrNotReady reports an entry that has no free session.
	ErrNotReady = errors.New("phonelink: entry is not ready")
)

// IsDatagram reports whether data belongs to this protocol and not to the validator mesh.
func IsDatagram(data []byte) bool { return len(data) > 0 && data[0] >= typeInitiation }

// DerivePublicKey returns the X25519 public key of privateKey.
func DerivePublicKey(privateKey [32]byte) [32]byte {
	var publicKey [1][32]byte
	curve.X25519BaseBatch(publicKey[:], [][32]byte{privateKey})
	return publicKey[0]
}

func newKeyPair(privateKey [32]byte) noise.DHKey {
	publicKey := DerivePublicKey(privateKey)
	return noise.DHKey{Private: privateKey[:], Public: publicKey[:]}
}

// newNoiseState starts an IK handshake. serverKey is nil on the server.
func newNoiseState(exchange noise.DHFunc, networkID [32]byte, keyPair noise.DHKey, serverKey []byte) (*noise.HandshakeState, error) {
	return noise.NewHandshakeState(noise.Config{
		// ChaCha20-Poly1305 is constant-time on phones without AES instructions, and its state is 32 bytes.
		CipherSuite:   noise.NewCipherSuite(exchange, noise.CipherChaChaPoly, noise.HashSHA256),
		Pattern:       noise.HandshakeIK,
		Initiator:     serverKey != nil,
		Prologue:      append([]byte("mixledger phone link v3\x00"), networkID[:]...),
		StaticKeypair: keyPair,
		PeerStatic:    serverKey,
	})
}

// appendTime appends Unix milliseconds as 48 bits.
func appendTime(data []byte, instant time.Time) []byte {
	var encoded [8]byte
	binary.BigEndian.PutUint64(encoded[:], uint64(instant.UnixMilli()))
	return append(data, encoded[8-timeSize:]...)
}

func decodeTime(data []byte) time.Time {
	var encoded [8]byte
	copy(encoded[8-timeSize:], data)
	return time.UnixMilli(int64(binary.BigEndian.Uint64(encoded[:])))
}

// isPublicResponse reports whether a datagram that a Server sends is one that anybody can cause, without a token.
func isPublicResponse(data []byte) bool {
	return IsDatagram(data) &&
		(data[0] == typeLookupResponse || data[0] == typeStatusResponse || data[0] == typeSourceChallenge || data[0] == typeDeferral)
}

// IsSessionDatagram reports whether a datagram that a Server sends belongs to a confirmed session.
func IsSessionDatagram(data []byte) bool {
	return IsDatagram(data) && data[0] != typeResponse && !isPublicResponse(data)
}
