package main

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/storage/keyfile"
)

func TestSecondApproverIsRefusedIfTheirCommandDiffers(t *testing.T) {
	t.Chdir(t.TempDir())
	genesis, _, _ := apitest.NewGenesis(4)
	data, err := genesis.Encode()
	if err := errors.Join(err, os.WriteFile("genesis.json", data, 0o600), os.WriteFile("week.csv", []byte("account,amount\n100202,15\n"), 0o600),
		keyfile.Write("1.key", apitest.DeriveKey("approver-1")), keyfile.Write("2.key", apitest.DeriveKey("approver-2"))); err != nil {
		t.Fatal(err)
	}
	const payers, swappedPayers, correction = "--payer 100008,100105", "--payer 100105,100008", " --replaces 0.proposal"
	for index, step := range []struct{ firstFlags, secondFlags, expectedError string }{
		{payers, payers, ""},
		{swappedPayers, payers, "funding account"},
		{swappedPayers, payers + " --from 100105", ""},
		{payers + " --from 100105", payers, "funding account"},
		{payers + " --repeats other", payers, "--repeats"},
		{payers, payers + " --correct", "--correct"},
		{payers, payers + correction, "--replaces"},
		{swappedPayers + correction, swappedPayers + " --correct", ""},
		{swappedPayers + correction + " --from 100105", swappedPayers, "100008 gets back"},
		{payers, payers + " --valid-for 1h", "later expiry"},
		{payers + " --valid-for 1h", payers + " --valid-for 1h", ""},
		{payers + " --valid-for 999h", payers, ""},
		{payers + correction + " --repeats other", payers, "--repeats"},
		{payers + correction, payers + " --replaces 4.proposal", ""},
		{payers + correction + " --from 100008", payers + " --from 100008 --replaces 2.proposal", "--replaces"},
		{payers, payers + " --known-block 7", "signed block 0"},
	} {
		const command = "payout approve week.csv --name week --genesis genesis.json --yes --proposal %d.proposal --key %d.key %s"
		if err := runCommandLine(t, fmt.Sprintf(command, index, 1, step.firstFlags)); err != nil {
			t.Fatal(err)
		}
		err := runCommandLine(t, fmt.Sprintf(command, index, 2, step.secondFlags))
		if (err == nil) != (step.expectedError == "") || !strings.Contains(fmt.Sprint(err), step.expectedError) {
			t.Errorf("%q after %q: error is %v, expected %q", step.secondFlags, step.firstFlags, err, step.expectedError)
		}
	}
}

func TestOnlineApproverCannotKnowAFutureBlock(t *testing.T) {
	role := optionalAPIFlags{session: new(office.Office), height: 7}
	role.genesis, _, _ = apitest.NewGenesis(2)
	for _, height := range []uint64{7, 8} {
		if _, err := (&expiryFlag{KnownBlock: height}).newProposal(&role, office.Action{}); (err == nil) != (height == 7) {
			t.Errorf("--known-block %d at height 7 gave the error %v", height, err)
		}
	}
}
