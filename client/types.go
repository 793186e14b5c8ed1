package client

import (
	"errors"
	"fmt"
	"time"

	"github.com/bilvana/mixledger/client/internal/filestore"
)

// Errors that callers can match with errors.Is.
var (
	// ErrClosed reports a call on a closed Client.
	ErrClosed = filestore.ErrClosed
	// ErrQueueFull reports that a payment would exceed Config.MaxQueuedRows. Nothing was queued.
	ErrQueueFull = errors.New("client: payment queue is full")
	// ErrInvalidPayment reports an empty key, an empty list, a zero Account or an amount out of range.
	ErrInvalidPayment = errors.New("client: invalid payment")
	// ErrKeyReused reports an idempotency key that was used for a payment with different contents.
	ErrKeyReused = errors.New("client: idempotency key was used for a different payment")
	// ErrAlreadyFinal reports a payment that has a final outcome. Pay returns it when the
	// payment's details have left the history; nothing is paid again.
	ErrAlreadyFinal = errors.New("client: payment is already final")
	// ErrPaidEarlier and ErrUnpaidEarlier are ErrAlreadyFinal for a payment that has left the history, and that paid
	// every row, or none.
	ErrPaidEarlier   = fmt.Errorf("%w, and paid every row", ErrAlreadyFinal)
	ErrUnpaidEarlier = fmt.Errorf("%w, and moved no money", ErrAlreadyFinal)
	// ErrUnknownPayment reports an idempotency key that is not in the history.
	ErrUnknownPayment = errors.New("client: unknown payment")
	// ErrPruned is ErrUnknownPayment for a payment that has left the history.
	ErrPruned = fmt.Errorf("%w: it is final, and has left the history", ErrUnknownPayment)
	// ErrNoReceipt reports that no proof is stored for a payment.
	ErrNoReceipt = errors.New("client: no receipt")
	// ErrStorage reports a failed write to the Store. The Client does nothing more until it is reopened.
	ErrStorage = errors.New("client: storage failed, reopen the wallet")
	// ErrPaymentOpen reports a later attempt while rows of the previous one await an outcome.
	ErrPaymentOpen = errors.New("client: the previous attempt of this payment has no outcome yet")
	// ErrReplaced reports that another wallet of the account has made a transaction. It is permanent for the Store: the
	// Client signs and carries nothing more. Restore the wallet from its phrase to take the account back.
	ErrReplaced = errors.New("another phone has taken over this account; restore the wallet to use it here again")
	// ErrKeyMayBeForgotten reports a key that another wallet of the account may have paid, too long ago for the ledger to
	// know. Nothing was queued. See Client.ConfirmNewKeys.
	ErrKeyMayBeForgotten = errors.New("client: the ledger may have forgotten whether an earlier wallet paid this key")
	// ErrOldKeyMayBeForgotten is ErrKeyMayBeForgotten for a payment with IsKeyOld, which Client.ConfirmNewKeys does not prevent.
	ErrOldKeyMayBeForgotten = fmt.Errorf("%w, which such a wallet has used", ErrKeyMayBeForgotten)
	// ErrRepeatsLatestList matches a *LatestListError.
	ErrRepeatsLatestList = errors.New("client: the list may repeat recent payments of the account")
	// ErrMayBePaid reports any other order whose Plan has a Question that it does not answer. Nothing was queued.
	ErrMayBePaid = errors.New("client: another payment may have paid this; see PlanOrder, and set PaysAgain if it is still owed")
	// ErrPlanChanged reports an Order.PlanDigest that is no longer that of the order's Plan. Nothing was queued.
	ErrPlanChanged = errors.New("client: the order would no longer do what its plan showed")
	// ErrNoLatestList reports Order.ContinuesLatestList although the wallet knows no earlier payment of the rows, or not all.
	ErrNoLatestList = errors.New("client: the earlier payments of this list are unknown, so it cannot be continued")
	// ErrReadingHistory reports an order that waits for the account's recent payments to be read. Nothing was queued, and the
	// call has started the reading. Repeat it once Health.IsReadingHistory has ended.
	ErrReadingHistory = errors.New("client: the wallet must first read the account's recent payments")
	// ErrNotSynchronized reports a call that needs a proof of the account first, as in a newly enrolled or
	// restored wallet, or after 64 codes without a proof.
	ErrNotSynchronized = errors.New("client: the wallet must check its balance once, by signal or by a balance code")
	// ErrWrongAccount reports a proof that the wallet's key is not that of the account in its grant. The wallet stops.
	ErrWrongAccount = errors.New("client: the grant has a wrong account; restore the wallet from its phrase, with a new grant")
	// ErrInvalidAccount reports text that is not an account number, or is mistyped.
	ErrInvalidAccount = errors.New("client: invalid account")
	// ErrInvalidCode reports a code that is damaged, incomplete or of another kind.
	ErrInvalidCode = errors.New("client: invalid code")
	// ErrWrongNetwork reports a code for another genesis.
	ErrWrongNetwork = errors.New("client: code is for another network")
	// ErrUpdateNeeded reports a reply code that shows the network in a format which this release cannot follow.
	ErrUpdateNeeded = errors.New("client: the network has a later format; update this program")
	// ErrWrongSale reports a payment code that was not signed for the sale, or for another recipient or amount.
	ErrWrongSale = errors.New("client: code is not for this sale")
	// ErrInvalidProof reports a receipt or receipt code that does not chain from genesis to its claim.
	ErrInvalidProof = errors.New("client: invalid proof")
)

// Status is the state of a payment or of one of its rows. A timeout is never a failure.
type Status string

// The values of Status. Confirmed, rejected, cancelled and dismissed are final.
const (
	// StatusQueued means durable on the phone and not signed, or to be signed again.
	StatusQueued Status = "queued"
	// StatusSent means signed, for this phone or a carrier to send, with no verified outcome yet.
	StatusSent Status = "sent"
	// StatusUnconfirmed means no verified outcome within the network's timeout (60 s by default).
	// The client keeps resending, and the payment may already have executed. In a replaced wallet, each row whose
	// transaction may have executed or still can has it too.
	StatusUnconfirmed Status = "unconfirmed"
	// StatusConfirmed means proven to have moved the money.
	StatusConfirmed Status = "confirmed"
	// StatusRejected means proven to have executed without moving money; see Row.Reason.
	StatusRejected Status = "rejected"
	// StatusCancelled means proven never to move money.
	StatusCancelled Status = "cancelled"
	// StatusHeld means that an earlier release kept the row back, because another copy of the wallet may have paid it.
	// Nothing is sent: Client.Retry pays it, and Client.Cancel dismisses it.
	StatusHeld Status = "held"
	// StatusDismissed means not paid by this wallet, because the money may have moved before, or with ReasonWalletReplaced.
	StatusDismissed Status = "dismissed"
)

// IsFinal reports whether the status can no longer change.
func (s Status) IsFinal() bool {
	return s == StatusConfirmed || s == StatusRejected || s == StatusCancelled || s == StatusDismissed
}

// Output is one recipient and an amount in minor units.
type Output struct {
	Recipient Account `json:"recipient"`
	Amount    uint64  `json:"amount"`
}

// Order is the argument of Client.Pay.
type Order struct {
	// Key is the idempotency key, 1 to 128 bytes. It never leaves the phone. With the same outputs, it is one
	// payment on every phone and copy of the wallet.
	Key string
	// Outputs holds one recipient or a list. Each has its own outcome. They execute in order, unless
	// a list takes several packets and an earlier one is lost. Such a list is sent in order of recipient instead if it is
	// a payout's, or if the known balance funds every open payment.
	Outputs []Output
	// PayoutID is DerivePayoutID of an approved payout, whose recipients the ledger pays at most once.
	// It is empty for an ordinary payment.
	PayoutID []byte
	// IsKeyNew says that Key was drawn at random for this order, so that no other wallet can have used it.
	// Client.NewKey draws one.
	IsKeyNew bool
	// IsList makes an order of one output a list, as several outputs do. Its key then pays each recipient once.
	IsList bool
	// MayBeRerun says that the caller would draw another Key if the user entered this single payment again. It is then also
	// compared with the single payments of the last RepeatWindow.
	MayBeRerun bool
	// IsRepeat answers QuestionIsNew with yes, and PaysAgain either Question. ContinuesLatestList answers either with no: the
	// rows that Plan.Earlier may have paid become StatusDismissed, and the others are paid. If it has only
	// one list, and that has a key, the result is an *OtherKeyError.
	IsRepeat, PaysAgain, ContinuesLatestList bool
	// PlanDigest, if it is not empty, is the Plan.Digest that the user has agreed to.
	PlanDigest string

	// isSale marks the payment of a seller's request, which is a debt of its own and waits for no reading.
	isSale bool
}

// OtherKeyError reports a list that has another key. Nothing was queued: use Key with Client.Retry.
type OtherKeyError struct {
	Key string
	// cause is nil, or the error for a key that has left the history.
	cause error
}

func (e *OtherKeyError) Error() string {
	return fmt.Sprintf("client: this list has the key %q", e.Key)
}

// Unwrap returns ErrPruned or ErrAlreadyFinal if the list had the caller's key before, and otherwise nil.
func (e *OtherKeyError) Unwrap() error { return e.cause }

// Row is one output of a payment with its outcome.
type Row struct {
	Output
	Status Status `json:"status"`
	// Reason is set for StatusRejected, and is ReasonAlreadyPaid for a confirmed row that an earlier attempt or another wallet paid.
	// A dismissed row can have ReasonWalletReplaced.
	Reason Reason `json:"reason,omitempty"`
	// TransactionID is the hexadecimal id of the transaction that holds the row, or empty if none is signed.
	TransactionID string `json:"transaction_id,omitempty"`
	// IsDropped marks a row of an earlier attempt that the latest one lacks. It follows the others, and is kept because
	// it was cancelled or may have moved money. Payment.Status ignores it.
	IsDropped bool `json:"dropped,omitempty"`
}

// Payment is a snapshot of the latest attempt of one Order.
type Payment struct {
	Key string `json:"key"`
	// Status is final once all rows are: the first of confirmed, dismissed, rejected and cancelled that a row has.
	Status Status `json:"status"`
	Rows   []Row  `json:"rows"`
	// CreatedAt is the phone's wall clock at Pay, for display.
	CreatedAt time.Time `json:"created_at"`
	// FinalAt is the network time of the proof of the latest outcome, which is no later than that.
	FinalAt time.Time `json:"final_at,omitzero"`
	// FinalPhoneTime is the phone's wall clock when Status became final, or zero if that was in an earlier version.
	FinalPhoneTime time.Time `json:"final_phone_time,omitzero"`
	// LeavesAt is set while the payment is delayed after an outage, so that its time does not identify the phone. It
	// is the wall clock at which the payment leaves if the phone stays online. SendDirectly ends the delay.
	LeavesAt        time.Time `json:"leaves_at,omitzero"`
	CancelRequested bool      `json:"cancel_requested,omitempty"`
	PayoutID        []byte    `json:"payout,omitempty"`
	// Code is the payment code of SignCode, until CancelRequested. SaleID is the sale that it was signed for.
	Code   string `json:"code,omitempty"`
	SaleID string `json:"sale_id,omitempty"`
	// NeedsCode means that the code is void. Repeat SignCode for a new one, or call SendDirectly or Cancel.
	NeedsCode bool `json:"needs_code,omitempty"`
	// IsCarried marks a payment of SignCode.
	IsCarried bool `json:"carried,omitempty"`
	// IsSentDirectly means that this phone also sends a payment of SignCode.
	IsSentDirectly bool `json:"sent_directly,omitempty"`
	IsList         bool `json:"is_list,omitempty"`
	// IsKeyOld says that another wallet of the account has used the payment's key, or the one that it continues. No
	// attempt then pays a row with ReasonKeyMayBeForgotten, even after Client.ConfirmNewKeys.
	IsKeyOld bool `json:"old_key,omitempty"`
	// AmendedKey is set in a retry or correction that an earlier release stored as a payment of its own. It is the key of
	// the list's first payment. Retry of any of them merges them.
	AmendedKey string `json:"amended_key,omitempty"`
}

// Balance is the account's state as last proven against a certified header, less the payments proven since. The proof of a
// direct payment to the account also proves that state.
type Balance struct {
	// Known is false until the first proof.
	Known bool `json:"known"`
	// Account is zero until a wallet that is restored without a grant has its first proof.
	Account Account `json:"account"`
	// AccountCount is the number of accounts at the latest statement. A recipient whose index is not below it was unknown then.
	AccountCount uint32 `json:"account_count"`
	Amount       uint64 `json:"amount"`
	Frozen       bool   `json:"frozen"`
	Height       uint64 `json:"height"`
	// Time is the network time of the block's slot; compare it with Health.NetworkTime.
	Time time.Time `json:"time"`
	// IncomingTime is the network time as of which ListIncoming is complete, or zero.
	IncomingTime time.Time `json:"incoming_time,omitzero"`
	// IncomingHeight is the height at IncomingTime, or 0 if an earlier version read the payments.
	IncomingHeight uint64 `json:"incoming_height,omitempty"`
	// QueryPending is true from RequestBalance or RequestIncoming until the verified answer.
	QueryPending bool `json:"query_pending"`
	// QueryDelayed is true while that query waits after an outage. Another call sends it at once.
	QueryDelayed bool `json:"query_delayed,omitempty"`
}

// IncomingKind classifies an IncomingPayment.
type IncomingKind string

// The values of IncomingKind. Blocks before format 3 list a payout row as a transfer, and list no debit.
const (
	IncomingTransfer IncomingKind = "payment"
	IncomingPayout   IncomingKind = "payout"
	// IncomingIssue is new money, or the refund of a reversed payout row.
	IncomingIssue IncomingKind = "issue"
	// IncomingRedemption and IncomingReversal are debits by the office.
	IncomingRedemption IncomingKind = "redemption"
	IncomingReversal   IncomingKind = "reversal"
)

// IsDebit reports whether the amount left the account.
func (p IncomingPayment) IsDebit() bool {
	return p.Kind == IncomingRedemption || p.Kind == IncomingReversal
}

// IncomingPayment is a change of the balance that the wallet did not make, proven against a certified header.
type IncomingPayment struct {
	// Index counts the account's incoming payments from 0.
	Index uint64       `json:"index"`
	Kind  IncomingKind `json:"kind"`
	// Sender is zero for the office. Sequence is that of the sender's transaction, or nil if it is not known.
	Sender   Account `json:"sender"`
	Sequence *uint64 `json:"sequence,omitempty"`
	Amount   uint64  `json:"amount"`
	Height   uint64  `json:"height"`
	// Tag identifies the payer's order, in hexadecimal. It is empty for a row of a list, and from version 0.3.0 or earlier.
	Tag string `json:"tag,omitempty"`
	// IsForSale says that Tag is that of a NewSale of any wallet with this key. Another passes once in 65,536 times.
	IsForSale bool `json:"for_sale,omitempty"`
	// The block's slot started between EarliestTime and Time. They differ if the chain skipped slots while the
	// phone was offline.
	EarliestTime time.Time `json:"earliest_time"`
	Time         time.Time `json:"time"`
	// NextBlockTime is the latest time that the following block can have, or zero if the wallet knew no such block when
	// it read the payment. A proposer can backdate its own block, so only this bounds when the payment was made: see
	// Network.GetTimeTolerance.
	NextBlockTime time.Time `json:"next_block_time,omitzero"`
	// ReadAt is Config.WallClock when the wallet read the payment, and ReadBlockTime the time of the newest block that
	// it knew then. Both are zero if an earlier version read the payment.
	ReadAt        time.Time `json:"read_at,omitzero"`
	ReadBlockTime time.Time `json:"read_block_time,omitzero"`
}

// Health describes the connection and the wallet. Its traffic figures do not depend on payments.
type Health struct {
	// Connected is true while an entry answers; Ready also requires a directory to route by.
	Connected bool `json:"connected"`
	Ready     bool `json:"ready"`
	// Problem explains why Ready is false, or names a storage failure.
	Problem string `json:"problem,omitempty"`
	// IsNetworkDown is true once no entry has answered for several seconds. The phone cannot tell a blackout of the
	// validators from a lack of signal.
	IsNetworkDown bool `json:"network_down,omitempty"`
	// IsOverloaded is true while the entry has more phones than it can serve, so that they take turns. Estimate includes the wait.
	IsOverloaded bool `json:"overloaded,omitempty"`
	// NeedsUpdate is true while the network seems to have a format that this release cannot follow. The client keeps trying.
	NeedsUpdate bool `json:"update_needed,omitempty"`
	// ResumesAt is set, and Ready is false, while the network is outside its service hours. It is the network time of the opening.
	ResumesAt time.Time `json:"resumes_at,omitzero"`
	// IsTokenRefused is true while the entries refuse the device token as expired or invalid. A registrar must renew it.
	IsTokenRefused bool `json:"token_refused,omitempty"`
	// IsUnanswered is true while a ready wallet's own requests get no answer for minutes. Exits treat a key that the
	// office has replaced like that, but so does a failing network.
	IsUnanswered bool `json:"unanswered,omitempty"`
	// IsForked is set for good after ErrFork. Outcomes and the balance may then be those of an abandoned chain.
	IsForked bool `json:"forked,omitempty"`
	// IsReplaced is set while calls return ErrReplaced. After a takeover that is for good.
	IsReplaced bool `json:"replaced,omitempty"`
	// IsTakingOver is set in a restored wallet until one of its transactions has executed. See Client.TakeOver.
	IsTakingOver bool `json:"taking_over,omitempty"`
	// IsReadingHistory is set from ErrReadingHistory until the payments are read, or an outage or a reopening pauses that.
	IsReadingHistory bool `json:"reading_history,omitempty"`
	// HasStorageFailure is set after ErrStorage, until the wallet is opened again. It then sends and learns nothing.
	HasStorageFailure bool `json:"storage_failed,omitempty"`
	// Entry is the validator index of the entry, valid while Connected.
	Entry int `json:"entry"`
	// UsesFallback is true while the entry is reached through Config.ListenFallback, because UDP is blocked.
	UsesFallback bool `json:"uses_fallback,omitempty"`
	// NetworkTime is the entry's clock, or zero before the first connection.
	NetworkTime time.Time `json:"network_time"`
	// Height is that of the newest verified header.
	Height uint64        `json:"height"`
	RTT    time.Duration `json:"rtt_ns"`
	// Lead is how long before the slot boundary the payload packet is sent.
	Lead time.Duration `json:"lead_ns"`
	// PathHealth is the share of the last 32 packets, real and cover alike, that got their reply.
	PathHealth float64 `json:"path_health"`
	QueuedRows int     `json:"queued_rows"`
	// Estimate is the expected time until every queued row, or else a new payment, has an
	// outcome. It is zero if there is no basis for one: not Ready, or the chain is halted.
	Estimate time.Duration `json:"estimate_ns"`
	Usage    Usage         `json:"usage"`
}

// Usage counts traffic since Open. Byte counts include IP and UDP headers.
type Usage struct {
	BytesSent       uint64 `json:"bytes_sent"`
	BytesReceived   uint64 `json:"bytes_received"`
	PacketsSent     uint64 `json:"packets_sent"`
	RepliesReceived uint64 `json:"replies_received"`
	// LateFrames counts payload packets that the entry acknowledged after their slot boundary, or never.
	LateFrames uint64 `json:"late_frames"`
	// LateRequests counts requests that took longer than Config.PrepareTime, so that their packet left as cover.
	LateRequests uint64 `json:"late_requests"`
	// TimerWakeUps counts how often the client ran without a datagram having arrived.
	TimerWakeUps uint64 `json:"timer_wake_ups"`
	// EntryChanges counts moves to a different entry.
	EntryChanges uint64 `json:"entry_changes"`
	// Drops counts datagrams, frames and answers that were malformed, unsolicited or failed verification.
	Drops uint64 `json:"drops"`
}
