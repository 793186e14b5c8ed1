package main

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/storage/keyfile"
)

func TestSecondApproverIsRefusedIfTheirCommandDiffers(t *testing.T) {
	genesis := prepareOfflineApprovers(t, map[string]string{"week.csv": "account,amount\n100202,15\n"})
	const payers, swappedPayers, correction = "--payer 100008,100105", "--payer 100105,100008", " --replaces 0.proposal"
	knownBlock := " --known-block " + office.FormatKnownBlock(genesis, 7)
	for index, step := range []struct{ firstFlags, secondFlags, expectedError string }{
		{payers, payers, ""},
		{swappedPayers, payers, "funding account"},
		{swappedPayers, payers + " --from 100105", ""},
		{payers + " --from 100105", payers, "funding account"},
		{payers + knownBlock + " --repeats other", payers + knownBlock, "--repeats"},
		{payers, payers + " --correct", "--correct"},
		{payers, payers + correction, "--replaces"},
		{swappedPayers + correction, swappedPayers + " --correct", ""},
		{swappedPayers + correction + " --from 100105", swappedPayers + " --correct", "100008 gets back"},
		{payers, payers + " --valid-for 1h", "later expiry"},
		{payers + " --valid-for 1h", payers + " --valid-for 1h", ""},
		{payers + " --valid-for 999h", payers, "later expiry"},
		{payers + correction + knownBlock + " --repeats other", payers + correction + knownBlock, "--repeats"},
		{payers + correction, payers + " --replaces 4.proposal", ""},
		{payers + correction + " --from 100008", payers + " --from 100008 --replaces 2.proposal", "--replaces"},
		{payers, payers + knownBlock, "signed block 0"},
		{payers + " --valid-for 999h", payers + " --valid-for 999h", ""},
		{payers + " --valid-for 182h", payers, ""}, // as if the first approver's clock were 14 hours ahead
		{payers + correction, payers, "--replaces"},
		{payers + knownBlock, payers, "--known-block"},
		{payers + knownBlock, payers + knownBlock, ""},
	} {
		const command = "payout approve week.csv --name week --genesis genesis.json --yes --rows 1 --total 15XTS --proposal %d.proposal --key %d.key %s"
		if err := runCommandLine(t, fmt.Sprintf(command, index, 1, step.firstFlags)); err != nil {
			t.Fatal(err)
		}
		err := runCommandLine(t, fmt.Sprintf(command, index, 2, step.secondFlags))
		if (err == nil) != (step.expectedError == "") || !strings.Contains(fmt.Sprint(err), step.expectedError) {
			t.Errorf("%q after %q: error is %v, expected %q", step.secondFlags, step.firstFlags, err, step.expectedError)
		}
	}
}

// The replaced proposal lacks a row that was paid before it executed, and that the ledger therefore keeps.
func TestSecondOnlineApproverMayRepeatTheFirstOnesReplacesFlag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, id := apitest.Start(t, 4), identifier.DerivePayoutID("week")
		rows := []ledger.Output{{Recipient: 1, Amount: 5}, {Recipient: 2, Amount: 5}}
		network.Execute(apitest.BuildApproval(id, rows...), "approver-1", "approver-2")
		network.Execute(ledger.UnsignedTransaction{Kind: ledger.KindPayout, Payout: id, Outputs: rows[:1]}, 0)

		command := payoutApproveCommand{Correct: true}
		command.genesis, command.now, command.session = network.Genesis, time.Now(), &office.Office{Client: network.Connect("approver-1")}
		action := office.Action{Kind: ledger.KindFundPayout, PayoutName: "week", Payers: []uint32{0}, Outputs: append(rows, ledger.Output{Recipient: 3, Amount: 5})}
		action.Replaces = &office.ReplacedApproval{Payers: action.Payers, Outputs: rows[1:]}
		proposal, err := command.createProposal(t.Context(), action)
		if err != nil {
			t.Fatal(err)
		}
		if err := command.compareProposal(t.Context(), proposal, action); err != nil {
			t.Errorf("the same command is refused: %v", err)
		}
		action.Replaces = &office.ReplacedApproval{Payers: action.Payers, Outputs: rows[:1]}
		if command.compareProposal(t.Context(), proposal, action) == nil {
			t.Error("--replaces with another unpaid row is accepted")
		}
		command.Correct, action.Replaces = false, nil
		if err := command.compareProposal(t.Context(), proposal, action); !strings.Contains(fmt.Sprint(err), "pass --correct") {
			t.Errorf("a correction of paid rows without --correct gave the error %v, expected a refusal", err)
		}
		action.Outputs = action.Outputs[1:]
		action.PayoutName = "unpaid week"
		network.Execute(apitest.BuildApproval(identifier.DerivePayoutID(action.PayoutName), ledger.Output{Recipient: 2, Amount: 9}), "approver-1", "approver-2")
		if proposal, err = command.createProposal(t.Context(), action); err != nil || proposal.Replaces == nil {
			t.Fatalf("the proposal is %+v with the error %v, expected a correction", proposal, err)
		}
		if err := command.compareProposal(t.Context(), proposal, action); err != nil {
			t.Errorf("a correction of unpaid rows without --correct is refused: %v", err)
		}
	})
}

func TestOnlineApproverCannotKnowAFutureBlock(t *testing.T) {
	role := optionalAPIFlags{session: new(office.Office), height: 7}
	role.genesis, _, _ = apitest.NewGenesis(2)
	for _, height := range []uint64{7, 8} {
		if _, err := (&expiryFlag{KnownBlock: office.FormatKnownBlock(role.genesis, height)}).newProposal(&role, office.Action{}); (err == nil) != (height == 7) {
			t.Errorf("--known-block %d at height 7 gave the error %v", height, err)
		}
	}
}

func TestOfflineApproverCannotOverstateTheKnownBlock(t *testing.T) {
	t.Chdir(t.TempDir())
	genesis, _, _ := apitest.NewGenesis(2)
	otherGenesis, _, _ := apitest.NewGenesis(3)
	data, err := genesis.Encode()
	if err := errors.Join(err, os.WriteFile("genesis.json", data, 0o600), keyfile.Write("1.key", apitest.DeriveKey("approver-1"))); err != nil {
		t.Fatal(err)
	}
	const command = "office issue 100008 30 --genesis genesis.json --yes --proposal issue.proposal --key 1.key --known-block "
	printed := office.FormatKnownBlock(genesis, 7)
	for _, value := range []string{"8", "8" + printed[1:], "7" + printed, "7-", office.FormatKnownBlock(otherGenesis, 8)} {
		if err := runCommandLine(t, command+value); !strings.Contains(fmt.Sprint(err), "expected HEIGHT-CHECKSUM") {
			t.Fatalf("--known-block %s gave the error %v, expected a refusal", value, err)
		}
	}
	if err := runCommandLine(t, command+printed); err != nil {
		t.Fatal(err)
	}
	if proposal, err := office.ReadProposal(genesis, "issue.proposal"); err != nil || proposal.KnownHeight != 7 {
		t.Errorf("the proposal is %+v with the error %v, expected KnownHeight 7", proposal, err)
	}
}

func TestOfflineRepeatsAreSignedOnlyWithAKnownBlock(t *testing.T) {
	t.Chdir(t.TempDir())
	genesis, _, _ := apitest.NewGenesis(4)
	data, err := genesis.Encode()
	// 0.3.0 signed such a proposal.
	old := office.NewProposal(genesis, office.Action{
		Kind: ledger.KindFundPayout, PayoutName: "next", Repeats: "week", Payers: []uint32{0}, Outputs: []ledger.Output{{Recipient: 2, Amount: 1500}},
	}, time.Now().Add(time.Hour))
	if err := errors.Join(err, os.WriteFile("genesis.json", data, 0o600), os.WriteFile("week.csv", []byte("account,amount\n100202,15\n"), 0o600),
		keyfile.Write("1.key", apitest.DeriveKey("approver-1")), keyfile.Write("2.key", apitest.DeriveKey("approver-2")),
		old.Approve(genesis, apitest.DeriveKey("approver-1")), old.Write("old.proposal")); err != nil {
		t.Fatal(err)
	}
	const flags = " --genesis genesis.json --yes --rows 1 --total 15XTS"
	const approve = "payout approve week.csv --name next --payer 100008 --repeats week" + flags
	for _, command := range []string{
		approve + " --key 1.key --proposal next.proposal", approve + " --key 2.key --proposal old.proposal", "office approve old.proposal --key 2.key" + flags,
	} {
		if err := runCommandLine(t, command); !strings.Contains(fmt.Sprint(err), "needs --known-block") {
			t.Errorf("%q gave the error %v, expected a refusal", command, err)
		}
	}
	informed := approve + " --proposal next.proposal --known-block " + office.FormatKnownBlock(genesis, 7)
	if err := errors.Join(runCommandLine(t, informed+" --key 1.key"), runCommandLine(t, informed+" --key 2.key")); err != nil {
		t.Fatal(err)
	}
}
