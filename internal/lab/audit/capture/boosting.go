package capture

import (
	"cmp"
	"math"
	"slices"
)

// The classifier is a sum of gradient-boosted decision trees on the logistic loss.
const (
	treeCount    = 60
	treeDepth    = 3
	binCount     = 32
	learningRate = 0.2
	// leafPenalty shrinks the value of a leaf with few samples.
	leafPenalty = 20
)

type sample struct {
	features   []float32
	isPositive bool
	// fold is 0 or 1. A sample is scored by a model that was trained on the other fold.
	fold int
}

// crossValidate returns the AUC on held-out samples. Each fold must hold both classes.
func crossValidate(samples []sample) float64 {
	columns := quantizeFeatures(samples)
	var folds [2][]int
	for index, s := range samples {
		folds[s.fold] = append(folds[s.fold], index)
	}
	var auc float64
	for fold, training := range folds {
		model := booster{columns, make([]float64, len(samples)), make([]float64, len(samples)), make([]float64, len(samples))}
		for range treeCount {
			for _, index := range training {
				probability := 1 / (1 + math.Exp(-model.scores[index]))
				model.gradients[index], model.curvatures[index] = -probability, probability*(1-probability)
				if samples[index].isPositive {
					model.gradients[index]++
				}
			}
			model.growTree(training, folds[1-fold], treeDepth)
		}
		auc += computeAUC(samples, model.scores, folds[1-fold]) * float64(len(folds[1-fold])) / float64(len(samples))
	}
	return auc
}

// quantizeFeatures returns, by feature and sample, the index of a quantile. Equal values share one.
func quantizeFeatures(samples []sample) [][]uint8 {
	columns, values := make([][]uint8, len(samples[0].features)), make([]float32, len(samples))
	for feature := range columns {
		for index, s := range samples {
			values[index] = s.features[feature]
		}
		slices.Sort(values)
		// The outer cuts are closer to the ends, since a leak may touch few samples.
		cuts := []float32{values[len(values)/200], values[len(values)-1-len(values)/200]}
		for bin := 1; len(cuts) < binCount-1; bin++ {
			cuts = append(cuts, values[bin*len(values)/(binCount-2)])
		}
		slices.Sort(cuts)
		for _, s := range samples {
			bin, _ := slices.BinarySearch(cuts, s.features[feature])
			columns[feature] = append(columns[feature], uint8(bin))
		}
	}
	return columns
}

// booster keeps no trees: each is applied to the held-out samples as it grows.
type booster struct {
	columns                       [][]uint8
	scores, gradients, curvatures []float64
}

func (b *booster) growTree(training, heldOut []int, depth int) {
	var gradient, curvature float64
	for _, index := range training {
		gradient, curvature = gradient+b.gradients[index], curvature+b.curvatures[index]
	}
	computeGain := func(gradient, curvature float64) float64 { return gradient * gradient / (curvature + leafPenalty) }
	var bestColumn []uint8
	bestGain, bestBin := computeGain(gradient, curvature), 0
	for feature := 0; depth > 0 && feature < len(b.columns); feature++ {
		var gradients, curvatures [binCount]float64
		column := b.columns[feature]
		for _, index := range training {
			gradients[column[index]] += b.gradients[index]
			curvatures[column[index]] += b.curvatures[index]
		}
		var leftGradient, leftCurvature float64
		for bin := range binCount - 1 {
			leftGradient, leftCurvature = leftGradient+gradients[bin], leftCurvature+curvatures[bin]
			if gain := computeGain(leftGradient, leftCurvature) + computeGain(gradient-leftGradient, curvature-leftCurvature); gain > bestGain {
				bestGain, bestColumn, bestBin = gain, column, bin
			}
		}
	}
	if bestColumn == nil {
		for _, index := range slices.Concat(training, heldOut) {
			b.scores[index] += learningRate * gradient / (curvature + leafPenalty)
		}
		return
	}
	for _, isLeft := range []bool{true, false} {
		isOtherSide := func(index int) bool { return (int(bestColumn[index]) <= bestBin) != isLeft }
		b.growTree(slices.DeleteFunc(slices.Clone(training), isOtherSide), slices.DeleteFunc(slices.Clone(heldOut), isOtherSide), depth-1)
	}
}

// computeAUC returns the probability that a positive sample among indexes outscores a negative one. A tie counts as half.
func computeAUC(samples []sample, scores []float64, indexes []int) float64 {
	indexes = slices.SortedFunc(slices.Values(indexes), func(a, b int) int { return cmp.Compare(scores[a], scores[b]) })
	var winCount, positiveCount, negativeCount float64
	for len(indexes) > 0 {
		var tiedPositives, tiedNegatives float64
		for score := scores[indexes[0]]; len(indexes) > 0 && scores[indexes[0]] == score; indexes = indexes[1:] {
			if samples[indexes[0]].isPositive {
				tiedPositives++
			} else {
				tiedNegatives++
			}
		}
		winCount += tiedPositives * (negativeCount + tiedNegatives/2)
		positiveCount, negativeCount = positiveCount+tiedPositives, negativeCount+tiedNegatives
	}
	return winCount / (positiveCount * negativeCount)
}
