package chain

import (
	"cmp"
	"slices"
	"time"
)

// The network only proposes to remove silent members. A censor can silence honest ones, so operators decide.

const (
	defaultAbsencePeriod = 7 * 24 * time.Hour
	// absenceChecksPerPeriod gathers the members that fell silent on one day in one proposal.
	absenceChecksPerPeriod = 7
)

// GetAbsencePeriod returns AbsencePeriod or its default.
func (p *Parameters) GetAbsencePeriod() time.Duration {
	return cmp.Or(p.AbsencePeriod, defaultAbsencePeriod)
}

// recordPresence updates MemberRecord.SilentSince, and closes the network's proposals that remove a member that is not silent.
// A member that votes but is no live mix still announces its mix keys, so it is among signers once in each epoch.
func (d *Directory) recordPresence(signers Bitmap) {
	g := &d.Governance
	var returned []string
	for id := range d.Roster.occupied.All() {
		record, isLive := &g.Members[id], d.Live.Has(id)
		if record.SilentSince != 0 && (isLive || signers.Has(id)) {
			returned = append(returned, d.Roster.Members[id].Name)
		}
		if isLive {
			record.SilentSince = 0
		} else if record.SilentSince == 0 || signers.Has(id) {
			record.SilentSince = g.Height
		}
	}
	g.closeProposals(ProposalObsolete, func(open OpenProposal) bool {
		return open.Author == "" && slices.ContainsFunc(returned, func(name string) bool { return slices.Contains(open.Proposal.Remove, name) })
	})
}

// ListAbsentMembers returns the members that have been silent for the absence period. Any other may still return.
func (d *Directory) ListAbsentMembers() (absent Bitmap) {
	g, parameters := &d.Governance, d.Roster.Parameters
	for id := range d.Roster.occupied.All() {
		if since := g.GetRecord(id).SilentSince; since != 0 && g.Height-since >= parameters.CountBlocks(parameters.GetAbsencePeriod()) {
			absent.Set(id)
		}
	}
	return absent
}

// proposeAbsentRemoval opens a proposal for the absent members that no proposal of the network names yet.
func (d *Directory) proposeAbsentRemoval() {
	g, parameters := &d.Governance, d.Roster.Parameters
	if g.Height%parameters.CountBlocks(parameters.GetAbsencePeriod()/absenceChecksPerPeriod) != 0 {
		return
	}
	proposal := new(Proposal)
	for id := range d.ListAbsentMembers().All() {
		name := d.Roster.Members[id].Name
		isNamed := func(open OpenProposal) bool { return open.Author == "" && slices.Contains(open.Proposal.Remove, name) }
		if !slices.ContainsFunc(g.Proposals, isNamed) {
			proposal.Remove = append(proposal.Remove, name)
		}
	}
	count := min(len(proposal.Remove), maxChangeEntries, d.Roster.occupied.Count()-LayerCount)
	if proposal.Remove = proposal.Remove[:count]; count > 0 {
		g.openProposal(d.Roster, "", proposal)
	}
}
