package wallet

import (
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/ledger"
)

// Tone selects the colour and the icon of a status.
type Tone string

// The tones.
const (
	ToneSuccess Tone = "success"
	ToneWaiting Tone = "waiting"
	ToneWarning Tone = "warning"
	ToneUnpaid  Tone = "unpaid" // proven to have moved no money
)

const (
	alreadyPaidLabel = "Already paid"
	doNotPayAgain    = "do not pay again or in cash."
)

// Notice is a status in words.
type Notice struct {
	Label    string // the status as commands print it
	Headline string // the status in everyday words, for the page
	Tone     Tone
	Detail   string // what happened to the money, and what to do
}

var statusNotices = map[client.Status]Notice{
	client.StatusQueued:      {"Queued", "Waiting", ToneWaiting, "Saved on this phone, and about to be sent."},
	client.StatusSent:        {"Sent", "Waiting", ToneWaiting, "Waiting for proof from the network."},
	client.StatusUnconfirmed: {"Unconfirmed", "No answer yet", ToneWarning, "No proof yet. The money may already have moved, so " + doNotPayAgain + " The wallet keeps resending."},
	client.StatusConfirmed:   {"Confirmed", "Paid", ToneSuccess, "Paid, and verified by proof."},
	client.StatusRejected:    {"Rejected", "Not paid", ToneUnpaid, "This payment moved no money."},
	client.StatusCancelled:   {"Cancelled", "Cancelled", ToneUnpaid, "This payment moved no money, and never will."},
	client.StatusHeld:        {"Held", "May be paid", ToneWarning, "This may have been paid by another copy of this wallet. Ask the recipient, and until then " + doNotPayAgain},
	client.StatusDismissed:   {"Dismissed", "May be paid", ToneWarning, "You chose not to send this again. Another copy of this wallet may have paid it."},
}

// Summary is a payment in words.
type Summary struct {
	client.Payment
	Notice
	Recipients string // one account number, or the row count
	// Total is what moved if the outcome is proven, and otherwise what was asked for.
	Total       string
	Requested   string // what was asked for, if it is not Total
	PayoutName  string
	UnpaidCount int  // rows that can be retried
	IsSettled   bool // every recipient has the money, from this payment or an earlier one of the same payout
	NeedsPayout bool // a row was rejected because it belongs to an approved payout
	ShowsCode   bool // the payment waits for another phone to carry its code
}

// FormatTotal returns Total, and what was asked for if that differs.
func (s Summary) FormatTotal() string {
	if s.Requested != "" {
		return s.Total + " of " + s.Requested
	}
	return s.Total
}

var needsPayoutReasons = []string{ledger.OutcomeNeedsPayout.String(), ledger.OutcomeListNeedsPayout.String(), ledger.OutcomePayoutClosed.String()}

// Summarize describes payment under the snapshot's network conditions.
func (s Snapshot) Summarize(payment client.Payment) Summary {
	summary := Summary{
		Payment: payment, Notice: statusNotices[payment.Status], Recipients: fmt.Sprintf("%d accounts", len(payment.Rows)),
		PayoutName: s.GetPayoutName(payment),
	}
	var total, paidTotal uint64
	var paidCount, alreadyPaidCount int
	reason := ""
	for _, row := range payment.Rows {
		total += row.Amount
		switch {
		case row.Status == client.StatusConfirmed:
			paidCount, paidTotal = paidCount+1, paidTotal+row.Amount
		case IsAlreadyPaid(row):
			alreadyPaidCount++
		case IsUnpaid(row):
			summary.NeedsPayout = summary.NeedsPayout || slices.Contains(needsPayoutReasons, row.Reason)
			if summary.UnpaidCount++; reason == "" {
				reason = row.Reason
			} else if row.Reason != "" && row.Reason != reason {
				reason = "see each row"
			}
		}
	}
	summary.Total, summary.IsSettled = s.Currency.FormatWithCode(total), paidCount+alreadyPaidCount == len(payment.Rows)
	if len(payment.Rows) == 1 {
		summary.Recipients = ledger.FormatAccount(payment.Rows[0].Recipient)
	}
	if !payment.Status.IsFinal() {
		s.describeOpenPayment(&summary, paidCount)
		return summary
	}
	if paidTotal != total && payment.Status != client.StatusDismissed {
		summary.Total, summary.Requested = s.Currency.FormatWithCode(paidTotal), summary.Total
	}
	if paidCount < len(payment.Rows) && paidCount+alreadyPaidCount > 0 {
		summary.describeMixedOutcome(paidCount, alreadyPaidCount, s.Currency.FormatWithCode(paidTotal))
	} else if payment.Status == client.StatusRejected {
		summary.Detail += " Reason: " + reason + "."
	}
	if reason == ledger.OutcomeUnknownPayout.String() {
		summary.Detail += fmt.Sprintf(" Check the spelling of the payout name %q, and try again.", summary.PayoutName)
	}
	if summary.NeedsPayout {
		summary.Detail += " Rows of an approved payout may have been paid by someone else: pay no cash, and try again with an open payout's name."
	}
	if payment.CancelRequested && payment.Status == client.StatusConfirmed {
		summary.Detail += " The cancellation came too late for what was paid."
	}
	return summary
}

func (s Snapshot) describeOpenPayment(summary *Summary, paidCount int) {
	switch {
	case summary.Status == client.StatusHeld:
		return
	case summary.CancelRequested:
		summary.Notice = Notice{"Cancelling", "Cancelling", ToneWarning, "Not cancelled yet: the payment can still go through until the network proves otherwise, so " + doNotPayAgain}
	case summary.Code != "":
		summary.ShowsCode = true
		summary.Notice = Notice{"Signed", "Needs receipt", ToneWaiting, "Once the seller has scanned the code the money can move, so " + doNotPayAgain + " Scan the seller's receipt code to be sure."}
		return
	case paidCount > 0:
		summary.Detail = fmt.Sprintf("%d of %d rows paid so far. %s", paidCount, len(summary.Rows), summary.Detail)
	}
	summary.Detail += " " + s.DescribeEstimate()
}

func (s *Summary) describeMixedOutcome(paidCount, alreadyPaidCount int, paidTotal string) {
	s.Detail = fmt.Sprintf("%d of %d rows paid (%s), verified by proof.", paidCount, len(s.Rows), paidTotal)
	if alreadyPaidCount > 0 {
		s.Detail += fmt.Sprintf(" %d already paid under this payout; do not pay those again.", alreadyPaidCount)
	}
	if !s.IsSettled {
		s.Notice = Notice{"Partly paid", "Partly paid", ToneWarning, s.Detail + " See each row for the rest."}
	} else if paidCount == 0 {
		s.Notice = Notice{alreadyPaidLabel, alreadyPaidLabel, ToneSuccess, s.Detail}
	}
}

// IsAlreadyPaid reports whether the ledger skipped row because its payout had paid the recipient. Such a row is never
// shown as rejected, since a field worker would then pay it in cash.
func IsAlreadyPaid(row client.Row) bool { return row.Reason == ledger.OutcomeAlreadyPaid.String() }

// DescribeRow returns the status of one row. Its Detail is the reason for a rejection.
func DescribeRow(row client.Row) Notice {
	if IsAlreadyPaid(row) {
		return Notice{alreadyPaidLabel, alreadyPaidLabel, ToneSuccess, ""}
	}
	notice := statusNotices[row.Status]
	notice.Detail = row.Reason
	return notice
}

// DescribeSale returns the status of a sale. It says "Paid" only with a proof for this sale.
func (s Snapshot) DescribeSale(sale Sale) Notice {
	const keepGoods = "Keep the goods until this says that the money is yours."
	switch carried := sale.Carried; {
	case carried == nil:
		return Notice{"Open", "Not paid yet", ToneWaiting, "No payment code is scanned for this sale."}
	case sale.IsPaid:
		return Notice{"Paid", "Paid", ToneSuccess, "The money is yours, verified by proof."}
	case carried.Status.IsFinal():
		return Notice{"Not paid", "Not paid", ToneUnpaid, "No money moved. Keep the goods. Reason: " + carried.Reason + "."}
	case !s.Health.Ready:
		return Notice{"Waiting", "No signal", ToneWarning, "This phone sends the payment when it has signal. " + keepGoods}
	case carried.Status == client.StatusUnconfirmed:
		return Notice{"Unconfirmed", "No answer yet", ToneWarning, "The money may still move, so take no cash for it. " + keepGoods}
	}
	return Notice{"Waiting", "Wait", ToneWaiting, keepGoods + " " + s.DescribeEstimate()}
}

// DescribeCarried returns the status of a code that was scanned outside a sale. It never says "Paid", because the
// code may be an old one.
func (s Snapshot) DescribeCarried(carried client.Carried) Notice {
	switch {
	case !carried.Status.IsFinal():
		return Notice{"Carrying", "Sending it for them", ToneWaiting, "This is not a payment for a new sale. " + s.DescribeEstimate()}
	case carried.IsQuery:
		return Notice{"Answered", "Answer is here", ToneWaiting, "Only its owner can read the answer."}
	case carried.Status == client.StatusConfirmed:
		return Notice{"Carried", "Not a new sale", ToneWarning, "This code moved its money, once. It may be an old code: before you give goods, check your money and look at the time of the payment."}
	}
	return Notice{"Rejected", "No money moved", ToneUnpaid, "Reason: " + carried.Reason + "."}
}
