package phonelink

import (
	"math/rand/v2"
	"time"

	"github.com/bilvana/mixledger/internal/base/ratelimit"
)

// Invariant: an initiation may be a replay, so it changes no session and evicts no other handshake.
// Its keys replace the session's only once the phone has used them. The rate limit on
// handshakes and PendingTimeout bound the table.

const (
	// PendingTimeout is how long after its response a handshake may be confirmed.
	PendingTimeout = 30 * time.Second
	// responseReuseTime is how long a repeated initiation gets a copy of the response.
	responseReuseTime = PendingTimeout / 3
	// A token gets responseBurst responses at once and one per responseInterval at the normal priority. Further ones
	// are not dropped, because replays would then keep the token's owner from connecting.
	responseBurst, responseInterval = 16, 500 * time.Millisecond
)

// initiationID includes the path, so that whoever holds a response's keys has received it there.
type initiationID struct {
	ephemeralKey [keySize]byte
	from         path
}

// pendingHandshake was answered and awaits the phone's first datagram.
type pendingHandshake struct {
	id                       initiationID
	link                     *channel // nil once confirmed
	response                 []byte
	deviceKey, authority     [32]byte
	respondedAt, tokenExpiry time.Time // local time
}

type pendingTable struct {
	queue        []*pendingHandshake // oldest first
	byIndex      map[uint32]*pendingHandshake
	byInitiation map[initiationID]*pendingHandshake
	// countsByDevice and responseLimiters are indexed by device key. The first counts the handshakes in byIndex.
	countsByDevice   map[[32]byte]int
	responseLimiters map[[32]byte]ratelimit.Limiter
}

func newPendingTable() pendingTable {
	return pendingTable{
		byIndex: make(map[uint32]*pendingHandshake), byInitiation: make(map[initiationID]*pendingHandshake),
		countsByDevice: make(map[[32]byte]int), responseLimiters: make(map[[32]byte]ratelimit.Limiter),
	}
}

func (t *pendingTable) add(handshake *pendingHandshake) {
	t.removeExpired(handshake.respondedAt)
	t.queue = append(t.queue, handshake)
	t.byIndex[handshake.link.index], t.byInitiation[handshake.id] = handshake, handshake
	t.countsByDevice[handshake.deviceKey]++
}

func (t *pendingTable) find(now time.Time, index uint32) *pendingHandshake {
	t.removeExpired(now)
	return t.byIndex[index]
}

func (t *pendingTable) removeExpired(now time.Time) {
	for len(t.queue) > 0 && now.Sub(t.queue[0].respondedAt) >= PendingTimeout {
		deviceKey := t.queue[0].deviceKey
		if limiter := t.responseLimiters[deviceKey]; limiter.GetFullTime().Before(now) {
			delete(t.responseLimiters, deviceKey)
		}
		t.remove(t.queue[0])
		if t.queue[0], t.queue = nil, t.queue[1:]; len(t.queue) == 0 {
			// A map would keep the size of the last burst. Every limiter is full, since a response is reused only briefly.
			*t = newPendingTable()
		}
	}
}

func (t *pendingTable) remove(handshake *pendingHandshake) {
	if handshake.link != nil {
		delete(t.byIndex, handshake.link.index)
		if t.countsByDevice[handshake.deviceKey]--; t.countsByDevice[handshake.deviceKey] == 0 {
			delete(t.countsByDevice, handshake.deviceKey)
		}
	}
	if t.byInitiation[handshake.id] == handshake {
		delete(t.byInitiation, handshake.id)
	}
	handshake.link, handshake.response = nil, nil
}

// findResponse returns the recent response to the initiation id, or nil.
func (s *Server) findResponse(id initiationID) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if handshake := s.pending.byInitiation[id]; handshake != nil && time.Since(handshake.respondedAt) < responseReuseTime {
		return handshake.response
	}
	return nil
}

// takeResponseQuota reports whether the initiation id was accepted, and its token is within the rate of responses.
func (s *Server) takeResponseQuota(id initiationID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	handshake := s.pending.byInitiation[id]
	if handshake == nil {
		return false
	}
	limiter := s.pending.responseLimiters[handshake.deviceKey]
	isAllowed := limiter.Allow(time.Now(), responseInterval, responseBurst)
	s.pending.responseLimiters[handshake.deviceKey] = limiter
	return isAllowed
}

// confirmHandshake makes handshake, on which first has arrived, the channel of its device's session.
// It returns nil if first closes the channel or the device is not admitted. The caller holds s.mutex.
func (s *Server) confirmHandshake(now time.Time, handshake *pendingHandshake, first packet) *Session {
	link := handshake.link
	s.pending.remove(handshake)
	if first.kind == typeClose || !s.hasCapacity(handshake.deviceKey) {
		return nil
	}
	session := s.byDevice[handshake.deviceKey]
	if session == nil {
		session = &Session{server: s, deviceKey: handshake.deviceKey, order: rand.Uint64()}
		s.byDevice[session.deviceKey] = session
	}
	session.dropActive()
	link.rtt, link.isIsolated = newProvisionalRTT(now.Sub(handshake.respondedAt)), s.isIsolated
	session.active, session.path, session.tokenExpiry = link, handshake.id.from, handshake.tokenExpiry
	session.authority, s.byIndex[link.index] = handshake.authority, session
	if s.config.OnSession != nil {
		s.config.OnSession(session, handshake.respondedAt)
	}
	return session
}
