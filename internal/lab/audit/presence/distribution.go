package presence

import "math"

// distribution holds the probability of each score from 0 on. What its sum lacks of 1 is the probability that the
// candidate is excluded.
type distribution []float64

// computeBinomial omits the scores that are over ten standard deviations above the mean.
func computeBinomial(trialCount int, probability float64) distribution {
	n, mean := float64(trialCount), float64(trialCount)*probability
	result := make(distribution, min(trialCount, int(mean+10*math.Sqrt(mean))+20)+1)
	computeLogFactorial := func(x float64) float64 {
		value, _ := math.Lgamma(x + 1)
		return value
	}
	for score := range result {
		k := float64(score)
		logChoices := computeLogFactorial(n) - computeLogFactorial(k) - computeLogFactorial(n-k)
		result[score] = math.Exp(logChoices + k*math.Log(probability) + (n-k)*math.Log1p(-probability))
	}
	return result
}

// addWeighted returns d plus weight times other, whose scores are raised by offset. It may change d.
func (d distribution) addWeighted(other distribution, offset int, weight float64) distribution {
	d = append(d, make(distribution, max(offset+len(other)-len(d), 0))...)
	for score, probability := range other {
		d[offset+score] += weight * probability
	}
	return d
}

// computeTopOne returns the probability that a score from target is the highest among rivalCount independent scores from
// rival. Ties are broken at random.
func computeTopOne(target, rival distribution, rivalCount int) (topOne float64) {
	n, above := float64(rivalCount), 0.0
	for score := max(len(target), len(rival)) - 1; score >= 0 && above < 1; score-- {
		tieFactor, tied := 1.0, 0.0
		if score < len(rival) && rival[score] > 0 {
			tied = rival[score]
			tieShare := min(tied/(1-above), 1)
			tieFactor = -math.Expm1((n+1)*math.Log1p(-tieShare)) / ((n + 1) * tieShare)
		}
		if score < len(target) {
			topOne += target[score] * math.Exp(n*math.Log1p(-above)) * tieFactor
		}
		above += tied
	}
	return topOne
}

// computeNormalTopOne returns the probability that a normal score with mean and a deviation of 1 exceeds rivalCount
// independent standard ones.
func computeNormalTopOne(mean float64, rivalCount int) (topOne float64) {
	const step, limit = 0.01, 8
	for offset := -float64(limit); offset < limit; offset += step {
		density := math.Exp(-offset*offset/2) / math.Sqrt(2*math.Pi)
		topOne += step * density * math.Pow(math.Erfc(-(mean+offset)/math.Sqrt2)/2, float64(rivalCount))
	}
	return topOne
}
