package office

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/office/payout"
)

func TestReplayedBlocksMakeNoRowUnpaidByASlowClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if outcomes, _ := reportFromReplayedBlocks(t, 30); outcomes[0].Status == payout.StatusUnpaid {
			t.Error("a paid row is reported as unpaid")
		}
	})
}

// withholdingBackend keeps the first submission in place of forwarding it.
type withholdingBackend struct {
	*apitest.Network
	withheld chan [][]byte
}

func (w withholdingBackend) Submit(_ context.Context, transactions [][]byte) error {
	if len(w.withheld) == 0 {
		w.withheld <- transactions
	}
	return nil
}

func TestRowIsUnpaidOnlyIfNoWithheldTransactionCanPayIt(t *testing.T) {
	for expected, change := range map[payout.Status]int64{payout.StatusPayable: rowAmount, payout.StatusUnpaid: 0} {
		synctest.Test(t, func(t *testing.T) {
			network, run := startPayout(t, buildList(2, 1))
			backend := withholdingBackend{network, make(chan [][]byte, 1)}
			network.Serve("faulty:1", network.Signers[1], backend)
			_, err := connectOffice(network, "payer", "faulty:1").RunPayout(t.Context(), run)
			requireErrorIs(t, err, ErrUnconfirmed)
			if expected == payout.StatusUnpaid {
				requireNoError(t, submitAction(t, connectOffice(network, "payer"), Action{Kind: ledger.KindClosePayout, PayoutName: run.Name}))
			}
			outcomes, _, err := connectOffice(network, "payer").ReportPayout(t.Context(), run.Name, run.List)
			requireNoError(t, errors.Join(err, network.Submit(t.Context(), <-backend.withheld)))
			network.AdvanceBlocks(1)
			requireStatuses(t, outcomes, map[payout.Status]int{expected: 1})
			requireBalance(t, network, 2, change)
		})
	}
}

func TestOfflineClosureRefundsNoRevokedPayer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 3))
		office, keys := connectOffice(network, "auditor"), []chain.Key{apitest.DerivePublicKey(0)}
		requireNoError(t, submitAction(t, office, NewRolesAction(ledger.RolePayer, nil, keys)))
		requireNoError(t, submitAction(t, office, NewRolesAction(ledger.RolePayer, keys, nil)))
		requireError(t, submitAction(t, office, Action{Kind: ledger.KindClosePayout, PayoutName: run.Name}), "freeze that account")
		requireBalance(t, network, 0, -3*rowAmount)
	})
}
