package blocksync

import (
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

const transitionsFileName = "transitions.log"

// RosterHistory stores verified transitions by the epoch that they leave, and derives the roster of any epoch.
//
// A format 1 roster does not name the block that produced it, so a downloaded transition of that format may carry the
// proof of a later block. Blocks are therefore matched to rosters by epoch and never by the height of a transition.
type RosterHistory struct {
	log *store.KeyedLog
	// transitions holds every transition from genesis up to the first one that log lacks.
	transitions []chain.Transition
	genesis     *chain.Roster
	// cursor is the roster that GetRoster last returned. Callers ask for ascending epochs.
	cursor *chain.Roster
	// maxBlockBytes is the highest block size limit of the known rosters.
	maxBlockBytes int
}

// OpenRosterHistory opens the transitions in fs that follow the roster genesis.
func OpenRosterHistory(fs vfs.FS, genesis *chain.Roster) (*RosterHistory, error) {
	log, err := store.OpenKeyedLog(fs, transitionsFileName)
	if err != nil {
		return nil, err
	}
	history := &RosterHistory{log: log, genesis: genesis, cursor: genesis, maxBlockBytes: genesis.Parameters.MaxBlockBytes}
	history.extendTransitions()
	return history, nil
}

// ReadTransitions returns the stored transitions from genesis on, unverified. It does not change fs.
func ReadTransitions(fs vfs.FS) (transitions []chain.Transition, err error) {
	values, err := store.ReadKeyedValues(fs, transitionsFileName)
	for _, value := range values {
		transition, decodeError := wire.Decode(value, chain.ReadTransition)
		if decodeError != nil { // A deleted transition is an empty value.
			break
		}
		transitions = append(transitions, transition)
	}
	return transitions, err
}

// Close releases the file.
func (h *RosterHistory) Close() error { return h.log.Close() }

// Scrub rewrites the file if it is damaged, and reports whether it was.
func (h *RosterHistory) Scrub() (wasDamaged bool, err error) { return h.log.Scrub() }

// ReadTransition returns the encoded chain.Transition that leaves roster epoch, or an error that matches
// store.ErrNotFound. It alone is safe for concurrent use. The caller must not modify the result.
func (h *RosterHistory) ReadTransition(epoch uint64) ([]byte, error) {
	data, found := h.log.Get(epoch)
	if !found || len(data) == 0 {
		return nil, fmt.Errorf("transition of roster epoch %d: %w", epoch, store.ErrNotFound)
	}
	return data, nil
}

func (h *RosterHistory) loadTransition(epoch uint64) (transition chain.Transition, found bool) {
	data, _ := h.log.Get(epoch)
	transition, err := wire.Decode(data, chain.ReadTransition)
	return transition, err == nil
}

func (h *RosterHistory) extendTransitions() {
	for {
		transition, found := h.loadTransition(uint64(h.GetEpoch()))
		if !found {
			return
		}
		h.transitions = append(h.transitions, transition)
		if parameters := transition.Change.Parameters; parameters != nil {
			h.maxBlockBytes = max(h.maxBlockBytes, parameters.MaxBlockBytes)
		}
	}
}

// GetEpoch returns the highest epoch whose roster is known.
func (h *RosterHistory) GetEpoch() uint32 { return uint32(len(h.transitions)) }

// FindRestart returns the header of the first restart block from minHeight to maxHeight.
func (h *RosterHistory) FindRestart(minHeight, maxHeight uint64) (header chain.Header, found bool) {
	for index := range h.transitions {
		if height := h.transitions[index].Change.RestartHeight; height > 0 && minHeight <= height && height <= maxHeight {
			return h.transitions[index].Proof.Header, true
		}
	}
	return header, false
}

// FindOrigin returns the hash of the roster of epoch, and the height of the transition to it, without deriving the roster.
func (h *RosterHistory) FindOrigin(epoch uint32) (rosterHash chain.Hash, height uint64, found bool) {
	switch {
	case epoch == 0:
		return h.genesis.Hash(), 0, true
	case epoch > h.GetEpoch():
		return rosterHash, 0, false
	}
	header := &h.transitions[epoch-1].Proof.Header
	return header.RosterHash, header.Height, true
}

// GetContentLimit bounds the content of a block that any known roster has signed.
func (h *RosterHistory) GetContentLimit() int { return ComputeContentLimit(h.maxBlockBytes) }

// AddTransition durably stores a verified transition. It replaces a stored one that has another header, and deletes
// the later ones if that gave another roster.
func (h *RosterHistory) AddTransition(transition chain.Transition) error {
	epoch := transition.Change.Epoch
	if stored, found := h.loadTransition(uint64(epoch)); found && stored.Proof.Header == transition.Proof.Header {
		return nil
	} else if found && stored.Proof.Header.RosterHash != transition.Proof.Header.RosterHash {
		if err := h.deleteTransitions(epoch); err != nil {
			return err
		}
	}
	if err := h.log.Put(uint64(epoch), transition.Append(nil)); err != nil {
		return err
	}
	h.transitions = h.transitions[:min(epoch, h.GetEpoch())]
	h.extendTransitions()
	return nil
}

// deleteTransitions durably deletes the transitions that leave firstEpoch or a later one. The highest goes first, so a
// crash leaves no gap.
func (h *RosterHistory) deleteTransitions(firstEpoch uint32) error {
	for _, epoch := range slices.Backward(h.log.ListKeys()) {
		if epoch >= uint64(firstEpoch) {
			if err := h.log.Put(epoch); err != nil {
				return err
			}
		}
	}
	h.transitions, h.cursor = h.transitions[:min(firstEpoch, h.GetEpoch())], h.genesis
	return nil
}

// GetRoster returns the roster of epoch, or an error if epoch exceeds GetEpoch.
func (h *RosterHistory) GetRoster(epoch uint32) (*chain.Roster, error) {
	if epoch > h.GetEpoch() {
		return nil, fmt.Errorf("roster epoch %d is above the highest known one, %d", epoch, h.GetEpoch())
	}
	if h.cursor.Epoch > epoch {
		h.cursor = h.genesis
	}
	for h.cursor.Epoch < epoch {
		next, err := h.cursor.ApplyTransition(h.transitions[h.cursor.Epoch])
		if err != nil {
			return nil, fmt.Errorf("apply stored transition of epoch %d: %w", h.cursor.Epoch, err)
		}
		h.cursor = next
	}
	return h.cursor, nil
}

// FindSigningRoster returns the roster that signs header: the one that it names, unless it is a transition's header.
func (h *RosterHistory) FindSigningRoster(header chain.Header) (*chain.Roster, error) {
	epoch := header.RosterEpoch
	if epoch > 0 && epoch <= h.GetEpoch() && h.transitions[epoch-1].Proof.Header == header {
		epoch--
	}
	return h.GetRoster(epoch)
}

// VerifyHeader verifies a header of any epoch that the history holds.
func (h *RosterHistory) VerifyHeader(scheme chain.Scheme, chainID chain.Hash, proof chain.BlockProof) error {
	roster, err := h.GetRoster(proof.Header.RosterEpoch)
	if err != nil {
		return err
	}
	return chain.RosterChain{Roster: roster, Transitions: h.transitions[:roster.Epoch]}.VerifyHeader(scheme, chainID, proof)
}

// GetSigningEpoch returns the roster epoch that the block's parent names.
func (b *Block) GetSigningEpoch() uint32 {
	if change := b.Actions.Change; change != nil {
		return change.Change.Epoch
	}
	return b.Proof.Header.RosterEpoch
}

// VerifyBlock verifies the certificate of a block of any epoch that the history holds.
func (h *RosterHistory) VerifyBlock(scheme chain.Scheme, chainID chain.Hash, block *Block) error {
	roster, err := h.GetRoster(block.GetSigningEpoch())
	if err != nil {
		return err
	}
	return block.Proof.Verify(scheme, chainID, roster)
}
