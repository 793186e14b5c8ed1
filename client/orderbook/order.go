package orderbook

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"github.com/bilvana/mixledger/client/outbox"
	"github.com/bilvana/mixledger/internal/ledger"
)

// Status is the state of a row. Package client documents the values.
type Status string

// The values of Status.
const (
	StatusQueued    Status = "queued"
	StatusSent      Status = "sent"
	StatusHeld      Status = "held"
	StatusConfirmed Status = "confirmed"
	StatusRejected  Status = "rejected"
	StatusCancelled Status = "cancelled"
	StatusDismissed Status = "dismissed"
)

// IsFinal reports whether the status can no longer change.
func (s Status) IsFinal() bool { return s != StatusQueued && s != StatusSent && s != StatusHeld }

// Row is one output of an order.
type Row struct {
	Recipient uint32 `json:"recipient"`
	Amount    uint64 `json:"amount"`
	// Offset is the result of ledger.ComputeOffsets for the list that the row was signed in.
	Offset uint64 `json:"offset,omitempty"`
	// After is that of the row's ledger.OrderPart.
	After  uint64 `json:"after,omitempty"`
	Status Status `json:"status"`
	// Outcome is the ledger's, once Status is final.
	Outcome ledger.Outcome `json:"outcome,omitempty"`
	// TransactionID is that of the last transaction that was signed for the row, or of the one that executed. The row is
	// output OutputIndex of that one.
	TransactionID string `json:"transaction_id,omitempty"`
	OutputIndex   int    `json:"output,omitempty"`
	// IsInherited marks the outcome of an earlier attempt, and IsDropped such a row that this attempt does not have.
	IsInherited bool `json:"inherited,omitempty"`
	IsDropped   bool `json:"dropped,omitempty"`
	// IsAbandoned marks a dismissed row that a replaced wallet has not paid, and for which it has no open transaction.
	IsAbandoned bool `json:"abandoned,omitempty"`
	// Source is set in an inherited row: ownSource, or the ID in hexadecimal of the payout under which it got its outcome.
	Source string `json:"source,omitempty"`
	// AttemptEnd is 1 + the Number of the attempt in which an inherited row got its outcome, or 0 if that is not known.
	AttemptEnd uint64 `json:"attempt_end,omitempty"`
	// OverridesPayout gives the row's part ledger.OrderPart.OverridesPayout, if the row has an After.
	OverridesPayout bool `json:"overrides_payout,omitempty"`
	// IsReversed marks a dropped row whose payout has since paid its recipient again, which it does only after a reversal.
	IsReversed bool `json:"reversed,omitempty"`

	// firstPacket is the first one that may hold a new transaction for the row.
	firstPacket uint64
}

// GetOutput returns the recipient and the amount.
func (r Row) GetOutput() ledger.Output {
	return ledger.Output{Recipient: r.Recipient, Amount: r.Amount}
}

// MayBePaid reports whether the row is final and its recipient has, or may have, got money under the order.
func (r Row) MayBePaid() bool {
	return r.Status == StatusConfirmed || r.Status == StatusDismissed ||
		r.Outcome == ledger.OutcomeAlreadyPaid || r.Outcome == ledger.OutcomePaidOtherAmount
}

// IsProvenUnpaid reports whether the ledger has refused the row, for a reason that shows no other payment of it.
func (r Row) IsProvenUnpaid() bool {
	isRefused := r.Status == StatusRejected || r.Status == StatusCancelled
	return isRefused && !r.MayBePaid() && !r.isForgotten() && r.Outcome != ledger.OutcomeOrderConflict
}

// MayHaveSettledDebt reports whether the row is paid, may be or become so, or was cancelled, perhaps in favour of cash.
func (r Row) MayHaveSettledDebt() bool {
	return r.Status == StatusCancelled || !r.IsProvenUnpaid() && !r.isForgotten() && !r.IsAbandoned && !r.IsReversed
}

// Dismiss ends a queued row that another order may have paid.
func (r *Row) Dismiss() { r.Status, r.Source = StatusDismissed, ownSource }

func (r Row) hasMovedMoney() bool {
	return r.Status == StatusConfirmed && r.Outcome == ledger.OutcomeConfirmed
}

func (r Row) isForgotten() bool { return r.Outcome == ledger.OutcomeForgotten }

func (r *Row) setOutcome(outcome ledger.Outcome) {
	switch r.Outcome = outcome; outcome {
	case ledger.OutcomeConfirmed, ledger.OutcomePaidBefore:
		r.Status = StatusConfirmed
	case ledger.OutcomeCancelled:
		r.Status = StatusCancelled
	default:
		r.Status = StatusRejected
	}
}

// requeue follows the reply to packet.
func (r *Row) requeue(packet uint64) {
	*r = Row{
		Recipient: r.Recipient, Amount: r.Amount, Offset: r.Offset, After: r.After, OverridesPayout: r.OverridesPayout,
		Status: StatusQueued, firstPacket: addReplyLag(packet),
	}
}

func (r Row) isReady(packet uint64) bool { return r.Status == StatusQueued && r.firstPacket <= packet }

// addReplyLag returns the first packet that may depend on the reply to packet, which is 0 for a code.
func addReplyLag(packet uint64) uint64 {
	if packet == 0 {
		return 0
	}
	return packet + outbox.ReplyLag
}

// Order is the stored form of the latest attempt of a payment.
type Order struct {
	Number uint64 `json:"number"`
	// Key is empty in the order of a takeover.
	Key       string    `json:"key"`
	Status    Status    `json:"status"` // set by TakeChanges
	Rows      []Row     `json:"rows"`
	PayoutID  []byte    `json:"payout,omitempty"`
	CreatedAt time.Time `json:"created_at"`
	// FinalAt is Proof.Time of the latest outcome.
	FinalAt time.Time `json:"final_at,omitzero"`
	// FinalPhoneTime is set by the caller, to its wall clock, when the order becomes final.
	FinalPhoneTime time.Time `json:"final_phone_time,omitzero"`
	// FinalNumber is set by the caller, and counts the final orders from 1. It is 0 in those of earlier releases.
	FinalNumber uint64 `json:"final_number,omitempty"`
	// ListKey is stored for the caller, and only in an order of an earlier release. It is the Key of the list's first order.
	ListKey         string `json:"list_key,omitempty"`
	CancelRequested bool   `json:"cancel_requested,omitempty"`
	// LeavesAt is the Account.OnlineCount from which the order may be signed.
	LeavesAt uint64 `json:"leaves_at,omitempty"`

	// IsCarried marks an order that is signed only by SignCode, until IsSentDirectly or CancelRequested is set.
	IsCarried      bool   `json:"carried,omitempty"`
	IsSentDirectly bool   `json:"sent_directly,omitempty"`
	SaleID         string `json:"sale_id,omitempty"`
	// Code is empty while the order has no open transaction of SignCode. CodeID is the ID in the latest one.
	Code   string `json:"code,omitempty"`
	CodeID string `json:"code_id,omitempty"`

	// ID and IsList are those of each ledger.OrderPart.
	ID     []byte `json:"order_id,omitempty"`
	IsList bool   `json:"is_list,omitempty"`
	// HasOldID reports that another wallet has used ID, so Account.AreKeysNew does not apply to it.
	HasOldID bool `json:"old_id,omitempty"`
	// Since is the index of the first sent entry with which another wallet may have paid the order.
	Since uint64 `json:"since,omitempty"`
	// OutcomeEnd is 1 + the index of the last sent entry that gave a row of any attempt its outcome, or 0.
	OutcomeEnd uint64 `json:"outcome_end,omitempty"`
	// NeedsProof keeps the order unsigned until a new proof has shown that the wallet is not a stale copy.
	NeedsProof bool `json:"needs_proof,omitempty"`
	// FirstDistance is Number minus that of the first attempt, which is 0 for another wallet's list.
	FirstDistance uint64 `json:"first_distance,omitempty"`
	// NeedsAmounts is set once an exit has failed to unpack rows of the order in ledger.PackingRecipients.
	NeedsAmounts bool `json:"needs_amounts,omitempty"`
	// IsCompared is set by the caller if the user has seen, or waived, the earlier payments that the rows may repeat.
	IsCompared bool `json:"compared,omitempty"`

	// IsKeyNew marks a Key that was entered in this session, and that was random or followed Account.AreKeysNew.
	IsKeyNew bool `json:"-"`
	// IsOverdue is set by the caller once the order has been open for about a minute.
	IsOverdue bool `json:"-"`
	// isLoaded marks an order of an earlier session.
	isLoaded bool
	// proofPacket is the first packet whose reply may end NeedsProof, or noPacket until Book.FinishPacket.
	proofPacket uint64
	// firstPacket is the first one that may hold a new transaction for the order, and outcomePacket the first that may
	// show that the order has an outcome.
	firstPacket, outcomePacket uint64
	// stored is the order before its changes, from MarkChanged until MarkStored.
	stored *Order
}

// Span names consecutive rows of one order.
type Span struct {
	Order    uint64 `json:"payment"`
	FirstRow int    `json:"first"`
	RowCount int    `json:"count"`
}

// DeriveOrderID returns the ledger.OrderID of the order with key. That of a sale is equal under every accountKey.
func DeriveOrderID(accountKey ed25519.PrivateKey, key string) []byte {
	if id := deriveSaleOrderID(key); id != nil {
		return id
	}
	if id := parseListKey(key); id != nil {
		return id
	}
	firstKey, index := splitSeriesKey(key)
	hash := hmac.New(sha256.New, accountKey.Seed())
	hash.Write([]byte("mxl-order-id" + firstKey))
	id := ledger.OrderID(hash.Sum(nil)).Add(index)
	return id[:]
}

// DeriveOrderID is the function DeriveOrderID with the Book's key.
func (b *Book) DeriveOrderID(key string) []byte { return DeriveOrderID(b.config.Key, key) }

const listKeyPrefix = "earlier-list-"

// FormatListKey returns a key for another wallet's list, from which DeriveOrderID gives id under every account key.
func FormatListKey(id []byte) string { return listKeyPrefix + hex.EncodeToString(id) }

// parseListKey returns the argument of FormatListKey, or nil if key is not its result.
func parseListKey(key string) []byte {
	id, err := hex.DecodeString(strings.TrimPrefix(key, listKeyPrefix))
	if err != nil || len(id) != len(ledger.OrderID{}) || key != FormatListKey(id) {
		return nil
	}
	return id
}

// NewRows returns one queued row for each output.
func NewRows(outputs []ledger.Output) []Row {
	rows := make([]Row, len(outputs))
	for index, offset := range ledger.ComputeOffsets(outputs) {
		rows[index] = Row{Recipient: outputs[index].Recipient, Amount: outputs[index].Amount, Offset: offset, Status: StatusQueued}
	}
	return rows
}

// GetStored returns the order without the changes that may not be durable.
func (o *Order) GetStored() *Order {
	if o.stored != nil {
		return o.stored
	}
	return o
}

// MarkStored reports that the order's changes are durable.
func (o *Order) MarkStored() { o.stored = nil }

// GetFirstNumber returns the Number of the order's first attempt.
func (o *Order) GetFirstNumber() uint64 { return o.Number - o.FirstDistance }

// IsFinal reports whether every row was final at the last TakeChanges.
func (o *Order) IsFinal() bool { return o.Status.IsFinal() }

// IsTakeover reports whether the order is the result of AddTakeover. Its only row pays nothing.
func (o *Order) IsTakeover() bool { return o.Key == "" }

// HasRow reports whether any row has status.
func (o *Order) HasRow(status Status) bool {
	return slices.ContainsFunc(o.Rows, func(row Row) bool { return row.Status == status })
}

// HasPendingRow reports whether any row awaits the ledger's outcome. A held row does not.
func (o *Order) HasPendingRow() bool { return o.HasRow(StatusQueued) || o.HasRow(StatusSent) }

// HasForgottenRow reports whether any row has ledger.OutcomeForgotten.
func (o *Order) HasForgottenRow() bool { return slices.ContainsFunc(o.Rows, Row.isForgotten) }

// IsSentByPhone reports whether this phone signs and sends the order by itself.
func (o *Order) IsSentByPhone() bool { return !o.IsCarried || o.IsSentDirectly || o.CancelRequested }

// NeedsCode reports whether the order waits for SignCode.
func (o *Order) NeedsCode() bool { return !o.IsSentByPhone() && o.HasRow(StatusQueued) }

// ListOutputs returns the rows that are not dropped.
func (o *Order) ListOutputs() (outputs []ledger.Output) {
	for _, row := range o.Rows {
		if !row.IsDropped {
			outputs = append(outputs, row.GetOutput())
		}
	}
	return outputs
}

// summarizeRows ignores the dropped rows.
func (o *Order) summarizeRows() Status {
	hasRow := func(status Status) bool {
		return slices.ContainsFunc(o.Rows, func(row Row) bool { return row.Status == status && !row.IsDropped })
	}
	if hasRow(StatusQueued) && slices.ContainsFunc(o.Rows, func(row Row) bool { return row.TransactionID != "" && !row.IsInherited }) {
		return StatusSent
	}
	for _, status := range []Status{StatusSent, StatusQueued, StatusHeld, StatusConfirmed, StatusDismissed, StatusRejected} {
		if hasRow(status) {
			return status
		}
	}
	return StatusCancelled
}

// findReadyRow returns the index of the first row that packet may hold in a new transaction, or -1.
func (o *Order) findReadyRow(packet uint64) int {
	if packet < o.firstPacket {
		return -1
	}
	return slices.IndexFunc(o.Rows, func(row Row) bool { return row.isReady(packet) })
}
