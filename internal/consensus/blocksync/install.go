package blocksync

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/storage/store"
)

var (
	// errInvalidProof penalizes the source of chunk 0, and errInvalidContent any of the sources.
	errInvalidProof   = errors.New("invalid proof")
	errInvalidContent = errors.New("invalid content")
)

// consumeDownload verifies a complete object and installs it, or restarts its download.
func (c *Client) consumeDownload(d *download) error {
	var err error
	switch {
	case d.id.Kind == protocol.ObjectTransition:
		err = c.installTransition(d.proof, d.readContent())
	case d.proof.Header.Height != d.id.Number:
		err = errInvalidProof
	case d.id.Kind == protocol.ObjectSnapshot:
		// HandleChunk has verified the proof.
		if err := c.config.Rosters.checkEpoch(d.proof.Header); err != nil {
			return err
		}
		_, isCommon := c.findCommonOffer(d)
		if firstSkipped := c.height + 1; c.contradictsCommonOffer(d) || c.host.InstallSnapshot(d.proof, d.openSnapshot(), isCommon) != nil {
			err = errInvalidContent
		} else if c.backfillFrom == 0 || c.backfillFrom > firstSkipped {
			c.backfillFrom = firstSkipped
		}
	default:
		err = c.installBlock(d.id, d.proof, d.readContent())
	}
	switch {
	case errors.Is(err, errInvalidProof):
		c.rejectProof(d)
	case errors.Is(err, errInvalidContent):
		c.rejectContent(d)
	default:
		c.removeDownloads(d.id)
		return err
	}
	return nil
}

// isSnapshotCertified checks the certificate of a transition's header too, because the validator stores and serves it.
func (c *Client) isSnapshotCertified(proof chain.BlockProof) bool {
	scheme, chainID := c.config.Scheme, c.config.ChainID
	roster, err := c.config.Rosters.FindSigningRoster(proof.Header)
	return err == nil && !c.isAbandonedHeader(proof.Header) && proof.Verify(scheme, chainID, roster) == nil &&
		c.config.Rosters.VerifyHeader(scheme, chainID, proof) == nil
}

// AddTransition stores transition if the highest known roster has certified it. An error is fatal, as one of Poll is.
func (c *Client) AddTransition(transition chain.Transition) (isAdded bool, err error) {
	err = c.installTransition(transition.Proof, transition.Change.Append(nil))
	if errors.Is(err, errInvalidContent) {
		return false, nil
	}
	return err == nil, err
}

func (c *Client) installTransition(proof chain.BlockProof, content []byte) error {
	change, err := wire.Decode(content, chain.ReadRosterChange)
	if err != nil || proof.Header == c.abandonedTransition {
		return errInvalidContent
	}
	rosters, transition := c.config.Rosters, chain.Transition{Proof: proof, Change: change}
	roster, err := rosters.GetRoster(rosters.GetEpoch())
	if err != nil {
		return err
	}
	if _, err := roster.Follow(c.config.Scheme, c.config.ChainID, transition); err != nil {
		return errInvalidContent
	}
	if err := c.checkTransition(proof.Header); err != nil {
		return err
	}
	return rosters.AddTransition(transition)
}

func (c *Client) installBlock(id protocol.ObjectID, proof chain.BlockProof, content []byte) error {
	isCandidate := id.Kind == protocol.ObjectCandidate
	if isCandidate && proof.Header.Hash() != id.Hash ||
		!isCandidate && c.isNextBlock(id) && proof.Verify(c.config.Scheme, c.config.ChainID, c.roster) != nil {
		return errInvalidProof
	}
	block, err := ParseContent(proof, content)
	switch {
	case err != nil:
		return errInvalidContent
	case c.isBackfill(id):
		return c.backfillBlock(block)
	case !isCandidate && c.isAbandonedNextBlock(block):
		return errInvalidProof
	}
	if c.config.CountEvent("block downloaded"); isCandidate {
		c.host.InstallCandidate(block)
	} else {
		c.host.InstallBlock(block)
	}
	return nil
}

func (c *Client) backfillBlock(block *Block) error {
	if c.config.Rosters.VerifyBlock(c.config.Scheme, c.config.ChainID, block) != nil || c.isAbandonedHeader(block.Proof.Header) {
		return errInvalidProof
	}
	if err := c.checkNeighbors(block); err != nil {
		return err
	}
	c.config.CountEvent("block backfilled")
	height := block.Record.Height
	c.missing = slices.DeleteFunc(c.missing, func(other uint64) bool { return other == height })
	if change := block.Actions.Change; change != nil {
		if err := c.config.Rosters.AddTransition(chain.Transition{Proof: block.Proof, Change: change.Change}); err != nil {
			return err
		}
	}
	if err := c.config.Blocks.Append(block.Record); errors.Is(err, store.ErrUnwritable) {
		c.skipSegment(store.GetSegmentStart(height))
	} else if err != nil {
		return fmt.Errorf("backfill block %d: %w", height, err)
	}
	return nil
}
