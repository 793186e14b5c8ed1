package history

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
)

// columnSet is a set of the columnCount columns of a segment.
type columnSet [columnCount / 8]byte

func (s *columnSet) has(column int) bool { return s[column/8]&(1<<(column%8)) != 0 }
func (s *columnSet) add(column int)      { s[column/8] |= 1 << (column % 8) }
func (s *columnSet) remove(column int)   { s[column/8] &^= 1 << (column % 8) }
func (s columnSet) isEmpty() bool        { return s == columnSet{} }

func (s columnSet) count() (count int) {
	for _, word := range s {
		count += bits.OnesCount8(word)
	}
	return count
}

func (s columnSet) subtract(other columnSet) columnSet {
	for index := range s {
		s[index] &^= other[index]
	}
	return s
}

func (s columnSet) all() iter.Seq[int] {
	return func(yield func(int) bool) {
		for column := range columnCount {
			if s.has(column) && !yield(column) {
				return
			}
		}
	}
}

const (
	// creditUnit is the credit of one column. The members that are assigned the same column divide it, so the
	// credits of any set of members never exceed its distinct columns.
	creditUnit     = 1 << 12
	requiredCredit = dataColumnCount * creditUnit
	// A plan exceeds requiredCredit by these margins, so that copies can be deleted while some members are offline.
	plannedNodeCredit  = 2 * requiredCredit
	plannedStakeCredit = 3 * requiredCredit / 2
	// selfSufficientCredit is that of a member with dataColumnCount columns. It decodes alone, so any value is sound.
	selfSufficientCredit = 4 * requiredCredit
)

// plan assigns columns to the members of one roster. It is a function of the roster, and immutable.
//
// The tolerated failures are any members with at most a third of the stake, or else any half of the members.
type plan struct {
	roster *chain.Roster
	// isSpread is false if the roster is too small to save space. No member then has a column.
	isSpread bool
	// assignments is indexed by validator ID.
	assignments []assignment
}

type assignment struct {
	columns columnSet
	stake   uint64
	// nodeCredit divides shared columns equally, and stakeCredit in proportion to stake.
	nodeCredit, stakeCredit uint64
}

// newPlan returns the first plan with both margins. It tries few columns for everyone first, and for each such
// minimum few columns for stake.
func newPlan(roster *chain.Roster) *plan {
	for minColumns := 1; minColumns < dataColumnCount; minColumns *= 2 {
		for _, stakeColumns := range [...]uint64{0, 16, 24, 32, 48, 64, 96, 128, 192} {
			p := &plan{roster: roster, isSpread: true, assignments: assignColumns(roster, minColumns, stakeColumns)}
			if p.computeNodeCredit(roster.Occupied()) < plannedNodeCredit {
				break
			}
			if p.computeStakeCredit(roster.Occupied()) >= plannedStakeCredit {
				return p
			}
		}
	}
	return &plan{roster: roster, assignments: make([]assignment, len(roster.Members))}
}

// assignColumns gives each member its part of stakeColumns, and at least minColumns. A member's columns are
// consecutive and start at its ID with the bits reversed. They therefore survive changes of other members, and the
// lowest 2^n IDs are evenly spaced.
func assignColumns(roster *chain.Roster, minColumns int, stakeColumns uint64) []assignment {
	assignments := make([]assignment, len(roster.Members))
	var holders [columnCount][]*assignment
	for id := range roster.Occupied().All() {
		member := &assignments[id]
		member.stake = roster.Members[id].Stake
		count := min(max(minColumns, int(member.stake*stakeColumns/roster.TotalStake())), dataColumnCount)
		for offset := range count {
			column := getAssignedColumn(id, offset)
			member.columns.add(column)
			if count < dataColumnCount {
				holders[column] = append(holders[column], member)
			}
		}
		if count == dataColumnCount {
			member.nodeCredit, member.stakeCredit = selfSufficientCredit, selfSufficientCredit
		}
	}
	for _, members := range &holders {
		var stake uint64
		for _, member := range members {
			stake += member.stake
		}
		for _, member := range members {
			member.nodeCredit += creditUnit / uint64(len(members))
			member.stakeCredit += creditUnit * member.stake / stake
		}
	}
	return assignments
}

func getAssignedColumn(id chain.ValidatorID, offset int) int {
	return (reverseBits(int(id)) + offset) % columnCount
}

// getColumns returns the columns of id, which need not be a member.
func (p *plan) getColumns(id chain.ValidatorID) columnSet {
	if !p.roster.Has(id) {
		return columnSet{}
	}
	return p.assignments[id].columns
}

func (p *plan) listAssignments(members chain.Bitmap) (assignments []*assignment) {
	for id := range members.Intersect(p.roster.Occupied()).All() {
		assignments = append(assignments, &p.assignments[id])
	}
	return assignments
}

func (p *plan) getToleratedNodeCount() int { return (p.roster.Occupied().Count() + 1) / 2 }

// computeNodeCredit returns the least credit that holders retain when any half of the members fail.
func (p *plan) computeNodeCredit(holders chain.Bitmap) (credit uint64) {
	members := p.listAssignments(holders)
	slices.SortFunc(members, func(a, b *assignment) int { return cmp.Compare(b.nodeCredit, a.nodeCredit) })
	for _, member := range members[min(len(members), p.getToleratedNodeCount()):] {
		credit += member.nodeCredit
	}
	return credit
}

// computeStakeCredit returns a lower bound of the credit that holders retain when any third of the stake fails. It
// solves the fractional knapsack problem, in integers so that all architectures derive the same plan.
func (p *plan) computeStakeCredit(holders chain.Bitmap) (credit uint64) {
	members := p.listAssignments(holders)
	slices.SortStableFunc(members, func(a, b *assignment) int {
		highA, lowA := bits.Mul64(a.stakeCredit, b.stake)
		highB, lowB := bits.Mul64(b.stakeCredit, a.stake)
		return cmp.Or(cmp.Compare(highB, highA), cmp.Compare(lowB, lowA))
	})
	toleratedStake := p.roster.TotalStake() / 3
	remainingStake := toleratedStake
	for _, member := range members {
		var failedStake uint64
		if member.stake <= toleratedStake {
			failedStake = min(member.stake, remainingStake)
		}
		remainingStake -= failedStake
		high, low := bits.Mul64(member.stakeCredit, member.stake-failedStake)
		retainedCredit, _ := bits.Div64(high, low, member.stake)
		credit += retainedCredit
	}
	return credit
}

// isDurable reports whether a segment can be decoded after any tolerated failure, if holders have all their columns.
func (p *plan) isDurable(holders chain.Bitmap) bool {
	return p.isSpread && min(p.computeNodeCredit(holders), p.computeStakeCredit(holders)) >= requiredCredit
}

// includesCorrectMember reports whether no tolerated failure covers all of members.
func (p *plan) includesCorrectMember(members chain.Bitmap) bool {
	members = members.Intersect(p.roster.Occupied())
	return members.Count() > p.getToleratedNodeCount() && p.roster.SumStake(members) > p.roster.TotalStake()/3
}
