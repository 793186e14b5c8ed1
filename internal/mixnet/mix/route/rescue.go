package route

import (
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// RescuerCount entries after a failed one, in ID order, can take its phones' packets within the slot.
const RescuerCount = 3

// GetLateBoundary returns how long after a slot boundary the delays of those packets start.
func GetLateBoundary(parameters *chain.Parameters) time.Duration {
	return parameters.HandoffOffset + parameters.BlockInterval/200
}
