package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/transport/egress"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// A member whose address has changed has no links. It sends its signed move in a plain datagram to other members, which
// offer it to the proposers and never answer. It learns of the result by a roster lookup.

const (
	// moveDatagramType is the first byte. Neither the mesh nor the phone link uses it.
	moveDatagramType    = 0xf0
	maxMoveDatagramSize = 1024
	// moveRelayCount members get the move in each slot.
	moveRelayCount = 4
	// Anybody can send a move. These bound the queue, and the rate of signature checks.
	maxQueuedMoves    = 16
	moveCheckInterval = 100 * time.Millisecond
)

// moveAddress returns once the latest roster has address for this validator.
func (n *Node) moveAddress(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var problem error
	for poll := 0; ctx.Err() == nil; poll++ {
		roster := n.links.Load().Latest
		self, isMember := roster.FindVoteKey(n.signer.PublicKey())
		if !isMember {
			return errNotMember
		} else if roster.Members[self].Address == address {
			return nil
		}
		if poll%pollsPerSlot == 0 {
			if problem = n.sendMove(ctx, roster, self, address); problem != nil && !errors.Is(problem, chain.ErrMovesCongested) {
				return problem
			}
		}
		_ = n.waitForPoll(ctx) // The loop's condition handles the error.
	}
	return errors.Join(fmt.Errorf("no block holds the address after %v; repeat the command later, or have another operator propose the change", requestTimeout), problem)
}

func (n *Node) sendMove(ctx context.Context, roster *chain.Roster, self chain.ValidatorID, address string) error {
	move := chain.CertifiedChange{Change: roster.BuildMove(self, address)}
	if _, err := roster.Apply(move.Change, 0, 0); err != nil {
		return err
	}
	// A validator without recent blocks cannot tell how much of a rate limit has passed.
	if directory := n.chainState.Load().Directory; directory.Roster.Epoch == roster.Epoch && n.serving.Load() && !n.isHalted() {
		if err := directory.CheckMoveRate(self); err != nil {
			return err
		}
	}
	move.Signers.Set(self)
	move.Signature = n.signer.Sign(move.Change.SignBytes(n.genesis.ID()))
	if peers := n.transport.peers.Load(); peers != nil {
		for _, index := range rand.Perm(len(*peers))[:min(len(*peers), moveRelayCount)] {
			addresses := (*peers)[index].ListAddresses()
			datagram := udp.Datagram{Address: addresses[rand.IntN(len(addresses))], Data: move.Append([]byte{moveDatagramType})}
			n.transport.scheduler.SendDatagram(egress.ClassSync, datagram)
		}
	}
	return n.submitActions(ctx, chain.Actions{Change: &move})
}

// queueMove reports whether data is a move's datagram. It never blocks.
func (t *transport) queueMove(data []byte) bool {
	if len(data) == 0 || data[0] != moveDatagramType || len(data) > maxMoveDatagramSize {
		return false
	}
	if len(t.moves) < cap(t.moves) {
		select {
		case t.moves <- slices.Clone(data[1:]):
		default:
		}
	}
	return true
}

// relayMoves offers other members' valid moves to the proposers.
func (n *Node) relayMoves(ctx context.Context) (err error) {
	for err == nil {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case data := <-n.transport.moves:
			move, decodeErr := wire.Decode(data, chain.ReadCertifiedChange)
			directory := n.chainState.Load().Directory
			if _, isMove := directory.Roster.FindMover(move); decodeErr != nil || !isMove {
				continue
			}
			if _, checkErr := directory.CheckChange(&n.scheme, n.genesis.ID(), move); checkErr == nil {
				err = n.submitActions(ctx, chain.Actions{Change: &move})
			}
			err = errors.Join(err, waitForDuration(ctx, moveCheckInterval))
		}
	}
	return err
}
