package office

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/bilvana/mixledger/internal/ledger"
)

func omitComparison(notes []string) []string {
	return slices.DeleteFunc(notes, func(note string) bool { return strings.HasPrefix(note, "against ") })
}

func TestApproverSeesTrueCountsAndTheChangedRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 3))
		office := connectOffice(network, "approver-2")
		_, err := office.RunPayout(t.Context(), run)
		requireNoError(t, err)
		list := buildList(3, 3)
		list.Rows[1].Amount = 4000_00
		action := NewPayoutAction("week 3", []uint32{0}, list)
		action.Repeats = run.Name
		notes, err := office.ReviewAction(t.Context(), action)
		requireNoError(t, err)
		for _, expected := range []string{
			"has paid 1 of these 3 rows", "another amount to 1 of the accounts", `against "week 2": Difference: 1 rows added, 1 removed, 1 changed, 1 unchanged`,
			"Changed: " + ledger.FormatAccount(4) + ", from 100.00 to 4000.00 XTS", "Added: " + ledger.FormatAccount(5), "Removed: " + ledger.FormatAccount(2),
		} {
			if text := strings.Join(notes, "\n"); !strings.Contains(text, expected) {
				t.Errorf("expected %q in:\n%s", expected, text)
			}
		}
	})
}

// A file with every amount changed needs no --repeats.
func TestFileWithoutRepeatsIsComparedWithTheLatestPayout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 3))
		office := connectOffice(network, "approver-2")
		list := buildList(50, 2)
		if comparison, err := office.ComparePrevious(t.Context(), NewPayoutAction(run.Name, []uint32{0}, list)); comparison != nil || err != nil {
			t.Fatalf("the ledger's only payout gave %+v, %v", comparison, err)
		}
		_, err := office.RunPayout(t.Context(), run)
		requireNoError(t, err)
		requireNoError(t, submitAction(t, office, NewPayoutAction("south", []uint32{0}, list)))
		list.Rows[0].Amount, list.Rows[1].Amount = 101_00, 900_00
		comparison, err := office.ComparePrevious(t.Context(), NewPayoutAction("later", []uint32{0}, list))
		if err != nil || comparison.Name != "south" || !slices.Equal(comparison.Changes, []RowChange{{51, 100_00, 900_00}, {50, 100_00, 101_00}}) {
			t.Errorf("comparison = %+v, %v; expected both rows of south, the larger change first", comparison, err)
		}
	})
}

func TestLargestRowsAreSortedAndBounded(t *testing.T) {
	var outputs []ledger.Output
	for index, value := range []uint64{5, 9, 1, 9, 7, 2} {
		outputs = append(outputs, ledger.Output{Recipient: uint32(index), Amount: value})
	}
	if largest := ListLargestRows(outputs, 3); !slices.Equal(largest, []ledger.Output{outputs[1], outputs[3], outputs[4]}) {
		t.Errorf("largest = %v", largest)
	}
}
