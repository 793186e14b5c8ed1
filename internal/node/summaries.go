package node

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/node/overview"
	"github.com/bilvana/mixledger/internal/node/rostertext"
	"github.com/bilvana/mixledger/internal/transport/egress"
)

// summaryOffsetPercent is the part of the slot after the block and its replies, and before the phones' next packets.
const summaryOffsetPercent = 70

func (n *Node) getNetworkSlot() uint64 { return n.genesis.GetSlot(n.clock.ToNetwork(time.Now())) }

// sendSummaries follows network time and not blocks, so it continues in a halt. The members take turns by ID.
func (n *Node) sendSummaries(ctx context.Context) error {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // Documented never to return an error.
	random, interval := rand.New(rand.NewChaCha8(seed)), n.genesis.Parameters.BlockInterval
	var phones overview.PhoneEstimator
	for {
		now := n.clock.ToNetwork(time.Now())
		sendAt := n.genesis.GetSlotStart(n.genesis.GetSlot(now) + 1).Add(interval * summaryOffsetPercent / 100)
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(gridtimer.ClampDelay(min(sendAt.Sub(now), 2*interval))):
		}
		state, slot := n.chainState.Load(), n.getNetworkSlot()
		roster := state.Directory.Roster
		if !roster.Has(state.Self) {
			continue
		}
		if roster.Members[state.Self].Layer == chain.LayerEntry {
			phones.AddSample(n.transport.phones.GetStatistics().SessionCount, random)
		} else {
			phones = overview.PhoneEstimator{}
		}
		if (slot+uint64(state.Self))%overview.PeriodSlots != 0 {
			continue
		}
		message := n.buildSummary(slot, &phones).Append([]byte{byte(protocol.KindSummary)})
		if err := n.summaries.AddSummary(roster, state.Self, slot, message[1:]); err != nil {
			return err
		}
		for id := range n.watcher.GetReachable().All() {
			if id != state.Self {
				n.transport.mesh.Send(uint16(id), egress.ClassSync, false, message)
			}
		}
	}
}

func (n *Node) buildSummary(slot uint64, phones *overview.PhoneEstimator) *overview.Summary {
	status := n.GetStatus()
	summary := &overview.Summary{
		Slot: slot, Height: status.Height, Version: status.Version, IsReady: status.Ready,
		UptimeSeconds: uint64(time.Since(n.startedAt).Seconds()), LatenessMs: uint64(status.RecentLatenessP99.Milliseconds()),
		DiskFreeGB: status.DiskFreeBytes / 1e9, DaysUntilFull: uint64(max(0, status.History.DaysUntilFull)),
	}
	if !chain.IsValidVersion(summary.Version) {
		summary.Version = "unknown"
	}
	summary.PhoneEstimate, summary.HasPhoneEstimate = phones.GetEstimate()
	summary.Signature = n.signer.Sign(summary.BuildSignBytes(n.genesis.ID()))
	return summary
}

// buildNetworkReport takes nothing from the status that depends on this validator's phones.
func (n *Node) buildNetworkReport(roster *chain.Roster) overview.Report {
	status := n.GetStatus()
	report := overview.Report{
		Observer: cmp.Or(status.Name, "a validator that is no member"), RosterEpoch: status.RosterEpoch, Slot: n.getNetworkSlot(),
		Height: status.Height, IsHalted: status.IsHalted(), ToleratedFailures: status.CountToleratedFailures(),
		Members: make(map[chain.ValidatorID]overview.Observation),
	}
	rows := []ReportRow{
		{"Seen by", fmt.Sprintf("%s (%s)", report.Observer, status.describeState()), !status.Ready},
		{"Height", status.describeHeight(), status.IsHalted()},
	}
	if status.Name != "" {
		rows = append(append(rows, status.buildMarginRow()), status.listLayerRows()...)
	}
	for _, row := range rows {
		report.Rows = append(report.Rows, overview.Row(row))
	}
	for _, member := range status.Members {
		if roster.Has(member.ID) {
			report.Members[member.ID] = overview.Observation{
				State: string(member.State), IsOnStandby: member.IsOnStandby, Summary: n.summaries.GetSummary(roster, member.ID),
			}
		}
	}
	for _, proposal := range n.ListProposals() {
		if proposal.IsOpen() {
			report.Proposals = append(report.Proposals, convertProposal(proposal))
		}
	}
	return report
}

func convertProposal(proposal ProposalStatus) overview.Proposal {
	progress := fmt.Sprintf("Approved by stake %d of %d. It needs %d within %s.",
		proposal.ApprovedStake, proposal.TotalStake, proposal.RequiredStake, rostertext.FormatPeriod(proposal.ExpiresIn))
	if proposal.Problem != "" {
		progress += " It waits: " + proposal.Problem
	}
	return overview.Proposal{
		Number: proposal.Number, Title: proposal.Summary, Author: cmp.Or(proposal.Author, "the network"), Effect: proposal.Effect,
		Progress: progress, Missing: formatNames(proposal.Missing), ApprovedStake: proposal.ApprovedStake, IsApproved: proposal.IsApprovedBySelf,
	}
}

// ReadNetworkReport implements api.NetworkReporter.
func (n *Node) ReadNetworkReport() (json.RawMessage, error) {
	return json.Marshal(n.buildNetworkReport(n.chainState.Load().Directory.Roster))
}

// getNetworkView verifies no signature, since each summary has come over its member's own link.
func (n *Node) getNetworkView(context.Context) (*overview.View, error) {
	roster := n.chainState.Load().Directory.Roster
	report := n.buildNetworkReport(roster)
	return overview.BuildView(n.genesis, roster, report, report.Slot, func(chain.VoteKey, *overview.Summary) bool { return true })
}
