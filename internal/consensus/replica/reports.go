package replica

import (
	"cmp"
	"maps"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// actionCollector gathers the actions of a new block on its proposer.
type actionCollector struct {
	*roundInfo
	reports map[chain.ValidatorID]*protocol.Report
	actions chain.Actions
}

func (b *actionCollector) handleMessage(from chain.ValidatorID, message protocol.RoundMessage) {
	switch message := message.(type) {
	case *protocol.Report:
		b.reports[from] = message
	case *protocol.Actions:
		if b.getActionVerifier().MergeActions(&b.actions, message.Actions) != nil {
			b.peers.ignore(from, "invalid action")
		}
	}
}

// selectActions returns what the block will hold.
func (b *actionCollector) selectActions() chain.Actions {
	actions := b.actions
	actions.Reports = b.aggregateReports()
	if actions.Change != nil {
		// The change was checked alone, and a withdrawal or an epoch boundary in this block can still invalidate it.
		if _, err := b.directory.Apply(b.config.Scheme, b.config.Genesis, b.height, uint32(b.number), actions); err != nil {
			actions.Change = nil
		}
	}
	return actions
}

// aggregateReports returns verified reports that change the live set as all received ones would. Every validator
// checks each distinct report, so it takes the heaviest ones and no more than it needs.
func (b *actionCollector) aggregateReports() (reports []chain.LivenessReport) {
	sets := make(map[chain.Bitmap]*signatureSet)
	var unverified []chain.LivenessReport
	for _, id := range slices.Sorted(maps.Keys(b.reports)) {
		report := b.reports[id]
		if sets[report.Suspects] == nil {
			sets[report.Suspects] = new(signatureSet)
			unverified = append(unverified, chain.LivenessReport{Suspects: report.Suspects})
		}
		sets[report.Suspects].add(b.roster, id, report.Signature)
	}
	for index := range unverified {
		unverified[index].Signers = sets[unverified[index].Suspects].signers
	}
	slices.SortStableFunc(unverified, func(a, b chain.LivenessReport) int {
		return cmp.Compare(sets[b.Suspects].stake, sets[a.Suspects].stake)
	})
	expected := b.directory.ComputeLive(unverified)
	for _, report := range unverified {
		if len(reports) == chain.MaxReportGroups || b.directory.ComputeLive(reports) == expected {
			break
		}
		set, message := sets[report.Suspects], chain.BuildReportSignBytes(b.chainID, b.height, uint32(b.number), report.Suspects)
		report.Signature, _ = set.verify(b.scope, message)
		// Valid signatures have an invalid aggregate if their keys sum to the identity, which faulty members can arrange.
		if report.Signers = set.signers; b.roster.VerifyAggregate(b.config.Scheme, report.Signers, message, report.Signature) {
			reports = append(reports, report)
		}
	}
	return reports
}
