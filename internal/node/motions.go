package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// Invariant: the validator signs its next motion only once a block holds the previous one, or none can. So an operator's
// requests take effect in their order, also after a caller has stopped waiting.

const (
	// requestTimeout is how long an operator's request waits for a block.
	requestTimeout = 2 * time.Minute
	// pollsPerSlot is how often the goroutines that act on proposals look for a new block.
	pollsPerSlot = 10
)

var (
	errNotMember            = errors.New("this validator is not a member")
	errRemovedDuringRequest = errors.New("this validator is not a member any more, and cannot learn whether a block held the request before its removal; " +
		"ask another operator")
)

type motionRequest struct {
	motion chain.Motion
	result chan motionResult // with a capacity of 1
}

type motionResult struct {
	number uint32 // of the proposal that the motion opened
	err    error
}

// isRemovedAboveTip reports whether a certified roster after the last block lacks this validator. It gets no further
// block, so its directory still lists it.
func (n *Node) isRemovedAboveTip() bool {
	latest := n.links.Load().Latest
	_, isMember := latest.FindVoteKey(n.signer.PublicKey())
	return !isMember && latest.Epoch > n.chainState.Load().Directory.Roster.Epoch
}

// submitMotion completes and signs motion, and returns once a block holds it.
func (n *Node) submitMotion(ctx context.Context, motion chain.Motion) (openedNumber uint32, err error) {
	if n.isRemovedAboveTip() {
		return 0, errNotMember
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request := motionRequest{motion, make(chan motionResult, 1)}
	select {
	case n.motions <- request:
	case <-ctx.Done():
		return 0, errors.New("an earlier request still waits for a block, so this one was not made; repeat it once blocks are saved")
	}
	select {
	case result := <-request.result:
		return result.number, result.err
	case <-ctx.Done():
		return 0, fmt.Errorf("no block holds the request after %v; it stays pending while the validator runs, and repeating it is safe", requestTimeout)
	}
}

func (n *Node) serveMotions(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case request := <-n.motions:
			number, err := n.commitMotion(ctx, request.motion)
			if errors.Is(err, chain.ErrAlreadyApproved) {
				err = nil
			}
			request.result <- motionResult{number, err}
		}
	}
}

// commitMotion signs motion again if a block holds one that an earlier process signed.
func (n *Node) commitMotion(ctx context.Context, motion chain.Motion) (openedNumber uint32, err error) {
	var checked *chain.Directory
	for ; err == nil; err = n.waitForPoll(ctx) {
		directory := n.chainState.Load().Directory
		if directory == checked {
			// The block of the removal may still arrive, and hold the motion.
			if n.isRemovedAboveTip() && n.isHalted() {
				return 0, errRemovedDuringRequest
			}
			continue
		}
		self, isMember := directory.Roster.FindVoteKey(n.signer.PublicKey())
		record := directory.Governance.GetRecord(self)
		switch {
		case checked != nil && record.LastMotion == motion.ID():
			return findOpenedProposal(directory, motion, record.LastMotionHeight)
		case !isMember || checked == nil && n.isRemovedAboveTip():
			return 0, errNotMember
		case checked == nil && !n.replicaStatus.Load().CaughtUp:
			continue
		case checked == nil || record.LastMotionHeight > motion.Height:
			motion.Validator, motion.Height = self, directory.Governance.Height
			motion.Signature = n.signer.Sign(motion.SignBytes(n.genesis.ID()))
		}
		if err := directory.CheckMotion(&n.scheme, n.genesis.ID(), motion); err != nil {
			return 0, err
		}
		checked = directory
		if err := n.submitActions(ctx, chain.Actions{Motions: []chain.Motion{motion}}); err != nil {
			return 0, err
		}
	}
	return 0, err
}

// findOpenedProposal returns the number of the proposal that motion opened at height, or 0 for another kind.
func findOpenedProposal(directory *chain.Directory, motion chain.Motion, height uint64) (uint32, error) {
	if motion.Kind != chain.MotionOpen {
		return 0, nil
	}
	for _, open := range directory.Governance.Proposals {
		if open.OpenHeight == height && open.Author == directory.Roster.Members[motion.Validator].Name {
			return open.Number, nil
		}
	}
	// An outcome names no author, so it cannot be matched with the motion.
	return 0, fmt.Errorf("block %d opened the proposal, which has closed since and may be applied; `mixledger roster proposals` lists the outcomes", height)
}

func (n *Node) submitActions(ctx context.Context, actions chain.Actions) error {
	return n.callReplica(ctx, func(now time.Time) { n.replica.SubmitActions(now, actions) })
}

func (n *Node) waitForPoll(ctx context.Context) error {
	return waitForDuration(ctx, n.genesis.Parameters.BlockInterval/pollsPerSlot)
}

func waitForDuration(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err()
}
