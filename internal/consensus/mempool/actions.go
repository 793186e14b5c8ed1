package mempool

import (
	"cmp"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
)

// Verifier checks actions for the block after Directory.
type Verifier struct {
	Directory *chain.Directory
	Scheme    chain.Scheme
	ChainID   chain.Hash
}

// PendingActions holds the actions that this validator offers to each proposer. The zero value is empty.
type PendingActions struct{ actions chain.Actions }

// AddMixKeys keeps the latest chain.MaxAnnouncements announcements.
func (p *PendingActions) AddMixKeys(announcements []chain.MixKeyAnnouncement) {
	keys := p.actions.MixKeys
	for _, announcement := range announcements {
		if !slices.Contains(keys, announcement) {
			keys = append(keys, announcement)
		}
	}
	p.actions.MixKeys = keys[max(0, len(keys)-chain.MaxAnnouncements):]
}

// SetMotions replaces the pending motions, unless motions is empty.
func (p *PendingActions) SetMotions(motions []chain.Motion) {
	if len(motions) > 0 {
		p.actions.Motions = slices.Clone(motions)
	}
}

// SetChange replaces the pending roster change, unless change is nil.
func (p *PendingActions) SetChange(change *chain.CertifiedChange) {
	p.actions.Change = cmp.Or(change, p.actions.Change)
}

// RemoveChange discards the pending roster change if it is change.
func (p *PendingActions) RemoveChange(change *chain.CertifiedChange) {
	if p.actions.Change == change {
		p.actions.Change = nil
	}
}

// HasEvidence reports whether evidence against id is pending.
func (p *PendingActions) HasEvidence(id chain.ValidatorID) bool {
	return containsEvidence(p.actions.Evidence, id)
}

// AddEvidence reports whether evidence is the first against its validator.
func (p *PendingActions) AddEvidence(evidence chain.Evidence) bool {
	if p.HasEvidence(evidence.Validator) {
		return false
	}
	p.actions.Evidence = append(p.actions.Evidence, evidence)
	return true
}

func containsEvidence(list []chain.Evidence, id chain.ValidatorID) bool {
	return slices.ContainsFunc(list, func(evidence chain.Evidence) bool { return evidence.Validator == id })
}

// SelectValid discards the actions that can no longer be valid, and returns those that are valid now.
func (p *PendingActions) SelectValid(v Verifier) (valid chain.Actions, found bool) {
	pending, directory := &p.actions, v.Directory
	pending.MixKeys = slices.DeleteFunc(pending.MixKeys, func(announcement chain.MixKeyAnnouncement) bool {
		if directory.CheckAnnouncement(v.Scheme, v.ChainID, announcement) != nil {
			return announcement.Epoch <= directory.Pending.Epoch
		}
		valid.MixKeys = append(valid.MixKeys, announcement)
		return false
	})
	pending.Evidence = slices.DeleteFunc(pending.Evidence, func(evidence chain.Evidence) bool {
		if len(valid.Evidence) == chain.MaxEvidence {
			return false
		}
		if directory.CheckEvidence(v.Scheme, v.ChainID, evidence) != nil {
			return true
		}
		valid.Evidence = append(valid.Evidence, evidence)
		return false
	})
	pending.Motions = slices.DeleteFunc(pending.Motions, func(motion chain.Motion) bool {
		return directory.CheckMotion(v.Scheme, v.ChainID, motion) != nil
	})
	valid.Motions = slices.Clone(pending.Motions)
	if change := pending.Change; change != nil && change.Change.Epoch <= directory.Roster.Epoch {
		if _, err := directory.CheckChange(v.Scheme, v.ChainID, *change); err == nil {
			valid.Change = change
		}
		pending.Change = valid.Change
	}
	return valid, len(valid.MixKeys) > 0 || len(valid.Evidence) > 0 || len(valid.Motions) > 0 || valid.Change != nil
}

// MergeActions adds to accepted what a block has room for of offered. It stops at the first invalid action.
func (v Verifier) MergeActions(accepted *chain.Actions, offered chain.Actions) error {
	for _, announcement := range offered.MixKeys {
		isKnown := slices.ContainsFunc(accepted.MixKeys, func(a chain.MixKeyAnnouncement) bool { return a.Validator == announcement.Validator })
		if !isKnown && len(accepted.MixKeys) < chain.MaxAnnouncements {
			if err := v.Directory.CheckAnnouncement(v.Scheme, v.ChainID, announcement); err != nil {
				return err
			}
			accepted.MixKeys = append(accepted.MixKeys, announcement)
		}
	}
	for _, evidence := range offered.Evidence {
		if !containsEvidence(accepted.Evidence, evidence.Validator) && len(accepted.Evidence) < chain.MaxEvidence {
			if err := v.Directory.CheckEvidence(v.Scheme, v.ChainID, evidence); err != nil {
				return err
			}
			accepted.Evidence = append(accepted.Evidence, evidence)
		}
	}
	for _, motion := range offered.Motions {
		if chain.CanAddMotion(accepted.Motions, motion) {
			if err := v.Directory.CheckMotion(v.Scheme, v.ChainID, motion); err != nil {
				return err
			}
			accepted.Motions = append(accepted.Motions, motion)
		}
	}
	if offered.Change != nil && accepted.Change == nil {
		if _, err := v.Directory.CheckChange(v.Scheme, v.ChainID, *offered.Change); err != nil {
			return err
		}
		accepted.Change = offered.Change
	}
	return nil
}
