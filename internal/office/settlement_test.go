package office

import (
	"encoding/json"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
)

func TestSettlementRedeemsEachRowAloneAndOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 3)
		session := connectOffice(network, "payer")
		action := NewSupplyAction(network.Genesis, ledger.KindRedeem, ledger.Output{Amount: 5}, time.Now(), false)
		action.Outputs = append(action.Outputs, ledger.Output{Recipient: 1, Amount: apitest.OpeningBalance + 1}, ledger.Output{Recipient: 2, Amount: 7})
		action.KnownHeight = session.Client.GetVerifiedHeight()
		proposal := approveAction(t, network.Genesis, action)
		for range 2 {
			result, err := session.SubmitProposal(t.Context(), proposal)
			requireNoError(t, err)
			if expected := []ledger.Outcome{ledger.OutcomeConfirmed, ledger.OutcomeInsufficientFunds, ledger.OutcomeConfirmed}; !slices.Equal(result.Outcomes, expected) {
				t.Fatalf("outcomes = %v, expected %v", result.Outcomes, expected)
			}
		}
		action.KnownHeight = session.Client.GetVerifiedHeight()
		_, err := session.SubmitProposal(t.Context(), approveAction(t, network.Genesis, action))
		requireNoError(t, err)
		for account, change := range []int64{-5, 0, -7} {
			requireBalance(t, network, uint32(account), change)
		}

		proposal.Outputs[2].Amount++
		encoded, err := json.Marshal(proposal)
		requireNoError(t, err)
		_, err = DecodeProposal(network.Genesis, encoded)
		requireError(t, err, "was modified")
	})
}
