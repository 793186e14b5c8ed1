package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/ledger"
)

// validator is one vote key. A Twins validator runs on two nodes.
type validator struct {
	signer    chaintest.AdditiveSigner
	member    chain.Member
	behaviors behavior // 0 for an honest validator
}

// scenario holds the choices that a seed makes before the run starts.
type scenario struct {
	genesis    *chain.Genesis
	allocation ledger.Allocation
	validators []*validator
	// rosters is indexed by epoch, and changes[e] leads from rosters[e] to rosters[e+1].
	rosters []*chain.Roster
	changes []chain.RosterChange

	faultDuration time.Duration
	// faults holds the enabled kinds. A random subset per run reaches states that all kinds together would mask.
	faults     []faultKind
	faultCount int
	// hasQuorumShifts selects the faults of partition.go. In each shift, a member of the previous quorum suffers one of
	// stateLosses, if there are any.
	hasQuorumShifts bool
	stateLosses     []faultKind
	// hasStalls selects the faults of stall.go, and operators who end a halt. Eager ones also approve at random times.
	hasStalls, hasEagerOperators bool
	// changeTime is when roster changes are first submitted, and motionTime when proposals of them are first opened.
	changeTime, motionTime time.Duration
	maxRelaunchDelay       time.Duration
	maxLatency             time.Duration
	paymentCount           int
	maxRowCount            int
	// burstSize is the number of payments made at once. Bursts of long lists give blocks of several download chunks.
	burstSize int
	// hasLongHalt partitions the network three ways from a random time until the liveness phase.
	hasLongHalt bool
	// hasOverload selects the workload and the checks of overload.go.
	hasOverload bool
	incident    incident
}

var genesisTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

func pickElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func generateScenario(random, incidentRandom *rand.Rand) (*scenario, error) {
	s := &scenario{
		faultDuration:    time.Duration(20+random.IntN(80)) * time.Second,
		allocation:       allocation[:defaultAccountCount],
		faultCount:       1 + random.IntN(16),
		maxLatency:       pickElement[time.Duration](random, 2, 40, 150) * time.Millisecond,
		maxRelaunchDelay: 40 * time.Second,
		burstSize:        1,
		paymentCount:     2 + random.IntN(10),
		maxRowCount:      pickElement(random, 4, 4, 300, 300, 2000),
	}
	validatorCount := pickElement(random, 4, 4, 4, 4, 5, 6, 6, 7, 7, 10)
	// The expensive variants are rare.
	switch choice := random.IntN(100); {
	case choice < 1:
		validatorCount = 30
	case choice < 3:
		s.paymentCount, s.burstSize, s.maxRowCount = 2, 24, ledger.MaxRows
	case choice < 6:
		s.hasLongHalt, s.faultDuration = true, 10*time.Minute
	case choice == 6 && random.IntN(2) == 0:
		s.enableOverload(random)
	case choice >= 70:
		validatorCount = pickElement(random, 4, 4, 4, 4, 4, 5, 7)
		s.enableStalls(random)
	case choice < 40:
		validatorCount = pickElement(random, 4, 4, 4, 4, 4, 4, 5, 7)
		s.enableQuorumShifts(random)
	}
	validatorCount = s.drawIncident(incidentRandom, validatorCount)
	maxStake := pickElement(random, 1, 1, 3, 20)
	if (s.hasQuorumShifts || s.hasStalls) && random.IntN(3) > 0 {
		maxStake = 1
	}
	for range validatorCount {
		s.addValidator(1 + random.IntN(maxStake))
	}
	if err := s.createGenesis(random); err != nil {
		return nil, err
	}
	s.changeTime = time.Duration(random.Int64N(int64(s.faultDuration))) >> random.IntN(6)
	changeCount := pickElement(random, 0, 0, 0, 1, 2)
	switch {
	case s.hasQuorumShifts || s.incident == incidentMassRestore:
		changeCount = pickElement(random, 0, 0, 2, 4)
	case s.incident == incidentTurnover:
		if err := s.addTurnover(); err != nil {
			return nil, err
		}
	case s.incident != incidentNone:
		changeCount = 0
	}
	for range changeCount {
		if err := s.addRosterChange(random, maxStake); err != nil {
			return nil, err
		}
	}
	permitsAdversaries := !s.hasOverload && (s.incident == incidentNone || s.incident == incidentTurnover)
	if permitsAdversaries && random.IntN(2) == 0 || s.hasQuorumShifts && random.IntN(4) > 0 ||
		s.hasStalls && random.IntN(3) == 0 {
		s.assignBehaviors(random)
	}
	for len(s.faults) == 0 {
		s.faults = slices.DeleteFunc(slices.Clone(faultKinds), func(faultKind) bool { return random.IntN(3) > 0 })
	}
	return s, nil
}

// enableOverload builds a backlog by a burst, or by a halt of 1, 5 or 15 minutes.
func (s *scenario) enableOverload(random *rand.Rand) {
	s.hasOverload, s.allocation, s.faultCount, s.maxRowCount = true, allocation, random.IntN(3), pickElement(random, 20, 200)
	if minutes := pickElement[time.Duration](random, 0, 0, 1, 1, 5, 15); minutes > 0 {
		s.hasLongHalt, s.faultDuration = true, maxFaultDuration+minutes*time.Minute
	}
	if s.faultDuration > 5*time.Minute {
		s.maxRowCount = 200 // Fewer signatures keep the run short.
	}
}

func (s *scenario) enableQuorumShifts(random *rand.Rand) {
	s.hasQuorumShifts, s.faultDuration = true, time.Duration(100+random.IntN(200))*time.Second
	s.faultCount, s.maxRowCount, s.maxRelaunchDelay = pickElement(random, 0, 0, 1, 4), 4, 10*time.Second
	s.stateLosses = pickElement(random, nil, []faultKind{faultCrash}, []faultKind{faultCrash, faultRestoreBackup},
		[]faultKind{faultWipeDisk, faultRestoreBackup}, []faultKind{faultCrash, faultWipeDisk, faultRestoreBackup})
}

func (s *scenario) enableStalls(random *rand.Rand) {
	s.hasStalls, s.hasEagerOperators = true, random.IntN(2) == 0
	s.faultDuration = time.Duration(30+random.IntN(150)) * time.Second
	s.faultCount, s.maxRowCount = pickElement(random, 0, 0, 0, 2), 4
	s.maxRelaunchDelay = pickElement(random, 100*time.Millisecond, 5*time.Second)
	s.stateLosses = pickElement(random, []faultKind{faultCrash}, []faultKind{faultRestoreRecentBackup},
		[]faultKind{faultWipeDisk}, []faultKind{faultCrash, faultRestoreRecentBackup},
		[]faultKind{faultCrash, faultWipeDisk, faultRestoreBackup, faultRestoreRecentBackup, faultReturnDisk})
}

func (s *scenario) addValidator(stake int) *validator {
	number := len(s.validators)
	signer := chaintest.AdditiveSigner(number + 1)
	key := signer.PublicKey()
	added := &validator{signer: signer, member: chain.Member{
		Name: fmt.Sprintf("v%d", number), Address: fmt.Sprintf("v%d.invalid:1", number), Stake: uint64(stake),
		VoteKey: key, Possession: signer.Sign(key[:]), LinkKey: chain.Key{1, byte(number), 1}, MixKey: chain.Key{2, byte(number), 1},
	}}
	s.validators = append(s.validators, added)
	return added
}

func (s *scenario) getValidator(key chain.VoteKey) *validator {
	return s.validators[chaintest.DecodeSigner(key)-1]
}

func (s *scenario) createGenesis(random *rand.Rand) error {
	parameters := chain.GetDefaultParameters(chain.ScheduleSlotted)
	parameters.CollectorCount = pickElement(random, 0, 1, 2, 3, 3)
	parameters.SnapshotBlocks = pickElement[uint64](random, 2, 3, 5, 60)
	parameters.MixKeyEpochBlocks = 4
	if s.hasStalls && random.IntN(2) == 0 {
		parameters.CollectorCount = 0 // Each link then decides by itself who sees a quorum.
	}
	if s.hasOverload {
		parameters.MaxBlockBytes = overloadBlockBytes
	}
	s.genesis = &chain.Genesis{Format: chain.GenesisFormat, Name: "simulation", Time: genesisTime, Parameters: parameters, AccountRoot: s.allocation.ComputeRoot()}
	for _, v := range s.validators {
		s.genesis.Members = append(s.genesis.Members, v.member)
	}
	chain.AssignLayers(s.genesis.Members)
	if err := s.genesis.Validate(); err != nil {
		return err
	}
	s.rosters = []*chain.Roster{s.genesis.Directory().Roster}
	return nil
}

// addRosterChange plans to add, remove, replace or re-stake one validator.
func (s *scenario) addRosterChange(random *rand.Rand, maxStake int) error {
	roster := s.rosters[len(s.rosters)-1]
	var change chain.RosterChange
	existing := roster.Members[pickElement(random, slices.Collect(roster.Occupied().All())...)]
	switch choice := random.IntN(6); {
	case choice == 0 || s.hasStalls && choice == 5:
		existing.Stake += uint64(pickElement(random, 1, 3) * (1 + random.IntN(maxStake)))
		change.Upsert = []chain.Member{existing}
	case choice == 1 && roster.Occupied().Count() > 4:
		change.Remove = []string{existing.Name}
	case choice >= 3:
		change.Remove = []string{existing.Name}
		fallthrough
	default:
		change.Upsert = []chain.Member{s.addValidator(1 + random.IntN(maxStake)).member}
	}
	return s.appendChange(change)
}

func (s *scenario) appendChange(change chain.RosterChange) error {
	roster := s.rosters[len(s.rosters)-1]
	change.Epoch = roster.Epoch
	next, err := roster.Apply(change, 0, 0)
	s.rosters, s.changes = append(s.rosters, next), append(s.changes, change)
	return err
}

// assignBehaviors makes as many validators Byzantine as the budget permits. In
// half of the runs it prefers small stakes, which can exceed a third by count.
func (s *scenario) assignBehaviors(random *rand.Rand) {
	candidates := slices.Clone(s.validators)
	random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	if random.IntN(2) == 0 {
		slices.SortStableFunc(candidates, func(a, b *validator) int { return int(a.member.Stake) - int(b.member.Stake) })
	}
	for _, candidate := range candidates {
		if s.isWithinFaultBudget(func(v *validator) bool { return v == candidate }) {
			if s.hasQuorumShifts && random.IntN(6) > 0 {
				candidate.behaviors = behaviorEcho | pickElement(random, 0, 0, behaviorIgnoreLocks)
				continue
			}
			if s.hasStalls && random.IntN(3) > 0 {
				candidate.behaviors = pickElement(random, behaviorStop|behaviorHideLock, behaviorEcho|behaviorIgnoreLocks)
				continue
			}
			for range 1 + random.IntN(3) {
				candidate.behaviors |= 1 << random.IntN(len(behaviorNames))
			}
			if random.IntN(3) == 0 {
				candidate.behaviors |= behaviorTwin
			}
		}
	}
}

// isWithinFaultBudget reports whether the Byzantine validators and those that
// isFaulty selects hold less than a third of the stake in every roster.
func (s *scenario) isWithinFaultBudget(isFaulty func(*validator) bool) bool {
	return !slices.ContainsFunc(s.rosters, func(roster *chain.Roster) bool {
		return 3*s.sumStake(roster, func(v *validator) bool { return v.behaviors != 0 || isFaulty(v) }) >= roster.TotalStake()
	})
}

func (s *scenario) sumStake(roster *chain.Roster, isSelected func(*validator) bool) (stake uint64) {
	for _, member := range roster.Members {
		if member.Stake > 0 && isSelected(s.getValidator(member.VoteKey)) {
			stake += member.Stake
		}
	}
	return stake
}

func (s *scenario) String() string {
	var text strings.Builder
	for _, v := range s.validators {
		fmt.Fprintf(&text, "%s(stake %d%v) ", v.member.Name, v.member.Stake, v.behaviors.listNames())
	}
	for _, change := range s.changes {
		fmt.Fprintf(&text, "change(remove %v, upsert %d) ", change.Remove, len(change.Upsert))
	}
	parameters := &s.genesis.Parameters
	if s.hasQuorumShifts {
		fmt.Fprintf(&text, "quorum shifts with %d kinds of loss, ", len(s.stateLosses))
	}
	if s.hasStalls {
		fmt.Fprintf(&text, "stalls with %d kinds of loss, eager operators %v, ", len(s.stateLosses), s.hasEagerOperators)
	}
	if s.incident != incidentNone {
		fmt.Fprintf(&text, "incident %d, ", s.incident)
	}
	if s.hasOverload {
		fmt.Fprintf(&text, "overload with up to %d rows, ", s.maxRowCount)
	}
	fmt.Fprintf(&text, "collectors %d, snapshot every %d, latency below %v, faults for %v",
		parameters.CollectorCount, parameters.SnapshotBlocks, s.maxLatency, s.faultDuration)
	return text.String()
}
