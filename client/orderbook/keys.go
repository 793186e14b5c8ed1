package orderbook

import (
	"crypto/rand"
	"regexp"
	"strconv"
	"time"
)

// An order ID takes 7 B, which is twice a row. A busy wallet therefore draws its keys in series, whose IDs are
// consecutive, and a packet holds only the first. The key alone still determines the ID.
//
// Validators see that two payments are of one series. Only a wallet that pays in every slot anyway starts one.

// busyKeyCount is the number of keys within one slot after which the next continues their series.
const busyKeyCount = 4

// seriesPattern matches a result of rand.Text and an index that is not 0.
var seriesPattern = regexp.MustCompile(`^([A-Z2-7]{26})\.([1-9][0-9]{0,14})$`)

// KeySource draws new keys. The zero value is ready to use.
type KeySource struct {
	firstKey string
	index    uint64
	// times holds the times of the latest keys, oldest first.
	times [busyKeyCount]time.Time
}

// DrawKey returns a key that no wallet has used. A wallet that is not online never continues a series, since its
// payments leave at unrelated times.
func (s *KeySource) DrawKey(now time.Time, slotLength time.Duration, isOnline bool) string {
	isBusy := isOnline && now.Sub(s.times[0]) < slotLength
	copy(s.times[:], s.times[1:])
	if s.times[busyKeyCount-1] = now; !isOnline {
		clear(s.times[:])
	}
	if !isBusy {
		s.firstKey, s.index = rand.Text()[:26], 0
		return s.firstKey
	}
	s.index++
	return s.firstKey + "." + strconv.FormatUint(s.index, 10)
}

// splitSeriesKey returns the first key of the series of key, and the index of key in it. Any other key is its own first.
func splitSeriesKey(key string) (firstKey string, index uint64) {
	match := seriesPattern.FindStringSubmatch(key)
	if match == nil {
		return key, 0
	}
	index, _ = strconv.ParseUint(match[2], 10, 64) // It has at most 15 digits.
	return match[1], index
}
