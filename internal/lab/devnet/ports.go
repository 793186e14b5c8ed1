package devnet

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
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

// FindFreePorts returns the first of enough free loopback ports for validatorCount validators. They
// are below the ephemeral range, so a phone cannot take the port of a validator that is down.
func FindFreePorts(ctx context.Context, validatorCount int) (firstPort int, err error) {
	const lowestPort, ephemeralPort, maxAttempts = 10_000, 32_768, 100
	portCount := validatorCount * PortsPerValidator
	if portCount <= 0 || portCount >= ephemeralPort-lowestPort {
		return 0, fmt.Errorf("validator count %d is out of range", validatorCount)
	}
	for range maxAttempts {
		firstPort, err = lowestPort+rand.IntN(ephemeralPort-lowestPort-portCount), nil
		for port := firstPort; port < firstPort+portCount && err == nil; port++ {
			err = bindAndClose(ctx, net.JoinHostPort(LoopbackHost, strconv.Itoa(port)))
		}
		if err == nil {
			return firstPort, nil
		}
	}
	return 0, fmt.Errorf("find %d consecutive free ports: %w", portCount, err)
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
