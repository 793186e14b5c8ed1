package orderbook

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sort"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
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

// maxPartSize is the size of a transaction with one full part. Like assignSeed and getTag, it determines the
// fingerprints, so wallets with different values would not recognise each other's orders.
const maxPartSize = 399

// Row is one output of an order.
type Row struct {
	Recipient uint32 `json:"recipient"`
	Amount    uint64 `json:"amount"`
	Status    Status `json:"status"`
	// Outcome is the ledger's, once Status is final.
	Outcome ledger.Outcome `json:"outcome,omitempty"`
	// TransactionID is that of the last transaction that was signed for the row, or of the one that executed.
	TransactionID string `json:"transaction_id,omitempty"`
}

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

// Order is the stored form of a payment.
type Order struct {
	Number    uint64    `json:"number"`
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
	// List is stored for the caller. It also marks an order of one row as a list.
	List *ListLink `json:"list,omitempty"`
	// FirstOutputs holds, by transaction ID, the index of the order's first output, unless that is 0.
	FirstOutputs    map[string]int `json:"first_outputs,omitempty"`
	CancelRequested bool           `json:"cancel_requested,omitempty"`

	// IsCarried marks an order that is signed only by SignCode, until IsSentDirectly or CancelRequested is set.
	IsCarried      bool   `json:"carried,omitempty"`
	IsSentDirectly bool   `json:"sent_directly,omitempty"`
	SaleID         string `json:"sale_id,omitempty"`
	// Code is empty while the order has no open transaction of SignCode. CodeID is the ID in the latest one.
	Code   string `json:"code,omitempty"`
	CodeID string `json:"code_id,omitempty"`

	// Seed determines the tags. It is stored so that it outlasts a replacement of the account's key.
	Seed []byte `json:"seed,omitempty"`
	// ID is the ledger.OrderID of a payment of one row, and is stored for the same reason.
	ID []byte `json:"order_id,omitempty"`
	// HasConflict is set once the ledger has refused the order, because it has paid another row. IsForced is set once
	// the user has chosen to pay it nevertheless.
	HasConflict bool `json:"conflict,omitempty"`
	IsForced    bool `json:"forced,omitempty"`
	// Limit is the highest sequence number for the order. Unless IsLimitFixed, it rises with Account.Base.
	Limit        uint64 `json:"limit,omitempty"`
	IsLimitFixed bool   `json:"limit_fixed,omitempty"`
	// IsUntagged marks an order whose rows another copy may have paid without its tags: in a release before format 3,
	// or under another random key.
	IsUntagged bool `json:"untagged,omitempty"`
	// NeedsStart marks an order that is signed only as a ledger list start, until the ledger has accepted one.
	NeedsStart bool `json:"needs_start,omitempty"`
	// HasStarted is set once the ledger has accepted one.
	HasStarted bool `json:"started,omitempty"`
	// IsKeyNew marks a Key that no other copy can have entered. IsRepeat marks a list whose accounts
	// the user knows to have been paid before.
	IsKeyNew bool `json:"new_key,omitempty"`
	IsRepeat bool `json:"repeats_accounts,omitempty"`
	// MayBeRerun marks an order that is held if another copy has paid one of its rows.
	MayBeRerun bool `json:"rerun,omitempty"`
	// ComparisonEnd is not 0 while the order is to be compared with the foreign entries before that index.
	ComparisonEnd uint64 `json:"comparison_end,omitempty"`
	// BaseCount is Account.Base.Count when the order was entered or resolved. FirstCompared is at most that of the order
	// that this one amends: it is not compared with earlier entries.
	BaseCount     uint64 `json:"base_count,omitempty"`
	FirstCompared uint64 `json:"first_compared,omitempty"`
	// ExecutionIndex is that of the sent entry with the order's first outcome. If an earlier release stored that,
	// it is 0 or set by loadForeign.
	ExecutionIndex uint64 `json:"execution_index,omitempty"`
	// HasSeenForeign is set once the Book has found foreign entries after the order was entered.
	HasSeenForeign bool `json:"seen_foreign,omitempty"`
	// IsResolved is set once the user has chosen to pay held rows.
	IsResolved bool `json:"resolved,omitempty"`
	// PaysAllAccounts is set if that choice includes the accounts that other copies have paid.
	PaysAllAccounts bool `json:"all_accounts,omitempty"`
	// LeavesAt is the Account.OnlineCount from which the order may be signed.
	LeavesAt uint64 `json:"leaves_at,omitempty"`

	// IsOverdue is set by the caller once the order has been open for about a minute.
	IsOverdue bool `json:"-"`
	// isLoaded marks an order of an earlier session.
	isLoaded bool
	// needsWindowAdvance is set while only the Book's own unused sequence numbers keep the order beyond its limit.
	needsWindowAdvance bool
	// firstPacket is the first one that may hold a new transaction for the order.
	firstPacket uint64
	// stored is the order before its changes, from MarkChanged until MarkStored.
	stored *Order
	// parts caches listParts.
	parts []Span
}

// ListLink is documented in package client.
type ListLink struct {
	Key           string `json:"key"`
	RowIDs        []int  `json:"row_ids,omitempty"`
	RemovedRowIDs []int  `json:"removed_row_ids,omitempty"`
}

// Span names consecutive rows of one order.
type Span struct {
	Order    uint64 `json:"payment"`
	FirstRow int    `json:"first"`
	RowCount int    `json:"count"`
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

// IsFinal reports whether every row was final at the last TakeChanges.
func (o *Order) IsFinal() bool { return o.Status.IsFinal() }

// IsHeld reports whether the order has open rows, and all of them are held.
func (o *Order) IsHeld() bool { return o.summarizeRows() == StatusHeld }

// IsFirstExecution reports whether this Book's transactions paid or rejected every row. Otherwise the order may repeat
// one that another copy has already amended.
func (o *Order) IsFirstExecution() bool {
	return !slices.ContainsFunc(o.Rows, func(row Row) bool {
		return row.Status != StatusConfirmed && row.Status != StatusRejected || !row.Outcome.IsFirstExecution()
	})
}

// HasRow reports whether any row has status.
func (o *Order) HasRow(status Status) bool {
	return slices.ContainsFunc(o.Rows, func(row Row) bool { return row.Status == status })
}

// IsSentByPhone reports whether this phone signs and sends the order by itself.
func (o *Order) IsSentByPhone() bool { return !o.IsCarried || o.IsSentDirectly || o.CancelRequested }

// NeedsCode reports whether the order waits for SignCode.
func (o *Order) NeedsCode() bool { return !o.IsSentByPhone() && o.HasRow(StatusQueued) }

// startsList reports whether the order's next transaction has ledger.CheckListStart. A payout pays no row twice without it.
func (o *Order) startsList() bool { return o.NeedsStart && !o.CancelRequested && len(o.PayoutID) == 0 }

// needsFirstOutcome reports whether the order's later parts wait for the outcome of its first. A tag depends on the part's
// first row, so only the first part is certain to meet another copy's edited form of the list.
func (o *Order) needsFirstOutcome() bool {
	return o.startsList() || !o.IsKeyNew && o.FinalAt.IsZero() && o.getCheck() == ledger.CheckTags
}

// getCheck returns the check of the order's next transaction. A single payment has none, since its known count would
// show whether it was signed offline. Its ID serves instead.
func (o *Order) getCheck() ledger.Check {
	switch {
	case o.CancelRequested:
		return ledger.CheckNone
	case o.startsList():
		return ledger.CheckListStart
	}
	return o.getCheckOfRows()
}

// getCheckOfRows is getCheck for a transaction that is neither a cancellation nor a list start.
func (o *Order) getCheckOfRows() ledger.Check {
	switch {
	case len(o.PayoutID) > 0 || len(o.Rows) == 1:
		return ledger.CheckNone
	case o.IsUntagged || o.HasStarted:
		return ledger.CheckRecipients
	}
	return ledger.CheckTags
}

// IsUnstarted reports whether the phone is to send the order, and every row is queued.
func (o *Order) IsUnstarted() bool {
	return o.IsSentByPhone() && !slices.ContainsFunc(o.Rows, func(row Row) bool { return row.Status != StatusQueued })
}

func (o *Order) summarizeRows() Status {
	if o.HasRow(StatusQueued) && (o.HasRow(StatusConfirmed) || o.HasRow(StatusRejected)) {
		return StatusSent
	}
	byPriority := []Status{StatusSent, StatusQueued, StatusHeld, StatusConfirmed, StatusDismissed, StatusRejected}
	for _, status := range byPriority {
		if o.HasRow(status) {
			return status
		}
	}
	return StatusCancelled
}

// ListOutputs returns rowCount rows from firstRow on.
func (o *Order) ListOutputs(firstRow, rowCount int) []ledger.Output {
	outputs := make([]ledger.Output, rowCount)
	for index, row := range o.Rows[firstRow:][:rowCount] {
		outputs[index] = ledger.Output{Recipient: row.Recipient, Amount: row.Amount}
	}
	return outputs
}

func (o *Order) mapRecipients() map[uint32]bool {
	recipients := make(map[uint32]bool, len(o.Rows))
	for _, row := range o.Rows {
		recipients[row.Recipient] = true
	}
	return recipients
}

// newContents returns a transaction for the order, without rows.
func (o *Order) newContents(account uint32, sequence uint64) ledger.UnsignedTransaction {
	contents := ledger.UnsignedTransaction{Kind: ledger.KindPayment, Encoding: ledger.EncodingPacked, Account: account, Sequence: sequence}
	if len(o.PayoutID) > 0 {
		contents.Kind, contents.Payout = ledger.KindPayout, ledger.PayoutID(o.PayoutID)
	}
	return contents
}

// listParts divides the rows into the longest runs that fit maxPartSize, also as a list start. The result depends on
// the rows alone.
func (o *Order) listParts() []Span {
	if o.parts != nil {
		return o.parts
	}
	const longestSequence = 1<<35 - 1
	for firstRow := 0; firstRow < len(o.Rows); {
		outputs := o.ListOutputs(firstRow, min(len(o.Rows)-firstRow, ledger.MaxTaggedRows))
		rowCount := 1 + sort.Search(len(outputs)-1, func(index int) bool {
			contents := o.newContents(ledger.MaxAccounts-1, longestSequence)
			if contents.Kind == ledger.KindPayment {
				contents.Check = ledger.CheckListStart
			}
			contents.Outputs, contents.Parts = outputs[:index+2], []ledger.Part{{RowCount: index + 2}}
			return contents.ComputeSize() > maxPartSize
		})
		o.parts, firstRow = append(o.parts, Span{o.Number, firstRow, rowCount}), firstRow+rowCount
	}
	return o.parts
}

// listQueuedSpans returns the queued parts. Only an order with IsUntagged or IsResolved can have one that is partly queued.
func (o *Order) listQueuedSpans() (spans []Span) {
	for _, part := range o.listParts() {
		isInSpan := false
		for index, row := range o.Rows[part.FirstRow:][:part.RowCount] {
			if row.Status == StatusQueued && isInSpan {
				spans[len(spans)-1].RowCount++
			} else if row.Status == StatusQueued {
				spans = append(spans, Span{o.Number, part.FirstRow + index, 1})
			}
			isInSpan = row.Status == StatusQueued
		}
	}
	return spans
}

func (o *Order) getTag(span Span) ledger.OrderTag { return computeTag(o.Seed, span) }

// selectTag returns the tag with which span is signed. One that follows only held rows gets that of row 0. Every key thus
// starts with that tag, which another copy finds even if the lines of its file have moved.
func (o *Order) selectTag(span Span) ledger.OrderTag {
	if !o.CancelRequested && !slices.ContainsFunc(o.Rows[:span.FirstRow], func(row Row) bool { return row.Status != StatusHeld }) {
		span.FirstRow = 0
	}
	return o.getTag(span)
}

func computeTag(seed []byte, span Span) ledger.OrderTag {
	digest := sha256.Sum256(binary.AppendUvarint(slices.Clip(seed), uint64(span.FirstRow)))
	return ledger.OrderTag(digest[:])
}

// ListFingerprints returns one fingerprint per part, or none for a final order of a release without tags.
func (o *Order) ListFingerprints() (fingerprints []ledger.Fingerprint) {
	if len(o.Seed) == 0 {
		return nil
	}
	payout := o.newContents(0, 0).Payout
	for _, part := range o.listParts() {
		outputs := o.ListOutputs(part.FirstRow, part.RowCount)
		fingerprints = append(fingerprints, ledger.ComputeFingerprint(o.getTag(part), payout, outputs))
	}
	return fingerprints
}

func (b *Book) deriveSeed(key string, attempt uint64) []byte {
	const seedSize = 16
	hash := hmac.New(sha256.New, b.config.Key.Seed())
	hash.Write(binary.AppendUvarint([]byte("mxl-order-tag"), attempt))
	hash.Write([]byte(key))
	return hash.Sum(nil)[:seedSize]
}

func (o *Order) needsID() bool { return len(o.Rows) == 1 && len(o.PayoutID) == 0 && len(o.ID) == 0 }

// deriveOrderID derives the ID from a sale's ID, so that it is equal under every key of the account, or else from seed.
func deriveOrderID(key string, seed []byte) []byte {
	if id := deriveSaleOrderID(key); id != nil {
		return id
	}
	return hashToOrderID(seed)
}

func hashToOrderID(data []byte) []byte {
	digest := chain.ComputeHash("order id", data)
	return digest[:len(ledger.OrderID{})]
}

// assignSeed derives the seed from the account's secret and the idempotency key. Two orders with equal rows have
// equal tags once in 2^24 times, and the ledger could take the second for a repeat, so that one takes the next seed.
func (b *Book) assignSeed(order *Order) {
	if order.needsID() {
		order.ID = deriveOrderID(order.Key, b.deriveSeed(order.Key, 0))
	}
	for attempt := uint64(0); ; attempt++ {
		order.Seed = b.deriveSeed(order.Key, attempt)
		fingerprints := order.ListFingerprints()
		isKnown := func(fingerprint ledger.Fingerprint) bool {
			_, found := b.fingerprints[fingerprint]
			return found
		}
		slices.Sort(fingerprints)
		if !slices.ContainsFunc(fingerprints, isKnown) && len(slices.Compact(fingerprints)) == len(order.parts) {
			return
		}
	}
}
