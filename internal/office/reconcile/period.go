package reconcile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"
)

// maxMedianRadius is the number of blocks on each side of a height that count for its median time.
const maxMedianRadius = 4

// Bounds limits a report to a period. A zero field sets no limit.
type Bounds struct {
	FirstHeight, LastHeight uint64
	// Start is inclusive and End exclusive. A block's time is the start of its slot.
	Start, End time.Time
}

// Period is a range of blocks. It is empty if FirstHeight is LastHeight + 1.
type Period struct{ FirstHeight, LastHeight uint64 }

// FindPeriod returns the blocks of the archive within bounds.
func (a *Archive) FindPeriod(bounds Bounds) (Period, error) {
	height := a.Last.Header.Height
	switch required := max(bounds.FirstHeight, bounds.LastHeight); {
	case bounds.LastHeight != 0 && bounds.LastHeight < bounds.FirstHeight:
		return Period{}, fmt.Errorf("heights %d to %d are not a range", bounds.FirstHeight, bounds.LastHeight)
	case !bounds.End.IsZero() && !bounds.Start.Before(bounds.End):
		return Period{}, errors.New("the period ends before it starts")
	case required > height:
		return Period{}, fmt.Errorf("%s ends at height %d, before height %d", a.path, height, required)
	case bounds.Start.After(a.Last.GetTime()):
		return Period{}, fmt.Errorf("%s ends at %s, before the period; export the chain again", a.path, a.Last.GetTime().Format(time.RFC3339))
	case bounds.End.After(a.Last.GetTime().Add(time.Nanosecond)) && bounds.LastHeight == 0:
		return Period{}, fmt.Errorf("%s ends at %s, before the period does; export the chain again once it is over, or omit --to for a report up to that time",
			a.path, a.Last.GetTime().Format(time.RFC3339))
	}
	period := Period{max(bounds.FirstHeight, 1), cmp.Or(bounds.LastHeight, height)}
	startCount, startError := a.countBlocksBefore(bounds.Start, 0)
	endCount, endError := a.countBlocksBefore(bounds.End, height)
	period.LastHeight = min(period.LastHeight, endCount)
	period.FirstHeight = min(max(period.FirstHeight, startCount+1), period.LastHeight+1)
	return period, errors.Join(startError, endError)
}

// countBlocksBefore returns defaultCount for the zero limit.
func (a *Archive) countBlocksBefore(limit time.Time, defaultCount uint64) (count uint64, err error) {
	if limit.IsZero() {
		return defaultCount, nil
	}
	count = uint64(sort.Search(int(a.Last.Header.Height), func(index int) bool {
		median, readError := a.readMedianTime(uint64(index) + 1)
		err = cmp.Or(err, readError)
		return readError != nil || !median.Before(limit)
	}))
	if err != nil {
		return 0, err
	}
	if count, err = a.refineCount(count, limit); err != nil {
		return 0, err
	}
	return count, a.checkCount(count, limit)
}

// checkCount refuses count if blocks at doubling distances lie on the wrong side of limit. A run of wrong times, as
// before a correction of network time, can end the binary search at its edge.
func (a *Archive) checkCount(count uint64, limit time.Time) error {
	lastHeight := a.Last.Header.Height
	for distance := uint64(2 * maxMedianRadius); distance < lastHeight; distance *= 2 {
		for _, height := range []uint64{count + distance, count - min(count, distance)} {
			if height <= maxMedianRadius || height+maxMedianRadius > lastHeight {
				continue
			}
			median, err := a.readMedianTime(height)
			if err != nil {
				return err
			}
			if median.Before(limit) != (height <= count) {
				return fmt.Errorf("block times step back between heights %d and %d, so %s selects no single block; use --first-height and --last-height",
					min(height, count), max(height, count), limit.UTC().Format(time.RFC3339))
			}
		}
	}
	return nil
}

// refineCount returns the count near estimate that leaves the fewest blocks on the wrong side of limit. A false slot
// shifts the median of each of its neighbours by one block.
func (a *Archive) refineCount(estimate uint64, limit time.Time) (uint64, error) {
	count, errorCount, minErrorCount := min(estimate+2*maxMedianRadius, a.Last.Header.Height), 0, 0
	for height := count; height > estimate-min(estimate, 2*maxMedianRadius); height-- {
		current, err := a.readBlock(height)
		if err != nil {
			return 0, err
		}
		if current.time.Before(limit) {
			errorCount++
		} else {
			errorCount--
		}
		if errorCount < minErrorCount {
			count, minErrorCount = height-1, errorCount
		}
	}
	return count, nil
}

// readMedianTime returns the median time of the blocks around height, which is that block's time if theirs ascend.
// Before format 3 a slot was one proposer's claim, and a false one would send a binary search into the wrong half.
func (a *Archive) readMedianTime(height uint64) (time.Time, error) {
	radius := min(maxMedianRadius, height-1, a.Last.Header.Height-height)
	var times []time.Time
	for neighbour := height + radius; neighbour >= height-radius; neighbour-- {
		current, err := a.readBlock(neighbour)
		if err != nil {
			return time.Time{}, err
		}
		times = append(times, current.time)
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[radius], nil
}
