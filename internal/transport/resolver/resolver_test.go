package resolver

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestFailureResolvesAgainAndAnErrorKeepsTheOldAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		oldAddresses, newAddresses := ParseLiteral("192.0.2.1:1"), ParseLiteral("[2001:db8::1]:1")
		var published []netip.AddrPort
		cache := NewCache(func(context.Context, string) ([]netip.AddrPort, error) {
			if published == nil {
				return nil, errors.New("no such host")
			}
			return published, nil
		})
		for index, step := range []struct {
			published, expected []netip.AddrPort
			delay               time.Duration
			hasFailed           bool
		}{
			{oldAddresses, oldAddresses, 0, false},
			{newAddresses, oldAddresses, failedLifetime, false},
			{nil, oldAddresses, 0, true},
			{newAddresses, oldAddresses, 0, true},
			{newAddresses, newAddresses, failedLifetime, true},
			{oldAddresses, oldAddresses, resolvedLifetime, false},
		} {
			published = step.published
			time.Sleep(step.delay)
			cache.Get("entry.test:1", step.hasFailed)
			if synctest.Wait(); !slices.Equal(cache.Get("entry.test:1", false), step.expected) {
				t.Fatalf("step %d: addresses are %v, expected %v", index, cache.Get("entry.test:1", false), step.expected)
			}
		}
	})
}
