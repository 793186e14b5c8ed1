//go:build e2e

package office_test

import (
	"bytes"
	"crypto/ed25519"
	"flag"
	"fmt"
	"image/png"
	"maps"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skip2/go-qrcode"

	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/enrolment"
	"github.com/bilvana/mixledger/internal/ledger"
)

const (
	// householdCount is that of the register. One more household is enrolled at the desk.
	householdCount = 60_000
	// shopCount of the opening accounts also act as shops.
	shopCount = 500
)

var phoneCount = flag.Int("phones", 100, "households of the console's test that are enrolled by request code; the others have opening accounts")

// consoleWeek is an office with a console, two approvers' computers and one browser.
type consoleWeek struct {
	*machine
	*desk
	server    *exec.Cmd
	url       string
	inboxURLs []string
	// account is that of the household at the desk.
	account string
}

const serveCommand = "office serve --payer-key @payer --registrar-key @registrar --period period.key "

func getLastWord(line string) string { return line[strings.LastIndex(line, " ")+1:] }

func TestEndToEndOfficeWeekInABrowser(t *testing.T) {
	t.Parallel()
	parameters := getFastParameters()
	parameters.MaxBlockBytes = 64 << 10 // A run then takes several blocks, between which the console is killed.
	w := &consoleWeek{machine: startNetwork(t, 3, max(shopCount, householdCount-*phoneCount), parameters), desk: startDesk(t)}
	w.addStaff()
	w.enrolHouseholds(t)
	w.payFirstWeek()
	w.hearComplaint(t)
	w.correctPayout()
	w.settleShops(t)
	w.reviewSecondWeek()
	w.checkBalances(t)
	for _, name := range slices.Sorted(maps.Keys(w.pageTimes)) {
		t.Logf("%-24s %v", name, w.pageTimes[name])
	}
}

func (w *consoleWeek) addStaff() {
	w.runCommand("registrar start-period --period period.key --key @token-authority")
	var line string
	w.server, line = w.startUntilLine(serveCommand+"--listen 127.0.0.1:0 --administrator admin", "The administrator")
	w.url, _, _ = strings.Cut(getLastWord(line), "/join")
	w.openPage(getLastWord(line))
	w.submitForm("#join", "password", passphrase)
	var links []string
	for _, name := range []string{"finance", "registrar", "auditor"} {
		w.clickElement("[name=role][value=" + name + "]")
		w.submitForm("#save", "name", name)
		w.followElement("button[value=" + name + "]")
		links = append(links, w.getText("#link"))
		w.openPage(w.url + "/users")
	}
	for _, name := range []string{"approver-1", "approver-2"} {
		w.submitForm("#save", "name", name, "key", w.runCommand("key show @%s", name))
		_, line := w.startUntilLine("office inbox "+w.url+" --key @"+name, "Your inbox")
		w.inboxURLs = append(w.inboxURLs, getLastWord(line))
	}
	w.waitForPage("staff", "approver-2")
	for _, link := range links {
		w.openPage(link)
		w.submitForm("#join", "password", passphrase)
		w.followElement("#sign-out")
		w.getText("#sign-in")
	}
}

func (w *consoleWeek) signIn(name string) {
	w.openPage(w.url + "/sign-in")
	w.submitForm("#sign-in", "name", name, "password", passphrase)
	w.getText("#sign-out")
}

// approveRequest signs the only waiting request on both approvers' computers. statement is that of a payout.
func (w *consoleWeek) approveRequest(name, expected string, statement ...string) {
	for index, url := range w.inboxURLs {
		w.openPage(url)
		w.waitForPage("inbox", "Review")
		w.followElement("#requests a")
		if len(statement) > 0 {
			w.waitForPage("inbox-statement", "What do you expect")
			w.submitForm("#compare", "rows", statement[0], "total", statement[1])
		}
		w.waitForPage(fmt.Sprint(name, "-approver-", index+1), "What you sign", expected)
		w.followElement("#sign")
		w.getText("#result")
	}
}

// reloadUntil opens the console's path until it shows expected[0].
func (w *consoleWeek) reloadUntil(path, name string, expected ...string) {
	w.openPage(w.url + path)
	w.runScript("main", `const link = document.querySelector("#pending a"); window.isUnloading = !!link; link?.click()`)
	w.waitForValue(`!document.querySelector("#job") && "done"`)
	w.waitForPage(name, expected...)
}

// createPhone returns the request code of a new wallet.
func (w *consoleWeek) createPhone(name string) string {
	w.runCommand("wallet create --wallet %s", name)
	return w.runCommand("wallet request invitation.txt --wallet %s", name)
}

func (w *consoleWeek) enrolHouseholds(t *testing.T) {
	w.signIn("finance")
	w.reloadUntil("/funds", "funds-empty", "The office's account") // It must be opened before the households' accounts.
	w.signIn("registrar")
	w.followElement("#enrol")
	w.clickElement("#invitation summary")
	invitation := w.getText("#invitation textarea")
	w.writeFile("invitation.txt", invitation)
	w.waitForPage("enrol", "Check who the person is")

	certificate, err := enrolment.DecodeInvitation(invitation)
	requireNoError(t, err)
	blinding, err := token.NewRequest(w.cluster.Genesis.Roles.TokenAuthority, certificate, [32]byte{1}, [32]byte{2})
	requireNoError(t, err)
	register := bytes.NewBufferString("household,name,account,code\n")
	for index := range householdCount {
		account, code := ledger.FormatAccount(uint32(index)), ""
		if index >= len(w.cluster.Network.GetAllocation()) {
			_, key, _ := ed25519.GenerateKey(nil)
			account, code = "", enrolment.EncodeRequest(key, enrolment.ComputePeriodID(certificate), blinding.Blinded())
		}
		fmt.Fprintf(register, "H-%d,Household number %d,%s,%s\n", index, index, account, code)
	}
	w.openPage(w.url + "/households")
	w.chooseFile("[name=file]", w.writeFile("register.csv", register.String()))
	w.followElement("#import")
	w.waitForPage("import-upload", "Sign out") // This is the progress, or already the result.
	for start, progress := time.Now(), ""; progress != "done"; t.Logf("%s after %v", progress, time.Since(start).Round(time.Second)) {
		progress = w.waitForValue(fmt.Sprintf(`(text => text !== %q && text)(document.querySelector("#counts") ? "done" : document.querySelector("#progress")?.innerText)`, progress))
	}
	w.waitForPage("import", "Phones granted", "60 000", "Refused\n0")

	picture, err := qrcode.Encode(w.createPhone("amal"), qrcode.Low, -4)
	requireNoError(t, err)
	screen, err := png.Decode(bytes.NewReader(picture))
	requireNoError(t, err)
	w.writeVideo(screen)
	w.openPage(w.url + "/households/new")
	w.clickElement(".scanner button")
	w.waitForPage("scanned", "The code is read.")
	w.submitForm("#enrol", "reference", "A-17", "name", "Amal <b>Haddad</b>")
	w.waitForPage("grant", "Let the phone scan this grant", "Amal <b>Haddad</b>")
	w.account = w.getText("#account")
	requireText(t, w.runCommand("wallet accept %s --wallet amal", w.getText("#grant textarea")), w.account)
	w.followElement("#freeze")
	w.waitForPage("frozen", "Frozen by the registrar")
}

// uploadPayout uploads 25.00 for each household of the register, and amount for the one at the desk.
func (w *consoleWeek) uploadPayout(amount, total string, fields ...string) {
	file := bytes.NewBufferString("account,amount,reference\n")
	for index := range householdCount {
		account := index
		if index >= len(w.cluster.Network.GetAllocation()) {
			account++ // The office's account follows the opening ones.
		}
		fmt.Fprintf(file, "%s,25.00,H-%d\n", ledger.FormatAccount(uint32(account)), index)
	}
	fmt.Fprintf(file, "%s,%s,A-17\n", w.account, amount)
	w.chooseFile("[name=file]", w.writeFile("week.csv", file.String()))
	w.submitForm("#upload", append(fields, "rows", "60001", "total", total+" "+w.cluster.Genesis.Currency.Code)...)
}

func (w *consoleWeek) payFirstWeek() {
	w.signIn("finance")
	w.openPage(w.url + "/funds")
	w.submitForm("#issue", "amount", "4000000")
	w.waitForPage("funds-requested", "It needs two signatures", "approver-1, approver-2")
	w.approveRequest("issue", "4000000.00")
	w.reloadUntil("/funds", "funds", "4 000 000.00")

	w.openPage(w.url + "/payouts")
	w.followElement("#new-payout")
	w.waitForPage("upload", "What you expect the file")
	w.uploadPayout("400.00", "1500400.00", "name", "2027-w02")
	w.waitForPage("review-upload", "Review of the file", "60 001", "1 500 400.00")
	w.followElement("#submit")
	w.waitForPage("waiting", "It needs two signatures")
	w.approveRequest("payout", "1500400.00", "60001", "1500400 "+w.cluster.Genesis.Currency.Code)
	w.reloadUntil("/payouts/1", "approved", "Pay 1 500 400.00")

	w.followElement("#run")
	w.waitForValue(`(bar => bar?.value > 1 && bar.value < bar.max && "partly paid")(document.querySelector("progress"))`)
	w.killCommand(w.server)
	w.openPage("about:blank")
	w.server, _ = w.startUntilLine(serveCommand+"--listen "+strings.TrimPrefix(w.url, "http://"), "The console")
	w.reloadUntil("/payouts/1", "paid", "Pay 400.00", "1 500 000.00", "account is frozen")
}

func (w *consoleWeek) hearComplaint(t *testing.T) {
	w.signIn("registrar")
	w.submitForm("#search", "text", "amal")
	w.waitForPage("search", "A-17")
	w.followElement("#households a")
	if text := w.waitForPage("complaint", "Not paid yet", "account is frozen"); strings.Contains(text, "400.00") {
		t.Errorf("a registrar sees the amount:\n%s", text)
	}
	path := w.waitForValue("location.pathname")
	w.runCommand("wallet create --wallet amal-new")
	w.runCommand("wallet request invitation.txt --wallet amal-new --qr request.png")
	w.clickElement("#lost-phone summary")
	w.chooseFile("#lost-phone [name=file]", filepath.Join(w.directory, "request.png"))
	w.followElement("#replace")
	w.waitForPage("lost-phone", "It needs two signatures")
	w.approveRequest("phone", w.getText("#new-key"))
	w.reloadUntil(path, "new-phone", "Let the phone scan this grant", "Executed")
	requireText(t, w.runCommand("wallet accept %s --wallet amal-new", w.getText("#grant textarea")), w.account)
	w.followElement("#unfreeze")
	w.waitForPage("unfrozen", "Not frozen")
}

func (w *consoleWeek) correctPayout() {
	w.signIn("finance")
	w.openPage(w.url + "/payouts/1")
	w.followElement("#correct")
	w.uploadPayout("40.00", "1500040.00")
	w.waitForPage("correction-upload", "Compared with the approved rows", "Changed\n1\n")
	w.followElement("#submit")
	w.waitForPage("correction-waiting", "It needs two signatures")
	w.approveRequest("correction", "from 400.00 to 40.00", "60001", "1500040 "+w.cluster.Genesis.Currency.Code)
	w.reloadUntil("/payouts/1", "corrected", "Pay 40.00")
	w.followElement("#run")
	w.waitForPage("complete", "Paid\n1 500 040.00")
}

// downloadCSV returns the rows of a response to the page's own request.
func (w *consoleWeek) downloadCSV(t *testing.T, method, path string) [][]string {
	text, err := w.evaluate(fmt.Sprintf(`{ const request = new XMLHttpRequest(); request.open(%q, %q, false); request.send(); request.responseText }`, method, path))
	requireNoError(t, err)
	return parseReport(t, text)
}

// settleShops redeems 20.00 from each of the first accounts, and fails for one more.
func (w *consoleWeek) settleShops(t *testing.T) {
	file := bytes.NewBufferString("account,amount,reference,name,bank account\n")
	for index := range shopCount {
		fmt.Fprintf(file, "%s,20.00,INV-%d,Shop %[2]d,KE00%08[2]d\n", ledger.FormatAccount(uint32(index)), index)
	}
	fmt.Fprintf(file, "%s,90.00,INV-X,Kiosk,KE99\n", w.account)
	statement := []string{fmt.Sprint(shopCount + 1), fmt.Sprint(20*shopCount+90, " ", w.cluster.Genesis.Currency.Code)}
	w.openPage(w.url + "/settlements")
	w.chooseFile("[name=file]", w.writeFile("shops.csv", file.String()))
	w.submitForm("#upload", "name", "shops-w02", "rows", statement[0], "total", statement[1])
	w.waitForPage("settlement-upload", "It needs two signatures", "10 090.00")
	w.approveRequest("settlement", "10090.00", statement...)
	w.reloadUntil("/settlements/1", "settlement", "Redeemed, for the bank to pay\n10 000.00", "insufficient funds")
	w.followElement("#statements")
	w.waitForPage("settlement-statements", "Statement for Shop 499", "KE0000000499")
	w.openPage(w.inboxURLs[0])
	w.waitForPage("inbox-bank-files", "Files for the bank", "shops-w02")
	if transfers := w.downloadCSV(t, "POST", w.waitForValue(`document.querySelector("#settlements form").action`)+"?format=csv"); len(transfers) != shopCount {
		t.Errorf("the bank's file has %d transfers, expected %d", len(transfers), shopCount)
	}
}

func (w *consoleWeek) reviewSecondWeek() {
	w.openPage(w.url + "/payouts/new")
	w.uploadPayout("4000.00", "1504000.00", "name", "2027-w03")
	w.waitForPage("next-week-upload", "Compared with 2027-w02", "Unchanged\n60 000", "4 000.00")
	w.followElement("#submit")
	w.waitForPage("repeat-refused", "The ledger would reject this file")
	w.clickElement("[name=repeats]")
	w.followElement("#submit")
	w.waitForPage("next-week-waiting", "It needs two signatures")
	w.runCommand("office backup week.backup")
	w.killCommand(w.server)
	w.runCommand("office restore week.backup --records restored")
	var line string
	w.server, line = w.startUntilLine(serveCommand+"--records restored --administrator admin --listen "+strings.TrimPrefix(w.url, "http://"), "The administrator")
	w.openPage(getLastWord(line))
	w.submitForm("#join", "password", passphrase)
	w.followElement("button[value=auditor]")
	w.openPage(w.getText("#link"))
	w.submitForm("#join", "password", passphrase)
	w.waitForPage("payouts", "Complete", "2027-w03\tWithdrawn") // A restore withdraws an unsigned request.
	w.openPage(w.url + "/log")
	w.waitForPage("log", "opened household A-17", `searched for "amal"`, "signed Correction of 2027-w02", "restored a backup")
}

// checkBalances compares the console's report with the auditor's verified copy of the chain.
func (w *consoleWeek) checkBalances(t *testing.T) {
	expected := make(map[string]string)
	for index, row := range w.downloadCSV(t, "GET", "/payouts/1/report?format=csv") {
		if expected[row[1]] = row[2]; index < shopCount {
			expected[row[1]] = "1005.00"
		} else if index < len(w.cluster.Network.GetAllocation()) {
			expected[row[1]] = "1025.00"
		}
		if row[4] != "paid" {
			t.Fatalf("the report has the row %q", row)
		}
	}
	_, line := w.startUntilLine("office reports --key @auditor", "Your reports")
	w.openPage(getLastWord(line))
	w.followElement("#export")
	w.getText("#result")
	w.followElement("#show")
	w.waitForPage("audit-supply", "4000000.00\t10000.00")
	matchCount := 0
	for _, row := range w.downloadCSV(t, "GET", "?report=balances&format=csv") {
		if row[1] == expected[row[0]] {
			matchCount++
		}
	}
	if matchCount != householdCount+1 {
		t.Errorf("%d accounts have the balance of one payment and one settlement, expected %d", matchCount, householdCount+1)
	}
}
