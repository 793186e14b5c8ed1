package sphinx

import (
	"crypto/subtle"
	"errors"
	"time"

	"github.com/bilvana/mixledger/internal/crypto/curve"
)

var (
	// ErrHeaderMAC reports a header that was altered or built for another key.
	// The packet is unchanged, so the caller can try another key.
	ErrHeaderMAC = errors.New("sphinx: header MAC mismatch")
	// ErrUnknownCommand reports an authentic header with an undefined command.
	ErrUnknownCommand = errors.New("sphinx: unknown routing command")
	// ErrPayloadIntegrity reports a delivered payload that was altered in transit.
	ErrPayloadIntegrity = errors.New("sphinx: payload integrity check failed")
)

// Result is the outcome of one unwrap. If Err is set, the other fields are zero.
type Result struct {
	Err     error
	Command Command
	// Next is set for CommandForward.
	Next  uint16
	Delay time.Duration
	Slot  uint32
	// ReplayTag is equal for all packets that share this hop's header.
	ReplayTag [16]byte
	// Address is set for CommandReply.
	Address ReplyAddress
	// Body is set for CommandDeliver. It has BodySize bytes and aliases the packet.
	Body []byte
	// ReplyBlock is set for CommandDeliver.
	ReplyBlock ReplyBlock
}

// unwrapChunkSize is the number of key agreements per call to the curve package.
const unwrapChunkSize = 32

// UnwrapBatch removes one layer from each packet in place and overwrites
// results[i] for packets[i]; results must be at least as long as packets. The
// cost per packet is lowest for batches of eight or more.
func UnwrapBatch(privateKey *[32]byte, packets []*Packet, results []Result) {
	buffer := make([][keySize]byte, 2*min(len(packets), unwrapChunkSize))
	defer clear(buffer)
	for start := 0; start < len(packets); start += unwrapChunkSize {
		chunk := packets[start:min(start+unwrapChunkSize, len(packets))]
		scalars, secrets := buffer[:len(chunk)], buffer[len(chunk):2*len(chunk)]
		for i, packet := range chunk {
			scalars[i], secrets[i] = *privateKey, [keySize]byte(packet[:])
		}
		curve.X25519Batch(secrets, scalars, secrets)
		for i, packet := range chunk {
			results[start+i] = unwrapPacket(packet, &secrets[i])
		}
	}
}

func unwrapPacket(packet *Packet, secret *[keySize]byte) Result {
	var keys hopKeys
	keys.derive(secret, (*[keySize]byte)(packet[:]))
	routing := packet[routingOffset:HeaderSize]
	mac := keys.computeMAC(routing)
	if subtle.ConstantTimeCompare(mac[:], packet[keySize:routingOffset]) != 1 || curve.IsZero(secret) {
		return Result{Err: ErrHeaderMAC}
	}

	// Decrypting the routing extended with zeros restores the header's length.
	plaintext := keys.routingStream
	subtle.XORBytes(plaintext[:], plaintext[:], routing)
	copy(packet[:HeaderSize], plaintext[instructionSize:])
	payload := packet.Payload()
	keys.payload.decrypt(payload)

	decoded := decodeInstruction(plaintext[:])
	result := Result{Command: decoded.command, Delay: decoded.delay, Slot: decoded.slot, ReplayTag: keys.replayTag}
	switch decoded.command {
	case CommandForward:
		result.Next = decoded.next
	case CommandReply:
		result.Address = decodeAddress(plaintext[instructionSize:])
	case CommandDeliver:
		if !isIntact(payload) {
			return Result{Err: ErrPayloadIntegrity}
		}
		result.ReplyBlock.decode(payload[integritySize:], &keys)
		result.Body = payload[integritySize+replyBlockSize:]
	default:
		return Result{Err: ErrUnknownCommand}
	}
	return result
}
