//go:build !shorthistory

package store

const (
	// HeightsPerSegment is the number of consecutive heights in one segment file.
	HeightsPerSegment = 1024
	// RecentBlockCount is the number of blocks that every validator keeps whole: a week of 10 s slots.
	RecentBlockCount = 60_480
)
