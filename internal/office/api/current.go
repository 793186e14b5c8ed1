package api

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

// A certified block proves what has happened, but not that nothing has happened since. A block is current if it was
// saved after Connect began: it is higher than all that Connect saw, and its slot had not ended by this machine's clock.
// The first condition holds against a wrong clock, and the second against a validator that replays old blocks.

// ErrNotCurrent reports that no validator has shown a current block.
var ErrNotCurrent = errors.New("the current state is unknown")

const (
	// WaitForCurrentBlock fails after stallBlocks intervals, and at least minStallTimeout, without a new block.
	stallBlocks     = 5
	minStallTimeout = 15 * time.Second
	// maxClockLead is the largest lead of this machine's clock that WaitForCurrentBlock waits out.
	maxClockLead = 5 * time.Minute
	// instantDuration is the time within which GetKnownHeight takes an answer for an immediate one.
	instantDuration = 2 * time.Second
)

// GetKnownHeight returns the verified height, without the blocks that may have been saved while Connect waited for it.
// The user who started the command cannot have known those. It depends on no wall clock.
func (c *Client) GetKnownHeight() uint64 {
	delay := c.highestTime.Sub(c.connectTime) - instantDuration
	if c.highest.Height > c.connectHeight || delay <= 0 {
		return c.highest.Height
	}
	return c.highest.Height - min(c.highest.Height, uint64(delay/c.Genesis.Parameters.BlockInterval)+1)
}

// MarkCurrent records that the client has verified the execution of a transaction which was first signed after Connect.
func (c *Client) MarkCurrent() { c.isMarkedCurrent = true }

func (c *Client) isCurrent() bool {
	return c.isMarkedCurrent || c.highest.Height > c.connectHeight && c.highest.Slot >= c.Genesis.GetSlot(c.connectTime)
}

// WaitForCurrentBlock returns nil once every later result includes all that executed before Connect. It waits at most
// once for each Client.
func (c *Client) WaitForCurrentBlock(ctx context.Context) error {
	if !c.isCurrent() && !c.hasWaited {
		c.hasWaited = true
		c.pollUntilCurrent(ctx)
	}
	if c.forkError != nil || c.isCurrent() {
		return c.forkError
	}
	if err := context.Cause(ctx); err != nil {
		return err
	}
	latest := CertifiedBlock{Height: c.highest.Height, Time: c.Genesis.GetSlotStart(c.highest.Slot).UTC()}
	return fmt.Errorf("%w: the latest is %v, so the listed validators are behind, the chain is halted or this machine's clock is fast",
		ErrNotCurrent, latest)
}

// pollUntilCurrent polls all validators at once, so that a silent one delays no other.
func (c *Client) pollUntilCurrent(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	interval, probes := c.Genesis.Parameters.BlockInterval, make(chan probe)
	for index := range c.addresses {
		group.Go(func() { c.repeatProbe(ctx, index, probes) })
	}
	timeout := max(stallBlocks*interval, minStallTimeout) + probeRoundTrips*c.lastCallDuration
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for !c.isCurrent() && c.forkError == nil {
		select {
		case result := <-probes:
			if c.acceptProbe(ctx, result) && c.connectTime.Sub(c.Genesis.GetSlotStart(c.highest.Slot)) <= maxClockLead {
				timer.Reset(timeout)
			}
		case <-timer.C:
			return
		case <-ctx.Done():
			return
		}
	}
}

// repeatProbe sends the responses of the validator at index to probes, until ctx is done.
func (c *Client) repeatProbe(ctx context.Context, index int, probes chan<- probe) {
	for ctx.Err() == nil {
		if result, err := c.sendProbe(ctx, index); err == nil {
			select {
			case probes <- result:
			case <-ctx.Done():
			}
		}
		select {
		case <-time.After(c.Genesis.Parameters.BlockInterval / lagPollCount):
		case <-ctx.Done():
		}
	}
}

// probe is the unverified latest block of the validator at addressIndex.
type probe struct {
	addressIndex int
	request      proofRequest
	response     proofResponse
}

// sendProbe is safe for concurrent use.
func (c *Client) sendProbe(ctx context.Context, index int) (probe, error) {
	result := probe{addressIndex: index, request: proofRequest{RosterEpoch: c.rosters.Load().Roster.Epoch}}
	err := postRequest(ctx, c.publicTransport, "https://"+c.addresses[index]+proofMethod.path, result.request, &result.response)
	return result, err
}

// acceptProbe reports whether result has raised the verified height, and then selects its validator.
func (c *Client) acceptProbe(ctx context.Context, result probe) bool {
	previousHeight := c.highest.Height
	_, err := c.verifyProof(result.request, result.response)
	if err != nil {
		c.compareTransitions(ctx, c.addresses[result.addressIndex])
	}
	isHigher := err == nil && c.highest.Height > previousHeight
	if isHigher {
		c.addressIndex = result.addressIndex
	}
	return isHigher
}
