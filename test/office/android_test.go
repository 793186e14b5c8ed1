//go:build e2e

package office_test

import (
	"archive/zip"
	"bufio"
	"fmt"
	"html"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/wallet"
)

// refusedCalls matches, in qemu's trace, what the seccomp filter of Android 8 kills an app for, and what SELinux denies it.
var refusedCalls = regexp.MustCompile(`\b(\w+time64|clone3|close_range|copy_file_range|epoll_pwait2|faccessat2|fchmodat2|link|linkat|` +
	`openat2|pidfd_\w+|renameat2|rseq|statx)\(|Unknown syscall|PF_NETLINK`)

func runTool(t *testing.T, name string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Env = append(os.Environ(), "KEYSTORE_PASSWORD="+passphrase)
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s %v: %v\n%s", name, arguments, err, output)
	}
	return string(output)
}

// buildAPK builds the app for the network and the invitation of m, and checks its signature and manifest.
func (m *machine) buildAPK() (path string) {
	path, keystore := filepath.Join(m.directory, "wallet.apk"), filepath.Join(m.directory, "release.p12")
	runTool(m.t, "keytool", "-genkeypair", "-keystore", keystore, "-storepass", passphrase, "-keyalg", "EC", "-dname", "CN=Test")
	runTool(m.t, "../../android/build.sh", "1.2.3", m.cluster.GenesisPath, filepath.Join(m.directory, "invitation.txt"), keystore, path)
	requireText(m.t, runTool(m.t, "apksigner", "verify", "--verbose", "--print-certs", path), "(APK Signature Scheme v2): true", "CN=Test")
	runTool(m.t, "zipalign", "-c", "4", path)
	requireText(m.t, runTool(m.t, "aapt2", "dump", "badging", path), "name='org.bilvana.wallet.n", "versionName='1.2.3'",
		"name='org.bilvana.wallet.PageActivity'", "native-code: 'arm64-v8a' 'armeabi-v7a'", "application-label-ar", "application-label-fr")
	manifest := runTool(m.t, "aapt2", "dump", "xmltree", "--file", "AndroidManifest.xml", path)
	requireText(m.t, manifest, "allowBackup(0x01010280)=false", `taskAffinity(0x01010012)=""`)
	code := string(readAPKFile(m.t, path, "classes.dex"))
	if !strings.Contains(code, "removeCapability") {
		m.t.Error("classes.dex does not call removeCapability, so its network callback misses a VPN")
	}
	components := regexp.MustCompile(`E: (?:application|activity|service|receiver) (?s:.*?):name\(\w+\)="([\w.]+)"`).FindAllStringSubmatch(manifest, -1)
	for _, component := range components {
		if !strings.Contains(code, "L"+strings.ReplaceAll(component[1], ".", "/")+";") {
			m.t.Errorf("classes.dex lacks the manifest's class %s", component[1])
		}
	}
	if len(components) != 4 {
		m.t.Errorf("the manifest has %d components, expected 4", len(components))
	}
	return path
}

func readAPKFile(t *testing.T, path, name string) []byte {
	apk, err := zip.OpenReader(path)
	requireNoError(t, err)
	defer apk.Close()
	data, err := fs.ReadFile(apk, name)
	requireNoError(t, err)
	return data
}

// androidApp is a packaged executable under qemu, which the app's class WalletProcess has started on a JVM.
type androidApp struct {
	t      *testing.T
	input  io.Closer
	events *bufio.Scanner
	url    string
}

// startApp requires the events expectedEvent and url.
func startApp(t *testing.T, directory string, arguments []string, expectedEvent string) *androidApp {
	command := exec.CommandContext(t.Context(), "java", arguments...)
	command.Dir, command.Stderr = directory, os.Stderr
	input, err := command.StdinPipe()
	requireNoError(t, err)
	output, err := command.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The test's context has killed it by then.
	app := &androidApp{t: t, input: input, events: bufio.NewScanner(output)}
	app.requireEvent(expectedEvent)
	app.url = app.requireEvent("url")
	return app
}

func (a *androidApp) requireEvent(expected string) (argument string) {
	a.t.Helper()
	defer time.AfterFunc(stepTimeout, func() { _ = a.input.Close() }).Stop()
	a.events.Scan()
	event, argument, _ := strings.Cut(a.events.Text(), " ")
	if event != expected {
		a.t.Fatalf("the next event is %q, expected %s", a.events.Text(), expected)
	}
	return argument
}

// stopApp ends the JVM, and returns once the wallet has ended by itself and released its store.
func (a *androidApp) stopApp(walletDirectory string) {
	a.t.Helper()
	requireNoError(a.t, a.input.Close())
	for deadline := time.Now().Add(stepTimeout); ; time.Sleep(100 * time.Millisecond) {
		if unlocked, err := wallet.Unlock(walletDirectory, "a secret of the key store"); err == nil || time.Now().After(deadline) {
			requireNoError(a.t, err)
			requireNoError(a.t, unlocked.Close())
			return
		}
	}
}

// loadPage gets path, or posts form to it, and returns the path and the source of the resulting page.
func (a *androidApp) loadPage(path string, form url.Values) (finalPath, source string) {
	a.t.Helper()
	client := http.Client{Timeout: stepTimeout}
	method := http.MethodGet
	if form != nil {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(a.t.Context(), method, a.url+path, strings.NewReader(form.Encode()))
	requireNoError(a.t, err)
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	response, err := client.Do(request)
	requireNoError(a.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	requireNoError(a.t, err)
	return strings.TrimPrefix(response.Request.URL.String(), a.url), html.UnescapeString(string(body))
}

// waitForMatch reloads path until it matches pattern, and returns the first group.
func (a *androidApp) waitForMatch(path, pattern string) string {
	a.t.Helper()
	for deadline := time.Now().Add(stepTimeout); ; time.Sleep(500 * time.Millisecond) {
		_, source := a.loadPage(path, nil)
		if match := regexp.MustCompile(pattern).FindStringSubmatch(source); match != nil {
			return match[1]
		} else if time.Now().After(deadline) {
			a.t.Fatalf("page %q never matched %s:\n%s", path, pattern, source)
		}
	}
}

// enrolApp creates a wallet that never connects, and enrols it with the bundled invitation.
func (m *machine) enrolApp(app *androidApp) (account string) {
	app.loadPage("create", url.Values{"mode": {"codes"}, "new_pin": {recipientPIN}, "new_pin_again": {recipientPIN}})
	words, answers := strings.Split(app.waitForMatch("", `<li>(.*)</li>`), "</li><li>"), url.Values{}
	for _, number := range wallet.ListPhraseQuestions() {
		answers.Set(fmt.Sprint("word_", number), words[number-1])
	}
	app.loadPage("check-phrase", answers)
	m.writeFile("requests.txt", app.waitForMatch("", `<textarea id="code"[^>]*>([^<]+)`))
	account, grant, _ := strings.Cut(m.runCommand("registrar enrol requests.txt --period period.key --key @registrar"), " ")
	app.loadPage("office-scan", url.Values{"code": {grant}})
	app.requireEvent("offline")
	return account
}

func (a *androidApp) payAccount(account, amount string) {
	review, _ := a.loadPage("pay", url.Values{"key": {"first"}, "recipient": {account}, "amount": {amount}})
	draft := a.waitForMatch(review, `name="draft" value="([^"]+)"`)
	payment, _ := a.loadPage("confirm", url.Values{"draft": {draft}, "pin": {recipientPIN}, "method": {"direct"}})
	a.waitForMatch(payment, `(href="receipt\?)`)
}

func TestEndToEndAndroidPackagePays(t *testing.T) {
	t.Parallel()
	m := startNetwork(t, 3, 1, getFastParameters())
	m.runCommand("registrar start-period --period period.key --key @token-authority")
	m.writeFile("invitation.txt", m.runCommand("registrar invite --period period.key"))
	apk, classes, shop := m.buildAPK(), t.TempDir(), m.createFundedWallet("shop", 0)
	runTool(t, "javac", "-Xlint:all", "-Werror", "-d", classes, "testdata/Launcher.java", "../../android/java/org/bilvana/wallet/WalletProcess.java")

	for abi, emulator := range map[string]string{"arm64-v8a": "qemu-aarch64", "armeabi-v7a": "qemu-arm"} {
		directory := t.TempDir()
		program := filepath.Join(directory, "libwallet.so")
		requireNoError(t, os.WriteFile(program, readAPKFile(t, apk, "lib/"+abi+"/libwallet.so"), 0o700))
		// The kernel release is one on which 32-bit Go would select futex_time64.
		arguments := []string{"-cp", classes, "org.bilvana.wallet.Launcher", emulator, "-r", "5.4.0", "-strace", "-D", "trace", program, "run", apk, "wallet"}

		app := startApp(t, directory, arguments, "offline")
		account := m.enrolApp(app)
		m.executeProposal("issue %s 40", account)
		app.loadPage("mode", url.Values{"mode": {"connected"}, "pin": {recipientPIN}})
		app.requireEvent("online")
		app.waitForMatch("", `(\+40\.00.XTS)`)
		app.payAccount(shop, "12.50")
		app.stopApp(filepath.Join(directory, "wallet"))
		trace, err := os.ReadFile(filepath.Join(directory, "trace"))
		requireNoError(t, err)
		if refused := refusedCalls.Find(trace); refused != nil || !strings.Contains(string(trace), "futex(") {
			t.Errorf("%s: the trace of %d bytes lacks futex, or has the refused call %q", abi, len(trace), refused)
		}

		relaunched := startApp(t, directory, arguments, "online")
		if relaunched.waitForMatch("", `(27\.50.XTS)`); filepath.Base(relaunched.url) == filepath.Base(app.url) {
			t.Errorf("%s: the page kept the secret of %s", abi, app.url)
		}
		relaunched.loadPage("wipe", url.Values{"pin": {recipientPIN}})
		relaunched.requireEvent("offline")
	}
	m.startWallet("shop")
	requireText(t, m.runCommand("wallet balance --wallet shop"), "Balance:   1025.00 XTS")
}
