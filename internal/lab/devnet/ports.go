package devnet

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
)

// PortsPerValidator is the number of consecutive ports that one validator uses.
const PortsPerValidator = 2

// LoopbackHost is the address of every validator of a network on one machine.
const LoopbackHost = "127.0.0.1"

// ListAddresses returns the addresses of validatorCount validators on one host.
func ListAddresses(host string, firstPort, validatorCount int) []string {
	addresses := make([]string, validatorCount)
	for i := range addresses {
		addresses[i] = net.JoinHostPort(host, strconv.Itoa(firstPort+i*PortsPerValidator))
	}
	return addresses
}

// Ports are reserved in blocks, each by a listener on a port of its own from firstLockPort on.
const (
	portBlockSize                            = 128
	firstLockPort, lowestPort, ephemeralPort = 10_000, 10_240, 32_768
)

// reservations keeps the listeners open until the process exits.
var reservations struct {
	sync.Mutex
	listeners []net.Listener
}

// FindFreePorts returns the first of enough free loopback ports for validatorCount validators. They
// are below the ephemeral range, so a phone cannot take the port of a validator that is down, and no
// other caller gets them while this process runs.
func FindFreePorts(ctx context.Context, validatorCount int) (firstPort int, err error) {
	const maxAttempts, totalBlockCount = 100, (ephemeralPort - lowestPort) / portBlockSize
	portCount := validatorCount * PortsPerValidator
	blockCount := (portCount + portBlockSize - 1) / portBlockSize
	if portCount <= 0 || blockCount >= totalBlockCount {
		return 0, fmt.Errorf("validator count %d is out of range", validatorCount)
	}
	for range maxAttempts {
		firstBlock := rand.IntN(totalBlockCount - blockCount)
		firstPort, err = lowestPort+firstBlock*portBlockSize, reserveBlocks(ctx, firstBlock, blockCount)
		for port := firstPort; port < firstPort+portCount && err == nil; port++ {
			err = bindAndClose(ctx, net.JoinHostPort(LoopbackHost, strconv.Itoa(port)))
		}
		if err == nil {
			return firstPort, nil
		}
	}
	return 0, fmt.Errorf("find %d consecutive free ports: %w", portCount, err)
}

func reserveBlocks(ctx context.Context, firstBlock, blockCount int) error {
	reservations.Lock()
	defer reservations.Unlock()
	for block := firstBlock; block < firstBlock+blockCount; block++ {
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", net.JoinHostPort(LoopbackHost, strconv.Itoa(firstLockPort+block)))
		if err != nil {
			return err
		}
		reservations.listeners = append(reservations.listeners, listener)
	}
	return nil
}

func bindAndClose(ctx context.Context, address string) error {
	var config net.ListenConfig
	listener, err := config.Listen(ctx, "tcp", address)
	if err != nil {
		return err
	}
	socket, err := config.ListenPacket(ctx, "udp", address)
	if err == nil {
		err = socket.Close()
	}
	return errors.Join(err, listener.Close())
}

// IsLoopback reports whether the host of a host:port address is a loopback IP address.
func IsLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return net.ParseIP(host).IsLoopback()
}
