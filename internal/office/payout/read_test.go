package payout

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"
	"golang.org/x/text/encoding/unicode"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
)

var testOptions = Options{Currency: amount.Currency{Code: "XTS", Decimals: 2}}

// fillAccounts replaces $A, $B and $C with account numbers.
var fillAccounts = strings.NewReplacer("$A", ledger.FormatAccount(1), "$B", ledger.FormatAccount(2), "$C", ledger.FormatAccount(3)).Replace

const cleanFile = "account,amount,reference\n$A,12.50,r1\n$B,1000,r2\n$C,7,\n"

func requireCleanRows(t *testing.T, data []byte, options Options) *List {
	t.Helper()
	list, err := ReadList(data, options)
	if err != nil {
		t.Fatal(err)
	}
	expected := []ledger.Output{{Recipient: 1, Amount: 1250}, {Recipient: 2, Amount: 100000}, {Recipient: 3, Amount: 700}}
	if len(list.Problems) > 0 || !slices.Equal(list.ListOutputs(), expected) || list.Total != 101950 || list.Rows[1].Reference != "r2" {
		t.Fatalf("list = %+v; expected the rows of the clean file", list)
	}
	return list
}

func TestSavedVariantsEqualTheCleanFile(t *testing.T) {
	clean := fillAccounts(cleanFile)
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(clean, ",", "\t"))
	arabicDigits := strings.Map(func(character rune) rune {
		if character >= '0' && character <= '9' {
			return character - '0' + '٠'
		}
		return character
	}, fillAccounts("$A,12٫50,a\n$B,1٬000,"))
	for name, text := range map[string]string{
		"clean":             clean,
		"BOM and CRLF":      "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"),
		"UTF-16 with tabs":  utf16,
		"decimal commas":    "sep=;\naccount;amount;reference\n$A;12,50;r1\n$B;1.000;r2\n$C;7;\n",
		"spaces and case":   " Account , AMOUNT ,Reference\n $A , 12.50 , r1\n$B,\"1,000\", r2 \n'$C,7 XTS\n",
		"title, empty rows": "Week 2, \"north\" district\n\n,,\naccount,amount,reference\n\n$A,12.50,r1\n,,\n$B,1000,r2\n$C,7,\n , ,\n",
		"other columns":     "name,reference,amount,account\nAmal \xe9,r1,12.50,$A\n\"B,\nC\",r2,1000,$B.0\nD,,7,$C\n",
		"Arabic digits":     "account,amount,reference\n" + arabicDigits + "r2\n$C,7,\n",
		"total row":         clean + "Total,1019.50,\n",
		"repeated header":   strings.Replace(clean, "r1\n", "r1\naccount,amount,reference\n", 1),
	} {
		t.Run(name, func(t *testing.T) { requireCleanRows(t, []byte(fillAccounts(text)), testOptions) })
	}
}

func TestOptionsMapColumnsEncodingAndSeparator(t *testing.T) {
	options := testOptions
	options.AccountColumn, options.AmountColumn, options.ReferenceColumn = "numéro", "Montant", "ref no"
	options.Encoding, options.Separator = "windows-1252", amount.Comma
	requireCleanRows(t, []byte(fillAccounts("Num\xe9ro;MONTANT;Ref_No\n$A;12,500;r1\n$B;1.000;r2\n$C;7;\n")), options)
}

func TestProblemsNameTheRow(t *testing.T) {
	mistyped := []byte(ledger.FormatAccount(2))
	mistyped[1] ^= 1
	for rows, expected := range map[string][]string{
		"$A,1\n$B,2\n$A,3":             {"row 4: account $A is also in row 2"},
		"$A,1.005\n$B,2.50":            {`row 2: amount "1.005" has 3 decimals`},
		"$A,1.250\n$B,2":               {`row 2: amount "1.250" is ambiguous`},
		"$A,1.5\n$B,\"2,5\"":           {`row 3: amount "2,5" has a decimal comma, but "1.5" in row 2`},
		"$A,12,50":                     {"row 2: 3 cells, but the header has 2"},
		"$A,\n\n,5\n$C,-1":             {"row 2: amount is empty", "row 4: account is empty", `row 5: amount "-1" is negative`},
		string(mistyped) + ",1":        {"row 2: "},
		"$A,1\n$B,2\nTotal,4":          {"row 4: "},
		"$A,\"1\n$B,2":                 {"row 2: extraneous or missing \""},
		"$A,9999999999999999\n$B,1000": {`row 3: amount "1000" takes the total past the limit`},
	} {
		list, err := ReadList([]byte(fillAccounts("account,amount\n"+rows)), testOptions)
		if err != nil {
			t.Fatal(err)
		}
		isMatch := slices.EqualFunc(list.Problems, expected, func(problem Problem, prefix string) bool {
			return strings.HasPrefix(problem.String(), fillAccounts(prefix))
		})
		if !isMatch || list.Validate() == nil {
			t.Errorf("%q gave the problems %q; expected %q", rows, list.Problems, expected)
		}
	}
}

func TestCommaThatCanSplitAnAmountIsRefused(t *testing.T) {
	for cells, isAmbiguous := range map[string]bool{
		"12,50": true, "12,5": true, "12,50,": true, "0,50": true, "1,250": true, "1,250.75": true, "1.250,75": true,
		"1,250,000": true, "1,00,000": true, "12,50 XTS": true, "١٢,٥٠": true,
		"12.00,50": false, `"12",50`: false, `12,"50"`: false, "12, 50": false, `"12,50",50`: false,
		"12,5000": false, "12,50A": false, "12,1.5": false, "12,": false, "12": false,
	} {
		data := []byte(fillAccounts("account,amount,reference,note\n$B,3,r1,\n$A," + cells))
		list, err := ReadList(data, testOptions)
		if err != nil {
			t.Fatal(err)
		}
		if err := list.ValidateRows(); (err != nil) != isAmbiguous || isAmbiguous && !strings.Contains(err.Error(), "--commas-separate-columns") {
			t.Errorf("%q gave %v; expected ambiguity = %v", cells, err, isAmbiguous)
		}
	}
	options := testOptions
	options.CommasSeparateColumns = true
	list, err := ReadList([]byte(fillAccounts("account,amount,reference\n$A,12,50")), options)
	if err != nil || list.Total != 1200 || list.Rows[0].Reference != "50" {
		t.Errorf("list = %+v, %v; expected the amount 12 with the reference 50", list, err)
	}
}

func TestRowLimitIgnoresEmptyRowsAndLineBreaksInCells(t *testing.T) {
	cell := `"` + strings.Repeat("1\n", MaxRowCount) + `"`
	requireCleanRows(t, []byte(fillAccounts("account,amount,reference,note\n$A,12.50,r1,"+cell+"\n$B,1000,r2\n$C,7"+strings.Repeat("\n", MaxRowCount))), testOptions)
}

func TestWholeFileErrors(t *testing.T) {
	for text, expected := range map[string]string{
		"":                        "none of the first 100 rows",
		"name,sum\na,1":           "--account-column",
		"account,amount\n":        "no rows",
		"account,amount,Amount\n": "appears twice",
		"a\x00c\x00":              "neither XLSX nor UTF-8",
		"PK\x03\x04truncated":     "not a readable XLSX",
		"\xd0\xcf\x11\xe0":        "XLS or password",
		"account,amount\n" + strings.Repeat("1,1\n", MaxRowCount+1): "more than 2000000 rows",
	} {
		if _, err := ReadList([]byte(text), testOptions); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.30q gave %v; expected an error with %q", text, err, expected)
		}
	}
}

func TestOversizedFileIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "large.csv")
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := os.Truncate(path, MaxFileSize+1); err != nil {
		t.Fatal(err)
	}
	if _, err := ReadFile(path, testOptions); err == nil || !strings.Contains(err.Error(), "200 MB") {
		t.Errorf("ReadFile returned %v; expected the size limit", err)
	}
}

func encodeWorkbook(t testing.TB, worksheets map[string][][]any) []byte {
	file := excelize.NewFile()
	for name, rows := range worksheets {
		_, err := file.NewSheet(name)
		for index := 0; err == nil && index < len(rows); index++ {
			err = file.SetSheetRow(name, fmt.Sprintf("B%d", index+1), &rows[index])
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	buffer, err := file.WriteToBuffer()
	if err != nil {
		t.Fatal(err)
	}
	return buffer.Bytes()
}

func TestWorkbook(t *testing.T) {
	// The text cell has a decimal comma; the number cell is stored with a point regardless.
	rows := [][]any{{"Week 2"}, {}, {"Account", "Amount", "Reference"}, {fillAccounts("$A"), 12.5, 1}, {fillAccounts("$B"), "1.000,00", "r2"}, {fillAccounts("$C"), 7}}
	list := requireCleanRows(t, encodeWorkbook(t, map[string][][]any{"Rows": rows, "Notes": {{"none"}}}), testOptions)
	if list.Rows[0].Number != 4 {
		t.Errorf("first row number = %d, expected 4", list.Rows[0].Number)
	}
	twoLists := encodeWorkbook(t, map[string][][]any{"North": rows, "South": rows[:4]})
	if _, err := ReadList(twoLists, testOptions); err == nil || !strings.Contains(err.Error(), "--sheet") {
		t.Errorf("two matching worksheets gave %v; expected the remedy", err)
	}
	options := testOptions
	options.Worksheet = "north"
	requireCleanRows(t, twoLists, options)
}

func TestIdentifiersIgnoreOrderAndSpelling(t *testing.T) {
	first, second := ledger.Output{Recipient: 1, Amount: 5}, ledger.Output{Recipient: 2, Amount: 6}
	digest := ComputeDigest([]ledger.Output{first, second})
	if digest != ComputeDigest([]ledger.Output{second, first}) || digest == ComputeDigest([]ledger.Output{first, {Recipient: 2, Amount: 7}}) {
		t.Error("digest depends on the row order, or not on the amounts")
	}
	if identifier.DerivePayoutID("2027-w02") != identifier.DerivePayoutID(" 2027 W02") || identifier.DerivePayoutID("2027-w02") == identifier.DerivePayoutID("2027-w03") {
		t.Error("payout id depends on spacing or case, or not on the name")
	}
}

func FuzzReadList(f *testing.F) {
	f.Add([]byte(fillAccounts(cleanFile)))
	f.Add([]byte(fillAccounts("title\naccount;amount\n$A;\"1.000,5\"\nTotal;3")))
	f.Fuzz(func(t *testing.T, data []byte) {
		list, err := ReadList(data, testOptions)
		if err != nil {
			return
		}
		var total uint64
		recipients := make(map[uint32]bool)
		for _, row := range list.Rows {
			if row.Amount == 0 || recipients[row.Recipient] {
				t.Fatalf("row %+v is zero or a duplicate", row)
			}
			total, recipients[row.Recipient] = total+row.Amount, true
		}
		if total != list.Total || total > ledger.MaxAmount {
			t.Fatalf("total = %d, but the rows sum to %d", list.Total, total)
		}
	})
}

func BenchmarkReadList(b *testing.B) {
	const rowCount = 60_000
	rows, text := [][]any{{"name", "account", "amount", "reference"}}, bytes.NewBufferString("name,account,amount,reference\n")
	for index := range uint32(rowCount) {
		rows = append(rows, []any{fmt.Sprint("Name ", index), ledger.FormatAccount(index), 1 + index%5000, fmt.Sprint("R", index)})
		fmt.Fprintf(text, "%v,%v,%v,%v\n", rows[index+1]...)
	}
	for format, data := range map[string][]byte{"csv": text.Bytes(), "xlsx": encodeWorkbook(b, map[string][][]any{"Rows": rows})} {
		b.Run(format, func(b *testing.B) {
			for b.Loop() {
				if list, err := ReadList(data, testOptions); err != nil || len(list.Rows) != rowCount {
					b.Fatal("wrong row count, or", err)
				}
			}
		})
	}
}

func TestAmountHeaderMayNameItsCurrency(t *testing.T) {
	options := Options{Currency: amount.Currency{Code: "USD", Decimals: 2}}
	readWithHeader := func(header string) error {
		list, err := ReadList([]byte(fillAccounts(header+"\n$A,12.50,3.00\n")), options)
		if err != nil {
			return err
		}
		if len(list.Problems) == 0 && list.Total != 1250 {
			t.Errorf("%q gave the total %d, expected 1250", header, list.Total)
		}
		return list.Validate()
	}
	for header, expected := range map[string]string{
		"Account,Amount (USD),x": "", "Account No.,amount in usd,x": "", "Account number,USD Amount,x": "",
		"Account,Amount [$],x": "", "Account,Amount,Amount (EUR)": "",
		"Account,Amount (EUR),x":            `the currency is "EUR"`,
		"Account,Amount (USD),Amount (EUR)": "appears twice",
		"Account,Amount (thousands USD),x":  "--amount-column",
		"Account,Amount (paid),x":           "--amount-column",
	} {
		if err := readWithHeader(header); (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("%q gave %v, expected %q", header, err, expected)
		}
	}
}
