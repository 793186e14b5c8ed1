package egress

import (
	"net"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
)

const (
	// grantDuration of the uplink is granted at a time, so a mix packet waits at most that much longer.
	grantDuration = gridtimer.Tick * 3 / 4
	minGrantBytes = 1500
	// maxGrantWait keeps the streams alive, at about one grant in this time in total, while higher classes fill
	// the uplink.
	maxGrantWait = 250 * time.Millisecond
)

// PaceListener returns listener with the writes of its connections paced in ClassSync.
func (s *Scheduler) PaceListener(listener net.Listener) net.Listener {
	if s.grantBytes == 0 {
		return listener
	}
	return pacedListener{listener, s}
}

type pacedListener struct {
	net.Listener
	scheduler *Scheduler
}

func (l pacedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &pacedConn{Conn: conn, scheduler: l.scheduler}, nil
}

// pacedConn expects one writer at a time, as TLS and HTTP ensure.
type pacedConn struct {
	net.Conn
	scheduler   *Scheduler
	creditBytes int
}

func (c *pacedConn) Write(data []byte) (writtenCount int, err error) {
	for err == nil && writtenCount < len(data) {
		if c.creditBytes == 0 {
			c.creditBytes = c.scheduler.WaitForGrant()
		}
		var count int
		count, err = c.Conn.Write(data[writtenCount:min(len(data), writtenCount+c.creditBytes)])
		writtenCount, c.creditBytes = writtenCount+count, c.creditBytes-count
	}
	return writtenCount, err
}

// WaitForGrant returns once the pacer has set aside grantedBytes in ClassSync, or after maxGrantWait for each waiting
// stream. Without pacing it returns at once.
func (s *Scheduler) WaitForGrant() (grantedBytes int) {
	if s.grantBytes == 0 {
		return minGrantBytes
	}
	waitingCount := s.waitingStreamCount.Add(1)
	defer s.waitingStreamCount.Add(-1)
	now := time.Now()
	s.timer.Schedule(now, now)
	select {
	case <-s.grants:
	case <-time.After(time.Duration(waitingCount) * maxGrantWait):
	}
	return s.grantBytes
}

// grantStream gives one grant to a connection that waits, and returns its size, or 0.
func (s *Scheduler) grantStream() int {
	select {
	case s.grants <- struct{}{}:
	default:
		return 0
	}
	s.pacer.addDatagram(s.grantBytes)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.statistics.Bytes[ClassSync] += uint64(s.grantBytes)
	return s.grantBytes
}
