package route

import (
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// The phones of a failed entry are rescued by a successor in ID order that no other group uses, since one core has time
// for the handshakes of only one group. Failed and live entries pair up like opening and closing parentheses, which is
// also the result of chain.View.GetAssignedEntry:
//
//	entries    A  B  C  D  E  F        A, B and E have failed
//	           (  (  )  )  (  )        B's phones go to C, A's to D, and E's to F

// MaxRescueDistance is the number of predecessors that an entry watches.
const MaxRescueDistance = 7

// WatchStartPercent of a slot is when entries begin to watch their predecessors.
const WatchStartPercent = 70

// RescueSet has bit d-1 set if an entry takes the phones of its predecessor at distance d.
type RescueSet uint8

// Has reports whether the set holds distance, which is at least 1.
func (s RescueSet) Has(distance int) bool { return s>>(distance-1)&1 != 0 }

// SelectRescued returns the RescueSet of a live entry, given its predecessors from the nearest on. The farthest has no
// later chance, so it is taken as a second group if it is still unpaired.
func SelectRescued(predecessors []chain.ValidatorID, silent chain.Bitmap) RescueSet {
	var unpaired []int // distances, descending
	for distance := len(predecessors); distance > 0; distance-- {
		if silent.Has(predecessors[distance-1]) {
			unpaired = append(unpaired, distance)
		} else if len(unpaired) > 0 {
			unpaired = unpaired[:len(unpaired)-1]
		}
	}
	if len(unpaired) == 0 {
		return 0
	}
	rescued := RescueSet(1) << (unpaired[len(unpaired)-1] - 1)
	if unpaired[0] == len(predecessors) {
		rescued |= 1 << (unpaired[0] - 1)
	}
	return rescued
}

// IsRescueDistance reports whether the successor at distance, of successorCount, can be a failed entry's rescuer.
func IsRescueDistance(distance, successorCount int) bool {
	return distance <= MaxRescueDistance && (distance%2 == 1 || distance == successorCount)
}

// GetLateBoundary returns how long after a slot boundary the delays of rescued packets start.
func GetLateBoundary(parameters *chain.Parameters) time.Duration {
	return parameters.HandoffOffset + parameters.BlockInterval/200
}
