package costmeter

import (
	"testing"
	"time"
)

func TestMeanIgnoresAPauseAndFollowsALastingChange(t *testing.T) {
	const batchSize, lowCost, highCost = 8, 10 * time.Microsecond, 2 * time.Millisecond
	var meter Meter
	addBatches := func(cost time.Duration, count int) {
		for range count {
			meter.Add(batchSize*cost, batchSize)
		}
	}
	if addBatches(lowCost, 1); meter.GetMean() != 0 {
		t.Errorf("the mean of one batch is %v, expected 0", meter.GetMean())
	}
	addBatches(lowCost, 1000)
	if meter.Add(time.Minute, 1); meter.GetMean() > lowCost*11/10 {
		t.Errorf("the mean is %v after a pause, expected about %v", meter.GetMean(), lowCost)
	}
	if addBatches(highCost, 1500); meter.GetMean() < highCost*3/4 {
		t.Errorf("the mean is %v, expected about %v", meter.GetMean(), highCost)
	}
}
