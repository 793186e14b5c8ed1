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
	typeChallenge  = 4

	indexMask = 1<<24 - 1
)

const (
	tagSize             = 16
	counterSize         = 6
	transportHeaderSize = 4 + counterSize
	datagramOverhead    = transportHeaderSize + tagSize
	fragmentHeaderSize  = 4 + 4 + 2 + 2
	messageHeaderSize   = 1 + 4 + 2
	fragmentOverhead    = datagramOverhead + fragmentHeaderSize

	// MaxMessageSize is the size of the largest message.
	MaxMessageSize = 256 << 10
	// DefaultDatagramSize fits an MTU of 1,500 bytes over IPv4 and IPv6.
	DefaultDatagramSize = 1452
	// DefaultFragmentSize is the number of message bytes in a datagram of DefaultDatagramSize.
	DefaultFragmentSize = DefaultDatagramSize - fragmentOverhead

	// minDatagramSize is assumed to pass every path.
	minDatagramSize = 1200
	// maxFragmentCount includes the parity fragment.
	maxFragmentCount = 256
)

// The first byte of a frame holds its kind in the high bits, and the flags and class or the signals below them.
const (
	kindPadding  = 0 << 5 // extends to the end of the datagram
	kindMessage  = 1 << 5
	kindFragment = 2 << 5
	kindAck      = 3 << 5
	kindSignals  = 4 << 5
	kindMask     = 7 << 5

	flagReliable = 0x10
	// flagDeferAck says that the sender expects to send more soon, so that one acknowledgement can cover it all.
	flagDeferAck = 0x08
	classMask    = 0x07
)

// readClass returns the class in the first byte of a frame. An unknown one counts as the lowest priority.
func readClass(first byte) egress.Class {
	return min(egress.Class(first&classMask), egress.ClassCount-1)
}

// IsMeshDatagram reports whether data belongs to the mesh and not to the phone link.
func IsMeshDatagram(data []byte) bool { return len(data) > 0 && data[0] < 0x80 }

func appendPrefix(buffer []byte, datagramType uint8, index uint32) []byte {
	return binary.BigEndian.AppendUint32(buffer, uint32(datagramType)<<24|index)
}

func appendCounter(buffer []byte, counter uint64) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(buffer, uint16(counter>>32)), uint32(counter))
}

func readCounter(reader *wire.Reader) uint64 {
	return uint64(reader.Uint16())<<32 | uint64(reader.Uint32())
}

// fragmentFrame is a whole message or one piece of it.
type fragmentFrame struct {
	class        egress.Class
	reliable     bool
	defersAck    bool
	messageSize  int
	messageID    uint32
	fragmentSize int // of every fragment of the message but the last
	// index equals the number of fragments for the parity fragment, which is the XOR of the others.
	index int
	data  []byte
}

// countFragments returns the number of fragments of a message, without parity. An empty message has one.
func countFragments(messageSize, fragmentSize int) int {
	return max(1, (messageSize+fragmentSize-1)/fragmentSize)
}

func (f *fragmentFrame) isParity() bool {
	return f.index == countFragments(f.messageSize, f.fragmentSize)
}

func (f *fragmentFrame) isWhole() bool { return f.index == 0 && f.messageSize <= f.fragmentSize }

func (f *fragmentFrame) getDataSize() int {
	if f.isParity() {
		return f.fragmentSize
	}
	return min(f.fragmentSize, f.messageSize-f.index*f.fragmentSize)
}

func (f *fragmentFrame) getEncodedSize() int {
	if f.isWhole() {
		return messageHeaderSize + f.messageSize
	}
	return fragmentHeaderSize + f.getDataSize()
}

func (f *fragmentFrame) append(buffer []byte) []byte {
	flags := byte(f.class)
	if f.reliable {
		flags |= flagReliable
	}
	if f.defersAck {
		flags |= flagDeferAck
	}
	if f.isWhole() {
		buffer = binary.BigEndian.AppendUint32(append(buffer, kindMessage|flags), f.messageID)
		return append(binary.BigEndian.AppendUint16(buffer, uint16(f.messageSize)), f.data...)
	}
	buffer = binary.BigEndian.AppendUint32(append(buffer, kindFragment|flags), f.messageID)
	buffer = binary.BigEndian.AppendUint16(append(buffer, byte(f.messageSize>>16)), uint16(f.messageSize))
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(f.fragmentSize))
	return append(binary.BigEndian.AppendUint16(buffer, uint16(f.index)), f.data...)
}

// readFragment reads a message or fragment frame after its first byte, and checks that its data lies inside the message.
func readFragment(first byte, reader *wire.Reader) (f fragmentFrame, ok bool) {
	f.class, f.reliable, f.defersAck = readClass(first), first&flagReliable != 0, first&flagDeferAck != 0
	f.messageID = reader.Uint32()
	if first&kindMask == kindMessage {
		f.messageSize = int(reader.Uint16())
		f.fragmentSize = max(f.messageSize, 1)
	} else {
		f.messageSize = int(reader.Uint8())<<16 | int(reader.Uint16())
		f.fragmentSize, f.index = int(reader.Uint16()), int(reader.Uint16())
		if f.messageSize > MaxMessageSize || f.fragmentSize == 0 || f.fragmentSize > f.messageSize {
			return f, false
		}
		if count := countFragments(f.messageSize, f.fragmentSize); count >= maxFragmentCount || f.index > count {
			return f, false
		}
	}
	f.data = reader.Bytes(f.getDataSize())
	return f, reader.Err() == nil
}

// ackFrame is a copy of the newest words of the sender's replay window.
type ackFrame struct {
	class   egress.Class // of the fragments that caused it; used only for statistics
	highest uint64       // the highest counter received
	words   []byte       // 64-bit words, starting with the one that holds highest
}

// appendAck encodes the part of received from the counter lowest upwards.
func appendAck(buffer []byte, class egress.Class, received *replaywindow.Long, lowest uint64) []byte {
	wordCount := min(received.Highest()/64-lowest/64+1, replaywindow.LongWordCount)
	buffer = append(appendCounter(append(buffer, kindAck|byte(class)), received.Highest()), byte(wordCount))
	for age := range wordCount {
		buffer = binary.BigEndian.AppendUint64(buffer, received.GetWord(age))
	}
	return buffer
}

func readAck(first byte, reader *wire.Reader) (a ackFrame, ok bool) {
	a.class, a.highest = readClass(first), readCounter(reader)
	a.words = reader.Bytes(8 * int(reader.Uint8()))
	return a, reader.Err() == nil
}

// hasBit reports whether the frame has a bit for counter, which is at most highest.
func (a *ackFrame) hasBit(counter uint64) bool {
	return a.highest/64-counter/64 < uint64(len(a.words)/8)
}

// contains reports whether the frame acknowledges counter, which is at most highest.
func (a *ackFrame) contains(counter uint64) bool {
	return a.hasBit(counter) && binary.BigEndian.Uint64(a.words[(a.highest/64-counter/64)*8:])>>(counter%64)&1 != 0
}
