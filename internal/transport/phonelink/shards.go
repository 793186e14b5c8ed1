package phonelink

import (
	"slices"
	"time"

	"github.com/klauspost/reedsolomon"
)

// On a link whose round trip is too long to wait for, a phone sends a frame that has a deadline as shardCount
// datagrams, any dataShardCount of which restore it. At 5% independent loss that fails once in 10,000
// frames, like three attempts, and saves the 1.3 s of a timeout. See journal/phone-lead-time.md.
const (
	dataShardCount, shardCount = 3, 6
	// codedLinkRTT separates 2G from faster links, on which retransmission costs less data and little time.
	codedLinkRTT = 700 * time.Millisecond
	// codedLeadMargin covers the error of a young estimate and a short stall, as a timeout does on other links.
	codedLeadMargin = 80 * time.Millisecond
	// shardAckCount is the number of shards of a restored frame that the entry acknowledges.
	shardAckCount = 2
)

var shardCodec = func() reedsolomon.Encoder {
	codec, err := reedsolomon.New(dataShardCount, shardCount-dataShardCount, reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		panic(err) // Both counts are constants.
	}
	return codec
}()

// GetShardSize returns the size of each shard of a frame of frameSize bytes.
func GetShardSize(frameSize int) int { return (frameSize + dataShardCount) / dataShardCount }

// encodeShards codes the count of padding bytes, the padding and frame.
func encodeShards(frame []byte) [][]byte {
	padding := (dataShardCount - (1+len(frame))%dataShardCount) % dataShardCount
	shards, err := shardCodec.Split(slices.Concat([]byte{byte(padding)}, make([]byte, padding), frame))
	if err == nil {
		err = shardCodec.Encode(shards)
	}
	if err != nil {
		panic(err) // The data is not empty, and the shards have equal sizes.
	}
	return shards
}

// shardAssemblies holds the two newest coded frames, whose shards can interleave.
type shardAssemblies [2]shardAssembly

// add passes received to the assembly of its frame, or else to the older one.
func (a *shardAssemblies) add(received packet) (frame []byte, shouldAcknowledge bool) {
	id, selected := received.counter-received.distance, &a[0]
	if a[0].frameID != id && (a[1].frameID == id || a[1].frameID < a[0].frameID) {
		selected = &a[1]
	}
	return selected.add(received)
}

// shardAssembly holds the shards of one coded frame.
type shardAssembly struct {
	frameID uint32
	count   int
	shards  [shardCount][]byte
}

// add returns the frame once, when received completes it, and whether to acknowledge received.
func (a *shardAssembly) add(received packet) (frame []byte, shouldAcknowledge bool) {
	index := received.distance
	if index >= shardCount || index > received.counter || received.counter-index < a.frameID {
		return nil, false
	}
	if id := received.counter - index; id != a.frameID {
		*a = shardAssembly{frameID: id}
	}
	if a.count++; a.count > dataShardCount {
		return nil, a.count < dataShardCount+shardAckCount
	}
	if a.shards[index] = received.payload; a.count < dataShardCount {
		return nil, false
	}
	shards := a.shards
	a.shards = [shardCount][]byte{}
	if shardCodec.ReconstructData(shards[:]) != nil {
		return nil, false
	}
	data := slices.Concat(shards[:dataShardCount]...)
	return data[min(1+int(data[0]), len(data)):], true
}
