// Package connection keeps a phone connected to an entry and sends its packets on schedule. It knows nothing
// of payments: a Wallet supplies each payload packet's contents when asked, and receives the answers.
//
//	timer ──── failover.go: which entry ── schedule.go: when to send ──> phonelink ──> socket
//	socket ──> phonelink ──> headers to the light client; answers to the Wallet
//
// Invariant: when it sends, how much and to whom depends only on the link, on public headers and on probes.
// It never waits for the Wallet while it holds its mutex, so the Wallet may call it with a lock held.
//
// The package is a part of package client and no supported API: it may change in any release.
package connection

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// maxRecentHeaders bounds the headers against which an answer can be verified. It exceeds headerTimeoutSlots.
const maxRecentHeaders = 8

// Connection is safe for concurrent use, and has no goroutine while idle.
type Connection struct {
	config  Config
	genesis *chain.Genesis
	wallet  Wallet
	device  *phonelink.Device
	// sendDelay is the time from an event to the datagrams that it causes.
	sendDelay time.Duration
	// pendingResponseCount bounds the goroutines that process handshake responses.
	pendingResponseCount atomic.Int32
	acknowledgedCount    atomic.Uint32
	scheduledTime        atomic.Int64

	mutex  sync.Mutex
	socket *transport // nil before start and after close
	// fallback may be nil.
	fallback *transport
	timer    *time.Timer
	wakeAt   time.Time
	random   *route.Source
	usage    Usage
	// eventTime is that of the event that is being handled, and advancedAt that of the last advance.
	eventTime, advancedAt time.Time

	lightClient *chain.LightClient
	headers     []certifiedHeader // ascending
	heldHeaders []HeaderID        // oldest first
	// fork is nil until two certified headers contradict each other.
	fork error
	// heightAdvancedAt is when the verified height last rose.
	heightAdvancedAt time.Time
	// announcedHeight is that of the highest verified header that came in a frame without a reply.
	announcedHeight uint64
	// firstSessionAt is zero until an entry has accepted the phone, and firstResponseAt until any validator has answered or deferred a request.
	firstSessionAt, firstResponseAt time.Time
	// workingSince is the result of GetWorkingSince.
	workingSince time.Time
	// hasUnprovenSession is set from the first acknowledgement of a session until that of an onion.
	hasUnprovenSession bool

	entries  entrySelector
	schedule schedule
	replies  replyTracker
	hours    hoursState
	traces   []*packetTrace // oldest first
}

// certifiedHeader is a verified block proof and the roster changes that lead to its signers.
type certifiedHeader struct {
	proof       *chain.BlockProof // shared within a Network
	transitions []chain.Transition
}

// session is a link to one entry.
type session struct {
	*phonelink.Link
	// linkKey identifies the entry, and entry is its latest known ID.
	entry    chain.ValidatorID
	linkKey  chain.Key
	endpoint endpoint
	send     func([]byte)
	// unansweredSince is the time of the first frame or ping since the entry was last heard, or zero.
	unansweredSince time.Time
	// isConfirmed is set by the first acknowledgement.
	isConfirmed bool
	deliveryState
	// latestProof is set while the entry's last proof awaits the download of roster changes.
	latestProof *chain.BlockProof
}

// New returns a Connection that has no socket until Start.
func New(config Config, wallet Wallet) (*Connection, error) {
	network := config.Network
	device, err := phonelink.NewDevice(network.Genesis.ID(), config.DeviceKey, config.Token)
	if err != nil {
		return nil, fmt.Errorf("device token: %w", err)
	}
	config.applyDefaults()
	c := &Connection{
		config: config, genesis: network.Genesis, wallet: wallet, device: device,
		random: route.NewSource(), lightClient: chain.NewLightClient(network.verifier),
	}
	if config.Listen == nil {
		c.sendDelay = computeSendDelay(c.genesis.Parameters.BlockInterval)
	}
	if config.Directory != nil {
		if c.lightClient, err = chain.RestoreLightClient(network.verifier, config.Directory); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalidDirectory, err)
		}
	}
	if err := addRosters(c.lightClient, config.Rosters); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidDirectory, err)
	}
	c.initializeLink()
	return c, nil
}

// initializeLink completes the zero values of c.entries and c.schedule.
func (c *Connection) initializeLink() {
	c.initializeEntries()
	c.schedule.guard.selector.Key = c.config.GuardKey
	c.schedule.probeCountdown = 1 + c.entries.random.IntN(route.MinProbeInterval)
	c.schedule.leadFraction = c.entries.random.Float64()
}

// Start opens the sockets and begins to connect. It does not wait for the network.
func (c *Connection) Start() error {
	socket, err := c.openPrimary()
	if err != nil {
		return fmt.Errorf("open socket: %w", err)
	}
	if c.fallback, err = c.openFallback(); err != nil {
		return errors.Join(fmt.Errorf("open fallback socket: %w", err), socket.Close())
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.socket, c.timer = socket, time.AfterFunc(gridtimer.ClampDelay(0), c.handleTimer)
	return nil
}

// Close stops all traffic and sends nothing. Calls to the Wallet that have begun may outlast it.
func (c *Connection) Close() error {
	c.mutex.Lock()
	socket := c.socket
	c.socket = nil
	c.reportTraces(time.Now())
	c.mutex.Unlock()
	if socket == nil {
		return nil
	}
	c.timer.Stop()
	if c.fallback != nil {
		return errors.Join(socket.Close(), c.fallback.Close())
	}
	return socket.Close()
}

// sendFrame queues a frame, or a ping if it is empty, on the current session.
func (c *Connection) sendFrame(now time.Time, frame []byte, deadline time.Time) {
	c.recordSend(now, c.entries.current.Send(frame, deadline))
}

func (c *Connection) recordSend(now time.Time, err error) {
	current := c.entries.current
	if err != nil {
		c.usage.Drops++
	}
	if current.unansweredSince.IsZero() {
		current.unansweredSince = now
	}
}

// growStack makes a new goroutine's stack large while it is empty. Growing it step by step inside advance took a
// fourteenth of an idle phone's CPU time.
//
//go:noinline
func growStack(index int) byte {
	var frame [12 << 10]byte
	return frame[index]
}

func (c *Connection) handleTimer() {
	growStack(0)
	c.waitForArrivals()
	c.config.Network.handlers.acquire()
	c.mutex.Lock()
	var preparing *payloadPacket
	var isAnnounced bool
	if c.socket != nil {
		now := c.getAdvanceTime(c.wakeAt)
		if !c.wakeAt.IsZero() {
			c.excludeLocalPause(now.Sub(c.wakeAt))
		}
		c.wakeAt = time.Time{}
		c.usage.TimerWakeUps++
		isAnnounced = c.beginAnnouncement(now)
		preparing = c.beginPreparation(now)
		c.advance(now)
	}
	c.mutex.Unlock()
	c.config.Network.handlers.release() // The Wallet may wait for its store.
	if isAnnounced {
		c.wallet.StageRequest()
	}
	if preparing != nil {
		c.prepareRequest(preparing)
	}
}

// advance does everything that is due and sets the timer.
func (c *Connection) advance(now time.Time) {
	c.eventTime, c.advancedAt = now, now
	c.expireAnsweredProbes(now) // Otherwise a probe that has its headers would start a search for an instant.
	next := c.advanceHours(now)
	if !c.hours.isAsleep {
		next = c.advanceEntries(now)
	}
	if current := c.entries.current; current != nil {
		next = gridtimer.Earliest(next, c.advanceSchedule(now))
		next = gridtimer.Earliest(next, current.Flush(now, current.send))
		// A frame that was just sent may have started a silence.
		next = gridtimer.Earliest(next, c.getSearchTime(now))
	}
	if previous := c.entries.previous; previous != nil {
		next = gridtimer.Earliest(next, previous.FlushRepeatRequest(now, previous.send))
	}
	if !next.Equal(c.wakeAt) {
		c.wakeAt = next
		c.timer.Reset(gridtimer.ClampDelay(time.Until(next)))
	}
}

func (c *Connection) handleDatagram(receivedAt time.Time, from netip.AddrPort, data []byte) {
	if phonelink.IsResponse(data) {
		// The caller may serve many sockets, whose acknowledgements must not wait for a handshake.
		if c.pendingResponseCount.Add(1) <= maxAttempts {
			go func(data []byte) {
				c.config.Network.handlers.acquire()
				defer c.config.Network.handlers.release()
				c.processDatagram(receivedAt, from, data)
				c.pendingResponseCount.Add(-1)
			}(slices.Clone(data))
			return
		}
		c.pendingResponseCount.Add(-1)
	}
	c.processDatagram(receivedAt, from, data)
}

func (c *Connection) processDatagram(receivedAt time.Time, from netip.AddrPort, data []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.socket == nil {
		return
	}
	receivedAt = c.beginArrival(receivedAt)
	c.usage.BytesReceived += uint64(udp.Datagram{Address: from, Data: data}.WireSize())
	isExpected := c.handleResponse(receivedAt, data) || c.handleChallenge(receivedAt, data) || c.handleDeferral(receivedAt, data) ||
		c.handleStatusResponse(receivedAt, data) || c.handleLookupResponse(receivedAt, data) ||
		c.handleTransport(receivedAt, data)
	if !isExpected {
		c.usage.Drops++
		return
	}
	c.advance(c.getAdvanceTime(receivedAt))
}

// handleTransport reports whether data was an authentic datagram of a session, from whatever address.
func (c *Connection) handleTransport(now time.Time, data []byte) bool {
	var source *session
	var event phonelink.Event
	var lastReceiveTime time.Time
	err := phonelink.ErrMalformed
	for _, candidate := range [...]*session{c.entries.current, c.entries.previous} {
		if candidate != nil && errors.Is(err, phonelink.ErrMalformed) {
			source, lastReceiveTime = candidate, candidate.LastHeard()
			event, err = source.HandleDatagram(now, data, source.send)
		}
	}
	if err != nil {
		return false
	}
	source.unansweredSince = time.Time{}
	c.entries.budget.reset()
	if now.Sub(lastReceiveTime) > c.genesis.Parameters.BlockInterval*5/4 {
		source.resumedAt = now
	}
	if !event.ArrivedAt.IsZero() {
		if !source.isConfirmed && !c.hasUnprovenSession {
			c.hasUnprovenSession = true
			c.acknowledgedCount.Add(1)
		}
		if source.isConfirmed = true; !source.endpoint.isFallback {
			c.entries.unconfirmedCount = 0
		}
	}
	if len(event.Acknowledged) == message.UplinkSize {
		source.unacknowledgedCount, c.hasUnprovenSession = 0, false
		c.workingSince = cmp.Or(c.workingSince, now)
		c.acknowledgedCount.Add(1)
		c.recordArrival(source, event)
		c.reportAcknowledgement(event.Acknowledged)
	}
	if event.Frame != nil && c.handleFrame(now, source, event.Frame) != nil {
		c.usage.Drops++
	}
	return true
}

func (c *Connection) handleFrame(now time.Time, source *session, frame []byte) error {
	downlink, err := message.DecodeDownlink(frame, c.lightClient.Header())
	if err != nil {
		return err
	}
	if downlink.Proof != nil || downlink.HasNoNewProof {
		source.beaconAt, source.claimedHeight = now, 0
	}
	if downlink.HasLoad() {
		source.leadSpread = downlink.LeadSpread
		c.recordShare(now, source, downlink.Share)
		source.SetBusy(source.leadSpread > 0 || c.isCongested(now))
	}
	if downlink.Proof != nil {
		if err = c.handleProof(now, source, *downlink.Proof); !downlink.IsSlotFrame() {
			c.announcedHeight = max(c.announcedHeight, min(source.height, downlink.Proof.Header.Height))
		}
	}
	if downlink.Reply != nil {
		c.handleReply(downlink.Tag, downlink.Reply)
	}
	if downlink.IsSlotFrame() {
		c.recordSlotFrame(now, source, downlink.Tag)
	}
	if downlink.Suspicion != nil {
		err = errors.Join(err, c.handleSuspicion(downlink.Suspicion))
	}
	c.traceFrame(now, source, downlink.IsSlotFrame())
	// Chunks cannot be verified singly, so they count only while their sender is the entry.
	if source != c.entries.current {
		downlink.Chunk = chain.DirectoryChunk{}
	}
	previous := c.lightClient.Header()
	completed, chunkErr := c.lightClient.AddChunk(downlink.Chunk)
	if completed {
		c.schedule.directoryAt, source.awaitsObjectSince = time.Time{}, time.Time{}
		c.saveDirectory(previous)
		if source.latestProof != nil {
			_ = c.handleProof(now, source, *source.latestProof) // Counted when it arrived.
		}
	}
	c.rankEntries(now)
	return errors.Join(err, chunkErr)
}

func (c *Connection) handleProof(now time.Time, source *session, proof chain.BlockProof) error {
	previousHeight, height := c.lightClient.Header().Height, proof.Header.Height
	source.latestProof = nil
	c.checkForFork(proof)
	if source != c.entries.current && proof.Header.RosterEpoch > c.lightClient.Header().RosterEpoch {
		source.latestProof = &proof // Not verifiable yet, and only the entry may start a download.
		return nil
	}
	if err := c.lightClient.Update(proof); errors.Is(err, chain.ErrRosterBehind) {
		source.latestProof = &proof
		return nil
	} else if err != nil {
		return err
	}
	c.recordHeader(now, source, proof.Header)
	if height > previousHeight || c.heightAdvancedAt.IsZero() {
		c.heightAdvancedAt = now
		if c.entries.mode == searchHeights {
			c.entries.mode = searchNone // Restarts the backoff, which is for halts.
		}
	}
	index := slices.IndexFunc(
		c.headers,
		func(known certifiedHeader) bool { return known.proof.Header.Height >= height },
	)
	if index < 0 {
		index = len(c.headers)
	} else if c.headers[index].proof.Header.Height == height {
		return nil
	}
	c.headers = slices.Insert(c.headers, index, certifiedHeader{c.config.Network.shareProof(proof), c.lightClient.ListTransitions()})
	c.headers = slices.Delete(c.headers, 0, max(len(c.headers)-maxRecentHeaders, 0))
	c.notifyWalletOfHeader()
	return nil
}

// getMissingHeaders returns message.Uplink.MissingHeaders. The answer to a resend can need any of those headers, and the
// phone asks for them whether or not it pays. Those of a retired roster cannot be verified.
func (c *Connection) getMissingHeaders() (missing uint8) {
	height, roster := c.lightClient.Header().Height, c.lightClient.GetView().Roster
	for age := uint64(1); age <= message.RecentHeaderCount && height > roster.ChangeHeight+age; age++ {
		isHeld := func(known certifiedHeader) bool { return known.proof.Header.Height == height-age }
		if !slices.ContainsFunc(c.headers, isHeld) {
			missing |= 1 << (age - 1)
		}
	}
	return missing
}

func (c *Connection) notifyWalletOfHeader() {
	if c.wallet.AwaitsHeader() {
		go func() { c.countWalletError(c.wallet.HandleHeader()) }()
	}
}

// countWalletError counts a forged answer. It has no other effect, since only real packets get answers.
func (c *Connection) countWalletError(err error) {
	if err != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.usage.Drops++
	}
}
