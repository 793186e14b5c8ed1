package history

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
)

const (
	// maxDelegatedColumns is the most columns that peers are asked to rebuild. Each costs the network a whole
	// segment, and a validator that rebuilds its columns itself downloads the segment once.
	maxDelegatedColumns = 4
	// maxPendingRebuilds responses fit the queue of a home downlink if they arrive at once.
	maxPendingRebuilds = 32
	maxRebuildAttempts = 8
	// maxCandidateManifests bounds the manifests that one attempt verifies by decoding.
	maxCandidateManifests = 3
	// maxUnverifiedBlockSize bounds the memory that a false manifest takes. A segment with a larger block needs a
	// manifest whose holders include a correct member.
	maxUnverifiedBlockSize = 64 << 20
)

// repairShare obtains from peers the manifest and proofs of the segment start, if they are missing, and columns.
func (s *Service) repairShare(ctx context.Context, t *tip, start uint64, columns columnSet, claimed claims) error {
	candidates := s.listCandidateManifests(t, claimed)
	m, err := s.share.loadManifest(start)
	if err != nil && len(candidates) > 0 && t.includesCorrectMember(candidates[0].holders) {
		m, err = s.fetchManifest(ctx, start, candidates[0])
		if err == nil {
			err = s.share.saveManifest(m)
		}
	}
	if err != nil {
		// No manifest is known to be correct.
		for _, candidate := range candidates[:min(len(candidates), maxCandidateManifests)] {
			err = s.convertRemoteSegment(ctx, start, columns, candidate)
			if err == nil || errors.Is(err, errLowDiskSpace) {
				break
			}
		}
		return err
	}
	// The proofs take CPU time, and the columns take round trips.
	var group errgroup.Group
	if !s.share.getFiles(start).hasProofs {
		group.Go(func() error {
			proofs, err := s.fetchProofs(ctx, m, claimed.selectPeers(hasManifest))
			if err != nil {
				return err
			}
			return s.share.saveProofs(start, proofs)
		})
	}
	return errors.Join(s.rebuildColumns(ctx, m, columns), group.Wait())
}

// convertRemoteSegment verifies a manifest by decoding its segment, whose blocks must match their certified headers.
func (s *Service) convertRemoteSegment(
	ctx context.Context, start uint64, columns columnSet, candidate candidateManifest,
) error {
	m, err := s.fetchManifest(ctx, start, candidate)
	if err != nil {
		return err
	}
	proofs, err := s.fetchProofs(ctx, m, candidate.holders)
	if err != nil {
		return err
	}
	limit := min(int64(s.config.GetContentLimit()), s.config.maxUnverifiedBlockSize)
	for index, end := range m.offsets[1:] {
		if size := end - m.offsets[index]; size > limit {
			return fmt.Errorf("manifest %s has a block of %d bytes, limit %d", candidate.id, size, limit)
		}
	}
	return s.convertSegment(ctx, start, columns, s.newRowReader(ctx, m, proofs).readBlock, m)
}

// candidateManifest is a manifest that peers claim to have.
type candidateManifest struct {
	id      chain.Hash
	holders chain.Bitmap
}

// listCandidateManifests returns the manifest with the most stake first. The others are in random order, so that
// repeated attempts reach the correct one.
func (s *Service) listCandidateManifests(t *tip, claimed claims) (candidates []candidateManifest) {
	for _, peer := range s.shufflePeers(claimed.selectPeers(hasManifest)) {
		id := claimed[peer].manifestID
		index := slices.IndexFunc(candidates, func(candidate candidateManifest) bool { return candidate.id == id })
		if index < 0 {
			index, candidates = len(candidates), append(candidates, candidateManifest{id: id})
		}
		candidates[index].holders.Set(peer)
	}
	for index := range candidates {
		if t.roster.SumStake(candidates[index].holders) > t.roster.SumStake(candidates[0].holders) {
			candidates[0], candidates[index] = candidates[index], candidates[0]
		}
	}
	return candidates
}

func hasManifest(_ chain.ValidatorID, claimed holding) bool {
	return claimed.manifestID != chain.Hash{}
}

// fetchVerified sends r to each of peers in turn, until verify accepts a response.
func (s *Service) fetchVerified(ctx context.Context, peers chain.Bitmap, r request, verify func([]byte) error) error {
	pause, lastError := s.newIdlePause(ctx), errors.New("no peer has it")
	for _, peer := range s.shufflePeers(peers) {
		if err := pause(); err != nil {
			return err
		}
		response := s.callPeer(ctx, peer, r)
		if len(response) == 0 {
			continue
		}
		lastError = verify(response)
		if lastError == nil {
			return nil
		}
		s.penalizePeer(peer)
	}
	return fmt.Errorf("index of segment %d: %w: %w", r.start, ErrUnavailable, lastError)
}

func (s *Service) fetchManifest(
	ctx context.Context,
	start uint64,
	candidate candidateManifest,
) (m *manifest, err error) {
	r := request{kind: kindManifest, rowID: rowID{start: start}}
	err = s.fetchVerified(ctx, candidate.holders, r, func(response []byte) (err error) {
		if computeManifestID(response) != candidate.id {
			return fmt.Errorf("manifest does not have ID %s", candidate.id)
		}
		m, err = decodeManifest(response, start, s.config.pieceSize)
		return err
	})
	return m, err
}

// fetchProofs verifies every certificate. Validators hold different ones, so the manifest covers only the headers.
func (s *Service) fetchProofs(ctx context.Context, m *manifest, peers chain.Bitmap) (proofs [][]byte, err error) {
	signingEpoch := m.signingEpoch
	for index, headerHash := range m.headerHashes {
		r := request{kind: kindProofs, rowID: rowID{m.start, index}}
		height := getFirstHeight(m.start) + uint64(len(proofs))
		err := s.fetchVerified(ctx, peers, r, func(response []byte) error {
			received, err := decodeProofs(response, min(proofsPerMessage, countBlocks(m.start)-len(proofs)))
			if err != nil || hashHeaders(received) != headerHash {
				return errors.New("headers do not match the manifest")
			}
			nextEpoch, err := s.verifyProofs(ctx, received, height, signingEpoch)
			if err == nil {
				proofs, signingEpoch = append(proofs, received...), nextEpoch
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return proofs, nil
}

// verifyProofs verifies the proofs of consecutive heights, and returns the signing epoch of the height after them.
func (s *Service) verifyProofs(
	ctx context.Context,
	proofs [][]byte,
	height uint64,
	signingEpoch uint32,
) (uint32, error) {
	pause := s.newIdlePause(ctx)
	for _, encoded := range proofs {
		proof, err := wire.Decode(encoded, chain.ReadBlockProof)
		if err := errors.Join(err, pause()); err != nil {
			return 0, err
		}
		if proof.Header.Height != height {
			return 0, fmt.Errorf("proof has height %d, expected %d", proof.Header.Height, height)
		}
		if err := s.config.VerifyProof(proof, signingEpoch); err != nil {
			return 0, err
		}
		height, signingEpoch = height+1, proof.Header.RosterEpoch
	}
	return signingEpoch, nil
}

// rebuildColumns saves columns of the segment of m. A piece takes a whole row to compute, so each row is delegated to
// another peer: this validator then downloads its share, and not the whole history.
func (s *Service) rebuildColumns(ctx context.Context, m *manifest, columns columnSet) error {
	if columns.isEmpty() {
		return nil
	}
	return s.saveColumns(m.start, columns, func(writeRow columnWriter) error {
		missing := make([]columnSet, len(m.rowRoots))
		helpers := slices.DeleteFunc(s.shufflePeers(s.getReachablePeers(s.tip.Load())), s.isPenalized)
		group, groupContext := errgroup.WithContext(ctx)
		group.SetLimit(min(maxPendingRebuilds, max(1, len(helpers))))
		for row := range missing {
			group.Go(func() error {
				provenPieces := s.obtainPieces(groupContext, m, row, columns, helpers)
				missing[row] = columns
				for column := range provenPieces {
					missing[row].remove(column)
				}
				return writeRow(row, provenPieces)
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		for row, rowColumns := range missing {
			if rowColumns.isEmpty() {
				continue
			}
			provenPieces, err := s.rebuildPieces(ctx, m, row, rowColumns)
			if err == nil {
				err = writeRow(row, provenPieces)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// obtainPieces returns the pieces of row and columns that a damaged file still holds or that helpers rebuild.
func (s *Service) obtainPieces(
	ctx context.Context, m *manifest, row int, columns columnSet, helpers []chain.ValidatorID,
) map[int][]byte {
	provenPieces, pause := make(map[int][]byte), s.newIdlePause(ctx)
	attemptCount := min(maxRebuildAttempts, len(helpers))
	if columns.count() > maxDelegatedColumns {
		attemptCount = 0
	}
	for column := range columns.all() {
		if pause() != nil {
			break
		}
		provenPiece := s.share.readVerifiedPiece(m, row, column)
		for attempt := 0; attempt < attemptCount && provenPiece == nil && ctx.Err() == nil; attempt++ {
			helper := helpers[(row+attempt*(maxPendingRebuilds+1))%len(helpers)]
			provenPiece = s.fetchPiece(ctx, m, kindRebuild, row, source{helper, column})
		}
		if provenPiece != nil {
			provenPieces[column] = provenPiece
		}
	}
	return provenPieces
}

// rebuildPieces decodes a row and returns the proven pieces of columns.
func (s *Service) rebuildPieces(ctx context.Context, m *manifest, row int, columns columnSet) (map[int][]byte, error) {
	pause := s.newIdlePause(ctx)
	pieces, err := s.fetchRow(ctx, m, row, pause)
	if err != nil {
		return nil, err
	}
	root, provenPieces, err := encodeRow(rowID{m.start, row}, slices.Concat(pieces...), columns, pause)
	if err == nil && root != m.rowRoots[row] {
		return nil, fmt.Errorf("row %d of segment %d does not encode to its root", row, m.start)
	}
	return provenPieces, err
}
