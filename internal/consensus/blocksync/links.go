package blocksync

import "github.com/bilvana/mixledger/internal/chain"

// Links lists the validators to connect to. It is immutable.
//
// The members of the last block's roster have their own IDs. A later roster may have reused those, so its other members,
// the successors, get IDs that are vacant in the last block's roster. They are only sources of blocks and snapshots.
type Links struct {
	// Latest is the latest certified roster that is known.
	Latest *chain.Roster
	// MissingEpoch is the lowest roster epoch whose transition is not stored.
	MissingEpoch    uint32
	IDs, Successors chain.Bitmap
	// Members holds the entry of each of IDs, from Latest if its link key is in that roster.
	Members map[chain.ValidatorID]*chain.Member

	current  *chain.Roster
	inLatest chain.Bitmap
}

// NewLinks returns the links of a validator whose last block names the roster current.
func NewLinks(current, latest *chain.Roster, missingEpoch uint32) *Links {
	links := &Links{
		Latest: latest, MissingEpoch: missingEpoch, IDs: current.Occupied(), Members: make(map[chain.ValidatorID]*chain.Member), current: current,
	}
	idsByKey := make(map[chain.Key]chain.ValidatorID)
	for id := range current.Occupied().All() {
		links.Members[id], idsByKey[current.Members[id].LinkKey] = &current.Members[id], id
	}
	vacant := chain.ValidatorID(len(current.Members))
	for latestID := range latest.Occupied().All() {
		id, isLinked := idsByKey[latest.Members[latestID].LinkKey]
		if !isLinked {
			if vacant == chain.MaxValidators {
				continue
			}
			id, vacant = vacant, vacant+1
			links.Successors.Set(id)
		}
		links.IDs.Set(id)
		links.inLatest.Set(id)
		links.Members[id] = &latest.Members[latestID]
	}
	return links
}

// HasLaterRoster reports whether a certified block above the last one has changed the roster.
func (l *Links) HasLaterRoster() bool { return l.Latest.Epoch > l.current.Epoch }

// HasLinkKey reports whether id belongs to the holder of linkKey.
func (l *Links) HasLinkKey(id chain.ValidatorID, linkKey chain.Key) bool {
	return l.IDs.Has(id) && l.Members[id].LinkKey == linkKey
}

// getLatestStake returns the stake of id in Latest.
func (l *Links) getLatestStake(id chain.ValidatorID) uint64 {
	if !l.inLatest.Has(id) {
		return 0
	}
	return l.Members[id].Stake
}

// stakeSum is the stake of some peers in the last block's roster and in the latest one.
type stakeSum struct{ current, latest uint64 }

func (l *Links) addStake(sum stakeSum, id chain.ValidatorID) stakeSum {
	if l.current.Has(id) {
		sum.current += l.current.Members[id].Stake
	}
	sum.latest += l.getLatestStake(id)
	return sum
}

func (l *Links) includesHonest(sum stakeSum) bool {
	return l.current.IncludesHonest(sum.current) || l.Latest.IncludesHonest(sum.latest)
}

// UpdateLinks returns the links that follow from the last block and the stored transitions. The pointer is new only
// if either has changed the rosters.
func (c *Client) UpdateLinks() (*Links, error) {
	previous, epoch, latest := c.links, c.config.Rosters.GetEpoch(), c.roster
	if previous != nil && previous.current.Epoch == c.roster.Epoch && previous.MissingEpoch == epoch {
		return previous, nil
	}
	var err error
	if epoch > c.roster.Epoch {
		if latest, err = c.config.Rosters.GetRoster(epoch); err != nil {
			latest = c.roster
		}
	}
	c.links, c.summary = NewLinks(c.roster, latest, epoch), nil
	if previous != nil {
		for id := range previous.Successors.All() {
			if !c.links.HasLinkKey(id, previous.Members[id].LinkKey) {
				c.ForgetPeer(id)
			}
		}
	}
	return c.links, err
}

// FindNextProof returns the proof of the next block if that block holds a stored transition.
func (c *Client) FindNextProof() (proof chain.BlockProof, found bool) {
	if c.roster.Epoch < c.config.Rosters.GetEpoch() {
		proof = c.config.Rosters.transitions[c.roster.Epoch].Proof
	}
	return proof, proof.Header.Height == c.height+1
}
