package node

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/replica"
	"github.com/bilvana/mixledger/internal/transport/egress"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// A member whose address has changed has no links. It sends its signed move in a plain datagram to the other members,
// which never answer. A few pass it on over their links, to the members behind a NAT. It learns of the result by a roster lookup.
//
// Invariant: validators vote for a move only until the expiry that its member has signed, and moveAddress returns no
// result that an unexpired move could overturn.

const (
	// moveDatagramType is the first byte. Neither the mesh nor the phone link uses it.
	moveDatagramType    = 0xf0
	maxMoveDatagramSize = 1024
	// About moveRelayCount members pass each datagram on.
	moveRelayCount = 6
	// A request is valid for moveLifetimeSlots, and at least for minMoveLifetime, which allows for the member's clock.
	moveLifetimeSlots, minMoveLifetime = 3, 30 * time.Second
	// Anybody can send a move. These bound the queue, and the rate of signature checks.
	maxQueuedMoves    = 16
	moveCheckInterval = 100 * time.Millisecond
)

// moveRequest is the content of a move's datagram.
type moveRequest struct {
	move chain.CertifiedChange
	// expiry is in Unix milliseconds of network time. The member's signature covers it and the move.
	expiry    int64
	signature chain.Signature
}

func (r moveRequest) appendContent(buffer []byte) []byte {
	return binary.AppendUvarint(r.move.Append(buffer), uint64(r.expiry))
}

func (r moveRequest) buildSignBytes(chainID chain.Hash) []byte {
	return chain.BuildSignBytes(chainID, "move request", r.appendContent(nil))
}

func (r moveRequest) encodeDatagram() []byte {
	return append(r.appendContent([]byte{moveDatagramType}), r.signature[:]...)
}

func readMoveRequest(reader *wire.Reader) moveRequest {
	return moveRequest{chain.ReadCertifiedChange(reader), int64(reader.Bounded(math.MaxInt64)), chain.ReadSignature(reader)}
}

// queuedMove is an encoded moveRequest, with its first byte.
type queuedMove struct {
	data      []byte
	isRelayed bool
}

// verifiedMove has the expiry of its moveRequest too.
type verifiedMove struct {
	replica.CheckedChange
	signedExpiry int64
}

// moveTable holds the latest verified move of each member.
type moveTable struct {
	mutex    sync.Mutex
	byMember map[chain.ValidatorID]verifiedMove

	// commandMutex serialises moveAddress, and guards lastSentAt.
	commandMutex sync.Mutex
	lastSentAt   time.Time
}

// getMove returns the move of member id, if it is for roster and has not expired at now.
func (t *moveTable) getMove(roster *chain.Roster, id chain.ValidatorID, now time.Time) (move verifiedMove, found bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	move = t.byMember[id]
	return move, move.Change.Change.Epoch == roster.Epoch && now.Before(move.Expiry)
}

// listKeys returns the key of each move that getMove finds.
func (t *moveTable) listKeys(roster *chain.Roster, now time.Time) (keys []changeKey) {
	for id := range roster.Occupied().All() {
		if _, found := t.getMove(roster, id, now); found {
			keys = append(keys, changeKey{mover: id})
		}
	}
	return keys
}

func (n *Node) getMoveLifetime() time.Duration {
	return max(minMoveLifetime, moveLifetimeSlots*n.genesis.Parameters.BlockInterval)
}

// moveAddress returns once the latest roster has address for this validator.
func (n *Node) moveAddress(ctx context.Context, address string) error {
	n.moves.commandMutex.Lock()
	defer n.moves.commandMutex.Unlock()
	// An earlier process may have sent a move. A block that has its votes at the expiry is saved within haltSlots.
	getSettledTime := func() time.Time {
		return gridtimer.Latest(n.startedAt, n.moves.lastSentAt).Add(n.getMoveLifetime() + haltSlots*n.genesis.Parameters.BlockInterval)
	}
	var problem error
	deadline, firstEpoch := time.Now().Add(requestTimeout), n.links.Load().Latest.Epoch
	for poll := 0; time.Now().Before(gridtimer.Latest(deadline, getSettledTime())); poll++ {
		roster := n.links.Load().Latest
		self, isMember := roster.FindVoteKey(n.signer.PublicKey())
		switch {
		case !isMember:
			return errNotMember
		case roster.Members[self].Address == address:
			// A move is valid in one epoch.
			if roster.Epoch > firstEpoch || n.committedAt.Load().After(getSettledTime()) {
				return nil
			}
			problem = errors.New("the roster has that address, but only a new block shows that no earlier move replaces it")
		case poll%pollsPerSlot == 0 && time.Now().Before(deadline):
			if problem = n.sendMove(roster, self, address); problem != nil && !errors.Is(problem, chain.ErrMovesCongested) {
				return problem
			}
			firstEpoch = roster.Epoch
		}
		if err := n.waitForPoll(ctx); err != nil {
			return err
		}
	}
	return errors.Join(fmt.Errorf("no block confirms the address after %v, and the request has expired; check that this validator runs at %s "+
		"and that its clock is right, and repeat the command once blocks are saved", requestTimeout, address), problem)
}

func (n *Node) sendMove(roster *chain.Roster, self chain.ValidatorID, address string) error {
	request := moveRequest{move: chain.CertifiedChange{Change: roster.BuildMove(self, address)}}
	if _, err := roster.Apply(request.move.Change, 0, 0); err != nil {
		return err
	}
	// A validator without recent blocks cannot tell how much of a rate limit has passed.
	if directory := n.chainState.Load().Directory; directory.Roster.Epoch == roster.Epoch && n.serving.Load() && !n.isHalted() {
		if err := directory.CheckMoveRate(self); err != nil {
			return err
		}
	}
	n.moves.lastSentAt = time.Now()
	request.move.Signers.Set(self)
	request.move.Signature = n.signer.Sign(request.move.Change.SignBytes(n.genesis.ID()))
	request.expiry = n.clock.ToNetwork(n.moves.lastSentAt).Add(n.getMoveLifetime()).UnixMilli()
	request.signature = n.signer.Sign(request.buildSignBytes(n.genesis.ID()))
	if peers := n.transport.peers.Load(); peers != nil {
		for _, peer := range *peers {
			for _, target := range peer.ListAddresses() {
				n.transport.scheduler.SendDatagram(egress.ClassSync, udp.Datagram{Address: target, Data: request.encodeDatagram()})
			}
		}
	}
	n.recordMove(request)
	return nil
}

// queueMove reports whether data is a move's datagram. It never blocks.
func (t *transport) queueMove(data []byte, isRelayed bool) bool {
	if len(data) == 0 || data[0] != moveDatagramType || len(data) > maxMoveDatagramSize {
		return false
	}
	if len(t.moves) < cap(t.moves) {
		select {
		case t.moves <- queuedMove{slices.Clone(data), isRelayed}:
		default:
		}
	}
	return true
}

// receiveMoves records other members' valid moves.
func (n *Node) receiveMoves(ctx context.Context) (err error) {
	for err == nil {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case queued := <-n.transport.moves:
			request, decodeErr := wire.Decode(queued.data[1:], readMoveRequest)
			if decodeErr != nil {
				continue
			}
			hasVerified, isNew := n.recordMove(request)
			if members := n.chainState.Load().Directory.Roster.Occupied(); isNew && !queued.isRelayed && rand.IntN(members.Count()) < moveRelayCount {
				for id := range members.All() {
					n.transport.mesh.Send(uint16(id), egress.ClassSync, true, queued.data)
				}
			}
			if hasVerified {
				err = waitForDuration(ctx, moveCheckInterval)
			}
		}
	}
	return err
}

// recordMove keeps request if it is valid, and the latest of its member. hasVerified means that it has checked a signature.
func (n *Node) recordMove(request moveRequest) (hasVerified, isNew bool) {
	directory, now := n.chainState.Load().Directory, n.getSteadyTime()
	id, isMove := directory.Roster.FindMover(request.move)
	remaining := time.UnixMilli(request.expiry).Sub(n.clock.ToNetwork(time.Now()))
	if previous, found := n.moves.getMove(directory.Roster, id, now); !isMove || remaining <= 0 || found && request.expiry <= previous.signedExpiry {
		return false, false
	}
	if !directory.Roster.VerifySignature(&n.scheme, id, request.buildSignBytes(n.genesis.ID()), request.signature) {
		return true, false
	}
	next, err := directory.CheckChange(&n.scheme, n.genesis.ID(), request.move)
	if err == nil {
		checked := replica.CheckedChange{Change: request.move, Next: next, Expiry: now.Add(min(remaining, n.getMoveLifetime()))}
		n.moves.mutex.Lock()
		defer n.moves.mutex.Unlock()
		n.moves.byMember[id] = verifiedMove{checked, request.expiry}
	}
	return true, err == nil
}
