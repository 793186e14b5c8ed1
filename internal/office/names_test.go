package office

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
)

func TestReplacingAnUnexecutedProposalNeedsAKnownHeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 6)
		office, action := connectOffice(network, "payer"), NewPayoutAction("second", []uint32{0}, buildList(2, 2))
		action.Repeats = "first"
		requireError(t, approveAction(t, network.Genesis, action).CheckRepeatsKnown(), "needs --known-block")
		action.SetReplaced(approveAction(t, network.Genesis, NewPayoutAction("second", []uint32{0}, buildList(2, 3))))
		proposal := approveAction(t, network.Genesis, action)
		requireNoError(t, submitAction(t, office, NewPayoutAction("first", []uint32{0}, buildList(2, 2))))
		result, err := office.SubmitProposal(t.Context(), proposal)
		var violation error
		if errors.Join(proposal.CheckRepeatsKnown(), err, errors.Join(result.Rejections...)) == nil {
			violation = errors.New("Repeats with KnownHeight 0 covered a payout that was approved after the signatures")
		}
		requireNoError(t, violation)
	})
}

func TestApprovalNamedAfterAnIDDoesNotEraseThatPayoutsName(t *testing.T) {
	submitSimilarName := func(correctionName string) (violation error) {
		synctest.Test(t, func(t *testing.T) {
			office := connectOffice(apitest.Start(t, 5), "approver-1")
			requireNoError(t, submitAction(t, office, NewPayoutAction("2027-w02", []uint32{0}, buildList(2, 1))))
			correction := NewPayoutAction(correctionName, []uint32{0}, buildList(2, 1))
			correction.Outputs[0].Amount++
			requireNoError(t, office.PrepareCorrection(t.Context(), &correction, false))
			requireNoError(t, submitAction(t, office, correction))
			if submitAction(t, office, NewPayoutAction("2027-W2", []uint32{0}, buildList(2, 1))) == nil {
				violation = errors.New("the superseded row was approved under a similar name without Repeats")
			}
		})
		return violation
	}
	requireNoError(t, submitSimilarName("2027-w02"))
	requireNoError(t, submitSimilarName(fmt.Sprintf("id:%x", identifier.DerivePayoutID("2027-w02"))))
}

func TestOfflineProposalDoesNotPayAFormat1NameWithAnArabicCommaAgain(t *testing.T) {
	approveAgain := func(name string) (violation error) {
		synctest.Test(t, func(t *testing.T) {
			network, old := startWithOldPayout(t, 5, ledger.KindApprovePayout, newFormat1Action(name))
			office := connectFormat1Office(network, "approver-1")
			action := NewPayoutAction(name, []uint32{0}, buildList(2, 1))
			action.Outputs[0].Amount++
			resolved, resolveError := office.ResolveName(t.Context(), name, approveAction(t, network.Genesis, action))
			_, reviewError := office.ReviewAction(t.Context(), action)
			if name != old.PayoutName {
				requireError(t, reviewError, "under another ID")
				requireError(t, submitAction(t, office, action), "under another ID")
			}
			if resolved == name && errors.Join(resolveError, reviewError, submitAction(t, office, action)) == nil {
				violation = errors.New("an online approver and the ledger accepted a second payout with the same name and recipient")
			}
		})
		return violation
	}
	requireNoError(t, approveAgain("week 2, north"))
	requireNoError(t, approveAgain("week 2\u060c north"))
}
