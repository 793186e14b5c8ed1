package mix

import (
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/suspicion"
)

// These are shares of a slot. An entry waits for more statements once it has those of a third of the stake, and then
// for the answers to each request.
const statementWaitPercent, requestTimeoutPercent = 1, 4

// certifier is the state of one phase's suspicion certificates. Signatures and pairings run outside the Mixer's goroutine, so that
// they delay neither the socket nor a departure.
type certifier struct {
	*core
	phase suspicion.Phase
	// handleOwnMessage is Mixer.HandleMessage.
	handleOwnMessage func(self chain.ValidatorID, data []byte)

	stateMutex sync.Mutex
	collector  *suspicion.Collector // nil before the first statement
	own        ownStatements
}

// ownStatements holds what this validator has signed in slot: suspects, and the subsets that entries have requested.
type ownStatements struct {
	slot       uint64
	suspects   chain.Bitmap
	encoded    map[chain.Bitmap][]byte
	sentCounts chain.ValidatorTable[int] // by entry
}

func (c *core) getLatestState() *ChainState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.latest.state
}

func (c *core) readCurrentSlot() uint64 {
	return c.config.Genesis.GetSlot(c.config.Clock.ToNetwork(time.Now()))
}

// ReportSuspects sends the entries this slot's signed statement, if phones still route through one of suspects.
// It signs on the calling goroutine. Call it once per slot.
func (m *Mixer) ReportSuspects(suspects chain.Bitmap) {
	m.certifiers[suspicion.PhaseRegular].reportSuspects(suspects)
}

// ReportFailures is ReportSuspects for failures that are found at any other time. Only a slot's first statement is sent.
func (m *Mixer) ReportFailures(suspects chain.Bitmap) {
	m.certifiers[suspicion.PhaseEarly].reportSuspects(suspects)
}

func (c *certifier) reportSuspects(suspects chain.Bitmap) {
	state := c.getLatestState()
	roster := state.Directory.Roster
	routed := suspects.Intersect(state.Directory.Live).Intersect(roster.Occupied())
	if routed == (chain.Bitmap{}) || len(state.Keys) == 0 {
		return
	}
	request := suspicion.Request{Slot: c.readCurrentSlot(), Suspects: routed}
	c.stateMutex.Lock()
	if c.phase == suspicion.PhaseEarly && c.own.slot == request.Slot {
		c.stateMutex.Unlock()
		return
	}
	c.own = ownStatements{slot: request.Slot, suspects: routed, encoded: make(map[chain.Bitmap][]byte)}
	c.stateMutex.Unlock()
	// A degraded entry gets it too, since its phones should leave it.
	for _, id := range roster.Layer(chain.LayerEntry) {
		c.sendStatement(id, request)
	}
}

// sendStatement answers the request of an entry if this validator is still a member and suspects all of its set.
func (c *certifier) sendStatement(entry chain.ValidatorID, request suspicion.Request) {
	state := c.getLatestState()
	roster := state.Directory.Roster
	if !roster.Has(state.Self) || !roster.Has(entry) || roster.Members[entry].Layer != chain.LayerEntry {
		return
	}
	if data := c.signStatement(state, entry, request); data != nil {
		c.sendToPeerOrSelf(state.Self, entry, data)
	}
}

func (c *certifier) signStatement(state *ChainState, entry chain.ValidatorID, request suspicion.Request) []byte {
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	own := &c.own
	sentCount := own.sentCounts.Get(entry)
	isSupported := request.Suspects != chain.Bitmap{} && request.Suspects.Subtract(own.suspects) == chain.Bitmap{}
	if request.Slot != own.slot || !isSupported || *sentCount > suspicion.MaxAttempts {
		return nil
	}
	*sentCount++
	if own.encoded[request.Suspects] == nil {
		statement := suspicion.Sign(c.config.Signer, c.config.Genesis.ID(), state.Directory.Roster, state.Self,
			own.slot, request.Suspects)
		own.encoded[request.Suspects] = message.EncodeSuspicion(suspicion.Statement{Certificate: statement, Phase: c.phase})
	}
	return own.encoded[request.Suspects]
}

func (c *certifier) sendToPeerOrSelf(self, to chain.ValidatorID, data []byte) {
	if to == self {
		c.handleOwnMessage(self, data)
	} else {
		c.config.SendAt(time.Now(), to, data)
	}
}

func (c *certifier) collectStatement(from chain.ValidatorID, statement suspicion.Certificate) {
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	collector, slot, roster := c.collector, c.readCurrentSlot(), c.getLatestState().Directory.Roster
	if collector == nil || !collector.AppliesTo(roster, slot) {
		collector = suspicion.NewCollector(c.config.Genesis.ID(), c.config.Scheme, roster, slot)
		c.collector = collector
	}
	if collector.Add(from, statement) {
		c.scheduleSelection(collector, statementWaitPercent)
	}
	c.publishCertificate(collector)
}

// scheduleSelection starts the collector's next attempt after delayPercent of a slot.
func (c *certifier) scheduleSelection(collector *suspicion.Collector, delayPercent time.Duration) {
	time.AfterFunc(c.config.Genesis.Parameters.BlockInterval*delayPercent/100, func() {
		c.stateMutex.Lock()
		defer c.stateMutex.Unlock()
		request, recipients, ok := collector.SelectSuspects()
		if !ok || c.publishCertificate(collector) {
			return
		}
		request.Phase = c.phase
		self, data := c.getLatestState().Self, message.EncodeSuspicionRequest(request)
		for id := range recipients.All() {
			c.sendToPeerOrSelf(self, id, data)
		}
		c.scheduleSelection(collector, requestTimeoutPercent)
	})
}

// publishCertificate reports whether the collector has just completed its certificate. An entry that gets the early
// statements against itself has recovered from a stall, and keeps its phones.
func (c *certifier) publishCertificate(collector *suspicion.Collector) bool {
	certificate, isComplete := collector.TakeCertificate()
	if isComplete && (c.phase == suspicion.PhaseRegular || !certificate.Suspects.Has(c.getLatestState().Self)) {
		c.enqueue(arrival{content: certificate})
	}
	return isComplete
}
