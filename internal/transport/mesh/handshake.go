package mesh

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/flynn/noise"

	"github.com/bilvana/mixledger/internal/crypto/curve"
	"github.com/bilvana/mixledger/internal/transport/egress"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// Invariant: an initiation changes nothing that is in use. It may be a replay,
// so its session stays unconfirmed until a transport datagram arrives on it.
// The handshake therefore needs no timestamp and survives clock jumps.

const (
	prologuePrefix = "mixledger mesh v1"

	noiseMessageSize = 32 + 8 + tagSize // ephemeral key, instance, tag
	initiationSize   = 4 + 32 + noiseMessageSize + tagSize
	responseSize     = 4 + 4 + noiseMessageSize + tagSize

	firstHandshakeTimeout = 400 * time.Millisecond
	maxHandshakeTimeout   = 2 * time.Second
	// minResponseInterval bounds the public-key work that one peer, or a replay
	// of its initiations, can cause.
	minResponseInterval = 100 * time.Millisecond
	maxQueuedHandshakes = 4096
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

	current     *session // sends and receives
	previous    *session // only receives
	unconfirmed *session // we responded, and the initiator has not used it yet

	initiation        *initiation
	handshakeDeadline instant // when to initiate, or to repeat the initiation

	answeredInitiation []byte // the initiation of unconfirmed, and its response
	response           []byte
	nextResponseTime   instant
}

// initiation is a handshake that waits for its response.
type initiation struct {
	noiseState *noise.HandshakeState
	session    *session
	datagram   []byte // repeated unchanged, so a dead peer costs no public-key work
	timeout    time.Duration
}

func deriveMACKey(staticSecret, networkID *[32]byte) [32]byte {
	mac := hmac.New(sha256.New, staticSecret[:])
	mac.Write([]byte(prologuePrefix))
	mac.Write(networkID[:])
	return [32]byte(mac.Sum(nil))
}

// computeMAC lets the receiver reject a forged handshake without public-key work.
func (p *peer) computeMAC(data []byte) []byte {
	mac := hmac.New(sha256.New, p.macKey[:])
	mac.Write(data)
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
		return min(p.handshakeDeadline, p.unansweredSince+disconnectTimeout)
	}
	return p.handshakeDeadline
}

// advanceHandshake sends or repeats an initiation if one is due.
func (m *Mesh) advanceHandshake(now instant, p *peer) {
	if now < p.getHandshakeDeadline() {
		return
	}
	if p.initiation == nil && m.createInitiation(p) != nil {
		p.handshakeDeadline = now + maxHandshakeTimeout
		return
	}
	m.queueHandshake(p, p.initiation.datagram)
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
	datagram = append(datagram, message...)
	p.initiation = &initiation{state, s, append(datagram, p.computeMAC(datagram)...), firstHandshakeTimeout}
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
	if now < p.nextResponseTime {
		m.drops[dropHandshakeLimit]++
		return
	}
	p.nextResponseTime = now + minResponseInterval
	if p.initiation != nil && bytes.Compare(m.staticKey.Public, p.LinkKey[:]) < 0 {
		// Both ends are initiating. Only the handshake of the lower key continues.
		m.queueHandshake(p, p.initiation.datagram)
		return
	}
	if p.unconfirmed == nil || !bytes.Equal(datagram.Data, p.answeredInitiation) {
		if m.createResponse(p, binary.BigEndian.Uint32(datagram.Data)&indexMask, message) != nil {
			m.drops[dropUnauthenticated]++
			return
		}
		p.answeredInitiation = bytes.Clone(datagram.Data)
	}
	m.queueHandshake(p, p.response)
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

func (m *Mesh) handleResponse(now instant, datagram udp.Datagram) {
	s := m.sessions[binary.BigEndian.Uint32(datagram.Data)&indexMask]
	if s == nil || s.peer.initiation == nil || s.peer.initiation.session != s {
		m.drops[dropUnknownSession]++
		return
	}
	p := s.peer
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
	m.activateSession(now, s)
}

func (m *Mesh) queueHandshake(p *peer, data []byte) {
	if len(m.handshakes) >= maxQueuedHandshakes {
		m.drops[dropHandshakeLimit]++
		return
	}
	m.handshakes = append(m.handshakes, udp.Datagram{Address: p.Address, Data: data})
}

func (m *Mesh) popHandshake(buffer []byte) (udp.Datagram, bool) {
	if len(m.handshakes) == 0 {
		return udp.Datagram{}, false
	}
	datagram := m.handshakes[0]
	m.handshakes = m.handshakes[1:]
	datagram.Data = append(buffer, datagram.Data...)
	m.statistics.EgressBytes[egress.ClassSync] += uint64(datagram.WireSize())
	return datagram, true
}
