package replica

import (
	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/mempool"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/storage/store"
)

// actionPool holds the actions that this validator offers to proposers, and keeps evidence on the disk.
type actionPool struct {
	*environment
	pending  mempool.PendingActions
	evidence *store.KeyedLog
}

func (p *actionPool) addActions(directory *chain.Directory, actions chain.Actions) {
	p.pending.AddMixKeys(actions.MixKeys)
	p.pending.SetMotions(actions.Motions)
	p.pending.SetChange(actions.Change)
	for _, evidence := range actions.Evidence {
		if directory.CheckEvidence(p.config.Scheme, p.chainID, evidence) == nil {
			p.keepEvidence(evidence)
		}
	}
}

// WithdrawChange stops offering change, which SubmitActions got. A proposer that already has it can still include it.
func (r *Replica) WithdrawChange(change *chain.CertifiedChange) {
	r.actions.pending.RemoveChange(change)
}

// handleConflict keeps evidence of two unverified votes of one type and round, once for each validator.
func (p *actionPool) handleConflict(directory *chain.Directory, id chain.ValidatorID, first, second *protocol.Vote) {
	if directory.Equivocators.Has(id) || p.pending.HasEvidence(id) {
		return
	}
	evidence := chain.Evidence{
		Validator: id, Votes: [2]chain.Vote{first.Vote, second.Vote}, Signatures: [2]chain.Signature{first.Signature, second.Signature},
	}
	if directory.CheckEvidence(p.config.Scheme, p.chainID, evidence) != nil {
		p.peers.ignore(id, "invalid signature")
		return
	}
	p.logger.Warn("validator signed conflicting votes", "validator", id, "height", first.Vote.Height, "round", first.Vote.Round)
	p.keepEvidence(evidence)
}

func (p *actionPool) keepEvidence(evidence chain.Evidence) {
	if p.pending.AddEvidence(evidence) {
		p.recordError(p.evidence.Put(uint64(evidence.Validator), evidence.Append(nil)))
	}
}

// loadEvidence resumes offering stored evidence; the next hand-off discards what the chain already holds.
func (p *actionPool) loadEvidence() {
	for _, key := range p.evidence.ListKeys() {
		data, _ := p.evidence.Get(key)
		if evidence, err := wire.Decode(data, chain.ReadEvidence); err == nil {
			p.pending.AddEvidence(evidence)
		}
	}
}

// listEquivocators returns the members against whom the chain holds evidence, or this validator is offering some.
func (p *actionPool) listEquivocators(directory *chain.Directory) chain.Bitmap {
	equivocators := directory.Equivocators
	for id := range directory.Roster.Occupied().All() {
		if p.pending.HasEvidence(id) {
			equivocators.Set(id)
		}
	}
	return equivocators
}
