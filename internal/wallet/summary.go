package wallet

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/client"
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

// Notice is a status in words.
type Notice struct {
	Label    string // the status as commands print it, in English
	Headline string // the status in everyday words, for the page
	Tone     Tone
	Detail   string // what happened to the money, and what to do
	// PaidAt is set with "Already paid". The money moved no later.
	PaidAt time.Time
}

// noticeKind is a Notice before translation.
type noticeKind struct {
	label, headlineKey string
	tone               Tone
}

var (
	noticeAlreadyPaid = noticeKind{"Already paid", "status.already_paid", ToneWarning}
	noticeMoved       = noticeKind{"Carried", "status.moved", ToneWarning}
	noticeOtherAmount = noticeKind{"Mismatched", "status.other_amount", ToneWarning}
	noticeUnconfirmed = noticeKind{"Unconfirmed", "status.no_answer", ToneWarning}

	// statusNotices has the detail "detail." followed by the status.
	statusNotices = map[client.Status]noticeKind{
		client.StatusQueued:      {"Queued", "status.waiting", ToneWaiting},
		client.StatusSent:        {"Sent", "status.waiting", ToneWaiting},
		client.StatusUnconfirmed: noticeUnconfirmed,
		client.StatusConfirmed:   {"Confirmed", "status.paid", ToneSuccess},
		client.StatusRejected:    {"Rejected", "status.not_paid", ToneUnpaid},
		client.StatusCancelled:   {"Cancelled", "status.cancelled", ToneUnpaid},
		client.StatusHeld:        {"Held", "status.may_be_paid", ToneWarning},
		client.StatusDismissed:   {"Dismissed", "status.may_be_paid", ToneWarning},
	}
)

func (s Snapshot) buildNotice(kind noticeKind, sentences ...string) Notice {
	headline, detail := s.translate(kind.headlineKey), joinSentences(sentences...)
	return Notice{Label: kind.label, Headline: headline, Tone: kind.tone, Detail: detail}
}

func (s Snapshot) buildAlreadyPaidNotice(paidAt time.Time, detailKey string) Notice {
	notice := s.buildNotice(noticeAlreadyPaid, s.translate(detailKey))
	notice.PaidAt = paidAt
	return notice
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
	IsSettled   bool // every recipient has the money, from this payment or an earlier one
	NeedsPayout bool // a payout's name may be what the rejected rows lack
	ShowsCode   bool // the payment waits for another phone to carry its code
}

// FormatTotal returns Total, and what was asked for if that differs, for a terminal.
func (s Summary) FormatTotal() string {
	if s.Requested != "" {
		return s.Total + " of " + s.Requested
	}
	return s.Total
}

// IsHeldList reports whether the payment is held, and client.ResolveHeld pays only the accounts that no other copy has paid.
func (s Summary) IsHeldList() bool { return s.hasHeldListRows() && len(s.PayoutID) == 0 }

// IsHeldPayoutList reports whether the payment is a held list under a payout, which may need client.PayAllHeld.
func (s Summary) IsHeldPayoutList() bool { return s.hasHeldListRows() && len(s.PayoutID) > 0 }

func (s Summary) hasHeldListRows() bool {
	return s.Status == client.StatusHeld && (len(s.Rows) > 1 || s.List != nil)
}

// rowTally counts the outcomes of a payment's rows.
type rowTally struct {
	total, paidTotal                         uint64
	paidCount, alreadyPaidCount, unpaidCount int
	reasons                                  []client.Reason // distinct
}

func tallyRows(rows []client.Row) (tally rowTally) {
	for _, row := range rows {
		tally.total += row.Amount
		switch {
		case IsAlreadyPaid(row):
			tally.alreadyPaidCount++
		case row.Status == client.StatusConfirmed:
			tally.paidCount++
			tally.paidTotal += row.Amount
		case IsUnpaid(row):
			tally.unpaidCount++
		}
		if row.Reason != "" && !IsAlreadyPaid(row) && !slices.Contains(tally.reasons, row.Reason) {
			tally.reasons = append(tally.reasons, row.Reason)
		}
	}
	return tally
}

// Summarize describes payment under the snapshot's network conditions.
func (s Snapshot) Summarize(payment client.Payment) Summary {
	tally := tallyRows(payment.Rows)
	summary := Summary{
		Payment: payment, Recipients: s.translate("accounts", len(payment.Rows)), PayoutName: s.GetPayoutName(payment),
		Total: s.FormatAmount(tally.total), UnpaidCount: tally.unpaidCount,
		IsSettled: tally.paidCount+tally.alreadyPaidCount == len(payment.Rows),
		ShowsCode: payment.Code != "" && !payment.Status.IsFinal() && !isInProgress(payment) &&
			payment.Status != client.StatusHeld,
	}
	if len(payment.Rows) == 1 {
		summary.Recipients = payment.Rows[0].Recipient.String()
	}
	if !payment.Status.IsFinal() {
		summary.Notice = s.describeOpenPayment(summary, tally)
		return summary
	}
	isDismissed := func(row client.Row) bool { return row.Status == client.StatusDismissed }
	if tally.paidTotal != tally.total && !slices.ContainsFunc(payment.Rows, isDismissed) {
		summary.Total, summary.Requested = s.FormatAmount(tally.paidTotal), summary.Total
	}
	isOwnList := len(payment.PayoutID) == 0 && len(payment.Rows) > 1
	lacksFunds := tally.paidCount == 0 && slices.Contains(tally.reasons, client.ReasonInsufficientFunds)
	summary.NeedsPayout = isOwnList && lacksFunds || slices.Contains(tally.reasons, client.ReasonNeedsPayout)
	summary.Notice = s.describeFinalPayment(summary, tally)
	if tally.alreadyPaidCount == len(payment.Rows) {
		summary.PaidAt = getOutcomeTime(payment)
	}
	return summary
}

// SummarizeRepeat is Summarize for a payment that the user has tried to make again. It never shows a fresh "Paid".
func (s Snapshot) SummarizeRepeat(payment client.Payment) Summary {
	summary := s.Summarize(payment)
	if summary.IsSettled {
		summary.Notice = s.buildAlreadyPaidNotice(getOutcomeTime(payment), "detail.already_paid")
	}
	return summary
}

func (s Snapshot) describeOpenPayment(summary Summary, tally rowTally) Notice {
	kind, detail := statusNotices[summary.Status], s.translate("detail."+string(summary.Status))
	switch {
	case summary.IsHeldList():
		heldRows := slices.DeleteFunc(slices.Clone(summary.Rows), func(row client.Row) bool { return row.Status != client.StatusHeld })
		return s.buildNotice(kind, s.translate("detail.held_list", len(heldRows), len(summary.Rows)))
	case summary.Status == client.StatusHeld:
		return s.buildNotice(kind, detail)
	case summary.ShowsCode:
		return s.buildNotice(noticeKind{"Signed", "status.needs_receipt", ToneWaiting}, s.translate("detail.signed"))
	case s.Health.HasStorageFailure:
		return s.buildNotice(noticeUnconfirmed, s.translate("hint.storage_failed"))
	case summary.CancelRequested:
		kind, detail = noticeKind{"Cancelling", "status.cancelling", ToneWarning}, s.translate("detail.cancelling")
		if !summary.LeavesAt.IsZero() && s.Health.Ready {
			return s.buildNotice(kind, detail, s.translate("detail.cancel_delayed", s.formatDuration(time.Until(summary.LeavesAt))))
		}
	case summary.NeedsCode:
		kind = noticeKind{"Needs code", "status.needs_code", ToneWarning}
		return s.buildNotice(kind, s.translate("detail.needs_code"))
	case !summary.LeavesAt.IsZero() && s.Health.Ready:
		delay := s.formatDuration(time.Until(summary.LeavesAt))
		if slices.ContainsFunc(summary.Rows, func(row client.Row) bool { return row.TransactionID != "" }) {
			return s.buildNotice(statusNotices[client.StatusUnconfirmed], s.translate("detail.resend_delayed", delay))
		}
		return s.buildNotice(noticeKind{"Delayed", "status.delayed", ToneWaiting}, s.translate("detail.delayed", delay))
	case summary.Status == client.StatusQueued && !s.Health.Ready:
		detail = s.translate("detail.queued_offline")
	case summary.Status == client.StatusQueued && !s.Balance.Known && s.Balance.QueryPending:
		return s.buildNotice(kind, s.translate("detail.reading_account"))
	case s.Health.UnreadCount > 0 && summary.Rows[0].TransactionID == "":
		detail = s.translate("detail.reading_history", s.Health.UnreadCount)
	case tally.paidCount > 0:
		detail = joinSentences(s.translate("detail.progress", tally.paidCount, len(summary.Rows)), detail)
	}
	return s.buildNotice(kind, detail, s.DescribeEstimate())
}

func (s Snapshot) describeFinalPayment(summary Summary, tally rowTally) Notice {
	kind, sentences := statusNotices[summary.Status], []string{s.translate("detail." + string(summary.Status))}
	addSentence := func(key string, arguments ...any) { sentences = append(sentences, s.translate(key, arguments...)) }
	switch {
	case tally.paidCount < len(summary.Rows) && tally.paidCount+tally.alreadyPaidCount > 0:
		sentences = nil
		addSentence("detail.rows_paid", tally.paidCount, len(summary.Rows), s.FormatAmount(tally.paidTotal))
		if tally.alreadyPaidCount > 0 {
			addSentence("detail.rows_already_paid", tally.alreadyPaidCount)
		}
		if !summary.IsSettled {
			kind = noticeKind{"Partly paid", "status.partly_paid", ToneWarning}
			addSentence("detail.see_rows")
		} else if tally.paidCount == 0 {
			kind = noticeAlreadyPaid
		}
	case len(tally.reasons) == 1:
		sentences = append(sentences, s.describeReason(tally.reasons[0]))
	case len(tally.reasons) > 1:
		addSentence("detail.see_rows")
	}
	if kind.tone == ToneUnpaid && slices.Contains(tally.reasons, client.ReasonPaidOtherAmount) {
		kind = noticeOtherAmount
	}
	if slices.Contains(tally.reasons, client.ReasonUnknownPayout) {
		addSentence("detail.check_payout_name", summary.PayoutName)
	}
	if slices.Contains(tally.reasons, client.ReasonPayoutClosed) {
		addSentence("detail.payout_closed")
	}
	if summary.NeedsPayout {
		addSentence("detail.needs_payout")
	}
	if len(summary.PayoutID) > 0 && tally.paidCount > 0 && s.MayHaveUnfundedPayouts {
		addSentence("detail.from_old_payout")
	} else if len(summary.PayoutID) > 0 && tally.paidCount > 0 {
		addSentence("detail.from_payout")
	}
	if summary.CancelRequested && summary.Status == client.StatusConfirmed {
		addSentence("detail.cancelled_late")
	}
	return s.buildNotice(kind, sentences...)
}

func (s Snapshot) describeReason(reason client.Reason) string {
	if reason == "" {
		return ""
	}
	return s.translate("detail.reason", s.formatReason(reason))
}

func (s Snapshot) formatReason(reason client.Reason) string {
	if reason == "" {
		return ""
	}
	return s.translate("reason." + string(reason))
}

// IsAlreadyPaid reports whether the ledger skipped row because its payout or another copy of the wallet had paid it.
// Such a row is never shown as rejected, since the user would then pay it in cash.
func IsAlreadyPaid(row client.Row) bool {
	return row.Reason == client.ReasonAlreadyPaidInPayout || row.Reason == client.ReasonAlreadyPaid
}

// DescribeRow returns the status of one row. Its Detail is the reason for a rejection.
func (s Snapshot) DescribeRow(row client.Row) Notice {
	if IsAlreadyPaid(row) {
		return s.buildNotice(noticeAlreadyPaid)
	}
	if row.Reason == client.ReasonPaidOtherAmount {
		return s.buildNotice(noticeOtherAmount, s.formatReason(row.Reason))
	}
	return s.buildNotice(statusNotices[row.Status], s.formatReason(row.Reason))
}

// DescribeReceiptRow is DescribeRow for a receipt of sender. Only the sender reads "Paid": to anyone else the receipt
// may be old, or for another account.
func (s Snapshot) DescribeReceiptRow(row client.Row, sender client.Account) Notice {
	if notice := s.DescribeRow(row); notice.Tone != ToneSuccess || sender.String() == s.Account {
		return notice
	}
	return s.buildNotice(noticeMoved)
}
