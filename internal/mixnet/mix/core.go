package mix

import (
	"cmp"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
)

// core is what the three roles share: the view of the chain, the inbox, and each slot's circuits and replay filter.
type core struct {
	config    Config
	timer     *gridtimer.Timer
	startedAt time.Time // local

	// mutex also guards the fields of the roles that say so.
	mutex      sync.Mutex
	inbox      []arrival
	latest     inputs
	quotas     *quotas
	peerCounts [chain.MaxValidators]messageCounts // in this slot
	drops      map[string]uint64
	published  Statistics
	usedSlots  UsedSlots // Only the goroutine of Run assigns it.

	// The fields below belong to the goroutine of Run.
	inputs
	limits *quotas
	random *route.Source
	slots  map[uint64]*slotState
	// knownRoster and this mix's layer in it are those of the last call of advance.
	knownRoster *chain.Roster
	layer       int
	// A slot settles when its block is executed or its deadline passes.
	currentSlot, settledSlot uint64
	statistics               Statistics
}

// inputs is what other goroutines tell the Mixer.
type inputs struct {
	state *ChainState
	// beacon is the proof for phones: that of state, or an exit's of the next block.
	beacon *chain.BlockProof
	// recentProofs are those of the blocks before beacon's, oldest first. It is replaced, never modified.
	recentProofs []*chain.BlockProof
	// executed is the header of the latest valid proposal, and answerExecuted uses the state after it.
	executed       chain.Header
	answerExecuted AnswerFunc
	// prevotedSlot is the latest slot whose block a quorum has executed.
	prevotedSlot uint64
	suspects     chain.Bitmap
}

// arrival is a frame or a message in the inbox.
type arrival struct {
	at      time.Time // local; in the future for a hop from this node to itself
	from    chain.ValidatorID
	phone   Phone // nil for a message from a validator
	content any   // a decoded frame or message; a suspicion.Certificate is complete
}

func (c *core) enqueue(item arrival) {
	c.mutex.Lock()
	size := len(c.inbox)
	if size < maxInboxSize {
		c.inbox = append(c.inbox, item)
	}
	c.mutex.Unlock()
	switch size {
	case 0:
		now := time.Now()
		c.timer.Schedule(now, now.Add(unwrapWindow))
	case maxInboxSize:
		c.countDrop(dropInboxFull)
	}
}

func (c *core) getRoster() *chain.Roster { return c.state.Directory.Roster }

func (c *core) getParameters() *chain.Parameters { return c.getRoster().Parameters }

// listMixes returns the live members that phones may route through, also if a certificate names this mix's suspects.
func (c *core) listMixes() chain.Bitmap {
	roster, live := c.getRoster(), c.state.Directory.Live
	return roster.SelectMixes(live).Union(roster.SelectMixes(live.Subtract(c.suspects)))
}

// getLayer returns the layer of member id, or 0 if there is none.
func (c *core) getLayer(id chain.ValidatorID) int {
	if !c.getRoster().Has(id) {
		return 0
	}
	return int(c.getRoster().Members[id].Layer)
}

// getSlotStart returns a local time.
func (c *core) getSlotStart(slot uint64) time.Time {
	return c.config.Clock.ToLocal(c.config.Genesis.GetSlotStart(slot))
}

// selectRouted returns the members of layer that are in usable, or all if none is, as phones then route through all.
func (c *core) selectRouted(layer int, usable chain.Bitmap) chain.Bitmap {
	members := c.getRoster().GetLayerSet(layer)
	return cmp.Or(members.Intersect(usable), members)
}

// listPreviousHops returns the live mixes of the previous layer, which wait for this mix's bundles.
func (c *core) listPreviousHops() chain.Bitmap {
	return c.selectRouted(c.getLayer(c.state.Self)-1, c.state.Directory.Live)
}

func (c *core) computeUplinkTime(size int) time.Duration {
	return time.Duration(8*size) * time.Second / time.Duration(c.config.UplinkBitsPerSecond)
}

func (c *core) isValidDelay(delay time.Duration) bool {
	return delay <= maxDelayFactor*c.getParameters().MeanHopDelay
}

// getBoundary returns the local time at which the entries start the delays of the batched packets with label.
func (c *core) getBoundary(label onion.Label) time.Time {
	return c.getSlotStart(uint64(label.Slot)).Add(-c.getOffset(label))
}

func (c *core) getOffset(label onion.Label) time.Duration {
	return label.Cohort.GetOffset(c.config.Genesis.Parameters.BlockInterval)
}

// hasCurrentCohort reports whether label names one of the latest block's cohorts. A packet of any other would mix with
// too few, such as those of the phones from which an entry has withheld that block.
func (c *core) hasCurrentCohort(label onion.Label) bool {
	return !label.IsBatched || label.Cohort.GetCount() == c.getParameters().GetCohortCount()
}
