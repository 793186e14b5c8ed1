package main

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
)

// The ledger keeps a paid or reversed row that the replaced proposal lacks, and an online first approver signs the ledger's rows.
func TestOfflineSecondApproverMayRepeatTheFirstOnesReplacesFlag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, id := apitest.Start(t, 4), identifier.DerivePayoutID("week")
		rows := []ledger.Output{{Recipient: 1, Amount: 5}, {Recipient: 2, Amount: 5}}
		network.Execute(apitest.BuildApproval(id, rows...), "approver-1", "approver-2")
		network.Execute(ledger.UnsignedTransaction{Kind: ledger.KindPayout, Payout: id, Outputs: rows[:1]}, 0)
		command := payoutApproveCommand{Correct: true}
		command.genesis, command.now, command.session = network.Genesis, time.Now(), &office.Office{Client: network.Connect("approver-1")}
		action := office.Action{Kind: ledger.KindFundPayout, PayoutName: "week", Payers: []uint32{0}, Outputs: []ledger.Output{rows[0], {Recipient: 2, Amount: 6}}}
		action.Replaces = &office.ReplacedApproval{Payers: action.Payers, Outputs: rows[1:], Salt: [8]byte{1}}
		proposal, err := command.createProposal(t.Context(), action)
		if err != nil {
			t.Fatal(err)
		}
		command.session, proposal.RoleProof = nil, []byte{1}
		if err := command.compareProposal(t.Context(), proposal, action); err != nil {
			t.Errorf("the same command is refused: %v", err)
		}
		action.Replaces.Salt = [8]byte{2}
		if command.compareProposal(t.Context(), proposal, action) == nil {
			t.Error("--replaces with another proposal is accepted")
		}
	})
}

func TestPrintedIDDoesNotStartAPayout(t *testing.T) {
	command := payoutApproveCommand{}
	command.genesis, _, _ = apitest.NewGenesis(2)
	command.now = time.Now()
	for _, prefix := range []string{"id:", "id ", "payout id "} {
		action := office.Action{Kind: ledger.KindFundPayout, PayoutName: fmt.Sprintf("%s%x", prefix, identifier.DerivePayoutID("week"))}
		if _, err := command.createProposal(t.Context(), action); !strings.Contains(fmt.Sprint(err), "form of an ID") {
			t.Errorf("the name %q gave the error %v, expected a refusal", action.PayoutName, err)
		}
		action.Replaces = new(office.ReplacedApproval)
		if _, err := command.createProposal(t.Context(), action); err != nil {
			t.Errorf("the correction of a payout named %q is refused: %v", action.PayoutName, err)
		}
	}
}

func TestEqualValidForToleratesClockSkew(t *testing.T) {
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
	if err := checkWithSkew(time.Minute); err != nil {
		t.Error(err)
	}
	if checkWithSkew(25*time.Hour) == nil {
		t.Error("an expiry 25 hours after --valid-for is accepted")
	}
	flags.ValidFor = new(7 * time.Hour)
	if err := checkWithSkew(59 * time.Minute); err != nil {
		t.Error(err)
	}
	if checkWithSkew(61*time.Minute) == nil {
		t.Error("an expiry 61 minutes after a --valid-for of 7 hours is accepted")
	}
}
