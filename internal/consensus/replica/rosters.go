package replica

import (
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

const transitionsFileName = "transitions.log"

// rosterHistory stores verified transitions by the epoch that they leave, and derives the roster of any height.
type rosterHistory struct {
	log *store.KeyedLog
	// transitions holds every transition from genesis up to the first one that log lacks.
	transitions []chain.Transition
	genesis     *chain.Roster
	// cursor is the roster that getRoster last returned. Callers ask for ascending epochs.
	cursor *chain.Roster
}

func openRosterHistory(fs vfs.FS, genesis *chain.Roster) (*rosterHistory, error) {
	log, err := store.OpenKeyedLog(fs, transitionsFileName)
	if err != nil {
		return nil, err
	}
	history := &rosterHistory{log: log, genesis: genesis, cursor: genesis}
	history.extendTransitions()
	return history, nil
}

func (h *rosterHistory) extendTransitions() {
	for {
		data, _ := h.log.Get(uint64(h.getEpoch()))
		transition, err := wire.Decode(data, chain.ReadTransition)
		if err != nil {
			return
		}
		h.transitions = append(h.transitions, transition)
	}
}

// getEpoch returns the highest epoch whose roster is known.
func (h *rosterHistory) getEpoch() uint32 { return uint32(len(h.transitions)) }

func (h *rosterHistory) addTransition(transition chain.Transition) error {
	epoch := uint64(transition.Change.Epoch)
	if _, isStored := h.log.Get(epoch); isStored {
		return nil
	}
	if err := h.log.Put(epoch, transition.Append(nil)); err != nil {
		return err
	}
	h.extendTransitions()
	return nil
}

// findSigningEpoch returns the epoch whose roster signs height, if no transition below height is missing.
func (h *rosterHistory) findSigningEpoch(height uint64) uint32 {
	index := slices.IndexFunc(h.transitions, func(t chain.Transition) bool { return t.Proof.Header.Height >= height })
	if index < 0 {
		return h.getEpoch()
	}
	return uint32(index)
}

// isSignedBy reports whether roster is known to sign height.
func (h *rosterHistory) isSignedBy(height uint64, roster *chain.Roster) bool {
	return h.findSigningEpoch(height) == roster.Epoch
}

// getRoster returns the roster of epoch, which must not exceed getEpoch.
func (h *rosterHistory) getRoster(epoch uint32) (*chain.Roster, error) {
	if h.cursor.Epoch > epoch {
		h.cursor = h.genesis
	}
	for h.cursor.Epoch < epoch {
		transition := h.transitions[h.cursor.Epoch]
		next, err := h.cursor.Apply(transition.Change, transition.Proof.Header.MixKeyEpoch)
		if err != nil {
			return nil, fmt.Errorf("apply stored transition of epoch %d: %w", h.cursor.Epoch, err)
		}
		h.cursor = next
	}
	return h.cursor, nil
}

// verifyPastProof verifies the proof of any height whose roster the history holds.
func (r *Replica) verifyPastProof(proof chain.BlockProof) error {
	roster, err := r.rosters.getRoster(r.rosters.findSigningEpoch(proof.Header.Height))
	if r.recordError(err) {
		return r.err
	}
	return proof.Verify(r.config.Scheme, r.chainID, roster)
}

// ReadTransition returns the encoded chain.Transition that leaves roster epoch, or an error that matches
// store.ErrNotFound. It is safe for concurrent use. The caller must not modify the result.
func (r *Replica) ReadTransition(epoch uint32) ([]byte, error) {
	data, found := r.rosters.log.Get(uint64(epoch))
	if !found {
		return nil, fmt.Errorf("transition of roster epoch %d: %w", epoch, store.ErrNotFound)
	}
	return data, nil
}
