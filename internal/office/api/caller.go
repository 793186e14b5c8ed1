package api

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"

	"github.com/bilvana/mixledger/internal/base/connlimit"
)

// maxRecordSize covers the TLS record in which a request's header ends.
const maxRecordSize = 17 << 10

// callerListener returns connections of type callerConn.
type callerListener struct {
	net.Listener
	config    *Config
	tlsConfig *tls.Config
}

// callerConn is a TLS connection that reads only a handshake and one short request from a caller without a role key.
type callerConn struct {
	*tls.Conn
	plaintext connlimit.Conn
	// authenticate completes the handshake, and reports whether the caller had a role then.
	authenticate func() bool
}

func (l callerListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	ciphertext := &connlimit.Conn{Conn: accepted}
	conn := &callerConn{Conn: tls.Server(ciphertext, l.tlsConfig)}
	conn.plaintext.Conn = conn.Conn
	conn.authenticate = sync.OnceValue(func() bool {
		if conn.Handshake() != nil {
			return false // Every read returns the error.
		}
		if roles, _ := l.config.findRoles(conn.ConnectionState()); roles == 0 { // An error leaves no role.
			ciphertext.SetReadLimit(connlimit.MaxFlightSize + maxRecordSize)
			return false
		}
		ciphertext.SetReadLimit(connlimit.Unlimited)
		conn.plaintext.SetReadLimit(connlimit.Unlimited)
		return true
	})
	return conn, nil
}

func (c *callerConn) Read(buffer []byte) (int, error) {
	c.authenticate()
	return c.plaintext.Read(buffer)
}

// callerConnKey is the context key of a request's callerConn.
type callerConnKey struct{}

func attachCallerConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, callerConnKey{}, conn)
}

func getCallerConn(request *http.Request) *callerConn {
	return request.Context().Value(callerConnKey{}).(*callerConn)
}
