package main

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
)

// The ledger keeps a reversed row that the replaced proposal has removed, and an online first approver signs the ledger's rows.
func TestKnownIssueOfflineSecondApproverIsRefusedWithTheSameReplacesFlag(t *testing.T) {
	command := payoutApproveCommand{Correct: true}
	command.genesis, _, _ = apitest.NewGenesis(4)
	command.now = time.Now()
	ledgerRows := []ledger.Output{{Recipient: 1, Amount: 5}, {Recipient: 2, Amount: 5}}
	action := office.Action{Kind: ledger.KindFundPayout, PayoutName: "week", Payers: []uint32{0}, Outputs: []ledger.Output{{Recipient: 1, Amount: 6}}}
	action.Replaces = &office.ReplacedApproval{Payers: action.Payers, Outputs: ledgerRows}
	proposal := office.NewProposal(command.genesis, action, command.now.Add(time.Hour))
	proposal.KnownHeight, proposal.RoleProof = 7, []byte{1}
	if err := command.compareProposal(t.Context(), proposal, action); err != nil {
		t.Fatal(err)
	}
	action.Replaces = &office.ReplacedApproval{Payers: action.Payers, Outputs: ledgerRows[:1]}
	knownissue.ExpectFailure(t, command.compareProposal(t.Context(), proposal, action))
}

func TestKnownIssueEqualValidForToleratesNoClockSkew(t *testing.T) {
	flags := expiryFlag{ValidFor: new(720 * time.Hour)}
	checkWithSkew := func(skew time.Duration) error {
		role := optionalAPIFlags{now: time.Now().Add(skew)}
		role.genesis, _, _ = apitest.NewGenesis(2)
		proposal, err := flags.newProposal(&role, office.Action{})
		if err != nil {
			t.Fatal(err)
		}
		role.now = time.Now()
		return flags.checkLimits(&role, proposal)
	}
	if err := checkWithSkew(0); err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, checkWithSkew(time.Minute))
}
