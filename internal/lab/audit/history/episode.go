package history

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/bilvana/mixledger/client/outbox"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/netem"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/mixnet/mix"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
)

const (
	// firstSlot is the slot of a payment's first packet. Times are offsets from the start of slot 0.
	firstSlot = 6
	// maxPackets ends a payment that an adversary keeps from being confirmed.
	maxPackets            = 400
	packetCapacity        = message.MaxRequestSize - ledger.RequestOverhead
	singleTransactionSize = 78
	// lostReplyShare is the share of replies that miss the entry's tick in runs on separate machines.
	lostReplyShare = 0.002
	// answerTime is the time from a slot boundary to the reply on the phone. Only the Poisson schedule depends on it.
	answerTime = 5 * time.Second
	// meshTransit is the mean time on the links from the entry to the exit.
	meshTransit = 120 * time.Millisecond
	noBlock     = math.MaxInt
)

var homeProfile, _ = netem.LookupProfile("home") // The profile is built in.

// packet is one payload packet. Mixes are numbered from 0 within their layer. Its times count as if its cohort's
// boundary were the start of the slot.
type packet struct {
	slot         int
	middle, exit int
	// isForwarded means that it left the entry, and isDelivered that it reached the exit.
	isForwarded, isDelivered bool

	arrival, entryDeparture, middleArrival, middleDeparture, exitArrival, ready time.Duration
}

// realPacket is a packet that holds transactions of the attacked account.
type realPacket struct {
	packet
	// block is the slot of the block that it was handed off for, or noBlock.
	block int
	// executedCount is the number of transactions that were executed because it arrived.
	executedCount int
	isAnswered    bool
}

// payment is what one account did in an episode.
type payment struct {
	phone       int
	realPackets []realPacket
}

// episode is the network around one payment of each attacked account.
type episode struct {
	*simulation
	index       int
	isOffline   []bool // by phone; nil if all are online
	deadEntries []int
	backups     []int          // by group; nil without deadEntries
	cohorts     []chain.Cohort // by leaf
	slots       map[int]*slot
}

func (sim *simulation) newEpisode(index int) *episode {
	e := &episode{simulation: sim, index: index, cohorts: sim.Condition.listCohorts(index), slots: map[int]*slot{}}
	if period := sim.Condition.OutagePeriod; period > 0 && index%period == period/2 {
		e.deadEntries = sim.random.Perm(sim.LayerSize)[:sim.countMixes(sim.Condition.DeadEntryShare)]
		if sim.IsOwnEntryDead {
			e.deadEntries = []int{0}
		}
		e.backups = e.assignBackups()
	}
	if threat := sim.Threat; threat.OfflineShare > 0 {
		e.isOffline = make([]bool, sim.Phones)
		var isSessionOffline bool
		for phone := range e.isOffline {
			if phone%max(threat.SharedSessionSize, 1) == 0 {
				isSessionOffline = sim.drawEvent(threat.OfflineShare)
			}
			e.isOffline[phone] = isSessionOffline || sim.drawEvent(threat.SharedSessionAbsence)
		}
	}
	return e
}

func (e *episode) isOnline(phone int) bool { return e.isOffline == nil || !e.isOffline[phone] }

func (e *episode) getProfile(phone int) string {
	return phoneProfiles[phone/e.groupCount%len(phoneProfiles)]
}

func (e *episode) isMiddleDead(middle, slot int) bool {
	return slot < firstSlot+cmp.Or(e.Condition.DeadMiddleSlots, 2) && middle >= e.LayerSize-e.countMixes(e.Condition.DeadMiddleShare)
}

func (e *episode) getLateHandoffShare() float64 {
	if e.Condition.HasStep && e.index%2 == 0 {
		return 0
	}
	return e.Condition.LateHandoffShare
}

// drawTransit returns the time between two validators. A lost datagram is retransmitted after a round trip.
func (e *episode) drawTransit() time.Duration {
	transit := 2*homeProfile.Delay + time.Duration((e.random.Float64()+e.random.Float64())*float64(homeProfile.Jitter))
	if e.drawEvent(2 * homeProfile.LossRate) {
		return 3 * transit
	}
	return transit
}

// routePacket sends a packet of phone, which reaches its entry at arrival, through the three layers.
func (e *episode) routePacket(phone, slot int, arrival time.Duration) packet {
	drawn := e.random.DrawRoute(&e.view, onion.Label{Slot: uint32(slot), IsBatched: mix.HoldsReplies(e.genesis)})
	p := packet{
		slot: slot, arrival: arrival, middle: int(drawn.Middle.Node) / chain.LayerCount,
		exit: int(drawn.Exit.Node) / chain.LayerCount,
	}
	if e.fixedMiddles != nil {
		p.middle = e.fixedMiddles[phone]
	}
	departure, inTime := mix.GetEntryDeparture(e.genesis, drawn.Label, timeOrigin.Add(arrival), drawn.EntryDelay)
	p.isForwarded = inTime && arrival < never/2
	p.entryDeparture = departure.Sub(timeOrigin)
	p.middleArrival = p.entryDeparture + e.drawTransit()
	p.middleDeparture = p.middleArrival + drawn.Middle.Delay
	p.exitArrival = p.middleDeparture + e.drawTransit()
	p.ready = p.exitArrival + drawn.Exit.Delay
	return e.decideDelivery(p)
}

// decideDelivery returns p with isDelivered set.
func (e *episode) decideDelivery(p packet) packet {
	p.isDelivered = p.isForwarded && !e.isMiddleDead(p.middle, p.slot)
	return p
}

// choosePath returns fresh with the mixes that its phone chooses for the next packet of p.
func (e *episode) choosePath(p *payment, exits *route.ExitSelector, fresh packet) packet {
	switch paths := e.Condition.Paths; {
	case paths == PathsSelected:
		fresh.exit = int(exits.SelectExit(&e.view, e.random.Rand)) / chain.LayerCount
	case paths == PathsFixedPerPayment && len(p.realPackets) > 0:
		fresh.middle, fresh.exit = p.realPackets[0].middle, p.realPackets[0].exit
		fresh = e.decideDelivery(fresh)
	}
	if s := e.slots[fresh.slot]; s != nil {
		s.attacked[p.phone] = fresh
	}
	return fresh
}

// countLostSlots returns the slots from the first packet to the last transaction's block, up to maxPackets.
func (p *payment) countLostSlots() int {
	for _, c := range slices.Backward(p.realPackets) {
		if c.executedCount > 0 {
			return c.block - p.realPackets[0].slot
		}
	}
	return maxPackets
}

// carry decides what becomes of a packet that holds the account's transactions.
func (e *episode) carry(p packet) realPacket {
	c := realPacket{packet: p, block: noBlock}
	if !p.isDelivered || p.exit < e.countMixes(e.Threat.ReplyDropShare) {
		return c
	}
	c.block = int((p.ready-e.parameters.HandoffOffset)/e.parameters.BlockInterval) + 1
	if e.drawEvent(e.getLateHandoffShare()) {
		c.block++
	}
	// The reply retraces the packet's path, whose mixes are alive.
	c.isAnswered = e.drawReply()
	return c
}

// drawReply draws whether the phone gets the reply to a packet that its exit has answered.
func (e *episode) drawReply() bool {
	return !e.drawEvent(lostReplyShare) && !e.drawEvent(e.Threat.WithheldReplyShare)
}

// getsEmptyAnswer reports that c, the next packet of p, reaches an exit of a withholding entry and is not pinned to it.
// That exit replies without an answer and the entry releases the reply, so that the next packets draw fresh exits.
func (e *episode) getsEmptyAnswer(p *payment, c realPacket) bool {
	runsExit := func(a Adversary) bool { return a.Entry && c.exit < e.countMixes(a.ExitShare) }
	return e.Threat.WithheldReplyShare > 0 && c.isDelivered && len(p.realPackets)+1 < route.MaxFreshExits &&
		slices.ContainsFunc(e.Adversaries, runsExit)
}

// pay runs the production outbox until one payment of phone is confirmed.
func (e *episode) pay(phone int) *payment {
	count, size := max(e.Threat.BatchSize, 1), singleTransactionSize
	if e.Condition.ListPackets > 0 {
		count, size = e.Condition.ListPackets, packetCapacity
	}
	var box outbox.Outbox
	var senders []int // by sequence number: the first realPacket to get it to a proposer, or -1
	source := outbox.Source{HasUnsigned: func() bool { return len(senders) < count }}
	source.SignItems = func(freeBytes, _ int) (items []outbox.Item) {
		for ; len(senders) < count && size <= freeBytes; freeBytes -= size {
			items, senders = append(items, outbox.Item{ID: uint64(len(senders)), Data: make([]byte, size)}), append(senders, -1)
		}
		return items
	}
	result := &payment{phone: phone}
	var exits route.ExitSelector
	for p := range e.schedule.listPackets(e, phone) {
		e.resolveAnswers(&box, result.realPackets, senders, p)
		// Any slot can have a check. That favours an entry: it is as if it released one reply of each probe's pair.
		if e.Condition.Paths == PathsSelected && exits.BeginPacket(true, e.random.Rand) {
			if p.isDelivered && e.drawReply() {
				exits.RecordReply(true)
			}
			continue
		}
		items := box.Fill(uint64(len(result.realPackets)+1), func(outbox.Group) int { return packetCapacity }, source)
		if len(items) == 0 || len(result.realPackets) == maxPackets {
			break
		}
		c := e.carry(e.choosePath(result, &exits, p))
		if c.isAnswered || e.getsEmptyAnswer(result, c) {
			exits.RecordReply(false)
		}
		for _, item := range items {
			if sender := &senders[item.ID]; c.block != noBlock && (*sender < 0 || c.block < result.realPackets[*sender].block) {
				*sender = len(result.realPackets)
			}
		}
		result.realPackets = append(result.realPackets, c)
	}
	for _, sender := range senders {
		if sender >= 0 {
			result.realPackets[sender].executedCount++
		}
	}
	return result
}

// resolveAnswers gives box the answers that reach the phone before it sends next.
func (e *episode) resolveAnswers(box *outbox.Outbox, realPackets []realPacket, senders []int, next packet) {
	for index, c := range realPackets {
		answerSlot := int(mix.GetAnswerSlot(e.genesis, e.parameters.HandoffOffset, uint64(c.slot), timeOrigin.Add(c.ready)))
		if !c.isAnswered || e.getSlotStart(answerSlot)+answerTime > next.arrival {
			continue
		}
		for sequence, sender := range senders {
			if sender >= 0 && realPackets[sender].block <= answerSlot {
				box.Resolve(outbox.OwnGroup, uint64(sequence), uint64(index+1))
			}
		}
	}
}
