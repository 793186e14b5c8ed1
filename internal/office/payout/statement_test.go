package payout

import (
	"errors"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
)

func TestStatementNeedsTheCountTheTotalAndTheCode(t *testing.T) {
	outputs := []ledger.Output{{Recipient: 1, Amount: 100000}, {Recipient: 2, Amount: 23450}}
	for fields, expected := range map[[2]string]string{
		{"2", "1234.50 USD"}: "", {" ٢", "usd 1.234,5"}: "", {"2", "1,234.50USD"}: "",
		{"3", "1234.50 USD"}: "the row count differs", {"1,002", "1234.50 USD"}: "the row count differs", {"2", "123450 USD"}: "the total differs",
		{"2", "1234.50"}: "the code", {"2", "$1234.50"}: "the code", {"2", "1234.50 KES"}: "nothing is converted", {"2", "1234.50 KUSD"}: "not a number",
		{"2", "1,234 USD"}: "ambiguous", {"two", "1234.50 USD"}: "whole number", {"0", "1234.50 USD"}: "whole number", {"2", "USD"}: "empty",
	} {
		statement, err := ParseStatement(dollarOptions.Currency, fields[0], fields[1])
		if err == nil {
			err = statement.Check(outputs)
		}
		if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("%q gave %v, expected %q", fields, err, expected)
		}
		if errors.Is(err, ErrStatementMismatch) && strings.ContainsAny(err.Error(), "0123456789") {
			t.Errorf("%q gave a refusal with a number: %v", fields, err)
		}
	}
	if statement, err := ParseStatement(amount.Currency{}, "1", "5"); err != nil || statement.Total != 5 {
		t.Errorf("a network without a code gave %+v, %v", statement, err)
	}
	if (Statement{RowCount: 2, Total: 5}).Check([]ledger.Output{{Amount: 1<<64 - 1}, {Amount: 6}}) == nil {
		t.Error("a total that overflows is accepted")
	}
}

// requireStatedTotalDecides takes a list that is read as 5.00, and must quote text.
func requireStatedTotalDecides(t *testing.T, data []byte, text string) {
	t.Helper()
	list, err := ReadList(data, dollarOptions)
	if check := NewCheck(dollarOptions.Currency, list, err); !check.Valid || !check.NeedsTotal || !strings.Contains(check.String(), text) {
		t.Fatalf("expected a valid list that needs a total, and %q in:\n%s", text, check)
	}
	for total, expected := range map[string]error{"": ErrTotalNeeded, "5 USD": nil, "5000 USD": ErrStatementMismatch} {
		if err := list.ValidateWithTotal(dollarOptions.Currency, total); !errors.Is(err, expected) {
			t.Errorf("%q with the total %q gave %v, expected %v", text, total, err, expected)
		}
	}
	if list.ValidateWithTotal(dollarOptions.Currency, "5 KES") == nil {
		t.Errorf("%q is accepted with a total in another currency", text)
	}
}

func TestTextOutsideTheTableIsShownAndTheStatedTotalDecides(t *testing.T) {
	for _, text := range []string{
		"Currency: KES", "Amounts in EUR", "Paid in Somali shillings", "المبالغ ر.ي.", "Amounts in thousands of USD", "Currency: USD",
		"Week 2 in quid", "Kenyan money", "Unit: 1000 (January 2027)", "Week 2 x1000", "excluding the last three zeros",
		"ALL", "Lira", "the currency rate", "Unit: 10 USD per person", "in USD 100 households", "Red rows are cancelled",
	} {
		for _, layout := range []string{"$T\naccount,amount\n$A,5", "account,amount\n$A,5\n\n$T", "account,amount\n$A,5\n$T,5", "account,amount,,$T\n$A,5"} {
			requireStatedTotalDecides(t, []byte(strings.Replace(fillAccounts(layout), "$T", text, 1)), text)
		}
	}
	requireStatedTotalDecides(t, editWorkbook(t, func(file *excelize.File) error { return file.SetSheetName("Week 1", "KES") }), `sheet name: "KES"`)
	// A last row without an account or an amount is text too.
	requireStatedTotalDecides(t, []byte(fillAccounts("name,account,amount\nOmar,$A,5\nAmal,,")), `row 3: "Amal"`)
	requireStatedTotalDecides(t, []byte(fillAccounts("account,amount,reference\n$A,2,a\n$B,3,b\n,5,c")), `row 4: "5, c"`)
	list, err := ReadList([]byte(fillAccounts("name;account;amount;reference\nAmal;$A;50;\nOmar;$B;50;")), testOptions)
	if err != nil || list.ValidateWithTotal(testOptions.Currency, "") != nil || list.ValidateWithTotal(testOptions.Currency, "99 XTS") == nil {
		t.Errorf("list = %+v, %v; expected that a plain table needs no total, and refuses a wrong one", list, err)
	}
}

// The last row is meant as 12.30, and has the bytes of an exported one.
func TestStatedTotalRefusesADecimalCommaAmongRowsWithACount(t *testing.T) {
	list, err := ReadList([]byte(fillAccounts("account,amount,members\n$A,50,4\n$B,60,6\n$C,12,3")), testOptions)
	if err != nil {
		t.Fatal(err)
	}
	for total, expected := range map[string]error{"": ErrTotalNeeded, "122.30 XTS": ErrStatementMismatch, "122 XTS": nil} {
		if err := list.ValidateWithTotal(testOptions.Currency, total); !errors.Is(err, expected) {
			t.Errorf("the total %q gave %v, expected %v", total, err, expected)
		}
	}
}

func TestTextOutsideTheTableIsBounded(t *testing.T) {
	const list, refusal = "\naccount,amount,note\n$A,50\n", "the text outside the table exceeds"
	half := strings.Repeat("x", maxOutsideTextSize/2)
	for index, test := range [][2]string{
		{half + list + ",," + half, "total 50.00."}, {half + half + "x" + list, "row 1: " + refusal}, {half + list + "Total,50," + half, "row 4: " + refusal},
		{"account,amount" + strings.Repeat(",answer to a long question of the survey", 1000) + "\n$A,50", "total 50.00."},
		{"account,amount" + strings.Repeat(",answer to a long question of the survey", 16000) + "\n$A,50", "row 1: the header exceeds 131072 bytes"},
	} {
		requireResult(t, string(rune('0'+index)), []byte(fillAccounts(test[0])), testOptions, test[1])
	}
}
