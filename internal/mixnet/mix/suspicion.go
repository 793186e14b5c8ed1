package mix

import (
	"slices"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/suspicion"
)

// These are shares of a slot. An entry waits for more statements once it has those of a third of the stake, and then
// for the answers to each request.
const statementWaitPercent, requestTimeoutPercent = 1, 4

// certifier is the state of suspicion certificates. Signatures and pairings run outside the Mixer's goroutine, so that
// they delay neither the socket nor a departure.
type certifier struct {
	mutex     sync.Mutex
	collector *suspicion.Collector // nil before the first statement
	own       ownStatements
}

// ownStatements holds what this validator has signed in slot: suspects, and the subsets that entries have requested.
type ownStatements struct {
	slot       uint64
	suspects   chain.Bitmap
	encoded    map[chain.Bitmap][]byte
	sentCounts chain.ValidatorTable[int] // by entry
}

func (m *Mixer) getLatestState() *ChainState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.latest.state
}

func (m *Mixer) readCurrentSlot() uint64 {
	return m.config.Genesis.GetSlot(m.config.Clock.ToNetwork(time.Now()))
}

// ReportSuspects sends the entries this slot's signed statement, if phones still route through one of suspects.
// It signs on the calling goroutine. Call it once per slot.
func (m *Mixer) ReportSuspects(suspects chain.Bitmap) {
	state := m.getLatestState()
	roster := state.Directory.Roster
	routed := suspects.Intersect(state.Directory.Live).Intersect(roster.Occupied())
	if routed == (chain.Bitmap{}) || len(state.Keys) == 0 {
		return
	}
	request := suspicion.Request{Slot: m.readCurrentSlot(), Suspects: routed}
	m.certifier.mutex.Lock()
	m.certifier.own = ownStatements{slot: request.Slot, suspects: routed, encoded: make(map[chain.Bitmap][]byte)}
	m.certifier.mutex.Unlock()
	// A degraded entry gets it too, since its phones should leave it.
	for _, id := range roster.Layer(chain.LayerEntry) {
		m.sendStatement(id, request)
	}
}

// sendStatement answers the request of an entry if this validator is still a member and suspects all of its set.
func (m *Mixer) sendStatement(entry chain.ValidatorID, request suspicion.Request) {
	state := m.getLatestState()
	roster := state.Directory.Roster
	if !roster.Has(state.Self) || !roster.Has(entry) || roster.Members[entry].Layer != chain.LayerEntry {
		return
	}
	if data := m.signStatement(state, entry, request); data != nil {
		m.sendToPeerOrSelf(state.Self, entry, data)
	}
}

func (m *Mixer) signStatement(state *ChainState, entry chain.ValidatorID, request suspicion.Request) []byte {
	m.certifier.mutex.Lock()
	defer m.certifier.mutex.Unlock()
	own := &m.certifier.own
	sentCount := own.sentCounts.Get(entry)
	isSupported := request.Suspects != chain.Bitmap{} && request.Suspects.Subtract(own.suspects) == chain.Bitmap{}
	if request.Slot != own.slot || !isSupported || *sentCount > suspicion.MaxAttempts {
		return nil
	}
	*sentCount++
	if own.encoded[request.Suspects] == nil {
		statement := suspicion.Sign(m.config.Signer, m.config.Genesis.ID(), state.Directory.Roster, state.Self,
			own.slot, request.Suspects)
		own.encoded[request.Suspects] = message.EncodeSuspicion(statement)
	}
	return own.encoded[request.Suspects]
}

func (m *Mixer) sendToPeerOrSelf(self, to chain.ValidatorID, data []byte) {
	if to == self {
		m.HandleMessage(self, data)
	} else {
		m.config.SendAt(time.Now(), to, data)
	}
}

func (m *Mixer) collectStatement(from chain.ValidatorID, statement suspicion.Certificate) {
	m.certifier.mutex.Lock()
	defer m.certifier.mutex.Unlock()
	collector, slot, roster := m.certifier.collector, m.readCurrentSlot(), m.getLatestState().Directory.Roster
	if collector == nil || !collector.AppliesTo(roster, slot) {
		collector = suspicion.NewCollector(m.config.Genesis.ID(), m.config.Scheme, roster, slot)
		m.certifier.collector = collector
	}
	if collector.Add(from, statement) {
		m.scheduleSelection(collector, statementWaitPercent)
	}
	m.publishCertificate(collector)
}

// scheduleSelection starts the collector's next attempt after delayPercent of a slot.
func (m *Mixer) scheduleSelection(collector *suspicion.Collector, delayPercent time.Duration) {
	time.AfterFunc(m.config.Genesis.Parameters.BlockInterval*delayPercent/100, func() {
		m.certifier.mutex.Lock()
		defer m.certifier.mutex.Unlock()
		request, recipients, ok := collector.SelectSuspects()
		if !ok || m.publishCertificate(collector) {
			return
		}
		self, data := m.getLatestState().Self, message.EncodeSuspicionRequest(request)
		for id := range recipients.All() {
			m.sendToPeerOrSelf(self, id, data)
		}
		m.scheduleSelection(collector, requestTimeoutPercent)
	})
}

// publishCertificate reports whether the collector has just completed its certificate.
func (m *Mixer) publishCertificate(collector *suspicion.Collector) bool {
	certificate, isComplete := collector.TakeCertificate()
	if isComplete {
		m.enqueue(arrival{content: certificate})
	}
	return isComplete
}

// announceSuspicion sends every phone the certificate in a frame of its own.
func (m *Mixer) announceSuspicion(certificate *suspicion.Certificate) {
	m.statistics.SuspicionCertificates++
	m.statistics.CertifiedSlot = certificate.Slot
	m.statistics.CertifiedSuspects = slices.Collect(certificate.Suspects.All())
	for _, state := range m.listPhoneStates() {
		m.queuePacedFrame(state.phone, message.Downlink{Suspicion: certificate})
	}
}
