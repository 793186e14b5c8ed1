package web

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office/console/page"
	"github.com/bilvana/mixledger/internal/office/console/records"
	"github.com/bilvana/mixledger/internal/office/payout"
	"github.com/bilvana/mixledger/internal/office/sheet"
)

// checkRegister decodes the codes of rows, and marks each row that repeats a household or a phone.
func (c *call) checkRegister(rows []*importedRow) {
	var codes []string
	var codedRows []*importedRow
	for _, row := range rows {
		if row.problem == nil && row.code != "" {
			codes, codedRows = append(codes, row.code), append(codedRows, row)
		}
	}
	requests, errs := c.runner.Period.DecodeRequests(codes)
	for index, row := range codedRows {
		row.request, row.problem = requests[index], errs[index]
	}
	households, phones := make(map[string]int, len(rows)), make(map[chain.Key]int)
	for _, row := range rows {
		if markRepeat(households, row, payout.NormalizeReference(row.Reference), "household"); row.code != "" {
			markRepeat(phones, row, row.request.AccountKey, "phone")
		}
	}
}

// checkAccountsExist marks each row whose account the ledger has not opened. The next phone would get that number.
func (c *call) checkAccountsExist(rows []*importedRow) error {
	var neededCount uint64
	for _, row := range rows {
		if row.Account != nil && row.problem == nil {
			neededCount = max(neededCount, uint64(*row.Account)+1)
		}
	}
	count, err := c.runner.CountAccounts(c.request.Context(), neededCount)
	if err != nil {
		return fmt.Errorf("nothing was imported, because the ledger cannot show that the accounts exist: %w", err)
	}
	for _, row := range rows {
		if row.Account != nil && *row.Account >= count {
			row.problem = cmp.Or(row.problem, fmt.Errorf("account %s does not exist on this network's ledger", ledger.FormatAccount(*row.Account)))
		}
	}
	return nil
}

// markRepeat gives row a problem if firstRows has key, which label describes, and otherwise adds the row's number there.
func markRepeat[K comparable](firstRows map[K]int, row *importedRow, key K, label string) {
	if number, isRepeated := firstRows[key]; isRepeated {
		row.problem = cmp.Or(row.problem, fmt.Errorf("row %d has the same %s", number, label))
	} else {
		firstRows[key] = row.number
	}
}

func joinProblems(rows []*importedRow) error {
	var list payout.List
	for _, row := range rows {
		if row.problem != nil {
			list.Problems = append(list.Problems, payout.Problem{Row: row.number, Message: row.problem.Error()})
		}
	}
	return list.Validate()
}

// importHouseholds stores a whole register file, or nothing of it.
func (c *call) importHouseholds() error {
	fileName, data, err := c.readUpload()
	if err != nil {
		return err
	}
	rows, err := readRegister(data, c.getField("encoding"))
	c.checkRegister(rows)
	if err == nil {
		err = c.checkAccountsExist(rows)
	}
	if err := cmp.Or(err, joinProblems(rows)); err != nil {
		return err
	}
	return c.storeUpload(func(tx *records.Tx) (string, error) {
		var households []*records.Household
		for _, row := range rows {
			row.AwaitsProof = row.code != "" && row.Account != nil
			households = append(households, &row.Household)
		}
		refusals, saveError := tx.SaveHouseholds(households)
		var grants []records.Grant
		for index, row := range rows {
			if row.problem = refusals[index]; row.code != "" {
				grant := records.NewGrant(row.ID, row.request)
				grant.ClaimedAccount = row.Account
				grants = append(grants, grant)
			}
		}
		importID, err := tx.AddImport(fileName, len(rows))
		if err := cmp.Or(saveError, joinProblems(rows), err); err != nil {
			return "", err
		}
		id, err := tx.AddJob(records.FormatImportSubject(importID), records.JobGrantImport, importID)
		return fmt.Sprint("/jobs/", id), errors.Join(err, tx.RequestGrants(importID, grants), c.logEvent(tx, "imported", fmt.Sprintf("%d households from %s", len(rows), fileName)))
	})
}

func (c *call) showImport() error {
	return c.view(func(tx *records.Tx) error {
		file, fileError := tx.GetImport(c.getID())
		counts, countsError := tx.CountGrants(file.ID)
		refused, refusedError := tx.ListRefusedGrants(file.ID, maxListedRows)
		activity, activityError := c.getActivity(tx, records.FormatImportSubject(file.ID))
		if err := errors.Join(fileError, countsError, refusedError, activityError); err != nil {
			return err
		}
		return c.render("import", page.Data{"Title": "Import of " + file.FileName, "Import": file, "Counts": counts, "Refused": refused, "Activity": activity})
	})
}

func (c *call) downloadGrants() error {
	var file records.Import
	var grants []records.Grant
	err := c.view(func(tx *records.Tx) (err error) {
		if file, err = tx.GetImport(c.getID()); err == nil {
			grants, err = tx.ListGrants(file.ID)
		}
		return err
	})
	if err == nil {
		err = c.update(func(tx *records.Tx) error {
			return c.logEvent(tx, "downloaded the grants of", fmt.Sprintf("%d households from %s", len(grants), file.FileName))
		})
	}
	if err != nil {
		return err
	}
	return c.sendTable("grants", func(output io.Writer) error { // It has no names, since a download is not encrypted.
		writer, err := sheet.NewWriter(output, "household", "account", "grant", "problem")
		if err != nil {
			return err
		}
		for _, grant := range grants {
			account := ""
			if grant.Account != nil {
				account = ledger.FormatAccount(*grant.Account)
			}
			writer.WriteRow(grant.Reference, account, grant.Code, grant.Problem)
		}
		return writer.Flush()
	})
}
