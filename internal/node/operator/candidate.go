package operator

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/node"
	"github.com/bilvana/mixledger/internal/node/rostertext"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
	"github.com/bilvana/mixledger/internal/transport/resolver"
)

const (
	lookupAttemptCount = 6
	lookupTimeout      = time.Second
	maxDatagramSize    = 1500
)

// fetchDescriptor asks the candidate at address for the descriptor that code names.
func fetchDescriptor(ctx context.Context, address, code string) (descriptor chain.Member, err error) {
	targets, err := resolver.LookUp(ctx, address)
	if err != nil {
		return descriptor, fmt.Errorf("join code %s: %w", code, err)
	}
	conn, err := net.ListenUDP("udp", nil)
	if err != nil {
		return descriptor, err
	}
	defer conn.Close()
	for attempt := 0; attempt < lookupAttemptCount && ctx.Err() == nil; attempt++ {
		var encoded []byte
		if encoded, err = requestDescriptor(conn, targets[attempt%len(targets)]); err != nil {
			continue
		}
		if descriptor, err = wire.Decode(encoded, chain.ReadMember); err != nil || !strings.EqualFold(rostertext.FormatJoinCode(descriptor), code) {
			return descriptor, fmt.Errorf("the validator at %s does not match the join code; compare it with the output of `mixledger roster code` there", address)
		}
		return descriptor, nil
	}
	return descriptor, fmt.Errorf("no validator answers at %s; the candidate must run, with its port forwarded: %w", address, errors.Join(err, ctx.Err()))
}

// requestDescriptor makes one lookup. A descriptor fits in one response.
func requestDescriptor(conn *net.UDPConn, target netip.AddrPort) ([]byte, error) {
	lookup, buffer := phonelink.NewLookup(node.DescriptorEpoch), make([]byte, maxDatagramSize)
	_, err := conn.WriteToUDPAddrPort(lookup.BuildRequest(), target)
	for err = errors.Join(err, conn.SetReadDeadline(time.Now().Add(lookupTimeout))); err == nil; {
		var size int
		if size, err = conn.Read(buffer); lookup.MatchesResponse(buffer[:size]) {
			descriptor, _ := lookup.AddResponse(buffer[:size])
			return descriptor, nil
		} else if lookup.AcceptChallenge(buffer[:size]) {
			_, err = conn.WriteToUDPAddrPort(lookup.BuildRequest(), target)
		}
	}
	return nil, err
}
