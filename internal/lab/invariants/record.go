package invariants

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/bilvana/mixledger/internal/lab/bench/record"
	"github.com/bilvana/mixledger/internal/lab/bench/scenario"
)

const outagesFile = "outages.jsonl"

type blockTime struct {
	Height      uint64 `json:"height"`
	CommittedMs int64  `json:"committed_ms"`
}

type timelineRow struct {
	Blocks []blockTime `json:"blocks"`
}

// evidence is everything in a run's directory but the capture.
type evidence struct {
	*record.Record
	directory string
	scenario  *scenario.Scenario
	// blocks and blockTimes are empty if the directory lacks their files.
	blocks     []record.Block
	blockTimes []blockTime
	// outages holds the scenario's validator faults and those of outagesFile.
	outages []outage
	// offlinePeriods holds each phone's periods of churn, in order.
	offlinePeriods map[uint32][]outage
}

func readEvidence(directory string) (*evidence, error) {
	s, err := scenario.Load(filepath.Join(directory, record.ScenarioFile))
	if err != nil {
		return nil, err
	}
	r := &evidence{directory: directory, scenario: s, outages: deriveOutages(s)}
	if r.offlinePeriods, err = deriveOfflinePeriods(s); err != nil {
		return nil, err
	}
	var timeline []timelineRow
	r.Record, err = record.Read(directory)
	err = errors.Join(err,
		ignoreMissing(record.ReadLines(filepath.Join(directory, record.BlocksFile), &r.blocks)),
		ignoreMissing(record.ReadLines(filepath.Join(directory, record.TimelineFile), &timeline)),
		ignoreMissing(record.ReadLines(filepath.Join(directory, outagesFile), &r.outages)))
	if err != nil {
		return nil, err
	}
	if len(r.Balances) != s.Phones.CountAccounts() {
		return nil, fmt.Errorf("%s has %d balances, expected %d", record.BalancesFile, len(r.Balances), s.Phones.CountAccounts())
	}
	for _, row := range timeline {
		r.blockTimes = append(r.blockTimes, row.Blocks...)
	}
	return r, r.validate()
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// validate establishes what the checks rely on, and refuses a record that would pass for lack of content.
func (r *evidence) validate() error {
	if len(r.Payments) == 0 || len(r.Commits) == 0 {
		return fmt.Errorf("the record has %d payments and %d commits, expected some of each", len(r.Payments), len(r.Commits))
	}
	accountCount := uint32(len(r.Balances))
	for index, p := range r.Payments {
		if int(max(p.Sender, p.GetSendingPhone())) >= r.scenario.Phones.Count || p.Recipient >= accountCount || p.OfferedMs < 0 {
			return fmt.Errorf("payments.jsonl, line %d: %v has an unknown account or a negative time", index+1, p)
		}
		if isValid := isOutcome(p.Status) && p.FinalMs != nil || p.Status == record.StatusUnconfirmed && p.FinalMs == nil; !isValid {
			return fmt.Errorf("payments.jsonl, line %d: status %q is unknown or contradicts final_ms", index+1, p.Status)
		}
	}
	for index, t := range r.Ledger {
		for _, o := range t.Outputs {
			if max(t.Sender, o.Recipient) >= accountCount || !isOutcome(o.Outcome) {
				return fmt.Errorf("ledger.jsonl, line %d: output %v of sender %d has an unknown account or outcome", index+1, o, t.Sender)
			}
		}
	}
	return nil
}

func isOutcome(status record.Status) bool {
	return status == record.StatusConfirmed || status == record.StatusRejected
}
