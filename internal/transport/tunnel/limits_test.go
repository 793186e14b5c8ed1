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
	"sync/atomic"
	"testing"
	"testing/synctest"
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

// startFrameFlood opens connectionCount connections that send frames without pause until the server closes them, and
// returns the number of frames that it has read. A nil frame stands for the empty continuations of one message.
func startFrameFlood(t *testing.T, listener backlogListener, connectionCount int, frame []byte) *atomic.Int64 {
	const framesPerRecord = 160
	frameCount := new(atomic.Int64)
	for range connectionCount {
		writer, _ := openWebSocket(t, listener)
		go func() {
			defer writer.conn.Close()
			frame := frame
			if frame == nil {
				writer.writeRecord(recordData, []byte{0x02, 0x80, 0, 0, 0, 0})
				frame = []byte{0x00, 0x80, 0, 0, 0, 0}
			}
			for writer.writeRecord(recordData, bytes.Repeat(frame, framesPerRecord)) > 0 {
				frameCount.Add(framesPerRecord)
			}
		}()
	}
	return frameCount
}

// A frame costs up to 3 µs whatever its size, so a limit on bytes alone lets empty frames take a whole core.
func TestSmallFramesUseUpTheReadRate(t *testing.T) {
	const connectionCount, duration, maxFramesPerSecond = 20, 3 * time.Second, 20_000
	for name, frame := range map[string][]byte{
		"control":   append([]byte{0x82, 0x80 + 100}, make([]byte, 4+100)...),
		"messages":  {0x82, 0x80, 0, 0, 0, 0},
		"pings":     {0x89, 0x80, 0, 0, 0, 0},
		"pongs":     {0x8a, 0x80, 0, 0, 0, 0},
		"fragments": nil,
	} {
		t.Run(name, func(t *testing.T) {
			runBacklogServer(t, func(t *testing.T, listener backlogListener) {
				frameCount := startFrameFlood(t, listener, connectionCount, frame)
				initialCount := frameCount.Load()
				time.Sleep(duration)
				rate := (frameCount.Load() - initialCount) / int64(duration/time.Second)
				t.Logf("the server read %d frames a second", rate)
				if rate == 0 || rate > maxFramesPerSecond {
					t.Errorf("expected 1 to %d", maxFramesPerSecond)
				}
			})
		})
	}
}

// In every slot the phone sends three paths, a probe and six acknowledgements, while the shared rate is used up.
func TestOwnReadRateCoversAPhoneWithThreePaths(t *testing.T) {
	const slotCount, slotDuration = 30, 10 * time.Second
	datagramSizes := []int{618, 618, 618, 618, 27, 27, 27, 27, 27, 27}
	synctest.Test(t, func(t *testing.T) {
		conn := &limitedConn{listener: &limitedListener{}}
		conn.listener.readLimiter.Allow(time.Now(), 2*slotCount*slotDuration, 1)
		for slot := range slotCount {
			startedAt := time.Now()
			for _, size := range datagramSizes {
				conn.waitForReadRate(size + 8 + 22) // with a WebSocket header and one TLS record
				conn.chargeFrame()
			}
			if delay := time.Since(startedAt); delay > 0 {
				t.Fatalf("the datagrams of slot %d waited %v, expected 0", slot, delay)
			}
			time.Sleep(slotDuration)
		}
	})
}

// Each protocol name and each header takes 2 or 4 B on the wire, and 16 B or more once it is parsed.
func TestSetupOfAConnectionReadsBoundedFlights(t *testing.T) {
	for name, test := range map[string]struct {
		protocolCount, headerCount int
		isRead                     bool
	}{"control": {100, 100, true}, "protocols": {20_000, 0, false}, "headers": {0, 1950, false}} {
		t.Run(name, func(t *testing.T) {
			runBacklogServer(t, func(t *testing.T, listener backlogListener) {
				protocols := slices.Repeat([]string{"a"}, test.protocolCount)
				config := &tls.Config{InsecureSkipVerify: true, NextProtos: protocols} //nolint:gosec
				conn := tls.Client(listener.dial(netip.AddrPortFrom(floodHost, 1)), config)
				defer conn.NetConn().Close()
				_, err := io.WriteString(conn, "GET / HTTP/1.1\r\nHost: entry\r\n"+strings.Repeat("ab:\n", test.headerCount)+"\r\n")
				if (err == nil) != test.isRead {
					t.Errorf("the write returned %v, expected success = %v", err, test.isRead)
				}
			})
		})
	}
}
