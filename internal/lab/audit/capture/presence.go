package capture

import (
	"cmp"
	"math"
	"slices"

	"github.com/bilvana/mixledger/internal/base/parallel"
	"github.com/bilvana/mixledger/internal/lab/audit/carrying"
	"github.com/bilvana/mixledger/internal/lab/audit/posterior"
)

const (
	// maxLagFrames bounds the frames from a payment's offer to its block that the attack considers.
	maxLagFrames = 4
	// minExposure is left to a phone that sent nothing, since a transaction can wait at its exit.
	minExposure = 0.002
)

// Presence is the attack on phones that go offline. The adversary sees in which slots each phone sent
// a frame, and the block of each payment. It does not see which payments were carried.
type Presence struct {
	CarriedShare       float64 `json:"carried_share"`
	MeanOfflineSeconds float64 `json:"mean_offline_s"`
	// Points covers every account with that many payments.
	Points []posterior.Point `json:"points"`
	// UpperBound is the same for an adversary that is told which payments were carried. No property of a
	// transaction that hints at that could give more.
	UpperBound []posterior.Point `json:"upper_bound"`
}

// lagWeights[1][k] is the share of payments offered to a disconnected phone that execute with its k-th frame
// from then on, and lagWeights[0][k] is the same for a connected phone.
type lagWeights [2][maxLagFrames]float64

// presenceAttack models an account's payments as a Poisson process. Under the hypothesis that a phone owns the
// account, the rate in a block is proportional to carriedShare + (1 - carriedShare) * the phone's exposure.
// The exposure is the time whose offers the phone releases into that block: about one slot while it is
// connected, none while it is not, and the whole gap after it has reconnected.
type presenceAttack struct {
	// ignoresCarried is set for the upper bound.
	ignoresCarried bool
	// rates and logRates are by slot and phone. rates are cumulative.
	rates, logRates [][]float32
}

// executedPayment is one output of an account's transaction.
type executedPayment struct {
	slot      int
	isCarried bool
}

// listFrameSlots returns, for each phone, the slots before which it sent an acknowledged frame. Slot 0 is
// always included, because nothing is offered before it.
func (c *Capture) listFrameSlots(slotCount int) [][]int {
	frames := make([][]int, len(c.Datagrams))
	for phone := range frames {
		frames[phone] = []int{0}
		for slot := 1; slot < slotCount; slot++ {
			if _, found := c.findLead(phone, slot); found {
				frames[phone] = append(frames[phone], slot)
			}
		}
	}
	return frames
}

// classifyGap returns the first index of lagWeights for the offers that precede frames[index].
func classifyGap(frames []int, index int) int { return min(frames[index]-frames[index-1]-1, 1) }

// calibrateLags measures how the client releases payments. An adversary can do that with phones of its own.
func (c *Capture) calibrateLags(frames [][]int, executionSlots map[string]int) (weights lagWeights) {
	var totals [2]float64
	for _, payment := range c.Payments {
		slot, found := executionSlots[payment.GetTransactionID()]
		own := frames[payment.Sender]
		first, _ := slices.BinarySearch(own, int(payment.OfferedMs)/c.getSlotMs()+1)
		if !found || payment.Carrier != nil || first == len(own) {
			continue
		}
		last, _ := slices.BinarySearch(own, slot+1)
		weights[classifyGap(own, first)][min(max(last-1-first, 0), maxLagFrames-1)]++
		totals[classifyGap(own, first)]++
	}
	for class, total := range totals {
		for lag := range weights[class] {
			weights[class][lag] /= max(total, 1)
		}
	}
	return weights
}

func newPresenceAttack(frames [][]int, weights lagWeights, carriedShare float64, slotCount int) *presenceAttack {
	a := &presenceAttack{}
	exposures := make([][]float64, slotCount)
	for slot := range exposures {
		exposures[slot] = make([]float64, len(frames))
	}
	for phone, own := range frames {
		for index := 1; index < len(own); index++ {
			for lag, weight := range weights[classifyGap(own, index)][:min(maxLagFrames, len(own)-index)] {
				exposures[own[index+lag]][phone] += weight * float64(own[index]-own[index-1])
			}
		}
	}
	cumulative := make([]float32, len(frames))
	for _, row := range exposures {
		logRates := make([]float32, len(row))
		for phone, exposure := range row {
			rate := carriedShare + (1-carriedShare)*(exposure+minExposure)
			cumulative[phone], logRates[phone] = cumulative[phone]+float32(rate), float32(math.Log(rate))
		}
		a.rates, a.logRates = append(a.rates, slices.Clone(cumulative)), append(a.logRates, logRates)
	}
	return a
}

// attackAccount returns the score at each checkpoint that payments reaches. The account's own rate is
// unknown, so the likelihood is that of the payments' blocks given their number.
func (a *presenceAttack) attackAccount(owner int, payments []executedPayment, checkpoints []int) (scores []posterior.Score) {
	sums, usedCount := make([]float32, len(a.rates[0])), 0.0
	for index, payment := range payments {
		if !payment.isCarried || !a.ignoresCarried {
			usedCount++
			for phone, logRate := range a.logRates[payment.slot] {
				sums[phone] += logRate
			}
		}
		if !slices.Contains(checkpoints, index+1) {
			continue
		}
		belief := posterior.New(len(sums), 1)
		for phone, sum := range sums {
			belief.AddPhoneLog(phone, float64(sum)-usedCount*math.Log(float64(a.rates[payment.slot][phone])))
		}
		scores = append(scores, belief.Evaluate(owner))
	}
	return scores
}

// attackAccounts takes each account's payments in order of execution.
func (a *presenceAttack) attackAccounts(payments [][]executedPayment) (points []posterior.Point) {
	longest := slices.MaxFunc(payments, func(a, b []executedPayment) int { return cmp.Compare(len(a), len(b)) })
	checkpoints, scores := posterior.ListCheckpoints(len(longest), carrying.ReferencePayments), make([][]posterior.Score, len(payments))
	parallel.RunRanges(len(payments), 1, func(start, end int) {
		for account := start; account < end; account++ {
			scores[account] = a.attackAccount(account, payments[account], checkpoints)
		}
	})
	for index, checkpoint := range checkpoints {
		var column []posterior.Score
		for _, accountScores := range scores {
			if index < len(accountScores) {
				column = append(column, accountScores[index])
			}
		}
		if len(column) >= minAccounts {
			points = append(points, posterior.Summarize(checkpoint, column))
		}
	}
	return points
}

// attackPresence covers the blocks of the load.
func (c *Capture) attackPresence() *Presence {
	result, isCarried := &Presence{MeanOfflineSeconds: float64(c.Scenario.Phones.MeanOffline)}, map[string]bool{}
	for _, payment := range c.Payments {
		if payment.Carrier != nil {
			result.CarriedShare, isCarried[payment.GetTransactionID()] = result.CarriedShare+1, true
		}
	}
	result.CarriedShare /= float64(max(len(c.Payments), 1))
	slotCount, executionSlots, payments := c.countSlots()+1, map[string]int{}, make([][]executedPayment, len(c.Datagrams))
	for _, t := range c.Ledger {
		if slot := int(t.ProposedMs) / c.getSlotMs(); slot >= 0 && slot < slotCount {
			executionSlots[t.ID] = slot
			payments[t.Sender] = append(payments[t.Sender], slices.Repeat([]executedPayment{{slot, isCarried[t.ID]}}, len(t.Outputs))...)
		}
	}
	frames := c.listFrameSlots(slotCount)
	weights := c.calibrateLags(frames, executionSlots)
	result.Points = newPresenceAttack(frames, weights, result.CarriedShare, slotCount).attackAccounts(payments)
	informed := newPresenceAttack(frames, weights, 0, slotCount)
	informed.ignoresCarried = true
	result.UpperBound = informed.attackAccounts(payments)
	return result
}
