package node

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/transport/egress"
)

// A validator cannot see the links between its peers, or whether phones reach them, and "Safe to stop" depends on both.
// So each reports its own. Only the status uses those claims.

const (
	// A report is sent when it changes and every linkReportSlots, and holds for three times as long.
	linkReportSlots = 3
	// linkChecksPerSlot is how often a change is looked for.
	linkChecksPerSlot = 4
)

type linkReport struct {
	rosterEpoch  uint32
	unreachable  chain.Bitmap
	isPortClosed bool
	translated   chain.Bitmap // the reachable members whose source port is not the roster's
}

func (r linkReport) encode() []byte {
	buffer := binary.BigEndian.AppendUint32([]byte{byte(protocol.KindLinkReport)}, r.rosterEpoch)
	return r.translated.Append(wire.AppendBool(r.unreachable.Append(buffer), r.isPortClosed))
}

func readLinkReport(reader *wire.Reader) linkReport {
	reader.Uint8()
	return linkReport{reader.Uint32(), chain.ReadBitmap(reader), reader.Bool(), chain.ReadBitmap(reader)}
}

type receivedLinkReport struct {
	linkReport
	receivedAt time.Time
}

// linkReportTable holds each peer's latest report.
type linkReportTable struct {
	mutex sync.Mutex
	byID  chain.ValidatorTable[receivedLinkReport]
}

func (t *linkReportTable) addReport(from chain.ValidatorID, data []byte) error {
	report, err := wire.Decode(data, readLinkReport)
	if err == nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		*t.byID.Get(from) = receivedLinkReport{report, time.Now()}
	}
	return err
}

// listReports returns the valid report of each member of roster, or a zero one.
func (t *linkReportTable) listReports(roster *chain.Roster) []linkReport {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	reports := make([]linkReport, len(roster.Members))
	for id := range roster.Occupied().All() {
		if r := t.byID.Get(id); r.rosterEpoch == roster.Epoch && time.Since(r.receivedAt) < 3*linkReportSlots*roster.Parameters.BlockInterval {
			reports[id] = r.linkReport
		}
	}
	return reports
}

// hasOutdatedReport reports whether a peer has named a fault under another roster, so that listReports omits it.
func (t *linkReportTable) hasOutdatedReport(roster *chain.Roster) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id := range roster.Occupied().All() {
		r := t.byID.Get(id)
		if r.linkReport != (linkReport{}) && r.rosterEpoch != roster.Epoch &&
			time.Since(r.receivedAt) < (linkReportSlots+1)*roster.Parameters.BlockInterval {
			return true
		}
	}
	return false
}

// sendLinkReports sends nothing while there is no fault to report or to withdraw.
func (n *Node) sendLinkReports(ctx context.Context) error {
	interval := n.genesis.Parameters.BlockInterval
	ticker := time.NewTicker(interval / linkChecksPerSlot)
	defer ticker.Stop()
	var sent linkReport
	var sentAt time.Time
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
		}
		state, reachable := n.chainState.Load(), n.watcher.GetReachable()
		report := linkReport{unreachable: state.Directory.Roster.Occupied().Subtract(reachable), isPortClosed: n.transport.monitor.IsPortClosed()}
		report.translated = n.listTranslatedPeers(reachable)
		if report.unreachable.Clear(state.Self); report != (linkReport{}) {
			report.rosterEpoch = state.Directory.Roster.Epoch
		}
		if !n.serving.Load() || report == sent && (report == linkReport{} || time.Since(sentAt) < linkReportSlots*interval) {
			continue
		}
		sent, sentAt = report, time.Now()
		message := report.encode()
		for id := range reachable.All() {
			n.transport.mesh.Send(uint16(id), egress.ClassSync, true, message)
		}
	}
}

// applyLinkReports marks the members with a closed port. It also marks voters as degraded, those with the most broken
// links first, until the remaining ones are connected pairwise.
func applyLinkReports(members []MemberStatus, reports []linkReport) {
	voters := make(map[chain.ValidatorID]*MemberStatus)
	for index := range members {
		member := &members[index]
		if member.PortClosed = reports[member.ID].isPortClosed; member.State == MemberVoting {
			voters[member.ID] = member
		}
	}
	markUnlinkedMixes(members, reports)
	broken := make([]chain.Bitmap, len(reports))
	var affected chain.Bitmap
	for id := range voters {
		for peer := range reports[id].unreachable.All() {
			if voters[peer] != nil && peer != id {
				broken[id].Set(peer)
				broken[peer].Set(id)
				affected.Set(id)
				affected.Set(peer)
			}
		}
	}
	for _, id := range slices.SortedStableFunc(affected.All(), func(a, b chain.ValidatorID) int {
		return cmp.Or(cmp.Compare(broken[b].Count(), broken[a].Count()), cmp.Compare(voters[a].Stake, voters[b].Stake))
	}) {
		for peer := range broken[id].Intersect(affected).All() {
			voters[id].State, voters[id].LacksLinkTo = MemberDegraded, voters[peer].Name
			affected.Clear(id)
		}
	}
}

// markUnlinkedMixes sets LacksLinkToLayer.
func markUnlinkedMixes(members []MemberStatus, reports []linkReport) {
	var mixes [chain.LayerCount + 2]chain.Bitmap // by layer, with an empty one at each end
	for _, member := range members {
		if member.isMixing() {
			mixes[member.Layer].Set(member.ID)
		}
	}
	for index := range members {
		member := &members[index]
		for _, layer := range []uint8{member.Layer - 1, member.Layer + 1} {
			isLinked := mixes[layer] == chain.Bitmap{}
			for peer := range mixes[layer].Subtract(reports[member.ID].unreachable).All() {
				if isLinked = !reports[peer].unreachable.Has(member.ID); isLinked {
					break
				}
			}
			if !isLinked {
				member.LacksLinkToLayer = layer
			}
		}
	}
}
