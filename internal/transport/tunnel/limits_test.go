package tunnel

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/crypto/chacha20poly1305"
)

const recordHandshake, recordData = 22, 23

// recordWriter is the sending half of a TLS 1.3 client, since crypto/tls cannot request a key update.
type recordWriter struct {
	conn        net.Conn
	cipherSuite uint16
	secret      []byte
	sequence    byte
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// openWebSocket also returns a channel for the number of bytes that arrive between the TLS handshake and the close.
func openWebSocket(t *testing.T, listener backlogListener) (*recordWriter, <-chan int64) {
	var keyLog strings.Builder
	conn := listener.dial(netip.AddrPortFrom(floodHost, 1))
	client := tls.Client(conn, &tls.Config{InsecureSkipVerify: true, KeyLogWriter: &keyLog}) //nolint:gosec
	if err := client.Handshake(); err != nil {
		t.Fatal(err)
	}
	receivedBytes := make(chan int64, 1)
	go func() {
		count, _ := io.Copy(io.Discard, conn)
		receivedBytes <- count
	}()
	_, fields, _ := strings.Cut(keyLog.String(), "CLIENT_TRAFFIC_SECRET_0")
	secret := requireValue(hex.DecodeString(strings.Fields(fields)[1]))
	writer := &recordWriter{conn: conn, cipherSuite: client.ConnectionState().CipherSuite, secret: secret}
	writer.writeRecord(recordData, []byte("GET "+urlPath+" HTTP/1.1\r\nHost: entry\r\nConnection: Upgrade\r\n"+
		"Upgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"))
	return writer, receivedBytes
}

func (w *recordWriter) expandLabel(label string, size int) []byte {
	info := slices.Concat([]byte{0, byte(size), byte(6 + len(label))}, []byte("tls13 "+label), []byte{0})
	return requireValue(hkdf.Expand(sha256.New, w.secret, string(info), size))
}

// writeRecord returns the number of bytes that the server has read.
func (w *recordWriter) writeRecord(recordType byte, data []byte) int {
	aead := requireValue(cipher.NewGCM(requireValue(aes.NewCipher(w.expandLabel("key", 16)))))
	if w.cipherSuite == tls.TLS_CHACHA20_POLY1305_SHA256 {
		aead = requireValue(chacha20poly1305.New(w.expandLabel("key", 32)))
	}
	nonce, size := w.expandLabel("iv", 12), len(data)+1+aead.Overhead()
	nonce[11] ^= w.sequence
	w.sequence++
	header := []byte{recordData, 3, 3, byte(size >> 8), byte(size)}
	count, _ := w.conn.Write(aead.Seal(slices.Clone(header), nonce, append(slices.Clone(data), recordType), header))
	return count
}

// The answers to key updates bypass the egress scheduler. A pong resets the TLS library's own limit on them.
func TestAnswersToKeyUpdatesAreBounded(t *testing.T) {
	const maxBytes = 2048
	for name, updateCount := range map[string]int{"control": 1, "flood": 2000} {
		t.Run(name, func(t *testing.T) {
			runBacklogServer(t, func(t *testing.T, listener backlogListener) {
				writer, receivedBytes := openWebSocket(t, listener)
				for range updateCount {
					writer.writeRecord(recordHandshake, []byte{24, 0, 0, 1, 1})
					writer.secret, writer.sequence = writer.expandLabel("traffic upd", sha256.Size), 0
					writer.writeRecord(recordData, []byte{0x8a, 0x80, 0, 0, 0, 0})
				}
				_ = writer.conn.Close()
				if count := <-receivedBytes; count == 0 || count > maxBytes {
					t.Errorf("the server sent %d B, expected 1 to %d", count, maxBytes)
				}
			})
		})
	}
}

// Each empty frame has 6 B and costs the server about as much as a datagram.
func TestFramesOfAConnectionAreReadAtABoundedRate(t *testing.T) {
	const recordCount, maxBytes = 200, 600_000
	for name, frames := range map[string][]byte{
		"control":  {0x82, 0x80, 0, 0, 0, 0},
		"messages": bytes.Repeat([]byte{0x82, 0x80, 0, 0, 0, 0}, 2000),
		"pongs":    bytes.Repeat([]byte{0x8a, 0x80, 0, 0, 0, 0}, 2000),
	} {
		t.Run(name, func(t *testing.T) {
			runBacklogServer(t, func(t *testing.T, listener backlogListener) {
				writer, _ := openWebSocket(t, listener)
				defer writer.conn.Close()
				_ = writer.conn.SetWriteDeadline(time.Now().Add(time.Second))
				readBytes := 0
				for range recordCount {
					readBytes += writer.writeRecord(recordData, frames)
				}
				minBytes := min(recordCount*len(frames), maxBytes/20)
				if readBytes < minBytes || readBytes > maxBytes {
					t.Errorf("the server read %d B in 1 s, expected %d to %d", readBytes, minBytes, maxBytes)
				}
			})
		})
	}
}
