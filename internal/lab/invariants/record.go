package invariants

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/bilvana/mixledger/internal/lab/bench/scenario"
)

const (
	statusConfirmed   = "confirmed"
	statusRejected    = "rejected"
	statusUnconfirmed = "unconfirmed"
)

type payment struct {
	ID            string `json:"tx"` // empty if it was never signed
	Sender        uint32 `json:"sender"`
	Link          string `json:"link"`
	Recipient     uint32 `json:"recipient"`
	Amount        uint64 `json:"amount"`
	OfferedMs     int64  `json:"offered_ms"`
	FinalMs       *int64 `json:"final_ms"`
	Status        string `json:"status"`
	UnconfirmedMs *int64 `json:"unconfirmed_ms"`
}

func (p payment) String() string {
	return fmt.Sprintf("payment of %d from %d to %d (%s, offered_ms %d, tx %q)", p.Amount, p.Sender, p.Recipient, p.Link, p.OfferedMs, p.ID)
}

type output struct {
	Recipient uint32
	Amount    uint64
	Outcome   string
}

func (o *output) UnmarshalJSON(data []byte) error {
	return json.Unmarshal(data, &[]any{&o.Recipient, &o.Amount, &o.Outcome})
}

type transaction struct {
	Height     uint64   `json:"height"`
	ProposedMs int64    `json:"proposed_ms"`
	ID         string   `json:"tx"`
	Sender     uint32   `json:"sender"`
	Outputs    []output `json:"outputs"`
}

type commit struct {
	Validator   int    `json:"validator"`
	Height      uint64 `json:"height"`
	Hash        string `json:"hash"`
	SignedStake uint64 `json:"signed_stake"`
	TotalStake  uint64 `json:"total_stake"`
}

type blockTime struct {
	Height      uint64 `json:"height"`
	CommittedMs int64  `json:"committed_ms"`
}

type timelineRow struct {
	Blocks []blockTime `json:"blocks"`
}

type record struct {
	directory string
	scenario  *scenario.Scenario
	payments  []payment
	ledger    []transaction
	commits   []commit
	balances  []uint64
	// blockTimes is empty if the record has no timeline.
	blockTimes []blockTime
	// outages holds the scenario's validator faults and those of outages.jsonl.
	outages []outage
}

func readRecord(directory string) (*record, error) {
	s, err := scenario.Load(filepath.Join(directory, "effective-scenario.toml"))
	if err != nil {
		return nil, err
	}
	r := &record{directory: directory, scenario: s, outages: deriveOutages(s)}
	var balances [][]uint64
	var timeline []timelineRow
	err = errors.Join(
		appendValues(&r.payments, directory, "payments.jsonl"),
		appendValues(&r.ledger, directory, "ledger.jsonl"),
		appendValues(&r.commits, directory, "commits.jsonl"),
		appendValues(&balances, directory, "balances.json"),
		ignoreMissing(appendValues(&timeline, directory, "timeline.jsonl")),
		ignoreMissing(appendValues(&r.outages, directory, "outages.jsonl")))
	if err != nil {
		return nil, err
	}
	if len(balances) != 1 || len(balances[0]) != s.Phones.Count {
		return nil, fmt.Errorf("balances.json is not one array of %d balances", s.Phones.Count)
	}
	r.balances = balances[0]
	for _, row := range timeline {
		r.blockTimes = append(r.blockTimes, row.Blocks...)
	}
	return r, r.validate()
}

// appendValues appends every JSON value of a file to values.
func appendValues[T any](values *[]T, directory, name string) error {
	file, err := os.Open(filepath.Join(directory, name))
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	decoder := json.NewDecoder(file)
	for line := 1; ; line++ {
		var value T
		if err := decoder.Decode(&value); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("%s, line %d: %w", name, line, err)
		}
		*values = append(*values, value)
	}
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// validate establishes what the checks rely on, and refuses a record that would pass for lack of content.
func (r *record) validate() error {
	if len(r.payments) == 0 || len(r.commits) == 0 {
		return fmt.Errorf("the record has %d payments and %d commits, expected some of each", len(r.payments), len(r.commits))
	}
	accountCount := uint32(len(r.balances))
	for index, p := range r.payments {
		if max(p.Sender, p.Recipient) >= accountCount || p.OfferedMs < 0 {
			return fmt.Errorf("payments.jsonl, line %d: %v has an unknown account or a negative time", index+1, p)
		}
		if isValid := isOutcome(p.Status) && p.FinalMs != nil || p.Status == statusUnconfirmed && p.FinalMs == nil; !isValid {
			return fmt.Errorf("payments.jsonl, line %d: status %q is unknown or contradicts final_ms", index+1, p.Status)
		}
	}
	for index, t := range r.ledger {
		for _, o := range t.Outputs {
			if max(t.Sender, o.Recipient) >= accountCount || !isOutcome(o.Outcome) {
				return fmt.Errorf("ledger.jsonl, line %d: output %v of sender %d has an unknown account or outcome", index+1, o, t.Sender)
			}
		}
	}
	return nil
}

func isOutcome(status string) bool { return status == statusConfirmed || status == statusRejected }
