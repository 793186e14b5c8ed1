package mesh

import "github.com/bilvana/mixledger/internal/transport/egress"

type dropReason uint8

const (
	dropMalformed dropReason = iota
	dropUnknownPeer
	dropUnknownSession
	dropUnauthenticated
	dropReplayed
	dropDuplicate
	dropHandshakeLimit
	dropInvalidMessage
	dropQueueFull
	dropExpired
	dropReassemblyFull
	dropIncomplete
	dropReasonCount
)

var dropNames = [dropReasonCount]string{
	dropMalformed:       "mesh_malformed",
	dropUnknownPeer:     "mesh_unknown_peer",
	dropUnknownSession:  "mesh_unknown_session",
	dropUnauthenticated: "mesh_unauthenticated",
	dropReplayed:        "mesh_replayed",
	dropDuplicate:       "mesh_duplicate",
	dropHandshakeLimit:  "mesh_handshake_limit",
	dropInvalidMessage:  "mesh_invalid_message",
	dropQueueFull:       "mesh_queue_full",
	dropExpired:         "mesh_expired",
	dropReassemblyFull:  "mesh_reassembly_full",
	dropIncomplete:      "mesh_incomplete",
}

// Statistics holds counters since the start. Bytes are those of authenticated
// datagrams, with IP and UDP headers. An acknowledgement counts in the class
// that caused it, and a handshake in ClassSync.
type Statistics struct {
	IngressBytes    [egress.ClassCount]uint64
	EgressBytes     [egress.ClassCount]uint64
	Retransmissions uint64 // fragments
	Handshakes      uint64 // sessions established
	ConnectedPeers  int
	Drops           map[string]uint64
}

// GetStatistics returns a copy of the counters.
func (m *Mesh) GetStatistics() Statistics {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	statistics := m.statistics
	statistics.Drops = make(map[string]uint64, len(dropNames))
	for reason, name := range dropNames {
		statistics.Drops[name] = m.drops[reason]
	}
	now := m.readClock()
	for _, p := range m.peers {
		if p.isConnected(now) {
			statistics.ConnectedPeers++
		}
	}
	return statistics
}
