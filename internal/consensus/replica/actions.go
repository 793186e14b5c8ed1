package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/mempool"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// SubmitActions offers mix key announcements, evidence and a roster change to each proposer until a block holds
// them or they are obsolete. A later change replaces an earlier one. Reports come from SetSuspects and are ignored.
func (r *Replica) SubmitActions(now time.Time, actions chain.Actions) {
	r.setTime(now)
	r.actions.AddMixKeys(actions.MixKeys)
	r.actions.SetChange(actions.Change)
	for _, evidence := range actions.Evidence {
		if r.directory.CheckEvidence(r.config.Scheme, r.chainID, evidence) == nil {
			r.keepEvidence(evidence)
		}
	}
}

func (r *Replica) getActionVerifier() mempool.Verifier {
	return mempool.Verifier{Directory: r.directory, Scheme: r.config.Scheme, ChainID: r.chainID}
}

func (r *Replica) sendActions(round *roundState) {
	if valid, found := r.actions.SelectValid(r.getActionVerifier()); found {
		r.sendMessage(round.proposer, PriorityVote, &protocol.Actions{Position: r.getPosition(round), Actions: valid})
	}
}

// sendReport tells the proposer whom this validator suspects, if that differs from the live set or from its last report.
func (r *Replica) sendReport(round *roundState) {
	if r.suspects == nil {
		return
	}
	occupied := r.getRoster().Occupied()
	suspects := r.suspects.Intersect(occupied)
	suspects.Clear(r.self)
	if suspects == *cmp.Or(round.handoff.sentReport, new(occupied.Subtract(r.directory.Live))) {
		return
	}
	round.handoff.sentReport = &suspects
	signature := r.config.Signer.Sign(chain.BuildReportSignBytes(r.chainID, r.current.height, uint32(round.number), suspects))
	r.sendMessage(round.proposer, PriorityVote, &protocol.Report{Position: r.getPosition(round), Suspects: suspects, Signature: signature})
}

// aggregateReports returns verified reports that change the live set as all received ones would. Every validator
// checks each distinct report, so it takes the heaviest ones and no more than it needs.
func (r *Replica) aggregateReports(round *roundState) (reports []chain.LivenessReport) {
	sets := make(map[chain.Bitmap]*signatureSet)
	var unverified []chain.LivenessReport
	for _, id := range slices.Sorted(maps.Keys(round.builder.reports)) {
		report := round.builder.reports[id]
		if sets[report.Suspects] == nil {
			sets[report.Suspects] = new(signatureSet)
			unverified = append(unverified, chain.LivenessReport{Suspects: report.Suspects})
		}
		sets[report.Suspects].add(r.getRoster(), id, report.Signature)
	}
	for index := range unverified {
		unverified[index].Signers = sets[unverified[index].Suspects].signers
	}
	slices.SortStableFunc(unverified, func(a, b chain.LivenessReport) int {
		return cmp.Compare(sets[b.Suspects].stake, sets[a.Suspects].stake)
	})
	expected := r.directory.ComputeLive(unverified)
	for _, report := range unverified {
		if len(reports) == chain.MaxReportGroups || r.directory.ComputeLive(reports) == expected {
			break
		}
		set, message := sets[report.Suspects], chain.BuildReportSignBytes(r.chainID, r.current.height, uint32(round.number), report.Suspects)
		report.Signature, _ = r.aggregateSignatures(set, message)
		// Valid signatures have an invalid aggregate if their keys sum to the identity, which faulty members can arrange.
		if report.Signers = set.signers; r.getRoster().VerifyAggregate(r.config.Scheme, report.Signers, message, report.Signature) {
			reports = append(reports, report)
		}
	}
	return reports
}

// handleConflict keeps evidence of two unverified votes of one type and round, once for each validator.
func (r *Replica) handleConflict(id chain.ValidatorID, first, second *protocol.Vote) {
	if r.directory.Equivocators.Has(id) || r.actions.HasEvidence(id) {
		return
	}
	evidence := chain.Evidence{
		Validator: id, Votes: [2]chain.Vote{first.Vote, second.Vote}, Signatures: [2]chain.Signature{first.Signature, second.Signature},
	}
	if r.directory.CheckEvidence(r.config.Scheme, r.chainID, evidence) != nil {
		r.ignorePeer(id, "invalid signature")
		return
	}
	r.logger.Warn("validator signed conflicting votes", "validator", id, "height", first.Vote.Height, "round", first.Vote.Round)
	r.keepEvidence(evidence)
}

func (r *Replica) keepEvidence(evidence chain.Evidence) {
	if r.actions.AddEvidence(evidence) {
		r.recordError(r.evidence.Put(uint64(evidence.Validator), evidence.Append(nil)))
	}
}

// loadEvidence resumes offering stored evidence; sendActions discards what the chain already holds.
func (r *Replica) loadEvidence() {
	for _, key := range r.evidence.ListKeys() {
		data, _ := r.evidence.Get(key)
		if evidence, err := wire.Decode(data, chain.ReadEvidence); err == nil {
			r.actions.AddEvidence(evidence)
		}
	}
}
