package mesh

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/flynn/noise"

	"github.com/bilvana/mixledger/internal/transport/egress"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// rekeyInterval is the shortest age at which a session is replaced; the longest is 25% more.
const rekeyInterval = time.Hour

// session is the result of one handshake. Datagram counters belong to the peer
// and continue across sessions, so rekeying does not disturb acknowledgements.
type session struct {
	peer           *peer
	localIndex     uint32
	remoteIndex    uint32
	remoteInstance uint64
	sendCipher     cipher.AEAD // nil until the handshake has produced keys
	receiveCipher  cipher.AEAD
}

// newSession registers a session without keys under an unused index.
func (m *Mesh) newSession(p *peer) *session {
	for {
		if index := rand.Uint32() & indexMask; m.sessions[index] == nil {
			m.sessions[index] = &session{peer: p, localIndex: index}
			return m.sessions[index]
		}
	}
}

// replaceSession unregisters the session in slot, if any, and stores replacement there.
func (m *Mesh) replaceSession(slot **session, replacement *session) {
	if *slot != nil {
		delete(m.sessions, (*slot).localIndex)
	}
	*slot = replacement
}

// newCipher is Noise's AESGCM cipher, without its allocation for each nonce.
func newCipher(state *noise.CipherState) (cipher.AEAD, error) {
	key := state.UnsafeKey()
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

func (s *session) setKeys(send, receive *noise.CipherState) (err error) {
	if s.sendCipher, err = newCipher(send); err != nil {
		return err
	}
	s.receiveCipher, err = newCipher(receive)
	return err
}

// activateSession starts sending on a session whose remote end has proved that it is live.
func (m *Mesh) activateSession(now instant, s *session) {
	p := s.peer
	if p.current == nil || p.current.remoteInstance != s.remoteInstance {
		// The peer restarted: its counters begin again, and it has forgotten ours.
		m.replaceSession(&p.current, nil)
		if p.unconfirmed != nil && p.unconfirmed.remoteInstance != s.remoteInstance {
			m.replaceSession(&p.unconfirmed, nil)
		}
		p.receiveState = receiveState{}
		m.retryTransmission(p)
	}
	m.replaceSession(&p.previous, p.current)
	p.current = s
	m.cancelInitiation(p)
	p.handshakeDeadline = now + rekeyInterval + rand.N(rekeyInterval/4)
	p.lastHeard, p.unansweredSince = now, never
	m.statistics.Handshakes++
	// An empty reliable message confirms the session and measures the round trip.
	m.enqueueMessage(&p.streams[egress.ClassVote], now, deliverReliably, nil)
	m.startSearch(now, p)
	m.resumeStreams(p)
	m.updateDeadline(p)
}

// appendTransportHeader starts a datagram for p, which has a session.
func (p *peer) appendTransportHeader(buffer []byte) []byte {
	return appendCounter(appendPrefix(buffer, typeTransport, p.current.remoteIndex), p.nextCounter)
}

// sealDatagram encrypts in place the frames that follow appendTransportHeader, and uses up the counter.
func (m *Mesh) sealDatagram(p *peer, class egress.Class, buffer []byte) udp.Datagram {
	binary.BigEndian.PutUint64(m.nonce[4:], p.nextCounter)
	p.nextCounter++
	header, frame := buffer[:transportHeaderSize], buffer[transportHeaderSize:]
	ciphertext := p.current.sendCipher.Seal(frame[:0], m.nonce[:], frame, header)
	datagram := p.buildDatagram(buffer[:transportHeaderSize+len(ciphertext)])
	m.statistics.EgressBytes[class] += uint64(datagram.WireSize())
	return datagram
}

// openDatagram authenticates a transport datagram. It returns a nil peer for a
// counted drop. The plaintext is not empty, and is valid until the next call.
func (m *Mesh) openDatagram(now instant, datagram udp.Datagram) (p *peer, counter uint64, plaintext []byte) {
	data := datagram.Data
	if len(data) <= transportHeaderSize+tagSize {
		m.drops[dropMalformed]++
		return nil, 0, nil
	}
	s := m.sessions[binary.BigEndian.Uint32(data)&indexMask]
	if s == nil || s.receiveCipher == nil {
		m.drops[dropUnknownSession]++
		return nil, 0, nil
	}
	p, counter = s.peer, binary.BigEndian.Uint64(data[2:])&(1<<(8*counterSize)-1)
	binary.BigEndian.PutUint64(m.nonce[4:], counter)
	plaintext, err := s.receiveCipher.Open(m.plaintext[:0], m.nonce[:], data[transportHeaderSize:], data[:transportHeaderSize])
	if err != nil {
		m.drops[dropUnauthenticated]++
		return nil, 0, nil
	}
	m.plaintext = plaintext
	if s == p.unconfirmed {
		if p.unconfirmed = nil; plaintext[0] != portProbeFrame { // The port of a probe is closed again.
			p.adoptReturnPath(datagram)
		}
		m.activateSession(now, s)
	}
	if p.receivedCounters.Contains(counter) {
		m.drops[dropReplayed]++
		return nil, 0, nil
	}
	p.lastHeard = now
	return p, counter, plaintext
}
