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

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/office/enrolment"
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
		_, err := office.SubmitProposal(t.Context(), approveAction(t, network.Genesis,
			Action{Kind: ledger.KindReplaceKey, Account: 2, Keys: []chain.Key{apitest.DerivePublicKey(2), apitest.DerivePublicKey("new phone")}}))
		requireNoError(t, err)
		retired := ledger.OutcomeRetiredKey.String()
		for input, expected := range map[string]string{
			"\n@1\n\n \n@0\n":                       "\n100105 G\n\n\n100008 G\n",
			"@0\r\n@2\r\n@1":                        "100008 G\nREFUSED " + retired + "\n100105 G\n",
			"code\n@1":                              "\n100105 G\n",
			"household,code\nA,@1\n\nB,\nC,@0":      "\ufeffhousehold,code,account,grant,problem\nA,,100105,G,\n,,,,\nB,,,,no request code\nC,,100008,G,\n",
			"\ufeff@0;\"=x, y\"\n@2;z\n":            "\ufeff,\"'=x, y\",100008,G,\n,z,,," + retired + "\n",
			"Camp 2,\nhousehold,code\nB,torn\nA,@1": "\ufeffCamp 2,,,,\nhousehold,code,account,grant,problem\nB,torn,,,no request code\nA,,100105,G,\n",
			"Abu Amal @1\n":                         "\ufeffAbu Amal,100105,G,\n",
		} {
			requests, err := ParseRequests([]byte(codes.Replace(input)), issuer)
			requireNoError(t, err)
			var output bytes.Buffer
			requireNoError(t, office.GrantRequests(t.Context(), issuer, requests.Applicants, true))
			requireNoError(t, requests.WriteGrants(&output))
			if actual := regexp.MustCompile(`GRANT1:\w+`).ReplaceAllString(output.String(), "G"); actual != expected || (requests.CheckRefusals() != nil) != strings.Contains(input, "@2") {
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
		for input, expected := range map[string]string{"A,@0\nB,@0": "line 2: request comes from the same phone as line 1", "@0\nREQUES": "line 2: text is not", "@0,@1": "2 request codes"} {
			_, err := ParseRequests([]byte(codes.Replace(input)), issuer)
			requireError(t, err, expected)
		}
	})
}

func TestRequestsAreFoundInAMail(t *testing.T) {
	issuer, codes := newRequestCodes(t)
	first, second := codes.Replace("@0"), codes.Replace("@1")
	for _, ending := range []string{"", " is my brother's"} {
		mail := "Hello\n\n" + first[:72] + "\n" + first[72:] + "\n" + second + ending + "\nThanks\nAmina\n"
		requests, err := ParseRequests([]byte(mail), issuer)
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
