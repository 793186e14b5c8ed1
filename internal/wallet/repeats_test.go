package wallet

import (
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
	const noRepeat = "no repeat"
	for _, test := range []struct {
		name           string
		history        []string // oldest first; "+" marks a correction
		list, expected string
	}{
		{"other people", []string{"A5 B5"}, "C5 D5", noRepeat},
		{"other amounts", []string{"A5 B5"}, "A6 B6", noRepeat},
		{"all rejected", []string{"A5! B5!"}, "A5 B5", noRepeat},
		{"corrected account", []string{"A5 B5 X5!"}, "A5 B5 C5", "C5"},
		{"corrected amounts", []string{"A5 B5 C5"}, "A5 B50 C4", "B45"},
		{"second correction", []string{"A5 B5 C5", "+B45"}, "A5 B50 C6", "C1"},
		{"row paid alone", []string{"A5 B5 X5!", "C5"}, "A5 B5 C5 D5", "D5"},
		{"last week's row", []string{"A5 B5 C5", "A5 B5 X5!"}, "A5 B5 C5", "C5"},
		{"last week's correction", []string{"A5 B5 X5!", "+C5", "A5 B5 X5!"}, "A5 B5 C5", "C5"},
		{"merged lists", []string{"A5 B5", "+B1", "C5 D5"}, "A5 B6 C5 D5 E5", "E5"},
		{"cancelled repeat", []string{"A5 B5", "A5! B5!"}, "A5 B5 C5", "C5"},
		{"repeat that ran out of money", []string{"A5 B5 C5", "A5 B5! C5!"}, "A5 B5 C5", "B5 C5"},
		{"rest paid as a list", []string{"A5 B5 C5! D5!", "C5 D5"}, "A5 B5 C5 D5 E5", "E5"},
		{"rest paid as a list, after last week's", []string{"A5 B5 C5 D5", "A5 B5! C5! D5!", "B5 C5"}, "A5 B5 C5 D5", "D5"},
		{"row paid alone, then corrected", []string{"A5 B5 C5!", "C5"}, "A5 B5 C6", "C1"},
		{"rest paid as a list, then corrected", []string{"A5 B5 C5! D5!", "C5 D5 E5"}, "A5 B5 C6 D4 E1", "C1 E1"},
		{"row rejected twice, then paid alone", []string{"A5 B5 C5!", "A5! B5! C5!", "C5"}, "A5 B5 C6", "C1"},
		{"purchase before the list", []string{"C5", "A5 B5 C5!"}, "A5 B5 C6", "C6"},
		{"all rejected, one paid alone, rest as a list", []string{"A5! B5! C5!", "C5", "A5 B5"}, "A5 B5 C5 D5", "D5"},
		{"all rejected, one paid alone, then corrected", []string{"A5! B5! C5!", "C5", "A5 B5"}, "A5 B5 C6", "C1"},
		{"all rejected, one retried, rest as a list", []string{"A5! B5! C5!", "+A5! B5! C5", "A5 B5"}, "A5 B5 C5", ""},
		{"last week's list paid by a retry", []string{"A5! B5! C5!", "+A5 B5 C5", "A5 B5 X5!"}, "A5 B5 C5", "C5"},
		{"one account twice", []string{"A5 B5"}, "A5 A5 B5", "A5"},
	} {
		var payments []client.Payment
		for _, text := range test.history {
			rows, isCorrection := strings.CutPrefix(text, "+")
			payment := client.Payment{Rows: parseRows(rows)}
			if isCorrection {
				payment.Key = correctionKeyPrefix
			}
			payments = append(payments, payment)
		}
		actual := noRepeat
		if repeat := findRepeatedRows(listOutputs(parseRows(test.list)), payments); repeat != nil {
			actual = formatOutputs(repeat.ListMissing())
		}
		if actual != test.expected {
			t.Errorf("%s: missing rows are %q, expected %q", test.name, actual, test.expected)
		}
	}
}

func formatOutputs(outputs []ledger.Output) (text string) {
	for _, output := range outputs {
		text += fmt.Sprintf(" %c%d", output.Recipient, output.Amount)
	}
	return strings.TrimSpace(text)
}

func BenchmarkFindRepeatedRows(b *testing.B) {
	const listCount, rowCount = 50, 10_000
	payments := make([]client.Payment, listCount)
	for index := range listCount * rowCount {
		output := client.Output{Recipient: client.AccountFromIndex(uint32(index % rowCount)), Amount: uint64(index/rowCount + 1)}
		payment := &payments[index/rowCount]
		payment.Rows = append(payment.Rows, client.Row{Output: output, Status: client.StatusConfirmed})
	}
	oldest := listOutputs(payments[0].Rows)
	for b.Loop() {
		findRepeatedRows(oldest, payments)
	}
}
