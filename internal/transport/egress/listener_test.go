package egress

import (
	"net"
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
