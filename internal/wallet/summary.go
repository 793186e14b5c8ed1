package wallet

import (
	"cmp"
	"slices"
	"strings"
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
	noticeForgotten   = noticeKind{"Not sent", "status.may_be_paid", ToneWarning}
	noticeAbandoned   = noticeKind{"Not paid here", "status.not_paid_here", ToneWarning}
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
	Recipients string // one account number, or the number of accounts
	// Total is what moved if the outcome is proven, and otherwise what was asked for.
	Total        string
	Requested    string // what was asked for, if it is not Total
	DroppedTotal string // what moved for rows that the list no longer has, if anything; Total excludes it
	IsAbandoned  bool   // a row satisfies the function IsAbandoned
	PayoutName   string
	EarlierCount int  // rows that an earlier attempt or another payer has paid
	IsSettled    bool // every recipient has the money, from this payment or an earlier one
	NeedsPayout  bool // a payout's name may be what the rejected rows lack
	ShowsCode    bool // the payment waits for another phone to carry its code
}

// FormatTotal returns Total, and what was asked for if that differs, for a terminal.
func (s Summary) FormatTotal() string {
	if s.Requested != "" {
		return s.Total + " of " + s.Requested
	}
	return s.Total
}

// rowTally counts the outcomes of a payment's rows. A dropped row counts only in droppedTotal, with the money that it has moved.
type rowTally struct {
	// paidTotal has moved under the payment's ID, and newTotal in its latest attempt.
	total, paidTotal, newTotal, droppedTotal uint64
	rowCount, paidCount, alreadyPaidCount    int
	reasons                                  []client.Reason // distinct
	recipients                               map[client.Account]bool
}

func tallyRows(rows []client.Row) (tally rowTally) {
	tally.recipients = make(map[client.Account]bool, len(rows))
	for _, row := range rows {
		var paid uint64
		if row.Status == client.StatusConfirmed && row.Reason != client.ReasonAlreadyPaidInPayout {
			paid = row.Amount
		}
		if row.IsDropped {
			tally.droppedTotal += paid
			continue
		}
		tally.recipients[row.Recipient] = true
		tally.rowCount, tally.total, tally.paidTotal = tally.rowCount+1, tally.total+row.Amount, tally.paidTotal+paid
		switch {
		case IsAlreadyPaid(row):
			tally.alreadyPaidCount++
		case row.Status == client.StatusConfirmed:
			tally.paidCount, tally.newTotal = tally.paidCount+1, tally.newTotal+row.Amount
		case row.Reason != "" && !slices.Contains(tally.reasons, row.Reason):
			tally.reasons = append(tally.reasons, row.Reason)
		}
	}
	return tally
}

// Summarize describes payment under the snapshot's network conditions.
func (s Snapshot) Summarize(payment client.Payment) Summary {
	tally := tallyRows(payment.Rows)
	summary := Summary{
		Payment: payment, Recipients: s.translate("accounts", len(tally.recipients)), PayoutName: s.GetPayoutName(payment),
		Total: s.FormatAmount(tally.total), EarlierCount: tally.alreadyPaidCount,
		IsSettled: tally.paidCount+tally.alreadyPaidCount == tally.rowCount, IsAbandoned: slices.ContainsFunc(payment.Rows, IsAbandoned),
		ShowsCode: payment.Code != "" && !payment.Status.IsFinal() && !isInProgress(payment) &&
			payment.Status != client.StatusHeld,
	}
	if tally.droppedTotal > 0 {
		summary.DroppedTotal = s.FormatAmount(tally.droppedTotal)
	}
	if len(tally.recipients) == 1 {
		summary.Recipients = slices.DeleteFunc(slices.Clone(payment.Rows), isDropped)[0].Recipient.String()
	}
	if !payment.Status.IsFinal() {
		summary.Notice = s.describeOpenPayment(summary, tally)
		return summary
	}
	isDismissed := func(row client.Row) bool { return row.Status == client.StatusDismissed }
	if tally.paidTotal != tally.total && !slices.ContainsFunc(payment.Rows, isDismissed) {
		summary.Total, summary.Requested = s.FormatAmount(tally.paidTotal), summary.Total
	}
	isOwnList := len(payment.PayoutID) == 0 && tally.rowCount > 1
	lacksFunds := tally.paidTotal == 0 && slices.Contains(tally.reasons, client.ReasonInsufficientFunds)
	summary.NeedsPayout = isOwnList && lacksFunds || slices.Contains(tally.reasons, client.ReasonNeedsPayout)
	summary.Notice = s.describeFinalPayment(summary, tally)
	if tally.alreadyPaidCount == tally.rowCount {
		summary.PaidAt = getOutcomeTime(payment)
	}
	return summary
}

// SummarizeRepeat is Summarize for a payment that the user has entered again without a new attempt. Each paid row was
// paid earlier.
func (s Snapshot) SummarizeRepeat(payment client.Payment) Summary {
	payment.Rows = slices.Clone(payment.Rows)
	for index, row := range payment.Rows {
		if row.Status == client.StatusConfirmed && payment.Status.IsFinal() {
			payment.Rows[index].Reason = cmp.Or(row.Reason, client.ReasonAlreadyPaid)
		}
	}
	return s.Summarize(payment)
}

func (s Snapshot) describeOpenPayment(summary Summary, tally rowTally) Notice {
	kind, detail := statusNotices[summary.Status], s.translate("detail."+string(summary.Status))
	switch {
	case summary.Status == client.StatusHeld:
		return s.buildNotice(kind, detail)
	case summary.ShowsCode:
		return s.buildNotice(noticeKind{"Signed", "status.needs_receipt", ToneWaiting}, s.translate("detail.signed"))
	case s.DescribeStop() != "":
		return s.buildNotice(noticeUnconfirmed, s.translate("detail.stopped"), s.DescribeStop())
	case s.IsCodesOnly && !summary.CancelRequested && !summary.NeedsCode:
		return s.buildNotice(noticeKind{kind.label, "status.cannot_send", ToneWarning}, s.translate("detail.codes_only"))
	case s.Health.IsTokenRefused && !summary.CancelRequested && !summary.NeedsCode:
		return s.buildNotice(noticeKind{kind.label, "status.cannot_send", ToneWarning}, s.translate("detail.stopped"), s.DescribeTokenExpiry())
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
		detail = s.translate(s.SelectWaitKey("detail.queued_offline"))
	case summary.Status == client.StatusQueued && !s.Balance.Known && s.Balance.QueryPending:
		return s.buildNotice(kind, s.translate("detail.reading_account"))
	case tally.paidCount > 0:
		detail = joinSentences(s.translate("detail.progress", tally.paidCount+tally.alreadyPaidCount, tally.rowCount), detail)
	}
	return s.buildNotice(kind, detail, s.DescribeEstimate())
}

func (s Snapshot) describeFinalPayment(summary Summary, tally rowTally) Notice {
	kind, sentences := statusNotices[summary.Status], []string{s.translate("detail." + string(summary.Status))}
	addSentence := func(key string, arguments ...any) { sentences = append(sentences, s.translate(key, arguments...)) }
	switch {
	case tally.rowCount == 1 && tally.alreadyPaidCount == 1 && !summary.IsList:
		kind, sentences = noticeAlreadyPaid, []string{s.translate("detail.already_paid")}
	case tally.paidCount < tally.rowCount && tally.paidCount+tally.alreadyPaidCount > 0:
		sentences = nil
		addSentence("detail.rows_paid", tally.paidCount, tally.rowCount, s.FormatAmount(tally.newTotal))
		if tally.alreadyPaidCount > 0 {
			addSentence("detail.rows_already_paid", tally.alreadyPaidCount)
		}
		if !summary.IsSettled {
			kind = noticeKind{"Partly paid", "status.partly_paid", ToneWarning}
			addSentence("detail.see_rows")
		} else if tally.paidCount == 0 {
			kind = noticeAlreadyPaid
		}
	case slices.ContainsFunc(tally.reasons, isMismatch):
		kind, sentences = noticeOtherAmount, []string{s.translate("detail.mismatched")}
	case slices.Contains(tally.reasons, client.ReasonKeyMayBeForgotten):
		kind, sentences = noticeForgotten, nil
	case summary.IsAbandoned:
		kind, sentences = noticeAbandoned, nil
	}
	if tally.paidCount+tally.alreadyPaidCount == 0 && len(tally.reasons) == 1 && !summary.IsAbandoned {
		sentences = append(sentences, s.describeReason(tally.reasons[0]))
	} else if tally.paidCount+tally.alreadyPaidCount == 0 && len(tally.reasons) > 1 {
		addSentence("detail.see_rows")
	}
	if summary.IsAbandoned && s.Health.IsReplaced {
		addSentence("detail.abandoned")
	} else if summary.IsAbandoned {
		addSentence("detail.abandoned_active")
	}
	if summary.IsKeyOld && slices.Contains(tally.reasons, client.ReasonKeyMayBeForgotten) {
		addSentence("detail.old_key_forgotten")
	}
	if summary.DroppedTotal != "" {
		addSentence("detail.dropped_total", summary.DroppedTotal)
	}
	if slices.Contains(tally.reasons, client.ReasonUnknownPayout) {
		addSentence("detail.check_payout_name", summary.PayoutName)
	}
	if slices.Contains(tally.reasons, client.ReasonPayoutClosed) || slices.Contains(tally.reasons, client.ReasonNotPayer) {
		addSentence("detail.payout_closed")
	} else if len(summary.PayoutID) > 0 && slices.ContainsFunc(summary.Rows, IsUnpaid) {
		addSentence("detail.payout_may_pay")
	}
	if len(summary.PayoutID) > 0 && slices.Contains(tally.reasons, client.ReasonOrderConflict) {
		addSentence("detail.payout_conflict")
	}
	if summary.NeedsPayout {
		addSentence("detail.needs_payout")
	}
	if len(summary.PayoutID) > 0 && tally.paidCount > 0 && s.MayHaveUnfundedPayouts {
		addSentence("detail.from_old_payout")
	} else if len(summary.PayoutID) > 0 && tally.paidCount > 0 {
		addSentence("detail.from_payout")
	}
	if keys := s.LaterKeys[summary.Key]; len(keys) > 0 && !summary.IsSettled {
		kind.headlineKey, kind.tone = "status.may_be_paid", ToneWarning
		addSentence("detail.later_payments", strings.Join(keys, ", "))
	}
	if summary.CancelRequested && tally.paidCount > 0 {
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

// IsAlreadyPaid reports whether the ledger skipped row because its payout or its ID had paid it.
// Such a row is never shown as rejected, since the user would then pay it in cash.
func IsAlreadyPaid(row client.Row) bool {
	return row.Reason == client.ReasonAlreadyPaidInPayout || row.Reason == client.ReasonAlreadyPaid
}

// DescribeRow returns the status of one row. Its Detail is the reason for a rejection.
func (s Snapshot) DescribeRow(row client.Row) Notice {
	kind, detail := statusNotices[row.Status], s.formatReason(row.Reason)
	switch {
	case IsAlreadyPaid(row):
		kind, detail = noticeAlreadyPaid, ""
	case isMismatch(row.Reason):
		kind = noticeOtherAmount
	case IsForgotten(row):
		kind = noticeForgotten
	case IsAbandoned(row):
		kind = noticeAbandoned
	}
	if row.IsDropped {
		detail = s.translate("detail.dropped")
	}
	return s.buildNotice(kind, detail)
}

// DescribeReceiptRow is DescribeRow for a receipt of sender. Only the sender reads "Paid": to anyone else the receipt
// may be old, or for another account.
func (s Snapshot) DescribeReceiptRow(row client.Row, sender client.Account) Notice {
	if notice := s.DescribeRow(row); notice.Tone != ToneSuccess || sender.String() == s.Account {
		return notice
	}
	return s.buildNotice(noticeMoved)
}
