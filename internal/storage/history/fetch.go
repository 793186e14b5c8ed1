package history

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// maxPendingPieces, for all reads together, covers a block of the peak and is about what a home downlink carries in a
// round trip. More would queue ahead of mix packets and shards.
const maxPendingPieces = 20

// maxRefusalDelay is how late a peer may refuse a piece without a penalty. A later refusal costs as a timeout does.
const maxRefusalDelay = time.Second

// ErrUnavailable means that too few peers supplied their parts of a block. A later attempt may succeed.
var ErrUnavailable = errors.New("too few validators supplied their parts of the history")

// source is a peer that should hold a column.
type source struct {
	peer   chain.ValidatorID
	column int
}

// fetchPiece returns a verified proven piece, or nil. kind is kindPiece or kindRebuild.
func (s *Service) fetchPiece(ctx context.Context, m *manifest, kind messageKind, row int, from source) []byte {
	if kind == kindPiece {
		if s.pendingPieces.Acquire(ctx, 1) != nil {
			return nil
		}
		defer s.pendingPieces.Release(1)
	}
	sentAt := time.Now()
	provenPiece := s.callPeer(ctx, from.peer, request{kind, rowID{m.start, row}, from.column})
	if len(provenPiece) == 0 {
		if kind == kindPiece && ctx.Err() == nil && time.Since(sentAt) > maxRefusalDelay {
			s.penalizePeer(from.peer)
		}
		return nil
	}
	if !m.verifyPiece(row, from.column, provenPiece) {
		s.penalizePeer(from.peer)
		return nil
	}
	s.creditPeer(from.peer)
	return provenPiece
}

// listSources returns the columns of the reachable peers: one of each peer, then a second one of each, and so on,
// and those of the penalized peers last.
func (s *Service) listSources(t *tip, getColumns func(chain.ValidatorID) columnSet) (sources []source) {
	var rounds [2 * columnCount][]source
	for _, peer := range s.shufflePeers(s.getReachablePeers(t)) {
		round := 0
		if s.isPenalized(peer) {
			round = columnCount
		}
		for column := range getColumns(peer).all() {
			rounds[round] = append(rounds[round], source{peer, column})
			round++
		}
	}
	for _, round := range &rounds {
		sources = append(sources, round...)
	}
	return sources
}

// fetchRow returns the data pieces of a row. It asks the members that are assigned a column, and then any peer that
// claims one, which it may have from an earlier roster.
func (s *Service) fetchRow(ctx context.Context, m *manifest, row int, pause pauseFunc) ([][]byte, error) {
	t, provenPieces := s.tip.Load(), make(map[int][]byte)
	for column := range s.share.getFiles(m.start).columns.all() {
		// m may be a peer's unverified manifest, so a mismatch does not show damage.
		if provenPiece := s.share.readPiece(rowID{m.start, row}, column); m.verifyPiece(row, column, provenPiece) {
			provenPieces[column] = provenPiece
		}
	}
	err := s.collectPieces(ctx, m, row, s.listSources(t, t.getColumns), provenPieces, pause)
	if errors.Is(err, ErrUnavailable) {
		claimed := s.collectClaims(ctx, t, request{kind: kindSurvey, rowID: rowID{start: m.start}}, nil)[0]
		sources := s.listSources(t, func(peer chain.ValidatorID) columnSet {
			return claimed[peer].columns.subtract(t.getColumns(peer))
		})
		err = s.collectPieces(ctx, m, row, sources, provenPieces, pause)
	}
	if err != nil {
		return nil, err
	}
	return decodeRow(rowID{m.start, row}, provenPieces)
}

// collectPieces asks sources in order until provenPieces, which is keyed by column, has dataColumnCount elements.
func (s *Service) collectPieces(
	ctx context.Context, m *manifest, row int, sources []source, provenPieces map[int][]byte, pause pauseFunc,
) error {
	type result struct {
		source
		provenPiece []byte
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, pendingCount := make(chan result, maxPendingPieces), 0
	for len(provenPieces) < dataColumnCount {
		if len(sources) > 0 && pendingCount < min(maxPendingPieces, dataColumnCount-len(provenPieces)) {
			next := sources[0]
			sources = sources[1:]
			if provenPieces[next.column] != nil {
				continue
			}
			if err := pause(); err != nil {
				return err
			}
			pendingCount++
			go func() { results <- result{next, s.fetchPiece(ctx, m, kindPiece, row, next)} }()
			continue
		}
		if pendingCount == 0 {
			return fmt.Errorf("row %d of segment %d has %d of %d pieces: %w",
				row, m.start, len(provenPieces), dataColumnCount, ErrUnavailable)
		}
		received := <-results
		pendingCount--
		if received.provenPiece != nil {
			provenPieces[received.column] = received.provenPiece
		} else if s.isPenalized(received.peer) {
			sources = deferPeer(sources, received.peer)
		}
	}
	return nil
}

// deferPeer moves the sources of peer to the end.
func deferPeer(sources []source, peer chain.ValidatorID) []source {
	var others, deferred []source
	for _, candidate := range sources {
		if candidate.peer == peer {
			deferred = append(deferred, candidate)
		} else {
			others = append(others, candidate)
		}
	}
	return append(others, deferred...)
}
