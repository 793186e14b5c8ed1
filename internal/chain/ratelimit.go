package chain

// rateLimit is a token bucket over block heights. Its state is one number, the budget: the first height at which the
// bucket is full again.
type rateLimit struct{ unitsPerPeriod, periodBlocks, burstUnits uint64 }

func (l rateLimit) convertToBlocks(units uint64) uint64 {
	return (units*l.periodBlocks + l.unitsPerPeriod - 1) / l.unitsPerPeriod
}

// charge returns budget after units were used at height.
func (l rateLimit) charge(budget, height uint64, units int) uint64 {
	return max(budget, height) + l.convertToBlocks(uint64(units))
}

// getWaitBlocks returns the number of blocks after height until units are available.
func (l rateLimit) getWaitBlocks(budget, height uint64, units int) uint64 {
	charged, limit := l.charge(budget, height, units), height+l.convertToBlocks(l.burstUnits)
	return charged - min(charged, limit)
}
