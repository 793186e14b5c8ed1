package office

import (
	"errors"
	"net/http"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/ledger"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/office/payout"
	"github.com/bilvana/mixledger/internal/office/reconcile"
)

func requireErrorIs(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error = %v; expected %v", err, expected)
	}
}

func copyState(t *testing.T, network *apitest.Network) *ledgerstate.State {
	state, err := ledgerstate.DecodeSnapshot(network.Genesis, network.EncodeSnapshot())
	requireNoError(t, err)
	return state
}

// servePartitioned runs a validator at "stale:1" that gets no further block.
func servePartitioned(t *testing.T, network *apitest.Network) {
	network.Serve("stale:1", network.Signers[1], laggingBackend{network, copyState(t, network), time.Now().Add(time.Hour)})
}

func TestPartitionedValidatorProvesNoRowUnpaid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 3))
		office := connectOffice(network, "approver-1")
		_, err := office.SetFrozen(t.Context(), 2, true)
		requireNoError(t, err)
		_, err = office.RunPayout(t.Context(), run)
		requireNoError(t, err)
		servePartitioned(t, network)
		_, unfreezeError := office.SetFrozen(t.Context(), 2, false)
		_, err = office.RunPayout(t.Context(), run)
		requireNoError(t, errors.Join(unfreezeError, err))

		expected := map[payout.Status]int{payout.StatusPaid: 2, payout.StatusUnconfirmed: 1}
		outcomes, _, err := connectOffice(network, "payer", "stale:1").ReportPayout(t.Context(), run.Name, run.List)
		requireStatuses(t, outcomes, expected)
		requireErrorIs(t, err, api.ErrNotCurrent)
		outcomes, err = connectOffice(network, "payer", "stale:1").RunPayout(t.Context(), run)
		requireStatuses(t, outcomes, map[payout.Status]int{payout.StatusAlreadyPaid: 2, payout.StatusUnconfirmed: 1})
		requireErrorIs(t, err, ErrUnconfirmed)
	})
}

func TestReportWaitsForASlowValidatorThatIsCurrent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 3))
		servePartitioned(t, network)
		_, err := connectOffice(network, "payer").RunPayout(t.Context(), run)
		requireNoError(t, err)
		network.ServeIntercepted("slow:1", 0, func(honest http.Handler, writer http.ResponseWriter, request *http.Request) {
			select {
			case <-time.After(4 * time.Second):
				honest.ServeHTTP(writer, request)
			case <-t.Context().Done():
			}
		})
		outcomes, _, err := connectOffice(network, "payer", "stale:1", "slow:1").ReportPayout(t.Context(), run.Name, run.List)
		requireNoError(t, err)
		requireStatuses(t, outcomes, map[payout.Status]int{payout.StatusPaid: 3})
	})
}

// replayingBackend shows one old state after another, as if the chain were growing.
type replayingBackend struct {
	*apitest.Network
	states []*ledgerstate.State
	start  time.Time
}

func (r replayingBackend) GetState() (*ledgerstate.State, error) {
	return r.states[min(int(time.Since(r.start)/r.Genesis.Parameters.BlockInterval), len(r.states)-1)], nil
}

// reportFromReplayedBlocks reports three paid rows through a validator that replays the blocks before their payment.
// The office's clock is lagSlotCount slots slow.
func reportFromReplayedBlocks(t *testing.T, lagSlotCount uint64) ([]payout.Outcome, error) {
	network, run := startPayout(t, buildList(2, 3))
	slots := make(map[uint64]uint64)
	for height := range uint64(20) {
		slots[height] = height + lagSlotCount
	}
	network.SetFalseSlots(slots)
	var states []*ledgerstate.State
	for range 3 {
		network.AdvanceBlocks(1)
		states = append(states, copyState(t, network))
	}
	_, err := connectOffice(network, "payer").RunPayout(t.Context(), run)
	requireNoError(t, err)
	network.Serve("faulty:1", network.Signers[1], replayingBackend{network, states, time.Now()})
	outcomes, _, err := connectOffice(network, "payer", "faulty:1").ReportPayout(t.Context(), run.Name, run.List)
	return outcomes, err
}

func TestReplayedBlocksAreNotCurrent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outcomes, err := reportFromReplayedBlocks(t, 0)
		requireStatuses(t, outcomes, map[payout.Status]int{payout.StatusUnconfirmed: 3})
		requireErrorIs(t, err, api.ErrNotCurrent)
	})
}

// Nothing proves to a slow clock that the blocks are old, so the report says of which block it is true.
func TestPayableRowNamesItsBlockAndTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outcomes, err := reportFromReplayedBlocks(t, 30)
		requireNoError(t, err)
		for _, outcome := range outcomes {
			if expected := "not paid as of block 4 (2000-01-01T00:05:40Z)"; outcome.Status != payout.StatusPayable || outcome.Reason != expected {
				t.Errorf("outcome = %+v, expected a payable row that is %s", outcome, expected)
			}
		}
	})
}

func TestKnownIssueReplayedBlocksAreCurrentByASlowClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var violation error
		if outcomes, err := reportFromReplayedBlocks(t, 30); err == nil && outcomes[0].Status == payout.StatusPayable {
			violation = errors.New("a paid row is reported as payable")
		}
		knownissue.ExpectFailure(t, violation)
	})
}

// The test network's slots equal its heights, so after a halt the office's clock is fast.
func TestRunThatPaysARowNeedsNoCorrectClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 3))
		network.SetHalted(true)
		network.AdvanceBlocks(360)
		network.SetHalted(false)
		office := connectOffice(network, "payer")
		_, runError := office.RunPayout(t.Context(), run)
		_, err := office.CheckComplete(t.Context(), run.Name)
		requireNoError(t, errors.Join(runError, err))
	})
}

func TestPartitionedValidatorDoesNotVoidTheProposalOfANewApprover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 2)
		office := connectOffice(network, "registrar")
		servePartitioned(t, network)
		requireNoError(t, submitAction(t, office, NewRolesAction(ledger.RoleApprover, nil, []chain.Key{apitest.DerivePublicKey("new")})))
		proof, err := office.Client.GetRoles(t.Context())
		requireNoError(t, err)
		proposal := NewProposal(network.Genesis, issueAction, time.Now().Add(time.Hour))
		proposal.RoleProof = proof.Encode()
		requireNoError(t, errors.Join(proposal.Approve(network.Genesis, apitest.DeriveKey("approver-1")), proposal.Approve(network.Genesis, apitest.DeriveKey("new"))))
		_, err = connectOffice(network, "registrar", "stale:1").SubmitProposal(t.Context(), proposal)
		requireErrorIs(t, err, ErrUnconfirmed)
	})
}

// unreadyBackend is a validator that has started without a quorum.
type unreadyBackend struct{ *apitest.Network }

func (u unreadyBackend) GetState() (*ledgerstate.State, error) {
	return u.State, errors.New("not ready")
}

func TestValidatorWithoutAQuorumServesOnlyItsBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 2)
		network.AdvanceBlocks(3)
		network.SetHalted(true)
		network.Serve("survivor:1", network.Signers[1], unreadyBackend{network})
		client := network.Connect("auditor", "survivor:1")
		requireErrorIs(t, client.WaitForCurrentBlock(t.Context()), api.ErrNotCurrent)
		last, err := reconcile.ExportChain(t.Context(), client, filepath.Join(t.TempDir(), "chain"), func(uint64, uint64) {})
		if err != nil || last.Header.Height != 3 {
			t.Fatalf("the export gave the error %v, expected 3 blocks", err)
		}
		_, err = client.GetAccount(t.Context(), 1)
		requireError(t, err, "not ready")
		_, err = network.Connect("registrar", "survivor:1").GetBlocks(t.Context(), 1, func(api.Block) error { return nil })
		requireError(t, err, "not ready")
	})
}

func TestReplacedKeyGetsNoTokenFromAPartitionedValidator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 3)
		issuer, codes := newRequestCodes(t)
		office := connectOffice(network, "registrar")
		servePartitioned(t, network)
		requests, parseError := ParseRequests([]byte(codes.Replace("@2")), "", issuer)
		replacement, err := office.PrepareKeyReplacement(t.Context(), 2, apitest.DerivePublicKey("new phone"))
		requireNoError(t, errors.Join(parseError, err, submitAction(t, office, replacement)))
		for _, openAccounts := range []bool{false, true} {
			err := connectOffice(network, "registrar", "stale:1").GrantRequests(t.Context(), issuer, requests.Applicants, openAccounts)
			requireErrorIs(t, err, api.ErrNotCurrent)
		}
	})
}
