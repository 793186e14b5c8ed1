package mesh

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/crypto/curve"
	"github.com/bilvana/mixledger/internal/transport/egress"
)

// connectSpread staggers the first handshakes, so that two nodes that start
// together rarely both initiate.
const connectSpread = 300 * time.Millisecond

// peer is the state of one link. The Mesh's mutex guards all of it.
type peer struct {
	Peer
	index     int // in Mesh.peers
	removed   bool
	lastHeard instant

	delayedCount int // messages in Mesh.delayed

	nextPortProbeTime                   instant
	portProbeSentAt, portProbeArrivedAt time.Time

	overheadBudget
	addressState
	sourceState
	pingState
	pathState
	handshakeState
	streams [egress.ClassCount]stream
	recoveryState
	receiveState
}

// SetPeers replaces the roster and starts a handshake with each new peer. A peer
// whose ID and LinkKey are unchanged keeps its session and queues. The node's own
// entry, entries with a low-order key and repeats of an ID or key are skipped.
func (m *Mesh) SetPeers(peers []Peer) {
	m.mutex.Lock()
	m.replacePeers(peers)
	m.mutex.Unlock()
	m.config.Scheduler.Schedule(time.Now(), source{m}.GetDeadline())
}

func (m *Mesh) findUnchangedPeer(entry Peer) *peer {
	if p := m.peersByID[entry.ID]; p != nil && p.LinkKey == entry.LinkKey {
		return p
	}
	return nil
}

// computeStaticSecrets returns the Diffie-Hellman secret for each new link key.
func (m *Mesh) computeStaticSecrets(entries []Peer) map[[32]byte]*[32]byte {
	var scalars, points [][32]byte
	for _, entry := range entries {
		if m.findUnchangedPeer(entry) == nil {
			scalars, points = append(scalars, m.config.PrivateKey), append(points, entry.LinkKey)
		}
	}
	secrets := make([][32]byte, len(points))
	curve.X25519Batch(secrets, scalars, points)
	secretsByKey := make(map[[32]byte]*[32]byte, len(points))
	for i, point := range points {
		secretsByKey[point] = &secrets[i]
	}
	return secretsByKey
}

func (m *Mesh) replacePeers(entries []Peer) {
	var peers []*peer
	secrets := m.computeStaticSecrets(entries)
	byID, byKey := map[uint16]*peer{}, map[[32]byte]*peer{}
	for _, entry := range entries {
		if byID[entry.ID] != nil || byKey[entry.LinkKey] != nil || bytes.Equal(entry.LinkKey[:], m.staticKey.Public) {
			continue
		}
		p := m.findUnchangedPeer(entry)
		if p == nil {
			if curve.IsZero(secrets[entry.LinkKey]) {
				continue
			}
			p = m.newPeer(secrets[entry.LinkKey])
		}
		p.Peer, p.index = entry, len(peers)
		p.dropOutdatedAddresses()
		peers, byID[entry.ID], byKey[entry.LinkKey] = append(peers, p), p, p
	}
	for _, p := range m.peers {
		if byID[p.ID] != p {
			m.removePeer(p)
		}
	}
	m.peers, m.peersByID, m.peersByKey = peers, byID, byKey
	m.deadlines = slices.Grow(m.deadlines[:0], len(peers))[:len(peers)]
	for _, p := range peers {
		m.updateDeadline(p)
	}
}

func (m *Mesh) newPeer(staticSecret *[32]byte) *peer {
	p := &peer{lastHeard: never, recoveryState: newRecoveryState()}
	p.staticSecret, p.macKey = *staticSecret, deriveMACKey(staticSecret, &m.config.NetworkID)
	p.localInstance, p.challenge = rand.Uint64(), drawChallenge()
	p.datagramSize, p.probeDeadline = minDatagramSize, never
	p.handshakeDeadline = m.readClock() + rand.N(connectSpread)
	for class := range p.streams {
		p.streams[class] = stream{peer: p, class: egress.Class(class)}
	}
	return p
}

// removePeer leaves p without a session, so that the queues that still name it skip it.
func (m *Mesh) removePeer(p *peer) {
	p.removed = true
	m.expireMessages(never, p)
	m.cancelInitiation(p)
	m.replaceSession(&p.current, nil)
	m.replaceSession(&p.previous, nil)
	m.replaceSession(&p.unconfirmed, nil)
}

func (p *peer) isConnected(now instant) bool {
	return p.current != nil && p.getSilence(now) < disconnectTimeout
}

// updateDeadline recomputes when the peer's timers must next run.
func (m *Mesh) updateDeadline(p *peer) {
	deadline := min(p.getHandshakeDeadline(), p.probeDeadline)
	for class := range p.streams {
		if messages := p.streams[class].messages; len(messages) > 0 {
			deadline = min(deadline, messages[0].expiry)
		}
	}
	for i := range p.sent {
		deadline = min(deadline, max(p.sent[i].deadline, p.nextRetransmissionTime))
	}
	m.deadlines[p.index] = deadline
}

func (m *Mesh) lowerDeadline(p *peer, deadline instant) {
	m.deadlines[p.index] = min(m.deadlines[p.index], deadline)
}
