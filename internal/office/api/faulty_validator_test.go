package api_test

import (
	"bytes"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/storage/store"
)

// runInBothOrders calls test with the honest validator first, as the control, and then with the faulty one first.
func runInBothOrders(t *testing.T, test func(t *testing.T, addresses []string)) {
	for _, addresses := range [][]string{{"honest:1", "faulty:1"}, {"faulty:1", "honest:1"}} {
		t.Run(addresses[0], func(t *testing.T) { synctest.Test(t, func(t *testing.T) { test(t, addresses) }) })
	}
}

func TestRefusalOfOneValidatorIsNotFinal(t *testing.T) {
	runInBothOrders(t, func(t *testing.T, addresses []string) {
		network := apitest.Start(t, 2)
		network.AdvanceBlocks(1)
		forged := copyState(t, network)
		roles := forged.GetSystem().Roles
		for index := range roles {
			roles[index].Roles = ledger.RolePayer
		}
		network.Serve("faulty:1", network.Signers[1], forgedState{network, forged})
		_, err := network.Connect("registrar", addresses...).GetAccount(t.Context(), 1)
		requireNoError(t, err)

		_, err = network.Connect("payer", append(addresses, "down:1")...).GetAccount(t.Context(), 1)
		requireError(t, err, "does not permit")
	})
}

func TestOldBlockOfOneValidatorIsNotShown(t *testing.T) {
	runInBothOrders(t, func(t *testing.T, addresses []string) {
		network := apitest.Start(t, 2)
		network.AdvanceBlocks(1)
		network.Serve("faulty:1", network.Signers[1], forgedState{network, copyState(t, network)})
		issue := ledger.UnsignedTransaction{Kind: ledger.KindIssue, Outputs: []ledger.Output{{Recipient: 0, Amount: 5}}}
		executeApproved(t, network, issue)
		network.AdvanceBlocks(10)
		for switchCount := range 2 {
			connect := func() *api.Client {
				client := network.Connect("auditor", addresses...)
				for range switchCount {
					client.SwitchValidator()
				}
				return client
			}
			header, headerError := connect().GetHeader(t.Context(), 0)
			info, accountError := connect().GetAccount(t.Context(), 0)
			statement, statementError := connect().GetStatement(t.Context(), apitest.DeriveKey(0), nil)
			requireNoError(t, errors.Join(headerError, accountError, statementError))
			if expected := uint64(apitest.OpeningBalance + 5); header.Height < 12 || *info.Balance != expected ||
				statement.Balance != expected {
				t.Errorf("height %d and the balances %d and %d, expected height 12 and the balance %d",
					header.Height, *info.Balance, statement.Balance, expected)
			}
		}
	})
}

// falseLink serves block height with its own height in its last link, which has an accumulator.
type falseLink struct {
	*apitest.Network
	height uint64
}

func (f falseLink) ReadRecord(height uint64) (store.Record, error) {
	record, err := f.Network.ReadRecord(height)
	if height == f.height {
		record.Results = bytes.Clone(record.Results)
		record.Results[len(record.Results)-len(chain.Hash{})-1] = 0
	}
	return record, err
}

// No hash covers the height in the start of a page, which the request for the next page repeats.
func TestFalseHeightInAPageDoesNotHideTheHistory(t *testing.T) {
	runInBothOrders(t, func(t *testing.T, addresses []string) {
		const entryCount = ledger.AccumulatorInterval + 1
		network, key := apitest.Start(t, 1), apitest.DeriveKey(0)
		for sequence := range uint64(entryCount) {
			contents := ledger.UnsignedTransaction{Kind: ledger.KindCancel, Packed: true, Sequence: sequence}
			transaction, err := contents.Sign(network.Genesis.ID(), key)
			requireNoError(t, errors.Join(err, network.Submit(t.Context(), [][]byte{transaction})))
			network.AdvanceBlocks(1)
		}
		network.AdvanceBlocks(1)
		network.Serve("faulty:1", network.Signers[1], falseLink{network, entryCount})
		client := network.Connect("payer", addresses...)
		statement, err := client.GetStatement(t.Context(), key, nil)
		requireNoError(t, err)
		if entries, err := client.ListSent(t.Context(), key, statement, 0); len(entries) != entryCount {
			t.Errorf("ListSent returned %d entries and the error %v, expected %d", len(entries), err, entryCount)
		}
	})
}
