package jobs

import (
	"context"
	"errors"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/office/console/records"
)

// unlinkUnopenedAccounts repairs the records of 0.5.0, whose imports linked accounts without asking the ledger.
func (a *attempt) unlinkUnopenedAccounts(ctx context.Context) error {
	var households []records.Household
	listHouseholds := func(tx *records.Tx) (err error) {
		households, err = tx.ListImportedHouseholdsFrom(a.accountCount.Load())
		return err
	}
	if err := a.store.View(ctx, listHouseholds); err != nil || len(households) == 0 {
		return err
	}
	if err := a.readAccountCount(ctx, a.session); err != nil {
		return err
	}
	return a.store.Update(ctx, func(tx *records.Tx) error {
		err := listHouseholds(tx)
		for _, household := range households {
			if err == nil {
				err = tx.UnlinkAccount("", household)
			}
		}
		return err
	})
}

// markContestedAccounts finds such a link after the ledger has opened the account for another household's phone.
func (a *attempt) markContestedAccounts(ctx context.Context) error {
	var grants []records.Grant
	err := a.store.View(ctx, func(tx *records.Tx) (err error) {
		grants, err = tx.ListContestingGrants()
		return err
	})
	if err != nil || len(grants) == 0 {
		return err
	}
	var keys []chain.Key
	for _, grant := range grants {
		keys = append(keys, chain.Key(grant.AccountKey))
	}
	registrar, err := a.connectOffice(ctx, a.RegistrarKey)
	if err != nil {
		return err
	}
	defer registrar.Client.Close()
	owners, err := registrar.Client.FindAccounts(ctx, keys)
	if api.IgnoreIncomplete(err) != nil {
		return err
	}
	return a.store.Update(ctx, func(tx *records.Tx) (err error) {
		for index, grant := range grants {
			if account, found := owners.Accounts[keys[index]]; found {
				err = errors.Join(err, tx.MarkContested(grant, account))
			}
		}
		return err
	})
}
