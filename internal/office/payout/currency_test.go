package payout

import (
	"errors"
	"testing"

	"github.com/xuri/excelize/v2"

	"github.com/bilvana/mixledger/internal/ledger/amount"
)

var dollarOptions = Options{Currency: amount.Currency{Code: "USD", Decimals: 2}}

func buildOptions(networkCode string) Options {
	return Options{Currency: amount.Currency{Code: networkCode, Decimals: 2}}
}

func buildFormattedList(t *testing.T, format string) []byte {
	return editWorkbook(t, func(file *excelize.File) error {
		style, err := file.NewStyle(&excelize.Style{CustomNumFmt: &format})
		return errors.Join(err, file.SetCellStyle("Week 1", "C2", "C2", style), file.SetSheetName("Week 1", "Sheet1"))
	})
}

func TestAnotherCurrencyOnTheAmountsIsRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"account,amount (USD),currency\n$A,50,KES":              `row 2: the currency is "KES"`,
		"account,currency,amount,donor currency\n$A,kes,50,USD": `row 2: the currency is "kes"`,
		"account,amount,currency\n$A,50,KES - Kenyan Shilling":  `row 2: the currency is "KES"`,
		"account,amount (KES)\n$A,50":                           `row 2: the currency is "KES"`,
		"account,amount\n,EUR\n$A,50":                           `row 3: the currency is "EUR"`,
		"account,amount\n$A,50 SLE":                             `row 2: the currency is "SLE"`,
		"account,amount\n$A,50 shillings":                       "is not a number",
		"account,amount\n$A,20\n$B,30\nTotal,50 KES":            "row 4: ",
		"account,amount (Ksh)\n$A,50":                           "--amount-column",
		"unit,account,amount\nSOS,$A,20\nSOS,$B,30":             `column A "unit" holds another currency, "SOS", from row 2`,
		"account,Amount,Amount (USD)\n$A,28500,220":             "either may be the one to pay",
		"account;Amount;Amount (new)\n$A;50;60":                 "either may be the one to pay",
		"account;Amount;Amount (USD)\n$A;50;50.00":              "total 50.00.",
		"account,Amount,Amount in words\n$A,50,fifty":           "total 50.00.",
		"account,amount\n,(USD)\n$A,50":                         "total 50.00.",
		"account,district,amount\n$A,Lira,50":                   "total 50.00.",
		"name,account,amount\nBOB,$A,20\nAMAL,$B,30":            "total 50.00.",
		"account,amount,currency\n$A,50,USD - US Dollar":        "total 50.00.",
		"account;amount;currency\n$A;50;840":                    "total 50.00.",
	} {
		requireResult(t, text, []byte(fillAccounts(text)), dollarOptions, expected)
	}
	requireAmbiguity(t, "district", []byte(fillAccounts("account,amount,district\n$A,20,ALL\n$B,30,ALL")), "column-C", 2, 3)
}

func TestCodeOrSignOfANumberFormatMustBeTheNetworks(t *testing.T) {
	for format, code := range map[string]string{
		`_([$SOS]\ * #,##0.00_);_([$SOS]\ * \(#,##0.00\);_([$SOS]\ * "-"??_);_(@_)`: "SOS", `[>99]0;0 "KES"`: "KES", `[$€-407]0.00`: "EUR", `"CA$"0`: "CAD", "[$؋-48C]0": "AFN",
	} {
		requireResult(t, format, buildFormattedList(t, format), dollarOptions, "row 2: the currency is")
		requireResult(t, format, buildFormattedList(t, format), buildOptions(code), "total 5.00.")
	}
}

func TestUnknownLabelIsShownAndNeedsATotal(t *testing.T) {
	for label, data := range map[string][]byte{
		"Ksh": buildFormattedList(t, `[$Ksh-441]#,##0.00`), "F CFA": buildFormattedList(t, `#,##0 "F CFA"`), "thousands": buildFormattedList(t, "#,##0,"),
		"Afghani": []byte(fillAccounts("account,amount,currency\n$A,2,Afghani\n$B,3,usd")), "USD cents": []byte(fillAccounts("account,amount,currency\n$A,5,USD cents")),
	} {
		requireStatedTotalDecides(t, data, label)
	}
	if list, err := ReadList(buildFormattedList(t, `[$Ksh-441]#,##0.00`), buildOptions("KES")); err != nil || list.NeedsTotal() {
		t.Errorf("list = %+v, %v; expected that the network's own symbol needs no total", list, err)
	}
}
