package payout

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"

	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/ledger/amount"
)

// expectWrongResult asserts that reading data gives expected. Only knownResult is an expected failure.
func expectWrongResult(t *testing.T, data []byte, networkCode, expected, knownResult string) {
	t.Helper()
	var violation error
	if actual := describeResult(data, Options{Currency: amount.Currency{Code: networkCode, Decimals: 2}}); !strings.Contains(actual, expected) {
		violation = fmt.Errorf("result in %s is %q, expected %q", networkCode, actual, expected)
		if !strings.Contains(actual, knownResult) {
			t.Fatal(violation)
		}
	}
	knownissue.ExpectFailure(t, violation)
}

func buildTitledList(title string) []byte {
	return []byte(title + fillAccounts("\naccount,amount\n$A,50"))
}

func TestKnownIssueQualifierAfterACurrencyNameIsIgnored(t *testing.T) {
	for title, networkCode := range map[string]string{
		"Currency: Dollars (Liberia)": "USD", "Currency: Dollar - Zimbabwe": "USD", "Currency: dollars du Canada": "USD",
		"Amounts in USD cents": "USD", "Currency: Shillings (Uganda)": "KES", "Currency: Pounds (South Sudan)": "SDG",
	} {
		t.Run(title, func(t *testing.T) {
			expectWrongResult(t, buildTitledList(title), networkCode, "currency", "total 50.00.")
		})
	}
}

func TestKnownIssueDollarSignOfAnUnlistedLocaleIsAccepted(t *testing.T) {
	for format, networkCode := range map[string]string{
		"[$$-1C0A]0.00": "USD", "[$$-es-CO]0.00": "USD", "[$$-2009]0.00": "USD", "[$$-380A]0.00": "USD", "[$$-080A]0.00": "USD", "[$$-409]0.00": "COP",
	} {
		t.Run(format, func(t *testing.T) {
			expectWrongResult(t, editWorkbook(t, func(file *excelize.File) error {
				style, err := file.NewStyle(&excelize.Style{CustomNumFmt: &format})
				return errors.Join(err, file.SetCellStyle("Week 1", "C2", "C2", style))
			}), networkCode, "currency", "total 5.00.")
		})
	}
}

func TestKnownIssueTitleWithoutAForeignCurrencyIsRefused(t *testing.T) {
	for _, title := range []string{"Amounts paid in January", "Currency: US-Dollar", "Currency: 'USD'"} {
		t.Run(title, func(t *testing.T) {
			expectWrongResult(t, buildTitledList(title), "USD", "total 50.00.", "names the currency")
		})
	}
}
