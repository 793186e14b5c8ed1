package main

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/storage/keyfile"
)

// prepareOfflineApprovers makes the working directory one with genesis.json, 1.key, 2.key and files.
func prepareOfflineApprovers(t *testing.T, files map[string]string) *chain.Genesis {
	t.Chdir(t.TempDir())
	genesis, _, _ := apitest.NewGenesis(4)
	data, err := genesis.Encode()
	files["genesis.json"] = string(data)
	for name, text := range files {
		err = errors.Join(err, os.WriteFile(name, []byte(text), 0o600))
	}
	if err := errors.Join(err, keyfile.Write("1.key", apitest.DeriveKey("approver-1")), keyfile.Write("2.key", apitest.DeriveKey("approver-2"))); err != nil {
		t.Fatal(err)
	}
	return genesis
}

// captureCommandLine returns the error of a command that reads input, and that with both of its output streams.
func captureCommandLine(t *testing.T, input, commandLine string) (string, error) {
	t.Helper()
	output, createError := os.Create("output.txt")
	writeError := os.WriteFile("input.txt", []byte(input), 0o600)
	inputFile, openError := os.Open("input.txt")
	if err := errors.Join(createError, writeError, openError); err != nil {
		t.Fatal(err)
	}
	stdin, stdout, stderr := os.Stdin, os.Stdout, os.Stderr
	os.Stdin, os.Stdout, os.Stderr = inputFile, output, output
	commandError := runCommandLine(t, commandLine)
	os.Stdin, os.Stdout, os.Stderr = stdin, stdout, stderr
	text, err := os.ReadFile("output.txt")
	if err := errors.Join(err, output.Close(), inputFile.Close()); err != nil {
		t.Fatal(err)
	}
	if commandError != nil {
		text = append(text, commandError.Error()...)
	}
	return string(text), commandError
}

func TestEveryApproverStatesTheTotalsAndLearnsNoneBefore(t *testing.T) {
	prepareOfflineApprovers(t, map[string]string{
		"week.csv":      "Week 2\naccount,amount\n100105,40\n100202,4000.25\nTotal,4040.25\n",
		"other.csv":     "account,amount\n100105,40\n100202,70\n",
		"bad-total.csv": "account,amount\n100105,40\n100202,4000.25\nTotal,110\n",
		"noted.csv":     "account,amount,note\n100105,40,\n100202,70,left the camp\n",
	})
	const first, second = " --genesis genesis.json --key 1.key ", " --genesis genesis.json --key 2.key "
	const week, other = "payout approve week.csv --name week --payer 100008 --proposal ", "payout approve other.csv --name week --payer 100008 --proposal "
	const right, wrong = "--yes --rows 2 --total 4040.25XTS", "--yes --rows 2 --total 110XTS"
	const noted = "payout approve noted.csv --name noted --payer 100008 --proposal n" + first + wrong
	for _, step := range []struct {
		input, command, expected string
		isAccepted               bool
	}{
		{"", week + "p" + first + "--yes", "--rows COUNT --total", false},
		{"", week + "p" + first + wrong, "the total differs", false},
		{"", week + "p" + first + "--yes --rows 3 --total 4040.25XTS", "the row count differs", false},
		{"2\n110 XTS\nyes\n", week + "p" + first, "the total differs", false},
		{"", "payout approve bad-total.csv --name week --payer 100008 --proposal p" + first + wrong, "not the total of the rows above", false},
		{"2\n4040.25 XTS\nyes\n", week + "p" + first, `row 1: "Week 2"`, true},
		{"", "office approve p" + second + "--yes", "--rows COUNT --total", false},
		{"", "office approve p" + second + wrong, "the total differs", false},
		{"", week + "p" + second + wrong, "the total differs", false},
		{"", other + "p" + second + wrong, "your file differs", false},
		{"", "office approve p" + second + right, "Largest:     100202, 4000.25 XTS\nLargest:     100105, 40.00 XTS", true},

		{"", other + "c --replaces p" + first + right, "the total differs", false},
		{"", other + "c --replaces p" + first + wrong, "Changed:     100202, from 4000.25 to 70.00 XTS", true},
		{"", "office approve c" + second + right, "the total differs", false},

		{"", "payout approve week.csv --name next --payer 100008 --proposal next --previous c" + first + right, "0 rows added, 0 removed, 1 changed, 1 unchanged", true},
		{"", "office approve next" + second + right, `against "week": Changed: 100202, from 70.00 to 4000.25 XTS`, true},
		{"", "payout diff next --previous c --genesis genesis.json", "100202,70.00,4000.25", true},

		{"", noted, `column C "note" singles out row 3: "left the camp"`, false},
		{"", noted + " --ignore column-C", `Ignored: column C "note" singles out row 3`, true},
		{"", "office approve n" + second + wrong, "column-C is ignored", true},
	} {
		output, err := captureCommandLine(t, step.input, step.command)
		if (err == nil) != step.isAccepted || !strings.Contains(output, step.expected) {
			t.Fatalf("%s gave the error %v, expected %q in:\n%s", step.command, err, step.expected, output)
		}
		if !step.isAccepted && (strings.Contains(output, "4040") || strings.Contains(output, "Rows:")) {
			t.Errorf("%s reveals the totals:\n%s", step.command, output)
		}
	}
	if proposal, err := os.ReadFile("n"); err != nil || strings.Contains(string(proposal), "left the camp") {
		t.Errorf("the proposal is %s with the error %v, expected no remark in it", proposal, err)
	}
}
