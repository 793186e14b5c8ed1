package node

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/bls"
)

// Two-thirds of a past roster's vote keys can certify a false chain for a verifier that still has that roster. So a
// removed validator erases its vote key, and no roster change admits that key again. The link key stays, and serves lookups.

const (
	// erasureDelay runs from the completed handover. It lets the validator fetch every later transition.
	erasureDelay         = 2 * time.Minute
	erasureCheckInterval = 10 * time.Second
)

// voteSigner implements chain.Signer. Its signatures are invalid after the erasure.
type voteSigner struct {
	publicKey  chain.VoteKey
	privateKey atomic.Pointer[bls.PrivateKey]
	// removalEpoch is identity.Erased.RosterEpoch, and is set before privateKey becomes nil.
	removalEpoch uint32
}

func newVoteSigner(keys identity) *voteSigner {
	if erased := keys.Erased; erased != nil {
		return &voteSigner{publicKey: erased.VoteKey, removalEpoch: erased.RosterEpoch}
	}
	key := bls.DeriveKey(keys.VoteSeed)
	signer := &voteSigner{publicKey: key.PublicKey()}
	signer.privateKey.Store(key)
	return signer
}

func (s *voteSigner) PublicKey() chain.VoteKey { return s.publicKey }

func (s *voteSigner) Sign(message []byte) (signature chain.Signature) {
	if key := s.privateKey.Load(); key != nil {
		signature = key.Sign(message)
	}
	return signature
}

// isRetired reports whether key was in an earlier roster, and is not in latest.
func (n *Node) isRetired(latest *chain.Roster, key chain.VoteKey) bool {
	_, isMember := latest.FindVoteKey(key)
	return !isMember && n.wasAdmitted(latest, func(member chain.Member) bool { return member.VoteKey == key })
}

// wasAdmitted reports whether a member of latest or of an earlier roster satisfies hasKey.
func (n *Node) wasAdmitted(latest *chain.Roster, hasKey func(chain.Member) bool) bool {
	for epoch := range latest.Epoch {
		encoded, _ := n.replica.ReadTransition(epoch) // A missing transition fails to decode.
		if transition, err := wire.Decode(encoded, chain.ReadTransition); err == nil && slices.ContainsFunc(transition.Change.Upsert, hasKey) {
			return true
		}
	}
	return slices.ContainsFunc(n.genesis.Members, hasKey)
}

// checkRetiredKeys returns an error if proposal adds a key that its holder may have erased.
func (n *Node) checkRetiredKeys(roster *chain.Roster, proposal *chain.Proposal) error {
	for _, member := range proposal.Add {
		if n.isRetired(roster, member.VoteKey) {
			return fmt.Errorf("the vote key of %q was removed earlier, and a removed validator erases it; "+
				"run `mixledger init` in a new directory, and add that descriptor", member.Name)
		}
		// A descriptor holds the first mix key, which only a member that stays in the roster need not use again.
		hasMixKey := func(other chain.Member) bool { return other.MixKey == member.MixKey }
		staysMember := !slices.Contains(proposal.Remove, member.Name) &&
			slices.ContainsFunc(roster.Members, func(other chain.Member) bool { return other.Name == member.Name && hasMixKey(other) })
		if !staysMember && n.wasAdmitted(roster, hasMixKey) {
			return fmt.Errorf("the mix key of %q has been in the roster before, and a validator erases it at its first rotation; "+
				"to rename or readmit a member, run `mixledger init` in a new directory, and add that descriptor", member.Name)
		}
	}
	return nil
}

// isRemovalFinal reports whether a certified transition has retired the validator's key, and no roster can admit it again.
// Before chain.Format4, a roster after latest may have readmitted it. After a known fork, the operators may abandon latest.
func (n *Node) isRemovalFinal(latest *chain.Roster) bool {
	return latest.Format >= chain.Format4 && !n.replicaStatus.Load().Forked && n.isRetired(latest, n.signer.publicKey)
}

// eraseRetiredKey erases the vote key once the validator has been removed and safe to stop for erasureDelay.
func (n *Node) eraseRetiredKey(ctx context.Context) error {
	for previousEpoch, retiredAt := uint32(0), time.Now(); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(erasureCheckInterval):
		}
		latest := n.links.Load().Latest
		if n.signer.privateKey.Load() == nil {
			if _, isMember := latest.FindVoteKey(n.signer.publicKey); isMember && latest.Epoch > n.signer.removalEpoch {
				return fmt.Errorf("roster epoch %d holds this validator's vote key, which was erased after its removal; "+
					"replace the member with the descriptor of a new directory", latest.Epoch)
			}
		} else if isPending, _ := n.checkHandover(); isPending || latest.Epoch != previousEpoch || !n.isRemovalFinal(latest) {
			previousEpoch, retiredAt = latest.Epoch, time.Now()
		} else if time.Since(retiredAt) >= erasureDelay {
			if err := eraseVoteSeed(n.directory, erasedKey{n.signer.publicKey, latest.Epoch}); err != nil {
				return fmt.Errorf("erase the vote key of the removed validator: %w", err)
			}
			n.signer.removalEpoch = latest.Epoch
			n.signer.privateKey.Store(nil)
			n.logger.Info("erased the vote key, since the validator has been removed", "roster_epoch", latest.Epoch)
		}
	}
}
