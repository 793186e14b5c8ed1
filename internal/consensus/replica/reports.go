package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// reportTable holds the latest report of each validator.
type reportTable map[chain.ValidatorID]*protocol.Report

// actionCollector gathers the actions of a new block on its proposer.
type actionCollector struct {
	*roundInfo
	guard               *guard
	reports, hopReports reportTable
	readiness           map[chain.ValidatorID][]chain.Hash
	actions             chain.Actions
}

func (b *actionCollector) handleMessage(from chain.ValidatorID, message protocol.RoundMessage) {
	switch message := message.(type) {
	case *protocol.Report:
		if message.IsHopReport {
			b.hopReports[from] = message
		} else {
			b.reports[from] = message
		}
	case *protocol.Readiness:
		b.readiness[from] = message.Changes
	case *protocol.Actions:
		if needsReadiness(b.roster, message.Actions.Change) {
			message.Actions.Change = nil
		}
		if b.getActionVerifier().MergeActions(&b.actions, message.Actions) != nil {
			b.peers.ignore(from, "invalid action")
		}
	}
}

// selectActions returns what the block will hold. started holds the members that have begun the round.
func (b *actionCollector) selectActions(started chain.Bitmap) chain.Actions {
	actions := b.actions
	actions.Reports, actions.HopReports = b.aggregateReports(), b.aggregateHopReports()
	for _, actions.Change = range b.listSupportedChanges(started) {
		// The change was checked alone, and a withdrawal or an epoch boundary in this block can still invalidate it.
		if _, err := b.directory.Apply(b.config.Scheme, b.config.Genesis, b.height, uint32(b.number), actions); err == nil {
			return actions
		}
	}
	actions.Change = nil
	return actions
}

// groupReports returns one unsigned report for each distinct set in table, the heaviest first, and their signatures.
func (b *actionCollector) groupReports(table reportTable) (groups []chain.LivenessReport, sets map[chain.Bitmap]*signatureSet) {
	sets = make(map[chain.Bitmap]*signatureSet)
	for _, id := range slices.Sorted(maps.Keys(table)) {
		report := table[id]
		if sets[report.Suspects] == nil {
			sets[report.Suspects] = new(signatureSet)
			groups = append(groups, chain.LivenessReport{Suspects: report.Suspects})
		}
		sets[report.Suspects].add(b.roster, id, report.Signature)
	}
	for index := range groups {
		groups[index].Signers = sets[groups[index].Suspects].signers
	}
	slices.SortStableFunc(groups, func(a, b chain.LivenessReport) int {
		return cmp.Compare(sets[b.Suspects].stake, sets[a.Suspects].stake)
	})
	return groups, sets
}

// appendVerified appends the report of suspects by the members of set whose signatures of message are valid.
func (b *actionCollector) appendVerified(reports []chain.LivenessReport, suspects chain.Bitmap, set *signatureSet, message []byte) []chain.LivenessReport {
	signature, _ := set.verify(b.scope, message)
	// Valid signatures have an invalid aggregate if their keys sum to the identity, which faulty members can arrange.
	if len(reports) == chain.MaxReportGroups || !b.roster.VerifyAggregate(b.config.Scheme, set.signers, message, signature) {
		return reports
	}
	return append(reports, chain.LivenessReport{Suspects: suspects, Signers: set.signers, Signature: signature})
}

// aggregateReports returns verified reports that change the live set as all received ones would. Every validator
// checks each distinct report, so it takes the heaviest ones and no more than it needs.
func (b *actionCollector) aggregateReports() (reports []chain.LivenessReport) {
	groups, sets := b.groupReports(b.reports)
	expected := b.directory.ComputeLive(groups)
	for _, group := range groups {
		if b.directory.ComputeLive(reports) == expected {
			break
		}
		message := chain.BuildReportSignBytes(b.chainID, b.height, uint32(b.number), group.Suspects)
		reports = b.appendVerified(reports, group.Suspects, sets[group.Suspects], message)
	}
	return reports
}

// aggregateHopReports returns the verified hop reports that change the directory.
func (b *actionCollector) aggregateHopReports() (reports []chain.HopReport) {
	maps.DeleteFunc(b.hopReports, func(id chain.ValidatorID, report *protocol.Report) bool {
		return b.roster.Format < chain.Format5 || b.roster.SelectNextHops(id, report.Suspects) == b.directory.GetLossyHops(id)
	})
	groups, sets := b.groupReports(b.hopReports)
	for _, group := range groups {
		message := chain.BuildHopReportSignBytes(b.chainID, b.height, uint32(b.number), group.Suspects)
		reports = b.appendVerified(reports, group.Suspects, sets[group.Suspects], message)
	}
	return reports
}

// SetLossyHops sets the next hops to which this validator's mix loses packets.
func (r *Replica) SetLossyHops(now time.Time, hops chain.Bitmap) {
	r.setTime(now)
	r.peers.lossyHops = &hops
	r.emit(suspectsChanged)
	r.clock.wakeAt(now)
}

// sendHopReport tells the proposer this validator's lossy hops, unless the directory or the proposer has them.
func (s *handoffSender) sendHopReport() {
	if s.peers.lossyHops == nil {
		return
	}
	hops := s.roster.SelectNextHops(s.self, *s.peers.lossyHops)
	if hops == *cmp.Or(s.sentHopReport, new(s.directory.GetLossyHops(s.self))) {
		return
	}
	s.sentHopReport = &hops
	signature := s.config.Signer.Sign(chain.BuildHopReportSignBytes(s.chainID, s.height, uint32(s.number), hops))
	s.outbox.send(s.proposerID, PriorityVote, &protocol.Report{Position: s.position, Suspects: hops, Signature: signature, IsHopReport: true})
}
