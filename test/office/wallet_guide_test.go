//go:build e2e

package office_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// The commands are those of the guide's sections from the shop to the lists.
func TestEndToEndWalletGuide(t *testing.T) {
	t.Parallel()
	guide, err := os.ReadFile("../../docs/wallet.md")
	requireNoError(t, err)
	_, sections, _ := strings.Cut(string(guide), "## Pay in a shop")
	sections, _, _ = strings.Cut(sections, "## Lost or searched phone")
	script := `trap 'echo "exit 1: $BASH_COMMAND"' ERR` + "\n"
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(sections, -1) {
		script += block[1]
	}

	m := startNetwork(t, 3, 4, getFastParameters())
	for account, name := range []string{"wallet", "localnet/wallet-2"} {
		m.createFundedWallet(name, uint32(account))
		m.startWallet(name)
	}
	command := exec.CommandContext(t.Context(), "bash", "-c", script)
	command.Dir, command.Env = m.directory, m.buildCommand("wallet").Env
	command.Env = append(command.Env, "PATH="+filepath.Dir(executable))
	output, err := command.CombinedOutput()
	requireText(t, string(output), "exit 1: mixledger wallet pay-list", "Confirmed. 1 of 2 rows paid now (7.50 XTS), verified by proof. 1 paid earlier")
	if err != nil || strings.Count(string(output), "exit 1:") != 1 {
		t.Fatalf("the script has the error %v, or another refusal than the first list's:\n%s", err, output)
	}
	requireText(t, m.runCommand("wallet balance"), "Balance:   960.00 XTS")

	t.Log("the list is finished on a restored phone, and the earlier one stops")
	credentials, err := m.cluster.Network.IssueCredentials(0)
	requireNoError(t, err)
	credentials.Restored = true
	m.createWalletWith("restored", credentials)
	m.startWallet("restored")
	m.writeFile("list.csv", "account,amount\n100105,5\n100202,7.50\n100396,8\n")
	requireText(t, m.runRefusedCommand("wallet pay-list list.csv --wallet restored"), "--continue")
	requireText(t, m.runCommand("wallet pay-list list.csv --id week-2 --wallet restored"), "1 of 3 rows paid now (8.00 XTS)")
	requireText(t, m.runCommand("wallet take-over --wallet restored"), "active wallet")
	m.runCommand("wallet confirm-new-ids --yes --wallet restored")
	requireText(t, m.runRefusedCommand("wallet take-over --carry --wallet restored"), "no takeover")
	requireText(t, m.runRefusedCommand("wallet take-over"), "Another phone")
	requireText(t, m.runRefusedCommand("wallet pay 100105 1"), "Another phone")
	requireText(t, m.runCommand("wallet status"), "Another phone", "952.00 XTS")
}
