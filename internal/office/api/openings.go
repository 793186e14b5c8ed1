package api

import (
	"errors"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
	"github.com/bilvana/mixledger/internal/ledger/system"
)

// This file holds the methods whose results are proven against HeaderExtension.SystemRoot.

var errStateChanged = errors.New("a block was committed during the call")

// proveResult calls open on the latest system state, and again if a commit interfered.
func proveResult[Request, Opening any](open func(call, ledgerstate.SystemView, Request) (Opening, error)) func(call, Request) (provenResponse[Opening], error) {
	return func(c call, request Request) (response provenResponse[Opening], err error) {
		for range 3 {
			view := c.state.GetSystem()
			if view.Summary.Height == 0 || view.Summary.Format < chain.CurrentFormat {
				return response, errors.New("the network has no block of the current format yet")
			}
			if response.Opening, err = open(c, view, request); err != nil {
				return response, err
			}
			if c.state.GetSummary().Height == view.Summary.Height {
				record, err := c.backend.ReadRecord(view.Summary.Height)
				response.Anchor = stateAnchor{Height: view.Summary.Height, Extension: record.Extension, Commitment: view.Commitment.Append(nil)}
				return response, err
			}
		}
		return response, errStateChanged
	}
}

func (call) openRoles(view ledgerstate.SystemView, _ struct{}) ([]byte, error) {
	return view.Roles.Append(nil), nil
}

func (c call) openRecords(view ledgerstate.SystemView, ids []chain.Hash) (recordsOpening, error) {
	if err := checkLength(len(ids), maxOfficeIDs); err != nil {
		return recordsOpening{}, err
	}
	var indexes []int
	for _, id := range ids {
		if index, isExecuted := c.state.FindRecord(id); isExecuted && index < len(view.Records) {
			indexes = append(indexes, index)
		}
	}
	return buildRecordsOpening(view, indexes), nil
}

func buildRecordsOpening(view ledgerstate.SystemView, indexes []int) recordsOpening {
	opening := recordsOpening{Records: make(map[int]system.Record), Log: view.OfficeLog.BuildProof(indexes...)}
	for _, index := range indexes {
		opening.Records[index] = view.Records[index]
	}
	return opening
}

func (c call) openKeys(view ledgerstate.SystemView, keys []chain.Key) (keysOpening, error) {
	if err := checkLength(len(keys), maxListLength); err != nil {
		return keysOpening{}, err
	}
	rawKeys := make([][32]byte, len(keys))
	for index, key := range keys {
		rawKeys[index] = key
	}
	opening := keysOpening{Accounts: make(map[chain.Key]uint32), Transactions: make(map[int]ledger.Transaction)}
	var accounts, records []int
	for key, account := range c.state.FindAccounts(rawKeys) {
		opening.Accounts[key], accounts = account, append(accounts, int(account))
	}
	replacements, loadError := c.replacements.load(c, view.Records)
	for _, key := range keys {
		if transaction := replacements[key]; transaction != nil {
			index, _ := c.state.FindRecord(transaction.ComputeID())
			opening.Transactions[index], records = transaction, append(records, index)
		} else if _, hasAccount := opening.Accounts[key]; !hasAccount && loadError != nil {
			return keysOpening{}, loadError
		}
	}
	opening.Keys, opening.Replacements = view.AccountKeys.BuildProof(accounts...), buildRecordsOpening(view, records)
	return opening, nil
}

func (c call) openAccount(view ledgerstate.SystemView, account uint32) (accountOpening, error) {
	opening := accountOpening{Registry: registryOpening{view.AccountKeys.BuildProof(int(account)), view.Frozen}}
	opening.Roles = view.Roles.Append(nil)
	statement, exists := c.state.GetStatement(account)
	opening.IsRevokedPayer = exists && view.HasLostRole(statement.Key, ledger.RolePayer)
	if exists && c.roles&ledger.RoleAuditor != 0 {
		opening.Statement = statement.Encode()
	}
	return opening, nil
}

func (call) openPayout(view ledgerstate.SystemView, request payoutRequest) (payoutOpening, error) {
	return payoutOpening{view.BuildPayoutProof(request.ID, request.KnownDigest), registryOpening{view.AccountKeys.BuildProof(), view.Frozen}}, nil
}
