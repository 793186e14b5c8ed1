package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync/atomic"
)

// nameServers replaces /etc/resolv.conf, which Android lacks. It is safe for concurrent use.
type nameServers struct {
	port      string
	addresses atomic.Pointer[[]string]
}

func (s *nameServers) setAddresses(addresses []string) { s.addresses.Store(&addresses) }

func (s *nameServers) newResolver() *net.Resolver {
	return &net.Resolver{PreferGo: true, Dial: s.dialServer}
}

// dialServer selects a server at random. A lookup sends two queries, so a rotation over two servers could give every
// IPv4 query to the one that is down.
func (s *nameServers) dialServer(ctx context.Context, network, _ string) (net.Conn, error) {
	addresses := s.addresses.Load()
	if addresses == nil || len(*addresses) == 0 {
		return nil, errors.New("the system has no name server")
	}
	return new(net.Dialer).DialContext(ctx, network, net.JoinHostPort((*addresses)[rand.IntN(len(*addresses))], s.port))
}
