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
	for _, title := range []string{"Week 2, 50 quid each", "Kenyan money"} {
		t.Run(title, func(t *testing.T) { knownissue.ExpectFailure(t, checkRefused(buildTitledList(title))) })
	}
	expectWrongAcceptance(t, `"Local currency: USD, 130"`, `"Exchange rate local currency (USD), 130"`, `"Paid in local currency (USD, converted)"`)
}

// expectWrongAcceptance expects a list in USD to be accepted under each of titles, although it should be refused.
func expectWrongAcceptance(t *testing.T, titles ...string) {
	for _, title := range titles {
		t.Run(title, func(t *testing.T) {
			var violation error
			if result := describeResult(buildTitledList(title), dollarOptions); strings.HasPrefix(result, "total ") {
				violation = errors.New("the file is accepted with the " + result)
			}
			knownissue.ExpectFailure(t, violation)
		})
	}
}

func TestKnownIssueScaleInAnUnlistedFormIsIgnored(t *testing.T) {
	for _, title := range []string{"Unit: 1000", `"Figures in 1,000"`, "Thousands of USD", "Unit: 1/100 USD"} {
		requireResult(t, title, buildTitledList(title), dollarOptions, "row 1: the file names the currency")
	}
	expectWrongAcceptance(t, "Unit: 1000 (January 2027)", "Unit: 1000 10/01/2027", `"Figures in 1,000 - Week 2"`, "Thousands of 2027 USD",
		"Figures in 1000 2027 USD", "Week 2 (1000 USD)", "Week 2 x1000", "'000 USD", "Unit:,25,USD", "Amounts in USD excluding the last three zeros")
}

func TestScaleBeforeACurrencyOrAnUnnamedCurrencyIsRefused(t *testing.T) {
	for expected, titles := range map[string][]string{
		"row 1: the file names the currency": {
			"Thousands of dollars", "Unit: 1000 USD", "Paid in local currency",
			"Week 2 thousands of US dollars", "Week 2: thousand USD", "Week 2,Milliers de dollars", "Unit:,USD 1000", "\"Figures in 1,000 dollars\"",
			"Week 2 in KUSD", "Local currency", "Paiement en monnaie locale", "Выплата в местной валюте", "المبالغ بالعملة المحلية", "Payout in national currency for week 2",
			"Unit: 1000 USD for all amounts", "Unit: 1000 USD per row", "Unit: 100 USD for all amounts", "\"Payments in 1,000 USD for week 2\"",
			"Cash transfers in 1000 USD per household", "Pagos en moneda extranjera", "Montants en monnaie étrangère", "Montants en devises locales",
			"Week 2 local-currency amounts", "Paid in Kenyan currency", "Paid in the currency of Kenya", "Local\u00a0 currencies", "\"Local\ncurrency\"",
		},
		"total 50.00.": {
			"Hundreds of households", "Unit: Cash team", "Unit: 100", "Unit: USD", "\"Unit: Cash team, $100 each\"", "Total: two thousand dollars",
			"Deux millions de dollars", "Total: 1000 USD", "Source: Kobo", "Week 2,Currency:", "Payment currency:", "Currency", "Paid in local currency (USD)",
			"No currency conversion applies", "Transfert en monnaie électronique", "curr. week 2",
		},
	} {
		for _, title := range titles {
			requireResult(t, title, buildTitledList(title), dollarOptions, expected)
		}
	}
	requireResult(t, "stated currency", []byte(fillAccounts("Paid in local currency\naccount,amount (USD)\n$A,50")), dollarOptions, "total 50.00.")
}

func TestFrenchMarchIsNoScale(t *testing.T) {
	options := dollarOptions
	options.Currency.Code = "ARS"
	requireResult(t, "month", buildTitledList("MARS 2027"), options, "total 50.00.")
	requireResult(t, "millions", buildTitledList("Week 2 in MARS"), options, "row 1: the file names the currency")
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

// All but the last five are the default formats of LibreOffice 7.4.
func TestDefaultCurrencyFormatOfALocaleDenotesOnlyItsCurrency(t *testing.T) {
	for symbol, code := range map[string]string{
		"د.إ\u200f-3801": "AED", "Kz-8016": "AOA", "$-2C0A": "ARS", "$-C09": "AUD", "৳-845": "BDT", "د.ب.\u200f-3C01": "BHD", "Bs-400A": "BOB",
		"R$-416": "BRL", "P-9809": "BWP", "BZ$-2809": "BZD", "$-1009": "CAD", "$-C0C": "CAD", "CHF-100C": "CHF", "$-340A": "CLP",
		"$-240A": "COP", "₡-140A": "CRC", "kr.-B009": "DKK", "RD$-1C0A": "DOP", "د.ج.\u200f-1401": "DZD", "ج.م.\u200f-C01": "EGP", "ETB-45E": "ETB",
		"€-1809": "EUR", "€-C0A": "EUR", "€-80C": "EUR", "€-40C": "EUR", "€-140C": "EUR", "€-180C": "EUR", "€-816": "EUR",
		"£-809": "GBP", "GH₵-8409": "GHS", "D-9009": "GMD", "Q-100A": "GTQ", "HK$-3C09": "HKD", "L-480A": "HNL", "G-65A": "HTG",
		"\u200e₪-B409": "ILS", "₹-445": "INR", "₹-4009": "INR", "₹-439": "INR", "د.ع.\u200f-801": "IQD", "﷼-429": "IRR", "J$-2009": "JMD",
		"د.أ.\u200f-2C01": "JOD", "KSh-AC09": "KES", "د.ك\u200f-3401": "KWD", "ل.ل.\u200f-3001": "LBP", "Rs-A409": "LKR", "د.ل.\u200f-1001": "LYD", "د.م.\u200f-1801": "MAD",
		"₨-9C09": "MUR", "MK-8809": "MWK", "$-80A": "MXN", "RM-4409": "MYR", "$-8009": "NAD", "₦-A809": "NGN", "C$-4C0A": "NIO",
		"रू-461": "NPR", "$-1409": "NZD", "ر.ع-2001": "OMR", "B/.-180A": "PAB", "S/-280A": "PEN", "Php-3409": "PHP", "₨-420": "PKR",
		"₲-3C0A": "PYG", "ر.ق.\u200f-4001": "QAR", "₽-419": "RUB", "ر.س.\u200f-401": "SAR", "Ssh-477": "SOS", "ل.س.\u200f-2801": "SYP", "د.ت.\u200f-1C01": "TND",
		"₺-41F": "TRY", "TT$-2C09": "TTD", "TSh-8041": "TZS", "грн.-422": "UAH", "$-409": "USD", "$-300A": "USD", "$-500A": "USD",
		"$-380A": "UYU", "Bs.S.-200A": "VES", "F-800C": "XOF", "F-840C": "XOF", "F-300C": "XOF", "F-340C": "XOF", "F-880C": "XOF",
		"F-280C": "XOF", "F-8C0C": "XOF", "ر.ي.\u200f-2401": "YER", "R-1C09": "ZAR", "K-A009": "ZMW", "د.ا.-2C01": "JOD", "Br-472": "ETB",
		"रु-461": "NPR", "S-441": "KES", "S/.-280A": "PEN",
	} {
		data := buildFormattedList(t, "[$"+symbol+"]\\ #,##0.00")
		requireResult(t, symbol, data, buildOptions(code), "total 5.00.")
		for _, otherCode := range []string{"USD", "XAF", "INR"} {
			if otherCode != code {
				requireResult(t, symbol+" on "+otherCode, data, buildOptions(otherCode), "row 2: the currency is")
			}
		}
	}
}

func TestCurrencyLabelEndsBeforeARemarkOnFees(t *testing.T) {
	for _, title := range []string{"Amounts in USD before fees", "Amounts in USD including transport", "All amounts are in US dollars and exclude fees"} {
		requireResult(t, title, buildTitledList(title), buildOptions("USD"), "total ")
		requireResult(t, title, buildTitledList(title), buildOptions("KES"), "row 1: the file names the currency")
	}
}

func TestCurrencyColumnMayHoldNumericCodes(t *testing.T) {
	for label, expected := range map[string]string{
		"840": "total 50.00.", "USD (840)": "total 50.00.", "404": `the currency is "404"`, "USD (404)": "the currency is", "USD 000": "the currency is",
	} {
		requireResult(t, label, []byte(fillAccounts("account;amount;currency\n$A;50;"+label)), dollarOptions, expected)
	}
}

func TestScaleInATitleOrANumberFormatIsRefused(t *testing.T) {
	for _, title := range []string{"Unit: thousands", "Units: cents"} {
		requireResult(t, title, buildTitledList(title), dollarOptions, "row 1: the file names the currency")
	}
	for format, expected := range map[string]string{"#,##0,": `the currency is "thousands"`, "0.0,,": `the currency is "thousands"`, "#,##0.00": "total 5.00.", `0\,\-`: "total 5.00."} {
		requireResult(t, format, buildFormattedList(t, format), dollarOptions, expected)
	}
}

// expectWrongRefusal expects a list in USD to be refused under each of titles, although it should be accepted.
func expectWrongRefusal(t *testing.T, titles ...string) {
	for _, title := range titles {
		t.Run(title, func(t *testing.T) {
			list, err := ReadList(buildTitledList(title), dollarOptions)
			if err != nil {
				t.Fatal(err)
			}
			violation := list.Validate()
			if result := describeResult(buildTitledList(title), dollarOptions); violation != nil && !strings.Contains(result, "row 1: the file names the currency") {
				t.Fatalf("the result is %q, expected a refusal of the title's currency", result)
			}
			knownissue.ExpectFailure(t, violation)
		})
	}
}

func TestKnownIssueWordThatSpellsACurrencyRefusesACleanList(t *testing.T) {
	expectWrongRefusal(t, "Filter: ALL", "Lira district payout", "Amounts in bold were changed")
}

func TestKnownIssueWordForCurrencyOrRateInATitleRefusesACleanList(t *testing.T) {
	expectWrongRefusal(t, "Paid in mobile currency", "Week 2: no change in the currency rate", "Approved by Carlos Moneda",
		"Unit: 100 USD per household", "Unit: 10 USD per person", "Unit: 100.00 USD each", "Unit: 10 USD/person",
		"USD is the local currency", `"Paid in USD, not in local currency"`, "Amounts in USD; agents exchange them for local currency",
		"All rows are in the same currency,Week 2", "No change in the currency rate: 130",
		"Unit: 10 USD for each person", "Paid in 10 USD notes", "Currency in USD", "Payout in USD 100 households",
		"Transfer value per unit: 10 USD", "Cash is handed out in tens and twenties")
}

func TestOversizedHeaderIsRefused(t *testing.T) {
	for columnCount, expected := range map[int]string{1000: "total 50.00.", 16000: "row 1: the header exceeds 131072 bytes"} {
		text := "account,amount" + strings.Repeat(",answer to a long question of the survey", columnCount) + "\n$A,50"
		requireResult(t, expected, []byte(fillAccounts(text)), dollarOptions, expected)
	}
}

func TestUnitOfTenThousandIsRefusedWithAnyGrouping(t *testing.T) {
	for _, title := range []string{"Unit: 10000 USD", `"Unit: 10,000 USD"`, "Unit: 10 000 USD", "Unit: 10.000.000 USD"} {
		requireResult(t, title, buildTitledList(title), dollarOptions, "row 1: the file names the currency")
	}
}

func TestUnitOfAnyPowerOfTenIsRefused(t *testing.T) {
	for _, title := range []string{"Unit: 10 USD", "Unit: $10", "Unit: 10.00 USD", "Unit: 0.01 USD", "Unit: 1000.00 USD each", "Tens of dollars"} {
		requireResult(t, title, buildTitledList(title), dollarOptions, "row 1: the file names the currency")
	}
	for _, title := range []string{"Unit: 1 USD", "Unit: 1.00 USD", "Unit: 10", "Tens of households"} {
		requireResult(t, title, buildTitledList(title), dollarOptions, "total 50.00.")
	}
}

func TestDescriptionOfACurrencyIsRefusedUnlessItIsNeutralOrOwn(t *testing.T) {
	for _, title := range []string{
		"All rows are in the same currency", "Paid in US currency", "Paid in the US currency",
		"Paid in the network currency", "Kenya currency: USD", "Kenya week 2: no currency conversion applies",
	} {
		requireResult(t, title, buildTitledList(title), dollarOptions, "total 50.00.")
	}
	for _, title := range []string{
		"Kenyan currency", "Paid in Kenya's currency", "Paid in the South Sudanese currency", "Currency of Sierra Leone", "Monnaie du Tchad",
		"Paid in Somaliland currency", "Paid in non-US currency", "Paid in another currency", "Paid in the same currency as the market",
		"Paid in the currency of the host country", "All in one currency; paid in their own currency",
		"Paid in LCY", "Paid in Kenyan currency (1 USD = 130)", "Paid in local currency (1 USD = 130)",
	} {
		requireResult(t, title, buildTitledList(title), dollarOptions, "row 1: the file names the currency")
	}
	requireResult(t, "own", buildTitledList("Paid in Kenyan currency"), buildOptions("KES"), "total ")
	requireResult(t, "foreign", buildTitledList("Paid in US currency"), buildOptions("KES"), "row 1: the file names the currency")
}

func TestWordForCurrencyNeedsAWholeExemptPhraseOrAStatedUnit(t *testing.T) {
	for _, title := range []string{
		"Paid in local currency at 130", "Paid in local currency at 130 per USD", `"Paid in Kenyan currency, not in USD"`, "Paid in local currency,Budget: 5000 USD",
		"All rows are in the same currency (Kenyan)", "All in one currency: local", "All in one currency,Kenyan", "Monnaie kényane", "DRC currency",
		"Host country currency", "Not paid in US currency", "Rows are not all in the same currency", "Paid in local currency (USD rate: 130)",
		"Paid in local currency: USD = 130", "Local currency,USD", "Local currency (dollars)", "local_currency", "Local ccy", "Paid in local curr.",
		"Budget currency: USD; paid in local currency", "In Landeswährung", "Yerel para birimi",
		`"Paid in local currency, USD: 130"`, "Budget in USD; paid in local currency", "Local currency; not paid in USD",
		"\"Paid in Kenyan\nCurrency Units\"", "Paid in the single currency",
	} {
		requireResult(t, title, buildTitledList(title), dollarOptions, `or name the column "amount (USD)"`)
		requireResult(t, title, []byte(fillAccounts("account,amount\n$A,50\n\n"+title)), dollarOptions, "the file names the currency")
		requireResult(t, title, []byte(fillAccounts(title+"\naccount,amount (USD)\n$A,50")), dollarOptions, "total 50.00.")
	}
	for _, title := range []string{
		"\"Cash programme Somalia\nCurrency conversion does not apply\"", "Cash programme Somalia. Currency conversion does not apply",
		"Paid in local currency (USD),1 household = 5 members", "Paid in USD currency", "Currency code: USD", "Currency code,USD", "Devise locale : USD",
		"\"Week 2\nCurrency: USD\nDate: 8 January\"", "Week 2 (currency: USD)", "The currency is USD.", "Currency USD", "Week 2 - Currency: dollars",
		"Local currency: USD. Week 2 total = 1200", "Local currency:,US dollars", "All rows are in the same currency (USD)",
	} {
		requireResult(t, title, buildTitledList(title), dollarOptions, "total 50.00.")
	}
}

func TestUnnamedCurrencyInASheetNameIsRefused(t *testing.T) {
	const refused = `rename the worksheet, or name the column "amount (USD)"`
	for name, expected := range map[string]string{"KES": refused, "Local currency": refused, "Kenyan currency": refused, "US currency": "total 5.00."} {
		requireResult(t, name, editWorkbook(t, func(file *excelize.File) error { return file.SetSheetName("Week 1", name) }), dollarOptions, expected)
	}
}

func TestAnyNumberAfterInOrUnitIsAPossibleScale(t *testing.T) {
	for _, title := range []string{
		`"Figures in 1,000 USD"`, `"Figures in 10,000 USD"`, "Figures in 10,000 USD", "Payout list (in 100 USD)", `"In units of 1,000 USD"`, "Unit: 10k USD",
		"Unit: 1'000 USD", "Unit: 10'000 USD", "Figures in 10’000 USD", "Figures in 10'000", "Unit: 1000 dollars,Kakuma camp", "Unit: 50 USD",
		`"Figures in $1,000s"`, "Unit: ten thousand USD", "Unit: 1/100 USD", "Unit: 1 USD; figures in 100 USD",
		"(Unit: 1000 USD)", "Unit: Finance; Unit: 1000 USD", "Paid in 12 districts; Unit: 1000 USD", "Unit: 1000USD", "Unit: USD1000",
		"Unit: 10 thousand USD", "Value per unit: 1000 USD", `"Unit: 1,00,000 USD"`, "Unit: 100 USD per row",
	} {
		requireResult(t, title, buildTitledList(title), dollarOptions, "row 1: the file names the currency")
	}
	for _, title := range []string{"Total in USD,1000", "Payout in USD 8 January", "Payout in 2027,USD", "Payout in 2027 (USD)", "Unit: USD,8 January", "Paid in 10 districts,USD", "Paid in 1 USD"} {
		requireResult(t, title, buildTitledList(title), dollarOptions, "total 50.00.")
	}
}

func TestUnnamedCurrencyInTheHeaderRowIsRefused(t *testing.T) {
	for _, test := range []struct{ header, amountColumn string }{
		{"account,amount,Paid in %s", ""}, {"account,amount,,Note: all amounts are in %s", ""}, {"account,Amount (%s)", "Amount (%s)"},
		{"account,Amount in %s at 130 per USD", "Amount in %s at 130 per USD"},
	} {
		for _, currency := range []string{"KES", "local currency", "LCY"} {
			options, header := dollarOptions, strings.ReplaceAll(test.header, "%s", currency)
			options.AmountColumn = strings.ReplaceAll(test.amountColumn, "%s", currency)
			expected := "but the network's currency"
			if currency == "KES" {
				expected = `"KES", ` + expected
			}
			requireResult(t, header, []byte(header+fillAccounts("\n$A,50")), options, expected)
		}
	}
	for _, text := range []string{
		"account,amount,Currency\n$A,50", "account,amount,Payment currency\n$A,50", "account,amount (USD),Paid in local currency\n$A,50",
		"account,amount,Amount in local currency\n$A,50.00,50.00",
	} {
		requireResult(t, text, []byte(fillAccounts(text)), dollarOptions, "total 50.00.")
	}
	options := dollarOptions
	options.AmountColumn = "Amount (local currency)"
	requireResult(t, "currency column", []byte(fillAccounts("account,Amount (local currency),Currency\n$A,50,USD")), options, "total 50.00.")
}

func TestPunctuationBetweenAMultiplierAndItsCurrencyHidesNoScale(t *testing.T) {
	for title, networkCode := range map[string]string{
		"Unit: 1000 (USD)": "USD", `"Figures in 1,000 (USD)"`: "USD", "Unit: 1000 - USD": "USD", "Unit: Rs. 1000": "PKR", "Unit: Ksh. 1000": "KES",
		"Unit: 1000 USD": "USD", "Unit: [1000 USD]": "USD", `"Unit: USD (1,000)"`: "USD", "Figures in USD (1000)": "USD", "Unit: 1000/=": "KES",
		"Unit: Tk. 1000": "BDT", "Unit: 1000 Pak Rupees": "PKR",
	} {
		requireResult(t, title, buildTitledList(title), buildOptions(networkCode), "row 1: the file names the currency")
	}
}

func TestDateTotalOrUnitNumberIsNoScale(t *testing.T) {
	for _, title := range []string{
		"Payout in USD 11 January 2027", `"Total in USD 1,200"`, "Payout in USD 10 January 2027", "Payout in USD 10/01/2027", `"Total in USD 10,400"`,
		"Business Unit: 1000", "Cash for work,Unit 4,USD", `"Total in USD 1,000"`, "Payout in 2027 USD", `"Budget in USD 10,400 for week 2"`,
	} {
		requireResult(t, title, buildTitledList(title), dollarOptions, "total 50.00.")
	}
	for _, title := range []string{
		"Figures in USD 1000 10 January 2027", "10 January 2027 in 1000 USD", "Business Unit: 1000; Unit: 1000", "Business unit: 1000 USD", "Unit 1000,USD",
		`"Total in USD 1,000s"`, "Total in USD 000", "Total in thousands 1200", "Unit: 10 USD 2027", "Unit 4,USD,in 1000",
	} {
		requireResult(t, title, buildTitledList(title), dollarOptions, "row 1: the file names the currency")
	}
	options := dollarOptions
	options.AmountColumn = "Total in USD 1000"
	requireResult(t, "column name", []byte(fillAccounts("account,Total in USD 1000\n$A,50")), options, "row 2: the currency is")
}

func TestCurrencyFieldMayHaveASuffixOrPrecedeAnotherField(t *testing.T) {
	for _, title := range []string{"Currency of payment: %s", "Currency used: %s", "Currency/Devise: %s", "Week 2 Currency: %s", "Week 2 Currency: %s Date: 8 January"} {
		for currency, expected := range map[string]string{"USD": "total 50.00.", "local": "row 1: the file names the currency"} {
			requireResult(t, title+currency, buildTitledList(strings.ReplaceAll(title, "%s", currency)), dollarOptions, expected)
		}
	}
}

func TestColumnNameIsOfferedOnlyIfItIsARemedy(t *testing.T) {
	for title, isRemedy := range map[string]bool{
		"Project,Currency,Date": false, "Paid in KES; figures in thousands": false, "Paid in local currency": true,
		"Kenya week 2: paid in the same currency": true, "\"Paid in local\ncurr.\"": true,
	} {
		result := describeResult(buildTitledList(title), dollarOptions)
		renamedResult := describeResult([]byte(title+fillAccounts("\naccount,amount (USD)\n$A,50")), dollarOptions)
		if !strings.Contains(result, "delete that text") || strings.Contains(result, "name the column") != isRemedy || strings.HasPrefix(renamedResult, "total ") != isRemedy {
			t.Errorf("%s: the result is %q, and %q with amount (USD); expected isRemedy = %t", title, result, renamedResult, isRemedy)
		}
	}
}
