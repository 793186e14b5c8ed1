package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/enrolment"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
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
	s.requireNoError(errors.Join(err, unlocked.Close()))
	process, err := wallet.OpenProcess(s.t.Context(), wallet.ProcessConfig{Directory: directory, Passphrase: "test passphrase", IsOffline: true})
	s.requireNoError(err)
	results := make(chan error, 2)
	go func() {
		results <- walletweb.Run(s.t.Context(), process, walletweb.Options{
			Address: netip.MustParseAddrPort("127.0.0.1:0"), OnReady: func(string) { results <- nil },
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
	shell.requireSuccess("mode codes", "codes")
	shell.requireRefusal("mode connected", "not confirmed")
	shell.requireSuccess("mode", "codes")
	shell.requireSuccess("mode background --yes", "background")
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
	shell.requireRefusal("receipt bread bread.receipt", "no receipt")
	shell.requireRefusal("balance", "offline", "Not checked yet")

	shell.writeFile("list.csv", fmt.Sprintf("Title\nAccount;Amount\n%s;5\n%s;7,50\n", shop, ledger.FormatAccount(2)))
	shell.requireRefusal("pay-list list.csv --wait 0", `row 1: "Title"`, "--total")
	shell.requireRefusal("pay-list list.csv --total 1250XTS --wait 0", "the total differs")
	for range 2 {
		shell.requireSuccess("pay-list list.csv --total 12.50XTS --id market --wait 0", `header in row 2, accounts from column A "Account"`, "12.50 XTS to 2 accounts")
	}
	shell.requireRefusal("pay-list list.csv --total 12.50XTS --wait 0", "market, rows in question: 2, in all 12.50 XTS", "--repeat", "--id")
	shell.requireRefusal("pay-list list.csv --total 12.50XTS --id second --continue --wait 0", "under the name market")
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

	favour := shell.requireSuccess("pay "+ledger.FormatAccount(2)+" 1 --carry --id favour", client.PaymentCodePrefix)
	shell.requireRefusal("scan "+favour+" --wait 0 --wallet shop", "pays 1.00 XTS from "+ledger.FormatAccount(0), "nothing was done")
	shell.requireSuccess("scan "+favour+" --yes --wait 0 --wallet shop", "Carrying")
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
	for _, flags := range []string{"", "", " --repeat"} {
		shell.requireSuccess("pay-list list.csv --wait 0"+flags, "Payment list:", "Queued")
	}
	shell.requireRefusal("pay-list list.csv --id second --wait 0", "list, rows in question: 1", "--repeat")
	shell.writeFile("edited.csv", "account,amount\n"+ledger.FormatAccount(2)+",5\n")
	shell.requireRefusal("pay-list edited.csv --id list --wait 0", "await their outcome")
	shell.requireSuccess("pay-list list.csv --repeat --id second --wait 0", "Queued")
}

func TestWalletRecognisesARepeatedCommand(t *testing.T) {
	shell := newWalletShell(t)
	shell.startOfflineWallet("wallet", 0)
	command := "pay " + ledger.FormatAccount(1) + " 12.50 --wait 0"
	shell.requireSuccess(command, "Queued")
	shell.requireRefusal(command, "12.50 to "+ledger.FormatAccount(1), "new --id")
	shell.requireRefusal(command+" --carry", "12.50 to "+ledger.FormatAccount(1))
	shell.requireSuccess(command+" --pay-again", "Queued")
	shell.requireSuccess(command+" --id further", "Queued")
	shell.requireRefusal(command, "12.50 to "+ledger.FormatAccount(1), "new --id")
	shell.requireSuccess(command+" --id invoice-7", "Queued")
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

func TestCommandWaitsForAWalletThatIsStarting(t *testing.T) {
	shell := newWalletShell(t)
	created, err := wallet.Create("wallet", shell.genesis, "test passphrase", client.NewCredentials())
	shell.requireNoError(err)
	defer created.Close()
	results := make(chan error, 1)
	go func() {
		_, err := wallet.SendCommand(t.Context(), "wallet", wallet.Command{})
		results <- err
	}()
	time.Sleep(50 * time.Millisecond) // The delay of the start is the input under test.
	listener, err := created.ListenControl(t.Context())
	shell.requireNoError(err)
	server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "{}") })}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	shell.requireNoError(<-results)
}

func TestWalletPaysARepeatedAccountOnlyByChoice(t *testing.T) {
	shell := newWalletShell(t)
	shell.startOfflineWallet("wallet", 0)
	shell.writeFile("list.csv", fmt.Sprintf("account,amount\n%[1]s,5\n%[2]s,6\n%[1]s,7\n", ledger.FormatAccount(1), ledger.FormatAccount(2)))
	shell.requireRefusal("pay-list list.csv --wait 0", "rows 2, 4", "--ignore repeated-accounts")
	shell.requireRefusal("pay-list list.csv --wait 0 --ignore repeated-accounts --payout week", "a payout pays each account once")
	shell.requireSuccess("pay-list list.csv --wait 0 --ignore repeated-accounts", "18.00 XTS to 2 accounts")
}
