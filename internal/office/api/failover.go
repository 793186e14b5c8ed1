package api

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

// This file selects the validator for each call, so that one that lies, omits or is slow decides no result while an
// honest one is listed and reachable.

const (
	// minAttemptTimeout bounds all requests of one call to one validator. If no validator answers in time, the call
	// tries all again with timeoutGrowthFactor times as much, up to transferTimeout.
	minAttemptTimeout   = 30 * time.Second
	timeoutGrowthFactor = 5
	// After a call that took slowCallDuration, the next one goes to another validator.
	slowCallDuration = 5 * time.Second
	// failureBackoff is how long rotateValidator skips a validator whose attempt has failed.
	failureBackoff = time.Minute
	// fallbackDelay is the lead of the first address in selectFirstResponder.
	fallbackDelay = time.Second
	// lagPollCount is how often per block interval a validator that is behind is asked again.
	lagPollCount = 10
)

// attemptFunc makes one call to the validator at address, and verifies the result.
type attemptFunc func(ctx context.Context, address string) error

// SwitchValidator directs the next call to the next address.
func (c *Client) SwitchValidator() { c.addressIndex = (c.addressIndex + 1) % len(c.addresses) }

// selectFirstResponder directs the next call to the first validator that answers. Otherwise each unreachable host at the
// start of the list would delay a freeze by handshakeTimeout.
func (c *Client) selectFirstResponder(ctx context.Context) {
	if len(c.addresses) == 1 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, c.limitTimeout(ctx, handshakeTimeout))
	defer cancel()
	var group sync.WaitGroup
	var selection sync.Once
	for index := range c.addresses {
		group.Go(func() {
			select {
			case <-time.After(time.Duration(min(index, 1)) * fallbackDelay):
			case <-ctx.Done():
				return
			}
			if _, err := c.sendProbe(ctx, index); err == nil {
				selection.Do(func() { c.addressIndex = index })
				cancel()
			}
		})
	}
	group.Wait()
}

func (c *Client) hasFailedRecently(index int) bool {
	return time.Since(c.failureTimes[index]) < failureBackoff
}

// rotateValidator directs the next call to the next address that has not failed recently, if there is one.
func (c *Client) rotateValidator() {
	for offset := 1; offset < len(c.addresses); offset++ {
		if index := (c.addressIndex + offset) % len(c.addresses); !c.hasFailedRecently(index) {
			c.addressIndex = index
			return
		}
	}
}

// limitTimeout leaves half of the time before the deadline of ctx to the other validators.
func (c *Client) limitTimeout(ctx context.Context, timeout time.Duration) time.Duration {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && len(c.addresses) > 1 {
		return min(timeout, time.Until(deadline)/2)
	}
	return timeout
}

// runAttempt runs attempt against the selected address.
func (c *Client) runAttempt(ctx context.Context, timeout time.Duration, attempt attemptFunc) (isLate bool, _ error) {
	attemptContext, cancel := context.WithTimeout(ctx, c.limitTimeout(ctx, timeout))
	defer cancel()
	address := c.addresses[c.addressIndex]
	if err := c.retryUntilCaughtUp(attemptContext, address, attempt); err != nil {
		c.failureTimes[c.addressIndex] = time.Now()
		return attemptContext.Err() != nil, fmt.Errorf("%s: %w", address, err)
	}
	c.lastSuccessIndex, c.failureTimes[c.addressIndex] = c.addressIndex, time.Time{}
	return false, nil
}

// retryUntilCaughtUp allows one block interval for a block that another validator has shown first. No other validator
// is called meanwhile, since it could raise the minimum height again.
func (c *Client) retryUntilCaughtUp(ctx context.Context, address string, attempt attemptFunc) error {
	interval := c.Genesis.Parameters.BlockInterval
	for deadline := time.Now().Add(interval); ; {
		err := attempt(ctx, address)
		if !errors.Is(err, errBehind) || !time.Now().Before(deadline) {
			return err
		}
		select {
		case <-time.After(interval / lagPollCount):
		case <-ctx.Done():
			return err
		}
	}
}

// tryValidators runs attempt against each address in turn, until one succeeds. Within AskEachValidator it has one.
func (c *Client) tryValidators(ctx context.Context, attempt attemptFunc) error {
	if c.forkError != nil {
		return c.forkError
	}
	// On a slow link, every call of an export takes about as long as the last one.
	timeout := min(max(minAttemptTimeout+c.extraTimeout, 2*c.lastCallDuration), transferTimeout)
	for {
		var failures []error
		hasTimedOut := false
		for range c.addresses {
			start := time.Now()
			isLate, err := c.runAttempt(ctx, timeout, attempt)
			switch {
			case c.forkError != nil:
				return c.forkError
			case err == nil:
				c.recordDuration(time.Since(start))
				return nil
			case ctx.Err() != nil:
				return context.Cause(ctx)
			case c.isPinned:
				return fmt.Errorf("%w: %w", ErrUnavailable, err)
			}
			failures, hasTimedOut = append(failures, err), hasTimedOut || isLate
			c.SwitchValidator()
		}
		if !hasTimedOut || timeout == transferTimeout {
			return combineFailures(failures)
		}
		timeout = min(timeoutGrowthFactor*timeout, transferTimeout)
	}
}

// recordDuration ignores a call without failover, or its validator could double the timeout with each response.
func (c *Client) recordDuration(duration time.Duration) {
	if c.isPinned {
		return
	}
	c.lastCallDuration = duration
	if duration >= slowCallDuration {
		c.rotateValidator()
	}
}

// combineFailures takes one failure per validator. The result matches a validator's claim only if all make it.
func combineFailures(failures []error) error {
	var refusal refusalError
	var refusalCount, noRoleCount, noAccountCount, oldFormatCount int
	for _, err := range failures {
		switch {
		case errors.As(err, &refusal):
			refusalCount++
		case errors.Is(err, ErrNoRole):
			noRoleCount++
		case errors.Is(err, ErrNoAccount):
			noAccountCount++
		case errors.Is(err, ErrOldFormat):
			oldFormatCount++
		}
	}
	switch len(failures) {
	case refusalCount:
		return refusal
	case noRoleCount:
		return ErrNoRole
	case oldFormatCount:
		return failures[0]
	case noAccountCount:
		return fmt.Errorf("%w: %w", ErrUnavailable, ErrNoAccount)
	}
	return fmt.Errorf("%w: %s", ErrUnavailable, errors.Join(failures...).Error())
}
