package connection

import "github.com/bilvana/mixledger/internal/mixnet/onion"

// probeDesign selects a prototype of journal/censoring-entry.md. The zero value is the released rule. The others end
// censorship sooner, and are off because faulty mixes can use them to move phones or to see more payments.
type probeDesign struct {
	sharesMiddle, sharesExit                       bool
	omitsMiddleAlternatives, omitsExitAlternatives bool
	// A score above maxScore replaces route.MaxLostProbes.
	lossWeight, answerWeight, maxScore int
}

var activeDesign probeDesign

// applyProbeDesign rebuilds the probe and the first path of built.
func (c *Connection) applyProbeDesign(built *envelope) {
	if activeDesign == (probeDesign{}) || built.probe == nil || built.paths[0] == nil {
		return
	}
	payload, probe := built.paths[0].Route, built.probe.Route
	copyRecipients := func(to *onion.Hop, from onion.Hop) {
		from.Delay = to.Delay
		*to = from
	}
	if activeDesign.omitsMiddleAlternatives {
		clear(probe.Middle.AlternativeKeys[:])
		clear(payload.Middle.AlternativeKeys[:])
	}
	if activeDesign.omitsExitAlternatives {
		clear(probe.Exit.AlternativeKeys[:])
	}
	if activeDesign.sharesMiddle {
		copyRecipients(&payload.Middle, probe.Middle)
	}
	if activeDesign.sharesExit {
		copyRecipients(&payload.Exit, probe.Exit)
	}
	built.paths[0], _ = onion.NewEnvelope(payload, c.random)
	built.probe, _ = onion.NewEnvelope(probe, c.random)
}
