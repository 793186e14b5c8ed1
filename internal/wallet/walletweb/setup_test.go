package walletweb

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/enrolment"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/wallet"
)

const testPIN = "4729"

var (
	tokenAuthority = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	// The first period ends within the month of the reminder.
	getFirstIssuer  = sync.OnceValue(func() *token.Issuer { return must(token.NewIssuer(tokenAuthority, time.Now().AddDate(0, 0, 20))) })
	getSecondIssuer = sync.OnceValue(func() *token.Issuer { return must(token.NewIssuer(tokenAuthority, time.Now().AddDate(1, 0, 0))) })
)

// silentSocket drops every datagram.
type silentSocket struct{ openCount *atomic.Int32 }

func (silentSocket) Send(netip.AddrPort, []byte) {}
func (s silentSocket) Close() error              { s.openCount.Add(-1); return nil }

// testPhone is a wallet process on a network that never answers.
type testPhone struct {
	*testPage
	config                 wallet.ProcessConfig
	listenCount, openCount atomic.Int32 // of sockets
	failsToListen          bool
}

func startPhone(t *testing.T, passphrase, invitation string) *testPhone {
	t.Chdir(t.TempDir()) // The path of the control socket must be short.
	genesis, _, _ := apitest.NewGenesis(1)
	genesis.Roles.TokenAuthority = chain.Key(tokenAuthority[ed25519.SeedSize:])
	for index := range genesis.Members {
		genesis.Members[index].Address = fmt.Sprintf("127.0.0.1:%d", index+1)
	}
	phone := &testPhone{testPage: &testPage{t: t}}
	phone.config = wallet.ProcessConfig{
		Directory: "wallet", Genesis: must(genesis.Encode()), Passphrase: passphrase, Invitation: invitation,
		Listen: func(func(netip.AddrPort, []byte)) (client.Socket, error) {
			if phone.failsToListen {
				return nil, errors.New("no free port")
			}
			phone.listenCount.Add(1)
			phone.openCount.Add(1)
			return silentSocket{&phone.openCount}, nil
		},
	}
	must(0, os.Mkdir(phone.config.Directory, 0o700))
	phone.relaunchProcess()
	t.Cleanup(func() { must(0, phone.closeProcess()) })
	return phone
}

func (p *testPhone) relaunchProcess() {
	if p.Server != nil {
		must(0, p.closeProcess())
	}
	p.Server = newServer(must(wallet.OpenProcess(p.t.Context(), p.config)), "127.0.0.1:8000")
}

func buildPINFields(pin string) map[string]string {
	return map[string]string{"new_pin": pin, "new_pin_again": pin}
}

func (p *testPhone) listShownWords() (words []string) {
	for _, match := range regexp.MustCompile(`<li>(\w+)</li>`).FindAllStringSubmatch(p.body, -1) {
		words = append(words, match[1])
	}
	return words
}

// confirmPhrase answers the questions about the phrase on the page, and returns it.
func (p *testPhone) confirmPhrase(expected ...string) string {
	p.t.Helper()
	words, answers := p.listShownWords(), map[string]string{}
	for _, number := range wallet.ListPhraseQuestions() {
		answers[fmt.Sprint("word_", number)] = strings.ToUpper(words[number-1]) + " "
	}
	p.submitForm("check-phrase", answers, nil, expected...)
	return strings.Join(words, " ")
}

func encodeInvitation(issuer *token.Issuer) string {
	return enrolment.EncodeInvitation(issuer.Certificate())
}

// buildGrant answers the request code on the page.
func (p *testPhone) buildGrant(issuer *token.Issuer) string {
	request := must(enrolment.DecodeRequest(p.getCode()))
	return enrolment.Grant{Account: 7, BlindSignature: must(issuer.SignBlinded(request.Blinded))}.Encode()
}

func (p *testPhone) scanOfficeCode(code string, expected ...string) {
	p.t.Helper()
	p.openPath("office-scan")
	p.submitForm("office-scan", map[string]string{"code": code}, nil, expected...)
}

// enrolPhone takes a new phone to its home page with one scan.
func enrolPhone(t *testing.T, mode wallet.Mode) (phone *testPhone, phrase string) {
	phone = startPhone(t, "device secret", encodeInvitation(getFirstIssuer()))
	phone.openPath("create?mode=" + string(mode))
	phone.submitForm("create", buildPINFields(testPIN), nil)
	phrase = phone.confirmPhrase("Show this at the office")
	phone.scanOfficeCode(phone.buildGrant(getFirstIssuer()), "The office has set up", ledger.FormatAccount(7))
	return phone, phrase
}

func TestSetupContinuesAfterARelaunchAtEveryStep(t *testing.T) {
	phone := startPhone(t, "", "")
	phone.openPath("", "Make a new wallet")
	phone.submitForm("confirm", nil, nil, "Make a new wallet")
	phone.submitForm("create", buildPINFields(testPIN), nil, "choose one of the ways")
	fields := map[string]string{"new_pin": "123", "new_pin_again": "1234", "passphrase": "short", "passphrase_again": "other"}
	phone.openPath("create?mode=connected", "Choose a password")
	for _, step := range [][3]string{
		{"passwords differ", "passphrase_again", "short"}, {"4 to 12 digits", "new_pin", "1235"}, {"PINs differ", "new_pin", "١٢٣٤"},
		{"at least 8", "passphrase", "long enough"}, {"passwords differ", "passphrase_again", "long enough"},
	} {
		phone.submitForm("create", fields, nil, step[0])
		fields[step[1]] = step[2]
	}
	phone.submitForm("create", fields, nil, "Write these 18 words")
	unlockAfterRelaunch := func(expected string) {
		phone.relaunchProcess()
		phone.openPath("", "The wallet is locked")
		phone.submitForm("unlock", map[string]string{"passphrase": "long enough"}, nil, expected)
	}
	unlockAfterRelaunch("Write these 18 words")
	phone.submitForm("check-phrase", map[string]string{"word_4": "wrong"}, nil, "word 4 is not right")
	phone.openPath("")
	phone.confirmPhrase("Ask for the invitation")
	phone.scanOfficeCode("hello", "not a code of the office")
	phone.scanOfficeCode(encodeInvitation(getFirstIssuer()), "Show this at the office")
	grant := phone.buildGrant(getFirstIssuer())
	unlockAfterRelaunch(phone.getCode())
	phone.scanOfficeCode(encodeInvitation(getFirstIssuer()), "the invitation again")
	phone.scanOfficeCode(enrolment.Grant{Account: 7, BlindSignature: make([]byte, token.SignatureSize)}.Encode(), "not the answer to this phone's code")
	if count := phone.listenCount.Load(); count != 0 {
		t.Fatalf("the wallet opened %d sockets before its grant", count)
	}
	phone.scanOfficeCode(grant, ledger.FormatAccount(7), "Connecting")
	must(wallet.SendCommand(t.Context(), "wallet", wallet.Command{}))

	phone.relaunchProcess()
	phone.submitForm("unlock", map[string]string{"passphrase": "wrong"}, nil, "wrong password")
	phone.submitForm("wipe", nil, nil, "tick the box")
	phone.submitForm("wipe", map[string]string{"confirmation": "on"}, nil, "Erased", "Make a new wallet")
}

func TestRenewalEndsTheReminderWithoutARelaunch(t *testing.T) {
	phone, _ := enrolPhone(t, wallet.ModeConnected)
	phone.openPath("", "Take it to the office before then")
	phone.openPath("office", "Ask for the invitation")
	phone.scanOfficeCode(encodeInvitation(getSecondIssuer()), "Show this at the office")
	if phone.scanOfficeCode(phone.buildGrant(getSecondIssuer()), "The office has set up"); phone.hasText("Take it to the office") {
		t.Error("the renewed wallet still shows the reminder")
	}
	if listenCount, openCount := phone.listenCount.Load(), phone.openCount.Load(); listenCount != 2 || openCount != 1 {
		t.Errorf("%d of %d sockets are open, expected 1 of 2", openCount, listenCount)
	}
}

func TestAppReopensItsWalletAfterAFailedStartWithoutAPassword(t *testing.T) {
	phone, _ := enrolPhone(t, wallet.ModeCodes)
	phone.failsToListen = true
	phone.submitForm("mode", map[string]string{"mode": "connected", "pin": testPIN}, nil, "no free port")
	if phone.openPath("", "The wallet is locked"); phone.hasText("assword") {
		t.Errorf("the page asks for a password that the user never chose:\n%s", phone.body)
	}
	phone.failsToListen = false
	phone.submitForm("unlock", nil, nil, ledger.FormatAccount(7))
}

func TestCodesModeOpensNoSocket(t *testing.T) {
	phone, _ := enrolPhone(t, wallet.ModeCodes)
	phone.relaunchProcess()
	if phone.openPath("", "Codes only"); phone.hasText("Take it to the office") || phone.session.Client.GetBalance().QueryDelayed {
		t.Error("the wallet asks for a renewal, or holds a query")
	}
	phone.submitForm("balance-code", nil, nil, "Show this to a phone with signal")
	phone.reviewPayment(ledger.FormatAccount(1), "1", `id="confirm" class="large" name="method" value="code"`)
	phone.submitForm("confirm", map[string]string{"pin": testPIN, "method": "direct"}, nil, "never connects")
	for _, command := range []wallet.Command{
		{Action: wallet.ActionRefresh},
		{Action: wallet.ActionPay, Order: wallet.Order{Key: "direct", Outputs: []ledger.Output{{Recipient: 1, Amount: 1}}}},
	} {
		if _, err := wallet.SendCommand(t.Context(), "wallet", command); wallet.GetErrorKind(err) != wallet.KindNotConnected {
			t.Errorf("%s returned %v, expected a refusal", command.Action, err)
		}
	}
	phone.requirePaymentCount(0)
	phone.openPath("mode", "cannot be undone")
	phone.submitForm("mode", map[string]string{"mode": "connected", "pin": "0000"}, nil, "wrong PIN")
	if count := phone.listenCount.Load(); count != 0 {
		t.Fatalf("the wallet opened %d sockets, expected none", count)
	}
	for _, step := range []struct {
		mode      string
		openCount int32
	}{{"connected", 1}, {"background", 1}, {"codes", 0}} {
		phone.submitForm("mode", map[string]string{"mode": step.mode, "pin": testPIN}, nil, "Saved")
		if openCount, listenCount := phone.openCount.Load(), phone.listenCount.Load(); openCount != step.openCount || listenCount != 1 {
			t.Errorf("in mode %s, %d of %d sockets are open, expected %d of 1", step.mode, openCount, listenCount, step.openCount)
		}
	}
}

func TestPINAttemptsAreLimitedAcrossPagesAndRelaunches(t *testing.T) {
	phone, phrase := enrolPhone(t, wallet.ModeConnected)
	confirmPayment := func(pin, expected string) {
		t.Helper()
		phone.reviewPayment(ledger.FormatAccount(1), "1")
		phone.submitForm("confirm", map[string]string{"pin": pin}, nil, expected)
	}
	confirmPayment("", "type your PIN")
	confirmPayment("0000", "Tries left: 9")
	phone.submitForm("see-phrase", map[string]string{"pin": testPIN}, nil, "<li>"+phrase[:5])
	if phone.openPath(phone.path); phone.hasText("<li>") {
		t.Fatalf("the address shows the phrase again:\n%s", phone.body)
	}
	for attempt := 1; attempt < wallet.MaxPINAttempts; attempt++ {
		fields := map[string]string{"pin": "0000", "mode": "codes", "new_pin": "1111", "new_pin_again": "1111", "confirmation": ledger.FormatAccount(7)}
		phone.submitForm([]string{"wipe", "see-phrase", "mode", "pin"}[attempt%4], fields, nil, fmt.Sprint("Tries left: ", wallet.MaxPINAttempts-attempt))
	}
	phone.relaunchProcess()
	confirmPayment("0000", "too many wrong PINs")
	phone.relaunchProcess()
	confirmPayment(testPIN, "too many wrong PINs")
	phone.requirePaymentCount(0)

	fields := buildPINFields("1111")
	fields["phrase"] = new(client.NewCredentials()).GetRecoveryPhrase()
	phone.submitForm("pin", fields, nil, "words of another wallet")
	fields["phrase"] = phrase
	phone.submitForm("pin", fields, nil, "Saved")
	confirmPayment(testPIN, "Tries left: 9")
	confirmPayment("١١١١", "Waiting")
	phone.requirePaymentCount(1)
}

func TestErasedWalletIsRestoredOnThePage(t *testing.T) {
	phone, phrase := enrolPhone(t, wallet.ModeConnected)
	key := phone.process.GetWallet().Credentials.GetAccountPublicKey()
	phone.submitForm("wipe", map[string]string{"pin": testPIN}, nil, "Erased")
	if _, err := os.Stat("wallet"); !errors.Is(err, fs.ErrNotExist) || phone.openCount.Load() != 0 {
		t.Fatalf("the directory (%v) or a socket remains", err)
	}
	phone.submitForm("restore", map[string]string{"phrase": phrase[6:]}, nil, "not your 18 words", phrase[6:])
	phone.openPath("create?mode=codes&draft=expired")
	phone.submitForm("create", buildPINFields(testPIN), nil, "that page was old", "Make a new wallet")
	phone.submitForm("restore", map[string]string{"phrase": phrase}, nil, "How to stay hidden")
	phone.openPath(strings.Replace(phone.path, "choose?", "create?mode=codes&", 1))
	phone.submitForm("create", buildPINFields("123"), nil, "4 to 12 digits")
	phone.submitForm("create", buildPINFields(testPIN), nil, "Tell them that you have an account")
	if request := must(enrolment.DecodeRequest(phone.getCode())); request.AccountKey != key {
		t.Fatalf("the request has the key %x, expected %x", request.AccountKey, key)
	}
}

func TestWipeWithoutAPINNeedsTheTypedAccountNumber(t *testing.T) {
	phone := startPhone(t, "device secret", "")
	credentials := buildOfflineConfig().Credentials
	must(0, must(wallet.Create("wallet", phone.config.Genesis, "device secret", credentials)).Close())
	phone.config.IsOffline = true
	phone.relaunchProcess()
	phone.submitForm("wipe", map[string]string{"confirmation": "no"}, nil, "type your account number")
	phone.submitForm("wipe", map[string]string{"confirmation": "١٠٠٠٠٨ "}, nil, "Erased")
}

// The build of an app makes this check, since its users could not enrol with one scan.
func TestBundledInvitationMustBeCurrentAndOfTheNetwork(t *testing.T) {
	genesis, invitation := startPhone(t, "", "").config.Genesis, encodeInvitation(getFirstIssuer())
	otherGenesis, _, _ := apitest.NewGenesis(1)
	must(0, wallet.CheckInvitation(genesis, invitation+"\n", time.Now()))
	for name, err := range map[string]error{
		"expired":         wallet.CheckInvitation(genesis, invitation, time.Now().AddDate(0, 1, 0)),
		"another network": wallet.CheckInvitation(must(otherGenesis.Encode()), invitation, time.Now()),
		"empty":           wallet.CheckInvitation(genesis, "", time.Now()),
	} {
		if !errors.Is(err, client.ErrInvalidCode) {
			t.Errorf("%s: error is %v, expected ErrInvalidCode", name, err)
		}
	}
}
