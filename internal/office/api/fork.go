package api

import (
	"context"
	"errors"
	"fmt"

	"github.com/bilvana/mixledger/internal/chain"
)

// ErrFork reports two certified blocks that cannot belong to one chain. Every later call of the Client fails with it.
var ErrFork = errors.New("the chain has forked")

// NewForkError returns the ErrFork of two different blocks at height.
func NewForkError(height uint64) error {
	return fmt.Errorf("%w: two different blocks are certified at height %d, so no outcome is final; "+
		"pay nothing, keep every chain file and proposal, and tell the operators", ErrFork, height)
}

// recordBlock compares a certified block with those that the client has verified before.
func (c *Client) recordBlock(height uint64, id chain.Hash) error {
	if knownID, isKnown := c.blockIDs[height]; isKnown && knownID != id {
		c.forkError = NewForkError(height)
	}
	c.blockIDs[height] = id
	return c.forkError
}

// recordHeader is recordBlock, and also fails if a verified transition has ended the header's roster by its height.
func (c *Client) recordHeader(header chain.Header) error {
	if transitions := c.rosters.Load().Transitions; header.RosterEpoch < uint32(len(transitions)) {
		if endHeight := transitions[header.RosterEpoch].Proof.Header.Height; header.Height >= endHeight {
			c.forkError = NewForkError(endHeight)
		}
	}
	return c.recordBlock(header.Height, header.Hash())
}

// CompareHeader returns ErrFork if a validator proves a block that contradicts header, which the caller has verified.
func (c *Client) CompareHeader(ctx context.Context, header chain.Header) error {
	if header.Height == 0 {
		return c.forkError
	}
	_, isKnown := c.blockIDs[header.Height]
	if c.recordHeader(header) == nil && !isKnown && header.Height < c.highest.Height {
		ctx, cancel := context.WithTimeout(ctx, c.limitTimeout(ctx, c.getProbeTimeout()))
		defer cancel()
		_, _ = c.fetchProof(ctx, c.addresses[c.addressIndex], header.Height) // Only a verified header shows a fork.
	}
	return c.forkError
}
