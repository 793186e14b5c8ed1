package payout

import (
	"errors"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"

	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/ledger/amount"
)

func buildOptions(networkCode string) Options {
	return Options{Currency: amount.Currency{Code: networkCode, Decimals: 2}}
}

func buildTitledList(title string) []byte {
	return []byte(title + fillAccounts("\naccount,amount\n$A,50"))
}

func buildFormattedList(t *testing.T, format string) []byte {
	return editWorkbook(t, func(file *excelize.File) error {
		style, err := file.NewStyle(&excelize.Style{CustomNumFmt: &format})
		return errors.Join(err, file.SetCellStyle("Week 1", "C2", "C2", style))
	})
}

func TestQualifierAfterACurrencyNameIsRead(t *testing.T) {
	for networkCode, titles := range map[string][]string{
		"USD": {
			"Currency: Dollars (Liberia)", "Currency: Dollar - Zimbabwe", "Currency: dollars du Canada", "Amounts in USD cents",
			"Currency: $ (LD)", "Currency: dollars, local", "Currency: USD bond notes", "Currency: USD (000s)", "Amounts in USD, thousands",
			"Week 2 in USD cents", "Week 2 (USD '000)", "Figures in thousands", "Liberia payout in dollars", "Paid in dollars du Canada",
			"Paid in L$", "Pay 500Rs", "Values are in US cents", "Currency: USD (bond notes)", "Amounts in Dollars for Liberia", "Pago en nuevos dólares taiwaneses",
			"Week 2,,Currency:,LD", "\"Week 2\nCurrency: local\"",
		},
		"KES": {"Currency: Shillings (Uganda)", "Shilingi za Tanzania"},
		"SDG": {"Currency: Pounds (South Sudan)", "Montants en livres sud-soudanaises"},
	} {
		for _, title := range titles {
			requireResult(t, title, buildTitledList(title), buildOptions(networkCode), "row 1: the file names the currency")
		}
	}
}

func TestDollarSignIsTheCurrencyOfItsLocale(t *testing.T) {
	for format, code := range map[string]string{
		"[$$-1C0A]0.00": "DOP", "[$$-es-CO]0.00": "COP", "[$$-2009]0.00": "JMD", "[$$-380A]0.00": "UYU", "[$$-080A]0.00": "MXN",
		"[$$-409]0.00": "USD", "[$$-300A]0.00": "USD", "[$$-2010409]0.00": "USD", "[$£-809]0.00": "GBP", "[$€-2] 0.00": "EUR", "[$$-7FFF]0.00": "",
	} {
		for _, networkCode := range strings.Fields("DOP COP JMD UYU MXN USD GBP SSP EUR") {
			expected := map[bool]string{true: "total 5.00.", false: "row 2: the currency is"}[code == networkCode]
			requireResult(t, format+" on "+networkCode, buildFormattedList(t, format), buildOptions(networkCode), expected)
		}
	}
}

func TestTitleWithoutAForeignCurrencyIsAccepted(t *testing.T) {
	for networkCode, titles := range map[string][]string{
		"USD": {
			"Amounts paid in January", "Currency: US-Dollar", "Currency: 'USD'", "Currency: Dollars (United States)", "Devise : dollars américains",
			"Moneda: dólares estadounidenses", "Currency:,USD,Date:,2027-01-08", "Currency:,US dollars,Prepared by:,Mark", "Currency: USD Date: 8 January", "Amounts in USD - Kakuma camp",
			"Amounts in USD per household", "Amounts in dollars (January 2027)", "Amounts paid in cash", "Sierra Leone response", "Real estate survey",
			"Prepared by: Mark Rand", "Approved by Franc Okello", "Gold Coast, round 2", "Total (sum)", "Liberia payout in US dollars",
			"In words: one thousand dollars and ten cents", "Budget: USD 50,000", "\"Budget: 50,000 USD\"", "Currency: USD ($)", "\"Total (1,000 households)\"",
		},
		"KES": {"Kenya payout in shillings", "Shilingi za Kenya", "Currency: Kenya Shillings (KSh)", "Currency: Ksh.", "Currency: /="},
		"MGA": {"Currency: Ariary", "Week 2, in ariary"},
		"XOF": {"Devise : F CFA", "Devise : franc CFA (BCEAO)", "Montants en francs CFA", "Currency: West African CFA franc"},
		"YER": {"العملة: ريال يمني", "المبالغ بالريال اليمني"},
		"UAH": {"Валюта: гривня", "Валюта: грн."},
	} {
		for _, title := range titles {
			requireResult(t, title, buildTitledList(title), buildOptions(networkCode), "total 50.00.")
		}
	}
}

func TestEveryPublishedCurrencyNameInATitleIsRead(t *testing.T) {
	for _, title := range []string{
		"Week 2, in ariary", "Ouguiya payout", "Week 2 (rand)", "500 som each, in som", "Pago en quetzales", "Paid in meticais", "Виплата, гривня", "المبالغ بالريال اليمني",
	} {
		requireResult(t, title, buildTitledList(title), testOptions, "row 1: the file names the currency")
	}
}

func TestLabelOfAnAmountMustBeUnderstoodCompletely(t *testing.T) {
	for text, expected := range map[string]string{
		"account;Value (US dollars)\n$A;50":       "total 50.00.",
		"account;Value (USD per month)\n$A;50":    "total 50.00.",
		"account;Value (new)\n$A;50 US dollars":   "total 50.00.",
		"account;Value (dollars, Liberia)\n$A;50": "row 2: the currency is",
		"account;Value ($ local)\n$A;50":          "row 2: the currency is",
		"account;value_usd_cents\n$A;50":          "row 2: the currency is",
		"account;Value in cents\n$A;50":           "row 2: the currency is",
		"account;Value ('000)\n$A;50":             "row 2: the currency is",
		"account;Value\n-;$\n$A;50":               "total 50.00.",
		"account;Value\n;(KES)\n$A;50":            "row 3: the currency is",
		"account;Value\n$A;50 USD cents":          "row 2: ",
		"account;Value;Currency\n$A;50;USD '000":  "row 2: the currency is",
		"account;Value;Currency\n$A;50;404":       "row 2: the currency is",
	} {
		options := dollarOptions
		options.AmountColumn = strings.FieldsFunc(text, func(character rune) bool { return character == ';' || character == '\n' })[1]
		requireResult(t, text, []byte(fillAccounts(text)), options, expected)
	}
	requireResult(t, "default column", []byte(fillAccounts("account,Amount (US dollars)\n$A,50")), dollarOptions, "total 50.00.")
}

func TestKnownIssueSlangForACurrencyInATitleIsIgnored(t *testing.T) {
	knownissue.ExpectFailure(t, checkRefused(buildTitledList("Week 2, 50 quid each")))
}

func TestTitleAndFooterBeyondTheirLimitAreRefused(t *testing.T) {
	const refusal = "the text above and below the list exceeds"
	longest := strings.Repeat("x", maxMentionTextSize)
	for name, testCase := range map[string]struct {
		data     []byte
		expected string
	}{
		"at both limits":            {buildTitledList(strings.Repeat(longest+"\n", maxSurroundingTextSize/maxMentionTextSize)), "total 50.00."},
		"currency beyond the limit": {buildTitledList(longest + " in ariary"), "row 1: " + refusal},
		"one row of 800 kB":         {buildTitledList(strings.Repeat("amount $ ", 90_000)), "row 1: " + refusal},
		"many rows":                 {buildTitledList(strings.Repeat(longest+"\n", 98)), "row 5: " + refusal},
		"footer":                    {[]byte(fillAccounts("account,amount,note\n$A,50\nTotal,50," + longest)), "row 3: " + refusal},
	} {
		requireResult(t, name, testCase.data, testOptions, testCase.expected)
	}
}
