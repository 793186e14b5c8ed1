package payout

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"

	"github.com/bilvana/mixledger/internal/ledger/amount"
)

// describeResult returns the total of a valid file, and otherwise the refusal.
func describeResult(data []byte, options Options) string {
	list, err := ReadList(data, options)
	if err == nil {
		err = list.Validate()
	}
	if err != nil {
		return err.Error()
	}
	return "total " + options.Currency.Format(list.Total) + "."
}

func requireResult(t *testing.T, name string, data []byte, options Options, expected string) {
	t.Helper()
	if actual := describeResult(data, options); !strings.Contains(actual, expected) {
		t.Errorf("%q gave %q, expected %q", name, actual, expected)
	}
	if options.IsForm = true; strings.Contains(describeResult(data, options), "--") {
		t.Errorf("%q names a flag on a form: %s", name, describeResult(data, options))
	}
}

func TestTextFiles(t *testing.T) {
	options := Options{Currency: amount.Currency{Code: "USD", Decimals: 2}}
	for text, expected := range map[string]string{
		"account;amount\n$A;1,250\n$B;75,50":   `row 2: amount "1,250" is ambiguous`,
		"account;amount\n$A;75.50\n$B;2.000":   `row 3: amount "2.000" is ambiguous`,
		"account;amount\n$A;1.250\n$B;75,50":   "total 1325.50.",
		"account;amount\n$A;$1,250\n$B;$75,50": `row 2: amount "$1,250" is ambiguous`,
		"account;amount\n$A;12.05.27":          "is a date or time",
		"account،amount\n$A،5\n$B،6":           "total 11.00.",
		"account،amount،note\n$A،5،50\n$B،6":   "is ambiguous",

		"account,amount\n$A,$50.00\n$B,US$ 1\n$C,2 usd":          "total 53.00.",
		"account,amount\n$A,$50.00\n$B,€1":                       `row 3: the currency is "€"`,
		"account,amount,currency\n$A,7000,AFN\n$B,50,USD":        `row 2: the currency is "AFN"`,
		"account,amount,unit\n$A,7000,AFN\n$B,50,USD":            `holds another currency, "AFN", from row 2`,
		"account,amount,name,currency\n$A,7,BOB,usd\n$B,5,Eur,$": "total 12.00.",

		"account;amount;village\n$A;50;\"\n$B;60;\"":                   "row 2: a quoted cell spans several lines",
		"village;account;amount\n\";$A;50\n\";$B;60":                   "row 2: a quoted cell spans several lines",
		"address,account,amount\n\"12, Main St\nwas $B, moved\",$A,50": "total 50.00.",

		"account,amount,eur value\n$A,7000,100\n$B,3500,50": "total 10500.00.",
		"account,amount,signature\n$A,12,50\n$B,7,95":       `"12,50" is ambiguous`,
		"account,amount,name\n$A,12,5\n$B,7,3":              `"12,5" is ambiguous`,
		"account,amount,phone\n$A,12,50\n$B,7,0712345678":   `"12,50" is ambiguous`,
		"account,amount,members\n$A,12,50\n$B,7,51":         `"12,50" is ambiguous`,
		"account,amount,members\n$A,50,5\n$B,60,":           `"50,5" is ambiguous`,
		"account,amount,members\n$A,50,4\n$B,60,":           `column C "members" singles out row 2`,
		"account,amount,reference\n$A,7000,100\n$B,35,50":   "total 7035.00.",
		"account,amount,reference\n$A,50,1\n$B,60,2":        "total 110.00.",
		"account,amount,reference\n$A,12,50\n$B,7,25":       `"12,50" is ambiguous`,
		"account,amount,members\n$A,12,50\n$B,7":            `"12,50" is ambiguous`,
		"account,amount,name\n$A,12,50\n$B,7,Omar":          `"12,50" is ambiguous`,

		"account,amount\n$A,8.900000000000006\n$B,1.0999999999999999":                  "total 10.00.",
		"account,amount,reference\n$A,1,\xc3\xe3\xe1 17":                               "row 2: reference is neither UTF-8",
		"account,amount,reference\n$A,1,Jos\xe9":                                       "total 1.00.",
		"account,amount\n$A,1\n$B,2\nTotal,3\n\nPrepared by: X\nDate:,08/01/2027":      "total 3.00.",
		"name,account,amount\nx,$A,5\nTotal,,5\nHouseholds:,,1\nAmal Said\n2027-01-08": "total 5.00.",
		"account,amount\n$A,1\n$B,2\nApproved by,Y. Said":                              "total 3.00.",
		"account,amount\n$A,1\n$B,2\nTotal,4":                                          `"4" is not the total of the rows above`,
		"account,amount\n$A,1\n$B,2\n\npending,5":                                      "row 5: ",
		"account,amount\n$A,1\nApproved by: X\n$B,2":                                   "row 3: ",
		"account,amount,name\n$A,1,x\n\n,,$B":                                          "row 4: account is empty",
		"name,account,amount\nx,$A,1\nTotal,402942,1\n```":                             "total 1.00.",
		"$A,1\naccount,amount\n$B,2":                                                   "row 1: a payment is above the header",
	} {
		requireResult(t, text, []byte(fillAccounts(text)), options, expected)
	}
}

func TestCurrencyWithoutANetworkOrInTheHeader(t *testing.T) {
	options := Options{Currency: amount.Currency{Decimals: 2}}
	requireResult(t, "one currency", []byte(fillAccounts("account,amount,currency\n$A,$7,USD\n$B,5,usd")), options, "total 12.00.")
	requireResult(t, "two currencies", []byte(fillAccounts("account,amount,currency\n$A,7,AFN\n$B,5,USD")), options, `row 3: the currency is "USD"`)
	data := []byte(fillAccounts("account,currency,quantity,quantity_usd\n$A,AFN,7000,100"))
	for fields, expected := range map[[2]string]string{
		{"AFN", "quantity"}: "total 7000.00.", {"USD", "quantity_usd"}: "total 100.00.", {"AFN", "quantity_usd"}: `is "usd"`, {"USD", "quantity"}: `is "AFN"`,
	} {
		options.Currency.Code, options.AmountColumn = fields[0], fields[1]
		requireResult(t, fields[1], data, options, expected)
	}
}

func TestWindows1252ReferenceIsDecoded(t *testing.T) {
	list, err := ReadList([]byte(fillAccounts("account,amount,reference\n$A,1,Jos\xe9\n$B,1,é")), testOptions)
	if err != nil || len(list.Rows) != 2 || list.Rows[0].Reference != "José" || list.Rows[1].Reference != "é" || len(list.Notices) != 1 {
		t.Errorf("list = %+v, %v", list, err)
	}
}

// editWorkbook returns a workbook whose worksheet "Week 1" pays 5.00 from cell C2, after edit has changed it.
func editWorkbook(t *testing.T, edit func(*excelize.File) error) []byte {
	file := excelize.NewFile()
	err := errors.Join(file.SetSheetName("Sheet1", "Week 1"), file.SetSheetRow("Week 1", "B1", &[]any{"Account", "Amount"}),
		file.SetSheetRow("Week 1", "B2", &[]any{fillAccounts("$A"), 5}), edit(file))
	buffer, writeError := file.WriteToBuffer()
	if err = errors.Join(err, writeError); err != nil {
		t.Fatal(err)
	}
	return buffer.Bytes()
}

func TestNumberFormatOfAnAmount(t *testing.T) {
	for format, expected := range map[string]string{
		"DD.MM.YY": "amount is a date or time", "[H]": "amount is a date or time", `"$"#,##0.00`: "total 5.00.", "0.00 USD": "total 5.00.",
		`#,##0 "AFN"`: `the currency is "AFN"`, "[$€-407] 0.00": `the currency is "€"`,
	} {
		requireResult(t, format, editWorkbook(t, func(file *excelize.File) error {
			style, err := file.NewStyle(&excelize.Style{CustomNumFmt: &format})
			return errors.Join(err, file.SetCellStyle("Week 1", "C2", "C2", style))
		}), Options{Currency: amount.Currency{Code: "USD", Decimals: 2}}, expected)
	}
}

func TestStruckPaymentIsRefused(t *testing.T) {
	for cell, expected := range map[string]string{"B2": "row 2: account or amount is struck", "C2": "row 2: account or amount is struck", "B1": "total 5.00."} {
		requireResult(t, cell, editWorkbook(t, func(file *excelize.File) error {
			style, err := file.NewStyle(&excelize.Style{Font: &excelize.Font{Strike: true}})
			return errors.Join(err, file.SetCellStyle("Week 1", cell, cell, style))
		}), testOptions, expected)
	}
}

func TestUserChoosesAmongWorksheets(t *testing.T) {
	addWorksheet := func(rows ...[]any) []byte {
		return editWorkbook(t, func(file *excelize.File) error {
			index, err := file.NewSheet("Week 2")
			file.SetActiveSheet(index)
			return errors.Join(err, file.SetSheetRow("Week 2", "A1", &rows[0]), file.SetSheetRow("Week 2", "A2", &rows[1]))
		})
	}
	requireResult(t, "instructions", addWorksheet([]any{"Read me"}, []any{"Pay by 8 January"}), testOptions, "total 5.00.")
	requireResult(t, "empty list", addWorksheet([]any{"Account", "Amount"}, nil), testOptions, "--sheet")
	data, options := addWorksheet([]any{"Account No", "Sum"}, []any{fillAccounts("$B"), 7}), testOptions
	var choice *ChoiceError
	if _, err := ReadList(data, options); !errors.As(err, &choice) || !slices.Equal(choice.Worksheets, []string{"Week 1", "Week 2"}) {
		t.Fatalf("error = %v; expected a choice of both worksheets", err)
	}
	options.Worksheet = "Week 2"
	if _, err := ReadList(data, options); !errors.As(err, &choice) || !slices.Equal(choice.Columns, []string{"Account No", "Sum"}) {
		t.Fatalf("error = %v; expected a choice of both columns", err)
	}
	options.AccountColumn, options.AmountColumn = choice.Columns[0], choice.Columns[1]
	list, err := ReadList(data, options)
	expected := `sheet "Week 2", header in row 1, accounts from column A "Account No", amounts from column B "Sum"`
	if err != nil || list.Total != 700 || !strings.Contains(NewCheck(options.Currency, list, nil).String(), expected) {
		t.Errorf("list = %+v, %v; expected 7.00 from %s", list, err, expected)
	}
}

func TestUserChoosesBesideAHiddenColumn(t *testing.T) {
	for visibleName, selector := range map[string]string{"Amount (new)": "Amount (new)", "Amount": "amount@D"} {
		data, options := editWorkbook(t, func(file *excelize.File) error {
			return errors.Join(file.SetColVisible("Week 1", "C", false), file.SetSheetCol("Week 1", "D1", &[]any{visibleName, 9}))
		}), testOptions
		requireResult(t, visibleName, data, options, "--amount-column")
		options.AmountColumn = selector
		requireResult(t, selector, data, options, "total 9.00.")
	}
}
