package connection

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
)

// An entry that fails shortly before a boundary shows it by not acknowledging the payload packet, or by reporting its
// isolation. The phone then asks the next entries whether they find it silent too, and sends the packet again through
// the first of them that is alive, in time for that entry's late batch:
//
//	payload ── timeout ── status requests ── handshake ── payload ── second boundary
//
// Radio loss, or a stall of all entries, thus costs three small requests and no handshake.
const (
	// An isolated entry and its neighbors find the partition at the same time, so fewer rounds follow its report.
	maxRescueRounds, maxIsolatedRescueRounds = 4, 2
	minRescueInterval                        = 300 * time.Millisecond
)

// rescueState concerns the latest payload packet of the slotted schedule.
type rescueState struct {
	packet *payloadPacket // nil once it has been rescued
	// session carried packet.
	session    *session
	roundCount int
	nextAt     time.Time
	// targetKey is the link key of the backup that has confirmed the failure, or zero.
	targetKey chain.Key
}

// needsRescue reports whether the phone's own evidence says that the entry will not forward the latest packet.
func (c *Connection) needsRescue() bool {
	rescue, current := &c.schedule.rescue, c.entries.current
	if rescue.packet == nil || rescue.session != current {
		return false
	}
	return current.IsIsolated() || current.LastHeard().Before(c.schedule.lastSendTime)
}

func (c *Connection) getLateBoundary(packet *payloadPacket) time.Time {
	return c.findBoundary(packet.slot, packet.boundaryAt).Add(route.GetLateBoundary(c.getParameters()))
}

// listRescuers returns the entries after the current one.
func (c *Connection) listRescuers() []chain.ValidatorID {
	view := c.lightClient.GetView()
	mixes := view.ListMixes()
	rescuers := slices.DeleteFunc(view.ListProbeOrder(c.entries.current.entry), func(id chain.ValidatorID) bool {
		return !mixes.Has(id) || c.isCurrentEntry(id)
	})
	return rescuers[:min(len(rescuers), route.RescuerCount)]
}

// advanceRescue sends the status requests that are due, and returns when the next are.
func (c *Connection) advanceRescue(now time.Time) time.Time {
	rescue, current := &c.schedule.rescue, c.entries.current
	if !c.needsRescue() || c.entries.mode == searchBackups || c.isStale(now, current.heightAt) {
		return time.Time{}
	}
	maxRounds := maxRescueRounds
	if current.IsIsolated() {
		maxRounds = maxIsolatedRescueRounds
		// After an earlier report, the search for a backup has had its time and found none.
		if c.schedule.lastSendTime.Sub(c.entries.isolatedAt) > 3*c.getResponseTimeout() {
			return time.Time{}
		}
	} else if rescue.roundCount == 0 {
		rescue.nextAt = c.schedule.lastSendTime.Add(current.Timeout())
	}
	// The request, the handshake and the frame take two and a half round trips.
	lastAt := c.getLateBoundary(rescue.packet).Add(-current.RTT() * 5 / 2)
	if rescue.roundCount >= maxRounds || now.After(lastAt) || rescue.nextAt.After(lastAt) {
		return time.Time{}
	}
	if !now.Before(rescue.nextAt) {
		sockets, _ := c.selectSockets(now)
		for _, id := range c.listRescuers() {
			isTarget := rescue.targetKey == c.lightClient.GetView().Roster.Members[id].LinkKey
			isUnavailable := current.IsIsolated() && c.entries.unavailable.Has(id)
			if isTarget || rescue.targetKey == (chain.Key{}) && !isUnavailable {
				c.queryEntry(id, queryRescue, sockets)
			}
		}
		rescue.roundCount++
		rescue.nextAt = now.Add(max(current.Timeout(), minRescueInterval))
	}
	return rescue.nextAt
}

// isRescuer reports whether status says that every entry from the current one up to id is silent. That holds for one
// entry, so the whole group moves to it.
func (c *Connection) isRescuer(id chain.ValidatorID, status phonelink.PeerStatus) bool {
	if !c.needsRescue() {
		return false
	}
	index := slices.Index(c.listRescuers(), id)
	return index >= 0 && int(status.SilentPredecessorCount) > index
}

// rescuePayload repeats the latest payload packet through the current entry, if it can still make the late batch.
func (c *Connection) rescuePayload(now time.Time, packet *payloadPacket) {
	if now.Add(c.entries.current.RTT() / 2).Before(c.getLateBoundary(packet)) {
		packet.isRescued = true
		c.sendPayload(now, packet)
	}
}
