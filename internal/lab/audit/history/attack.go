package history

import (
	"iter"
	"math"
	"time"

	"github.com/bilvana/mixledger/internal/lab/audit/posterior"
)

const (
	// excluded is the likelihood of an observation that the model rules out. It is above 0 so that one error of the
	// model does not lose the owner for good.
	excluded = 1e-6
	// certaintyMargin is the log-likelihood ratio from which an adversary stops considering the less likely side.
	certaintyMargin = 12
	// An adversary without the ledger counts frames over paymentInterval for each payment, and one with it over
	// paymentWindow.
	paymentInterval = 10 * time.Minute
	paymentWindow   = 30 * time.Second
	// payingShare of the phones start a payment in one slot, at 300 payments a second.
	payingShare = 0.05
)

// scheduleModel is what differs between the schedules.
type scheduleModel interface {
	// listPackets yields the payload packets of phone, from the first that can hold the payment.
	listPackets(e *episode, phone int) iter.Seq[packet]
	// observeBlock uses the fact that c's block holds a transaction of the account.
	observeBlock(e *episode, a *attack, c realPacket)
	// observeExit uses c's arrival at a malicious exit. knowsDeparture adds when it left the entry.
	observeExit(e *episode, a *attack, c realPacket, knowsDeparture bool)
}

// attack is one adversary's progress against one account.
type attack struct {
	Adversary
	owner      int
	belief     *posterior.Posterior
	candidates []int32
	scores     []posterior.Score // by checkpoint
	// isSettled stops the attack once the adversary is certain, whether or not it is right.
	isSettled bool
	// paymentCount and extraFrameCount are totals since the last checkpoint.
	paymentCount, extraFrameCount int
}

func (a *attack) knowsEntry() bool {
	_, found := a.belief.FindDominantGroup(certaintyMargin)
	return found
}

// listCandidates returns the phones that are not yet excluded.
func (a *attack) listCandidates(phoneCount int) []int32 {
	if a.candidates == nil {
		a.candidates = make([]int32, phoneCount)
		for index := range a.candidates {
			a.candidates[index] = int32(index)
		}
	}
	a.candidates = a.belief.FilterCandidates(a.candidates, certaintyMargin)
	return a.candidates
}

// observePayment applies everything that the adversary learns from one payment.
func (e *episode) observePayment(a *attack, p *payment) {
	if a.paymentCount++; e.countExtraFrames != nil {
		a.extraFrameCount += e.countExtraFrames(p)
	}
	if !a.Ledger {
		return
	}
	if e.isOffline != nil {
		for _, phone := range a.listCandidates(e.Phones) {
			if e.isOffline[phone] {
				a.belief.ScalePhone(int(phone), excluded)
			}
		}
	}
	if a.Entry && e.Condition.Paths == PathsFixedPerPayment && len(p.realPackets) > 1 {
		e.observeRepeatedMiddles(a)
	}
	for index, c := range p.realPackets {
		opensOuter, opensInner := e.findOpenedLayers(a, c.packet)
		if !c.isDelivered || !opensInner {
			if c.executedCount > 0 && a.TimesCohorts {
				e.observeCohort(a, c.slot, false)
			}
			if c.executedCount > 0 {
				e.schedule.observeBlock(e, a, c)
			}
			continue
		}
		// The label shows the cohort. A malicious middle links the exit's packet to its entry. The reply crosses the same
		// middle, so it adds no second chance.
		e.observeCohort(a, c.slot, opensOuter)
		if opensOuter && a.Entry {
			a.belief.ScalePhone(a.owner, 1/excluded)
		}
		e.schedule.observeExit(e, a, c, opensOuter)
		if e.Condition.OmitsMissingReplies && e.Threat.ReplyDropShare > 0 {
			e.observeMissingReplies(a)
		}
		if index == 0 && e.eviction != nil {
			e.attemptEviction(a)
		}
	}
}

// findOpenedLayers returns which layers of p the adversary can remove.
func (e *episode) findOpenedLayers(a *attack, p packet) (opensOuter, opensInner bool) {
	return p.middle < e.countMixes(a.MiddleShare), p.exit < e.countMixes(a.ExitShare)
}

// observeRepeatedMiddles uses that an entry sees which phones begin to repeat a middle, and so are paying.
func (e *episode) observeRepeatedMiddles(a *attack) {
	for phone := 0; phone < e.Phones; phone += e.LayerSize {
		if phone != a.owner && !e.drawEvent(payingShare) {
			a.belief.ScalePhone(phone, excluded)
		}
	}
}

// observeMissingReplies uses the links on which no reply appears after a malicious exit has withheld the account's.
func (e *episode) observeMissingReplies(a *attack) {
	for phone := range e.drawPhones(lostReplyShare) {
		if phone != a.owner {
			a.belief.ScalePhone(phone, 1/excluded)
		}
	}
	a.belief.ScalePhone(a.owner, 1/excluded)
}

// observeFrameCounts applies the number of frames on every phone's link since the last checkpoint. Frames beyond one
// per slot are Poisson. The adversary is told by how much a payment raises their mean.
func (sim *simulation) observeFrameCounts(a *attack) {
	paymentCount, extraCount := a.paymentCount, a.extraFrameCount
	if a.paymentCount, a.extraFrameCount = 0, 0; extraCount == 0 {
		return
	}
	window := paymentInterval
	if a.Ledger {
		window = paymentWindow
	}
	mean := float64(paymentCount) * float64(window) / float64(sim.parameters.PhoneLoopInterval)
	logRatio := math.Log1p(float64(extraCount) / mean)
	for phone := range sim.Phones {
		a.belief.AddPhoneLog(phone, sim.drawPoisson(mean)*logRatio)
	}
	a.belief.AddPhoneLog(a.owner, float64(extraCount)*logRatio)
}

func (sim *simulation) drawPoisson(mean float64) (count float64) {
	if mean > 30 {
		return math.Round(mean + math.Sqrt(mean)*sim.random.NormFloat64())
	}
	for mean -= sim.random.ExpFloat64(); mean > 0; mean -= sim.random.ExpFloat64() {
		count++
	}
	return count
}
