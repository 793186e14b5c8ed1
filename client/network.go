package client

import (
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/bls"
)

// How long a host name's address, or a failure to resolve it, is cached.
const (
	resolvedLifetime   = 5 * time.Minute
	unresolvedLifetime = 5 * time.Second
)

// Network is the root of trust of one network. Clients that share a Network verify each
// public block header once. It is safe for concurrent use.
type Network struct {
	genesis  *chain.Genesis
	scheme   chain.Scheme
	verifier *chain.ProofVerifier

	mutex     sync.Mutex
	addresses map[string]resolvedAddress
}

type resolvedAddress struct {
	address netip.AddrPort
	expiry  time.Time
}

// NewNetwork parses the contents of genesis.json.
func NewNetwork(genesisFile []byte) (*Network, error) {
	genesis, err := chain.DecodeGenesis(genesisFile)
	if err != nil {
		return nil, err
	}
	scheme := new(bls.Scheme)
	return &Network{
		genesis: genesis, scheme: scheme, verifier: chain.NewProofVerifier(genesis, scheme),
		addresses: make(map[string]resolvedAddress),
	}, nil
}

// ID returns the hexadecimal hash of genesis.
func (n *Network) ID() string { return n.genesis.ID().String() }

// Currency returns the currency's code and the number of decimals in one major unit.
func (n *Network) Currency() (code string, decimals int) {
	return n.genesis.Currency.Code, int(n.genesis.Currency.Decimals)
}

// resolveAddress returns the address of host:port without blocking. For a host name that
// is not cached it starts a lookup and returns an invalid address.
func (n *Network) resolveAddress(hostPort string) netip.AddrPort {
	if address, err := netip.ParseAddrPort(hostPort); err == nil {
		return unmapAddress(address)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	cached := n.addresses[hostPort]
	if now := time.Now(); !now.Before(cached.expiry) {
		n.addresses[hostPort] = resolvedAddress{cached.address, now.Add(unresolvedLifetime)}
		go n.lookUpAddress(hostPort)
	}
	return cached.address
}

func (n *Network) lookUpAddress(hostPort string) {
	resolved, err := net.ResolveUDPAddr("udp", hostPort)
	if err != nil {
		return
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.addresses[hostPort] = resolvedAddress{unmapAddress(resolved.AddrPort()), time.Now().Add(resolvedLifetime)}
}

func unmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}
