package history

import (
	"maps"
	"math"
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
	// DaysUntilFull assumes that blocks keep the mean size of the recent ones.
	DaysUntilFull int `json:"days_until_full"`
}

func (s *Service) getAvailableMembers(t *tip) chain.Bitmap {
	members := s.getReachablePeers(t)
	if t.roster.Has(t.self) {
		members.Set(t.self)
	}
	return members
}

func (s *Service) copySegmentStates() (segments map[uint64]segmentState, bytesPerBlock float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.segments), s.bytesPerBlock
}

// GetStatus returns the status of a validator with freeBytes left on its disk. It reads no file.
func (s *Service) GetStatus(freeBytes uint64) Status {
	t := s.tip.Load()
	segments, bytesPerBlock := s.copySegmentStates()
	members := s.getAvailableMembers(t)
	status := Status{IsSpread: t.isSpread, SegmentCount: int(t.countSegments()), Redundancy: math.Inf(1)}
	overdueCount := 0
	for start := uint64(0); getLastHeight(start) <= t.height; start += store.HeightsPerSegment {
		state, files := segments[start], s.share.getFiles(start)
		hasShare := !t.isSpread || files.hasIndex() && t.getColumns(t.self).subtract(files.columns).isEmpty()
		if hasShare && (state.isWhole || !s.keepsAllBlocks(t)) {
			status.HeldCount++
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
		status.Redundancy = float64(members.Count())
	}
	// One segment is overdue for a moment whenever it stops being recent.
	isDeleting := !s.keepsAllBlocks(t) && overdueCount <= 1
	status.DaysUntilFull = s.estimateDaysUntilFull(t, float64(freeBytes), bytesPerBlock, isDeleting)
	return status
}

func (s *Service) estimateDaysUntilFull(t *tip, freeBytes, bytesPerBlock float64, isDeleting bool) int {
	if bytesPerBlock == 0 {
		return MaxDaysUntilFull
	}
	var shareBytes float64
	if t.isSpread {
		shareBytes = proofSize + bytesPerBlock*float64(t.getColumns(t.self).count())/dataColumnCount
	}
	blockCount := freeBytes / (bytesPerBlock + shareBytes)
	// The block log grows until it holds the recent blocks.
	growingCount := float64(s.config.RecentBlockCount - min(t.height, s.config.RecentBlockCount))
	if isDeleting && blockCount > growingCount {
		blockCount = (freeBytes - growingCount*bytesPerBlock) / shareBytes
	}
	return int(min(blockCount*t.getSlotLength().Hours()/(24*time.Hour).Hours(), MaxDaysUntilFull))
}

// measureBlockSize updates the mean size of the recent blocks that the block log holds.
func (s *Service) measureBlockSize(t *tip) {
	size, count := s.config.Blocks.MeasureRecords(t.height-min(t.height, s.config.RecentBlockCount), t.height)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.bytesPerBlock = float64(size) / float64(max(count, 1))
}
