package web

import (
	"errors"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/console/page"
	"github.com/bilvana/mixledger/internal/office/console/records"
)

func getOfficeAccount(tx *records.Tx) (uint32, error) {
	funds, err := tx.GetOffice()
	if err != nil || funds.Account == nil {
		return 0, errors.Join(err, errors.New("the console has not read the office's account from the ledger yet; the page Funds says why"))
	}
	return *funds.Account, nil
}

func (c *call) showFunds() error {
	return c.view(func(tx *records.Tx) error {
		funds, fundsError := tx.GetOffice()
		activity, activityError := c.getActivity(tx, records.OfficeSubject)
		if err := errors.Join(fundsError, activityError); err != nil {
			return err
		}
		return c.render("funds", page.Data{"Title": "Funds", "Office": funds, "Activity": activity})
	})
}

func (c *call) checkFunds() error {
	return c.startJob(func(tx *records.Tx) (int64, error) {
		return tx.AddJob(records.OfficeSubject, records.JobCheckOffice, 0)
	})
}

func (c *call) requestIssue() error {
	value, err := c.currency.ParseTyped(c.getField("amount"))
	if err == nil {
		err = c.update(func(tx *records.Tx) error {
			account, err := getOfficeAccount(tx)
			if err != nil {
				return err
			}
			action := office.Action{Kind: ledger.KindIssue, Outputs: []ledger.Output{{Recipient: account, Amount: value}}}
			request := records.Request{Subject: records.OfficeSubject, Title: "Issue " + c.currency.FormatWithCode(value) + " to the office"}
			return c.addRequest(tx, request, map[records.DocumentKind]any{records.DocumentAction: action})
		})
	}
	if err != nil {
		return err
	}
	return c.redirect(string(records.OfficeSubject))
}
