package mix

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/suspicion"
)

// Invariant: every phone of an entry gets its latest suspicion certificate, whenever the session began. The phones of a
// failed entry connect while the certificate is being made, and would otherwise route through the other failed mixes.

// handshakeMargin covers the time from the building of a handshake's frame to its response.
const handshakeMargin = 100 * time.Millisecond

// announcement is the latest certificate that an entry has sent its phones.
type announcement struct {
	certificate *suspicion.Certificate
	sentAt      time.Time // local
}

// sessionStart is the arrival of a phone whose handshake's frame was built at builtAt.
type sessionStart struct{ builtAt time.Time }

// GetSuspicion returns the certificate for a handshake's frame, or nil if the latest block makes it needless.
func (m *Mixer) GetSuspicion() *suspicion.Certificate {
	latest := m.entry.announcement.Load()
	if latest == nil || !latest.certificate.AppliesTo(m.readCurrentSlot()) ||
		latest.certificate.Suspects.Intersect(m.getLatestState().Directory.Live) == (chain.Bitmap{}) {
		return nil
	}
	return latest.certificate
}

// HandleSession announces a phone that has completed a handshake whose frame was built at builtAt.
func (m *Mixer) HandleSession(phone Phone, builtAt time.Time) {
	if m.entry.announcement.Load() != nil {
		m.enqueue(arrival{at: time.Now(), phone: phone, content: sessionStart{builtAt}})
	}
}

// greetPhone sends phone the certificate that its handshake has missed.
func (e *entry) greetPhone(phone Phone, start sessionStart) {
	if latest := e.announcement.Load(); start.builtAt.Before(latest.sentAt.Add(handshakeMargin)) {
		e.sendFrame(queuedFrame{phone: phone, frame: message.Downlink{Suspicion: latest.certificate}.Encode()})
	}
}

// announceSuspicion sends every phone the certificate in a frame of its own, ahead of the slot frames that are queued.
func (e *entry) announceSuspicion(certificate *suspicion.Certificate) {
	if latest := e.announcement.Load(); latest != nil && !certificate.Supersedes(latest.certificate) {
		return
	}
	e.announcement.Store(&announcement{certificate, time.Now()})
	e.statistics.SuspicionCertificates++
	e.statistics.CertifiedSlot = certificate.Slot
	e.statistics.CertifiedSuspects = slices.Collect(certificate.Suspects.All())
	queuedCount := len(e.paced)
	for _, state := range e.listAnnouncementRecipients() {
		e.queuePacedFrame(state.phone, message.Downlink{Suspicion: certificate})
	}
	e.paced = slices.Concat(e.paced[queuedCount:], e.paced[:queuedCount])
}
