package route

import (
	"math/rand/v2"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
)

const (
	exitPoolSize = 3
	// A new exit joins the pool after firstRenewal unanswered packets, then after 4 times as many, and then after
	// every renewalInterval, so that exits which drop an account's packets cannot hold it for ever.
	firstRenewal, renewalInterval = 6, 96
)

// ExitPool makes a phone reuse its last exits while its packets go unanswered. An entry that withholds replies makes
// a payment be sent dozens of times, and with fresh exits some would reach an exit that colludes with it. Real and
// cover packets count alike. The zero value is ready. See journal/resend-paths.md.
type ExitPool struct {
	exits           [exitPoolSize]chain.ValidatorID
	unansweredCount int
}

// SelectExit returns the exit of the next packet.
func (p *ExitPool) SelectExit(view *chain.View, random *rand.Rand) chain.ValidatorID {
	count, reused := p.unansweredCount, p.exits[p.unansweredCount%exitPoolSize]
	isFresh := count < exitPoolSize || count == firstRenewal || count == 4*firstRenewal || count%renewalInterval == 0
	mixes := view.ListMixes()
	if isFresh || !mixes.Has(reused) || !slices.Contains(view.Roster.Layer(chain.LayerExit), reused) {
		return view.DrawMix(chain.LayerExit, random)
	}
	return reused
}

// RecordSend notes that a packet has left for exit.
func (p *ExitPool) RecordSend(exit chain.ValidatorID) {
	p.exits[p.unansweredCount%exitPoolSize] = exit
	p.unansweredCount++
}

// RecordAnswer notes that a packet's reply has arrived.
func (p *ExitPool) RecordAnswer() { p.unansweredCount = 0 }
