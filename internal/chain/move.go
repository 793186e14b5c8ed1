package chain

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// A move is a roster change of one member's address, which that member signs alone. Every phone downloads each roster
// change, so moves have a rate limit for each member and one for the network.

const (
	memberMovePeriod = 30 * 24 * time.Hour
	// memberMoveBurst lets an operator correct a mistake.
	memberMoveBurst = 2
)

var networkMoveRate = rateLimit{unitsPerPeriod: 1, periodBlocks: 60, burstUnits: 4}

func (r *Roster) getMemberMoveRate() rateLimit {
	return rateLimit{unitsPerPeriod: 1, periodBlocks: r.Parameters.CountBlocks(memberMovePeriod), burstUnits: memberMoveBurst}
}

// BuildMove returns the change that gives member id another address.
func (r *Roster) BuildMove(id ValidatorID, address string) RosterChange {
	member := r.Members[id]
	member.Address = address
	return RosterChange{Epoch: r.Epoch, Upsert: []Member{member}}
}

// FindMover returns the only signer of change, if change is a move of that member.
func (r *Roster) FindMover(change CertifiedChange) (id ValidatorID, isMove bool) {
	if r.Format < Format5 || change.Signers.Count() != 1 || len(change.Change.Upsert) != 1 {
		return 0, false
	}
	id, address := slices.Collect(change.Signers.All())[0], change.Change.Upsert[0].Address
	return id, r.Has(id) && address != r.Members[id].Address && slices.Equal(r.BuildMove(id, address).Append(nil), change.Change.Append(nil))
}

// ErrMovesCongested reports a move that must wait for the network's rate limit.
var ErrMovesCongested = errors.New("too many validators have just changed their addresses")

// CheckMoveRate returns an error if the next block may hold no move of member id.
func (d *Directory) CheckMoveRate(id ValidatorID) error {
	g := &d.Governance
	if wait := d.Roster.getMemberMoveRate().getWaitBlocks(g.GetRecord(id).MoveBudget, g.Height, 1); wait > 0 {
		return fmt.Errorf("validator %s can change its address alone again in %v; until then, propose the change",
			d.Roster.Members[id].Name, time.Duration(wait)*d.Roster.Parameters.BlockInterval)
	}
	if networkMoveRate.getWaitBlocks(g.MoveBudget, g.Height, 1) > 0 {
		return ErrMovesCongested
	}
	return nil
}

func (g *Governance) chargeMove(roster *Roster, id ValidatorID) {
	g.Members[id].MoveBudget = roster.getMemberMoveRate().charge(g.Members[id].MoveBudget, g.Height, 1)
	g.MoveBudget = networkMoveRate.charge(g.MoveBudget, g.Height, 1)
}
