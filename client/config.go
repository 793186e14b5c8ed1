package client

import (
	"net/netip"
	"time"

	"github.com/bilvana/mixledger/client/connection"
)

// Defaults of Config.
const (
	DefaultMaxQueuedRows = 10_000
	DefaultHistoryLimit  = 50
	DefaultPrepareTime   = connection.DefaultPrepareTime
)

// Socket sends datagrams from one local UDP port: Send(to netip.AddrPort, data []byte) and Close() error.
// Send must neither block, retain data, nor call the receive function synchronously.
type Socket = connection.Socket

// ListenFunc opens a Socket that passes each datagram to receive. data need only be valid during the call.
type ListenFunc = connection.ListenFunc

// PacketReport is the argument of Config.OnPacketReport.
type PacketReport = connection.PacketReport

// ListenWebSocket is the default Config.ListenFallback. It carries datagrams over WebSocket and TLS,
// to the TCP port with the number of the destination's UDP port.
func ListenWebSocket(receive func(from netip.AddrPort, data []byte)) (Socket, error) {
	return connection.ListenWebSocket(receive)
}

// Config holds the arguments of Open. Network, Credentials and Store are required.
type Config struct {
	// Network may be shared by any number of clients.
	Network     *Network
	Credentials Credentials
	Store       Store
	// Listen defaults to a UDP socket on an ephemeral port. The default sockets send each datagram a fixed time after
	// its cause, which hides the wallet's work from an observer of the link. Any other Socket sends when the client runs.
	Listen ListenFunc
	// ListenFallback opens the Socket that is used while Listen's reaches no entry. It should
	// repair losses itself, as TCP does. If Listen is nil it defaults to ListenWebSocket, and otherwise to none.
	ListenFallback ListenFunc
	// OnUpdate receives a payment after each durable change of a row, in order. It runs on a goroutine of its own
	// and may call the Client, but later callbacks wait for it. A change may be reported after the call that made it,
	// or Close, has returned. A payment that is StatusUnconfirmed at Open is reported a second later, if it still is.
	OnUpdate func(Payment)
	// OnAccountUpdate is called like OnUpdate after each newer account proof.
	OnAccountUpdate func(Balance)
	// OnCarriedUpdate is called like OnUpdate after each change of a code that this phone carries.
	OnCarriedUpdate func(Carried)
	// Offline opens no socket. Everything that needs no network works, and payments stay queued.
	Offline bool
	// WallClock defaults to time.Now. It sets Payment.CreatedAt and carries the
	// timeout of StatusUnconfirmed across a reopening; the protocol never reads it.
	WallClock func() time.Time
	// MaxQueuedRows bounds the rows without a final outcome. Zero selects DefaultMaxQueuedRows.
	MaxQueuedRows int
	// HistoryLimit bounds the final payments, the incoming payments and the final carried codes kept in Store.
	// Zero selects DefaultHistoryLimit.
	HistoryLimit int
	// KeepRepeatablePayments keeps, beyond HistoryLimit, every payment for RepeatWindow after its outcome, and the latest
	// HistoryLimit lists, which Retry then still accepts. It is off because the Store then grows with the rate of payments.
	// Turn it on if the caller checks new orders against ListRetainedPayments (journal/bugs/pruned-history.md).
	KeepRepeatablePayments bool
	// KeepSaleCodes exempts the codes of CarryForSale from HistoryLimit, so that a stored sale never loses the record
	// of its payment. It is off because only DiscardCarried then removes them. Turn it on if the caller stores its sales
	// and discards the codes with them (journal/format-3-review-money.md).
	KeepSaleCodes bool
	// GetRetention, if not nil, exempts incoming payments from HistoryLimit, for a caller whose open sales may need them.
	// It gets the result of ListCarried, and must not call the Client.
	GetRetention func(codes []Carried) Retention
	// DiscardReceipts saves about 1.5 KB of storage per transaction in the history. It is off
	// because ExportReceipts then has nothing to return; turn it on in load generators
	// (journal/wallet-state.md).
	DiscardReceipts bool
	// PrepareTime is how long before its fixed send time a payload packet's contents are signed and committed to
	// Store. If commits take more than half of it, the client starts earlier by itself. Zero selects
	// DefaultPrepareTime.
	PrepareTime time.Duration
	// OnPacketReport, if not nil, gets what became of each payload packet, two slots after it has left. It is for
	// diagnostics, and must neither block nor call the Client.
	OnPacketReport func(PacketReport)

	// timingSeed is connection.Config.TimingSeed, for tests.
	timingSeed [32]byte
}
