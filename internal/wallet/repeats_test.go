package wallet

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/ledger"
)

// parseRows reads rows such as "A5 B7!": a letter for the account, the amount, and "!" if the row was rejected.
func parseRows(text string) (rows []client.Row) {
	for field := range strings.FieldsSeq(text) {
		row := client.Row{Status: client.StatusConfirmed}
		var letter rune
		must(fmt.Sscanf(field, "%c%d", &letter, &row.Amount))
		row.Recipient = client.AccountFromIndex(uint32(letter))
		if strings.HasSuffix(field, "!") {
			row.Status = client.StatusRejected
		}
		rows = append(rows, row)
	}
	return rows
}

func TestMissingAmountsOfAList(t *testing.T) {
	for _, test := range []struct {
		name                    string
		history                 []string // oldest first; "*" marks the corrected list, and "+" one of its corrections
		list, unpaid, undecided string
	}{
		{"other people", []string{"A5 B5"}, "C5 D5", "C5 D5", ""},
		{"other amounts", []string{"A5 B5"}, "A6 B6", "", "A6 B6"},
		{"purchases", []string{"A5", "B5", "C5! D5!", "C5"}, "A5 B6 C6 D6", "D6", "A5 B6 C6"},
		{"all rejected", []string{"A5! B5!"}, "A5 B5", "A5 B5", ""},
		{"corrected account", []string{"*A5 B5 X5!"}, "A5 B5 C5", "C5", ""},
		{"corrected amounts", []string{"*A5 B5 C5"}, "A5 B50 C4", "", "B50 C4"},
		{"second correction", []string{"*A5 B5", "+C5"}, "A5 B5 C5 D5", "D5", ""},
		{"row paid alone", []string{"*A5 B5 X5!", "C5"}, "A5 B5 C5 D5", "D5", "C5"},
		{"last week's row", []string{"A5 B5 C5", "*A5 B5 C5!"}, "A5 B5 C5", "C5", ""},
		{"last week's row, mistyped", []string{"A5 B5 C5", "*A5 B5 X5!"}, "A5 B5 C5", "C5", ""},
		{"last week's row, added", []string{"A5 B5 C5", "*A5 B5"}, "A5 B5 C5", "", "C5"},
		{"rest with a mistyped row", []string{"A5 B5! X5!", "*B5 X5!"}, "A5 B5", "", "A5"},
		{"merged lists", []string{"*A5 B5", "C5 D5"}, "A5 B6 C5 D5 E5", "E5", "B6 C5 D5"},
		{"cancelled repeat", []string{"*A5 B5", "A5! B5!"}, "A5 B5 C5", "C5", ""},
		{"repeat that ran out of money", []string{"A5 B5 C5", "*A5 B5! C5!"}, "A5 B5 C5", "B5 C5", ""},
		{"rest paid as a list", []string{"*A5 B5 C5! D5!", "C5 D5"}, "A5 B5 C6 D5 E5", "E5", "C6 D5"},
		{"rest named as the list", []string{"A5 B5 C5! D5!", "*C5 D5"}, "A5 B5 C5 D5 E5", "E5", "A5 B5"},
		{"row rejected twice, then paid alone", []string{"*A5 B5 C5!", "A5! B5! C5!", "C5"}, "A5 B5 C6", "", "C6"},
		{"purchase before the list", []string{"C5", "*A5 B5 C5!"}, "A5 B5 C6", "C6", ""},
		{"purchase after the list", []string{"*A5 B5 C5!", "C1"}, "A5 B5 C5", "", "C5"},
		{"all rejected, then paid in parts", []string{"*A5! B5! C5!", "C5", "A5 B5"}, "A5 B5 C6 D5", "D5", "A5 B5 C6"},
		{"all rejected, one retried", []string{"*A5! B5! C5!", "+A5! B5! C5", "A5 B5"}, "A5 B5 C5", "", "A5 B5"},
		{"last week's correction", []string{"A5 B5 X5!", "+C5", "*A5 B5 X5!"}, "A5 B5 C5", "C5", ""},
		{"last week's retry", []string{"A5! B5! C5!", "+A5 B5 C5", "*A5 B5 C5!"}, "A5 B5 C5", "C5", ""},
		{"one account twice", []string{"*A5 B5"}, "A5 A5 B5", "", "A5"},
	} {
		var payments []client.Payment
		order := Order{Outputs: listOutputs(parseRows(test.list))}
		for index, text := range test.history {
			payment := client.Payment{Key: fmt.Sprint(index), Rows: parseRows(strings.TrimLeft(text, "*+"))}
			switch text[0] {
			case '*':
				order.Corrects = payment.Key
			case '+':
				payment.Key = deriveKey(deriveKey(correctionKeyPrefix, cmp.Or(order.Corrects, "0")), payment.Key)
			}
			payments = append(payments, payment)
		}
		rows := classifyRows(order, payments)
		unpaid, undecided := formatOutputs(rows.unpaid), formatOutputs(rows.undecided)
		if unpaid != test.unpaid || undecided != test.undecided {
			t.Errorf("%s: unpaid rows are %q and undecided ones %q, expected %q and %q",
				test.name, unpaid, undecided, test.unpaid, test.undecided)
		}
	}
}

func formatOutputs(outputs []ledger.Output) (text string) {
	for _, output := range outputs {
		text += fmt.Sprintf(" %c%d", output.Recipient, output.Amount)
	}
	return strings.TrimSpace(text)
}

func BenchmarkClassifyRows(b *testing.B) {
	const listCount, rowCount = 50, 10_000
	payments := make([]client.Payment, listCount)
	for index := range listCount * rowCount {
		output := client.Output{Recipient: client.AccountFromIndex(uint32(index % rowCount)), Amount: uint64(index/rowCount + 1)}
		payment := &payments[index/rowCount]
		payment.Rows = append(payment.Rows, client.Row{Output: output, Status: client.StatusConfirmed})
	}
	oldest := listOutputs(payments[0].Rows)
	for b.Loop() {
		classifyRows(Order{Outputs: oldest, Corrects: "absent"}, payments)
	}
}

func TestCorrectionNamesARowThatItsPayoutPaidAtAnotherAmount(t *testing.T) {
	list := client.Payment{Key: "list", PayoutID: client.DerivePayoutID("week"), Rows: parseRows("A75! B5 X5!")}
	list.Rows[0].Reason = client.ReasonPaidOtherAmount
	order := Order{Outputs: listOutputs(parseRows("A75 B5 C5")), Corrects: list.Key, PayoutID: list.PayoutID}
	rows := classifyRows(order, []client.Payment{list})
	if unpaid, undecided := formatOutputs(rows.unpaid), formatOutputs(rows.undecided); unpaid != "C5" || undecided != "A75" {
		t.Errorf("unpaid rows are %q and undecided ones %q, expected C5 and A75", unpaid, undecided)
	}
}
