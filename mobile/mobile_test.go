package mobile

import (
	"crypto/ed25519"
	"encoding/json"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office/enrolment"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type recordingListener struct{ payments []string }

func (l *recordingListener) OnPayment(payment string) { l.payments = append(l.payments, payment) }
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

func TestWalletLifecycle(t *testing.T) {
	expectCode := func(err error, expected string) {
		t.Helper()
		if err == nil || ClassifyError(err.Error()) != expected {
			t.Fatalf("error is %v, expected the code %s", err, expected)
		}
	}
	authority := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	directory, genesis := filepath.Join(t.TempDir(), "wallet"), buildGenesis(t, authority)
	issuer := must(token.NewIssuer(authority, time.Unix(2_000_000_000, 0)))
	wallet := must(CreateWallet(directory, genesis, "passphrase"))
	expectCode(wallet.Start(nil), "other")

	request := must(enrolment.DecodeRequest(must(wallet.BeginEnrolment(enrolment.EncodeInvitation(issuer.Certificate())))))
	must(0, wallet.FinishEnrolment(enrolment.Grant{Account: 7, BlindSignature: must(issuer.SignBlinded(request.Blinded))}.Encode()))
	if wallet.GetAccount() != must(FormatAccount(7)) || wallet.GetTokenExpiry() != 2_000_000_000 {
		t.Fatalf("account is %q and the token expires at %d", wallet.GetAccount(), wallet.GetTokenExpiry())
	}

	order, listener := NewOrder("rent"), new(recordingListener)
	expectCode(order.AddRow(ledger.FormatAccount(8)+"1", 5), "other")
	expectCode(order.AddRow(ledger.FormatAccount(8), -5), "other")
	must(0, order.AddRow(ledger.FormatAccount(8), 5))
	_, err := wallet.Pay(order)
	expectCode(err, "not_started")
	must(0, wallet.Start(listener))
	if queued := must(wallet.Pay(order)); len(listener.payments) != 1 || listener.payments[0] != queued {
		t.Errorf("listener received %q, expected %q", listener.payments, queued)
	}
	phrase := wallet.GetRecoveryPhrase()
	must(0, wallet.Close())

	_, err = UnlockWallet(directory, "wrong")
	expectCode(err, "wrong_passphrase")
	wallet = must(UnlockWallet(directory, "passphrase"))
	must(0, wallet.Start(nil))
	var payments []client.Payment
	must(0, json.Unmarshal([]byte(must(wallet.ListPayments())), &payments))
	if len(payments) != 1 || payments[0].Rows[0].Output != (client.Output{Recipient: 8, Amount: 5}) {
		t.Errorf("payments are %+v after a restart", payments)
	}
	if cancelled := must(wallet.Cancel("rent")); !strings.Contains(cancelled, `"status":"cancelled"`) || must(wallet.CountReceipts("rent")) != 0 {
		t.Errorf("payment is %s after Cancel", cancelled)
	}
	must(0, wallet.Close())

	must(0, WipeWallet(directory))
	wallet = must(RestoreWallet(directory, genesis, "new", phrase))
	if wallet.GetRecoveryPhrase() != phrase {
		t.Error("the restored wallet has another key")
	}
	must(0, wallet.Close())
}
