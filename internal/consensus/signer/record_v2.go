package signer

import (
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
)

// formatWithoutKey is the signing state of format 1, which does not name its vote key.
const formatWithoutKey = 1

// wasRepaired reports whether an earlier release has moved the record past a witness of a rollback. Such a record may
// lack a lock, or the lock's certificate. No other record was saved before a vote or a proposal of its round.
func (r Record) wasRepaired() bool {
	state := r.State
	return state.LockedRound != tendermint.NoRound && r.LockCertificate == nil ||
		state.Step == tendermint.StepPropose && state.Round > max(0, r.ProposedRound)
}

// selectFileFormat keeps the files readable by the release that wrote the chain's format, which has the same number,
// until the validator takes part in a restart.
func (s *Signer) selectFileFormat() byte {
	if s.tip.Roster == nil || IsRestartRound(s.state.record.State.Round) {
		return fileFormat
	}
	return max(s.state.format, min(byte(s.tip.Roster.Format), fileFormat))
}

// MayBeOfEarlierRelease reports whether the record is of an ordinary round while the tip has an old format. This release
// votes only in the restart rounds there.
func (s *Signer) MayBeOfEarlierRelease() bool {
	record := s.state.record
	return s.tip.Roster.Format < chain.CurrentFormat && record.Height > 0 && !IsRestartRound(record.State.Round)
}

// MarkCopy sets Config.IsCopy. Call it before the first Update.
func (s *Signer) MarkCopy() { s.config.IsCopy = true }
