package connection

import (
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
	"github.com/bilvana/mixledger/internal/mixnet/suspicion"
)

// maxRouteDraws bounds the retries after drawing a mix whose published key is unusable.
const maxRouteDraws = 8

// envelope is a packet without its body, and the inputs that would invalidate it by changing.
type envelope struct {
	// paths holds the onion of the packet and that of its probe, if any, in the order of sending.
	paths []*payloadPath
	// probe is nil or one of paths, which then carries cover.
	probe  *payloadPath
	inputs envelopeInputs
}

type envelopeInputs struct {
	session     *session
	entry       chain.ValidatorID // that of session
	slot        uint64
	cohort      chain.Cohort // 0 unless the packet is batched
	viewVersion uint32
	suspects    chain.Bitmap
	cutLinks    chain.CutLinks
}

// refreshEnvelope builds the packet's envelope, or rebuilds it for a new entry, slot or directory.
func (c *Connection) refreshEnvelope(packet *payloadPacket) {
	slot := packet.slot
	if !c.isSlotted() {
		slot = c.genesis.GetSlot(c.entries.current.ToNetworkTime(packet.sendAt))
	}
	inputs := c.getEnvelopeInputs(slot)
	if inputs.cohort = packet.cohort; packet.envelope == nil || packet.envelope.inputs != inputs {
		packet.envelope = c.buildPayloadEnvelope(inputs, packet)
	}
}

func (c *Connection) getEnvelopeInputs(slot uint64) envelopeInputs {
	inputs := envelopeInputs{session: c.entries.current, slot: slot, viewVersion: c.entries.viewVersion, cutLinks: c.lightClient.GetView().CutLinks}
	if inputs.session != nil {
		inputs.entry = inputs.session.entry
	}
	if certificate := c.schedule.suspicion; certificate != nil && certificate.AppliesTo(slot) {
		inputs.suspects = certificate.Suspects
	}
	return inputs
}

// handleSuspicion adopts a valid certificate that adds to what the phone knows. Any entry can send one with its handshake,
// so an older one replaces only a certificate from beyond the next packet's slot.
func (c *Connection) handleSuspicion(certificate *suspicion.Certificate) error {
	known := c.schedule.suspicion
	if !certificate.Supersedes(known) || known != nil && certificate.Slot < known.Slot && known.Slot <= c.schedule.lastSlot+1 {
		return nil
	}
	err := c.config.Network.suspicions.Verify(c.lightClient.GetView().Roster, *certificate)
	if err == nil {
		c.schedule.suspicion = certificate
	}
	return err
}

// buildPath returns nil if no route can be built. The middle, which the entry sees, is always drawn afresh.
func (c *Connection) buildPath(inputs envelopeInputs, isBatched bool, exits *route.ExitSelector) *onion.Envelope {
	view, label := c.lightClient.GetView(), onion.Label{Slot: uint32(inputs.slot), IsBatched: isBatched, Cohort: inputs.cohort}
	view.Live = view.Live.Subtract(inputs.suspects)
	for range maxRouteDraws {
		middle, exit := exits.SelectPath(&view, inputs.entry, c.random.Rand)
		if path, err := onion.NewEnvelope(c.random.DrawDelays(&view, label, middle, exit), c.random); err == nil {
			return path
		}
		exits.DiscardExit()
	}
	c.usage.Drops++
	return nil
}

// buildPayloadEnvelope returns nil if no route can be built.
func (c *Connection) buildPayloadEnvelope(inputs envelopeInputs, packet *payloadPacket) *envelope {
	exits := &c.schedule.exits
	if packet.isExitTest {
		exits = new(route.ExitSelector)
	}
	path := c.addGuardLayer(c.buildPath(inputs, c.isSlotted(), exits), inputs)
	if path == nil {
		return nil
	}
	built := &envelope{inputs: inputs, paths: []*payloadPath{path}}
	if packet.hasProbe {
		if built.probe = c.addGuardLayer(c.buildPath(inputs, c.isSlotted(), new(route.ExitSelector)), inputs); built.probe == nil {
			return nil
		}
		built.paths = slices.Insert(built.paths, c.random.IntN(len(built.paths)+1), built.probe)
	}
	return built
}
