package mix

import (
	"math"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

// An entry with more phones than it can serve announces a chain.Share, and its phones' groups then take turns. It sends
// frames only to the phones that have sent a packet for the slot, so a waiting phone costs it nothing but memory.
//
// Invariant: the Share depends on the number of phones and on the validators' resources, and on no packet's contents.
// See journal/admission.md.
const (
	// phoneWireSize is what a phone's slot costs its entry's uplink, with probes and retransmissions. The replies of
	// one cohort pass their hops in sequence, which idles the uplink for as long as replyWaitSize would occupy it.
	phoneWireSize, replyWaitSize = 1120, 450
	// headerWireSize is what the previous block's header adds for a phone that has skipped its slot.
	headerWireSize = 200
	// turnStep is the part of the groups by which the window of a chain.Share moves in each slot.
	turnStep = 0.382
	// cpuPercent of one core is for the phones. Their datagrams come in bursts, with deadlines.
	cpuPercent = 50
	// A phone's slot has phoneDatagramCount datagrams in each direction, with its share of those between validators.
	phoneDatagramCount = 3
	// minAnnouncementFraction is the least Share at which all phones get announcements.
	minAnnouncementFraction = 0.75
	// A waiting phone is told of a Share that is minUpdateFactor times its own.
	minUpdateFactor = 1.5
	// unknownPeriod is that of the frames to a phone that skips slots. The phone link announces no such period.
	unknownPeriod = 24 * time.Hour
)

// Admission holds an entry's capacity and demand, in phones per slot.
type Admission struct {
	// Capacity is the least of the limits that follow, of which 0 is unknown.
	Capacity       int `json:"capacity"`
	UplinkCapacity int `json:"uplink_capacity"`
	CPUCapacity    int `json:"cpu_capacity"`
	// MixCapacity is this entry's part of what the middles and the exits carry.
	MixCapacity int `json:"mix_capacity"`
	// Demand is the number of online phones, of which Admitted send in each slot.
	Demand   int `json:"demand"`
	Admitted int `json:"admitted"`
}

// DatagramCosts holds the time that the validator has recently needed for one datagram, or 0 if that is unknown.
type DatagramCosts struct {
	// Sending includes the system call, whose counterpart on arrival is assumed to take as long. Handling follows that.
	Sending, Handling time.Duration
}

// GetRoundTripCost returns the time for one datagram in each direction.
func (c DatagramCosts) GetRoundTripCost() time.Duration { return 2*c.Sending + c.Handling }

// admissionState is assigned by the goroutine of Run, with core.mutex held.
type admissionState struct {
	// idleSample is the last result of countIdlePhones, and idleCount the lesser of the last two. So a short outage of
	// the entry's link does not admit all phones at once.
	idleSample, idleCount int
	mixCapacity           int
	// isSaturated is set if most frames of the last slot waited in the socket. Phones without a session then probably
	// need much of the CPU time, so the others get half of theirs.
	isSaturated bool
	// announced is the Load of the last slot's frames.
	announced Load
}

// Load is what an entry's beacon tells the phones about its load.
type Load struct {
	Share      chain.Share
	LeadSpread uint8
	Admission
}

// HasRoom reports whether this entry, with sessionCount sessions, could also be a backup for an entry with as many.
func (m *Mixer) HasRoom(sessionCount int) bool {
	load := m.GetLoad(sessionCount)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	backupCount := min(m.latest.state.Directory.Roster.Parameters.GetCohortCount(), int(m.quotas.liveCounts[chain.LayerEntry])-1)
	return sessionCount+sessionCount/max(backupCount, 1) <= load.Capacity
}

// GetLoad returns the Load of this entry with sessionCount sessions.
func (m *Mixer) GetLoad(sessionCount int) Load { return m.entry.computeLoad(sessionCount) }

func (e *entry) computeLoad(sessionCount int) Load {
	costs := e.getDatagramCosts()
	e.mutex.Lock()
	parameters, state, spread := e.latest.state.Directory.Roster.Parameters, e.admission, e.spread
	e.mutex.Unlock()
	slotBytes := getSlotBytes(e.config.UplinkBitsPerSecond, parameters) * forwardingPercent / 100
	phoneSize := phoneWireSize + replyWaitSize/parameters.GetCohortCount()
	admission := Admission{UplinkCapacity: max(int(slotBytes)/phoneSize, 1), MixCapacity: state.mixCapacity, Demand: max(sessionCount-state.idleCount, 0)}
	if HoldsReplies(e.config.Genesis) && admission.Demand > admission.UplinkCapacity {
		admission.UplinkCapacity = computeTurnCapacity(admission.Demand, admission.UplinkCapacity, headerWireSize/float64(phoneSize))
	}
	if cost := phoneDatagramCount * costs.GetRoundTripCost(); cost > 0 {
		if state.isSaturated {
			cost *= 2
		}
		admission.CPUCapacity = max(int(parameters.BlockInterval*cpuPercent/100/cost), 1)
	}
	limits := []int{admission.UplinkCapacity, admission.CPUCapacity, admission.MixCapacity}
	admission.Capacity = slices.Min(slices.DeleteFunc(limits, func(limit int) bool { return limit == 0 }))
	var share chain.Share
	if HoldsReplies(e.config.Genesis) {
		share = chain.SelectShare(admission.Demand, admission.Capacity, parameters.GetCohortCount())
	}
	admission.Admitted = int(float64(admission.Demand) * share.GetFraction())
	if share.IsPartial() && e.config.OnPartialShare != nil {
		e.config.OnPartialShare()
	}
	return Load{share, spread.getLeadSpread(admission.Admitted, costs, parameters), admission}
}

// computeTurnCapacity returns how many of demand phones fit capacity while they take turns, if one that has skipped the
// previous slot costs extraCost more. Those are the least of the senders, the waiting phones, and turnStep of all.
func computeTurnCapacity(demand, capacity int, extraCost float64) int {
	all, room := float64(demand), float64(capacity)
	return max(int(max(room/(1+extraCost), (room-extraCost*all)/(1-extraCost), room-extraCost*turnStep*all)), 1)
}

func (e *entry) getDatagramCosts() DatagramCosts {
	if e.config.GetDatagramCosts == nil {
		return DatagramCosts{}
	}
	return e.config.GetDatagramCosts()
}

// updateLoad is called once per slot, before its frames, with the connected phones.
func (e *entry) updateLoad(slot uint64, states []*phoneState) {
	var delayedTotal uint64
	if e.config.CountDelayedFrames != nil {
		delayedTotal = e.config.CountDelayedFrames()
	}
	costs, mixCapacity := e.getDatagramCosts(), e.computeMixCapacity()
	idleSample, senderCount := countIdlePhones(slot, states)
	e.mutex.Lock()
	previous := e.admission.announced
	// While most frames wait in the socket, a missing one does not show that its phone has left.
	if e.admission.isSaturated = 2*int(delayedTotal-e.spread.delayedTotal) > senderCount; e.admission.isSaturated || !HoldsReplies(e.config.Genesis) {
		idleSample = min(idleSample, e.admission.idleCount)
	}
	e.admission.idleCount, e.admission.idleSample = min(idleSample, e.admission.idleSample), idleSample
	e.admission.mixCapacity = mixCapacity
	e.spread.update(previous.Admitted, delayedTotal, costs, e.getParameters())
	e.mutex.Unlock()

	load := e.computeLoad(len(states))
	e.statistics.Admission = load.Admission
	e.statistics.DeferredPackets += uint64(load.Demand - load.Admitted)
	e.mutex.Lock()
	e.admission.announced = load
	e.mutex.Unlock()
}

// countIdlePhones estimates how many of states have left without closing their sessions. A phone that has sent a packet
// for slot stands for as many as its Share implies, and one that has had no slot's frame yet for itself. The estimate
// leaves two standard deviations of that sample as a margin.
func countIdlePhones(slot uint64, states []*phoneState) (idleCount, senderCount int) {
	var onlineCount, variance float64
	for _, state := range states {
		if !state.hasSlotFrame {
			onlineCount++
		} else if weight := 1 / state.share.GetFraction(); state.payload.slot >= slot {
			senderCount, onlineCount, variance = senderCount+1, onlineCount+weight, variance+weight*(weight-1)
		}
	}
	return max(len(states)-int(onlineCount+2*math.Sqrt(variance)), 0), senderCount
}

// isWaiting reports whether a phone skips slot, or has left while it took turns.
func (e *entry) isWaiting(state *phoneState, slot uint64) bool {
	takesTurns := state.takesTurns
	if !state.hasSlotFrame { // It has the Share of its handshake.
		takesTurns = e.admission.announced.Share.IsPartial()
	}
	return takesTurns && state.payload.slot < slot && !state.hasNewReport // A late packet gets the next slot's frame.
}

// selectAdmitted returns those of states that get the frames of slot. It tells the others of a much larger Share, which
// they would otherwise learn only in their next turns. Many of them have probably left, so that frame is sent once.
func (e *entry) selectAdmitted(states []*phoneState, slot uint64) []*phoneState {
	load := e.admission.announced
	update := message.Downlink{LeadSpread: load.LeadSpread, Share: load.Share}.Encode()
	return slices.DeleteFunc(states, func(state *phoneState) bool {
		isWaiting := e.isWaiting(state, slot)
		if isWaiting && load.Share.GetFraction() >= minUpdateFactor*state.share.GetFraction() && len(e.paced) < maxQueuedFrames {
			state.share, e.paced = load.Share, append(e.paced, queuedFrame{phone: state.phone, frame: update, isSentOnce: true})
		}
		return isWaiting
	})
}

// listAnnouncementRecipients returns the phones that get an announcement in a frame of its own. An entry that is far
// above its capacity has no room for those, and its phones learn from their next beacon.
func (e *entry) listAnnouncementRecipients() []*phoneState {
	if e.admission.announced.Share.GetFraction() < minAnnouncementFraction {
		return nil
	}
	return e.listPhoneStates()
}
