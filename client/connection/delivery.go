package connection

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
)

// Invariant: an entry is judged only by what no exit can tie to an account: acknowledgements, headers, the entry's own
// word on what it forwarded, and probes, which are always cover. The replies to other packets never count.

const (
	// directoryTimeoutSlots bounds the wait for one object without which the phone cannot route or verify.
	directoryTimeoutSlots = 6
	// maxRefusedSlots in a row, in which the entry says that it forwarded nothing of the phone, make the phone leave.
	// So do that many within refusalWindowSlots, if the entry has also said that those packets arrived in time.
	maxRefusedSlots, refusalWindowSlots = 3, 30
	// A link that loses only large datagrams is tried over the fallback for fallbackTrialSlots, at most once in
	// fallbackRetrySlots.
	fallbackTrialSlots, fallbackRetrySlots = 2, 10
	// An entry can delay a packet and have it labelled with a past slot, so its answer may need the header of up to
	// maxAnswerDelaySlots after the label. Those headers are due headerTimeoutSlots after a probe has left.
	maxAnswerDelaySlots, headerTimeoutSlots = 3, 6
	// A header that follows the next one by at most maxReorderingDelay was not skipped.
	maxReorderingDelay = time.Second
)

// entryRecord is the evidence against one entry. It outlives sessions, since the entry can end one at any time.
type entryRecord struct {
	// gapAt is when the entry last skipped a height.
	gapAt time.Time
	// missingHeight is that height, if it was the only one. previousGapAt replaces gapAt if its header was only overtaken.
	missingHeight uint64
	previousGapAt time.Time
	refusedCount  int
	// droppedSlots holds the recent slots whose packets arrived in time and were not forwarded.
	droppedSlots   []uint64
	lostProbeCount int
	// lossScore counts only replies, while lostProbeCount also counts probes that lacked a header.
	lossScore int
	// probeLostAt is when lostProbeCount last rose for a missing reply.
	probeLostAt time.Time
	// hasLateLoss is set if the last answered probe that has expired lacked a header.
	hasLateLoss bool
	overloadRecord
	deferralRecord
}

// losesProbes ignores a run of losses that began at a positive score: probes are then frequent, and so are such runs.
func (r *entryRecord) losesProbes() bool {
	return r.lossScore >= route.MaxLossScore || r.lostProbeCount >= max(route.MaxLostProbes, r.lossScore)
}

// answeredProbe has a reply, and awaits the headers without which an answer in its slot would be useless.
type answeredProbe struct {
	record *entryRecord
	sentAt time.Time
	// slot is that of the label, which the entry's clock selects. height was the phone's at the reply timeout.
	slot, height uint64
	// previousLostCount is the lostProbeCount that the reply has reset.
	previousLostCount int
}

// deliveryState is what the phone knows of how one session's entry delivers.
type deliveryState struct {
	*entryRecord
	// height and slot are those of the newest verified header from this entry, which it sent at heightAt.
	height, slot uint64
	heightAt     time.Time
	// regularAt is when the entry last sent the header of the slot after that of its previous one.
	regularAt time.Time
	// beaconAt is when the entry last sent a beacon, new or not, as it does once per slot.
	beaconAt time.Time
	// punctualSlot is that of the last payload packet that the entry acknowledged before its boundary.
	punctualSlot uint64
	// leadSpread and share are those of the last beacon.
	leadSpread uint8
	share      chain.Share
	// resumedAt is when the entry was last heard after a silence that exceeded the time between two beacons.
	resumedAt time.Time
	// claimedHeight is the latest that another validator has claimed since the last beacon, unverified.
	claimedHeight uint64
	// awaitsObjectSince is when the phone began to wait for an urgent directory object, or zero.
	awaitsObjectSince time.Time

	// unacknowledgedCount payload packets in a row, at most 2, have neither an acknowledgement nor a frame with their
	// tag. The last of them left at unacknowledgedAt.
	unacknowledgedCount int
	unacknowledgedAt    time.Time
	// unansweredHeaderCount new headers have arrived since the last usable reply to a packet that may be real.
	unansweredHeaderCount int
	// fallbackUntil ends the last trial of the fallback.
	fallbackUntil time.Time
}

func (c *Connection) getEntryRecord(linkKey chain.Key) *entryRecord {
	if c.entries.records[linkKey] == nil {
		c.entries.records[linkKey] = new(entryRecord)
	}
	return c.entries.records[linkKey]
}

// newDeliveryState returns the state of a new session with the entry that has linkKey.
func (c *Connection) newDeliveryState(now time.Time, linkKey chain.Key) deliveryState {
	state := deliveryState{entryRecord: c.getEntryRecord(linkKey), heightAt: now}
	// A new session does not hide a skipped header, but the heights of a longer outage are not the entry's fault.
	current := c.entries.current
	if current != nil && current.linkKey == linkKey && !c.isStale(now, current.beaconAt) {
		state.height, state.slot = current.height, current.slot
	}
	return state
}

// recordPayload counts the packets of one outage of the link once.
func (s *session) recordPayload(now time.Time) {
	if s.unacknowledgedCount == 0 || s.unacknowledgedCount == 1 && s.LastHeard().After(s.unacknowledgedAt) {
		s.unacknowledgedCount, s.unacknowledgedAt = s.unacknowledgedCount+1, now
	}
}

// recordHeader notes a verified header from source.
func (c *Connection) recordHeader(now time.Time, source *session, header chain.Header) {
	if header.Height <= source.height {
		if source.missingHeight > 0 && header.Height == source.missingHeight && now.Sub(source.gapAt) <= maxReorderingDelay {
			source.gapAt, source.missingHeight = source.previousGapAt, 0
		}
		return
	}
	if source.height > 0 && header.Height > source.height+1 && !c.wasLimitedSince(source.heightAt) {
		if source.previousGapAt, source.missingHeight = source.gapAt, 0; header.Height == source.height+2 {
			source.missingHeight = source.height + 1
		}
		source.gapAt, c.schedule.probeCountdown = now, 0
	}
	if header.Slot == source.slot+1 {
		source.regularAt = now
	}
	source.height, source.slot, source.heightAt = header.Height, header.Slot, now
	source.unansweredHeaderCount++
	if c.awaitsReplyOnCutLink(header.CutLinks) { // The losses have a known cause, so a check would only delay a payment.
		source.unansweredHeaderCount = 0
	}
}

// awaitsReplyOnCutLink reports whether a recent payload packet without a reply took one of cutLinks. One whose link was
// already cut does not count, since the next packet can take it again.
func (c *Connection) awaitsReplyOnCutLink(cutLinks chain.CutLinks) bool {
	return slices.ContainsFunc(c.replies.awaited, func(awaited awaitedReply) bool {
		return !awaited.isAnswered && !awaited.trace.wasCut && hasCutLink(cutLinks, awaited.session.entry, awaited.trace.mixes)
	})
}

// hasCutLink reports whether the path from entry through mixes has one of cutLinks.
func hasCutLink(cutLinks chain.CutLinks, entry chain.ValidatorID, mixes chain.Bitmap) bool {
	mixes.Set(entry)
	for group := range cutLinks.All() {
		if group.Intersect(mixes).Count() >= 2 {
			return true
		}
	}
	return false
}

// recordSlotFrame reads the tag of a slot's frame, which is 0 if the entry forwarded no packet of this phone.
func (c *Connection) recordSlotFrame(now time.Time, source *session, tag uint8) {
	if tag != 0 {
		source.refusedCount, source.unacknowledgedCount, source.deferralCount = 0, 0, 0
	} else if c.schedule.lastSession == source && c.schedule.last == nil && source.heightAt.Equal(now) &&
		c.schedule.lastSendTime.Add(c.getCohortOffset()).Before(c.schedule.lastBoundaryAt) {
		// The packet left before its boundary, the entry has acknowledged it, and the chain works.
		source.refusedCount++
		if slot := c.schedule.lastSlot; source.punctualSlot == slot {
			isStale := func(dropped uint64) bool { return dropped+refusalWindowSlots <= slot || dropped >= slot }
			source.droppedSlots = append(slices.DeleteFunc(source.droppedSlots, isStale), slot)
		}
	}
	c.checkForMissedSlot(now, source, tag)
}

// maySuspectExit reports that replies are missing without a known cause. After a failure of the link, the entry or the
// chain, a check of the exit would only delay the first request.
func (c *Connection) maySuspectExit() bool {
	current := c.entries.current
	return current.unansweredHeaderCount >= route.MaxFreshExits && current.refusedCount == 0 && !c.avoidsCurrentEntry()
}

// takeProbeTurn reports whether the next payload packet has a probe.
func (c *Connection) takeProbeTurn(now time.Time) bool {
	state, current := &c.schedule, c.entries.current
	// Probes also continue after a silence, because sendsOldHeaders is then false and the entry can repeat it.
	if c.isStale(now, gridtimer.Latest(current.heightAt, current.resumedAt)) || c.lacksHeaders(now) || c.isOffline() {
		return false
	}
	if state.probeCountdown > 0 && current.lostProbeCount == 0 && current.lossScore == 0 && !current.hasLateLoss {
		state.probeCountdown--
		return false
	}
	spread := c.entries.random.IntN(route.MaxProbeInterval - route.MinProbeInterval + 1)
	state.probeCountdown = route.MinProbeInterval - 1 + spread
	return true
}

// recordProbeOutcome counts a probe as lost if it got no reply, or if a header that could have proved one was skipped.
func (c *Connection) recordProbeOutcome(now time.Time, probe awaitedReply) {
	source, current := probe.session, c.entries.current
	if probe.isAnswered {
		source.lossScore = max(source.lossScore-route.AnsweredProbeWeight, 0)
	}
	switch {
	case probe.isAnswered && source.gapAt.Before(probe.sentAt):
		answered := answeredProbe{
			record: source.entryRecord, sentAt: probe.sentAt, slot: probe.slot, height: c.lightClient.Header().Height,
			previousLostCount: source.lostProbeCount,
		}
		c.replies.answeredProbes, source.lostProbeCount = append(c.replies.answeredProbes, answered), 0
	case current.LastHeard().After(source.probeLostAt):
		// An outage of the phone's link counts once, and a halt stops the probes. No other loss is exempt, because
		// the entry knows when a probe expires and can imitate either at that instant.
		source.lostProbeCount, source.probeLostAt = source.lostProbeCount+1, now
		if !probe.isAnswered {
			source.lossScore++
		}
		c.replies.isLastProbeLost = true
	}
}

// expireAnsweredProbes counts a probe as lost after all if the phone has a later header but lacks one of the probe's,
// unless it was offline or suspended. The clock of a suspended phone may stop, and then the chain is too far ahead.
// Without a later header the chain may be slow or halted, so the probe stays until there is one: see lacksHeaders.
func (c *Connection) expireAnsweredProbes(now time.Time) {
	for len(c.replies.answeredProbes) > 0 {
		probe := c.replies.answeredProbes[0]
		isComplete, hasGap := c.checkHeaders(probe.slot, probe.slot+maxAnswerDelaySlots)
		// Each block has a later slot than its parent, so this many blocks show that the label was in the future.
		hasGap = hasGap || !isComplete && c.lightClient.Header().Height >= probe.height+headerTimeoutSlots
		isExpired := c.hasHeaderTimedOut(now, probe.sentAt)
		wasSuspended := !isExpired && c.lightClient.Header().Slot > probe.slot+headerTimeoutSlots+maxAnswerDelaySlots
		isExempt := wasSuspended || c.isOffline() || c.wasLimitedSince(probe.sentAt)
		isPending := !isExpired || !isComplete && !hasGap
		if isPending && !isExempt {
			return
		}
		c.replies.answeredProbes = slices.Delete(c.replies.answeredProbes, 0, 1)
		probe.record.hasLateLoss = !isExempt && hasGap
		c.replies.isLastProbeLost = probe.record.hasLateLoss
		if probe.record.hasLateLoss {
			c.recordLateLoss(probe)
		}
	}
}

// recordLateLoss counts an answered probe as lost. A later one with a reply may still end the run of losses, and so
// takes over its length.
func (c *Connection) recordLateLoss(probe answeredProbe) {
	later, lostCount := c.replies.answeredProbes, probe.previousLostCount+1
	index := slices.IndexFunc(later, func(other answeredProbe) bool { return other.record == probe.record })
	if index >= 0 && lostCount < route.MaxLostProbes {
		later[index].previousLostCount += lostCount
	} else {
		probe.record.lostProbeCount += lostCount
	}
}

func (c *Connection) hasHeaderTimedOut(now, start time.Time) bool {
	return c.measureActiveTime(now, start) > headerTimeoutSlots*c.genesis.Parameters.BlockInterval
}

// checkHeaders reports whether FindHeader has every block that was the latest in a slot from firstSlot to lastSlot,
// and otherwise whether it has a block after a missing one.
func (c *Connection) checkHeaders(firstSlot, lastSlot uint64) (isComplete, hasGap bool) {
	var nextHeight uint64
	for _, known := range c.headers {
		header := &known.proof.Header
		if header.Slot > firstSlot && header.Height != nextHeight {
			return false, true
		}
		if header.Slot >= lastSlot {
			return true, false
		}
		nextHeight = header.Height + 1
	}
	return false, false
}

// lacksHeaders reports that the next header, or one that an answered probe needs, is overdue. Only headers end that
// state, whatever an entry does with its sessions and its clock. It pauses probes, and other entries are asked instead.
func (c *Connection) lacksHeaders(now time.Time) bool {
	probes := c.replies.answeredProbes
	return c.hasHeaderTimedOut(now, c.heightAdvancedAt) || len(probes) > 0 && c.hasHeaderTimedOut(now, probes[0].sentAt)
}

// isOffline reports that a search has had no answer to its polls. Some go to random validators, so faulty entries
// cannot imitate that.
func (c *Connection) isOffline() bool { return c.isNetworkDown() && c.entries.answeredSockets == 0 }

// isStale reports that an event that is due once per slot last happened over two and a half slots ago.
func (c *Connection) isStale(now, lastTime time.Time) bool {
	return c.measureActiveTime(now, lastTime) > c.genesis.Parameters.BlockInterval*5/2
}

// sendsOldHeaders reports that the current entry answers, but its headers have stopped or are three slots old.
// Either it is behind, or the chain is halted.
func (c *Connection) sendsOldHeaders(now time.Time) bool {
	current, interval := c.entries.current, c.genesis.Parameters.BlockInterval
	switch {
	case current == nil || now.Sub(current.LastHeard()) >= interval:
		return false
	case c.lacksHeaders(now), !c.hours.confirmationEnd.IsZero(): // The header of a closure may be a replayed one.
		return true
	case now.Sub(current.resumedAt) < interval*3/2: // The headers were lost in an outage, and the next is not yet due.
		return false
	}
	expectedSlot := current.slot + uint64(c.countSkippedSlots(current.ToLocalTime(c.genesis.GetSlotStart(current.slot))))
	return c.isStale(now, current.heightAt) || c.genesis.GetSlot(current.ToNetworkTime(now)) >= expectedSlot+3
}

// needsHeightQueries reports that the phone's roster may be old. An avoided entry can hide that by replaying earlier
// headers with a matching clock.
func (c *Connection) needsHeightQueries(now time.Time) bool {
	return c.sendsOldHeaders(now) || c.avoidsCurrentEntry()
}

// isBehind allows for one block, whose beacon can be in flight.
func (s *session) isBehind(height uint64) bool { return height >= s.height+2 }

// isAhead reports whether height shows that the current entry is behind.
func (c *Connection) isAhead(now time.Time, height uint64) bool {
	return c.sendsOldHeaders(now) && c.entries.current.isBehind(height)
}

// losesFrames reports that the current entry's small datagrams arrive, while frames to it or from it do not.
func (c *Connection) losesFrames(now time.Time) bool {
	current, interval := c.entries.current, c.genesis.Parameters.BlockInterval
	if current.unacknowledgedCount >= 2 && current.LastHeard().Sub(current.unacknowledgedAt) > interval/4 {
		return true
	}
	return c.isAhead(now, current.claimedHeight) && c.isStale(now, current.beaconAt)
}

// checkDirectoryTimeout reports, once per timeout, that an object which the phone needs has not arrived.
func (c *Connection) checkDirectoryTimeout(now time.Time) bool {
	current := c.entries.current
	switch {
	case !c.lightClient.GetRequest().Urgent:
		current.awaitsObjectSince = time.Time{}
	case current.awaitsObjectSince.IsZero():
		current.awaitsObjectSince = now
	case now.Sub(current.awaitsObjectSince) > directoryTimeoutSlots*c.genesis.Parameters.BlockInterval:
		current.awaitsObjectSince = now
		return true
	}
	return false
}

// assessDelivery avoids a current entry that answers but does not deliver. If the fault may be the path's, it first
// starts a trial of the fallback.
func (c *Connection) assessDelivery(now time.Time) {
	current, interval := c.entries.current, c.genesis.Parameters.BlockInterval
	if c.entries.mode == searchBackups {
		// The phone itself may be offline, which must not count against the entry once it answers again.
		current.heightAt, current.awaitsObjectSince, current.unacknowledgedCount = now, time.Time{}, 0
		return
	}
	c.skipUnavailableTarget(now)
	if current.losesProbes() || max(current.refusedCount, len(current.droppedSlots)) >= maxRefusedSlots {
		current.lostProbeCount, current.lossScore, current.refusedCount, current.droppedSlots = 0, 0, 0, nil
		c.avoidCurrentEntry(now)
	}
	if !c.checkDirectoryTimeout(now) && !c.losesFrames(now) {
		return
	}
	canUseFallback := c.fallback != nil && !current.endpoint.isFallback
	if canUseFallback && now.Sub(current.fallbackUntil) > fallbackRetrySlots*interval {
		current.fallbackUntil = now.Add(fallbackTrialSlots * interval)
	} else if now.After(current.fallbackUntil) {
		c.avoidCurrentEntry(now)
	}
}
