package mix

import (
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/suspicion"
)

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
	var routed chain.Bitmap
	for id := range suspects.Intersect(state.Directory.Live).Intersect(roster.Occupied()).All() {
		if roster.Members[id].Layer != chain.LayerEntry {
			routed.Set(id)
		}
	}
	if routed == (chain.Bitmap{}) || len(state.Keys) == 0 {
		return
	}
	statement := suspicion.Sign(m.config.Signer, m.config.Genesis.ID(), roster, state.Self, m.readCurrentSlot(), routed)
	data := message.EncodeSuspicion(statement)
	for _, id := range roster.Layer(chain.LayerEntry) {
		if id == state.Self {
			m.collectStatement(id, statement)
		} else if !suspects.Has(id) {
			m.config.SendAt(time.Now(), id, data)
		}
	}
}

func (m *Mixer) collectStatement(from chain.ValidatorID, statement suspicion.Certificate) {
	m.collectorMutex.Lock()
	defer m.collectorMutex.Unlock()
	if certificate, isComplete := m.collector.Add(m.getLatestState().Directory.Roster, m.readCurrentSlot(), from, statement); isComplete {
		m.enqueue(arrival{content: certificate})
	}
}

// announceSuspicion sends every phone the certificate in a frame of its own.
func (m *Mixer) announceSuspicion(certificate *suspicion.Certificate) {
	m.statistics.SuspicionCertificates++
	for _, state := range m.listPhoneStates() {
		m.queuePacedFrame(state.phone, message.Downlink{Suspicion: certificate})
	}
}
