package wallet

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/enrolment"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
)

var testCurrency = amount.Currency{Code: "XTS", Decimals: 2}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error = %v; expected one with %q", err, expected)
	}
}

func createWallet(t *testing.T) *Wallet {
	genesis, _, _ := apitest.NewGenesis(1)
	genesisData, err := genesis.Encode()
	requireNoError(t, err)
	created, err := Create(filepath.Join(t.TempDir(), "wallet"), genesisData, "passphrase", client.NewCredentials())
	requireNoError(t, err)
	return created
}

func TestEnrolmentSurvivesAReopening(t *testing.T) {
	wallet := createWallet(t)
	_, err := wallet.Connect(wallet.GetClientConfig())
	requireError(t, err, "no device token")
	issuer, err := token.NewIssuer(apitest.DeriveKey("token-authority"), time.Now().Add(time.Hour))
	requireNoError(t, err)
	code, err := wallet.BeginEnrolment(enrolment.EncodeInvitation(issuer.Certificate()))
	requireNoError(t, errors.Join(err, wallet.Close()))

	request, err := enrolment.DecodeRequest(code)
	requireNoError(t, err)
	signature, err := issuer.SignBlinded(request.Blinded)
	requireNoError(t, err)
	wallet, err = Unlock(wallet.Directory, "passphrase")
	requireNoError(t, err)
	requireError(t, wallet.FinishEnrolment(enrolment.Grant{Account: 8, BlindSignature: request.Blinded}.Encode()), "does not answer")
	requireNoError(t, wallet.FinishEnrolment(enrolment.Grant{Account: 7, BlindSignature: signature}.Encode()))
	requireError(t, wallet.FinishEnrolment(enrolment.Grant{Account: 8, BlindSignature: signature}.Encode()), "this wallet holds")
	if stored, err := client.LoadCredentials(wallet.store); err != nil || stored.Account != 7 || len(stored.Token) != token.Size {
		t.Errorf("stored account %d with a token of %d bytes, %v", stored.Account, len(stored.Token), err)
	}
	requireNoError(t, wallet.Close())
}

func TestReplacedGenesisIsRefused(t *testing.T) {
	wallet := createWallet(t)
	other, _, _ := apitest.NewGenesis(2)
	otherData, err := other.Encode()
	requireNoError(t, errors.Join(err, wallet.Close(), os.WriteFile(filepath.Join(wallet.Directory, genesisName), otherData, 0o600)))
	_, err = Unlock(wallet.Directory, "passphrase")
	requireError(t, err, "not the one that the wallet was created with")
}

func TestWipeRemovesOnlyAWallet(t *testing.T) {
	requireError(t, Wipe(t.TempDir()), "no wallet in")
	wallet := createWallet(t)
	if err := Wipe(wallet.Directory); !errors.Is(err, client.ErrStoreInUse) {
		t.Fatalf("wiping an unlocked wallet returned %v", err)
	}
	requireNoError(t, errors.Join(wallet.Close(), Wipe(wallet.Directory)))
	if _, err := os.Stat(wallet.Directory); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the directory remains: %v", err)
	}
}

func TestOnlyProofIsWordedAsFinal(t *testing.T) {
	for _, status := range []client.Status{client.StatusQueued, client.StatusSent, client.StatusUnconfirmed} {
		for _, cancelRequested := range []bool{false, true} {
			summary := Snapshot{}.Summarize(client.Payment{Status: status, CancelRequested: cancelRequested, Rows: []client.Row{{Status: status}}})
			text := strings.ToLower(summary.Label + " " + summary.Detail)
			if strings.Contains(text, "fail") || strings.Contains(text, "no money") || summary.Label == "Cancelled" || !strings.Contains(text, "no time estimate") {
				t.Errorf("%s reads %q", status, text)
			}
			if (cancelRequested || status == client.StatusUnconfirmed) && !strings.Contains(text, "do not pay again or in cash") {
				t.Errorf("%s lacks the warning: %q", status, text)
			}
		}
	}
}

func TestAlreadyPaidRowsAreNotCalledRejected(t *testing.T) {
	row := client.Row{Status: client.StatusRejected, Reason: client.ReasonAlreadyPaidInPayout}
	summary := Snapshot{}.Summarize(client.Payment{Status: client.StatusRejected, IsList: true, Rows: []client.Row{row}})
	if summary.Label != "Already paid" || !summary.IsSettled || (Snapshot{}).DescribeRow(row).Label != "Already paid" || !strings.Contains(summary.Detail, "do not pay those again") {
		t.Errorf("summary = %+v", summary)
	}
}

func TestTokenReminderUsesNetworkTime(t *testing.T) {
	now := time.Unix(1e9, 0)
	for dayCount, isExpected := range map[int]bool{29: true, 31: false} {
		snapshot := Snapshot{TokenExpiry: now.AddDate(0, 0, dayCount), Health: client.Health{NetworkTime: now}}
		if reminder := snapshot.DescribeTokenExpiry(); (reminder != "") != isExpected {
			t.Errorf("%d days before the expiry, the reminder is %q", dayCount, reminder)
		}
	}
}

func TestPartlyPaidListIsNotCalledConfirmed(t *testing.T) {
	summary := Snapshot{Currency: testCurrency}.Summarize(client.Payment{Status: client.StatusConfirmed, Rows: []client.Row{
		{Output: client.Output{Amount: 100}, Status: client.StatusConfirmed}, {Output: client.Output{Amount: 50}, Status: client.StatusRejected},
	}})
	if summary.Label != "Partly paid" || summary.FormatTotal() != "1.00 XTS of 1.50 XTS" || !strings.HasPrefix(summary.Detail, "1 of 2 rows paid now (1.00 XTS)") {
		t.Errorf("summary = %q, %q", summary.Label, summary.Detail)
	}
}

func TestIncomingPaymentsHaveTheirOwnAge(t *testing.T) {
	now := time.Unix(1e9, 0)
	snapshot := Snapshot{Health: client.Health{Connected: true, NetworkTime: now}, Balance: client.Balance{Known: true, Time: now.Add(-5 * time.Second), IncomingTime: now.Add(-3 * time.Hour)}}
	if balance, incoming := snapshot.FormatBalance(), snapshot.FormatIncoming(); !strings.Contains(balance, "Verified 5 s ago") || !strings.Contains(incoming, "Verified 3 h ago") {
		t.Errorf("the ages are %q and %q", balance, incoming)
	}
}

func TestIncomingPaymentOfUncertainTimeShowsItsRange(t *testing.T) {
	incoming := client.IncomingPayment{EarliestTime: time.Unix(1e9, 0), Time: time.Unix(1e9+3600, 0)}
	text := Snapshot{Incoming: []client.IncomingPayment{incoming}}.FormatIncoming()
	if expected := FormatTime(incoming.EarliestTime) + " to " + FormatTime(incoming.Time); !strings.Contains(text, expected) {
		t.Errorf("text = %q, expected %q", text, expected)
	}
}

func TestUserTextCannotControlTheTerminal(t *testing.T) {
	if line := FormatPayment(Snapshot{}.Summarize(client.Payment{Key: "a\n\x1b[2J"})); strings.Count(line, "\n") != 1 || strings.Contains(line, "\x1b") {
		t.Errorf("line = %q", line)
	}
}

func TestTokenReminderOutlastsTheConnection(t *testing.T) {
	for dayCount, isExpected := range map[int]bool{-1: true, 100: false} {
		if reminder := (Snapshot{TokenExpiry: time.Now().AddDate(0, 0, dayCount)}).DescribeTokenExpiry(); (reminder != "") != isExpected {
			t.Errorf("the reminder %d days before the expiry is %q", dayCount, reminder)
		}
	}
}
