package invariants

import (
	"fmt"
	"maps"
	"slices"

	"github.com/bilvana/mixledger/internal/lab/bench/record"
)

const (
	slotMs = 10_000
	// An uplink datagram holds an onion or a shard of one, unless it has at most maxControlBytes or the size
	// of a handshake initiation or a lookup request. All sizes include the IPv4 and UDP headers.
	maxControlBytes, initiationBytes, lookupBytes = 100, 713, 828
	// cookieInitiationBytes is the size of an initiation to a congested entry.
	cookieInitiationBytes = initiationBytes + 8
	// A coded onion is shardsPerOnion datagrams. Each has linkOverheadBytes and one of dataShardCount parts
	// of the frame and a padding byte.
	shardsPerOnion, dataShardCount, linkOverheadBytes = 6, 3, 50
	// maxShardBytes separates shards from whole onions, each of which has room for a request of 128 B.
	maxShardBytes = 256
	// maxWindowCount bounds the memory of a capture: phones times slots.
	maxWindowCount = 1 << 27
)

// The counters of one phone in one window.
const (
	counterOnions = iota // in units of 1 / shardsPerOnion, retransmissions included
	counterUplinkBytes
	counterDownlinkBytes
	counterCount
)

var counterNames = [counterCount]string{"sixths of onions sent", "bytes sent", "bytes received"}

// capture is packets.csv.gz, summed per phone and window. Window w is centred on the slot boundary at
// (w + 1) * slotMs, so that it holds that slot's payload packet whatever the phone's lead.
type capture struct {
	windowCount int
	counters    [][counterCount]uint32 // indexed by phone * windowCount + window
	onionSizes  map[uint16]int
}

func computeWindowStartMs(window int) int64 { return int64(window)*slotMs + slotMs/2 }

// findWindow returns -1 for a time before the first window.
func findWindow(timeMs int64) int64 {
	if timeMs < slotMs/2 {
		return -1
	}
	return (timeMs - slotMs/2) / slotMs
}

// readCapture reads the whole windows before the last payment was offered. Every phone runs until then.
func readCapture(r *evidence) (*capture, error) {
	windowCount, phoneCount := int64(0), r.scenario.Phones.Count
	for _, p := range r.Payments {
		windowCount = max(windowCount, findWindow(p.OfferedMs))
	}
	if windowCount > int64(maxWindowCount/phoneCount) {
		return nil, fmt.Errorf("%d phones times %d slots exceed %d", phoneCount, windowCount, maxWindowCount)
	}
	c := &capture{windowCount: int(windowCount), counters: make([][counterCount]uint32, phoneCount*int(windowCount)), onionSizes: map[uint16]int{}}
	return c, record.VisitPackets(r.directory, phoneCount, c.addPacket)
}

func (c *capture) addPacket(packet record.Packet) {
	isRequest := packet.Bytes == initiationBytes || packet.Bytes == cookieInitiationBytes || packet.Bytes == lookupBytes
	isOnion := packet.Uplink && packet.Bytes > maxControlBytes && !isRequest
	if isOnion {
		c.onionSizes[packet.Bytes]++
	}
	window := findWindow(packet.TimeMs)
	if window < 0 || window >= int64(c.windowCount) {
		return
	}
	counters := &c.counters[int(packet.Phone)*c.windowCount+int(window)]
	if !packet.Uplink {
		counters[counterDownlinkBytes] += uint32(packet.Bytes)
		return
	}
	if counters[counterUplinkBytes] += uint32(packet.Bytes); isOnion && packet.Bytes <= maxShardBytes {
		counters[counterOnions]++
	} else if isOnion {
		counters[counterOnions] += shardsPerOnion
	}
}

// hasOneOnionSize reports whether all onions have one size, whether they are whole or coded.
func (c *capture) hasOneOnionSize() bool {
	sizes := slices.Sorted(maps.Keys(c.onionSizes))
	if len(sizes) != 2 {
		return len(sizes) == 1
	}
	return sizes[0] <= maxShardBytes && sizes[0] == linkOverheadBytes+(sizes[1]-linkOverheadBytes+dataShardCount)/dataShardCount
}
