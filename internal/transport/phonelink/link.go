package phonelink

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/flynn/noise"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/crypto/curve"
	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/transport/latency"
)

// Device is a phone's identity towards entries.
type Device struct {
	networkID [32]byte
	keyPair   noise.DHKey
	token     []byte
}

// NewDevice returns the Device for an X25519 private key and its token.
func NewDevice(networkID, privateKey [32]byte, deviceToken []byte) (*Device, error) {
	if len(deviceToken) != token.Size {
		return nil, fmt.Errorf("%w: length is %d bytes, expected %d", token.ErrInvalid, len(deviceToken), token.Size)
	}
	return &Device{networkID: networkID, keyPair: newKeyPair(privateKey), token: deviceToken}, nil
}

// MaxRepeats bounds the datagrams of one Handshake.
const MaxRepeats = 32

// Handshake is an attempt to connect to one entry.
type Handshake struct {
	// The last byte of the attempt id in initiation is an index into sendTimes, so the
	// response to a repeat gives an exact RTT without new public-key work.
	initiation []byte
	sendTimes  []time.Time
	state      *noise.HandshakeState
}

// NewHandshake returns an attempt to reach the entry with public key serverKey.
func (d *Device) NewHandshake(serverKey [32]byte) (*Handshake, error) {
	state, err := newNoiseState(curve.NoiseDH, d.networkID, d.keyPair, serverKey[:])
	if err != nil {
		return nil, fmt.Errorf("phonelink: start handshake: %w", err)
	}
	header := make([]byte, handshakeHeaderSize, initiationSize)
	_, _ = rand.Read(header)
	header[0] = typeInitiation
	initiation, _, _, err := state.WriteMessage(header, d.token)
	if err != nil {
		return nil, fmt.Errorf("phonelink: write initiation: %w", err)
	}
	return &Handshake{initiation: initiation, state: state}, nil
}

// BuildInitiation returns the datagram to send now, or nil once the Handshake has been repeated too often.
func (h *Handshake) BuildInitiation(now time.Time) []byte {
	if len(h.sendTimes) == MaxRepeats {
		return nil
	}
	datagram := slices.Clone(h.initiation)
	datagram[attemptIDSize] = byte(len(h.sendTimes))
	h.sendTimes = append(h.sendTimes, now)
	return datagram
}

// AcceptChallenge reports whether datagram is a congested entry's cookie for this attempt. The next
// BuildInitiation returns it. A cookie that the attempt already has is ignored.
func (h *Handshake) AcceptChallenge(datagram []byte) bool {
	if len(datagram) != handshakeHeaderSize+cookieSize || datagram[0] != typeSourceChallenge ||
		!h.hasAttemptID(datagram) {
		return false
	}
	cookie := datagram[handshakeHeaderSize:]
	if bytes.Equal(h.initiation[initiationSize:], cookie) {
		return false
	}
	h.initiation = append(h.initiation[:initiationSize], cookie...)
	return true
}

func (h *Handshake) hasAttemptID(datagram []byte) bool {
	return bytes.Equal(datagram[1:attemptIDSize], h.initiation[1:attemptIDSize]) && int(datagram[attemptIDSize]) < len(h.sendTimes)
}

// IsResponse reports whether datagram has the type of a handshake response.
func IsResponse(datagram []byte) bool {
	return len(datagram) >= handshakeHeaderSize && datagram[0] == typeResponse
}

// MatchesResponse reports whether datagram claims to answer this attempt.
func (h *Handshake) MatchesResponse(datagram []byte) bool {
	return IsResponse(datagram) && h.hasAttemptID(datagram)
}

// GetRepeatNumber returns which result of BuildInitiation, counted from 0, a response or challenge answers.
func GetRepeatNumber(response []byte) int { return int(response[attemptIDSize]) }

// Finish processes the response and returns the link and the entry's handshake frame. After
// ErrMalformed the attempt is still usable. ErrNotReady, token.ErrInvalid and
// token.ErrExpired are authenticated refusals. The entry starts to use the link when it
// receives the first frame or ping, which must be within PendingTimeout.
//
// The link starts from the RTT of previous, if it is not nil: the access link is the same,
// and one sample may have been delayed. Network time comes only from the new entry.
func (h *Handshake) Finish(now time.Time, datagram []byte, previous *Link) (*Link, []byte, error) {
	if !h.MatchesResponse(datagram) || len(datagram) < handshakeHeaderSize+keySize+tagSize ||
		len(datagram) > initiationSize {
		return nil, nil, ErrMalformed
	}
	// Noise restores its state after a failed decryption, but not after a failed key agreement.
	if curve.IsLowOrder([keySize]byte(datagram[handshakeHeaderSize:])) {
		return nil, nil, ErrMalformed
	}
	payload, sendState, receiveState, err := h.state.ReadMessage(nil, datagram[handshakeHeaderSize:])
	if err != nil || len(payload) == 0 {
		return nil, nil, ErrMalformed
	}
	switch {
	case payload[0] == statusTokenInvalid:
		return nil, nil, token.ErrInvalid
	case payload[0] == statusTokenExpired:
		return nil, nil, token.ErrExpired
	case (payload[0] != statusAccepted && payload[0] != statusAcceptedIsolated) || len(payload) < responseFieldsSize:
		return nil, nil, ErrNotReady
	}
	link := &Link{
		channel: channel{
			sendKeys: newSessionKeys(sendState.UnsafeKey()), receiveKeys: newSessionKeys(receiveState.UnsafeKey()),
			index: decodeIndex(payload[1:]), isPhone: true, lastHeard: now,
			isIsolated: payload[0] == statusAcceptedIsolated,
		},
	}
	timeFields := payload[1+indexSize:]
	holdTime := time.Duration(binary.BigEndian.Uint16(timeFields[timeSize:])) * time.Millisecond
	if previous != nil {
		link.channel.rtt = previous.channel.rtt
	}
	// A repeated initiation gets a copy of the response, whose times are those of the first one received.
	repeatNumber, timedNumber := GetRepeatNumber(datagram), int(timeFields[timeSize+2])
	if repeatNumber != timedNumber {
		holdTime = 0
	}
	sentAt := h.sendTimes[repeatNumber]
	link.channel.rtt.AddRTT(
		latency.RoundTrip{SentAt: sentAt, AnsweredAt: sentAt.Add(max(now.Sub(sentAt)-holdTime, 0)), IsTypical: true},
	)
	link.clock = arrivalClock{
		localOrigin:   h.sendTimes[min(timedNumber, len(h.sendTimes)-1)],
		networkOrigin: decodeTime(timeFields),
	}
	link.clock.transit.Reset(0, link.RTT())
	return link, payload[responseFieldsSize:], nil
}

// Link is the phone's side of a session. It is not safe for concurrent use.
// Parameters named now and deadline are local monotonic times.
type Link struct {
	channel     channel
	clock       arrivalClock
	periodic    periodicReceiver
	isEntryBusy bool // see SetBusy
}

// arrivalClock predicts that a frame sent at local time t arrives at network time
// networkOrigin + (t - localOrigin) + transit.Mean. Measuring arrivals directly makes
// the schedule independent of how the RTT divides between the two directions.
type arrivalClock struct {
	localOrigin, networkOrigin time.Time
	transit                    latency.Estimator
}

// Event is the result of one datagram.
type Event struct {
	// Frame is a newly received frame, or nil.
	Frame []byte
	// Acknowledged is the frame, as passed to Send, that the datagram acknowledged, or nil.
	Acknowledged []byte
	// ArrivedAt is the network time at which the entry received Acknowledged.
	ArrivedAt time.Time
	// IsDelayed means that Acknowledged then waited in the entry's socket.
	IsDelayed bool
}

// RTT returns the mean round-trip time of a frame.
func (l *Link) RTT() time.Duration { return l.channel.rtt.Mean }

// Timeout returns the retransmission timeout.
func (l *Link) Timeout() time.Duration { return l.channel.getTimeout() }

// IsIsolated reports whether the entry last said that it is cut off from the other validators.
func (l *Link) IsIsolated() bool { return l.channel.isIsolated }

// LastHeard returns the local time of the last authenticated datagram.
func (l *Link) LastHeard() time.Time { return l.channel.lastHeard }

// ToNetworkTime converts a local time to the entry's network time.
func (l *Link) ToNetworkTime(local time.Time) time.Time {
	return l.clock.networkOrigin.Add(local.Sub(l.clock.localOrigin) + l.clock.transit.Mean - l.RTT()/2)
}

// ToLocalTime is the inverse of ToNetworkTime.
func (l *Link) ToLocalTime(network time.Time) time.Time {
	return l.clock.localOrigin.Add(network.Sub(l.clock.networkOrigin) - l.clock.transit.Mean + l.RTT()/2)
}

// getTransitBound allows for a datagram that queues behind another. On the slowest links, serializing a frame takes
// about an eighth of the RTT.
func (l *Link) getTransitBound() time.Duration {
	return l.RTT()/2 + l.RTT()/8 + 2*l.clock.transit.Deviation
}

// ComputeLead returns how long before a deadline at the entry a frame must be sent so that all of its
// shards, or both copies of its first retransmission, arrive in time. It depends only on the link.
func (l *Link) ComputeLead() time.Duration {
	transit := l.getTransitBound()
	if l.isCoded() {
		return transit + codedLeadMargin
	}
	if l.channel.isStream {
		return transit + l.channel.getStreamTimeout()
	}
	return l.Timeout() + transit
}

// Send queues frame for the next Flush, which retransmits it until deadline. It retains
// frame. An empty frame is a ping: the entry acknowledges it, and repeats a held periodic frame.
func (l *Link) Send(frame []byte, deadline time.Time) error {
	queued := outgoingFrame{data: frame, deadline: deadline}
	if len(frame) == 0 {
		l.periodic.hasRequested = true
		if l.isEntryBusy {
			queued.extraTimeout = busyPingDelay
		}
	}
	return l.channel.enqueue(queued)
}

// SendWithinLead is Send, at now, for a frame that should arrive by dueAt, which is at least ComputeLead ahead.
// Against bursts of loss, its datagrams span as much of that time as they can.
func (l *Link) SendWithinLead(now time.Time, frame []byte, dueAt, deadline time.Time) error {
	queued, lastCopyAt := outgoingFrame{data: frame, deadline: deadline}, dueAt.Add(-l.getTransitBound())
	queued.revealsBurst, l.channel.earlyCounters = !l.isCoded() && !l.channel.isStream, nil
	queued.isSecond = slices.ContainsFunc(l.channel.queue, func(other outgoingFrame) bool {
		return len(other.data) > 0 && len(other.transmissions) == 0 && other.deadline.Equal(deadline)
	})
	switch spare := lastCopyAt.Sub(now) - l.Timeout(); {
	case l.channel.isStream:
	case l.isCoded() && spare < 0:
		queued.isCoded = true
	case l.isEntryBusy: // The spare time is shared between the queue of this datagram and that of its copies.
		queued.extraTimeout = max(spare, 0) / 2
	case l.isCoded(): // A retransmission fits, so the halves of the shards can be far apart.
		queued.isCoded, queued.extraCopyAt = true, now.Add(l.Timeout()/2)
	case spare > minTimeoutSlack:
		queued.extraCopyAt = lastCopyAt
	}
	return l.channel.enqueue(queued)
}

// GetSerializationTime bounds the time for which a frame of SendWithinLead delays the next one.
func (l *Link) GetSerializationTime() time.Duration { return l.RTT() / 3 }

// HasSeenBurst reports that none of the first three datagrams of the last SendWithinLead has been acknowledged. That
// is rare under independent loss, and after a stall their acknowledgements arrive. It is false on a coded link.
func (l *Link) HasSeenBurst() bool { return len(l.channel.earlyCounters) > 0 }

func (l *Link) isCoded() bool { return l.RTT() > codedLinkRTT && !l.channel.isStream }

// ComputeSlotSize returns the bytes that a phone sends and receives in a slot without loss: a frame of uplinkSize, its
// acknowledgement, and a periodic frame of downlinkSize. Each datagram has headerSize bytes of IP and UDP headers. link
// may be nil.
func ComputeSlotSize(link *Link, uplinkSize, downlinkSize, headerSize int) int {
	sentBytes := headerSize + UplinkOverhead + uplinkSize
	if link != nil && link.isCoded() {
		sentBytes = shardCount * (headerSize + UplinkOverhead + GetShardSize(uplinkSize))
	}
	return sentBytes + 2*(headerSize+downlinkHeaderSize) + ackCounterSize + timeSize + ackTagSize + tagSize + announcementSize + downlinkSize
}

// UseStream says that the datagrams travel over TCP, which repairs losses itself and delivers in order.
// The lead then allows for one of its retransmissions, and frames are neither coded nor repeated early.
func (l *Link) UseStream() { l.channel.isStream = true }

// Flush passes every datagram that is due to send, and returns when to call Flush again,
// or the zero time if no frame is in flight or announced. Call it after Send and HandleDatagram too.
func (l *Link) Flush(now time.Time, send func([]byte)) time.Time {
	return gridtimer.Earliest(l.channel.flush(now, send), l.FlushRepeatRequest(now, send))
}

// Close tells the entry to stop sending. The notice is sent twice and is not acknowledged;
// if both are lost, the entry's idle timeout ends the session.
func (l *Link) Close(send func([]byte)) {
	for i := 0; i < 2 && !l.channel.isExhausted(); i++ {
		send(l.channel.seal(typeClose, 0, nil, nil))
	}
}

// HandleDatagram processes a datagram from the entry and passes its acknowledgement to send.
func (l *Link) HandleDatagram(now time.Time, datagram []byte, send func([]byte)) (Event, error) {
	received, err := l.channel.open(now, datagram)
	switch {
	case err != nil:
		return Event{}, err
	case received.kind == typeFrame:
		l.channel.sendAck(typeAck, received.counter, nil, send)
		frame, _ := l.channel.acceptFrame(received)
		return Event{Frame: frame}, nil
	case (received.kind == typePeriodicFrame || received.kind == typeHeldFrame) && len(received.payload) >= announcementSize:
		return Event{Frame: l.acceptPeriodicFrame(now, received, send)}, nil
	case received.kind == typePathChallenge && len(received.payload) == cookieSize:
		if !l.channel.isExhausted() {
			send(l.channel.seal(typePathResponse, 0, nil, received.payload))
		}
		return Event{}, nil
	case isAck(received.kind) && len(received.payload) == ackCounterSize+timeSize:
		arrivedAt, isDelayed := decodeTime(received.payload[ackCounterSize:]), received.kind == typeDelayedAck
		frame, roundTrip, found := l.channel.acceptAck(now, received.payload, isDelayed)
		if found {
			l.addArrival(roundTrip, arrivedAt, isDelayed)
		}
		return Event{Acknowledged: frame, ArrivedAt: arrivedAt, IsDelayed: isDelayed}, nil
	default:
		return Event{}, ErrMalformed
	}
}

// addArrival records that the datagram of roundTrip arrived at network time arrivedAt. If isDelayed, it raises the
// estimate only after a clock has jumped.
func (l *Link) addArrival(roundTrip latency.RoundTrip, arrivedAt time.Time, isDelayed bool) {
	clock := &l.clock
	sample := arrivedAt.Sub(clock.networkOrigin.Add(roundTrip.SentAt.Sub(clock.localOrigin)))
	// No delay explains an error above the RTT: a clock has jumped, or the phone was suspended.
	limit := max(roundTrip.GetRTT(), l.RTT()) + latency.MinOutlierLimit
	if sample < clock.transit.Mean-limit || sample > clock.transit.Mean+limit {
		clock.localOrigin, clock.networkOrigin = roundTrip.SentAt, arrivedAt
		clock.transit.Reset(0, l.RTT())
		return
	}
	if !isDelayed || sample < clock.transit.Mean {
		clock.transit.Add(sample, roundTrip)
	}
}
