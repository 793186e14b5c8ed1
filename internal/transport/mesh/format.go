package mesh

import (
	"encoding/binary"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/transport/egress"
	"github.com/bilvana/mixledger/internal/transport/replaywindow"
)

// The formats are specified in docs/protocol/mesh.md.

// Every datagram starts with a type byte and a 24-bit session index.
const (
	typeInitiation = 1
	typeResponse   = 2
	typeTransport  = 3

	indexMask = 1<<24 - 1
)

const (
	tagSize             = 16
	transportHeaderSize = 4 + 8
	fragmentHeaderSize  = 4 + 4 + 2 + 2
	fragmentOverhead    = transportHeaderSize + fragmentHeaderSize + tagSize

	// MaxMessageSize is the size of the largest message.
	MaxMessageSize = 256 << 10
	// DefaultDatagramSize fits an MTU of 1,500 bytes over IPv4 and IPv6.
	DefaultDatagramSize = 1452
	// DefaultFragmentSize is the number of message bytes in a datagram of DefaultDatagramSize.
	DefaultFragmentSize = DefaultDatagramSize - fragmentOverhead

	minDatagramSize  = 1200
	maxFragmentCount = 256
)

// The first byte of a frame holds these flags and the class.
const (
	flagAck      = 0x80
	flagReliable = 0x40
)

// IsMeshDatagram reports whether data belongs to the mesh and not to the phone link.
func IsMeshDatagram(data []byte) bool { return len(data) > 0 && data[0] < 0x80 }

func appendPrefix(buffer []byte, datagramType uint8, index uint32) []byte {
	return binary.BigEndian.AppendUint32(buffer, uint32(datagramType)<<24|index)
}

// fragmentFrame is one piece of a message.
type fragmentFrame struct {
	class        egress.Class
	reliable     bool
	messageSize  int
	messageID    uint32
	fragmentSize int // of every fragment of the message but the last
	index        int
	data         []byte
}

// countFragments returns the number of fragments of a message. An empty message has one.
func countFragments(messageSize, fragmentSize int) int {
	return max(1, (messageSize+fragmentSize-1)/fragmentSize)
}

func (f *fragmentFrame) append(buffer []byte) []byte {
	flags := uint32(f.class)
	if f.reliable {
		flags |= flagReliable
	}
	buffer = binary.BigEndian.AppendUint32(buffer, flags<<24|uint32(f.messageSize))
	buffer = binary.BigEndian.AppendUint32(buffer, f.messageID)
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(f.fragmentSize))
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(f.index))
	return append(buffer, f.data...)
}

// decodeFragment accepts only a frame whose data lies exactly where its index says.
func decodeFragment(plaintext []byte) (f fragmentFrame, ok bool) {
	reader := wire.NewReader(plaintext)
	first := reader.Uint32()
	f.class = egress.Class(first>>24) &^ flagReliable
	f.reliable = first>>24&flagReliable != 0
	f.messageSize = int(first & (1<<24 - 1))
	f.messageID = reader.Uint32()
	f.fragmentSize = int(reader.Uint16())
	f.index = int(reader.Uint16())
	f.data = reader.Rest()
	if reader.Finish() != nil || f.class >= egress.ClassCount || f.messageSize > MaxMessageSize || f.fragmentSize == 0 {
		return f, false
	}
	fragmentCount := countFragments(f.messageSize, f.fragmentSize)
	return f, fragmentCount <= maxFragmentCount && f.index < fragmentCount &&
		len(f.data) == min(f.fragmentSize, f.messageSize-f.index*f.fragmentSize)
}

// ackFrame is a copy of the newest words of the sender's replay window.
type ackFrame struct {
	class   egress.Class // of the fragments that caused it; used only for statistics
	highest uint64       // the highest counter received
	words   []byte       // 64-bit words, starting with the one that holds highest
}

// appendAck encodes the part of received from the counter lowest upwards.
func appendAck(buffer []byte, class egress.Class, received *replaywindow.Long, lowest uint64) []byte {
	buffer = append(buffer, flagAck|byte(class))
	buffer = binary.BigEndian.AppendUint64(buffer, received.Highest())
	highestWord := received.Highest() / 64
	for age := range min(highestWord-lowest/64+1, replaywindow.LongWordCount) {
		buffer = binary.BigEndian.AppendUint64(buffer, received.GetWord(age))
	}
	return buffer
}

func decodeAck(plaintext []byte) (a ackFrame, ok bool) {
	reader := wire.NewReader(plaintext)
	a.class = egress.Class(reader.Uint8() ^ flagAck)
	a.highest = reader.Uint64()
	a.words = reader.Rest()
	return a, reader.Finish() == nil && a.class < egress.ClassCount && len(a.words)%8 == 0
}

// contains reports whether the frame acknowledges counter, which is at most highest.
func (a *ackFrame) contains(counter uint64) bool {
	age := a.highest/64 - counter/64
	return age < uint64(len(a.words)/8) && binary.BigEndian.Uint64(a.words[age*8:])>>(counter%64)&1 != 0
}
