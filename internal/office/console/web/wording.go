package web

import (
	"cmp"
	"strings"

	"github.com/bilvana/mixledger/internal/office/console/approver"
	"github.com/bilvana/mixledger/internal/office/console/records"
	"github.com/bilvana/mixledger/internal/office/payout"
)

// badge is a state in words. Tone is its CSS class.
type badge struct{ Label, Tone, Advice string }

func describeStatus(status payout.Status) badge {
	return map[payout.Status]badge{
		"":                       {"Not listed", "waiting", "The payout has no row for this account."},
		payout.StatusPaid:        {"Paid", "success", ""},
		payout.StatusPayable:     {"Not paid yet", "warning", "It can still be paid, so do not pay it in cash."},
		payout.StatusUnconfirmed: {"Being paid", "waiting", "It may be paid already, so do not pay it in cash."},
		payout.StatusUnpaid:      {"Never paid", "error", ""},
		payout.StatusReversed:    {"Taken back", "error", ""},
		records.StatusRemoved:    {"Removed", "error", ""},
	}[status]
}

func describeState(state records.RequestState) badge {
	return map[records.RequestState]badge{
		"":                       {Label: "Being filled in", Tone: "waiting"},
		records.RequestDraft:     {Label: "Draft", Tone: "waiting"},
		records.RequestChecking:  {Label: "Being checked", Tone: "waiting"},
		records.RequestWaiting:   {Label: "Waits for approval", Tone: "warning"},
		records.RequestApproved:  {Label: "Approved, not executed yet", Tone: "warning"},
		records.RequestExecuted:  {Label: "Executed", Tone: "success"},
		records.RequestRejected:  {Label: "Rejected by the ledger", Tone: "error"},
		records.RequestDeclined:  {Label: "Declined", Tone: "error"},
		records.RequestWithdrawn: {Label: "Withdrawn", Tone: "waiting"},
	}[state]
}

func describeJob(kind records.JobKind) string {
	switch kind {
	case records.JobCheckRequest:
		return "Comparing the file with the ledger"
	case records.JobSubmitRequest:
		return "Submitting the approved request"
	case records.JobRunPayout:
		return "Paying"
	case records.JobProcessUpload:
		return "Processing the file"
	case records.JobGrantImport, records.JobGrantHousehold:
		return "Enrolling"
	case records.JobFreeze:
		return "Freezing the account"
	case records.JobUnfreeze:
		return "Unfreezing the account"
	}
	return "Reading the ledger"
}

// describeRequest returns what an approver reads about the state of request.
func describeRequest(request records.Request) approver.Status {
	text := map[records.RequestState]string{
		records.RequestWaiting:   "The request now waits for a second approver.",
		records.RequestApproved:  "The request has both approvals, and has not executed yet.",
		records.RequestExecuted:  "The request has executed.",
		records.RequestRejected:  "The ledger has rejected the request.",
		records.RequestDeclined:  "The request was declined.",
		records.RequestWithdrawn: "The request was withdrawn.",
	}[request.State]
	if signers := strings.TrimSuffix(request.FirstApprover+" and "+request.SecondApprover, " and "); signers != "" {
		text += " It was signed by " + signers + "."
	}
	text = cmp.Or(text, "The request has not been sent to the approvers.") + " " + request.Message
	return approver.Status{IsWaiting: request.State == records.RequestWaiting, Text: strings.TrimSpace(text)}
}
