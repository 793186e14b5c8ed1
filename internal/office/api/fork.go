package api

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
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

// recordHeader is recordBlock, and also fails if the header names another roster than the verified one of its epoch,
// or a verified transition has ended that roster by its height.
func (c *Client) recordHeader(header chain.Header) error {
	if known := c.getRosters(header.RosterEpoch); known != nil && header.Height > 0 && known.Roster.Hash() != header.RosterHash {
		c.forkError = NewForkError(header.Height)
	}
	if transitions := c.rosters.Load().Transitions; header.RosterEpoch < uint32(len(transitions)) {
		if endHeight := transitions[header.RosterEpoch].Proof.Header.Height; header.Height >= endHeight {
			c.forkError = NewForkError(endHeight)
		}
	}
	return c.recordBlock(header.Height, header.Hash())
}

// getRosters returns the verified chain that ends at epoch, or nil.
func (c *Client) getRosters(epoch uint32) *chain.RosterChain {
	if epoch < uint32(len(c.earlierRosters)) {
		return &c.earlierRosters[epoch]
	}
	if latest := c.rosters.Load(); epoch == latest.Roster.Epoch {
		return latest
	}
	return nil
}

// compareTransitions records the certified transitions of the validator at address, whose proof was refused: only they
// show that it follows other rosters. It asks each validator once.
func (c *Client) compareTransitions(ctx context.Context, address string) {
	if c.forkError != nil || len(c.earlierRosters) == 0 || slices.Contains(c.comparedAddresses, address) {
		return
	}
	c.comparedAddresses = append(c.comparedAddresses, address)
	ctx, cancel := context.WithTimeout(ctx, c.limitTimeout(ctx, c.getProbeTimeout()))
	defer cancel()
	var response proofResponse
	for epoch, rosters := range c.earlierRosters {
		index, request := epoch%maxTransitions, proofRequest{RosterEpoch: uint32(epoch)}
		if index == 0 && postRequest(ctx, c.publicTransport, "https://"+address+proofMethod.path, request, &response) != nil || index >= len(response.Transitions) {
			return
		}
		transition, err := wire.Decode(response.Transitions[index], chain.ReadTransition)
		if err == nil {
			_, err = rosters.Extend(c.scheme, c.Genesis.ID(), transition)
		}
		if err != nil || c.recordHeader(transition.Proof.Header) != nil {
			return
		}
	}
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
