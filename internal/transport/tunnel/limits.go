package tunnel

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bilvana/mixledger/internal/base/connlimit"
	"github.com/bilvana/mixledger/internal/base/ratelimit"
)

// Invariant: beyond its setup, a connection writes only in proportion to the datagrams that the egress scheduler has
// released for it, and is read at a bounded rate. Both limits are below TLS, so they cover every record and frame.
const (
	// setupWriteBytes covers the TLS handshake and one HTTP response.
	setupWriteBytes = 1400
	// messageOverheadBytes covers a WebSocket header and two TLS records.
	messageOverheadBytes = 4 + 2*22

	// Each connection is read at 400 B/s, which covers a phone with three paths, after a burst of 6 kB.
	ownByteInterval, ownBurstTime = 2500 * time.Microsecond, 15 * time.Second
	// All connections share another 500 kB/s.
	sharedByteInterval, sharedBurstTime = 2 * time.Microsecond, 150 * time.Millisecond
	maxReadBytes                        = 1024
	// frameCostBytes is added to the size of each frame, since an empty one takes as long to process.
	frameCostBytes = 32
)

// limitedListener returns connections of type limitedConn.
type limitedListener struct {
	net.Listener

	mutex       sync.Mutex
	readLimiter ratelimit.Limiter
	// waitingCount counts the connections that sleep in waitForReadRate.
	waitingCount atomic.Int64
}

type limitedConn struct {
	*connlimit.Conn
	listener    *limitedListener
	readLimiter ratelimit.Limiter // TLS allows one reader at a time.
	writeCredit atomic.Int64      // in bytes
	closed      chan struct{}
	closeOnce   sync.Once
}

// limitedConnKey is the context key of a request's limitedConn.
type limitedConnKey struct{}

// attachLimitedConn is an http.Server.ConnContext.
func attachLimitedConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, limitedConnKey{}, getLimitedConn(conn))
}

func getLimitedConn(conn net.Conn) *limitedConn { return conn.(*tls.Conn).NetConn().(*limitedConn) }

func (l *limitedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	limited := &limitedConn{Conn: &connlimit.Conn{Conn: conn}, listener: l, closed: make(chan struct{})}
	limited.writeCredit.Store(setupWriteBytes)
	return limited, nil
}

// takeTime charges cost to limiter, unless that would exceed burstTime.
func takeTime(limiter *ratelimit.Limiter, cost, burstTime time.Duration) bool {
	return limiter.Allow(time.Now(), cost, int(burstTime/cost))
}

func (c *limitedConn) admitRead(byteCount int) bool {
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	return takeTime(&c.readLimiter, time.Duration(byteCount)*ownByteInterval, ownBurstTime) ||
		takeTime(&c.listener.readLimiter, time.Duration(byteCount)*sharedByteInterval, sharedBurstTime)
}

// waitForReadRate retries when the own rate, or an equal part of the shared one, has earned maxReadBytes. A wake-up
// for each frame would cost more than the frame.
func (c *limitedConn) waitForReadRate(byteCount int) {
	for byteCount > 0 && !c.admitRead(byteCount) {
		byteInterval := min(ownByteInterval, time.Duration(c.listener.waitingCount.Add(1))*sharedByteInterval)
		select {
		case <-time.After(maxReadBytes * byteInterval):
		case <-c.closed:
			byteCount = 0
		}
		c.listener.waitingCount.Add(-1)
	}
}

func (c *limitedConn) chargeFrame() { c.waitForReadRate(frameCostBytes) }

func (c *limitedConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer[:min(len(buffer), maxReadBytes)])
	c.waitForReadRate(count)
	return count, err
}

// Write closes a connection that exceeds its credit.
func (c *limitedConn) Write(data []byte) (int, error) {
	remainingBytes := c.writeCredit.Add(-int64(len(data)))
	if remainingBytes < 0 {
		_ = c.Close()
		return 0, net.ErrClosed
	}
	return c.Conn.Write(data)
}

// Close also ends a wait for the read rate, during which the WebSocket holds its read lock.
func (c *limitedConn) Close() error {
	c.closeOnce.Do(func() { close(c.closed) })
	return c.Conn.Close()
}
