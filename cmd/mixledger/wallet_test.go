package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/office/enrolment"
	"github.com/bilvana/mixledger/internal/wallet"
	"github.com/bilvana/mixledger/internal/wallet/qr"
	"github.com/bilvana/mixledger/internal/wallet/walletweb"
)

// walletShell runs wallet commands in this process, in a working directory with a genesis.json.
type walletShell struct {
	t       *testing.T
	genesis []byte
}

func newWalletShell(t *testing.T) *walletShell {
	t.Chdir(t.TempDir())
	t.Setenv("MIXLEDGER_PASSPHRASE", "test passphrase")
	t.Setenv("MIXLEDGER_GENESIS", "genesis.json")
	genesis, _, _ := apitest.NewGenesis(1)
	shell := &walletShell{t: t}
	var err error
	shell.genesis, err = genesis.Encode()
	shell.requireNoError(err)
	shell.writeFile("genesis.json", "\ufeff"+string(shell.genesis))
	shell.writeFile("stdin", "")
	return shell
}

func (s *walletShell) requireNoError(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *walletShell) writeFile(name, contents string) {
	s.requireNoError(os.WriteFile(name, []byte(contents), 0o600))
}

// executeCommand returns standard output, and standard error with the command's error. The file stdin is its input.
func (s *walletShell) executeCommand(commandLine string) (output, diagnostics string, err error) {
	for name, stream := range map[string]**os.File{"stdin": &os.Stdin, "stdout": &os.Stdout, "stderr": &os.Stderr} {
		if name != "stdin" {
			s.writeFile(name, "")
		}
		original := *stream
		*stream, err = os.OpenFile(name, os.O_RDWR, 0)
		s.requireNoError(err)
		defer func() { _, *stream = (*stream).Close(), original }()
	}
	parser := kong.Must(&struct {
		Wallet walletCommand `cmd:""`
	}{}, kong.BindTo(s.t.Context(), (*context.Context)(nil)))
	command, err := parser.Parse(strings.Fields("wallet " + commandLine))
	if err == nil {
		err = command.Run()
	}
	outputData, _ := os.ReadFile("stdout")
	diagnosticsData, _ := os.ReadFile("stderr")
	return strings.TrimSpace(string(outputData)), fmt.Sprintln(string(diagnosticsData), err), err
}

// checkCommand returns standard output, after checking the result and the expected texts on either stream.
func (s *walletShell) checkCommand(isRefused bool, commandLine string, expected ...string) string {
	s.t.Helper()
	output, diagnostics, err := s.executeCommand(commandLine)
	if (err != nil) != isRefused {
		s.t.Fatalf("wallet %s returned %v:\n%s\n%s", commandLine, err, output, diagnostics)
	}
	for _, text := range expected {
		if !strings.Contains(output+diagnostics, text) {
			s.t.Fatalf("wallet %s did not print %q:\n%s\n%s", commandLine, text, output, diagnostics)
		}
	}
	return output
}

func (s *walletShell) requireSuccess(commandLine string, expected ...string) string {
	s.t.Helper()
	return s.checkCommand(false, commandLine, expected...)
}

func (s *walletShell) requireRefusal(commandLine string, expected ...string) {
	s.t.Helper()
	s.checkCommand(true, commandLine, expected...)
}

// startOfflineWallet runs an enrolled wallet that sends nothing. test/office runs the commands on a network.
func (s *walletShell) startOfflineWallet(directory string, account uint32) {
	credentials := client.NewCredentials()
	credentials.Account, credentials.Enrolled, credentials.Token = account, true, make([]byte, token.Size)
	unlocked, err := wallet.Create(directory, s.genesis, "test passphrase", credentials)
	s.requireNoError(err)
	results := make(chan error, 2)
	go func() {
		results <- walletweb.Run(s.t.Context(), unlocked, walletweb.Options{
			Address: netip.MustParseAddrPort("127.0.0.1:0"), IsOffline: true, OnReady: func(string) { results <- nil },
		})
	}()
	s.requireNoError(<-results)
	s.t.Cleanup(func() { s.requireNoError(<-results) })
}

func TestWalletRestoresFromAPhraseOnSeveralLines(t *testing.T) {
	shell := newWalletShell(t)
	shell.requireRefusal("phrase", "no wallet in")
	shell.requireSuccess("create", "Created wallet")
	shell.requireRefusal("create", "not empty")
	shell.requireRefusal("run", "no device token")
	shell.requireRefusal("status", "is not running")
	phrase := shell.requireSuccess("phrase")
	shell.requireRefusal("wipe", "not confirmed")
	shell.requireSuccess("wipe --yes", "Erased")

	var numbered strings.Builder
	for index, word := range strings.Fields(phrase) {
		fmt.Fprintf(&numbered, "%d. %s\r\n\r\n", index+1, word)
	}
	shell.writeFile("stdin", phrase[:59])
	shell.requireRefusal("restore", "10 words, expected 18")
	shell.writeFile("stdin", numbered.String())
	shell.requireSuccess("restore")
	shell.requireSuccess("phrase", phrase)
}

func TestWalletPaysAnIDAndAListOnce(t *testing.T) {
	shell := newWalletShell(t)
	shell.startOfflineWallet("wallet", 0)
	shop := ledger.FormatAccount(1)
	for range 2 {
		shell.requireSuccess("pay "+shop+" 12,50 --id bread --wait 0", "12.50 XTS to "+shop, "Queued")
	}
	shell.requireRefusal("pay "+shop+" 13 --id bread", "different payment")
	shell.requireRefusal("pay "+shop+" 1,250", "ambiguous")
	shell.requireRefusal("pay 2"+shop[1:]+" 1", "mistyped")
	shell.requireRefusal("pay "+shop+" 12.50 --id bread --wait 1ns", "do not pay again or in cash")
	shell.requireRefusal("retry bread", "still open")
	shell.requireRefusal("resolve bread pay")
	shell.requireRefusal("receipt bread bread.receipt", "no receipt")
	shell.requireRefusal("balance", "offline", "Not checked yet")

	shell.writeFile("list.csv", fmt.Sprintf("Title\nAccount;Amount\n%s;5\n%s;7,50\n", shop, ledger.FormatAccount(2)))
	shell.requireRefusal("pay-list list.csv --wait 0", `row 1: "Title"`, "--total")
	shell.requireRefusal("pay-list list.csv --total 1250XTS --wait 0", "the total differs")
	shell.requireRefusal("pay-list list.csv --total 12.50XTS --id market --wait 0", "1 of the 2 accounts", "bread")
	shell.requireSuccess("pay-list list.csv --total 12.50XTS --id market --repeat --wait 0", `header in row 2, accounts from column A "Account"`, "12.50 XTS to 2 accounts")
	shell.requireRefusal("pay-list list.csv --total 12.50XTS --wait 0", "already paid", "--repeat")
	shell.requireSuccess("pay-list list.csv --total 12.50XTS --repeat --id second --wait 0")
	shell.requireSuccess("cancel second --wait 0", "Not cancelled yet")
	shell.requireSuccess("status second", "Cancelling")
	shell.requireSuccess("status", "Offline", "Payment second: 12.50 XTS")
	var snapshot wallet.Snapshot
	shell.requireNoError(json.Unmarshal([]byte(shell.requireSuccess("status --json")), &snapshot))
	if len(snapshot.Payments) != 3 || snapshot.Health.Usage.BytesSent != 0 {
		t.Errorf("status = %+v; expected 3 payments and no traffic", snapshot)
	}
}

func TestWalletExchangesCodesAsTextAndPictures(t *testing.T) {
	shell := newWalletShell(t)
	shell.startOfflineWallet("wallet", 0)
	shell.startOfflineWallet("shop", 1)
	shell.requireRefusal("sell 1.000 --wallet shop", "ambiguous")
	request := shell.requireSuccess("sell 12.50 --qr request.png --wallet shop")
	shell.requireSuccess("scan request.png", "nothing is paid", request)
	shell.requireRefusal("pay request.png --id other", "omit --id")
	shell.requireRefusal("pay missing.png", "does not exist")
	code := shell.requireSuccess("pay request.png --qr code.png", "Signed")
	if again := shell.requireSuccess("pay " + request); again != code || !strings.HasPrefix(code, client.PaymentCodePrefix) {
		t.Fatalf("one request gave the codes %q and %q", code, again)
	}
	shell.requireRefusal("collect code.png --wallet shop", "12.50 XTS from "+ledger.FormatAccount(0), "no proof yet")
	shell.requireSuccess("sell 12.50 --wallet shop")
	shell.requireRefusal("collect "+code+" --wallet shop", "not for this sale")

	shell.requireSuccess("pay "+ledger.FormatAccount(2)+" 1 --carry --id favour", client.PaymentCodePrefix)
	shell.requireSuccess("status favour", client.PaymentCodePrefix)
	shell.requireRefusal("send favour --wait 0", "no signal")
	shell.requireSuccess("status favour", client.PaymentCodePrefix)
	shell.writeFile("stdin", "My code: "+shell.requireSuccess("balance --carry"))
	shell.requireSuccess("scan - --wait 0 --wallet shop", "Balance query", "Carrying")
}

func TestWalletPaysAListOfOneRowOnce(t *testing.T) {
	shell := newWalletShell(t)
	shell.startOfflineWallet("wallet", 0)
	shell.writeFile("list.csv", "account,amount\n"+ledger.FormatAccount(1)+",5\n")
	shell.requireSuccess("pay-list list.csv --wait 0", "Queued")
	shell.requireRefusal("pay-list list.csv --wait 0", "already paid", "--repeat")
	shell.requireRefusal("pay-list list.csv --repeat --wait 0", "already paid", "new --id")
	shell.requireRefusal("pay-list list.csv --id second --wait 0", "already paid", "--repeat")
	shell.requireSuccess("pay-list list.csv --repeat --id second --wait 0", "Queued")
}

func TestWalletRecognisesARepeatedCommand(t *testing.T) {
	shell := newWalletShell(t)
	shell.startOfflineWallet("wallet", 0)
	command := "pay " + ledger.FormatAccount(1) + " 12.50 --wait 0"
	shell.requireSuccess(command, "Queued")
	shell.requireRefusal(command, "the same payment", "new --id")
	shell.requireRefusal(command+" --carry", "the same payment")
	shell.requireSuccess(command+" --id further", "Queued")
	shell.requireRefusal(command, "the same payment", "new --id")
	shell.requireSuccess(command+" --id invoice-7", "Queued")
}

// formatList returns a file of 30 rows of 5.00, except for changedRows, which maps an index to its row.
func formatList(changedRows map[int]string) string {
	text := "account,amount\n"
	for index := range 30 {
		text += cmp.Or(changedRows[index], ledger.FormatAccount(uint32(index+1))+",5") + "\n"
	}
	return text
}

func TestWalletPaysOnlyTheCorrectedRows(t *testing.T) {
	shell := newWalletShell(t)
	shell.startOfflineWallet("wallet", 0)
	shell.writeFile("list.csv", formatList(nil))
	shell.requireSuccess("pay-list list.csv --id first --wait 0", "150.00 XTS to 30 accounts")

	changedRows := map[int]string{7: ledger.FormatAccount(77) + ",5"}
	shell.writeFile("list.csv", formatList(changedRows))
	shell.requireRefusal("pay-list list.csv --wait 0", "29 of the 30 accounts are already paid", "last by first", "--corrects")
	shell.requireRefusal("pay-list list.csv --corrects first --id fix --wait 0", "omit --id")
	shell.requireSuccess("pay-list list.csv --corrects first --wait 0", "5.00 XTS to "+ledger.FormatAccount(77))
	shell.requireRefusal("pay-list list.csv --corrects first --wait 0", "every row is already paid")

	changedRows[0], changedRows[1] = ledger.FormatAccount(1)+",50", ledger.FormatAccount(2)+",4"
	shell.writeFile("list.csv", formatList(changedRows))
	undecided := "separately: " + ledger.FormatAccount(1) + ", " + ledger.FormatAccount(2)
	shell.requireRefusal("pay-list list.csv --corrects first --wait 0", undecided)

	changedRows[2] = ledger.FormatAccount(78) + ",6"
	shell.writeFile("list.csv", formatList(changedRows))
	shell.requireRefusal("pay-list list.csv --corrects absent --wait 0", "no first list absent")
	shell.requireRefusal("pay-list list.csv --corrects first --wait 0", "6.00 XTS to "+ledger.FormatAccount(78), undecided)
}

func TestRefusalOfARetrySuggestsNoID(t *testing.T) {
	refusal := wallet.NewError(wallet.KindRepeatedList, "error.repeated_list", "today")
	for key, expectsID := range map[string]bool{"second": true, wallet.GetRetryKey("first"): false} {
		message := addOrderRemedy(wallet.Order{Key: key, Corrects: "first"}, refusal).Error()
		if strings.Contains(message, "--id") != expectsID || !strings.Contains(message, "--repeat") {
			t.Errorf("the refusal of %s is %q; expected --repeat, and --id: %v", key, message, expectsID)
		}
	}
}

func TestWalletRepairsOrRefusesAWrappedRequest(t *testing.T) {
	shell := newWalletShell(t)
	shell.startOfflineWallet("wallet", 0)
	shell.startOfflineWallet("shop", 1)
	request := shell.requireSuccess("sell 125.50 --wallet shop")
	head, tail, _ := strings.Cut(request, "5.50")
	shell.writeFile("truncated.txt", head)
	shell.requireRefusal("pay truncated.txt --wait 0", "damaged")
	shell.writeFile("mail.txt", "> Please pay "+head+"\r\n> 5.50"+tail+"\r\nThanks")
	shell.requireSuccess("pay mail.txt --wait 0", "125.50 XTS", "Signed")
}

func TestWalletEnrolsFromPictures(t *testing.T) {
	shell := newWalletShell(t)
	issuer, err := token.NewIssuer(apitest.DeriveKey("token-authority"), time.Now().Add(time.Hour))
	shell.requireNoError(err)
	shell.requireNoError(qr.WriteFile("invitation.png", enrolment.EncodeInvitation(issuer.Certificate()), qr.EncodeForPrint))
	shell.requireSuccess("create")
	shell.requireSuccess("request invitation.png --qr request.png")
	code, err := readTextOrPicture(t.Context(), "request.png")
	request, decodeError := enrolment.DecodeRequest(code)
	shell.requireNoError(errors.Join(err, decodeError))
	signature, err := issuer.SignBlinded(request.Blinded)
	grant := enrolment.Grant{Account: 1, BlindSignature: signature}.Encode()
	shell.requireNoError(errors.Join(err, qr.WriteFile("grant.png", grant, qr.EncodeForPrint)))
	shell.writeFile("grants.txt", grant+"\n"+enrolment.Grant{Account: 2, BlindSignature: signature}.Encode()+"\n")
	shell.requireRefusal("accept grants.txt", "several codes")
	shell.requireSuccess("accept grant.png", ledger.FormatAccount(1))
	shell.requireRefusal("accept grant.png", "already accepted")
}
