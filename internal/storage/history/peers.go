package history

import (
	"cmp"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/storage/store"
)

const (
	// callTimeout allows for a piece on a slow uplink, behind a block's shards.
	callTimeout = 5 * time.Second
	// backgroundCallSlots is added to it for a request that the peer answers in the idle part of a slot.
	backgroundCallSlots = 3
	// A peer that timed out or sent false data is asked last for penaltySlots, doubled for each earlier failure that
	// a verified piece has not made up for.
	penaltySlots        = 30
	maxPenaltyDoublings = 8
	// maxLagBlocks is how far a peer may be behind and still count as a holder of the newest blocks.
	maxLagBlocks = 2
)

// peerTable holds the calls that await a response, and the peers that have recently failed.
type peerTable struct {
	mutex          sync.Mutex
	calls          map[callKey]chan []byte
	penalizedUntil [chain.MaxValidators]time.Time
	failureCounts  [chain.MaxValidators]int
}

type callKey struct {
	peer chain.ValidatorID
	id   uint64
}

func (p *peerTable) addCall(key callKey) <-chan []byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.calls == nil {
		p.calls = make(map[callKey]chan []byte)
	}
	p.calls[key] = make(chan []byte, 1)
	return p.calls[key]
}

// completeCall ignores a key that no call awaits.
func (p *peerTable) completeCall(key callKey, response []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if responses, found := p.calls[key]; found {
		delete(p.calls, key)
		responses <- response
	}
}

// HandleMessage takes a message of an authenticated peer, and retains it. It never blocks, and ignores invalid data.
func (s *Service) HandleMessage(from chain.ValidatorID, data []byte) {
	if len(data) < messageHeaderSize || !s.tip.Load().roster.Has(from) {
		return
	}
	kind, key := messageKind(data[0]), callKey{from, binary.BigEndian.Uint64(data[1:])}
	if kind == kindResponse {
		s.peers.completeCall(key, data[messageHeaderSize:])
	} else if r, err := decodeRequest(kind, data[messageHeaderSize:]); err == nil {
		s.queueRequest(queuedRequest{r, key, time.Now()})
	}
}

// callPeer returns the peer's response, which is empty after any failure.
func (s *Service) callPeer(ctx context.Context, peer chain.ValidatorID, r request) []byte {
	timeout := callTimeout
	if r.kind == kindConfirm || r.kind == kindRebuild || r.kind == kindScrubbedSurvey {
		timeout += backgroundCallSlots * s.tip.Load().getSlotLength()
	}
	key := callKey{peer, rand.Uint64()}
	responses := s.peers.addCall(key)
	defer s.peers.completeCall(key, nil)
	s.config.Send(peer, r.encode(key.id))
	select {
	case response := <-responses:
		return response
	case <-time.After(timeout):
		s.penalizePeer(peer)
	case <-ctx.Done():
	}
	return nil
}

func (s *Service) penalizePeer(peer chain.ValidatorID) {
	s.peers.mutex.Lock()
	defer s.peers.mutex.Unlock()
	if time.Now().Before(s.peers.penalizedUntil[peer]) {
		return
	}
	failureCount := &s.peers.failureCounts[peer]
	s.peers.penalizedUntil[peer] = time.Now().Add(penaltySlots * s.tip.Load().getSlotLength() << *failureCount)
	*failureCount = min(*failureCount+1, maxPenaltyDoublings)
}

func (s *Service) creditPeer(peer chain.ValidatorID) {
	s.peers.mutex.Lock()
	defer s.peers.mutex.Unlock()
	s.peers.failureCounts[peer] = max(s.peers.failureCounts[peer]-1, 0)
}

func (s *Service) isPenalized(peer chain.ValidatorID) bool {
	s.peers.mutex.Lock()
	defer s.peers.mutex.Unlock()
	return time.Now().Before(s.peers.penalizedUntil[peer])
}

// getReachablePeers returns the reachable members other than this validator.
func (s *Service) getReachablePeers(t *tip) chain.Bitmap {
	peers := s.config.GetReachable().Intersect(t.roster.Occupied())
	if t.roster.Has(t.self) {
		peers.Clear(t.self)
	}
	return peers
}

// shufflePeers returns peers in random order, with the penalized ones last.
func (s *Service) shufflePeers(peers chain.Bitmap) []chain.ValidatorID {
	ids := slices.Collect(peers.All())
	rand.Shuffle(len(ids), func(a, b int) { ids[a], ids[b] = ids[b], ids[a] })
	ranks := make(map[chain.ValidatorID]int)
	for _, id := range ids {
		if s.isPenalized(id) {
			ranks[id] = 1
		}
	}
	slices.SortStableFunc(ids, func(a, b chain.ValidatorID) int { return cmp.Compare(ranks[a], ranks[b]) })
	return ids
}

// claims holds the peers' holdings of one segment.
type claims map[chain.ValidatorID]holding

// selectPeers returns the peers whose holding accept reports true for.
func (c claims) selectPeers(accept func(chain.ValidatorID, holding) bool) (peers chain.Bitmap) {
	for peer, claimed := range c {
		if accept(peer, claimed) {
			peers.Set(peer)
		}
	}
	return peers
}

// listHolders returns the members that claim all their columns of the manifest id.
func (c claims) listHolders(p *plan, id chain.Hash) chain.Bitmap {
	return c.selectPeers(func(peer chain.ValidatorID, claimed holding) bool {
		return id != chain.Hash{} && claimed.manifestID == id && p.getColumns(peer).subtract(claimed.columns).isEmpty()
	})
}

// requestHoldings returns no holdings after a failure. It repeats r while the peer says that it is still reading.
func (s *Service) requestHoldings(ctx context.Context, peer chain.ValidatorID, r request) holdingList {
	slotLength := s.tip.Load().getSlotLength()
	scrubbedSince := time.Now().Add(-time.Duration(r.row) * slotLength)
	for {
		retryAt := time.Now().Add(slotLength)
		list, err := wire.Decode(s.callPeer(ctx, peer, r), readHoldingList)
		if err != nil {
			return holdingList{}
		}
		isReading := r.kind == kindScrubbedSurvey && len(list.holdings) == 0 && list.height >= r.start
		if !isReading || sleep(ctx, time.Until(retryAt)) != nil {
			return list
		}
		r.row = int(min(time.Since(scrubbedSince)/slotLength, maxRowCount))
	}
}

// collectClaims sends a request for holdings to every reachable peer, and returns the claims for each
// segment from r.start. It ignores a peer with another roster, whose ID may since have passed to another validator. It
// returns early once isSufficient, which may be nil, accepts the claims so far.
func (s *Service) collectClaims(
	ctx context.Context, t *tip, r request, isSufficient func([]claims) bool,
) (segments [surveySegmentCount]claims) {
	type reply struct {
		peer chain.ValidatorID
		list holdingList
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	peers := s.getReachablePeers(t)
	replies := make(chan reply, peers.Count())
	for peer := range peers.All() {
		go func() { replies <- reply{peer, s.requestHoldings(ctx, peer, r)} }()
	}
	for index := range segments {
		segments[index] = make(claims)
	}
	for range peers.Count() {
		next := <-replies
		list := next.list
		if len(list.holdings) == 0 || list.rosterEpoch != t.roster.Epoch {
			continue
		}
		for index, claimed := range list.holdings {
			lastHeight := getLastHeight(r.start + uint64(index)*store.HeightsPerSegment)
			if list.height < lastHeight && list.height+maxLagBlocks < t.height {
				claimed.isWhole = false
			}
			segments[index][next.peer] = claimed
		}
		if isSufficient != nil && isSufficient(segments[:]) {
			break
		}
	}
	return segments
}
