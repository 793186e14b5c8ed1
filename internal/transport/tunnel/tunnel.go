// Package tunnel carries phone link datagrams over WebSocket and TLS, for networks that block UDP.
//
// Each datagram is one binary message, so the link's schedule and sizes are unchanged. A datagram
// that cannot be queued is dropped, as the network would drop it. TLS is here only to pass
// firewalls: the phone link's Noise handshake authenticates the entry and encrypts everything.
package tunnel

import (
	"context"
	"time"

	"github.com/coder/websocket"

	"github.com/bilvana/mixledger/internal/chain"
)

const (
	urlPath = "/phone-link"
	// maxMessageSize is above the phone link's largest datagram.
	maxMessageSize = 1500
	queueLength    = 32
	// setupTimeout covers the TCP, TLS and HTTP handshakes on a lossy 2G link.
	setupTimeout = 20 * time.Second
	// idleTimeout is longer than a silent session lasts, unless its phone takes turns.
	idleTimeout = 45 * time.Second
	// minBlockInterval is assumed for a shorter or an unknown one.
	minBlockInterval = 10 * time.Second
)

// computeSilenceTimeout returns the time without a message after which a connection is closed. A phone that skips slots
// sends nothing in them, and a new connection would take longer than the lead of its next packet.
func computeSilenceTimeout(blockInterval time.Duration) time.Duration {
	return max(idleTimeout, blockInterval*9/2) + chain.MaxSkippedSlots*max(blockInterval, minBlockInterval)
}

// stream is one connection's outgoing queue.
type stream chan queuedMessage

type queuedMessage struct {
	data []byte
	// prepareWrite, if not nil, is called just before data is written.
	prepareWrite func()
}

// send owns data, and reports whether it was queued.
func (s stream) send(data []byte) bool { return s.queueMessage(queuedMessage{data: data}) }

func (s stream) queueMessage(message queuedMessage) bool {
	select {
	case s <- message:
		return true
	default:
		return false
	}
}

// run exchanges datagrams over conn until it fails, is idle or ctx ends, and then closes it.
func (s stream) run(ctx context.Context, conn *websocket.Conn, blockInterval time.Duration, receive func(data []byte)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer func() { _ = conn.CloseNow() }() // The peer learns nothing from a closing handshake.
	timeout := computeSilenceTimeout(blockInterval)
	idleTimer := time.AfterFunc(timeout, cancel)
	defer idleTimer.Stop()
	go func() {
		defer cancel()
		for {
			select {
			case message := <-s:
				if message.prepareWrite != nil {
					message.prepareWrite()
				}
				if conn.Write(ctx, websocket.MessageBinary, message.data) != nil {
					return
				}
			case <-ctx.Done():
				return
			}
		}
	}()
	conn.SetReadLimit(maxMessageSize)
	for {
		_, data, err := conn.Read(ctx)
		if err != nil {
			return
		}
		idleTimer.Reset(timeout)
		receive(data)
	}
}
