package chain

import (
	"fmt"
	"slices"
)

// RosterChain is a roster with the verified transitions that lead to it from genesis. It is the only way for a
// verifier that does not hold a block's parent to accept the block's header. It is immutable.
type RosterChain struct {
	Roster      *Roster
	Transitions []Transition // indexed by the epoch that each leaves
}

// NewRosterChain returns the chain of roster epoch 0.
func NewRosterChain(genesis *Genesis) RosterChain {
	return RosterChain{Roster: genesis.Directory().Roster}
}

// Extend verifies the transition that leaves c.Roster, and returns the chain of the next epoch.
func (c RosterChain) Extend(scheme Scheme, chainID Hash, transition Transition) (RosterChain, error) {
	roster, err := c.Roster.Follow(scheme, chainID, transition)
	if err != nil {
		return c, err
	}
	return RosterChain{roster, append(slices.Clip(c.Transitions), transition)}, nil
}

// VerifyHeader returns an error unless proof.Header names c.Roster and is the header of a saved block.
//
// A header names the roster after its block. So a header that names c.Roster is either that of the last transition,
// which the previous roster certified, or one of a later height, which only a quorum of c.Roster certifies. Under any
// other roster, the precommits of a minority for a block that was never saved can look like a quorum. For the last
// transition's header, proof.Certificate is not checked.
func (c RosterChain) VerifyHeader(scheme Scheme, chainID Hash, proof BlockProof) error {
	header := proof.Header
	if header.RosterEpoch != c.Roster.Epoch || header.RosterHash != c.Roster.hash {
		return fmt.Errorf("height %d names a roster of epoch %d that the %d roster changes do not produce",
			header.Height, header.RosterEpoch, len(c.Transitions))
	}
	if len(c.Transitions) == 0 {
		return proof.Verify(scheme, chainID, c.Roster)
	}
	last := c.Transitions[len(c.Transitions)-1]
	switch origin := last.Proof; {
	case header.Height > origin.Header.Height:
		return proof.Verify(scheme, chainID, c.Roster)
	case header != origin.Header:
		return fmt.Errorf("height %d names roster epoch %d, which began with another block at height %d",
			header.Height, header.RosterEpoch, origin.Header.Height)
	case c.Roster.Format == Format1:
		return verifyTransitionHeaderV1(scheme, chainID, last, c.Roster)
	}
	return nil
}

// VerifyHeader is RosterChain.VerifyHeader for unverified transitions, which start at genesis. It ignores those after
// the roster epoch that the header names.
func (g *Genesis) VerifyHeader(scheme Scheme, proof BlockProof, transitions []Transition) (err error) {
	rosters := NewRosterChain(g)
	for _, transition := range transitions {
		if rosters.Roster.Epoch == proof.Header.RosterEpoch {
			break
		}
		rosters, err = rosters.Extend(scheme, g.ID(), transition)
		if err != nil {
			return err
		}
	}
	return rosters.VerifyHeader(scheme, g.ID(), proof)
}
