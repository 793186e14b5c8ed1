package chain

import (
	"fmt"
	"slices"
	"strings"
)

// A proposal can wait for days, and a halted chain cannot undo it. So each validator compares the resulting roster with
// the members that run when it votes for the change. Its view is its own, so this is no rule of a block's validity.

// Availability is one validator's view of the current members.
type Availability struct {
	// Voters holds the members that it reaches and that can vote.
	Voters Bitmap
	// Standby holds those that are not live only because nearer members of their layer suffice.
	Standby Bitmap
}

// Presence is what the members of Roster.ListNewcomers have answered at their addresses. It holds IDs of the later roster.
type Presence struct {
	Responders Bitmap
	// Stale holds the responders without their signing state, which vote only after the others have saved a block.
	// Copies holds those whose directory is a copy, which only a trusted third of the stake can confirm.
	Stale, Copies Bitmap
}

// ListNewcomers returns the members of next that r lacks, or has with other keys or another address.
func (r *Roster) ListNewcomers(next *Roster) (newcomers Bitmap) {
	for id := range next.occupied.All() {
		after := &next.Members[id]
		if !r.Has(id) || r.Members[id].VoteKey != after.VoteKey || r.Members[id].LinkKey != after.LinkKey || r.Members[id].Address != after.Address {
			newcomers.Set(id)
		}
	}
	return newcomers
}

// CheckContinuity returns an error if blocks or payments would stop under the roster next.
func (d *Directory) CheckContinuity(next *Roster, available Availability, presence Presence) error {
	newcomers := d.Roster.ListNewcomers(next)
	continuing := next.occupied.Subtract(newcomers)
	voters, responders := available.Voters.Intersect(continuing), presence.Responders.Intersect(newcomers)
	running, usable := voters.Union(responders), responders.Subtract(presence.Stale)
	describeMissing := func(usable Bitmap) (text string) {
		if missing := next.occupied.Subtract(running); missing != (Bitmap{}) {
			text = "; not running at their addresses: " + next.formatNames(missing)
		}
		if unusable := responders.Subtract(usable); unusable != (Bitmap{}) {
			text += "; running from an emptied or copied directory, which cannot vote at once: " + next.formatNames(unusable)
		}
		return text
	}
	if stake := next.SumStake(voters.Union(usable)); !next.IsQuorum(stake) {
		return fmt.Errorf("blocks would stop: members that run would hold stake %d of %d, expected more than two-thirds%s",
			stake, next.totalStake, describeMissing(usable))
	}
	// A new member links only to the members of genesis and of next, and installs a snapshot that a third of either offers.
	holders := voters
	for id := range usable.All() {
		if d.Roster.Has(id) && d.Roster.Members[id].VoteKey == next.Members[id].VoteKey {
			holders.Set(id)
		}
	}
	if stake := next.SumStake(holders); !next.IncludesHonest(stake) {
		return fmt.Errorf("blocks would stop: running members that already hold the chain would have stake %d of %d, expected at least a third; "+
			"add or replace fewer members at once", stake, next.totalStake)
	}
	// A newcomer's disk is confirmed by a trusted third of the stake, or else by every member.
	usable = usable.Subtract(presence.Copies)
	if stake := next.SumStake(voters); !next.IncludesHonest(stake) && voters.Union(usable) != next.occupied {
		return fmt.Errorf("blocks would stop: members that already vote would hold stake %d of %d, less than a third, so every member must run%s",
			stake, next.totalStake, describeMissing(usable))
	}
	mixes, absent := voters.Intersect(d.Live.Union(available.Standby)).Union(responders), d.ListAbsentMembers()
	for layer := LayerEntry; layer <= LayerExit; layer++ {
		// A layer that loses no member, or only absent ones, is no worse for the change.
		members := next.GetLayerSet(layer)
		departing := d.Roster.GetLayerSet(layer).Subtract(members.Intersect(continuing)).Subtract(absent)
		if members.Intersect(mixes) == (Bitmap{}) && departing != (Bitmap{}) {
			return fmt.Errorf("payments would stop: layer %d would have no running mix, only %s", layer, next.formatNames(members))
		}
	}
	return nil
}

// formatNames returns the names of the first members in ids.
func (r *Roster) formatNames(ids Bitmap) string {
	const maxNameCount = 10
	var names []string
	for _, id := range slices.Collect(ids.All())[:min(ids.Count(), maxNameCount)] {
		names = append(names, r.Members[id].Name)
	}
	if furtherCount := ids.Count() - len(names); furtherCount > 0 {
		return fmt.Sprintf("%s and %d more", strings.Join(names, ", "), furtherCount)
	}
	return strings.Join(names, ", ")
}
