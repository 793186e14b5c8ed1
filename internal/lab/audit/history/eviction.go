package history

// evictionTrials is the number of draws from which the adversary estimates each probability.
const evictionTrials = 400_000

// eviction is an attack on a rule that the product does not have (Threat.LossLimit):
// that a phone leaves an entry through which it gets no replies. After a malicious
// exit has dropped a packet of the account, malicious middles drop all packets of the suspected entry until one slot
// before an idle phone could reach the limit. The account's phone is one loss ahead, and its repeats are also dropped
// by malicious exits. A change of entry is visible on the phone's link.
type eviction struct {
	// ownerRate and otherRate are the probabilities that a phone changes entry.
	ownerRate, otherRate float64
}

func (sim *simulation) estimateEviction() *eviction {
	estimateRate := func(isOwner bool) float64 {
		count := 0.5 // Keeps the likelihood ratio finite.
		for range evictionTrials {
			if sim.drawEntryChange(isOwner) {
				count++
			}
		}
		return count / evictionTrials
	}
	return &eviction{estimateRate(true), estimateRate(false)}
}

// drawEntryChange draws whether one phone reaches the loss limit during the attack.
func (sim *simulation) drawEntryChange(isOwner bool) bool {
	honestShare, limit := 1-sim.Threat.ReplyDropShare, sim.Threat.LossLimit
	loopsPerSlot := float64(sim.parameters.BlockInterval) / float64(sim.parameters.PhoneLoopInterval)
	// A packet and its reply cross one middle.
	coverLoss := 1 - honestShare
	payloadLoss, lossCount := coverLoss, 0
	if isOwner {
		payloadLoss, lossCount = 1-honestShare*honestShare, 1
	}
	for range limit - 1 {
		if sim.drawEvent(loopsPerSlot) {
			if lossCount++; !sim.drawEvent(coverLoss) {
				lossCount = 0
			}
		}
		if lossCount >= limit {
			return true
		}
		if lossCount++; !sim.drawEvent(payloadLoss) {
			payloadLoss, lossCount = coverLoss, 0 // The payment is confirmed.
		}
	}
	return lossCount >= limit
}

func (e *episode) attemptEviction(a *attack) {
	entry, found := a.belief.FindDominantGroup(certaintyMargin)
	if !found {
		return
	}
	rates := e.eviction
	ratio := rates.ownerRate / rates.otherRate * (1 - rates.otherRate) / (1 - rates.ownerRate)
	for phone := entry; phone < e.Phones; phone += e.LayerSize {
		rate := rates.otherRate
		if phone == a.owner {
			rate = rates.ownerRate
		}
		if e.drawEvent(rate) {
			a.belief.ScalePhone(phone, ratio)
		}
	}
}
