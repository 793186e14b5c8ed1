//go:build e2e && linux

package upgrade_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/node"
)

func TestEndToEndOfficeContinuesAfterTheUpgradeAndTheLossOfItsApprovers(t *testing.T) {
	t.Parallel()
	s := newSite(t, releases[0].getExecutable)
	s.startNetwork(releases[0].parameters)
	accounts := s.enrolWallets("ada", "lost") // request.txt now holds the request of "lost"
	ada, lost := accounts["ada"], accounts["lost"]
	s.runCommand("wallet create --wallet new")
	s.runCommand("office replace-key %s %s --proposal move.proposal --key first.key --yes", lost, s.runCommand("wallet request invitation.txt --wallet new"))
	s.executeProposal("move.proposal")
	s.writeFile("week.csv", fmt.Sprintf("account,amount\n%s,10\n", lost))
	s.runCommand("payout approve week.csv --name week --payer %s --proposal week.proposal --key first.key --yes", ada)
	s.executeProposal("week.proposal")
	s.runCommand("wallet pay-list week.csv --payout week --wallet ada")
	s.runCommand("wallet pay %s 10 --wallet ada", lost)
	s.runCommand("office freeze %s --key registrar.key", lost)
	s.killProcesses(append([]string{"ada", "lost"}, validatorNames...)...)

	s.installRelease(getCurrentExecutable)
	s.startProcesses("node %s", validatorNames...)
	s.approveRestart(validatorNames...)
	s.waitForStatus("the current format", isUpgraded, validatorNames...)

	s.requireRefusal("was replaced", "registrar enrol request.txt --period period.key --key registrar.key")
	s.requireRefusal("only an approver", "office unfreeze %s --key registrar.key", lost)
	if _, err := s.tryCommand("office submit move.proposal --key registrar.key"); err == nil || !strings.Contains(err.Error(), "an export shows which; nothing was repeated") {
		t.Fatalf("the proposal of format 1 gave the error %v, expected an unknown outcome", err)
	}
	s.runCommand("office reverse-payout week %s --proposal reverse.proposal --key first.key --yes", lost)
	s.executeProposal("reverse.proposal")

	s.runCommand("key encrypt auditor.key")
	keys := []any{s.runCommand("key create third.key"), s.runCommand("key create fourth.key")}
	for _, name := range []string{"registrar", "auditor", "token"} {
		keys = append(keys, s.runCommand("key show %s.key", name))
	}
	s.writeFile("roles.json", fmt.Sprintf(`{"approvers": [%q, %q], "registrars": [%q], "auditors": [%q], "token_authority": %q}`, keys...))
	s.changeRoster("--roles roles.json")
	s.waitUntil("the new approvers", func() error { _, err := s.tryCommand("office unfreeze %s --key third.key", lost); return err })
	s.waitUntil("the revocation", func() error {
		if _, err := s.tryCommand("office role list --key first.key"); err == nil || !strings.Contains(err.Error(), "has no role") {
			return fmt.Errorf("the replaced approver got %w", err)
		}
		return nil
	})

	s.runCommand("export chain chain.export --key auditor.key")
	s.runCommand("verify chain.export")
	s.requireText(s.runCommand("export payout week.csv --name week --chain chain.export"), lost+",10.00,,reversed,", lost+",10.00,,paid outside,")
	s.requireText(s.runCommand("export account %s --chain chain.export", lost), ",replace-key,", ",freeze,", ",1020.00,", ",unfreeze,")
	s.requireText(s.runCommand("export payouts --chain chain.export"), ",1,10.00,0,0.00,1,10.00,"+ada)
	s.requireText(s.runCommand("export balances --chain chain.export"), ada+",990.00", lost+",1010.00")
}

func TestEndToEndNewOfficeSaysThatTheNetworkAwaitsItsUpgrade(t *testing.T) {
	t.Parallel()
	s := newSite(t, previousRelease.getExecutable)
	s.startNetwork(previousRelease.parameters)
	ada := s.enrolWallets("ada")["ada"]
	s.installRelease(getCurrentExecutable)
	s.writeFile("week.csv", fmt.Sprintf("account,amount\n%s,10\n", ada))
	const cause = "the network awaits its upgrade"
	requireRefusals := func() {
		s.requireRefusal(cause, "payout approve week.csv --name week --payer %s --proposal week.proposal --key first.key --yes", ada)
		s.requireRefusal(cause, "office freeze %s --key registrar.key", ada)
	}
	requireRefusals()
	s.killProcesses(validatorNames...)
	s.startProcesses("node %s", validatorNames...)
	s.waitForStatus("the wait for the upgrade", func(status node.Status) bool { return strings.Contains(status.Problem, "waiting for the upgrade") }, validatorNames...)
	requireRefusals()
}
