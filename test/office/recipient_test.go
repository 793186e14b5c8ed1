//go:build e2e

package office_test

import (
	"cmp"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/chromedp/chromedp"
	"github.com/skip2/go-qrcode"

	"github.com/bilvana/mixledger/internal/wallet"
	"github.com/bilvana/mixledger/internal/wallet/locale"
)

const recipientPIN = "4729"

var languageFlag = flag.String("language", "", "language of both phones of the recipient's test; by default English, and then Arabic")

// recipient is a person who uses only the page. Starting the process stands in for opening the app.
type recipient struct {
	*phone
	process   *exec.Cmd
	name      string // of the wallet directory, and the start of each screenshot's name
	catalogue *locale.Catalogue
}

func (m *machine) startRecipient(t *testing.T, name, language, flags string) *recipient {
	requireNoError(t, os.Mkdir(filepath.Join(m.directory, name), 0o700))
	process, url := m.startWallet(name + flags)
	r := &recipient{startPhone(t, url), process, name, locale.Select(cmp.Or(*languageFlag, language))}
	r.tapOnce(fmt.Sprintf("#languages [lang=%s]", r.catalogue.Tag))
	r.waitForMessage("welcome", "welcome.new")
	return r
}

// waitForMessage is waitForText for the message with key in the phone's language, and any further texts.
func (r *recipient) waitForMessage(screenshotName, key string, expected ...string) {
	r.t.Helper()
	message, _, _ := strings.Cut(r.catalogue.Format(key), "{")
	_, firstSize := utf8.DecodeRuneInString(message) // The page capitalizes an error.
	r.waitForText(r.name+"-"+screenshotName, append([]string{strings.TrimSpace(message[firstSize:])}, expected...)...)
}

func (r *recipient) chooseModeAndPIN(mode wallet.Mode) {
	r.t.Helper()
	r.waitForMessage("mode", "mode.codes_detail")
	r.tapOnce("#mode-" + string(mode))
	r.tapOnce("#next")
	r.waitForMessage("pin", "pin.limits")
	r.typeText("new_pin", recipientPIN)
	r.typeText("new_pin_again", recipientPIN)
	r.tapTwice("#next")
}

func (r *recipient) confirmWithPIN(selector string) {
	r.t.Helper()
	r.typeText("pin", recipientPIN)
	r.tapTwice(selector)
}

// pointCameraAtCode shows the camera a code of the console, whose screen is larger than a phone's.
func (r *recipient) pointCameraAtCode(code string) {
	image, err := qrcode.New(code, qrcode.Medium)
	requireNoError(r.t, err)
	r.writeVideo(image.Image(-4))
}

// scanRequest reads the phone's screen with the camera of the scanner inside selector.
func (w *consoleWeek) scanRequest(r *recipient, selector string) {
	r.waitForMessage("request", "office.waiting")
	w.pointCameraAt(r.phone)
	w.clickElement(selector + " .scanner button")
	w.waitForPage(r.name+"-desk", "The code is read.")
}

func (w *consoleWeek) showGrant(r *recipient) {
	w.waitForPage(r.name+"-grant", "Let the phone scan this grant")
	r.pointCameraAtCode(w.getText("#grant textarea"))
	r.tapOnce("#scan-office")
	r.waitForMessage("enrolled", "home.granted", w.getText("#account"))
}

// enrolRecipient takes one scan in each direction, and returns the recovery phrase.
func (w *consoleWeek) enrolRecipient(r *recipient) (phrase string) {
	r.tapOnce("#new-wallet")
	r.chooseModeAndPIN(wallet.ModeCodes)
	r.waitForMessage("phrase", "phrase.warning")
	phrase = r.waitForValue(`document.querySelector("#phrase")?.innerText`)
	r.tapOnce("#next")
	for _, number := range wallet.ListPhraseQuestions() {
		r.typeText(fmt.Sprint("word_", number), strings.Fields(phrase)[number-1])
	}
	r.waitForMessage("phrase-check", "phrase.show_again")
	r.tapOnce("#next")
	w.scanRequest(r, "")
	w.submitForm("#enrol", "reference", "A-17", "name", "Amal")
	w.showGrant(r)
	w.account = w.getText("#account")
	return phrase
}

// carryCode has the shop carry the code on the recipient's screen, and the recipient scan the answer.
func (r *recipient) carryCode(shop *phone, shopURL string) {
	r.t.Helper()
	shop.pointCameraAt(r.phone)
	shop.submitSteps(chromedp.Navigate(shopURL + "scan?expect=any"))
	shop.waitForText("shop-answer", "Show this to the other phone")
	r.pointCameraAt(shop)
	r.tapOnce("#scan-receipt")
	r.waitForValue(`!location.pathname.endsWith("/scan") && !document.querySelector("[data-scanned]") && "left"`)
}

func (r *recipient) checkAndBuyOffline(shop *phone, shopURL string) {
	r.tapOnce("#balance-code")
	r.waitForMessage("balance-code", "query.show")
	for isHome := false; !isHome; isHome = r.waitForValue(`String(!!document.querySelector("#balance"))`) == "true" {
		r.waitForValue(`document.querySelector("main").dataset.scanned = "true"`)
		r.carryCode(shop, shopURL)
		if text := r.waitForValue("document.body.innerText"); strings.Contains(strings.ReplaceAll(text, "40.00", ""), "0.00") {
			r.t.Errorf("an answer without a whole proof shows a balance:\n%s", text)
		}
	}
	r.waitForMessage("payout", "codes_only", "+40.00 XTS")

	shop.startSale("12.50")
	r.pointCameraAt(shop)
	r.tapOnce("#pay")
	r.waitForMessage("review", "review.question", "12.50 XTS")
	r.typeText("pin", "1111")
	r.tapTwice("#confirm")
	r.waitForMessage("wrong-pin", "error.wrong_pin", "9")
	r.confirmWithPIN("#confirm")
	r.waitForMessage("code", "payment.show")
	shop.pointCameraAt(r.phone)
	shop.tapOnce("#scan-payment")
	shop.waitForText("shop-paid", "Show this receipt", "12.50 XTS")
	r.pointCameraAt(shop)
	r.tapOnce("#scan-receipt")
	r.waitForMessage("paid", "detail.confirmed")
	r.tapOnce("#done")
	r.tapOnce("#more")
	r.waitForMessage("more", "connection.codes_only")
}

// requireOnlyPageSockets fails if Linux lists a socket of the process that is neither the page's nor a Unix socket.
func (r *recipient) requireOnlyPageSockets() {
	if runtime.GOOS != "linux" {
		return
	}
	port, err := strconv.Atoi(r.waitForValue("location.port"))
	requireNoError(r.t, err)
	directory := fmt.Sprint("/proc/", r.process.Process.Pid)
	descriptors, err := filepath.Glob(directory + "/fd/*")
	requireNoError(r.t, err)
	inodes := map[string]bool{}
	for _, descriptor := range descriptors {
		target, _ := os.Readlink(descriptor) // A connection of the page may have just closed.
		inodes[strings.TrimPrefix(strings.TrimSuffix(target, "]"), "socket:[")] = true
	}
	pageSocketCount := 0
	for _, protocol := range []string{"tcp", "tcp6", "udp", "udp6"} {
		table, _ := os.ReadFile(directory + "/net/" + protocol) // A kernel without IPv6 lacks two.
		for line := range strings.Lines(string(table)) {
			if fields := strings.Fields(line); !inodes[fields[9]] {
				continue
			} else if protocol != "tcp" || !strings.HasSuffix(fields[1], fmt.Sprintf(":%04X", port)) {
				r.t.Errorf("the wallet has the %s socket %s", protocol, line)
			}
			pageSocketCount++
		}
	}
	if pageSocketCount == 0 {
		r.t.Error("found no socket of the page")
	}
}

// connectAndSell sells to a buyer who pays with their own signal.
func (r *recipient) connectAndSell(buyer *phone) {
	r.tapOnce("#settings")
	r.waitForMessage("settings", "settings.phrase")
	r.tapOnce("#mode")
	r.tapOnce("#mode-connected")
	r.waitForMessage("connect", "mode.leaving_codes")
	r.confirmWithPIN("#save")
	r.waitForMessage("saved", "settings.saved")
	r.tapOnce("#home")
	r.tapOnce("#sell")
	r.typeText("amount", "5")
	r.tapOnce("#next")
	r.waitForMessage("sale", "sale.show")
	buyer.pointCameraAt(r.phone)
	buyer.tapOnce("#home")
	buyer.tapOnce("#pay")
	buyer.tapOnce("#ask-other")
	buyer.tapOnce("#confirm-other")
	r.waitForMessage("arrival", "sale.accept", "5.00 XTS")
	r.tapOnce(".accept")
	r.waitForMessage("sold", "sale.accepted")
}

// requireOtherProgramIgnored serves a page on the port of the stopped wallet. The open tab must stay stopped and inert.
func (r *recipient) requireOtherProgramIgnored() {
	listener, err := new(net.ListenConfig).Listen(r.t.Context(), "tcp", r.waitForValue("location.host"))
	requireNoError(r.t, err)
	var requestCount atomic.Int32
	server := wallet.NewHTTPServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprint(writer, "<header></header><main>another program</main>")
		requestCount.Add(1)
	}))
	go func() { _ = server.Serve(listener) }()
	defer wallet.StopHTTPServer(server)
	// The tab has handled one response when it sends the next request.
	for deadline := time.Now().Add(stepTimeout); requestCount.Load() < 2 && time.Now().Before(deadline); {
		time.Sleep(50 * time.Millisecond)
	}
	if state := r.waitForValue(`document.querySelector("main").inert ? "inert" : document.body.innerText`); state != "inert" || requestCount.Load() < 2 {
		r.t.Errorf("after %d requests the page is not inert:\n%s", requestCount.Load(), state)
	}
}

func (w *consoleWeek) restoreRecipient(r *recipient, phrase, invitation string) {
	r.tapOnce("#restore")
	r.typeText("phrase", strings.Join(strings.Fields(phrase), " "))
	r.waitForMessage("restore", "restore.type")
	r.tapOnce("#next")
	r.chooseModeAndPIN(wallet.ModeConnected)
	r.waitForMessage("office", "office.detail")
	r.pointCameraAtCode(invitation)
	r.tapOnce("#scan-office")
	w.clickElement("#renewal summary")
	w.scanRequest(r, "#renewal")
	w.runScript("#grant", `element.remove()`)
	w.followElement("#renew")
	w.showGrant(r)
}

// payCorrectedList pays a file whose only row has a mistyped account. A restored wallet first waits for its history.
func (r *recipient) payCorrectedList(path, account string) {
	r.tapOnce("#more")
	r.tapOnce("#list")
	r.chooseFile(path)
	r.tapOnce("#next")
	r.waitForMessage("wrong-row", "list.omit")
	r.typeText("account_2", account)
	r.tapOnce("#correct")
	r.waitForMessage("corrected-row", "list.corrected", account)
	r.confirmWithPIN("#confirm")
	r.waitForMessage("list-paid", "detail.confirmed")
	r.tapOnce("#done")
}

func TestEndToEndRecipientUsesOnlyThePage(t *testing.T) {
	t.Parallel()
	w := &consoleWeek{machine: startNetwork(t, 3, 2000, getFastParameters()), desk: startDesk(t)}
	w.addStaff()
	w.signIn("registrar")
	w.followElement("#enrol")
	invitation := w.getText("#invitation textarea")
	shopAccount, payerAccount := w.createFundedWallet("shop", 0), w.createFundedWallet("payer", 1)
	_, shopURL := w.startWallet("shop")
	w.startWallet("payer")
	shop := startPhone(t, shopURL)

	first := w.startRecipient(t, "first", "en", " --invitation "+w.writeFile("invitation.txt", invitation))
	phrase := w.enrolRecipient(first)
	w.writeFile("week.csv", "account,amount\n"+w.account+",40\n")
	w.approvePayout("week.csv", "week", payerAccount)
	w.runCommand("office submit week.proposal --key @approver-1")
	w.runCommand("wallet pay-list week.csv --payout week --wallet payer") // This is the office's field worker.
	first.checkAndBuyOffline(shop, shopURL)
	first.requireOnlyPageSockets()
	first.connectAndSell(shop)

	w.killCommand(first.process)
	first.waitForMessage("stopped", "stopped")
	first.requireOtherProgramIgnored()
	second := w.startRecipient(t, "second", "ar", "")
	w.restoreRecipient(second, phrase, invitation)
	second.waitForText("second-balance", "+40.00 XTS", "32.50 XTS", "+5.00 XTS")
	second.payCorrectedList(w.writeFile("list.csv", "name,account,amount\nبدر,100106,1\n"), payerAccount)
	second.tapOnce("#more")
	second.tapOnce("a[href=pay]")
	second.typeText("recipient", shopAccount)
	second.typeText("amount", "2.25")
	second.tapOnce("#next")
	second.confirmWithPIN("#confirm")
	second.waitForMessage("paid", "detail.confirmed")
	second.tapOnce("#done")
	second.waitForText("second-home", "29.25 XTS")
	shop.tapOnce("#home")
	shop.waitForText("shop-home", "+2.25 XTS", "1\u00a0009.75 XTS")
}
