package office

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/xuri/excelize/v2"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/enrolment"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/office/sheet"
)

// newRequestCodes returns a period and a replacer of @n by the request of opening account n.
func newRequestCodes(t *testing.T) (*token.Issuer, *strings.Replacer) {
	issuer, err := token.NewIssuer(apitest.DeriveKey("token-authority"), time.Now().Add(time.Hour))
	requireNoError(t, err)
	request, err := token.NewRequest(apitest.DerivePublicKey("token-authority"), issuer.Certificate(), [32]byte{1}, [32]byte{2})
	requireNoError(t, err)
	var pairs []string
	for account := range 3 {
		pairs = append(pairs, fmt.Sprint("@", account), enrolment.EncodeRequest(apitest.DeriveKey(account), enrolment.ComputePeriodID(issuer.Certificate()), request.Blinded()))
	}
	return issuer, strings.NewReplacer(pairs...)
}

func TestEachOutputLineAnswersItsInputLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 3)
		office := connectOffice(network, "registrar")
		issuer, codes := newRequestCodes(t)
		_, err := office.SubmitProposal(t.Context(), approveOnline(t, office,
			Action{Kind: ledger.KindReplaceKey, Account: 2, Keys: []chain.Key{apitest.DerivePublicKey(2), apitest.DerivePublicKey("new phone")}}))
		requireNoError(t, err)
		wrapped := codes.Replace("@0")[:72] + "\n" + codes.Replace("@0")[72:]
		retired := ledger.OutcomeRetiredKey.String()
		for input, expected := range map[string]string{
			"\n@1\n\n \n@0\n":                       "\n100105 G\n\n\n100008 G\n",
			"@0\r\n@2\r\n@1":                        "100008 G\nREFUSED " + retired + "\n100105 G\n",
			"code\n@1":                              "\n100105 G\n",
			"household,code\nA,@1\n\nB,\nC,@0":      "\ufeffhousehold,code,account,grant,problem\nA,,100105,G,\n,,,,\nB,,,,no request code\nC,,100008,G,\n",
			"\ufeff@0;\"=x, y\"\n@2;z\n":            "\ufeff,\"'=x, y\",100008,G,\n,z,,," + retired + "\n",
			"Camp 2,\nhousehold,code\nB,torn\nA,@1": "\ufeffCamp 2,,,,\nhousehold,code,account,grant,problem\nB,torn,,,no request code\nA,,100105,G,\n",
			"@0\nREQUES\n@1":                        "100008 G\nREFUSED text is not a request code\n100105 G\n",
			"name,code\nB,,absent,Monday\nA,@1":     "\ufeffname,code,,,account,grant,problem\nB,,absent,Monday,,,no request code\nA,,,,100105,G,\n",
			"Camp:,North\nname,code\nA,@1":          "\ufeffCamp:,North,,,\nname,code,account,grant,problem\nA,,100105,G,\n",
			"B,\nA,@1":                              "\ufeffB,,,,no request code\nA,,100105,G,\n",
			"A,\"" + wrapped + "\"\nB,@1":           "\ufeffA,,100008,G,\nB,,100105,G,\n",
			"Abu Amal @1\n":                         "\ufeffAbu Amal,100105,G,\n",
		} {
			requests, err := ParseRequests([]byte(codes.Replace(input)), "", issuer)
			requireNoError(t, err)
			var output bytes.Buffer
			requireNoError(t, office.GrantRequests(t.Context(), issuer, requests.Applicants, true))
			requireNoError(t, requests.WriteGrants(&output))
			if actual := regexp.MustCompile(`GRANT1:\w+`).ReplaceAllString(output.String(), "G"); actual != expected || (requests.CheckRefusals() != nil) != (strings.Contains(input, "@2") || strings.Contains(expected, "REFUSED")) {
				t.Errorf("%q gave %q and %v, expected %q", input, actual, requests.CheckRefusals(), expected)
			}
			for _, code := range regexp.MustCompile(`GRANT1:\w+`).FindAllString(output.String(), -1) {
				if grant, err := enrolment.DecodeGrant(code); err != nil || grant.Encode() != code {
					t.Errorf("grant %s holds more than the account and the signature, or fails with %v", code, err)
				}
			}
		}
		if count := network.State.GetSummary().AccountCount; count != 3 {
			t.Errorf("there are %d accounts; the retired key got one", count)
		}
		for input, expected := range map[string]string{"A,@0\nB,@0": "line 1: lines 1 and 2 come from the same phone", "@0\nREQUES": "line 2: text is not", "@0,@1": "2 request codes"} {
			requests, err := ParseRequests([]byte(codes.Replace(input)), "", issuer)
			requireNoError(t, err)
			requireError(t, requests.CheckRefusals(), expected)
		}
	})
}

func TestRequestsAreFoundInAMail(t *testing.T) {
	issuer, codes := newRequestCodes(t)
	first, second := codes.Replace("@0"), codes.Replace("@1")
	for _, ending := range []string{"", " is my brother's"} {
		mail := "Hello\n\n" + first[:72] + "\n" + first[72:] + "\n" + second + ending + "\nThanks\nAmina\n"
		requests, err := ParseRequests([]byte(mail), "", issuer)
		requireNoError(t, err)
		if applicants := requests.Applicants; len(applicants) != 2 || applicants[0].Line != 3 || applicants[1].Line != 5 {
			t.Errorf("applicants = %+v, expected lines 3 and 5", applicants)
		}
	}
}

func TestWorkbookKeepsUsersTextAsText(t *testing.T) {
	path, texts := filepath.Join(t.TempDir(), "report.xlsx"), []string{"007", "1-2", "1E5", "=A1", "12345678901234567890"}
	for range 2 { // The second call replaces the first report.
		requireNoError(t, WriteReport(path, func(output io.Writer) error {
			writer, err := sheet.NewWriter(output, "row", "account", "amount", "reference", "status", "reason")
			for _, text := range texts {
				writer.WriteRow("2", "100008", "12.50", text)
			}
			return errors.Join(err, writer.Flush())
		}))
	}
	data, readError := os.ReadFile(path)
	tables, listError := sheet.ListTables(data, "")
	requireNoError(t, errors.Join(readError, listError))
	var references []string
	for row, err := range tables[0].Rows {
		if requireNoError(t, err); row.GetCell(2).Kind == sheet.Number && row.GetCell(3).Kind == sheet.Text {
			references = append(references, row.GetCell(3).Value)
		}
	}
	if !slices.Equal(references, texts) {
		t.Errorf("references beside a numeric amount are %q, expected %q", references, texts)
	}
}

func formatGrants(t *testing.T, requests *RequestFile) string {
	var output strings.Builder
	requireNoError(t, requests.WriteGrants(&output))
	return output.String()
}

func TestRefusalTakesOneLine(t *testing.T) {
	issuer, codes := newRequestCodes(t)
	requests, err := ParseRequests([]byte(codes.Replace("@0")), "", issuer)
	requireNoError(t, err)
	requests.Applicants[0].Refusal = errors.Join(errors.New("first"), errors.New("second\rthird"))
	if actual := formatGrants(t, requests); actual != "REFUSED first; second third\n" {
		t.Errorf("output = %q, expected one line", actual)
	}
}

func TestRegisterKeepsItsValues(t *testing.T) {
	issuer, codes := newRequestCodes(t)
	note := strings.Repeat("note", 1000)
	for _, hasEpoch1904 := range []bool{false, true} {
		file := excelize.NewFile()
		padded, err := file.NewStyle(&excelize.Style{CustomNumFmt: new("00000")})
		requireNoError(t, errors.Join(err, file.SetWorkbookProps(&excelize.WorkbookPropsOptions{Date1904: &hasEpoch1904}),
			file.SetSheetRow("Sheet1", "A1", &[]any{42, time.Date(1985, 3, 2, 0, 0, 0, 0, time.UTC), false, note, codes.Replace("@0")}),
			file.SetCellStyle("Sheet1", "A1", "A1", padded)))
		data, err := file.WriteToBuffer()
		requireNoError(t, err)
		requests, err := ParseRequests(data.Bytes(), "", issuer)
		requireNoError(t, err)
		if actual := formatGrants(t, requests); !strings.HasPrefix(actual, "\ufeff00042,1985-03-02,FALSE,"+note+",,") {
			t.Errorf("output = %.80q, expected the register's values", actual)
		}
	}
	data := []byte(codes.Replace("\x81\xe1;REQUEST1:DAMAGED\n\x90\xe1;@0"))
	_, err := ParseRequests(data, "", issuer)
	requireError(t, err, "line 1 is not UTF-8")
	requests, err := ParseRequests(data, "windows-1256", issuer)
	requireNoError(t, err)
	if actual := formatGrants(t, requests); !strings.HasPrefix(actual, "\ufeffپل,,,,") || !strings.Contains(actual, "\nگل,,100008,") {
		t.Errorf("output = %q, expected both names", actual)
	}
}

func TestGrantsFileIsReplacedOnlyWithoutLoss(t *testing.T) {
	issuer, codes := newRequestCodes(t)
	for _, name := range []string{"grants.csv", "grants.xlsx"} {
		for _, input := range []string{"@0\n\n@1", "name,code\n=A,@0\n\nB,@1"} {
			path := filepath.Join(t.TempDir(), name)
			requests, err := ParseRequests([]byte(codes.Replace(input)), "", issuer)
			requireNoError(t, err)
			for _, refusal := range []error{errNoAccount, nil, nil} {
				requests.Applicants[1].Refusal = refusal
				requireNoError(t, requests.WriteGrantsFile(path))
			}
			requests.Applicants[1].Account++
			requireError(t, requests.WriteGrantsFile(path), "never replaced")
		}
	}
}

func TestReportWithAddedColumnsIsNotReplaced(t *testing.T) {
	const header = "\ufeffrow,account,amount,reference,status,reason"
	path := filepath.Join(t.TempDir(), "report.csv")
	for _, text := range []string{header + ",voucher\n", header + ",payer\n", "account,balance,currency,id,time\n", header + "\n2,100008,5,,paid,,V-42\n"} {
		requireNoError(t, os.WriteFile(path, []byte(text), 0o600))
		requireError(t, CheckReportPath(path), "never replaced")
	}
}

func TestHouseholdWithTwoPhonesIsRefusedWithBothLines(t *testing.T) {
	issuer, codes := newRequestCodes(t)
	for input, expectedCount := range map[string]int{
		"household,code\nHH-1,@0\nHH-2,@1\nhh-1 ,@2":                     2,
		"name,Household ID,code\nAmal,7,@0\nOmar,8,@1\nAmal's son,7,@2":  2,
		"name,village,code\nAmal,North,@0\nOmar,North,@1\nAmal,North,@2": 2,
		"name,village,code\nAmal,North,@0\nOmar,North,@1\nAmal,South,@2": 0,
		"household,code\nHH-1,@0\nHH-2,@1\nHH-1,@0":                      0,
		"household,code\n,@0\nHH-2,@1\n,@2":                              0,
		"\nH-1,Amal,@0\nH-2,Omar,@1\nH-1,Amal,@2":                        2,
		"@0\n@1\n@2":       0,
		"code\n@0\n@1\n@2": 0,
	} {
		file, err := ParseRequests([]byte(codes.Replace(input)), "", issuer)
		requireNoError(t, err)
		file.RefuseRepeatedReferences()
		if err := file.CheckRefusals(); strings.Count(fmt.Sprint(err), "in lines 2 and 4") != expectedCount || file.Applicants[1].Refusal != nil {
			t.Errorf("%q gave %v, expected %d refusals that name the lines 2 and 4", input, err, expectedCount)
		}
	}
}
