// Package posterior holds an adversary's belief about which phone owns an account, and scores it.
package posterior

import (
	"cmp"
	"iter"
	"math"
	"slices"
)

// Posterior is the product of a weight per phone and a weight per group. Phone i is in group i mod the group
// count. Evidence about an entry then costs one update and not one for each of its phones.
type Posterior struct {
	phoneLogs []float32
	groupLogs []float64
}

// New returns the uniform Posterior.
func New(phoneCount, groupCount int) *Posterior {
	return &Posterior{make([]float32, phoneCount), make([]float64, groupCount)}
}

// ScalePhone multiplies the weight of phone by likelihood, which must be positive.
func (p *Posterior) ScalePhone(phone int, likelihood float64) {
	p.AddPhoneLog(phone, math.Log(likelihood))
}

// AddPhoneLog adds logLikelihood to the logarithm of the weight of phone.
func (p *Posterior) AddPhoneLog(phone int, logLikelihood float64) {
	p.phoneLogs[phone] += float32(logLikelihood)
}

// ScaleGroup multiplies the weight of every phone of group by likelihood, which must be positive.
func (p *Posterior) ScaleGroup(group int, likelihood float64) {
	p.groupLogs[group] += math.Log(likelihood)
}

// FindDominantGroup returns the group whose weight exceeds every other group's by the factor exp(margin).
func (p *Posterior) FindDominantGroup(margin float64) (group int, found bool) {
	best := slices.Max(p.groupLogs)
	count := 0
	for index, value := range p.groupLogs {
		if value > best-margin {
			group, count = index, count+1
		}
	}
	return group, count == 1
}

func (p *Posterior) getLog(phone int) float64 {
	return float64(p.phoneLogs[phone]) + p.groupLogs[phone%len(p.groupLogs)]
}

// FilterCandidates removes from phones those whose weight is below exp(-margin) times the highest among them.
func (p *Posterior) FilterCandidates(phones []int32, margin float64) []int32 {
	best := math.Inf(-1)
	for _, phone := range phones {
		best = max(best, p.getLog(int(phone)))
	}
	return slices.DeleteFunc(phones, func(phone int32) bool {
		isExcluded := p.getLog(int(phone)) < best-margin
		if isExcluded {
			p.phoneLogs[phone] = float32(math.Inf(-1))
		}
		return isExcluded
	})
}

// Score compares one Posterior with the truth.
type Score struct {
	// SetSize is the exponential of the entropy: the size of the uniform set that is as uncertain.
	SetSize float64
	// TopOne is the probability that a guess among the phones of the highest weight is the owner.
	TopOne float64
	// Rank is the expected number of guesses, in order of weight, up to and including the owner.
	Rank float64
}

// listLogs yields the logarithms of the weights, each with its number of phones. The phones of a group that have no
// evidence of their own, which are nearly all in most attacks, are yielded together.
func (p *Posterior) listLogs() iter.Seq2[float64, float64] {
	return func(yield func(value, phoneCount float64) bool) {
		plainCounts := make([]float64, len(p.groupLogs))
		for row := range slices.Chunk(p.phoneLogs, len(p.groupLogs)) {
			for group, value := range row {
				if value == 0 {
					plainCounts[group]++
				} else if !yield(float64(value)+p.groupLogs[group], 1) {
					return
				}
			}
		}
		for group, phoneCount := range plainCounts {
			if phoneCount > 0 && !yield(p.groupLogs[group], phoneCount) {
				return
			}
		}
	}
}

// Evaluate scores p against the phone that owns the account.
func (p *Posterior) Evaluate(owner int) Score {
	best, ownerLog := math.Inf(-1), p.getLog(owner)
	for value := range p.listLogs() {
		best = max(best, value)
	}
	const negligibleLog = -30
	var total, weightedLogs, aboveCount, tiedCount float64
	for value, phoneCount := range p.listLogs() {
		if value > ownerLog {
			aboveCount += phoneCount
		} else if value == ownerLog {
			tiedCount += phoneCount
		}
		if value -= best; value > negligibleLog {
			weight := phoneCount * math.Exp(value)
			total, weightedLogs = total+weight, weightedLogs+weight*value
		}
	}
	return buildScore(total, weightedLogs, aboveCount, tiedCount)
}

// buildScore takes the sums of weight and of weight times logarithm, and the numbers of phones that rank above the
// owner and level with it, the owner included.
func buildScore(total, weightedLogs, aboveCount, tiedCount float64) Score {
	score := Score{SetSize: total * math.Exp(-weightedLogs/total), Rank: aboveCount + (tiedCount+1)/2}
	if aboveCount == 0 {
		score.TopOne = 1 / tiedCount
	}
	return score
}

// Point summarizes the scores of several accounts after the same amount of evidence.
type Point struct {
	Transactions int `json:"transactions"`
	Accounts     int `json:"accounts"`
	// SetSize is the median over the accounts, and WorstSetSize the minimum. A belief can be almost uniform and
	// still have the owner on top, so first guesses that are right for the median or the worst account limit them.
	SetSize      float64 `json:"anonymity_set"`
	WorstSetSize float64 `json:"worst_anonymity_set"`
	TopOne       float64 `json:"top_one_success"`
	// RankSetSize is the size of the uniform set in which the owner has the same mean rank. It does
	// not trust the likelihoods: far above SetSize, it shows an adversary that is confident and wrong.
	RankSetSize float64 `json:"rank_set"`
}

// Summarize returns the Point of scores, which must not be empty.
func Summarize(transactions int, scores []Score) Point {
	point, count := Point{Transactions: transactions, Accounts: len(scores)}, float64(len(scores))
	sizes := make([]float64, len(scores))
	for index, score := range scores {
		sizes[index] = score.SetSize
		point.TopOne += score.TopOne / count
		point.RankSetSize += (2*score.Rank - 1) / count
	}
	slices.Sort(sizes)
	point.SetSize, point.WorstSetSize = sizes[len(sizes)/2], min(sizes[0], 1/point.BoundTopOne())
	if point.TopOne >= 0.5 {
		point.SetSize = min(point.SetSize, 1/point.TopOne)
		point.WorstSetSize = min(point.WorstSetSize, point.SetSize)
	}
	return point
}

// BoundTopOne returns TopOne less two standard errors, or 0, so that a few lucky guesses count for nothing.
func (p Point) BoundTopOne() float64 {
	return max(p.TopOne-2*math.Sqrt(p.TopOne*max(1-p.TopOne, 0)/float64(max(p.Accounts, 1))), 0)
}

// ListCheckpoints returns 1, 2, 3, 5, 7, 10, 15, 20, 30 and so on, with extra among them, below limit, followed by limit.
func ListCheckpoints(limit int, extra ...int) []int {
	checkpoints := append([]int{limit}, extra...)
	for scale := 1; scale < limit; scale *= 10 {
		for _, tenths := range []int{10, 15, 20, 30, 50, 70} {
			checkpoints = append(checkpoints, scale*tenths/10)
		}
	}
	slices.Sort(checkpoints)
	return slices.DeleteFunc(slices.Compact(checkpoints), func(count int) bool { return count > limit })
}

// ComputeErlangCDF returns the probability that hopCount exponential delays of mean 1 sum to at most x.
func ComputeErlangCDF(hopCount int, x float64) float64 {
	if x <= 0 {
		return 0
	}
	if x > 40 {
		return 1
	}
	sum, term := 0.0, 1.0
	for index := range hopCount {
		sum, term = sum+term, term*x/float64(index+1)
	}
	return 1 - sum*math.Exp(-x)
}

// CompareAttacks orders two attacks with the same checkpoints, the weaker first: by their right first guesses over
// all checkpoints, and then by the phones that they leave.
func CompareAttacks(a, b []Point) int {
	var difference float64
	for index := range a {
		difference += a[index].TopOne - b[index].TopOne
	}
	return cmp.Or(cmp.Compare(difference, 0), cmp.Compare(b[len(b)-1].SetSize, a[len(a)-1].SetSize))
}
