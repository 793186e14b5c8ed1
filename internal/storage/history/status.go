package history

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/storage/store"
)

const (
	// proofSize is the approximate size of a block proof, which every validator keeps.
	proofSize = 330
	// MaxDaysUntilFull stands for a disk that does not fill.
	MaxDaysUntilFull = 36_500
)

// Status describes the complete segments, by the latest survey of the peers.
type Status struct {
	// IsSpread is false if the network is so small that every validator keeps every block.
	IsSpread     bool `json:"spread"`
	SegmentCount int  `json:"segments"`
	// HeldCount is the number of segments of which this validator holds all that it should.
	HeldCount int `json:"held_segments"`
	// WholeCount is the number of surveyed segments that it has not deleted from its block log.
	WholeCount int `json:"whole_segments"`
	// Redundancy is the size of what reachable members hold of a segment, in copies, for the surveyed segment with
	// the least. A segment cannot be read below 1.
	Redundancy float64 `json:"redundancy"`
	// AtRiskCount is the number of surveyed segments that the loss of a third of the stake, or of half of the
	// members, could make unreadable.
	AtRiskCount int `json:"at_risk_segments"`
	// UnsurveyedCount is the number of segments whose redundancy is unknown. If all are, Redundancy is 0.
	UnsurveyedCount int `json:"unsurveyed_segments"`
	// DaysUntilFull assumes that future and unfetched blocks have the mean size of the recent ones.
	DaysUntilFull int `json:"days_until_full"`
}

// logUsage is the latest measurement of the block log.
type logUsage struct {
	// bytesPerBlock is the mean size of the recent blocks.
	bytesPerBlock float64
	// segmentStarts lists the segments that have a file, in ascending order.
	segmentStarts []uint64
}

func (s *Service) getAvailableMembers(t *tip) chain.Bitmap {
	members := s.getReachablePeers(t)
	if t.roster.Has(t.self) {
		members.Set(t.self)
	}
	return members
}

func (s *Service) copySegmentStates() (segments map[uint64]segmentState, usage logUsage) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.segments), s.logUsage
}

// GetStatus returns the status of a validator with freeBytes left on its disk. It reads no file.
func (s *Service) GetStatus(freeBytes uint64) Status {
	t := s.tip.Load()
	segments, usage := s.copySegmentStates()
	members := s.getAvailableMembers(t)
	status := Status{IsSpread: t.isSpread, SegmentCount: int(t.countSegments()), Redundancy: math.Inf(1)}
	overdueCount, unfetchedBytes := 0, 0.0
	for start := uint64(0); getLastHeight(start) <= t.height; start += store.HeightsPerSegment {
		state, files := segments[start], s.share.getFiles(start)
		hasShare := !t.isSpread || files.hasIndex() && t.getColumns(t.self).subtract(files.columns).isEmpty()
		if hasShare && (state.isWhole || !s.keepsAllBlocks(t)) {
			status.HeldCount++
		}
		// A segment that awaits conversion frees more than its share takes.
		_, hasFile := slices.BinarySearch(usage.segmentStarts, start)
		if !hasShare && (!hasFile || s.keepsAllBlocks(t)) {
			unfetchedBytes += store.HeightsPerSegment * t.computeShareBytes(usage.bytesPerBlock)
		}
		if !hasFile && (s.keepsAllBlocks(t) || s.isRecent(t, start)) {
			unfetchedBytes += store.HeightsPerSegment * usage.bytesPerBlock
		}
		if state.surveyedRoster == nil {
			status.UnsurveyedCount++
		}
		if state.isLogged {
			status.WholeCount++
		}
		if state.isLogged && !s.isRecent(t, start) {
			overdueCount++
		}
	}
	counts := countByAvailability(segments, t.roster, members)
	for available, count := range counts {
		status.Redundancy = min(status.Redundancy, available.computeRedundancy())
		if !t.isDurable(available.listShareHolders(t.plan)) && !t.includesCorrectMember(available.wholeHolders) {
			status.AtRiskCount += count
		}
	}
	if len(counts) == 0 {
		status.Redundancy = 0
	}
	// One segment is overdue for a moment whenever it stops being recent.
	isDeleting := !s.keepsAllBlocks(t) && overdueCount <= 1
	remainingBytes := max(0, float64(freeBytes)-unfetchedBytes)
	status.DaysUntilFull = s.estimateDaysUntilFull(t, remainingBytes, usage.bytesPerBlock, isDeleting)
	return status
}

// computeShareBytes returns the size of this validator's share of a block of blockBytes.
func (t *tip) computeShareBytes(blockBytes float64) float64 {
	if !t.isSpread {
		return 0
	}
	return proofSize + blockBytes*float64(t.getColumns(t.self).count())/dataColumnCount
}

func (s *Service) estimateDaysUntilFull(t *tip, freeBytes, bytesPerBlock float64, isDeleting bool) int {
	if bytesPerBlock == 0 {
		return MaxDaysUntilFull
	}
	shareBytes := t.computeShareBytes(bytesPerBlock)
	blockCount := freeBytes / (bytesPerBlock + shareBytes)
	// The block log grows until it holds the recent blocks.
	growingCount := float64(s.config.RecentBlockCount - min(t.height, s.config.RecentBlockCount))
	if isDeleting && blockCount > growingCount {
		blockCount = (freeBytes - growingCount*bytesPerBlock) / shareBytes
	}
	return int(min(blockCount*t.getSlotLength().Hours()/(24*time.Hour).Hours(), MaxDaysUntilFull))
}

// measureLogUsage updates s.logUsage, unless the block log cannot be listed.
func (s *Service) measureLogUsage(t *tip) {
	starts, err := s.config.Blocks.ListSegments()
	if err != nil {
		return
	}
	size, count := s.config.Blocks.MeasureRecords(t.height-min(t.height, s.config.RecentBlockCount), t.height)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.logUsage = logUsage{float64(size) / float64(max(count, 1)), starts}
}
