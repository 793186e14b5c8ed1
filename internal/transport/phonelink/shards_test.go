package phonelink

import (
	"bytes"
	"crypto/rand"
	"math/bits"
	"testing"
)

func TestAnyThreeShardsRestoreAFrameOnce(t *testing.T) {
	var assembly shardAssembly
	var frameID uint32
	for _, size := range []int{1, 2, 3, 527, MaxFrameSize} {
		frame := make([]byte, size)
		_, _ = rand.Read(frame)
		for arrived := range uint(1 << shardCount) {
			var restoredCount, ackCount int
			for index, shard := range encodeShards(frame) {
				if arrived>>index&1 == 0 {
					continue
				}
				restored, shouldAcknowledge := assembly.add(packet{typeShard, frameID + uint32(index), append([]byte{byte(index)}, shard...)})
				if restored != nil && !bytes.Equal(restored, frame) {
					t.Fatalf("shards %06b of %d bytes restore another frame", arrived, size)
				} else if restored != nil {
					restoredCount++
				}
				if shouldAcknowledge {
					ackCount++
				}
			}
			surplus := max(bits.OnesCount(arrived)-dataShardCount+1, 0)
			if frameID += shardCount; restoredCount != min(surplus, 1) || ackCount != min(surplus, shardAckCount) {
				t.Fatalf("shards %06b gave %d frames and %d acknowledgements", arrived, restoredCount, ackCount)
			}
		}
	}
}

func FuzzShardAssembly(f *testing.F) {
	f.Add([]byte{0, 9}, []byte{1, 9}, []byte{5, 9, 9})
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		var assembly shardAssembly
		for count, payload := range [][]byte{first, second, third} {
			if len(payload) == 0 {
				return
			}
			if frame, _ := assembly.add(packet{typeShard, uint32(payload[0]), payload}); frame != nil && count+1 < dataShardCount {
				t.Fatalf("%d shards restored %x", count+1, frame)
			}
		}
	})
}
