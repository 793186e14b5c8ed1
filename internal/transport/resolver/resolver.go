// Package resolver turns a validator's host:port into all of its addresses.
package resolver

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	lookupTimeout = 5 * time.Second
	// A name is resolved again after resolvedLifetime, or after failedLifetime if its addresses failed.
	resolvedLifetime = 5 * time.Minute
	failedLifetime   = 5 * time.Second
)

// LookupFunc has the contract of LookUp.
type LookupFunc func(ctx context.Context, hostPort string) ([]netip.AddrPort, error)

// ParseLiteral returns the address of a hostPort that needs no lookup, or nil.
func ParseLiteral(hostPort string) []netip.AddrPort {
	address, err := netip.ParseAddrPort(hostPort)
	if err != nil {
		return nil
	}
	return []netip.AddrPort{netip.AddrPortFrom(address.Addr().Unmap(), address.Port())}
}

// LookUp returns the addresses of hostPort in ascending order, IPv4 first.
func LookUp(ctx context.Context, hostPort string) (addresses []netip.AddrPort, err error) {
	host, port, err := net.SplitHostPort(hostPort)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	hosts, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	for _, ip := range hosts {
		addresses = append(addresses, ParseLiteral(net.JoinHostPort(ip.String(), port))...)
	}
	slices.SortFunc(addresses, netip.AddrPort.Compare)
	return slices.Compact(addresses), err
}

// Cache resolves names in the background. It is safe for concurrent use.
type Cache struct {
	lookUp LookupFunc

	mutex   sync.Mutex
	entries map[string]cacheEntry
}

type cacheEntry struct {
	addresses   []netip.AddrPort
	requestedAt time.Time
}

// NewCache returns an empty Cache that calls lookUp.
func NewCache(lookUp LookupFunc) *Cache {
	return &Cache{lookUp: lookUp, entries: make(map[string]cacheEntry)}
}

// Get returns the last known addresses of hostPort without blocking, and starts a lookup if they are
// missing or old. hasFailed says that they did not answer. The caller must not modify the result.
func (c *Cache) Get(hostPort string, hasFailed bool) []netip.AddrPort {
	if literal := ParseLiteral(hostPort); literal != nil {
		return literal
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry, lifetime := c.entries[hostPort], resolvedLifetime
	if hasFailed || entry.addresses == nil {
		lifetime = failedLifetime
	}
	if time.Since(entry.requestedAt) >= lifetime {
		c.entries[hostPort] = cacheEntry{entry.addresses, time.Now()}
		go c.refresh(hostPort)
	}
	return entry.addresses
}

func (c *Cache) refresh(hostPort string) {
	addresses, err := c.lookUp(context.Background(), hostPort)
	if err != nil {
		return // The old addresses stay, and their failure causes the next lookup.
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries[hostPort] = cacheEntry{addresses, c.entries[hostPort].requestedAt}
}
