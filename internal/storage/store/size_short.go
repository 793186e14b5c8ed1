//go:build shorthistory

package store

// The build tag shorthistory makes blocks old within minutes, so that tests and benchmarks on real processes convert
// and repair them (journal/history.md). It is off because it changes the file format: never use it on a real network.
const (
	HeightsPerSegment = 16
	RecentBlockCount  = 16
)
