package bench

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/lab/bench/check"
	"github.com/bilvana/mixledger/internal/lab/bench/host"
	"github.com/bilvana/mixledger/internal/lab/bench/phones"
	"github.com/bilvana/mixledger/internal/lab/bench/plan"
	"github.com/bilvana/mixledger/internal/lab/bench/record"
	"github.com/bilvana/mixledger/internal/lab/bench/summary"
	"github.com/bilvana/mixledger/internal/lab/bench/workload"
)

const (
	// maxWorkerLag is about the slack of a phone on a fast link.
	maxWorkerLag     = 500 * time.Millisecond
	workerLagWarning = "the phones lacked CPU time and the latency is inflated"
)

type merger struct {
	*collection
	plan     *plan.Plan
	record   record.Record
	input    summary.Input
	warnings []string
	report   check.Report
}

// Merge combines the hosts' results under directories into one record in outputDirectory, and checks
// it. The payments of lost phone hosts are left out with a warning. The caller inspects Summary.Violations.
func Merge(p *plan.Plan, directories []string, outputDirectory string) (*summary.Summary, error) {
	collected, err := collectResults(p, directories)
	if err != nil {
		return nil, err
	}
	m := &merger{collection: collected, plan: p, input: summary.Input{Scenario: p.Scenario}, warnings: []string{}, report: check.Report{}}
	m.input.SlotMs = p.Network.GetParameters().BlockInterval.Milliseconds()
	m.mergeHosts()
	if err := m.mergePayments(); err != nil {
		return nil, err
	}
	m.mergeLedger()
	var checker sync.WaitGroup
	checker.Go(m.verifyRecord)
	result := summary.Build(m.input)
	checker.Wait()
	if m.input.PhoneMaxLag > maxWorkerLag {
		m.warnings = append(m.warnings, fmt.Sprintf("a phone worker was %v behind its schedule, so %s", m.input.PhoneMaxLag.Round(time.Millisecond), workerLagWarning))
	}
	if p.Digests {
		result.SignedTransactions = m.ledger.TransactionCount
	}
	result.Violations, result.Warnings = m.report, slices.Compact(m.warnings)
	return result, m.writeFiles(outputDirectory, result)
}

func (m *merger) mergeHosts() {
	var observations []record.Observation
	m.input.Counters = map[string]uint64{}
	for _, planned := range m.plan.Hosts {
		result := m.hosts[planned.Name]
		if result == nil {
			m.warnings = append(m.warnings, fmt.Sprintf("host %s is lost, with %d validators and %d phone workers", planned.Name, len(planned.Validators), len(planned.Workers)))
			continue
		}
		if result.Resumed {
			m.warnings = append(m.warnings, fmt.Sprintf("host %s was resumed, which lost its earlier samples and %d phone workers", planned.Name, len(planned.Workers)))
		}
		m.warnings = append(m.warnings, result.Warnings...)
		for _, failure := range result.Failures {
			m.report.Addf(check.KindIncomplete, "host %s: %s", planned.Name, failure)
		}
		for _, index := range planned.Workers {
			if m.workers[index] == nil && !result.Resumed {
				m.report.Addf(check.KindIncomplete, "host %s has no result of phone worker %d", planned.Name, index)
			}
		}
		for name, count := range result.Counters {
			m.input.Counters[name] += count
		}
		m.record.Commits = append(m.record.Commits, result.Commits...)
		m.input.Samples = append(m.input.Samples, result.Samples...)
		observations = append(observations, result.Observations...)
		m.input.Activities = append(m.input.Activities, result.Activities...)
	}
	m.input.Blocks, m.input.Coupling = summary.SummarizeBlocks(observations), summary.MeasureCoupling(observations)
	m.input.Observations = observations
}

// mergePayments regenerates the workload and joins it with the workers' outcomes.
func (m *merger) mergePayments() error {
	if len(m.workers) == 0 {
		m.report.Addf(check.KindIncomplete, "no phone worker has a result")
	}
	load, err := workload.Build(m.plan.Scenario, func(sender uint32) bool { return !m.isSenderLost(sender) })
	if err != nil {
		return err
	}
	links := workload.DrawLinks(m.plan.Scenario)
	paymentCounts := make([]int, m.plan.WorkerCount)
	m.record.Payments = make([]record.Payment, 0, len(load.Payments))
	for _, offered := range load.Payments {
		index := m.plan.GetWorker(offered.Sender)
		if outcomes := m.workers[index].Outcomes; paymentCounts[index] < len(outcomes) {
			m.record.Payments = append(m.record.Payments, outcomes[paymentCounts[index]].Describe(offered, links[offered.Sender]))
		}
		paymentCounts[index]++
	}
	m.input.Payments = m.record.Payments
	var arrivals []phones.Arrival
	m.input.PhoneLeadsMs = map[string][]float64{}
	for index, worker := range m.workers {
		if len(worker.Outcomes) != paymentCounts[index] {
			return fmt.Errorf("phone worker %d has %d outcomes, expected %d", index, len(worker.Outcomes), paymentCounts[index])
		}
		for _, contradiction := range worker.Contradictions {
			m.report.Addf(check.KindWrongOutcome, "%s", contradiction)
		}
		arrivals, m.input.Readings = append(arrivals, worker.Arrivals...), append(m.input.Readings, worker.Readings...)
		for link, leads := range worker.LeadsMs {
			m.input.PhoneLeadsMs[link] = append(m.input.PhoneLeadsMs[link], leads...)
		}
		m.input.PhoneMaxLag = max(m.input.PhoneMaxLag, worker.Totals.MaxLag)
		m.input.PhoneBytes += worker.Totals.Bytes
		m.input.PhoneOnlineHours += worker.Totals.OnlineTime.Hours()
		m.input.PhoneResidentBytes += worker.Totals.PeakResidentBytes
		m.input.PhoneCPUCores += worker.Totals.CPUCores
	}
	for _, arrival := range matchArrivals(m.record.Payments, arrivals) {
		if !m.isSenderLost(arrival.Sender) {
			m.report.Addf(check.KindWrongOutcome, "a recipient has verified %+v, which was never offered or was rejected", arrival)
		}
	}
	return nil
}

func (m *merger) isSenderLost(sender uint32) bool { return m.workers[m.plan.GetWorker(sender)] == nil }

func (m *merger) mergeLedger() {
	if m.ledger == nil {
		m.report.Addf(check.KindIncomplete, "no host exported the ledger")
		m.ledger = &host.Ledger{}
	}
	proposedMs := map[uint64]int64{}
	for _, block := range m.input.Blocks {
		proposedMs[block.Height] = block.ProposedMs
	}
	for i, transaction := range m.ledger.Transactions {
		if observedMs, found := proposedMs[transaction.Height]; found {
			m.ledger.Transactions[i].ProposedMs = observedMs
		}
	}
	for i, block := range m.ledger.Blocks {
		if observedMs, found := proposedMs[block.Height]; found {
			m.ledger.Blocks[i].ProposedMs = observedMs
		}
	}
	m.input.SavedBlocks = m.ledger.Blocks
	m.record.Ledger, m.record.Balances = m.ledger.Transactions, m.ledger.Balances
}

func (m *merger) verifyRecord() {
	expected := plan.BuildExpectations(m.plan.Scenario)
	expected.IsSenderLost = m.isSenderLost
	if !m.plan.Digests {
		m.report.AddReport(check.VerifyRecord(&m.record, expected))
		return
	}
	m.report.AddReport(m.ledger.Violations)
	m.report.VerifyCommits(m.record.Commits, nil)
	m.report.VerifyCompletion(m.record.Payments)
	for index, digest := range m.ledger.Digests {
		if worker := m.workers[index]; worker != nil {
			m.report.VerifyDigest(fmt.Sprintf("phone worker %d", index), worker.Digest, digest)
		}
	}
}

func (m *merger) writeFiles(directory string, result *summary.Summary) error {
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return err
	}
	timeline := summary.BuildTimeline(m.input)
	err := errors.Join(
		m.record.Write(directory),
		plan.CopyScenario(m.plan.Scenario, directory),
		record.WriteLines(filepath.Join(directory, record.BlocksFile), m.ledger.Blocks),
		record.WriteLines(filepath.Join(directory, record.TimelineFile), timeline),
		record.WriteJSON(filepath.Join(directory, record.SummaryFile), result))
	if m.plan.Scenario.Capture {
		err = errors.Join(err, m.writePackets(directory))
	}
	return err
}

func (m *merger) writePackets(directory string) error {
	var packets []record.Packet
	for _, worker := range m.workers {
		packets = append(packets, worker.Packets...)
	}
	slices.SortStableFunc(packets, func(a, b record.Packet) int {
		return cmp.Or(cmp.Compare(a.TimeMs, b.TimeMs), cmp.Compare(a.Phone, b.Phone))
	})
	return record.WritePackets(directory, packets)
}
