package audit

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/lab/audit/capture"
	"github.com/bilvana/mixledger/internal/lab/audit/history"
	"github.com/bilvana/mixledger/internal/lab/audit/posterior"
	"github.com/bilvana/mixledger/internal/lab/audit/presence"
	"github.com/bilvana/mixledger/internal/lab/bench/record"
)

func TestReportIsWrittenAsJSONAndHTML(t *testing.T) {
	points := []posterior.Point{{Transactions: 1, SetSize: 100}, {Transactions: 10, SetSize: 1, TopOne: 1}}
	report := &Report{
		Captures: []*capture.Report{{Phones: 100, Classifiers: []capture.Result{{Name: "paying or idle", AUC: 0.503}}}},
		History: &history.Report{
			Scale: history.Scale{Phones: 100}, Curves: []history.Curve{{Adversary: history.Adversary{Name: "a <b>"}, Points: points}},
		},
		Presence: &presence.Report{
			Payments: []presence.PaymentResult{{IdentifiedAfter: 2, Carried: 0.94}}, Queries: []presence.QueryResult{{QueriesPerWeek: 7, Guard: 0.026}},
		},
	}
	directory := filepath.Join(t.TempDir(), "audit")
	if err := errors.Join(PrepareDirectory(directory), report.Write(directory)); err != nil {
		t.Fatal(err)
	}
	var decoded Report
	if err := record.ReadJSON(filepath.Join(directory, JSONFile), &decoded); err != nil || !reflect.DeepEqual(&decoded, report) {
		t.Errorf("decoded %+v, %v; expected the report", decoded, err)
	}
	html, err := os.ReadFile(filepath.Join(directory, HTMLFile))
	if err != nil {
		t.Fatal(err)
	}
	// The set falls from the top left to the bottom right, and the success rises.
	for _, expected := range []string{
		`points="0.0,0.0 360.0,220.0 "`, `points="0.0,220.0 360.0,0.0 "`, "a &lt;b&gt;", `<td data-column="AUC">0.503</td>`,
		"Identifies the phone after 10 payments.", "Cannot tell the two apart",
		"after 2 direct payments, and 94.0% of the phones", `<td data-column="phone named">2.6%</td>`,
	} {
		if !strings.Contains(string(html), expected) {
			t.Errorf("the page lacks %q", expected)
		}
	}
	if text := report.String(); !strings.Contains(text, "100.0%") {
		t.Errorf("the text lacks the top-1 success:\n%s", text)
	}
}

func TestVerdictFollowsTheFirstGuess(t *testing.T) {
	for expected, point := range map[string]posterior.Point{
		"Identifies the phone after 7 payments": {Transactions: 7, Accounts: 40, SetSize: 58_672, TopOne: 0.94},
		"Identifies 30% of the phones":          {Transactions: 7, Accounts: 40, SetSize: 58_672, TopOne: 0.3},
		"Identifies 15% of the phones":          {Transactions: 7, Accounts: 20, SetSize: 10, TopOne: 0.15},
		"Does not identify the phone":           {Transactions: 7, Accounts: 40, SetSize: 700, TopOne: 0.025},
	} {
		if verdict := evaluatePoints("", "", []posterior.Point{point}); !strings.HasPrefix(verdict.Result, expected) || verdict.Succeeds != (point.TopOne > 0.1) {
			t.Errorf("%+v gives %+v, expected %q", point, verdict, expected)
		}
	}
}

func TestUnusableDirectoryIsRefused(t *testing.T) {
	directory := t.TempDir()
	file := filepath.Join(directory, "file")
	if err := errors.Join(os.WriteFile(file, nil, 0o600), os.Mkdir(filepath.Join(directory, HTMLFile), 0o700)); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{file, filepath.Join(file, "child"), directory} {
		if PrepareDirectory(path) == nil {
			t.Errorf("%s was accepted", path)
		}
	}
}

func TestVerdictUsesTheStrongestEvidence(t *testing.T) {
	points := []posterior.Point{{Transactions: 40, Accounts: 2017, SetSize: 2979, TopOne: 0.033}, {Transactions: 50, Accounts: 141, SetSize: 2114, TopOne: 0.021}}
	if verdict := evaluatePoints("", "", points); !strings.HasPrefix(verdict.Result, "Identifies 3% of the phones after 40 payments") {
		t.Errorf("the verdict is %+v", verdict)
	}
}

func TestPageOpensWithTheAdversariesThatSucceedAndExplainsItsTerms(t *testing.T) {
	report := &Report{History: &history.Report{Scale: history.Scale{Phones: 100}, Curves: []history.Curve{
		{Adversary: history.Adversary{Name: "fails"}, Points: []posterior.Point{{Transactions: 9, Accounts: 40, SetSize: 100}}},
		{
			Adversary: history.Adversary{Name: "succeeds"}, Threat: history.Threat{FrameDropShare: 0.9},
			Points: []posterior.Point{{Transactions: 9, SetSize: 1, TopOne: 1}},
		},
	}}}
	directory := t.TempDir()
	writeErr := report.Write(directory)
	html, readErr := os.ReadFile(filepath.Join(directory, HTMLFile))
	if err := errors.Join(writeErr, readErr); err != nil {
		t.Fatal(err)
	}
	rest := string(html)
	for _, expected := range []string{"one validator, its entry", "succeeds (drops 90% of the frames):", "fails:", "<dt>AUC</dt>"} {
		var found bool
		if _, rest, found = strings.Cut(rest, expected); !found {
			t.Fatalf("the page lacks %q, or has it too early", expected)
		}
	}
}
