package scenario

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/bilvana/mixledger/internal/lab/netem"
	"github.com/bilvana/mixledger/internal/ledger"
)

// LayerCount is the number of mix layers.
const LayerCount = 3

// Bounds that keep a mistyped scenario from exhausting memory.
const (
	maxValidators = 1024
	maxPayments   = 1e8
	maxListRows   = 10_000
	maxZipf       = 10
	maxSeconds    = 30 * 24 * 3600
)

// ComputeLayer returns the mix layer, 1 to 3, of the validator with the given index. Layers are
// interleaved, so that a host with consecutive validators holds a part of each.
func ComputeLayer(validator int) int { return validator%LayerCount + 1 }

// Validate returns an error that lists every invalid value.
func (s *Scenario) Validate() error {
	v := &validation{}
	v.requireRange("drain_s", float64(s.Drain), 0, maxSeconds)
	v.requireOneOf("schedule", s.Schedule, []string{"", "slotted", "poisson"})
	v.requireRange("validators.count", float64(s.Validators.Count), LayerCount, maxValidators)
	v.requireRange("validators.stake_zipf", s.Validators.StakeZipf, 0, maxZipf)
	v.requireRange("validators.datagram_cpu_ms", float64(s.Validators.DatagramCPUTime), 0, 10)
	if len(s.Validators.Links) == 0 {
		v.requireOneOf("validators.link", s.Validators.Link, netem.ListProfileNames())
	} else {
		v.require(s.Validators.Link == "", "validators.link and validators.links are both set, expected one of them")
		v.checkShares("validators.links", s.Validators.Links)
	}
	v.checkPhones(s.Phones)
	v.require((s.Trace == "") != (len(s.Phases) == 0), "exactly one of trace and [[phases]] is required")
	paymentCount := 0.0
	for i, phase := range s.Phases {
		v.checkPhase(fmt.Sprintf("phases[%d].", i), phase)
		paymentCount += float64(phase.Duration) * phase.PaymentsPerSecond
	}
	v.require(paymentCount <= maxPayments, "phases offer %g payments, expected at most %g", paymentCount, maxPayments)
	v.checkLists(s)
	v.checkReaders(s)
	for i, fault := range s.Faults {
		v.checkFault(fmt.Sprintf("faults[%d].", i), fault, s)
	}
	return errors.Join(v.errors...)
}

type validation struct{ errors []error }

func (v *validation) require(condition bool, format string, arguments ...any) {
	if !condition {
		v.errors = append(v.errors, fmt.Errorf(format, arguments...))
	}
}

// requireRange also rejects NaN.
func (v *validation) requireRange(key string, value, low, high float64) {
	v.require(value >= low && value <= high, "%s is %v, expected %v to %v", key, value, low, high)
}

func (v *validation) requireOneOf(key, value string, allowed []string) {
	v.require(slices.Contains(allowed, value), "%s is %q, expected one of %q", key, value, allowed)
}

func (v *validation) checkPhones(phones Phones) {
	v.requireRange("phones.count", float64(phones.Count), 2, ledger.MaxAccounts)
	v.requireRange("phones.idle_accounts", float64(phones.IdleAccountCount), 0, float64(max(ledger.MaxAccounts-phones.Count, 0)))
	v.require(phones.InitialBalance <= math.MaxInt64/uint64(max(phones.CountAccounts(), 1)),
		"phones.initial_balance %d times %d accounts overflows 63 bits", phones.InitialBalance, phones.CountAccounts())
	v.requireRange("phones.mean_online_s", float64(phones.MeanOnline), 0, maxSeconds)
	v.requireRange("phones.mean_offline_s", float64(phones.MeanOffline), 0, maxSeconds)
	v.requireRange("phones.clock_skew_s", float64(phones.ClockSkew), 0, 100*maxSeconds)
	v.requireRange("phones.loss_burst_ms", phones.LossBurstMs, 0, 3600_000)
	v.requireRange("phones.store_commit_ms", phones.StoreCommitMs, 0, 60_000)
	if phones.MeanQueryInterval != 0 {
		v.requireRange("phones.mean_query_interval_s", float64(phones.MeanQueryInterval), 1, maxSeconds)
	}
	v.requireRange("phones.sellers", float64(phones.SellerCount), 0, float64(phones.Count))
	v.checkShares("phones.links", phones.Links)
}

func (v *validation) checkShares(key string, shares map[string]float64) {
	total := 0.0
	for _, name := range slices.Sorted(maps.Keys(shares)) {
		v.requireOneOf("a key of "+key, name, netem.ListProfileNames())
		v.requireRange(key+"."+name, shares[name], 0, 1)
		total += shares[name]
	}
	v.require(math.Abs(total-1) <= 0.011, "%s shares sum to %v, expected 1", key, total)
}

func (v *validation) checkLists(s *Scenario) {
	listCount, payoutRowCount := 0, 0
	for i, group := range s.Lists {
		prefix := fmt.Sprintf("lists[%d].", i)
		v.requireRange(prefix+"count", float64(group.Count), 1, float64(s.Phones.Count))
		v.requireRange(prefix+"rows", float64(group.RowCount), 2, float64(min(maxListRows, s.Phones.CountAccounts()-1)))
		v.requireRange(prefix+"max_amount", float64(group.MaxAmount), 1, ledger.MaxAmount/maxListRows)
		if listCount += group.Count; group.IsPayout {
			payoutRowCount += group.Count * group.RowCount
		}
	}
	v.require(listCount == 0 || len(s.Phases) > 0, "[[lists]] requires [[phases]]")
	v.require(listCount <= max(s.Phones.Count, 0), "[[lists]] has %d lists, expected at most one for each phone", listCount)
	v.require(payoutRowCount < max(s.Phones.CountAccounts(), 1), "[[lists]] has %d rows of a payout, expected fewer than the accounts", payoutRowCount)
}

// checkReaders keeps the requests within the phases, since a run ends with its last payment.
func (v *validation) checkReaders(s *Scenario) {
	if s.Readers == (Readers{}) {
		return
	}
	var loadDuration Seconds
	for _, phase := range s.Phases {
		loadDuration += phase.Duration
	}
	v.requireRange("readers.count", float64(s.Readers.Count), 1, float64(s.Phones.Count-s.Phones.SellerCount))
	v.requireRange("readers.at_s", float64(s.Readers.At), 0, float64(loadDuration))
	v.requireRange("readers.duration_s", float64(s.Readers.Duration), 0, float64(max(loadDuration-s.Readers.At, 0)))
}

func (v *validation) checkPhase(prefix string, phase Phase) {
	v.requireRange(prefix+"duration_s", float64(phase.Duration), 0.001, maxSeconds)
	v.requireRange(prefix+"tx_per_s", phase.PaymentsPerSecond, 0, maxPayments)
	v.requireRange(prefix+"sender_zipf", phase.SenderZipf, 0, maxZipf)
	v.requireRange(prefix+"recipient_zipf", phase.RecipientZipf, 0, maxZipf)
	v.requireRange(prefix+"list_share", phase.ListShare, 0, 1)
	v.requireRange(prefix+"carried_share", phase.CarriedShare, 0, 1)
	if phase.ListShare > 0 {
		v.requireRange(prefix+"list_max_rows", float64(phase.ListMaxRows), 2, maxListRows)
	}
}

func (v *validation) checkFault(prefix string, fault Fault, s *Scenario) {
	v.requireRange(prefix+"at_s", float64(fault.At), 0, maxSeconds)
	v.requireRange(prefix+"duration_s", float64(fault.Duration), 0, maxSeconds)
	v.requireRange(prefix+"stagger_s", float64(fault.Stagger), 0, 3600)
	v.requireRange(prefix+"layer", float64(fault.Layer), 0, LayerCount)
	candidateCount := s.Validators.Count
	if fault.Layer != 0 {
		candidateCount = (s.Validators.Count + LayerCount - fault.Layer) / LayerCount
	}
	switch fault.Action {
	case ActionKill, ActionPause, ActionWipeDisk, ActionRestoreOldDisk, ActionEraseHistory:
	case ActionDegrade:
		v.checkDegradation(prefix, fault.Degradation)
	case ActionPartition:
		v.require(fault.Stagger == 0, "%sstagger_s does not apply to %s", prefix, fault.Action)
	case ActionCrashPhones:
		candidateCount = s.Phones.Count
		v.require(fault.Layer == 0 && !fault.Proposer, "%slayer and proposer do not apply to %s", prefix, fault.Action)
	default:
		v.require(false, "%saction is %q, expected kill, pause, partition, wipe_disk, restore_old_disk, erase_history, "+
			"degrade or crash_phones", prefix, fault.Action)
	}
	v.require(fault.Action == ActionDegrade || fault.Degradation == Degradation{},
		"%s%vapplies only to degrade, not to %s", prefix, fault.Degradation, fault.Action)
	v.requireRange(prefix+"count", float64(fault.Count), 1, float64(candidateCount))
}

func (v *validation) checkDegradation(prefix string, d Degradation) {
	const maxMilliseconds, minPeriod = 1000 * maxSeconds, 10
	v.require(d != Degradation{},
		"%saction degrade needs inbound_loss, outbound_loss, onion_loss, added_delay_ms, fsync_ms, stall_ms or outage_ms", prefix)
	v.requireRange(prefix+"inbound_loss", d.InboundLoss, 0, 1)
	v.requireRange(prefix+"outbound_loss", d.OutboundLoss, 0, 1)
	v.requireRange(prefix+"onion_loss", d.OnionLoss, 0, 1)
	v.requireRange(prefix+"added_delay_ms", float64(d.AddedDelay), 0, maxMilliseconds)
	v.requireRange(prefix+"fsync_ms", float64(d.SyncDelay), 0, maxMilliseconds)
	checkPeriodic := func(name string, length, period Milliseconds) {
		if length != 0 || period != 0 {
			v.requireRange(prefix+name+"_period_ms", float64(period), minPeriod, maxMilliseconds)
			v.requireRange(prefix+name+"_ms", float64(length), 1, max(float64(period), 1))
		}
	}
	checkPeriodic("stall", d.Stall, d.StallPeriod)
	checkPeriodic("outage", d.Outage, d.OutagePeriod)
}
