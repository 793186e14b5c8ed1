package office

import (
	"errors"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/office/payout"
)

const asciiCommaName, arabicCommaName = "week 2, north", "week 2\u060c north"

// newFormat1Action returns an approval of one row, with the kind and the ID that version 0.1.0 gives name.
func newFormat1Action(name string) Action {
	action := NewPayoutAction(payout.ConvertFormat1Name(name), []uint32{0}, buildList(2, 1))
	action.Kind = ledger.KindApprovePayout
	return action
}

// connectFormat1Office is connectOffice with a genesis that has the ID of network's and claims format 1.
func connectFormat1Office(network *apitest.Network, role string) *Office {
	office := connectOffice(network, role)
	genesis, _, _ := apitest.NewGenesis(5)
	genesis.Time = network.Genesis.Time
	genesis.ID() // caches the ID
	genesis.Format, office.Client.Genesis = chain.Format1, genesis
	return office
}

// executeUnchecked executes proposal without the checks of SubmitProposal, as version 0.1.0 did.
func executeUnchecked(t *testing.T, office *Office, proposal *Proposal) {
	transactions, err := proposal.assembleTransactions()
	requireNoError(t, err)
	_, err = office.executeTransactions(t.Context(), "Submitting", transactions)
	requireNoError(t, err)
}

func TestFormat1ProposalWithAnArabicCommaIsAcceptedOnlyIfExecuted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 5)
		office, proposal := connectFormat1Office(network, "registrar"), approveAction(t, network.Genesis, newFormat1Action(arabicCommaName))
		proposal.Format = 1
		_, err := office.SubmitProposal(t.Context(), proposal)
		requireErrorIs(t, err, ErrObsoleteProposal)
		executeUnchecked(t, office, proposal)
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

func TestSupersededFormat1ProposalWithAnArabicCommaDoesNotExecute(t *testing.T) {
	submitSuperseded := func(name string) (violation error) {
		synctest.Test(t, func(t *testing.T) {
			office, replacement := connectFormat1Office(apitest.Start(t, 5), "approver-1"), NewPayoutAction(name, []uint32{0}, buildList(2, 1))
			replacement.Outputs[0].Amount++
			requireNoError(t, submitAction(t, office, replacement))
			if submitAction(t, office, newFormat1Action(name)) == nil {
				violation = errors.New("the proposal of 0.1.0 started a second payout with the same name and recipient")
			}
		})
		return violation
	}
	requireNoError(t, submitSuperseded(asciiCommaName))
	requireNoError(t, submitSuperseded(arabicCommaName))
}

func TestKnownIssueLedgerApprovesANameWithAnArabicCommaUnderBothIDs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 5)
		office, replacement := connectFormat1Office(network, "approver-1"), NewPayoutAction(arabicCommaName, []uint32{0}, buildList(2, 1))
		replacement.Outputs[0].Amount++
		requireNoError(t, submitAction(t, office, replacement))
		superseded := approveAction(t, network.Genesis, newFormat1Action(arabicCommaName))
		superseded.Format = 1
		_, err := office.SubmitProposal(t.Context(), superseded)
		requireErrorIs(t, err, ErrObsoleteProposal)
		executeUnchecked(t, office, superseded)
		record, err := office.Client.GetPayout(t.Context(), payout.DeriveID(superseded.PayoutName))
		requireNoError(t, err)
		var violation error
		if record.IsApproved() {
			violation = errors.New("the superseded proposal started a second payout with the same name and recipient")
		}
		knownissue.ExpectFailure(t, violation)
	})
}
