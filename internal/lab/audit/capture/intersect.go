package capture

import (
	"maps"
	"math"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/audit/posterior"
	"github.com/bilvana/mixledger/internal/lab/bench/workload"
)

const (
	// carryOverLikelihood is left to a phone that sent nothing for a block, since a transaction can wait at its exit.
	carryOverLikelihood = 0.002
	// meshTransitMs is the time on the two links between the layers.
	meshTransitMs = 120
	// maxAccounts bounds the accounts that are attacked, busiest first.
	maxAccounts = 400
	// minAccounts is the number of accounts below which a point is not reported.
	minAccounts = 10
)

// Intersection is the result of the link observer with the ledger, who weighs each phone by the frames that it sent before each block in
// which the account paid.
type Intersection struct {
	// Points counts an account's transactions in one block as one. It leaves out the blocks of faults.
	Points []posterior.Point `json:"intersection"`
	// AbsentPhones is, for each slot of the load, the number of phones that sent no frame in the half slot before it,
	// or received nothing afterwards. It is set under the slotted schedule.
	AbsentPhones []int `json:"absent_phones,omitempty"`
}

// LinkResult describes the slotted payload frames of the phones with one link profile, outside faults.
type LinkResult struct {
	Profile string `json:"profile"`
	// AbsentShare of the phones' slots have no frame that a downlink datagram follows.
	AbsentShare  float64 `json:"absent_share"`
	MedianLeadMs int     `json:"median_lead_ms"`
	// DatagramsPerSlot counts the uplink frames: payload, loops and retransmissions.
	DatagramsPerSlot float64 `json:"datagrams_per_slot"`
	// UnansweredShare of the other slots have no downlink frame of a reply's size.
	UnansweredShare float64 `json:"unanswered_share"`
}

// findLead returns how long before the boundary of slot phone sent a frame after which it heard from an entry.
// A reply counts too, because both acknowledgements of a coded frame are lost in 0.25% of the slots on 2G.
func (c *Capture) findLead(phone, slot int) (leadMs int, found bool) {
	boundary := slot * c.getSlotMs()
	for _, d := range c.selectDatagrams(phone, boundary-c.getSlotMs()/2, boundary+c.getSlotMs()/2) {
		if d.getClass() == uplinkFrame && leadMs == 0 && int(d.TimeMs) < boundary {
			leadMs = boundary - int(d.TimeMs)
		} else if !d.IsUplink && leadMs > 0 {
			return leadMs, true
		}
	}
	return 0, false
}

// computeLikelihood returns the relative probability that phone got a new transaction into the block of slot.
func (c *Capture) computeLikelihood(phone, slot int) float64 {
	if c.Parameters.Schedule == chain.ScheduleSlotted {
		if _, found := c.findLead(phone, slot); found {
			return 1
		}
		return carryOverLikelihood
	}
	slotMs, meanDelayMs := c.getSlotMs(), float64(c.Parameters.MeanHopDelay.Milliseconds())
	cutoff := slot*slotMs + int(c.Parameters.HandoffOffset.Milliseconds()) - meshTransitMs
	coverRate := 1/c.Parameters.PhoneLoopInterval.Seconds() + 1/max(c.Parameters.PhoneDropInterval.Seconds(), 1e-9)
	coverShare := coverRate / (coverRate + 1/c.Parameters.BlockInterval.Seconds())
	// A payment is in a frame with a probability proportional to the time since the previous payload frame.
	likelihood, previousMs, exposure := carryOverLikelihood, cutoff-8*slotMs, 0.0
	datagrams := c.selectDatagrams(phone, previousMs, cutoff+slotMs/2)
	for index, d := range datagrams {
		ack := slices.IndexFunc(datagrams[index:], func(later Datagram) bool { return later.getClass() == downlinkControl })
		if d.getClass() != uplinkFrame || ack < 0 {
			continue
		}
		exposure = float64(int(d.TimeMs)-previousMs)/float64(slotMs) + coverShare*exposure
		previousMs = int(d.TimeMs)
		remainingMs := float64(cutoff) - float64(d.TimeMs+datagrams[index+ack].TimeMs)/2
		likelihood += exposure * (posterior.ComputeErlangCDF(chain.LayerCount, remainingMs/meanDelayMs) -
			posterior.ComputeErlangCDF(chain.LayerCount, (remainingMs-float64(slotMs))/meanDelayMs))
	}
	return likelihood
}

func (c *Capture) intersectLedger() (result Intersection) {
	logLikelihoods := map[int][]float64{} // by slot and phone
	for _, slot := range c.listHealthySlots() {
		for phone := range c.Datagrams {
			logLikelihoods[slot] = append(logLikelihoods[slot], math.Log(c.computeLikelihood(phone, slot)))
		}
	}
	paidSlots := make([][]int, len(c.Datagrams)) // by account
	for _, transaction := range c.Ledger {
		slot := int(transaction.ProposedMs) / c.getSlotMs()
		if slots := paidSlots[transaction.Sender]; logLikelihoods[slot] != nil && !slices.Contains(slots, slot) {
			paidSlots[transaction.Sender] = append(slots, slot)
		}
	}
	accounts := make([]int, len(paidSlots))
	for account := range accounts {
		accounts[account] = account
	}
	slices.SortStableFunc(accounts, func(a, b int) int { return len(paidSlots[b]) - len(paidSlots[a]) })
	scores := map[int][]posterior.Score{} // by the number of blocks
	for _, account := range accounts[:min(len(accounts), maxAccounts)] {
		belief := posterior.New(len(c.Datagrams), 1)
		for index, slot := range paidSlots[account] {
			for phone, logLikelihood := range logLikelihoods[slot] {
				belief.AddPhoneLog(phone, logLikelihood)
			}
			scores[index+1] = append(scores[index+1], belief.Evaluate(account))
		}
	}
	for count := 1; len(scores[count]) >= minAccounts; count++ {
		result.Points = append(result.Points, posterior.Summarize(count, scores[count]))
	}
	for slot := 0; c.Parameters.Schedule == chain.ScheduleSlotted && slot < c.countSlots(); slot++ {
		result.AbsentPhones = append(result.AbsentPhones, 0)
		for phone := range c.Datagrams {
			if _, found := c.findLead(phone, slot); !found {
				result.AbsentPhones[slot]++
			}
		}
	}
	return result
}

func (c *Capture) measureLinks() (results []LinkResult) {
	profiles, slots := workload.DrawLinks(c.Scenario), c.listHealthySlots()
	for _, profile := range slices.Sorted(maps.Keys(c.Scenario.Phones.Links)) {
		var leads []int
		var slotCount, frameCount, unansweredCount float64
		for phone := range c.Datagrams {
			for index := 0; profiles[phone] == profile && index < len(slots); index++ {
				slotCount++
				if lead, found := c.findLead(phone, slots[index]); found {
					leads = append(leads, lead)
					replies := c.selectDatagrams(phone, slots[index]*c.getSlotMs(), (slots[index]+1)*c.getSlotMs())
					if !slices.ContainsFunc(replies, func(d Datagram) bool { return d.getClass() == downlinkReply }) {
						unansweredCount++
					}
				}
				for _, d := range c.selectDatagrams(phone, (slots[index]-1)*c.getSlotMs(), slots[index]*c.getSlotMs()) {
					if d.getClass() == uplinkFrame {
						frameCount++
					}
				}
			}
		}
		if slices.Sort(leads); len(leads) > 0 {
			results = append(results, LinkResult{profile, 1 - float64(len(leads))/slotCount, leads[len(leads)/2], frameCount / slotCount, unansweredCount / float64(len(leads))})
		}
	}
	return results
}
