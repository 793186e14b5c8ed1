package audit

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/lab/audit/capture"
	"github.com/bilvana/mixledger/internal/lab/audit/history"
	"github.com/bilvana/mixledger/internal/lab/audit/posterior"
	"github.com/bilvana/mixledger/internal/lab/bench/record"
)

func TestReportIsWrittenAsJSONAndHTML(t *testing.T) {
	points := []posterior.Point{{Transactions: 1, SetSize: 100}, {Transactions: 10, SetSize: 1, TopOne: 1}}
	report := &Report{
		Captures: []*capture.Report{{Phones: 100, Classifiers: []capture.Result{{Name: "paying or idle", AUC: 0.503}}}},
		History: &history.Report{
			Scale: history.Scale{Phones: 100}, Curves: []history.Curve{{Adversary: history.Adversary{Name: "a <b>"}, Points: points}},
		},
	}
	directory := filepath.Join(t.TempDir(), "audit")
	if err := report.Write(directory); err != nil {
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
	for _, expected := range []string{`points="0.0,0.0 360.0,220.0 "`, `points="0.0,220.0 360.0,0.0 "`, "a &lt;b&gt;", "<td>0.503</td>"} {
		if !strings.Contains(string(html), expected) {
			t.Errorf("the page lacks %q", expected)
		}
	}
	if text := report.String(); !strings.Contains(text, "100.0%") {
		t.Errorf("the text lacks the top-1 success:\n%s", text)
	}
}
