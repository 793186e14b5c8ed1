//go:build e2e

package office_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// The wallets run under qemu-user. The validators and the office run natively, and verify what the wallets produce.
func TestEndToEndWalletOnARM(t *testing.T) {
	t.Parallel()
	for architecture, emulator := range map[string]string{"arm64": "qemu-aarch64", "arm": "qemu-arm"} {
		t.Run(architecture, func(t *testing.T) {
			t.Parallel()
			program := filepath.Join(t.TempDir(), "mixledger")
			build := exec.CommandContext(t.Context(), "go", "build", "-o", program, "../../cmd/mixledger")
			build.Env, build.Stderr = append(os.Environ(), "CGO_ENABLED=0", "GOARCH="+architecture), os.Stderr
			requireNoError(t, build.Run())
			m := startNetwork(t, 3, 1, getFastParameters())
			m.walletProgram = []string{emulator, program}

			shop := m.createFundedWallet("shop", 0)
			buyer := m.enrolNewWallet("buyer")
			// The amounts exceed 32 bits of minor units.
			m.executeProposal("issue %s 90000000", buyer)
			m.startWallet("shop")
			m.startWallet("buyer")
			requireText(t, m.runCommand("wallet pay %s 50000000.01 --id direct --wallet buyer", shop), "Confirmed")
			m.runCommand("wallet receipt direct direct.receipt --wallet buyer")
			requireText(t, m.runCommand("verify direct.receipt"), "50000000.01")

			m.runCommand("wallet sell 12.50 --qr request.png --wallet shop")
			m.runCommand("wallet pay request.png --qr code.png --wallet buyer")
			receipt := m.runCommand("wallet collect code.png --wallet shop")
			requireText(t, m.runCommand("wallet scan %s --wallet buyer", receipt), "Confirmed")
			requireText(t, m.runCommand("wallet balance --wallet buyer"), "Balance:   39999987.49 XTS")
			requireText(t, m.runCommand("wallet balance --wallet shop"), "Balance:   50001012.51 XTS")
		})
	}
}

// enrolNewWallet starts a token period, makes a wallet with an empty account, and returns its account number.
func (m *machine) enrolNewWallet(name string) string {
	m.t.Helper()
	m.runCommand("registrar start-period --period period.key --key @token-authority")
	m.writeFile("invitation.txt", m.runCommand("registrar invite --period period.key"))
	m.runCommand("wallet create --wallet %s", name)
	return m.enrolWallets("enrol", name)[0]
}
