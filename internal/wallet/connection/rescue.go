package connection

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
)

// An entry that fails between its frames and the next boundary shows it by not acknowledging the payload packet, or by
// reporting its isolation. The phone then asks the entry's successors which of them takes its group, and sends the
// packet through that one, in time for the late batch:
//
//	payload ── timeout ── status requests ── handshake ── payload ── second boundary
//
// Radio loss, or a stall of all entries, thus costs four small requests, a ping and no handshake.
const (
	// An isolated entry and its neighbors find the partition at the same time, so fewer rounds follow its report.
	maxRescueRounds, maxIsolatedRescueRounds = 4, 2
	minRescueInterval                        = 300 * time.Millisecond
)

// rescueState concerns one payload packet of the slotted schedule: the latest, or the next if the entry is suspected
// before it leaves.
type rescueState struct {
	packet *payloadPacket // nil once it has been rescued, or if it cannot be
	// session is suspected unless it is heard after testedAt, and is not isolated.
	session  *session
	testedAt time.Time
	// roundCount counts rounds of status requests, and from 0 again the initiations to target.
	roundCount int
	nextAt     time.Time
	// targetKey is the link key of target, the successor that takes the group, or zero.
	targetKey     chain.Key
	target        chain.ValidatorID
	targetSockets socketSet
}

// startRescue follows a datagram that the current entry must acknowledge. It continues a rescue of the same packet.
func (c *Connection) startRescue(now time.Time, packet *payloadPacket) {
	rescue, current := &c.schedule.rescue, c.entries.current
	if rescue.packet == packet && c.needsRescue(now) {
		return
	}
	if !c.isCurrentEntry(c.entries.ranking[0]) { // Faulty rescuers could otherwise pass the phone on for ever.
		packet = nil
	}
	*rescue = rescueState{packet: packet, session: current, testedAt: now, nextAt: now.Add(current.Timeout())}
}

// startIsolatedRescue follows the current entry's report of its isolation. It returns when the first round of status
// requests has had its answers, or now if the successors are not watching.
func (c *Connection) startIsolatedRescue(now time.Time) time.Time {
	rescue, current := &c.schedule.rescue, c.entries.current
	if !c.needsRescue(now) {
		packet, interval := c.planPayload(now), c.genesis.Parameters.BlockInterval
		if !c.isSlotted() || packet.boundaryAt.Sub(now) > interval*(100-route.WatchStartPercent)/100 {
			return now
		}
		c.startRescue(now, packet)
	}
	rescue.nextAt, rescue.roundCount = now, 0
	return now.Add(max(current.Timeout(), minRescueInterval))
}

// needsRescue reports whether the phone's own evidence says that the entry will not forward the packet, and the second
// boundary is still ahead.
func (c *Connection) needsRescue(now time.Time) bool {
	rescue, current := &c.schedule.rescue, c.entries.current
	// A busy entry acknowledges late, and the handshakes of its group would not fit before the second boundary.
	isBusy := current.leadSpread > 0
	if rescue.packet == nil || rescue.session != current || isBusy || !now.Before(c.getLateBoundary(rescue.packet)) {
		return false
	}
	return current.IsIsolated() || current.LastHeard().Before(rescue.testedAt)
}

// hasRescuer reports whether a successor has agreed to take the packet.
func (c *Connection) hasRescuer(now time.Time) bool {
	return c.schedule.rescue.targetKey != (chain.Key{}) && c.needsRescue(now)
}

func (c *Connection) getLateBoundary(packet *payloadPacket) time.Time {
	return c.findBoundary(packet.slot, packet.boundaryAt).Add(route.GetLateBoundary(c.getParameters()))
}

// listSuccessors returns the entries in use after the current one.
func (c *Connection) listSuccessors() []chain.ValidatorID {
	view := c.lightClient.GetView()
	mixes := view.ListMixes()
	return slices.DeleteFunc(view.ListProbeOrder(c.entries.current.entry), func(id chain.ValidatorID) bool {
		return !mixes.Has(id) || c.isCurrentEntry(id)
	})
}

// advanceRescue sends the status requests or the initiation that are due, and returns when the next are.
func (c *Connection) advanceRescue(now time.Time) time.Time {
	rescue, current := &c.schedule.rescue, c.entries.current
	if !c.needsRescue(now) || c.entries.mode == searchBackups || c.isStale(now, current.heightAt) {
		return time.Time{}
	}
	// The handshake and the frame take one and a half round trips, and a status request one more.
	maxRounds, lastAt := maxRescueRounds, c.getLateBoundary(rescue.packet).Add(-current.RTT()*3/2)
	if !c.hasRescuer(now) {
		lastAt = lastAt.Add(-current.RTT())
	}
	if !c.hasRescuer(now) && current.IsIsolated() {
		maxRounds = maxIsolatedRescueRounds
		// After an earlier report, the search for a backup has had its time and found none.
		if rescue.testedAt.Sub(c.entries.isolatedAt) > 3*c.getResponseTimeout() {
			return time.Time{}
		}
	}
	if rescue.roundCount >= maxRounds || gridtimer.Latest(now, rescue.nextAt).After(lastAt) {
		return time.Time{}
	}
	if !now.Before(rescue.nextAt) {
		c.sendRescueRound(now)
	}
	return rescue.nextAt
}

func (c *Connection) sendRescueRound(now time.Time) {
	rescue := &c.schedule.rescue
	rescue.roundCount++
	rescue.nextAt = now.Add(max(c.entries.current.Timeout(), minRescueInterval))
	if !c.entries.current.IsIsolated() {
		// A successor can lie. The radio conditions that let it answer also let a live entry end the rescue.
		c.sendFrame(now, nil, rescue.nextAt)
	}
	if c.hasRescuer(now) {
		c.startHandshake(now, rescue.target, rescue.targetSockets)
		return
	}
	sockets, _ := c.selectSockets(now)
	successors := c.listSuccessors()
	for index, id := range successors {
		isUnavailable := c.entries.current.IsIsolated() && c.entries.unavailable.Has(id)
		if route.IsRescueDistance(index+1, len(successors)) && !isUnavailable {
			c.queryEntry(id, queryRescue, sockets)
		}
	}
}

// handleRescueStatus starts the handshake with successor id if it takes the current entry's phones.
func (c *Connection) handleRescueStatus(
	now time.Time, id chain.ValidatorID, status phonelink.PeerStatus, sockets socketSet,
) {
	if !c.needsRescue(now) || c.hasRescuer(now) || slices.Contains(c.entries.avoided, id) {
		return
	}
	distance := 1 + slices.Index(c.listSuccessors(), id)
	if distance == 0 || !route.RescueSet(status.RescueSet).Has(distance) {
		return
	}
	rescue := &c.schedule.rescue
	rescue.target, rescue.targetKey = id, c.lightClient.GetView().Roster.Members[id].LinkKey
	rescue.targetSockets, rescue.roundCount = sockets, 0
	c.sendRescueRound(now)
}

// adoptRescuer moves to rescuer. A packet that has left is repeated at once, and its frame completes the handshake.
func (c *Connection) adoptRescuer(now time.Time, rescuer *session) {
	packet := c.schedule.rescue.packet
	c.schedule.last, c.schedule.rescue, packet.isRescued = nil, rescueState{}, true
	c.replaceSession(now, rescuer)
	if packet != c.schedule.next && now.Add(rescuer.RTT()/2).Before(c.getLateBoundary(packet)) {
		c.sendPayload(now, packet)
	} else {
		c.confirmSession(now)
	}
}
