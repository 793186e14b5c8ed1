package egress

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

type discardingConn struct{ net.Conn }

func (discardingConn) Write(data []byte) (int, error) { return len(data), nil }

type discardingListener struct{ net.Listener }

func (discardingListener) Accept() (net.Conn, error) { return discardingConn{}, nil }

func TestStreamsGetWhatDatagramsLeaveOfTheUplink(t *testing.T) {
	const bytesPerSecond = int(uplinkBitsPerSecond / 8 * pacingFraction)
	var start time.Time
	departures, _ := runScheduler(t, Config{UplinkBitsPerSecond: uplinkBitsPerSecond}, func(s *Scheduler) {
		start = time.Now()
		sendDatagrams(s, ClassBulk, bytesPerSecond/wireSize)
		conn, _ := s.PaceListener(discardingListener{}).Accept()
		count, err := conn.Write(make([]byte, bytesPerSecond))
		if duration := time.Since(start); err != nil || count != bytesPerSecond || duration < 2*time.Second || duration > 2500*time.Millisecond {
			t.Errorf("Write returned %d, %v after %v, expected %d after 2 to 2.5 s", count, err, duration, bytesPerSecond)
		}
	})
	if duration := departures[len(departures)-1].time.Sub(start); duration > time.Second+minBacklog {
		t.Errorf("1 s of datagrams took %v", duration)
	}
}

func TestUnpacedWritesOfAllStreamsAreBounded(t *testing.T) {
	const duration, maxPercent = 2 * time.Second, 5
	for _, connectionCount := range []int{1, 64} {
		runScheduler(t, Config{UplinkBitsPerSecond: uplinkBitsPerSecond}, func(s *Scheduler) {
			sendDatagrams(s, ClassBulk, 3*uplinkBitsPerSecond/8/wireSize)
			var writtenBytes atomic.Int64
			var writers sync.WaitGroup
			start := time.Now()
			for range connectionCount {
				writers.Go(func() {
					conn, _ := s.PaceListener(discardingListener{}).Accept()
					for time.Since(start) < duration {
						count, _ := conn.Write(make([]byte, s.grantBytes))
						writtenBytes.Add(int64(count))
					}
				})
			}
			time.Sleep(duration)
			percent := 100 * 8 * float64(writtenBytes.Load()) / duration.Seconds() / uplinkBitsPerSecond
			if percent == 0 || percent > maxPercent {
				t.Errorf("%d streams wrote %.1f%% of the uplink, expected (0, %d]", connectionCount, percent, maxPercent)
			}
			writers.Wait()
		})
	}
}
