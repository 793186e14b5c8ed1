package mobile

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/enrolment"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type recordingListener struct{ payments chan string }

func (l *recordingListener) OnPayment(payment string) { l.payments <- payment }
func (l *recordingListener) OnBalance(string)         {}

// buildGenesis returns a network whose validators all have the address of a socket that never answers.
func buildGenesis(t *testing.T, authority ed25519.PrivateKey) []byte {
	socket := must(net.ListenPacket("udp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = socket.Close() })
	genesis := &chain.Genesis{
		Format: chain.GenesisFormat, Time: time.Unix(0, 0).UTC(), Parameters: chain.GetDefaultParameters(""),
		Roles: chain.Roles{TokenAuthority: chain.Key(authority[32:])},
	}
	for index, name := range []string{"a", "b", "c"} {
		member := chaintest.NewValidator(name).Member
		member.Layer = uint8(index + 1)
		if member.Address = socket.LocalAddr().String(); index > 0 {
			member.Address = name + ".test:1" // Phones contact only entries.
		}
		genesis.Members = append(genesis.Members, member)
	}
	return must(genesis.Encode())
}

func requireKind(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || ClassifyError(err.Error()) != expected {
		t.Fatalf("error is %v, expected the kind %s", err, expected)
	}
}

func TestWalletLifecycle(t *testing.T) {
	authority := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	directory, genesis := filepath.Join(t.TempDir(), "wallet"), buildGenesis(t, authority)
	issuer := must(token.NewIssuer(authority, time.Unix(2_000_000_000, 0)))
	wallet := must(CreateWallet(directory, genesis, "passphrase"))
	requireKind(t, wallet.Start(nil), "not_enrolled")
	requireKind(t, wallet.FinishEnrolment("grant"), "invalid_code")
	requireKind(t, getError(UnlockWallet(directory, "passphrase")), "wallet_in_use")
	requireKind(t, getError(CreateWallet(directory, genesis, "passphrase")), "wallet_exists")

	request := must(enrolment.DecodeRequest(must(wallet.BeginEnrolment(enrolment.EncodeInvitation(issuer.Certificate())))))
	must(0, wallet.FinishEnrolment(enrolment.Grant{Account: 7, BlindSignature: must(issuer.SignBlinded(request.Blinded))}.Encode()))
	if wallet.GetAccount() != must(FormatAccount(7)) || wallet.GetTokenExpiry() != 2_000_000_000 {
		t.Fatalf("account is %q and the token expires at %d", wallet.GetAccount(), wallet.GetTokenExpiry())
	}

	must(0, wallet.SetCodesOnly(true))
	requireKind(t, wallet.Start(nil), "not_connected")
	must(0, wallet.SetCodesOnly(false))

	order, listener := NewOrder("rent"), &recordingListener{make(chan string, 1)}
	requireKind(t, order.AddRow(ledger.FormatAccount(8)+"1", 5), "invalid_account")
	requireKind(t, order.AddRow(ledger.FormatAccount(8), -5), "invalid_amount")
	must(0, order.AddRow(ledger.FormatAccount(8), 5))
	_, err := wallet.Pay(order)
	requireKind(t, err, "not_started")
	must(0, wallet.Start(listener))
	if queued, received := must(wallet.Pay(order)), <-listener.payments; received != queued {
		t.Errorf("listener received %q, expected %q", received, queued)
	}
	phrase := wallet.GetRecoveryPhrase()
	must(0, wallet.Close())
	if wallet.GetRecoveryPhrase() != "" || wallet.GetAccount() != "" || wallet.GetTokenExpiry() != 0 {
		t.Error("a closed wallet discloses its credentials")
	}
	for _, err := range []error{wallet.Start(nil), getError(wallet.ListPayments()), getError(wallet.BeginEnrolment("")), getError(wallet.SignBalanceCode())} {
		requireKind(t, err, "wallet_closed")
	}

	_, err = UnlockWallet(directory, "wrong")
	requireKind(t, err, "wrong_passphrase")
	wallet = must(UnlockWallet(directory, "passphrase"))
	must(0, wallet.Start(nil))
	var payments []client.Payment
	must(0, json.Unmarshal([]byte(must(wallet.ListPayments())), &payments))
	if len(payments) != 1 || payments[0].Rows[0].Output != (client.Output{Recipient: client.AccountFromIndex(8), Amount: 5}) {
		t.Errorf("payments are %+v after a reopening", payments)
	}
	if cancelled := must(wallet.Cancel("rent")); !strings.Contains(cancelled, `"cancel_requested":true`) || must(wallet.CountReceipts("rent")) != 0 {
		t.Errorf("payment is %s after Cancel", cancelled)
	}
	must(0, wallet.Close())

	must(0, WipeWallet(directory))
	if wallet.GetRecoveryPhrase() != "" {
		t.Error("an erased wallet discloses its recovery phrase")
	}
	requireKind(t, getError(UnlockWallet(directory, "passphrase")), "no_wallet")
	requireKind(t, getError(RestoreWallet(directory, genesis, "new", phrase[6:])), "invalid_phrase")
	wallet = must(RestoreWallet(directory, genesis, "new", phrase))
	if wallet.GetRecoveryPhrase() != phrase {
		t.Error("the restored wallet has another key")
	}
	must(0, wallet.Close())
}

func TestAmountsAndErrorKinds(t *testing.T) {
	closed := &Wallet{currency: amount.Currency{Code: "USD", Decimals: 2}}
	if value := must(closed.ParseAmount("١٢،٥٠")); value != 1250 || must(closed.FormatAmount(value)) != "12.50 USD" {
		t.Errorf("amount = %d", value)
	}
	requireKind(t, getError(closed.FormatAmount(-1)), "invalid_amount")
	requireKind(t, getError(closed.ParseAmount("[queue_full] "+client.ErrQueueFull.Error())), "invalid_amount")
	requireKind(t, getError(closed.ParseRequest("mixledger:"+ledger.FormatAccount(1)+"?amount=x")), "invalid_request")
	requireKind(t, getError(closed.Pay(nil)), "invalid_argument")
	requireKind(t, getError(FormatAccount(-1)), "invalid_account")
	requireKind(t, errors.New("another library's error"), "other")
}

// The office ignores letter case and spacing in a payout's name, so a wallet that did not would be refused.
func TestPayoutNameGivesTheOfficesID(t *testing.T) {
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		payer, order := openFundedWallet(t, n, 0), NewOrder("payout")
		must(0, order.AddRow(ledger.FormatAccount(1), 5))
		order.SetPayout("2027-W02")
		must(0, payer.Start(nil))
		if actual, expected := decodeJSON[client.Payment](payer.Pay(order)).PayoutID, identifier.DerivePayoutID("2027-w02"); !bytes.Equal(actual, expected[:]) {
			t.Errorf("payout id = %x, expected %x", actual, expected)
		}
	})
}
