package api

import (
	"context"
	"errors"
	"fmt"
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
)

// attemptFunc makes one call to the validator at address, and verifies the result.
type attemptFunc func(ctx context.Context, address string) error

// SwitchValidator directs the next call to the next address.
func (c *Client) SwitchValidator() { c.addressIndex = (c.addressIndex + 1) % len(c.addresses) }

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

// SelectEachValidator is an iterator for results whose completeness has no proof. The calls of each iteration start
// at another address, and move on from there only if that validator fails.
func (c *Client) SelectEachValidator(yield func() bool) {
	firstIndex, wasPinned := c.addressIndex, c.isPinned
	defer func() { c.addressIndex, c.isPinned = firstIndex, wasPinned }()
	c.isPinned = true
	for offset := range c.addresses {
		c.addressIndex = (firstIndex + offset) % len(c.addresses)
		if !yield() {
			return
		}
	}
}

// tryValidators runs attempt against each address in turn, until one succeeds.
func (c *Client) tryValidators(ctx context.Context, attempt attemptFunc) error {
	// On a slow link, every call of an export takes about as long as the last one.
	timeout := min(max(minAttemptTimeout, 2*c.lastCallDuration), transferTimeout)
	for {
		var failures []error
		hasTimedOut := false
		for range c.addresses {
			address, start := c.addresses[c.addressIndex], time.Now()
			attemptContext, cancel := context.WithTimeout(ctx, timeout)
			err := attempt(attemptContext, address)
			hasTimedOut = hasTimedOut || attemptContext.Err() != nil
			cancel()
			if err == nil {
				c.recordSuccess(time.Since(start))
				return nil
			}
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			failures = append(failures, fmt.Errorf("%s: %w", address, err))
			c.failureTimes[c.addressIndex] = time.Now()
			c.SwitchValidator()
		}
		if !hasTimedOut || timeout == transferTimeout {
			return combineFailures(failures)
		}
		timeout = min(timeoutGrowthFactor*timeout, transferTimeout)
	}
}

func (c *Client) recordSuccess(duration time.Duration) {
	c.lastCallDuration, c.lastSuccessIndex = duration, c.addressIndex
	if duration >= slowCallDuration && !c.isPinned {
		c.rotateValidator()
	}
}

// combineFailures takes one failure per validator. The result matches a validator's claim only if all make it.
func combineFailures(failures []error) error {
	var refusal refusalError
	var refusalCount, noRoleCount, noAccountCount int
	for _, err := range failures {
		switch {
		case errors.As(err, &refusal):
			refusalCount++
		case errors.Is(err, ErrNoRole):
			noRoleCount++
		case errors.Is(err, ErrNoAccount):
			noAccountCount++
		}
	}
	switch len(failures) {
	case refusalCount:
		return refusal
	case noRoleCount:
		return ErrNoRole
	case noAccountCount:
		return fmt.Errorf("%w: %w", ErrUnavailable, ErrNoAccount)
	}
	return fmt.Errorf("%w: %s", ErrUnavailable, errors.Join(failures...).Error())
}
