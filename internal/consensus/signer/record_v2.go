package signer

import "github.com/bilvana/mixledger/internal/consensus/tendermint"

// formatWithoutKey is the signing state of format 1, which does not name its vote key.
const formatWithoutKey = 1

// wasRepaired reports whether an earlier release has moved the record past a witness of a rollback. Such a record may
// lack a lock, or the lock's certificate. No other record was saved before a vote or a proposal of its round.
func (r Record) wasRepaired() bool {
	state := r.State
	return state.LockedRound != tendermint.NoRound && r.LockCertificate == nil ||
		state.Step == tendermint.StepPropose && state.Round > max(0, r.ProposedRound)
}
