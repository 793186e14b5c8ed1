package web

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/console/page"
	"github.com/bilvana/mixledger/internal/office/console/records"
	"github.com/bilvana/mixledger/internal/office/payout"
)

// A lookup is logged before its result is shown, so one that cannot be logged shows nothing.

const maxListedImports = 10

func formatHousehold(household records.Household) string { return "household " + household.Reference }

// showHouseholds takes the search text by POST, which keeps names out of the browser's history.
func (c *call) showHouseholds() error {
	data, text := page.Data{"Title": "Households"}, strings.TrimSpace(c.request.PostFormValue("text"))
	var households []records.Household
	err := c.view(func(tx *records.Tx) error {
		var countError, importsError, searchError error
		data["Count"], countError = tx.CountHouseholds()
		data["Imports"], importsError = tx.ListImports(maxListedImports)
		if text != "" {
			var account *uint32
			if parsed, err := identifier.ParseAccount(text); err == nil {
				account = &parsed
			}
			households, searchError = tx.SearchHouseholds(text, account, maxListedRows)
		}
		return errors.Join(countError, importsError, searchError)
	})
	if err == nil && text != "" {
		var found []string
		for _, household := range households {
			found = append(found, formatHousehold(household))
		}
		err = c.update(func(tx *records.Tx) error {
			return c.logEvent(tx, "searched for", fmt.Sprintf("%q, and found [%s]", text, strings.Join(found, ", ")))
		})
	}
	if err != nil {
		return err
	}
	data["Text"], data["Households"], data["IsTruncated"] = text, households, len(households) == maxListedRows
	return c.render("households", data)
}

// listEntitlements omits a freeze as a row's reason if a later block has shown its end. The payout's refresh is then under way.
func listEntitlements(tx *records.Tx, household records.Household) ([]records.Entitlement, error) {
	entitlements, err := tx.ListEntitlements(*household.Account)
	for index, entitlement := range entitlements {
		if household.FrozenBy == 0 && household.CheckedAt > entitlement.CheckedAt && entitlement.Reason == ledger.OutcomeRecipientFrozen.String() {
			entitlements[index].Reason = ""
		}
	}
	return entitlements, err
}

func (c *call) showHousehold() error {
	data := page.Data{"ShowsAmounts": c.user.Roles&records.RoleAmounts != 0}
	err := c.update(func(tx *records.Tx) error {
		household, err := tx.GetHousehold(c.getID())
		if err != nil {
			return err
		}
		grant, grantError := tx.GetGrant(household.ID)
		activity, activityError := c.getActivity(tx, records.FormatHouseholdSubject(household.ID))
		data["Title"], data["Household"], data["Grant"], data["Activity"] = household.Name, household, grant, activity
		if household.Account != nil {
			data["Entitlements"], err = listEntitlements(tx, household)
		}
		if err == nil && activity.Open != nil {
			var action office.Action
			err = tx.ReadDocument(activity.Open.ID, records.DocumentAction, &action)
			data["NewKeys"] = action.Keys
		}
		return errors.Join(err, grantError, activityError, c.logEvent(tx, "opened", formatHousehold(household)))
	})
	if err != nil {
		return err
	}
	return c.render("household", data)
}

func (c *call) renameHousehold() error {
	renamed := records.Household{ID: c.getID(), Reference: c.getField("reference"), Name: c.getField("name")}
	err := c.update(func(tx *records.Tx) error {
		household, err := tx.GetHousehold(renamed.ID)
		if err := cmp.Or(err, checkHousehold(&renamed)); err != nil {
			return err
		}
		change := fmt.Sprintf("%s, %q, to %s, %q", formatHousehold(household), household.Name, formatHousehold(renamed), renamed.Name)
		if household.Account != nil && payout.NormalizeReference(household.Reference) != payout.NormalizeReference(renamed.Reference) {
			err = tx.DiscardUnapprovedRows(household, fmt.Sprintf("stopped, since %s is now %s", formatHousehold(household), renamed.Reference))
		}
		return errors.Join(err, tx.RenameHousehold(renamed), c.logEvent(tx, "changed", change))
	})
	if err != nil {
		return err
	}
	return c.redirect(string(records.FormatHouseholdSubject(renamed.ID)))
}

// confirmAccount decides that a contested account is the household's.
func (c *call) confirmAccount() error {
	err := c.update(func(tx *records.Tx) error {
		household, err := tx.GetHousehold(c.getID())
		if err != nil || household.ContestedBy == "" {
			return err
		}
		return errors.Join(tx.SetContestedBy(household.ID, ""), c.logEvent(tx, "confirmed the account of", formatHousehold(household)))
	})
	if err != nil {
		return err
	}
	return c.redirect(string(records.FormatHouseholdSubject(c.getID())))
}

// unlinkAccount undoes a wrong link, if the form names the account that the household has.
func (c *call) unlinkAccount() error {
	subject := records.FormatHouseholdSubject(c.getID())
	err := c.update(func(tx *records.Tx) error {
		household, householdError := tx.GetHousehold(c.getID())
		job, jobError := tx.GetLatestJob(subject)
		account, accountError := identifier.ParseAccount(c.getField("account"))
		switch err := cmp.Or(householdError, jobError, accountError); {
		case err != nil || household.Account == nil:
			return err
		case account != *household.Account:
			return fmt.Errorf("the household has the account %s, not %s", ledger.FormatAccount(*household.Account), ledger.FormatAccount(account))
		case job.State == records.JobPending:
			return errors.New("the console is still working on this account; wait until it has finished")
		}
		return tx.UnlinkAccount(c.user.Name, household)
	})
	if err != nil {
		return err
	}
	return c.redirect(string(subject))
}

// startHouseholdJob logs action, adds a job of kind for the household in the path, and passes its ID to prepare if that is not nil.
func (c *call) startHouseholdJob(kind records.JobKind, action string, prepare func(*records.Tx, records.Household, int64) error) error {
	return c.startJob(func(tx *records.Tx) (int64, error) {
		household, err := tx.GetHousehold(c.getID())
		if err == nil && household.Account == nil && kind != records.JobGrantHousehold {
			err = errors.New("the household has no account yet")
		}
		if err != nil {
			return 0, err
		}
		id, err := tx.AddJob(records.FormatHouseholdSubject(household.ID), kind, household.ID)
		if err == nil && prepare != nil {
			err = prepare(tx, household, id)
		}
		return id, errors.Join(err, c.logEvent(tx, action, formatHousehold(household)))
	})
}

// checkHousehold reads whether the account is frozen, and each payout that has changed.
func (c *call) checkHousehold() error {
	return c.startHouseholdJob(records.JobCheckHousehold, "checked", func(tx *records.Tx, _ records.Household, _ int64) error {
		_, err := tx.AddJob(records.OfficeSubject, records.JobCheckOffice, 0)
		return err
	})
}

func (c *call) freezeHousehold() error { return c.startHouseholdJob(records.JobFreeze, "froze", nil) }

// unfreezeHousehold lifts only the freezes up to the block that the form's page showed.
func (c *call) unfreezeHousehold() error {
	return c.startHouseholdJob(records.JobUnfreeze, "unfroze", func(tx *records.Tx, household records.Household, jobID int64) error {
		height := household.CheckedHeight
		if shownHeight, err := strconv.ParseUint(c.getField("height"), 10, 64); err == nil {
			height = min(height, shownHeight)
		}
		return tx.SetKnownHeight(jobID, height)
	})
}

func (c *call) renewPhone() error {
	phone, err := c.readPhoneRequest()
	if err != nil {
		return err
	}
	return c.startHouseholdJob(records.JobGrantHousehold, "renewed the phone of", func(tx *records.Tx, household records.Household, _ int64) error {
		return tx.RequestGrants(0, []records.Grant{records.NewGrant(household.ID, phone)})
	})
}

// requestNewPhone freezes the account, and asks the approvers to move it to the phone whose code the form has.
func (c *call) requestNewPhone() error {
	phone, err := c.readPhoneRequest()
	if err != nil {
		return err
	}
	return c.startHouseholdJob(records.JobFreeze, "froze", func(tx *records.Tx, household records.Household, _ int64) error {
		request := records.Request{Subject: records.FormatHouseholdSubject(household.ID), Title: "New phone for " + formatHousehold(household), HouseholdID: household.ID}
		action := office.Action{Kind: ledger.KindReplaceKey, Account: *household.Account, Keys: []chain.Key{phone.AccountKey}}
		return c.addRequest(tx, request, map[records.DocumentKind]any{records.DocumentAction: action, records.DocumentPhone: phone})
	})
}
