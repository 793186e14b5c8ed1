//go:build e2e

package office_test

import (
	"bufio"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestEndToEndLocalNetworkPrintsWhatWorks(t *testing.T) {
	t.Parallel()
	command := exec.CommandContext(t.Context(), executable, "localnet", "--validators", "3", "--directory", t.TempDir())
	command.Cancel, command.Stderr = func() error { return command.Process.Signal(os.Interrupt) }, os.Stderr
	output, err := command.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The test's context has interrupted it by then.
	addresses, script := make(map[string]string), ""
	for scanner := bufio.NewScanner(output); scanner.Scan() && !strings.HasPrefix(scanner.Text(), "Press Ctrl-C"); {
		if fields := strings.Fields(scanner.Text()); len(fields) > 0 && (fields[0] == "export" || fields[0] == "mixledger") {
			script += scanner.Text() + "\n"
		} else if len(fields) == 2 {
			addresses[fields[0]] = fields[1]
		}
	}
	for role, expected := range map[string]string{
		"finance": "New payout", "registrar": "Households with an account: 3", "auditor": "Log", "administrator": "Add a user",
		"approver-1": "Nothing waits", "approver-2": "Nothing waits", "audit-reports": "Choose a report",
	} {
		jar, _ := cookiejar.New(nil)
		client := http.Client{Jar: jar}
		sendRequest := client.Get
		if strings.Contains(addresses[role], "/sign-in") {
			sendRequest = func(address string) (*http.Response, error) {
				return client.PostForm(address, url.Values{"password": {"localnet"}})
			}
		}
		response, err := sendRequest(addresses[role])
		requireNoError(t, err)
		page, err := io.ReadAll(response.Body)
		requireNoError(t, err)
		requireNoError(t, response.Body.Close())
		requireText(t, string(page), expected)
	}

	shell := exec.CommandContext(t.Context(), "bash", "-ec", "trap 'kill $!; wait' EXIT\n"+script)
	shell.Env = []string{"PATH=" + filepath.Dir(executable)}
	result, err := shell.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", script, err, result)
	}
	requireText(t, string(result), "Paid", "12.50")
}
