package blocksync

import (
	"errors"
	"fmt"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// A certificate shows that an object belongs to a certified chain, and not that this is the stored one. So each object
// is also compared with the stored blocks next to it. A snapshot has none, so its holders are asked for their block at
// the height of the last stored one.

// ErrFork reports a certified block that is not on the stored chain. Nothing of the other chain has been stored.
var ErrFork = errors.New("the chain has forked")

const (
	// maxAncestryAttempts bounds the delay by silent holders of a snapshot.
	maxAncestryAttempts = 5
	// ancestryGrace is the wait for further holders after one has confirmed the last block.
	ancestryGrace = 500 * time.Millisecond
)

// ForkError is the ErrFork of a certified header that conflicts with the stored block of StoredHeight.
type ForkError struct {
	Certified    chain.Header
	StoredHeight uint64
	// Evidence is nil unless both blocks' certificates are held.
	Evidence *protocol.ForkEvidence
}

func (e *ForkError) Unwrap() error { return ErrFork }

func (e *ForkError) Error() string {
	return fmt.Sprintf("%v: certified block %d (%s) conflicts with stored block %d; "+
		"keep this data directory, which may hold the only copy of confirmed payments, and alert all operators",
		ErrFork, e.Certified.Height, e.Certified.Hash(), e.StoredHeight)
}

// NewForkError returns a ForkError without evidence.
func NewForkError(certified chain.Header, storedHeight uint64) error {
	return &ForkError{Certified: certified, StoredHeight: storedHeight}
}

// NewConflictError returns the ForkError of a block at or right above the height of stored. A candidate has no certificate.
func NewConflictError(stored chain.BlockProof, other *Block) error {
	err := &ForkError{Certified: other.Proof.Header, StoredHeight: stored.Header.Height}
	if other.Proof.Certificate.Signers.Count() > 0 {
		err.Evidence = &protocol.ForkEvidence{Lower: stored, Upper: other.Proof, UpperExtension: other.Extension}
	}
	return err
}

// ancestryCheck is the comparison of the last block with that of a snapshot's holders.
type ancestryCheck struct {
	snapshotHeight uint64
	last           chain.BlockProof
	// pending holds the peers of the current attempt that have not answered.
	pending, answered chain.Bitmap
	deadline          time.Time
	attemptCount      int
	isConfirmed       bool
	err               error
}

// checkAncestry reports whether the complete snapshot d may replace the state. That is also so if no holder has the
// last block's proof. The state is then preserved, and the backfill compares the chains.
func (c *Client) checkAncestry(d *download) (mayInstall bool) {
	if c.height == 0 {
		return true
	}
	a := &c.ancestry
	defer func() {
		if mayInstall {
			if !a.isConfirmed {
				c.host.PreserveState()
			}
			*a = ancestryCheck{}
		}
	}()
	// Two complete snapshots share a running check, since each would otherwise restart the other's at every reply.
	if a.snapshotHeight != d.id.Number && c.config.GetTime().After(a.deadline.Add(chunkTimeout)) {
		*a = ancestryCheck{snapshotHeight: d.id.Number, last: c.host.GetLastProof()}
	}
	if a.pending.Count() > 0 && !c.config.IsDue(a.deadline) {
		return false
	}
	a.pending = chain.Bitmap{}
	if a.isConfirmed || a.attemptCount == maxAncestryAttempts {
		return true
	}
	a.attemptCount++
	request := &protocol.ChunkRequest{Object: protocol.ObjectID{Kind: protocol.ObjectBlock, Number: a.last.Header.Height}}
	for _, holders := range [...]chain.Bitmap{d.contributors, c.config.RemoveSuspects(c.listHolders(d))} {
		for a.pending.Count() < maxSourceCount {
			id, found := c.drawPeer(d, holders.Subtract(a.answered).Subtract(a.pending))
			if !found {
				break
			}
			a.pending.Set(id)
			c.config.Send(id, request)
		}
	}
	a.deadline = c.config.GetTime().Add(chunkTimeout)
	c.config.WakeAt(a.deadline)
	return a.pending.Count() == 0
}

// handleAncestryChunk reports whether chunk answers a request of checkAncestry.
func (c *Client) handleAncestryChunk(from chain.ValidatorID, chunk *protocol.Chunk) bool {
	a := &c.ancestry
	if !a.pending.Has(from) || chunk.Index != 0 || chunk.Object != (protocol.ObjectID{Kind: protocol.ObjectBlock, Number: a.last.Header.Height}) {
		return false
	}
	a.pending.Clear(from)
	a.answered.Set(from)
	proof := chunk.Proof
	if archived, err := wire.Decode(chunk.Data, chain.ReadBlockProof); chunk.Size == 0 && err == nil {
		proof = archived
	}
	switch header := proof.Header; {
	case header == a.last.Header:
		a.isConfirmed, a.deadline = true, c.config.GetTime().Add(ancestryGrace)
	case header.Height == a.last.Header.Height && c.isSnapshotCertified(proof):
		a.err = NewConflictError(a.last, &Block{Proof: proof})
	}
	return true
}

// checkNeighbors compares a certified block at or below the last one with the stored blocks before and after it.
func (c *Client) checkNeighbors(block *Block) error {
	header := block.Proof.Header
	if last := c.host.GetLastProof(); header.Height == last.Header.Height && header != last.Header {
		return NewConflictError(last, block)
	}
	if parent, _, found := c.readLink(header.Height - 1); found && parent.Header.Hash() != block.Extension.Parent {
		return NewConflictError(parent, block)
	}
	if child, extension, found := c.readLink(header.Height + 1); found && extension.Parent != header.Hash() {
		return &ForkError{header, header.Height + 1, &protocol.ForkEvidence{Lower: block.Proof, Upper: child, UpperExtension: extension}}
	}
	return c.config.Rosters.checkEpoch(header)
}

// readLink returns the proof of the stored block of height, and its extension, which names the parent.
func (c *Client) readLink(height uint64) (proof chain.BlockProof, extension chain.HeaderExtension, found bool) {
	record, readErr := c.config.Blocks.Read(height)
	proof, proofErr := wire.Decode(record.Proof, chain.ReadBlockProof)
	extension, extensionErr := wire.Decode(record.Extension, chain.ReadHeaderExtension)
	return proof, extension, errors.Join(readErr, proofErr, extensionErr) == nil
}

// checkEpoch returns an ErrFork if a certified header names a roster that a stored transition has ended by its height.
func (h *RosterHistory) checkEpoch(header chain.Header) error {
	if header.RosterEpoch < h.GetEpoch() {
		if height := h.transitions[header.RosterEpoch].Proof.Header.Height; height <= header.Height {
			return NewForkError(header, height)
		}
	}
	return nil
}

// checkTransition returns an ErrFork if the certified header of a transition ends the last block's roster at or below
// that block.
func (c *Client) checkTransition(header chain.Header) error {
	if header.RosterEpoch > c.roster.Epoch && header.Height <= c.height {
		return NewForkError(header, header.Height)
	}
	return nil
}

// CompareTransition returns an ErrFork if transition is certified, and differs from the stored one of its epoch. One
// that may be of a chain which the operator has abandoned is ignored.
func (c *Client) CompareTransition(transition chain.Transition) error {
	rosters, epoch := c.config.Rosters, transition.Change.Epoch
	// From format 2 on, the roster's hash covers the height of the change. Before, a later block's proof is valid too.
	if epoch >= rosters.GetEpoch() || rosters.transitions[epoch].Proof.Header.RosterHash == transition.Proof.Header.RosterHash {
		return nil
	}
	if epoch < c.host.GetResumedEpoch() {
		return nil
	}
	roster, err := rosters.GetRoster(epoch)
	if err != nil {
		return err
	}
	if _, err := roster.Follow(c.config.Scheme, c.config.ChainID, transition); err == nil {
		return NewForkError(transition.Proof.Header, rosters.transitions[epoch].Proof.Header.Height)
	}
	return nil
}

// AbandonLaterTransitions deletes the transitions above the last block, and refuses them for the life of the process,
// since peers may still hold them. Call UpdateLinks afterwards.
func (c *Client) AbandonLaterTransitions() error {
	rosters := c.config.Rosters
	if c.roster.Epoch >= rosters.GetEpoch() {
		return nil
	}
	c.abandonedTransition = rosters.transitions[c.roster.Epoch].Proof.Header
	return rosters.deleteTransitions(c.roster.Epoch)
}

// IsAbandonedBlock reports whether hash is that of the block of a transition that AbandonLaterTransitions has deleted.
func (c *Client) IsAbandonedBlock(hash chain.Hash) bool {
	return c.abandonedTransition.Height > 0 && hash == c.abandonedTransition.Hash()
}

// The keys and stakes of an abandoned chain are usually those of the chosen one, so its certificates verify. Its headers
// name other rosters than the restart has produced. They are false data, since any member can keep and serve them.

// isAbandonedHeader reports whether the operators have abandoned the other chains, and header names either no roster of
// this chain, or one from before their restart that has ended by its height. A header that names a later roster of this
// chain descends from that restart, so its conflict is a new fork.
func (c *Client) isAbandonedHeader(header chain.Header) bool {
	resumedEpoch := c.host.GetResumedEpoch()
	if resumedEpoch == 0 {
		return false
	}
	roster, err := c.config.Rosters.GetRoster(header.RosterEpoch)
	return err != nil || roster.Hash() != header.RosterHash || header.RosterEpoch < resumedEpoch && c.config.Rosters.checkEpoch(header) != nil
}

// isAbandonedNextBlock reports whether block neither names the current roster nor changes it, after the operator has
// abandoned the other chains.
func (c *Client) isAbandonedNextBlock(block *Block) bool {
	if c.host.GetResumedEpoch() == 0 {
		return false
	}
	roster := c.roster
	if change := block.Actions.Change; change != nil {
		var err error
		if roster, err = roster.ApplyTransition(chain.Transition{Proof: block.Proof, Change: change.Change}); err != nil {
			return true
		}
	}
	return block.Proof.Header.RosterHash != roster.Hash()
}
