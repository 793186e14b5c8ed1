package history

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// slot is one round of the slotted schedule.
type slot struct {
	number int
	// lateness holds the frames that did not reach a working entry by the boundary. Offline phones are not in it.
	lateness   map[int]time.Duration
	latePhones []int // the keys of lateness, in order
	// attacked holds the packets of the attacked accounts' phones.
	attacked map[int]packet
	flows    map[chain.Cohort]*flows
	// firstEntry holds the packets of entry 0, once an adversary that runs it has asked for them.
	firstEntry []packet
}

func (e *episode) getSlot(number int) *slot {
	if s := e.slots[number]; s != nil {
		return s
	}
	s := &slot{number: number, lateness: map[int]time.Duration{}, attacked: map[int]packet{}, flows: map[chain.Cohort]*flows{}}
	for _, link := range e.links {
		for phone := range e.drawPhones(link.LateShare) {
			if e.getProfile(phone) == link.Profile {
				s.lateness[phone] = link.lateArrivals[e.random.IntN(len(link.lateArrivals))]
			}
		}
	}
	for phone := range e.drawPhones(e.Condition.StallShare) {
		s.lateness[phone] = never
	}
	for phone := 0; e.Threat.MaliciousEntry && phone < e.Phones; phone += e.LayerSize {
		if e.isFrameDropped(phone) {
			s.lateness[phone] = never
		}
	}
	for _, entry := range e.deadEntries {
		for phone := entry; number == firstSlot && !e.Condition.IsOutageCertified && phone < e.Phones; phone += e.LayerSize {
			s.lateness[phone] = never
		}
	}
	s.latePhones = slices.Sorted(maps.Keys(s.lateness))
	for _, phone := range e.owners {
		s.attacked[phone] = e.routePacket(phone, number, e.getSlotStart(number)+s.lateness[phone])
	}
	e.slots[number] = s
	return s
}

func (e *episode) getFirstEntry(s *slot) []packet {
	for phone := len(s.firstEntry) * e.LayerSize; phone < e.Phones; phone += e.LayerSize {
		p, isAttacked := s.attacked[phone]
		if !isAttacked {
			p = e.routePacket(phone, s.number, e.getSlotStart(s.number)+s.lateness[phone])
		}
		s.firstEntry = append(s.firstEntry, p)
	}
	return s.firstEntry
}

// isFrameDropped draws whether the malicious entry keeps one frame of phone from the mixnet.
func (e *episode) isFrameDropped(phone int) bool {
	return phone%e.LayerSize == 0 && !e.Threat.SecondEntry && e.drawEvent(e.Threat.FrameDropShare)
}

// flows is what the times on all links say about which entry each packet of one cohort came from. An exponential
// delay has no memory, so every packet in a middle is equally likely to be the next to leave, and these shares are
// exact. Loops and other cohorts would add noise and are left out, which favours the adversary. All innermost slices
// are indexed by entry.
type flows struct {
	sentCounts []float64
	// byHandoff[exit][index] is the expected number of each entry's packets in that hand-off.
	byHandoff [][][]float64
	// byPhone is the probability of each entry for the packet of an attacked phone, as it leaves its middle.
	byPhone map[int][]float64
}

// An event is a time in microseconds, a departure flag and a phone, packed so that integer order is time order.
const (
	phoneBits     = 24
	departureFlag = 1 << phoneBits
)

func encodeEvent(at time.Duration, phone int) uint64 {
	return uint64(at.Microseconds())<<(phoneBits+1) | uint64(phone)
}

func (e *episode) getFlows(s *slot, cohort chain.Cohort) *flows {
	if f := s.flows[cohort]; f != nil {
		return f
	}
	f := &flows{sentCounts: make([]float64, e.LayerSize), byPhone: map[int][]float64{}, byHandoff: make([][][]float64, e.LayerSize)}
	for exit := range f.byHandoff {
		for range e.handoffOffsets {
			f.byHandoff[exit] = append(f.byHandoff[exit], make([]float64, e.LayerSize))
		}
	}
	for middle := range e.events {
		e.events[middle] = e.events[middle][:0]
	}
	latePhones := s.latePhones
	for phone := range e.listPhones(cohort) {
		arrival := e.getSlotStart(s.number)
		for ; len(latePhones) > 0 && latePhones[0] <= phone; latePhones = latePhones[1:] {
			if latePhones[0] == phone {
				arrival += s.lateness[phone]
			}
		}
		p := &e.packets[phone]
		if e.isOwner[phone] {
			*p = s.attacked[phone]
		} else {
			*p = e.routePacket(phone, s.number, arrival)
		}
		if p.isForwarded {
			f.sentCounts[e.getEntry(phone, s.number)]++
		}
		if p.isDelivered {
			e.events[p.middle] = append(e.events[p.middle], encodeEvent(p.middleArrival, phone), encodeEvent(p.middleDeparture, phone)|departureFlag)
		}
	}
	for _, events := range e.events {
		slices.Sort(events)
		e.traceMiddle(f, events, e.getSlotStart(s.number)+cohort.GetOffset(e.parameters.BlockInterval))
	}
	s.flows[cohort] = f
	return f
}

// traceMiddle follows the expected composition of one middle's pool through its events. The hand-offs count from slotStart.
func (e *episode) traceMiddle(f *flows, events []uint64, slotStart time.Duration) {
	// The pool holds scale * pool[entry] packets of each entry, so a departure only changes scale.
	pool, scale, size := make([]float64, e.LayerSize), 1.0, 0.0
	for _, event := range events {
		phone := int(event & (departureFlag - 1))
		p := &e.packets[phone]
		if event&departureFlag == 0 {
			pool[e.getEntry(phone, p.slot)] += 1 / scale
			size++
			continue
		}
		if e.isOwner[phone] {
			f.byPhone[phone] = make([]float64, e.LayerSize)
			addScaled(f.byPhone[phone], pool, scale/size)
		}
		remaining := 1.0 // the probability that the exit's delay outlasts the earlier hand-offs
		for index, counts := range f.byHandoff[p.exit] {
			handoffAt := slotStart + e.handoffOffsets[index]
			later := min(1, math.Exp(-e.toHopDelays(handoffAt-p.exitArrival)))
			if later < remaining {
				addScaled(counts, pool, (remaining-later)*scale/size)
			}
			remaining = later
		}
		if scale, size = scale*(size-1)/size, size-1; size == 0 {
			clear(pool)
			scale = 1
		}
	}
}

func addScaled(sums, values []float64, factor float64) {
	sums = sums[:len(values)]
	for index, value := range values {
		sums[index] += value * factor
	}
}
