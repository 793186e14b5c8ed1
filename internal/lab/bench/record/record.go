// Package record defines the files that a benchmark run writes. docs/benchmark.md describes them.
// Times are milliseconds from the start of the load.
package record

import (
	"cmp"
	"encoding/json"
	"fmt"
)

// Status is the outcome of a payment.
type Status string

// The statuses of a payment. Only phones report StatusUnconfirmed.
const (
	StatusConfirmed   Status = "confirmed"
	StatusRejected    Status = "rejected"
	StatusUnconfirmed Status = "unconfirmed"
)

// Record is everything that the checker needs.
type Record struct {
	Payments []Payment
	Ledger   []Transaction
	Commits  []Commit
	Balances []uint64
}

// Payment is one offered payment as its phone saw it.
type Payment struct {
	// TransactionID is nil if the payment was never signed.
	TransactionID *string `json:"tx"`
	Sender        uint32  `json:"sender"`
	Link          string  `json:"link"`
	Recipient     uint32  `json:"recipient"`
	Amount        uint64  `json:"amount"`
	OfferedMs     int64   `json:"offered_ms"`
	// FinalMs is when the phone had verified the proof, or nil.
	FinalMs *int64 `json:"final_ms"`
	Status  Status `json:"status"`
	// UnconfirmedMs is when the phone first reported the deadline as missed, or nil.
	UnconfirmedMs *int64 `json:"unconfirmed_ms"`
	// ListRows is the length of the list that the payment is a row of, or 0 for a single payment.
	ListRows int32 `json:"list_rows,omitempty"`
	// IsPayout marks a row that the office has approved.
	IsPayout bool `json:"payout,omitempty"`
	// Carrier is the phone that sent the payment and verified its outcome, or nil if the sender's phone did.
	Carrier *uint32 `json:"carrier,omitempty"`
	// HandedMs is when a code that the benchmark held back reached a client, and otherwise nil.
	HandedMs *int64 `json:"handed_ms,omitempty"`
	// SeenMs is when the recipient's phone had verified the payment, if that is a seller's or a reader's, and otherwise nil.
	SeenMs *int64 `json:"seen_ms,omitempty"`
	// LostSlots holds the cause of each slot that passed without the outcome.
	LostSlots []string `json:"lost_slots,omitempty"`
}

// GetTransactionID returns the empty string if the payment was never signed.
func (p Payment) GetTransactionID() string {
	if p.TransactionID == nil {
		return ""
	}
	return *p.TransactionID
}

// GetSendingPhone returns the carrier, or the sender if there is none.
func (p Payment) GetSendingPhone() uint32 { return *cmp.Or(p.Carrier, &p.Sender) }

func (p Payment) String() string {
	return fmt.Sprintf("payment of %d from %d to %d (%s, offered_ms %d, tx %q)", p.Amount, p.Sender, p.Recipient, p.Link, p.OfferedMs, p.GetTransactionID())
}

// Block is the size of one block, read from a validator's disk.
type Block struct {
	Height           uint64 `json:"height"`
	ProposedMs       int64  `json:"proposed_ms"`
	BodyBytes        int    `json:"body_bytes"`
	TransactionCount int    `json:"transactions"`
}

// Transaction is one executed payment transaction, read from a validator's disk.
type Transaction struct {
	Height     uint64   `json:"height"`
	ProposedMs int64    `json:"proposed_ms"`
	ID         string   `json:"tx"`
	Sender     uint32   `json:"sender"`
	Outputs    []Output `json:"outputs"`
	// IsPayout marks outputs that PayoutSource has funded.
	IsPayout bool `json:"payout,omitempty"`
}

// PayoutSource is the account that funds the benchmark's payout.
const PayoutSource = 0

// Output is one output of a transaction. Its JSON form is [recipient, amount, outcome].
type Output struct {
	Recipient uint32
	Amount    uint64
	Outcome   Status
}

// MarshalJSON implements json.Marshaler.
func (o Output) MarshalJSON() ([]byte, error) {
	return fmt.Appendf(nil, "[%d,%d,%q]", o.Recipient, o.Amount, o.Outcome), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (o *Output) UnmarshalJSON(data []byte) error {
	fields := []any{&o.Recipient, &o.Amount, &o.Outcome}
	if err := json.Unmarshal(data, &fields); err != nil {
		return err
	}
	if len(fields) != 3 {
		return fmt.Errorf("output has %d fields, expected recipient, amount and outcome", len(fields))
	}
	return nil
}

// Commit is one block on one validator's disk.
type Commit struct {
	Validator int    `json:"validator"`
	Height    uint64 `json:"height"`
	Hash      string `json:"hash"`
	// SignedStake is 0 if the certificate's signature is invalid.
	SignedStake uint64 `json:"signed_stake"`
	TotalStake  uint64 `json:"total_stake"`
	// RosterEpoch identifies the roster that signed the block.
	RosterEpoch uint32 `json:"roster_epoch,omitempty"`
}

// Sample is one reading of a validator's resource use. Counters are cumulative over restarts.
type Sample struct {
	Validator int
	// TimeMs is a multiple of SampleIntervalMs.
	TimeMs             int64
	CPUMs              int64
	ResidentBytes      uint64
	PeakResidentBytes  uint64
	EgressBytes        uint64
	LedgerIngressBytes uint64
}

// SampleIntervalMs is the time between two samples of a validator.
const SampleIntervalMs = 2000

// Observation is a validator's status, as first read after it committed a height.
type Observation struct {
	Validator   int
	Height      uint64
	ProposedMs  int64
	CommittedMs int64
	// Metrics holds every number of the status, by its JSON path.
	Metrics map[string]float64
}

// Activity holds the samples of a validator's last process, in time order.
type Activity struct {
	Validator int
	Samples   []ActivitySample
}

// ActivitySample holds totals at TimeMs. IdleMs is the mean of the machine's cores, and SendingMs the time that the
// sent bytes take at the uplink's rate.
type ActivitySample struct {
	TimeMs, CPUMs, IdleMs, SendingMs, SyncMs float64
}

// Reading is one request of a phone for its incoming payments. The times are from the start of the load.
type Reading struct {
	Account     uint32
	RequestedMs int64
	// These are when the phone had verified a newer balance, its first incoming payment, and all that it keeps, or nil.
	BalanceMs, PaymentMs, CompleteMs *int64
}
