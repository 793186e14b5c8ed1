package connlimit

import (
	"cmp"
	"errors"
	"math"
	"net"
	"sync/atomic"
)

// MaxFlightSize holds a TLS ClientHello with a post-quantum key share, or the end of a handshake and an HTTP request.
// crypto/tls and net/http keep up to 70 bytes for each byte of these, and their own limits are far higher.
const MaxFlightSize = 2560

// Unlimited is the argument of SetReadLimit for a peer that is trusted, or whose input is bounded elsewhere.
const Unlimited = math.MaxInt64

// ErrReadLimit reports that a peer has sent more than its connection's limit.
var ErrReadLimit = errors.New("the connection's read limit is exceeded")

// Conn bounds what an unauthenticated peer can make a server parse. Until SetReadLimit is called, it reads at most
// MaxFlightSize bytes before its first write and between two writes.
type Conn struct {
	net.Conn
	readCount atomic.Int64
	readLimit atomic.Int64 // 0 before SetReadLimit
}

// SetReadLimit allows byteCount further bytes in all, which must be positive.
func (c *Conn) SetReadLimit(byteCount int64) {
	c.readLimit.Store(byteCount)
	c.readCount.Store(0)
}

func (c *Conn) Read(buffer []byte) (int, error) {
	remainingCount := cmp.Or(c.readLimit.Load(), MaxFlightSize) - c.readCount.Load()
	if remainingCount <= 0 {
		return 0, ErrReadLimit
	}
	count, err := c.Conn.Read(buffer[:min(int64(len(buffer)), remainingCount)])
	c.readCount.Add(int64(count))
	return count, err
}

func (c *Conn) Write(data []byte) (int, error) {
	if c.readLimit.Load() == 0 {
		c.readCount.Store(0)
	}
	return c.Conn.Write(data)
}
