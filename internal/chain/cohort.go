package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"time"
)

const (
	// MaxCohortCount bounds Parameters.CohortCount.
	MaxCohortCount = 64
	// MinCohortSize is the number of online phones, in the whole network, that each cohort should have.
	MinCohortSize = 60_000

	// Cohorts' boundaries are cohortStepPermille of a slot apart, which is what an entry's uplink needs for the packets
	// of one cohort. All lie within maxCohortSpanPermille.
	cohortStepPermille, maxCohortSpanPermille = 17, 255
)

// Cohort is the set of phones whose hashed device seeds start with the same bits. Their packets mix with each other,
// and their replies return together (journal/cohorts.md).
//
// Cohorts are the nodes of a binary tree, numbered level by level. So the zero value holds all phones, two cohorts are
// nested or disjoint, and a cohort's timing does not depend on the parameters that a validator or a phone has.
type Cohort uint8

// NewCohort returns the cohort with index among count, which is a power of two up to MaxCohortCount.
func NewCohort(index, count int) Cohort { return Cohort(count - 1 + index) }

// IsValid reports whether c is a result of NewCohort. The other methods require that.
func (c Cohort) IsValid() bool { return c < 2*MaxCohortCount-1 }

// GetCount returns the number of cohorts of the partition that c belongs to.
func (c Cohort) GetCount() int { return 1 << (bits.Len8(uint8(c)+1) - 1) }

// GetIndex returns the position of c in that partition. Index 0 has the earliest boundary.
func (c Cohort) GetIndex() int { return int(c) + 1 - c.GetCount() }

// GetLeaves returns one bit for each of the MaxCohortCount smallest cohorts, which is set if c contains it.
func (c Cohort) GetLeaves() uint64 {
	width := MaxCohortCount / c.GetCount()
	return (1<<width - 1) << (c.GetIndex() * width)
}

// FindLastOverlap returns the index of the last among count cohorts that shares phones with c.
func (c Cohort) FindLastOverlap(count int) int { return ((c.GetIndex()+1)*count - 1) / c.GetCount() }

// GetOffset returns how long before the start of a slot of length blockInterval the boundary of c is. It is 0 for the
// last cohort.
func (c Cohort) GetOffset(blockInterval time.Duration) time.Duration {
	stepCount := time.Duration(c.GetCount() - 1)
	step := min(blockInterval/1000*cohortStepPermille, blockInterval/1000*maxCohortSpanPermille/max(stepCount, 1))
	return step * (stepCount - time.Duration(c.GetIndex()))
}

// GetCohortCount returns CohortCount, or 1 if that is 0.
func (p *Parameters) GetCohortCount() int { return max(p.CohortCount, 1) }

// GetCohortSpan returns the offset of the first cohort.
func (p *Parameters) GetCohortSpan() time.Duration {
	return NewCohort(0, p.GetCohortCount()).GetOffset(p.BlockInterval)
}

// SelectCohort returns the cohort of the device with the given random seed. It is independent of the home entry.
func (p *Parameters) SelectCohort(deviceSeed uint64) Cohort {
	return NewCohort(int(selectLeaf(deviceSeed))*p.GetCohortCount()>>8, p.GetCohortCount())
}

// selectLeaf returns the bits whose prefixes are the indexes of a device's cohorts.
func selectLeaf(deviceSeed uint64) uint8 {
	return sha256.Sum256(binary.BigEndian.AppendUint64([]byte("mixledger cohort v1\x00"), deviceSeed))[0]
}

// AdviseCohortCount returns the greatest cohort count that leaves MinCohortSize of phoneCount phones in each, or 1.
func AdviseCohortCount(phoneCount int) int {
	return 1 << (bits.Len(uint(min(max(phoneCount/MinCohortSize, 1), MaxCohortCount))) - 1)
}
