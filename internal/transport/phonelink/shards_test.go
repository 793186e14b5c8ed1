package phonelink

import (
	"bytes"
	"crypto/rand"
	"math/bits"
	"slices"
	"testing"
	"time"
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
				restored, shouldAcknowledge := assembly.add(packet{typeShard, frameID + uint32(index), uint32(index), shard})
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
			if frame, _ := assembly.add(packet{typeShard, uint32(payload[0]), uint32(payload[0]), payload[1:]}); frame != nil && count+1 < dataShardCount {
				t.Fatalf("%d shards restored %x", count+1, frame)
			}
		}
	})
}

func TestSecondHalvesOfTwoInterleavedFramesRestoreBoth(t *testing.T) {
	runFixture(t, func(f *fixture) {
		link, _ := f.connect()
		link.channel.rtt.Reset(time.Second, time.Second)
		dueAt := time.Now().Add(link.ComputeLead() + link.Timeout())
		frames := [][]byte{bytes.Repeat([]byte{1}, 500), bytes.Repeat([]byte{2}, 500)}
		for _, frame := range frames {
			must(0, link.SendWithinLead(time.Now(), frame, dueAt, dueAt))
		}
		time.Sleep(time.Until(link.Flush(time.Now(), f.sendUp)))
		first := f.takeUp()
		link.Flush(time.Now(), f.sendUp)
		second := f.takeUp()
		if len(first) != shardCount || len(second) != shardCount {
			f.t.Fatalf("%d and then %d shards left, expected %d each time", len(first), len(second), shardCount)
		}
		f.exchange(phoneAddress, first[0], first[4], second[0], second[2], second[3], second[5])
		if !slices.EqualFunc(f.frames, frames, bytes.Equal) {
			f.t.Errorf("%d frames were restored, expected both", len(f.frames))
		}
	})
}

func TestCopiesOfACodedFramesRetransmissionLeaveApartAndInTime(t *testing.T) {
	runFixture(t, func(f *fixture) {
		link, _ := f.connect()
		link.channel.rtt.Reset(time.Second, time.Second)
		lead := link.ComputeLead() + link.Timeout()
		must(0, link.SendWithinLead(time.Now(), []byte{1}, time.Now().Add(lead), time.Now().Add(lead)))
		copies := listSendOffsets(link)[shardCount:]
		if len(copies) != 2 || copies[1]-copies[0] < 150*time.Millisecond || copies[1]+link.RTT()/2 > lead {
			f.t.Errorf("copies left at %v of a lead of %v, expected two that are 150 ms apart and in time", copies, lead)
		}
	})
}
