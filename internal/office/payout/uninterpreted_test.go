package payout

import (
	"fmt"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/ledger"
)

// buildNotedList returns rowCount payments with distinct names and phones, and the note that getNote gives for each row number.
func buildNotedList(rowCount int, getNote func(row int) string) []byte {
	var text strings.Builder
	text.WriteString("name;account;amount;phone;note\n")
	for row := 2; row < rowCount+2; row++ {
		fmt.Fprintf(&text, "Amal %d;%s;5;+254 7%08d;%s\n", row, ledger.FormatAccount(uint32(row)), row, getNote(row))
	}
	return []byte(text.String())
}

// Each file is accepted, since a clean one has its form.
func TestCheckShowsWhatItCannotInterpret(t *testing.T) {
	statuses := buildNotedList(1000, func(row int) string { return map[bool]string{true: "left the camp", false: "ok"}[row == 900] })
	for _, test := range []struct {
		data     []byte
		expected string
	}{
		{buildTitledList("Week 2, 50 quid each"), `row 1: "Week 2, 50 quid each"`},
		{[]byte(fillAccounts("account,amount\n$A,50\n\nNB: all in quid")), `row 4: "NB: all in quid"`},
		{[]byte(fillAccounts("account,amount,,All in quid\n$A,50")), `row 1: "All in quid"`},
		{[]byte(fillAccounts("account;amount;Left\n$A;50;0\n$B;50;1")), `column C "Left": "0" in row 2; "1" in row 3`},
		{[]byte(fillAccounts("account,amount,note\n$A,50,\x1b[2Jgone")), `"\x1b[2Jgone" in row 2`},
		{statuses, `column E "note": "left the camp" in row 900; "ok" in 999 rows from row 2` + "\n"},
		{statuses, "other text in 990 rows"},
		{buildColouredList(t, ".y.y", "A", "C", ""), "two fills, which are taken for bands"},
		{buildColouredList(t, ".y.y", "E", "E", "Yellow = left the camp"), "colour stands out in the rows 3, 5\n"},
		{[]byte(fillAccounts("account,amount,members\n$A,50,4\n$B,60,6\n$C,12,3")), `column "members", and not as a decimal comma, in 3 rows from row 2`},
	} {
		list, err := ReadList(test.data, testOptions)
		if check := NewCheck(testOptions.Currency, list, err); !check.Valid || !strings.Contains(check.String(), test.expected) {
			t.Errorf("expected a valid list and %q in:\n%s", test.expected, check)
		}
	}
}

func TestListOfOnlyNumbersHasNothingUninterpreted(t *testing.T) {
	list, err := ReadList([]byte(fillAccounts("account;amount;phone\n$A;50;0711\n$B;50;0722\n$C;50;+254 733")), testOptions)
	if err != nil || len(list.Uninterpreted) > 0 {
		t.Errorf("list = %+v, %v; expected nothing uninterpreted", list, err)
	}
}
