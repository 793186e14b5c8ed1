package office

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/office/payout"
)

func TestKnownIssueReplayedBlocksAreCurrentByASlowClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var violation error
		if outcomes, _ := reportFromReplayedBlocks(t, 30); outcomes[0].Status == payout.StatusUnpaid {
			violation = errors.New("a paid row is reported as unpaid")
		}
		knownissue.ExpectFailure(t, violation)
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

func TestKnownIssueWithheldRowIsPaidAfterAReportCalledItUnpaid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 1))
		backend := withholdingBackend{network, make(chan [][]byte, 1)}
		network.Serve("faulty:1", network.Signers[1], backend)
		_, err := connectOffice(network, "payer", "faulty:1").RunPayout(t.Context(), run)
		requireErrorIs(t, err, ErrUnconfirmed)
		outcomes, _, err := connectOffice(network, "payer").ReportPayout(t.Context(), run.Name, run.List)
		requireNoError(t, errors.Join(err, network.Submit(t.Context(), <-backend.withheld)))
		network.AdvanceBlocks(1)
		var violation error
		if account, _ := network.State.GetAccount(2); account.Balance != apitest.OpeningBalance && outcomes[0].Status == payout.StatusUnpaid {
			violation = fmt.Errorf("the row was %q, and is paid without another run", outcomes[0].Status)
		}
		knownissue.ExpectFailure(t, violation)
	})
}

func TestKnownIssuePeriodFileOfARevokedRegistrarStaysValid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 2)
		issuer, err := token.NewIssuer(apitest.DeriveKey("token-authority"), time.Now().Add(time.Hour))
		revocation := NewRolesAction(ledger.RoleRegistrar, []chain.Key{apitest.DerivePublicKey("registrar")}, nil)
		requireNoError(t, errors.Join(err, submitAction(t, connectOffice(network, "payer"), revocation)))
		var violation error
		if _, err := network.State.GetSystem().Roles.FindTokenAuthority(issuer.Certificate()); err == nil {
			violation = errors.New("entries accept the tokens that the revoked registrar signs")
		}
		knownissue.ExpectFailure(t, violation)
	})
}

func TestKnownIssueOfflineClosureRefundsARevokedPayer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 3))
		office, keys := connectOffice(network, "auditor"), []chain.Key{apitest.DerivePublicKey(0)}
		requireNoError(t, submitAction(t, office, NewRolesAction(ledger.RolePayer, nil, keys)))
		requireNoError(t, submitAction(t, office, NewRolesAction(ledger.RolePayer, keys, nil)))
		err := submitAction(t, office, Action{Kind: ledger.KindClosePayout, PayoutName: run.Name})
		var violation error
		if account, _ := network.State.GetAccount(0); err == nil && account.Balance == apitest.OpeningBalance && !account.Frozen {
			violation = errors.New("the revoked payer can spend the unpaid money")
		}
		knownissue.ExpectFailure(t, violation)
	})
}
