// Package summary computes the figures of a benchmark run from its record.
package summary

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/bilvana/mixledger/internal/lab/bench/check"
	"github.com/bilvana/mixledger/internal/lab/bench/record"
	"github.com/bilvana/mixledger/internal/lab/bench/scenario"
)

// Input is what a run measured.
type Input struct {
	Scenario *scenario.Scenario
	// SlotMs is the block interval.
	SlotMs int64
	// Payments are in order of arrival.
	Payments []record.Payment
	Readings []record.Reading
	// Samples are in time order for each validator.
	Samples []record.Sample
	Blocks  []Block
	// SavedBlocks are those of the ledger. Unlike Blocks, they include the ones that no sample observed.
	SavedBlocks  []record.Block
	Coupling     Coupling
	Observations []record.Observation
	// Activities is empty unless the run recorded them.
	Activities []record.Activity
	// PhoneBytes were sent and received during PhoneOnlineHours, summed over the phones.
	PhoneBytes       uint64
	PhoneOnlineHours float64
	// PhoneCPUCores is the mean CPU use of all phone processes during the load.
	PhoneCPUCores float64
	// PhoneResidentBytes is the sum of the phone processes' peaks.
	PhoneResidentBytes uint64
	PhoneMaxLag        time.Duration
	PhoneLeadsMs       map[string][]float64 // by link profile
	Counters           map[string]uint64
}

// ListGroup holds the figures of the rows of the lists with one length and kind.
type ListGroup struct {
	Name string `json:"name"`
	Group
}

func (input *Input) summarizeListGroups() (groups []ListGroup) {
	for _, lists := range input.Scenario.Lists {
		name := fmt.Sprintf("lists of %d", lists.RowCount)
		if lists.IsPayout {
			name = "payout " + name
		}
		isMember := func(p *record.Payment) bool { return int(p.ListRows) == lists.RowCount && p.IsPayout == lists.IsPayout }
		groups = append(groups, ListGroup{name, summarizeGroup(input.Payments, isMember)})
	}
	return groups
}

// Summary is the content of summary.json.
type Summary struct {
	Group
	Phases []PhaseWindow    `json:"phases"`
	Links  map[string]Group `json:"links"`
	Lists  Group            `json:"lists"`
	// ListGroups has the rows of each of the scenario's [[lists]].
	ListGroups  []ListGroup   `json:"list_groups,omitempty"`
	Singles     Group         `json:"singles"`
	Carried     Group         `json:"carried"`
	Sellers     SellerWait    `json:"seller_wait,omitzero"`
	IdleSellers SellerWait    `json:"idle_seller_wait,omitzero"`
	Readers     ReaderWaits   `json:"reader_wait,omitzero"`
	Faults      []FaultWindow `json:"faults"`
	Halts       []Halt        `json:"halts"`
	// OutsideHalts omits the payments around the faults that leave no quorum.
	OutsideHalts Group `json:"outside_halts,omitzero"`
	Usage
	PhoneBytesPerHour float64 `json:"phone_bytes_per_hour"`
	PhoneCPUCores     float64 `json:"phone_cpu_cores"`
	PhoneResidentMB   float64 `json:"phone_rss_mb"`
	// PhoneMaxLagMs is the longest time by which a phone worker was behind its schedule.
	PhoneMaxLagMs int64  `json:"phone_worker_lag_ms_max"`
	BlockInterval Spread `json:"block_interval_ms"`
	// PhoneLeads holds, by link profile, how long before the slot boundary phones send.
	PhoneLeads map[string]Spread `json:"phone_lead_ms"`
	// Stages holds, for each stage of a block, the spread over the load's blocks of the median
	// validator's time from the slot boundary.
	Stages    map[string]Spread `json:"stages_ms"`
	Coupling  Coupling          `json:"mix_lateness_p99_ms"`
	Breakdown Breakdown         `json:"breakdown"`
	// Counters holds totals over all validators and phones, from the start of the load.
	Counters map[string]uint64 `json:"counters"`
	// Violations is empty if the record passed its check.
	Violations check.Report `json:"violations"`
	// Warnings lists lost hosts and processes that exited by themselves.
	Warnings []string `json:"warnings"`
}

// Build computes every field but Violations and Warnings.
func Build(input Input) *Summary {
	payments, resources := input.Payments, newResourceTable(input.Samples)
	s := &Summary{
		Group:           summarizeGroup(payments, includeAll),
		Phases:          input.summarizePhases(resources),
		Links:           map[string]Group{},
		Lists:           summarizeGroup(payments, func(p *record.Payment) bool { return p.ListRows > 0 }),
		ListGroups:      input.summarizeListGroups(),
		Singles:         summarizeGroup(payments, func(p *record.Payment) bool { return p.ListRows == 0 }),
		Carried:         summarizeGroup(payments, func(p *record.Payment) bool { return p.Carrier != nil }),
		Sellers:         input.measureSellerWait(false),
		IdleSellers:     input.measureSellerWait(true),
		Readers:         input.measureReaderWaits(),
		Faults:          input.summarizeFaults(),
		Halts:           input.summarizeHalts(),
		Usage:           resources.measureRun(),
		PhoneCPUCores:   input.PhoneCPUCores,
		PhoneResidentMB: float64(input.PhoneResidentBytes) / bytesPerMB,
		PhoneMaxLagMs:   input.PhoneMaxLag.Milliseconds(),
		PhoneLeads:      map[string]Spread{},
		Stages:          measureStages(input.Blocks),
		Counters:        input.Counters,
		Coupling:        input.Coupling,
		Breakdown:       input.measureBreakdown(),
		BlockInterval:   measureBlockInterval(input.Blocks),
	}
	s.OutsideHalts = input.summarizeOutsideHalts()
	for link := range input.Scenario.Phones.Links {
		s.Links[link] = summarizeGroup(payments, func(p *record.Payment) bool { return p.Link == link })
		s.PhoneLeads[link] = computeSpread(input.PhoneLeadsMs[link])
	}
	if input.PhoneOnlineHours > 0 {
		s.PhoneBytesPerHour = float64(input.PhoneBytes) / input.PhoneOnlineHours
	}
	return s
}

// String formats the main figures for a terminal.
func (s *Summary) String() string {
	var text strings.Builder
	printGroup := func(name string, group Group, notes ...any) {
		fmt.Fprintf(&text, "%-34s %8d offered %7d unconfirmed  %v%s\n", name, group.Offered, group.Unconfirmed, group.Latency, fmt.Sprint(notes...))
		text.WriteString(group.formatLostSlots())
	}
	printGroup("all payments", s.Group)
	for i, phase := range s.Phases {
		printGroup(fmt.Sprintf("phase %d, %v tx/s", i+1, phase.PaymentsPerSecond), phase.Group,
			fmt.Sprintf("; %.1f cores, max egress %.1f Mbit/s", phase.CPUCores, phase.EgressMbitPerSecondMax))
	}
	for _, link := range slices.Sorted(maps.Keys(s.Links)) {
		printGroup("link "+link, s.Links[link])
	}
	if s.Lists.Offered > 0 {
		printGroup("single payments", s.Singles)
		printGroup("list rows", s.Lists)
	}
	for _, group := range s.ListGroups {
		printGroup(group.Name, group.Group)
	}
	if s.Carried.Offered > 0 {
		printGroup("carried payments", s.Carried)
	}
	printWait := func(name string, wait SellerWait) {
		fmt.Fprintf(&text, "%-34s %8d paid    %7d unseen       %v\n", name, wait.Count, wait.UnseenCount, wait.Latency)
	}
	if s.Sellers.Count > 0 {
		printWait("seller after payer", s.Sellers)
		printWait("  while the seller pays nothing", s.IdleSellers)
	}
	if readers := s.Readers; readers.Count > 0 {
		const format = "%-34s %8d readers                      %v\n"
		fmt.Fprintf(&text, format, "reader has its balance", readers.Count, readers.Balance)
		fmt.Fprintf(&text, format, "  its first payment", readers.PaidCount, readers.Payment)
		fmt.Fprintf(&text, format, "  all pages", readers.Count, readers.Complete)
	}
	for _, fault := range s.Faults {
		printGroup(fault.formatName(), fault.Group, "; ", fault.Backlog)
		if fault.Action == scenario.ActionDegrade {
			printGroup("  first three slots", fault.Onset.Group, "; ", fault.Degradation)
			printGroup("  from the fourth slot", fault.Sustained.Group)
			if fault.OnionLoss > 0 {
				printGroup("  from the seventh slot", fault.Settled.Group)
			}
		}
	}
	for _, halt := range s.Halts {
		fmt.Fprintln(&text, halt)
	}
	if s.OutsideHalts.Offered > 0 {
		printGroup("outside halts and their backlogs", s.OutsideHalts)
	}
	fmt.Fprintf(&text, "outcomes:   %d confirmed, %d rejected, in %d signed transactions\n", s.Confirmed, s.Rejected, s.SignedTransactions)
	fmt.Fprintf(&text, "blocks:     interval p50 %.2f s, max %.2f s\n", s.BlockInterval.P50/1000, s.BlockInterval.Max/1000)
	fmt.Fprintf(&text, "validators: %.2f cores, max RSS %.0f MB, max egress %.1f Mbit/s, ledger ingress %.3f MB/s each\n",
		s.CPUCores, s.ResidentMBMax, s.EgressMbitPerSecondMax, s.LedgerIngressPerSecond/bytesPerMB)
	fmt.Fprintf(&text, "phones:     %.2f cores, RSS %.0f MB, %.3f MB per online hour each, workers at most %d ms behind schedule\n",
		s.PhoneCPUCores, s.PhoneResidentMB, s.PhoneBytesPerHour/bytesPerMB, s.PhoneMaxLagMs)
	for _, link := range slices.Sorted(maps.Keys(s.PhoneLeads)) {
		fmt.Fprintf(&text, "lead  %-16s p50 %5.0f ms, max %5.0f ms\n", link, s.PhoneLeads[link].P50, s.PhoneLeads[link].Max)
	}
	stageNames := slices.SortedFunc(maps.Keys(s.Stages), func(a, b string) int { return cmp.Compare(s.Stages[a].P50, s.Stages[b].P50) })
	for _, name := range stageNames {
		fmt.Fprintf(&text, "stage %-16s p50 %5.0f ms, max %5.0f ms\n", name, s.Stages[name].P50, s.Stages[name].Max)
	}
	text.WriteString(s.Breakdown.String())
	text.WriteString(s.Coupling.String())
	for _, name := range slices.Sorted(maps.Keys(s.Counters)) {
		if s.Counters[name] > 0 && !strings.HasPrefix(name, "bytes/") {
			fmt.Fprintf(&text, "%12d %s\n", s.Counters[name], name)
		}
	}
	for _, warning := range s.Warnings {
		fmt.Fprintf(&text, "warning: %s\n", warning)
	}
	return text.String()
}
