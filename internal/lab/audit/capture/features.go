package capture

import (
	"math"
	"slices"
)

// featureSet selects the classes of datagram whose times are used. Counts and sizes are always used.
type featureSet [classCount]bool

var (
	allTimes = featureSet{true, true, true, true, true, true}
	// frameTimes leaves out the times of downlink frames and of their acknowledgements. They follow the commit, which
	// is public and later under load.
	frameTimes = featureSet{uplinkFrame: true}
)

// appendSlotFeatures describes the datagrams of phone in one slot.
func (c *Capture) appendSlotFeatures(features []float32, phone, slot int, set featureSet) []float32 {
	// The window ends just after the boundary, so that it holds a payload frame's acknowledgement.
	start := slot*c.getSlotMs() + c.getSlotMs()/10
	var times [classCount][]int32
	var byteCounts [classCount]float32
	for _, d := range c.selectDatagrams(phone, start, start+c.getSlotMs()) {
		times[d.getClass()] = append(times[d.getClass()], d.TimeMs-int32(start))
		byteCounts[d.getClass()] += float32(d.Bytes)
	}
	for class, offsets := range times {
		count := len(offsets)
		features = append(features, float32(count), byteCounts[class]/float32(max(count, 1)))
		if !set[class] {
			continue
		}
		if count == 0 {
			offsets = []int32{-1}
		}
		features = append(features, float32(offsets[0]), float32(offsets[len(offsets)/2]), float32(offsets[len(offsets)-1]))
	}
	return features
}

// describeWindow returns the features of slotCount slots, their changes from slot to slot, and their sums. The changes
// remove a phone's own link delay and lead, which leaves a shift of a millisecond visible.
func (c *Capture) describeWindow(phone, firstSlot, slotCount int, set featureSet) (features []float32) {
	for slot := range slotCount {
		features = c.appendSlotFeatures(features, phone, firstSlot+slot, set)
	}
	width := len(features) / slotCount
	sums := slices.Clone(features[:width])
	for index := width; index < width*slotCount; index++ {
		features = append(features, features[index]-features[index-width])
		sums[index%width] += features[index]
	}
	return append(features, sums...)
}

// describeHistory returns the mean, median and standard deviation of each feature over the whole load.
func (c *Capture) describeHistory(phone int) (features []float32) {
	var slots []float32
	for slot := range c.countSlots() {
		slots = c.appendSlotFeatures(slots, phone, slot, allTimes)
	}
	width, values := len(slots)/c.countSlots(), make([]float32, c.countSlots())
	for feature := range width {
		var mean, meanSquare float64
		for slot := range values {
			values[slot] = slots[slot*width+feature]
			mean += float64(values[slot]) / float64(len(values))
			meanSquare += float64(values[slot]) * float64(values[slot]) / float64(len(values))
		}
		slices.Sort(values)
		features = append(features, float32(mean), values[len(values)/2], float32(math.Sqrt(max(meanSquare-mean*mean, 0))))
	}
	return features
}

// centerFeatures subtracts each feature's median. For samples of one window, that removes the time of its commits.
func centerFeatures(samples []sample) {
	values := make([]float32, len(samples))
	for feature := range samples[0].features {
		for index, s := range samples {
			values[index] = s.features[feature]
		}
		slices.Sort(values)
		for _, s := range samples {
			s.features[feature] -= values[len(values)/2]
		}
	}
}
