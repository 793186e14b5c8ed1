package tunnel

import (
	"bufio"
	"encoding/binary"
	"errors"
	"net"
	"net/http"
)

// The WebSocket library has no hook for the frames of a fragmented message, and an empty one takes as long as any other.
// So the server finds each frame's header itself, and charges for it before the library reads it.

const (
	// The low 7 bits of a header's second byte are the payload size, or one of these markers of an extended size.
	payloadSizeMask, size16Marker, size64Marker = 0x7f, 126, 127
	// minHeaderSize includes the masking key, without which the library rejects a client's frame.
	minHeaderSize = 2 + 4
)

var errFrameSize = errors.New("tunnel: frame has a 64-bit payload size")

// meteredResponse is hijacked as a meteredConn.
type meteredResponse struct {
	http.ResponseWriter
	chargeFrame func()
}

// Write discards the body, in which an error would quote the request at several times its size.
func (meteredResponse) Write(data []byte) (int, error) { return len(data), nil }

func (r meteredResponse) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffers, err := http.NewResponseController(r.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	metered := &meteredConn{Conn: conn, reader: buffers.Reader, chargeFrame: r.chargeFrame}
	return metered, bufio.NewReadWriter(bufio.NewReaderSize(metered, minHeaderSize), buffers.Writer), nil
}

// meteredConn calls chargeFrame once for each WebSocket frame that is read.
type meteredConn struct {
	net.Conn
	reader      *bufio.Reader
	chargeFrame func()
	// remainingBytes are the unread ones of the current frame.
	remainingBytes int
}

func (c *meteredConn) Read(buffer []byte) (int, error) {
	if c.remainingBytes == 0 {
		header, err := c.reader.Peek(minHeaderSize)
		if err != nil {
			return 0, err
		}
		switch size := int(header[1] & payloadSizeMask); size {
		case size64Marker:
			return 0, errFrameSize
		case size16Marker:
			c.remainingBytes = minHeaderSize + 2 + int(binary.BigEndian.Uint16(header[2:]))
		default:
			c.remainingBytes = minHeaderSize + size
		}
		c.chargeFrame()
	}
	count, err := c.reader.Read(buffer[:min(len(buffer), c.remainingBytes)])
	c.remainingBytes -= count
	return count, err
}
