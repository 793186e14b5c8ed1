package web

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/console/page"
	"github.com/bilvana/mixledger/internal/office/console/records"
	"github.com/bilvana/mixledger/internal/office/payout"
)

// maxRepeatChoices bounds the earlier payouts that a draft offers to repeat. Each covers those that it repeated.
const maxRepeatChoices = 12

func (c *call) showPayouts() error {
	return c.view(func(tx *records.Tx) error {
		payouts, payoutsError := tx.ListPayouts()
		requests, requestsError := tx.ListWaitingRequests()
		funds, fundsError := tx.GetOffice()
		if err := errors.Join(payoutsError, requestsError, fundsError); err != nil {
			return err
		}
		requests = slices.DeleteFunc(requests, func(request records.Request) bool { return request.HouseholdID != 0 })
		return c.render("payouts", page.Data{"Title": "Payouts", "Payouts": payouts, "Waiting": requests, "Office": funds})
	})
}

func (c *call) showPayout() error {
	var data page.Data
	var loggedName string // It is set if the page lists single households.
	err := c.view(func(tx *records.Tx) error {
		record, recordError := tx.GetPayout(c.getID())
		activity, activityError := c.getActivity(tx, records.FormatPayoutSubject(record.ID))
		exceptions, exceptionsError := tx.ListExceptions(record.ID, maxListedRows)
		payouts, payoutsError := tx.ListPayouts()
		funds, fundsError := tx.GetOffice()
		err := errors.Join(recordError, activityError, exceptionsError, payoutsError, fundsError)
		var summary *review
		if err == nil && activity.Open != nil {
			err = tx.ReadDocument(activity.Open.ID, records.DocumentReview, &summary)
		}
		if err != nil {
			return err
		}
		payouts = slices.DeleteFunc(payouts, func(other records.Payout) bool { return other.ID == record.ID || other.CheckedAt == 0 })
		if len(exceptions) > 0 || summary != nil {
			loggedName = record.Name
		}
		data = page.Data{
			"Title": "Payout " + record.Name, "Payout": record, "Activity": activity, "Exceptions": exceptions, "Review": summary, "Office": funds,
			"IsTruncated": len(exceptions) == maxListedRows, "Earlier": payouts[:min(len(payouts), maxRepeatChoices)], "Payable": record.Subtotals.Sum(payout.StatusPayable, payout.StatusUnconfirmed),
		}
		return nil
	})
	if err == nil && loggedName != "" {
		err = c.update(func(tx *records.Tx) error { return c.logEvent(tx, "opened", "payout "+loggedName) })
	}
	if err != nil {
		return err
	}
	return c.render("payout", data)
}

func (c *call) downloadReport() error {
	var record records.Payout
	var rows []records.Row
	err := c.view(func(tx *records.Tx) (err error) {
		if record, err = tx.GetPayout(c.getID()); err == nil {
			rows, err = tx.ListRows(record.ID)
		}
		return err
	})
	if err == nil { // References can identify households.
		err = c.update(func(tx *records.Tx) error { return c.logEvent(tx, "downloaded the report of", "payout "+record.Name) })
	}
	if err != nil {
		return err
	}
	slices.SortStableFunc(rows, func(a, b records.Row) int { return cmp.Compare(uint(a.Number-1), uint(b.Number-1)) }) // Number 0 comes last.
	report := payout.Report{Currency: c.currency}
	for _, row := range rows {
		report.Rows, report.Outcomes = append(report.Rows, row.Row), append(report.Outcomes, payout.Outcome{Status: row.Status, Reason: row.Reason})
	}
	return c.sendTable(record.Name, report.WriteCSV)
}

// getOpenPayout returns the payout with id, if the ledger has approved it and it is not closed.
func getOpenPayout(tx *records.Tx, id int64) (records.Payout, error) {
	record, err := tx.GetPayout(id)
	if err == nil && (record.CheckedAt == 0 || record.IsClosed) {
		err = fmt.Errorf("the payout %q is closed, or not approved yet", record.Name)
	}
	return record, err
}

func (c *call) runPayout() error {
	return c.startJob(func(tx *records.Tx) (int64, error) { return c.addRun(tx, c.getID()) })
}

// addRun returns the ID of a job that pays the payout with payoutID.
func (c *call) addRun(tx *records.Tx, payoutID int64) (int64, error) {
	record, err := getOpenPayout(tx, payoutID)
	if err != nil {
		return 0, err
	} else if record.RequestState.IsOpen() {
		return 0, errors.New("an open request may change what is to be paid; wait until it has executed, or withdraw it")
	}
	subject := records.FormatPayoutSubject(record.ID)
	if job, err := tx.GetLatestJob(subject); err != nil || job.State == records.JobPending && job.Kind == records.JobRunPayout {
		return job.ID, err
	}
	id, err := tx.AddJob(subject, records.JobRunPayout, record.ID)
	return id, errors.Join(err, c.logEvent(tx, "ran", "payout "+record.Name))
}

func (c *call) checkPayout() error {
	return c.startJob(func(tx *records.Tx) (int64, error) {
		if _, err := tx.GetPayout(c.getID()); err != nil {
			return 0, err
		} else if _, err := tx.AddJob(records.OfficeSubject, records.JobCheckOffice, 0); err != nil {
			return 0, err
		}
		return tx.AddJob(records.FormatPayoutSubject(c.getID()), records.JobCheckPayout, c.getID())
	})
}

// requestPayoutAction asks the approvers for action on the payout in the path. Its name completes title.
func (c *call) requestPayoutAction(title string, action office.Action) error {
	subject := records.FormatPayoutSubject(c.getID())
	err := c.update(func(tx *records.Tx) error {
		record, err := getOpenPayout(tx, c.getID())
		if action.PayoutName = record.Name; err != nil {
			return err
		}
		if row, _ := tx.GetRow(record.ID, action.Account); action.Kind == ledger.KindReversePayout && row.Status != payout.StatusPaid {
			return fmt.Errorf("the payout %q has no paid row of account %s", record.Name, ledger.FormatAccount(action.Account))
		}
		request := records.Request{Subject: subject, Title: title + record.Name, PayoutID: record.ID}
		return c.addRequest(tx, request, map[records.DocumentKind]any{records.DocumentAction: action})
	})
	if err != nil {
		return err
	}
	return c.redirect(string(subject))
}

func (c *call) requestReversal() error {
	account, err := identifier.ParseAccount(c.getField("account"))
	if err != nil {
		return err
	}
	return c.requestPayoutAction("Reversal for account "+ledger.FormatAccount(account)+" in ", office.Action{Kind: ledger.KindReversePayout, Account: account})
}

func (c *call) requestClosure() error {
	return c.requestPayoutAction("Closure of ", office.Action{Kind: ledger.KindClosePayout})
}
