package connection

import (
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
)

// Invariant: a fork ends FindHeader and is reported to the Wallet, and changes nothing that the Connection sends. The
// wallet's payments select the held headers, so only a phone that has paid may notice a fork.

// MaxHeldHeaders is the number of latest arguments of HoldHeader that a Connection keeps.
const MaxHeldHeaders = 8

// HeaderID identifies a certified header.
type HeaderID struct {
	Height      uint64     `json:"height"`
	RosterEpoch uint32     `json:"epoch"`
	Hash        chain.Hash `json:"hash"`
}

// ComputeHeaderID returns the HeaderID of header.
func ComputeHeaderID(header chain.Header) HeaderID {
	return HeaderID{header.Height, header.RosterEpoch, header.Hash()}
}

// contradicts reports whether no chain can hold both headers.
func (h HeaderID) contradicts(other HeaderID) bool {
	if h.Height == other.Height {
		return h != other
	}
	return h.RosterEpoch != other.RosterEpoch && h.Height < other.Height != (h.RosterEpoch < other.RosterEpoch)
}

// HoldHeader has later headers compared with a certified one that the wallet relies on. It returns an error if that
// contradicts a known header, or if an earlier one did.
func (c *Connection) HoldHeader(id HeaderID) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.fork == nil {
		c.fork = c.findContradiction(id)
	}
	if !slices.Contains(c.heldHeaders, id) {
		c.heldHeaders = append(c.heldHeaders[max(len(c.heldHeaders)+1-MaxHeldHeaders, 0):], id)
	}
	return c.fork
}

// reachesHeldHeaders reports whether c.headers has every height from that at index to the highest held one. Otherwise
// they may belong to a second chain that has not regained that height.
func (c *Connection) reachesHeldHeaders(index int) bool {
	height := c.headers[index].proof.Header.Height
	for _, later := range c.headers[index+1:] {
		if later.proof.Header.Height == height+1 {
			height++
		}
	}
	return !slices.ContainsFunc(c.heldHeaders, func(held HeaderID) bool { return held.Height > height })
}

// findContradiction returns an error that names a known header which id contradicts, or nil.
func (c *Connection) findContradiction(id HeaderID) error {
	known := append(slices.Clone(c.heldHeaders), ComputeHeaderID(c.lightClient.Header()))
	for _, recent := range c.headers {
		if recent.proof.Header.Height == id.Height {
			known = append(known, ComputeHeaderID(recent.proof.Header))
		}
	}
	// These are the transitions that start and end the roster epoch of id.
	transitions := c.lightClient.ListTransitions()
	for _, epoch := range [...]uint64{uint64(id.RosterEpoch) - 1, uint64(id.RosterEpoch)} {
		if epoch < uint64(len(transitions)) {
			known = append(known, ComputeHeaderID(transitions[epoch].Proof.Header))
		}
	}
	index := slices.IndexFunc(known, id.contradicts)
	if index < 0 {
		return nil
	}
	return fmt.Errorf("block %.16s at height %d contradicts block %.16s at height %d",
		id.Hash, id.Height, known[index].Hash, known[index].Height)
}

// checkForFork reports a fork if the unverified proof contradicts a known header, and the roster that it names has
// certified it. That roster may be retired: validators that are restored from old backups sign with it.
func (c *Connection) checkForFork(proof chain.BlockProof) {
	transitions, epoch := c.lightClient.ListTransitions(), proof.Header.RosterEpoch
	if c.fork != nil || uint64(epoch) > uint64(len(transitions)) {
		return
	}
	contradiction := c.findContradiction(ComputeHeaderID(proof.Header))
	if contradiction == nil {
		return
	}
	rosters := chain.RosterChain{Roster: c.genesis.Directory().Roster, Transitions: transitions[:epoch]}
	for _, transition := range rosters.Transitions {
		rosters.Roster, _ = rosters.Roster.ApplyTransition(transition) // The light client has verified it.
	}
	if rosters.VerifyHeader(c.config.Network.suspicions.Scheme, c.genesis.ID(), proof) == nil {
		c.reportFork(contradiction)
	}
}

// saveDirectory follows a directory object. A transition replaces previous, the light client's header before it.
func (c *Connection) saveDirectory(previous chain.Header) {
	go c.wallet.SaveDirectory(c.lightClient.Append(nil))
	transitions := c.lightClient.ListTransitions()
	if len(transitions) == int(previous.RosterEpoch) {
		return
	}
	added := transitions[previous.RosterEpoch].Proof.Header
	if added.Height <= previous.Height {
		c.reportFork(fmt.Errorf("a roster change at height %d contradicts block %.16s at height %d",
			added.Height, previous.Hash(), previous.Height))
	}
	c.reportFork(c.findContradiction(ComputeHeaderID(added)))
}

func (c *Connection) reportFork(contradiction error) {
	if c.fork == nil && contradiction != nil {
		c.fork = contradiction
		go c.wallet.HandleFork(contradiction)
	}
}
