//go:build e2e && linux

package upgrade_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
)

var saleIDPattern = regexp.MustCompile(`sale-([0-9a-f]{32})`)

func (s *site) startOfflineWallet(name string) {
	s.startProcess(name, "wallet run --offline --wallet "+name)
	s.waitUntil("the start of "+name, func() error { _, err := s.tryCommand("wallet status --wallet %s", name); return err })
}

// signCode starts a sale of the shop, writes the buyer's code to the file name, and returns the sale's ID.
func (s *site) signCode(name string, amount int) (saleID string) {
	s.t.Helper()
	s.writeFile("request.txt", s.runCommand("wallet sell %d --wallet shop", amount))
	before := s.runCommand("wallet status --wallet buyer")
	s.writeFile(name, s.runCommand("wallet pay request.txt --wallet buyer"))
	for _, match := range saleIDPattern.FindAllStringSubmatch(s.runCommand("wallet status --wallet buyer"), -1) {
		if !strings.Contains(before, match[1]) {
			return match[1]
		}
	}
	s.t.Fatal("the buyer lists no payment of the new sale")
	return ""
}

// collectCode has the shop carry the code in the file name, and writes the receipt code to name.receipt.
func (s *site) collectCode(name, saleID string) {
	s.t.Helper()
	s.writeFile(name+".receipt", s.runCommand("wallet collect %s --sale %s --wallet shop", name, saleID))
}

func (s *site) carryBalance() string {
	s.t.Helper()
	s.writeFile("question.txt", s.runCommand("wallet balance --carry --wallet buyer"))
	s.writeFile("answer.txt", s.runCommand("wallet scan question.txt --wallet shop"))
	return s.runCommand("wallet scan answer.txt --wallet buyer")
}

// The buyer's wallet never connects, before or after the upgrade.
func TestEndToEndOfflineWalletPaysAcrossTheUpgrade(t *testing.T) {
	t.Parallel()
	for _, old := range releases[1:] {
		t.Run(old.commit, func(t *testing.T) {
			t.Parallel()
			payOfflineAcrossUpgrade(newSite(t, old.getExecutable), old)
		})
	}
}

func payOfflineAcrossUpgrade(s *site, old release) {
	s.startNetwork(old.parameters)
	s.enrolWallets("shop")
	account := s.enrolWallet("buyer")
	s.issueMoney("buyer", account)
	s.startOfflineWallet("buyer")
	s.carryBalance()
	collected := s.signCode("collected", 1)
	s.collectCode("collected", collected)
	uncollected := s.signCode("uncollected", 2)
	s.killProcesses(append([]string{"shop", "buyer"}, validatorNames...)...)

	s.installRelease(getCurrentExecutable)
	s.startProcesses("node %s", validatorNames...)
	s.approveRestart(validatorNames...)
	s.waitForStatus("the current format", isUpgraded, validatorNames...)
	s.startWallets("shop")
	s.startOfflineWallet("buyer")

	// A receipt code of the old format, a payment code of the old format, which is void and replaced, and a new payment.
	s.runCommand("wallet scan collected.receipt --wallet buyer")
	voidReceipt, err := s.buildCommand("wallet collect uncollected --sale %s --wallet shop", uncollected).Output()
	if err == nil {
		s.t.Fatal("a code of the old format has paid its sale")
	}
	s.writeFile("void.receipt", string(voidReceipt))
	s.requireRefusal("Have this one carried", "wallet scan void.receipt --wallet buyer")
	s.writeFile("uncollected", s.runCommand("wallet status sale-%s --wallet buyer", uncollected))
	s.collectCode("uncollected", uncollected)
	s.runCommand("wallet scan uncollected.receipt --wallet buyer")
	added := s.signCode("added", 4)
	s.collectCode("added", added)
	s.runCommand("wallet scan added.receipt --wallet buyer")
	for _, saleID := range []string{collected, uncollected, added} {
		s.requireText(s.runCommand("wallet status sale-%s --wallet buyer --json", saleID), `"confirmed"`)
		file := fmt.Sprintf("%s.receipt", saleID)
		s.runCommand("wallet receipt sale-%s %s --wallet buyer", saleID, file)
		s.runCommand("verify %s", file)
	}
	s.requireText(s.carryBalance(), "993.00")
	s.requireBalance("shop", 1007_00)
}
