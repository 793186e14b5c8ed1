package history

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/longtest"
	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestNoSavedBlockBecomesUnreadable")
	seedCount = flag.Uint64("seeds", longtest.Choose[uint64](1, 4), "number of seeds of TestNoSavedBlockBecomesUnreadable")
)

// diskContents is what a validator has of one segment after a power loss, found without the Service's help.
type diskContents struct {
	isWhole, hasIndex bool
	columns           columnSet
}

func inspectDisk(data, shareFS *vfs.Memory, start uint64) (contents diskContents) {
	data, shareFS = data.Clone(), shareFS.Clone()
	data.Crash(nil)
	shareFS.Crash(nil)
	if log, err := store.OpenBlockLogReadOnly(data); err == nil {
		report, err := log.VerifySegment(start)
		contents.isWhole = err == nil && report.IntactCount == countBlocks(start)
	}
	if durable, err := openShare(shareFS, testPieceSize, chain.Hash{}); err == nil {
		_, _ = durable.scrubSegment(start, func() error { return nil })
		files := durable.getFiles(start)
		if files.hasIndex() {
			contents.hasIndex, contents.columns = true, files.columns
		}
	}
	return contents
}

// isReadable reports whether the disks of the validators outside failed give the whole segment.
func isReadable(disks map[chain.ValidatorID]diskContents, failed chain.Bitmap) bool {
	var columns columnSet
	for id, contents := range disks {
		if failed.Has(id) {
			continue
		}
		if contents.isWhole {
			return true
		}
		for column := range contents.columns.all() {
			columns.add(column)
		}
	}
	return columns.count() >= dataColumnCount
}

// isTolerated states the requirement independently of type plan.
func isTolerated(roster *chain.Roster, failed chain.Bitmap) bool {
	failed = failed.Intersect(roster.Occupied())
	return 2*failed.Count() <= roster.Occupied().Count() || 3*roster.SumStake(failed) <= roster.TotalStake()
}

// extendFailures adds members to failed, in the given order, for as long as the failure is tolerated.
func extendFailures(roster *chain.Roster, failed chain.Bitmap, order []chain.ValidatorID) chain.Bitmap {
	for _, id := range order {
		extended := failed
		extended.Set(id)
		if isTolerated(roster, extended) {
			failed = extended
		}
	}
	return failed
}

// simulation injects faults for as long as the faulty validators are a tolerated failure.
type simulation struct {
	*testNetwork
	counts map[string]int

	faultMutex sync.Mutex
	// damaged holds the members that have lost or never had a part of the history, until their disks show it all.
	damaged, liars chain.Bitmap
	removalCount   int
}

func (s *simulation) inspectDisks(start uint64) map[chain.ValidatorID]diskContents {
	disks := make(map[chain.ValidatorID]diskContents)
	for _, v := range s.listValidators() {
		var data, shareFS *vfs.Memory
		s.update(func() { data, shareFS = v.data, v.shareFS })
		disks[v.id] = inspectDisk(data, shareFS, start)
	}
	return disks
}

// checkRemoval requires the columns alone to survive the present faults and the worst further ones.
func (s *simulation) checkRemoval(v *testValidator, start uint64) {
	s.faultMutex.Lock()
	defer s.faultMutex.Unlock()
	s.removalCount++
	var roster *chain.Roster
	s.update(func() { roster = s.roster })
	disks := s.inspectDisks(start)
	for id, contents := range disks {
		contents.isWhole = false
		disks[id] = contents
	}
	order := slices.Sorted(maps.Keys(disks))
	countColumns := func(id chain.ValidatorID) uint64 { return uint64(disks[id].columns.count()) }
	for _, compare := range []func(a, b chain.ValidatorID) int{
		func(a, b chain.ValidatorID) int { return cmp.Compare(countColumns(b), countColumns(a)) },
		func(a, b chain.ValidatorID) int {
			return cmp.Compare(countColumns(b)*roster.Members[a].Stake, countColumns(a)*roster.Members[b].Stake)
		},
	} {
		rand.Shuffle(len(order), func(a, b int) { order[a], order[b] = order[b], order[a] })
		slices.SortStableFunc(order, compare)
		if failed := extendFailures(roster, s.liars.Union(s.damaged), order); !isReadable(disks, failed) {
			s.t.Errorf("%s deleted segment %d, which does not survive the loss of %v",
				v.member.Name, start, slices.Collect(failed.All()))
		}
	}
}

// checkDisks requires every complete segment to be readable without the liars, and notes who has been repaired.
func (s *simulation) checkDisks() {
	synctest.Wait()
	p, incomplete := newPlan(s.roster), chain.Bitmap{}
	for start := uint64(0); getLastHeight(start) <= s.getHeight(); start += store.HeightsPerSegment {
		disks := s.inspectDisks(start)
		if !isReadable(disks, s.liars) {
			s.t.Fatalf("segment %d is unreadable after %v", start, s.counts)
		}
		for id, contents := range disks {
			if !p.getColumns(id).subtract(contents.columns).isEmpty() || !p.isSpread && !contents.isWhole {
				incomplete.Set(id)
			}
		}
	}
	s.faultMutex.Lock()
	defer s.faultMutex.Unlock()
	s.damaged = s.damaged.Intersect(incomplete)
}

// markFaulty adds id to set, unless the faulty members of roster would then exceed what is tolerated.
func (s *simulation) markFaulty(set *chain.Bitmap, id chain.ValidatorID, roster *chain.Roster) bool {
	s.faultMutex.Lock()
	defer s.faultMutex.Unlock()
	faulty := s.liars.Union(s.damaged)
	faulty.Set(id)
	if isTolerated(roster, faulty) {
		set.Set(id)
	}
	return isTolerated(roster, faulty)
}

func (s *simulation) damageFile(disk *vfs.Memory) {
	names, _ := disk.ListFiles()
	if len(names) == 0 {
		return
	}
	name := names[s.random.IntN(len(names))]
	if s.random.IntN(4) == 0 && name[0] == '0' {
		_ = disk.Remove(name)
	} else {
		disk.FlipBit(name, s.random.Uint64())
	}
}

// changeMember sets the member id, unless that or the present faults would not be tolerated.
func (s *simulation) changeMember(id chain.ValidatorID, member chain.Member) {
	members := append(slices.Clone(s.roster.Members), chain.Member{})
	members[id] = member
	next := newRoster(s.t, s.roster.Epoch+1, members)
	witness := s.listValidators()[0]
	for _, v := range s.listValidators() {
		if v.stop != nil && v.id != id {
			witness = v
		}
	}
	if next.Occupied().Count() < 6 || witness.stop == nil || witness.service.CheckRoster(s.t.Context(), next, chain.Bitmap{}, time.Now()) != nil {
		return
	}
	if s.markFaulty(&s.damaged, id, s.roster) && s.markFaulty(&s.damaged, id, next) {
		s.changeRoster(map[chain.ValidatorID]chain.Member{id: member})
	}
}

// fillDisks makes either random members, or those with the most stake, fall behind with their shares. Deletions
// then happen with few confirmations to spare.
func (s *simulation) fillDisks() {
	validators := s.listValidators()
	slices.SortFunc(validators, func(a, b *testValidator) int {
		return cmp.Compare(s.roster.Members[b.id].Stake, s.roster.Members[a.id].Stake)
	})
	if s.random.IntN(2) == 0 {
		s.random.Shuffle(len(validators), reflect.Swapper(validators))
	}
	fullCount := len(validators)/4 + s.random.IntN(len(validators)/2)
	for index, v := range validators {
		v.shareFS.SetCapacity(math.MaxInt64)
		if index < fullCount {
			v.shareFS.SetCapacity(1)
		}
	}
}

func (s *simulation) injectFault() {
	validators := s.listValidators()
	v := validators[s.random.IntN(len(validators))]
	markDamaged := func() bool { return s.markFaulty(&s.damaged, v.id, s.roster) }
	faults := []struct {
		name   string
		inject func()
	}{
		{"power loss", func() { s.stopValidator(v) }},
		{"power loss on all", func() {
			for _, other := range validators {
				s.stopValidator(other)
			}
			s.startAll()
		}},
		{"interrupted write", func() { v.shareFS.HaltAfter(s.random.IntN(60)) }},
		{"failed fsync", func() { v.shareFS.FailNextSync() }},
		{"wipe", func() {
			if markDamaged() {
				s.wipeValidator(v)
			}
		}},
		{"damaged share", func() {
			if markDamaged() {
				s.damageFile(v.shareFS)
				s.damageFile(v.shareFS)
			}
		}},
		{"damaged block log", func() {
			if markDamaged() {
				s.damageFile(v.data)
			}
		}},
		{"lie", func() {
			if s.liars.Count() < len(validators)/4 && s.markFaulty(&s.liars, v.id, s.roster) {
				s.update(func() { v.behavior = behavior(1 + s.random.IntN(int(behaviorCount)-1)) })
			}
		}},
		{"replacement", func() { s.changeMember(v.id, s.createMember(v.member.Stake)) }},
		{"removal", func() { s.changeMember(v.id, chain.Member{}) }},
		{"addition", func() {
			id := slices.Index(append(slices.Clone(s.roster.Members), chain.Member{}), chain.Member{})
			s.changeMember(chain.ValidatorID(id), s.createMember(v.member.Stake))
		}},
		{"stake change", func() {
			member := v.member
			member.Stake = 1 + s.random.Uint64N(s.roster.TotalStake()/2)
			s.changeMember(v.id, member)
		}},
	}
	fault := faults[s.random.IntN(len(faults))]
	s.counts[fault.name]++
	fault.inject()
}

func drawStakes(random *rand.Rand) []uint64 {
	stakes := listEqualStakes(7 + random.IntN(14))
	switch random.IntN(3) {
	case 0: // A third of the stake is most of the nodes.
		for index := range 2 + random.IntN(3) {
			stakes[index] = 200
		}
	case 1:
		for index := range stakes {
			stakes[index] = 1000 / uint64(index+1)
		}
	}
	return stakes
}

func runSimulation(t *testing.T, seed uint64) {
	const stepCount, blocksPerStep = 40, 90
	s := &simulation{
		testNetwork: newTestNetwork(t, seed, drawStakes(rand.New(rand.NewPCG(seed, 1)))),
		counts:      map[string]int{},
	}
	s.onRemove, s.lossRate = s.checkRemoval, 0.01
	s.validators[1].keepsFullCopy = seed%4 == 0
	s.startAll()
	for step := range stepCount {
		if step%9 == 0 {
			s.fillDisks()
		}
		s.extendChain(blocksPerStep, nil)
		for range s.random.IntN(4) {
			s.injectFault()
		}
		s.runSlots(1 + s.random.IntN(12))
		for _, v := range s.listValidators() {
			if s.random.IntN(8) == 0 {
				s.stopValidator(v)
			}
			if s.random.IntN(3) > 0 {
				s.startValidator(v)
			}
		}
		if step%4 == 0 {
			s.checkDisks()
		}
	}

	// Without further faults, everything is repaired and every old segment is deleted.
	for _, v := range s.listValidators() {
		s.stopValidator(v)
		s.update(func() { v.behavior, s.lossRate = answersTruthfully, 0 })
		v.shareFS.SetCapacity(math.MaxInt64)
		s.startValidator(v)
	}
	s.extendChain(1, nil)
	s.extendChain(1, nil)
	s.runSlots(4 * surveyIntervalSlots)
	s.runUntil(600, s.findIncompleteShare)
	s.checkDisks()

	// Every block can then be read while the most harmful members lie.
	order := slices.Collect(s.roster.Occupied().All())
	slices.SortFunc(order, func(a, b chain.ValidatorID) int {
		return (1 - 2*int(seed%2)) * cmp.Compare(s.roster.Members[a].Stake, s.roster.Members[b].Stake)
	})
	failed := extendFailures(s.roster, chain.Bitmap{}, order)
	for id := range failed.All() {
		s.update(func() { s.validators[id].behavior = behavior(1 + s.random.IntN(int(behaviorCount)-1)) })
	}
	for id := range s.roster.Occupied().Subtract(failed).All() {
		s.requireAllBlocks(s.validators[id])
		break
	}
	s.faultMutex.Lock()
	defer s.faultMutex.Unlock()
	t.Logf(
		"%d members, %d roster changes, %d lying at the end, %d deletions, faults %v",
		len(order),
		s.roster.Epoch,
		failed.Count(),
		s.removalCount,
		s.counts,
	)
}

// The seed fixes the roster, the blocks and the faults, but not the interleaving of goroutines or the choice of peers.
func TestNoSavedBlockBecomesUnreadable(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runSimulation(t, seed) })
		})
	}
}
