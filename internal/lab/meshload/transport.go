//go:build unix

package main

import (
	"net/netip"

	"github.com/bilvana/mixledger/internal/crypto/curve"
	"github.com/bilvana/mixledger/internal/lab/netem"
	"github.com/bilvana/mixledger/internal/transport/egress"
	"github.com/bilvana/mixledger/internal/transport/mesh"
)

func getAddress(index int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(*basePort+index))
}

func lookupProfile() (*netem.Profile, error) {
	if *profileName == "none" {
		return nil, nil
	}
	return netem.LookupProfile(*profileName)
}

// openTransport connects this node to all others. The keys are public; the links carry only test data.
func openTransport(handler func(uint16, egress.Class, []byte)) (*mesh.Mesh, error) {
	profile, err := lookupProfile()
	if err != nil {
		return nil, err
	}
	privateKeys, publicKeys := make([][32]byte, *nodeCount), make([][32]byte, *nodeCount)
	for index := range privateKeys {
		privateKeys[index] = [32]byte{1: byte(index), 2: byte(index >> 8)}
	}
	curve.X25519BaseBatch(publicKeys, privateKeys)
	peers := make([]mesh.Peer, *nodeCount)
	for index := range peers {
		peers[index] = mesh.Peer{ID: uint16(index), Address: getAddress(index), LinkKey: publicKeys[index]}
	}
	egressConfig := egress.Config{Disabled: *disableScheduler}
	if profile != nil {
		egressConfig.UplinkBitsPerSecond = profile.UpBitsPerSecond
	}
	scheduler := egress.New(egressConfig)
	links, err := mesh.New(mesh.Config{PrivateKey: privateKeys[*nodeIndex], Scheduler: scheduler, Handler: handler})
	if err != nil {
		return nil, err
	}
	conn, err := netem.Listen(getAddress(*nodeIndex).String(), profile, uint64(*nodeIndex), links.HandleDatagrams)
	if err != nil {
		return nil, err
	}
	scheduler.Start(conn)
	links.SetPeers(peers)
	return links, nil
}
