package office

import (
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
)

const asciiCommaName, arabicCommaName = "week 2, north", "week 2\u060c north"

// newFormat1Action returns an approval of one row, with the kind and the ID that version 0.1.0 gives name.
func newFormat1Action(name string) Action {
	action := NewPayoutAction(identifier.ConvertFormat1Name(name), []uint32{0}, buildList(2, 1))
	action.Kind = ledger.KindApprovePayout
	return action
}

// connectFormat1Office is connectOffice with a genesis that has the ID of network's and claims format 1.
func connectFormat1Office(network *apitest.Network, role string) *Office {
	office := connectOffice(network, role)
	genesis, _, _ := apitest.NewGenesis(5)
	genesis.Time, genesis.Format = network.Genesis.Time, network.Genesis.Format
	genesis.ID() // caches the ID
	genesis.Format, office.Client.Genesis = chain.Format1, genesis
	return office
}

func TestFormat1ProposalWithAnArabicCommaIsAcceptedOnlyIfExecuted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, proposal := startWithOldPayout(t, 5, ledger.KindApprovePayout, newFormat1Action(arabicCommaName))
		office, unexecuted := connectFormat1Office(network, "registrar"), approveAction(t, network.Genesis, newFormat1Action(arabicCommaName))
		unexecuted.Format = 1
		_, err := office.SubmitProposal(t.Context(), unexecuted)
		requireErrorIs(t, err, ErrObsoleteProposal)
		_, err = office.SubmitProposal(t.Context(), proposal)
		requireNoError(t, err)
		approver := connectFormat1Office(network, "approver-1")
		requireNoError(t, approver.checkFormat1Name(t.Context(), proposal.Action)) // as for a correction
	})
}

func TestRegistrarSubmitsANameWithAnArabicComma(t *testing.T) {
	submitAsRegistrar := func(name string) (err error) {
		synctest.Test(t, func(t *testing.T) {
			err = submitAction(t, connectOffice(apitest.Start(t, 5), "registrar"), NewPayoutAction(name, []uint32{0}, buildList(2, 1)))
		})
		return err
	}
	requireNoError(t, submitAsRegistrar(asciiCommaName))
	requireNoError(t, submitAsRegistrar(arabicCommaName))
}

func TestHalfSignedFormat1ProposalWithAnArabicCommaOpensButIsNotSigned(t *testing.T) {
	genesis, _, _ := apitest.NewGenesis(5)
	stored, path := approveAction(t, genesis, newFormat1Action(arabicCommaName)), filepath.Join(t.TempDir(), "week.proposal")
	stored.Format, stored.PayoutName, stored.Approvals = 1, arabicCommaName, stored.Approvals[:1]
	requireNoError(t, stored.Write(path))
	proposal, err := ReadProposal(genesis, path)
	requireNoError(t, err)
	requireErrorIs(t, proposal.Approve(genesis, apitest.DeriveKey("approver-2")), ErrObsoleteProposal)
}

// It would start a second payout with the same name and recipient, under the ID of 0.1.0.
func TestSupersededFormat1ProposalWithAnArabicCommaDoesNotExecute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 5)
		office, replacement := connectFormat1Office(network, "approver-1"), NewPayoutAction(arabicCommaName, []uint32{0}, buildList(2, 1))
		replacement.Outputs[0].Amount++
		requireNoError(t, submitAction(t, office, replacement))
		superseded := approveAction(t, network.Genesis, newFormat1Action(arabicCommaName))
		superseded.Format = 1
		_, err := office.SubmitProposal(t.Context(), superseded)
		requireErrorIs(t, err, ErrObsoleteProposal)

		// A validator that holds the proposal cannot put it into a block either.
		transactions, err := superseded.assembleTransactions()
		requireNoError(t, err)
		if batch, err := network.State.Check(transactions[0]); err != nil || batch.InvalidCount+batch.StaleCount != 1 {
			t.Errorf("batch = %+v, %v; expected a dropped transaction", batch, err)
		}
	})
}
