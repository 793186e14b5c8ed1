package mesh

import (
	"bytes"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/flynn/noise"

	"github.com/bilvana/mixledger/internal/crypto/curve"
	"github.com/bilvana/mixledger/internal/transport/egress"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// Invariant: a replayed initiation changes nothing. An initiation counts only if it holds the
// responder's current challenge, which it uses up; any other gets that challenge and leaves no
// state. The handshake therefore needs no timestamp and survives clock jumps.

const (
	// prologuePrefix changes with each release that changes a message between validators, so two releases never link.
	prologuePrefix = "mixledger mesh v3"

	noiseMessageSize = 32 + 8 + tagSize // ephemeral key, instance, tag
	initiationSize   = 4 + 32 + 8 + noiseMessageSize + tagSize
	challengeSize    = 4 + 8 + tagSize
	challengeOffset  = 4 + 32
	responseSize     = 4 + 4 + noiseMessageSize + tagSize

	firstHandshakeTimeout = 400 * time.Millisecond
	maxHandshakeTimeout   = 2 * time.Second
	// minResponseInterval bounds the public-key work that one peer can cause. Copies of
	// one initiation get one answer in this time.
	minResponseInterval = 100 * time.Millisecond
	maxQueuedHandshakes = 4096
	// maxRecentInitiations bounds the initiationFilter of each peer.
	maxRecentInitiations = 1024
)

// cachingDH answers the static-static exchange of one link, a quarter of each
// handshake's public-key work, from the secret that SetPeers computed.
type cachingDH struct {
	noise.DHFunc
	staticPrivateKey []byte
	peer             *peer
}

func (c cachingDH) DH(privateKey, publicKey []byte) ([]byte, error) {
	if hmac.Equal(privateKey, c.staticPrivateKey) && bytes.Equal(publicKey, c.peer.LinkKey[:]) {
		return bytes.Clone(c.peer.staticSecret[:]), nil
	}
	return c.DHFunc.DH(privateKey, publicKey)
}

// handshakeState is the part of a peer that creates and holds sessions.
type handshakeState struct {
	staticSecret  [32]byte
	macKey        [32]byte
	localInstance uint64 // random; tells the peer when our counters have restarted
	challenge     uint64 // random; the peer's next initiation must hold it

	current     *session // sends and receives
	previous    *session // only receives
	unconfirmed *session // we responded, and the initiator has not used it yet

	initiation           *initiation
	handshakeDeadline    instant // when to initiate, or to repeat the initiation
	nextReconnectionTime instant // the earliest time at which silence starts a handshake

	answeredInitiation []byte // the initiation of unconfirmed, and its response
	response           []byte
	nextResponseTime   instant
	recentInitiations  initiationFilter
}

// initiation is a handshake that waits for its response.
type initiation struct {
	noiseState *noise.HandshakeState
	session    *session
	datagram   []byte // repeated unchanged, so a dead peer costs no public-key work
	timeout    time.Duration
	isSent     bool
}

func deriveMACKey(staticSecret, networkID *[32]byte) [32]byte {
	mac := hmac.New(sha256.New, staticSecret[:])
	mac.Write([]byte(prologuePrefix))
	mac.Write(networkID[:])
	return [32]byte(mac.Sum(nil))
}

// computeMAC lets the receiver reject a forged handshake without public-key work.
func (p *peer) computeMAC(inputs ...[]byte) []byte {
	mac := hmac.New(sha256.New, p.macKey[:])
	for _, input := range inputs {
		mac.Write(input)
	}
	return mac.Sum(nil)[:tagSize]
}

// verifyHandshake checks the MAC that ends datagram and returns the Noise message before it, or nil.
func (m *Mesh) verifyHandshake(p *peer, datagram udp.Datagram) []byte {
	end := len(datagram.Data) - tagSize
	if !hmac.Equal(p.computeMAC(datagram.Data[:end]), datagram.Data[end:]) {
		m.drops[dropUnauthenticated]++
		return nil
	}
	m.statistics.IngressBytes[egress.ClassSync] += uint64(datagram.WireSize())
	return datagram.Data[end-noiseMessageSize : end]
}

func (m *Mesh) newNoiseState(p *peer, isInitiator bool) (*noise.HandshakeState, error) {
	return noise.NewHandshakeState(noise.Config{
		CipherSuite:   noise.NewCipherSuite(cachingDH{curve.NoiseDH, m.staticKey.Private, p}, noise.CipherAESGCM, noise.HashSHA256),
		Pattern:       noise.HandshakeKK,
		Initiator:     isInitiator,
		Prologue:      append([]byte(prologuePrefix), m.config.NetworkID[:]...),
		StaticKeypair: m.staticKey,
		PeerStatic:    p.LinkKey[:],
	})
}

// getHandshakeDeadline also covers a session on which acknowledgements have stopped.
func (p *peer) getHandshakeDeadline() instant {
	if p.initiation == nil && p.unansweredSince != never {
		return min(p.handshakeDeadline, max(p.unansweredSince+disconnectTimeout, p.nextReconnectionTime))
	}
	return p.handshakeDeadline
}

// advanceHandshake sends or repeats an initiation if one is due.
func (m *Mesh) advanceHandshake(now instant, p *peer) {
	if now < p.getHandshakeDeadline() {
		return
	}
	if isReconnection := now < p.handshakeDeadline; isReconnection && !m.takeBudget(now, &m.budgets.reconnections) {
		p.nextReconnectionTime = drawRetryTime(now)
		return
	}
	if !m.takeBudget(now, &m.budgets.initiations) {
		p.handshakeDeadline = drawRetryTime(now)
		return
	}
	m.sendInitiation(now, p)
}

func (m *Mesh) sendInitiation(now instant, p *peer) {
	if p.initiation == nil && m.createInitiation(p) != nil {
		p.handshakeDeadline = now + maxHandshakeTimeout
		return
	}
	if p.initiation.isSent {
		p.selectNextAddress()
	}
	m.queueHandshake(p.addressState, p.initiation.datagram)
	p.initiation.isSent = true
	p.handshakeDeadline = now + p.initiation.timeout
	p.initiation.timeout = min(2*p.initiation.timeout, maxHandshakeTimeout)
}

func (m *Mesh) createInitiation(p *peer) error {
	state, err := m.newNoiseState(p, true)
	if err != nil {
		return err
	}
	message, _, _, err := state.WriteMessage(nil, binary.BigEndian.AppendUint64(nil, p.localInstance))
	if err != nil {
		return err
	}
	s := m.newSession(p)
	datagram := append(appendPrefix(nil, typeInitiation, s.localIndex), m.staticKey.Public...)
	datagram = append(binary.BigEndian.AppendUint64(datagram, 0), message...)
	p.initiation = &initiation{noiseState: state, session: s, datagram: append(datagram, p.computeMAC(datagram)...), timeout: firstHandshakeTimeout}
	return nil
}

func (m *Mesh) cancelInitiation(p *peer) {
	if p.initiation != nil {
		m.replaceSession(&p.initiation.session, nil)
		p.initiation = nil
	}
}

func (m *Mesh) handleInitiation(now instant, datagram udp.Datagram) {
	p := m.peersByKey[[32]byte(datagram.Data[4:])]
	if p == nil {
		m.drops[dropUnknownPeer]++
		return
	}
	message := m.verifyHandshake(p, datagram)
	if message == nil {
		return
	}
	p.recordInitiationSource(datagram.Address.Addr())
	returnPath := p.getReturnPath(datagram)
	switch {
	case !p.recentInitiations.add(now, datagram.Data):
		m.drops[dropHandshakeLimit]++
	case p.unconfirmed != nil && bytes.Equal(datagram.Data, p.answeredInitiation):
		m.queueAnswer(now, p, returnPath, p.response)
	case binary.BigEndian.Uint64(datagram.Data[challengeOffset:]) != p.challenge:
		challenge := binary.BigEndian.AppendUint64(append([]byte{typeChallenge}, datagram.Data[1:4]...), p.challenge)
		m.queueAnswer(now, p, returnPath, append(challenge, p.computeMAC(challenge, datagram.Data)...))
	case p.initiation != nil && bytes.Compare(m.staticKey.Public, p.LinkKey[:]) < 0:
		// Both ends are initiating. Only the handshake of the lower key continues.
		m.queueAnswer(now, p, returnPath, p.initiation.datagram)
	case now < p.nextResponseTime:
		m.drops[dropHandshakeLimit]++
	default:
		isAllowed := p.sessionLimiter.Allow(m.origin.Add(now), handshakeInterval, handshakeBurst)
		if !isAllowed {
			m.drops[dropHandshakeLimit]++
			return
		}
		p.nextResponseTime, p.challenge = now+minResponseInterval, drawChallenge()
		if m.createResponse(p, binary.BigEndian.Uint32(datagram.Data)&indexMask, message) != nil {
			m.drops[dropUnauthenticated]++
			return
		}
		p.answeredInitiation = bytes.Clone(datagram.Data)
		m.queueAnswer(now, p, returnPath, p.response)
	}
}

func drawChallenge() uint64 {
	var challenge [8]byte
	_, _ = rand.Read(challenge[:])
	return binary.BigEndian.Uint64(challenge[:])
}

// initiationFilter holds the MACs of one peer's authentic initiations of the current minResponseInterval. A limit on
// their number would let replays use up the answers, and a faulty peer could fill a filter that all share.
type initiationFilter struct {
	macs   map[[tagSize]byte]struct{}
	expiry instant
}

// add reports whether initiation is new.
func (f *initiationFilter) add(now instant, initiation []byte) bool {
	if now >= f.expiry {
		f.macs, f.expiry = map[[tagSize]byte]struct{}{}, now+minResponseInterval
	}
	mac := [tagSize]byte(initiation[initiationSize-tagSize:])
	_, isRepeated := f.macs[mac]
	if len(f.macs) < maxRecentInitiations {
		f.macs[mac] = struct{}{}
	}
	return !isRepeated
}

func (m *Mesh) createResponse(p *peer, remoteIndex uint32, initiationMessage []byte) error {
	state, err := m.newNoiseState(p, false)
	if err != nil {
		return err
	}
	remoteInstance, _, _, err := state.ReadMessage(nil, initiationMessage)
	if err != nil {
		return err
	}
	message, receive, send, err := state.WriteMessage(nil, binary.BigEndian.AppendUint64(nil, p.localInstance))
	if err != nil {
		return err
	}
	s := m.newSession(p)
	s.remoteIndex, s.remoteInstance = remoteIndex, binary.BigEndian.Uint64(remoteInstance)
	m.replaceSession(&p.unconfirmed, s)
	p.response = binary.BigEndian.AppendUint32(appendPrefix(nil, typeResponse, remoteIndex), s.localIndex)
	p.response = append(p.response, message...)
	p.response = append(p.response, p.computeMAC(p.response)...)
	return s.setKeys(send, receive)
}

// findInitiator returns the peer whose pending initiation data names, or counts a drop and returns nil.
func (m *Mesh) findInitiator(data []byte) *peer {
	s := m.sessions[binary.BigEndian.Uint32(data)&indexMask]
	if s == nil || s.peer.initiation == nil || s.peer.initiation.session != s {
		m.drops[dropUnknownSession]++
		return nil
	}
	return s.peer
}

// handleChallenge repeats the initiation with the challenge. The MAC covers the initiation that
// is being replaced, so a replay of the challenge fails.
func (m *Mesh) handleChallenge(now instant, datagram udp.Datagram) {
	p := m.findInitiator(datagram.Data)
	if p == nil {
		return
	}
	old, end := p.initiation.datagram, challengeSize-tagSize
	if !hmac.Equal(p.computeMAC(datagram.Data[:end], old), datagram.Data[end:]) {
		m.drops[dropUnauthenticated]++
		return
	}
	// An initiation is larger than a challenge and precedes votes. Only the peer can use up its limit.
	if !p.challengeLimiter.Allow(m.origin.Add(now), handshakeInterval, handshakeBurst) {
		m.drops[dropHandshakeLimit]++
		return
	}
	updated := slices.Concat(old[:challengeOffset], datagram.Data[4:end], old[challengeOffset+8:initiationSize-tagSize])
	p.initiation.datagram = slices.Concat(updated, p.computeMAC(updated))
	p.adoptReturnPath(datagram)
	p.initiation.isSent, p.initiation.timeout = false, firstHandshakeTimeout
	m.sendInitiation(now, p)
	m.updateDeadline(p)
}

func (m *Mesh) handleResponse(now instant, datagram udp.Datagram) {
	p := m.findInitiator(datagram.Data)
	if p == nil {
		return
	}
	s := p.initiation.session
	message := m.verifyHandshake(p, datagram)
	if message == nil {
		return
	}
	remoteInstance, send, receive, err := p.initiation.noiseState.ReadMessage(nil, message)
	if err != nil || s.setKeys(send, receive) != nil {
		// The Noise state is spent; the next attempt creates a new one.
		m.drops[dropUnauthenticated]++
		m.cancelInitiation(p)
		p.unansweredSince = never
		return
	}
	s.remoteIndex = binary.BigEndian.Uint32(datagram.Data[4:]) & indexMask
	s.remoteInstance = binary.BigEndian.Uint64(remoteInstance)
	p.initiation = nil
	p.adoptReturnPath(datagram)
	m.activateSession(now, s)
}

// queueAnswer gives the answers above a peer's rate the lowest priority. Dropping them would let replays of its old
// initiations keep the peer from connecting.
func (m *Mesh) queueAnswer(now instant, p *peer, to addressState, data []byte) {
	if p.answerLimiter.Allow(m.origin.Add(now), handshakeInterval, handshakeBurst) {
		m.queueHandshake(to, data)
		return
	}
	datagram := to.buildDatagram(bytes.Clone(data))
	m.statistics.EgressBytes[egress.ClassSync] += uint64(datagram.WireSize())
	m.config.Scheduler.SendDatagram(egress.ClassSync, datagram)
}

func (m *Mesh) queueHandshake(to addressState, data []byte) {
	if len(m.handshakes) >= maxQueuedHandshakes {
		m.drops[dropHandshakeLimit]++
		return
	}
	m.handshakes = append(m.handshakes, to.buildDatagram(data))
}

func (m *Mesh) popHandshake(buffer []byte) (egress.Outgoing, bool) {
	if len(m.handshakes) == 0 {
		return egress.Outgoing{}, false
	}
	datagram := m.handshakes[0]
	m.handshakes = m.handshakes[1:]
	datagram.Data = append(buffer, datagram.Data...)
	m.statistics.EgressBytes[egress.ClassSync] += uint64(datagram.WireSize())
	return egress.Outgoing{Datagram: datagram}, true
}
