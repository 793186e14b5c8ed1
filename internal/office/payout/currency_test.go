package payout

import (
	"errors"
	"testing"

	"github.com/xuri/excelize/v2"

	"github.com/bilvana/mixledger/internal/ledger/amount"
)

var dollarOptions = Options{Currency: amount.Currency{Code: "USD", Decimals: 2}}

func TestCurrencyAboveOrBelowTheList(t *testing.T) {
	for expected, texts := range map[string][]string{
		"names the currency": {
			"Currency: SOS", "Currency: TRY", "Amounts in COP", "Amounts in KES for week 2", "Currency: KES (Kenyan shilling)",
			"Week 2 payout - KES", "Week 2 payout - SOS", "Currency: KES\nDonor currency: USD", "amounts in kes", "amounts in sos",
			"All figures in Ksh", "Montants en FCFA", "Week 2 (Rs)", "Week 2 - TL", "Paid in Somali shillings", "Currency: Ariary", "Currency,local",
			"المبالغ ر.ي.", "Rate: 1 USD = 70 AFN", "28500KES each", "AMOUNTS IN SOS FOR WEEK 2", "Kenya Shillings Payout",
			"Currency: Liberian dollars", "Amounts in Zimbabwe dollars", "Currency: Leones (22 per USD)", "Currency: Afghani (1 USD = 70)",
			"Amounts are in ariary", "Week 2 (ZWL)", "Week 2 (Liberian dollars)", "Liste en dollars libériens", "Currency: Brunei dollars",
			"Amounts in thousands of USD", "Payout currency: Ariary",
		},
		"total 50.00.": {
			"Currency: USD", "Currency: US dollars", "Currency: United States Dollar ($)", "Amounts in US$", "Currency:", "ALL HOUSEHOLDS",
			"TOP-UP for week 2", "SOS Children's Villages", "Payout in all districts", "Household(s) in Um Rakuba", "Prepared by: Bob",
			"Block (K) of the camp", "Liste pour le camp", "Amounts for all households", "Salah ad Din governorate",
			"Amounts in U.S. dollars for week 2", "Amount in words: fifty dollars", "Liberia USD payout", "Currency: US $", "Amounts in USD.",
		},
	} {
		for _, text := range texts {
			requireResult(t, text, []byte(fillAccounts(text+"\naccount,amount\n$A,50")), dollarOptions, expected)
			requireResult(t, text, []byte(fillAccounts("account,amount\n$A,50\n\n"+text)), dollarOptions, expected)
		}
	}
}

func TestStatementsOfACurrencyMustAgree(t *testing.T) {
	for text, expected := range map[string]string{
		"account,amount\n$A,20\n$B,30\nTotal (KES),50":                     `row 4: the file names the currency "KES"`,
		"Week \"2\" in KES\naccount,amount\n$A,50":                         `row 1: the file names the currency "KES"`,
		"account,amount,,Currency: KES\n$A,50":                             `row 1: the file names the currency "KES"`,
		"Week 2 (COP)\naccount,amount\n$A,$50":                             `row 1: the file names the currency "COP"`,
		"Currency: KES\naccount,amount (USD)\n$A,50":                       `row 1: the file names the currency "KES"`,
		"unit,account,amount\nSOS,$A,20\nSOS,$B,30":                        `row 2: the file names the currency "SOS"`,
		"account,amount (USD),currency\n$A,50,KES":                         `row 2: the currency is "KES"`,
		"account,currency,amount,donor currency\n$A,KES,50,USD":            `row 2: the currency is "KES"`,
		"account,amount (Ksh)\n$A,50":                                      `row 2: the currency is "Ksh"`,
		"account,Amount,Amount (USD)\n$A,28500,220":                        "either may be the one to pay",
		"account;Amount;Amount (new)\n$A;50;60":                            "either may be the one to pay",
		"account;Amount;Amount (USD)\n$A;50;50.00":                         "total 50.00.",
		"account,Amount,Amount in words\n$A,50,fifty":                      "total 50.00.",
		"account,district,amount\n$A,Lira,50":                              "total 50.00.",
		"name,account,amount\nBOB,$A,20\nAMAL,$B,30":                       "total 50.00.",
		"account,amount,currency\n$A,50,USD - US Dollar":                   "total 50.00.",
		"Week 2 (Liberian dollars)\naccount,amount\n$A,$50":                `names the currency "Liberian dollars"`,
		"account,amount (USD)\n$A,50\n\nAmounts approved by: Franc Okello": "total 50.00.",
		"Rate: 1 USD = 70 AFN\naccount,amount (USD)\n$A,50":                "total 50.00.",
		"Amounts in USD at 70 AFN\naccount,amount (USD)\n$A,50":            "total 50.00.",
	} {
		requireResult(t, text, []byte(fillAccounts(text)), dollarOptions, expected)
	}
	requireResult(t, "worksheet name", editWorkbook(t, func(file *excelize.File) error {
		return file.SetSheetName("Week 1", "Week 1 KES")
	}), dollarOptions, `names the currency "KES"`)
}

func TestNumberFormatMustShowTheNetworksCurrency(t *testing.T) {
	for format, code := range map[string]string{
		`[$Ksh-441]#,##0.00`: "KES", `"Kshs."#,##0.00`: "KES", `#,##0\ [$FCFA-2C0C]`: "XAF", `#,##0\ [$CFA-280C]`: "XOF", `#,##0 "F CFA"`: "XOF",
		"[$ر.ي.\u200f-2401]\\ #,##0.00": "YER", "[$ل.س.\u200f-2801]\\ #,##0.00": "SYP", `[$Rs-420]#,##0.00`: "PKR", `[$R-1C09]\ #,##0.00`: "ZAR", `#,##0.00\ "TL"`: "TRY",
		`_([$SOS]\ * #,##0.00_);_([$SOS]\ * \(#,##0.00\);_([$SOS]\ * "-"??_);_(@_)`: "SOS", `0 "vouchers"`: "VOUCHERS",
		`"Ksh"0.00;"Ksh"0.00" CR";"nil"`: "KES", `[>99]0;0 "KES"`: "KES", `#,##0"/="`: "UGX", `#,##0"/-"`: "PKR", `[$$-240A]0.00`: "COP",
	} {
		data := editWorkbook(t, func(file *excelize.File) error {
			style, err := file.NewStyle(&excelize.Style{CustomNumFmt: &format})
			return errors.Join(err, file.SetCellStyle("Week 1", "C2", "C2", style))
		})
		requireResult(t, format, data, dollarOptions, "row 2: the currency is")
		requireResult(t, format, data, Options{Currency: amount.Currency{Code: code, Decimals: 2}}, "total 5.00.")
	}
}

func TestSharedNameIsTheCurrencyOfItsCountry(t *testing.T) {
	codes := map[string]string{"Kenyan shillings": "KES", "Somali shillings": "SOS", "Sudanese pounds": "SDG", "South Sudanese pounds": "SSP"}
	for name, code := range codes {
		for _, networkCode := range codes {
			expected := map[bool]string{true: "total 50.00.", false: "names the currency"}[code == networkCode]
			data := []byte(fillAccounts("Paid in " + name + "\naccount,amount\n$A,50"))
			requireResult(t, name+" on "+networkCode, data, Options{Currency: amount.Currency{Code: networkCode, Decimals: 2}}, expected)
		}
	}
}
