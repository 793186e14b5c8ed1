//go:build e2e && linux

package upgrade_test

import (
	"errors"
	"flag"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/devnet"
	"github.com/bilvana/mixledger/internal/node"
)

var (
	memberCount = flag.Int("members", 8, "validators in TestEndToEndOperatorsGovernTheNetwork; a tenth of them, or one, leave")
	payerCount  = flag.Int("payers", 2, "wallets that pay throughout TestEndToEndOperatorsGovernTheNetwork")

	openedPattern = regexp.MustCompile(`proposal (\d+) is open`)
	absentPattern = regexp.MustCompile(`proposal (\d+) by the network: remove (.*)`)
)

// runOnEach has the operators run commandFormat, with their directories, at the same time.
func (s *site) runOnEach(commandFormat string, names ...string) {
	s.t.Helper()
	var commands sync.WaitGroup
	errs := make([]error, len(names))
	for index, name := range names {
		commands.Go(func() { _, errs[index] = s.tryCommand(commandFormat, name) })
	}
	commands.Wait()
	s.requireNoError(errors.Join(errs...))
}

func (s *site) openProposal(author, flags string) (number string) {
	s.t.Helper()
	return openedPattern.FindStringSubmatch(s.runCommand("roster propose %s %s", author, flags))[1]
}

func (s *site) waitForApplication(name, number string) {
	s.t.Helper()
	s.waitUntil("the application of proposal "+number, func() error {
		if output := s.runCommand("roster proposals %s %s", name, number); !strings.Contains(output, "is applied") {
			return errors.New(output)
		}
		return nil
	})
}

// All that operators tell each other here is a join code and the numbers of proposals.
func TestEndToEndOperatorsGovernTheNetwork(t *testing.T) {
	t.Parallel()
	s, startedAt := newSite(t, getCurrentExecutable), time.Now()
	nextExecutable, err := getNextExecutable()
	s.requireNoError(err)
	logStep := func(step string) { t.Logf("%v: %s", time.Since(startedAt).Round(time.Second), step) }
	var members, wallets []string
	for index := range *memberCount {
		members = append(members, fmt.Sprintf("v%02d", index))
	}
	for index := range *payerCount {
		wallets = append(wallets, fmt.Sprint("payer", index))
	}
	s.startNamedNetwork(shortSlots, members)
	upgraded := *s // It runs the next release, whose wallets pay in both formats.
	upgraded.executable = nextExecutable
	p := &payments{site: &upgraded, accounts: s.enrolWallets(wallets...), ids: make(map[string][]string), balances: make(map[string]uint64)}
	s.killProcesses(wallets...)
	upgraded.startWallets(wallets...)
	for _, wallet := range wallets {
		p.balances[wallet] = 1000_00
	}
	stopLoad := p.startLoad(wallets...)
	logStep("the load has started")

	// Two proposals are open at once, and half of the approvals of the second precede the change of the first.
	port, err := devnet.FindFreePorts(t.Context(), 2)
	s.requireNoError(err)
	s.initValidator("successor", port)
	s.runCommand("genesis install network successor")
	s.startProcesses("node %s", "successor")
	replaced, half := members[0], len(members)/2
	replacement := s.openProposal(members[1], fmt.Sprintf("--remove %s --add %s", replaced, s.runCommand("roster code successor")))
	s.writeFile("next.json", `{"absence_period_ns": 14000000000}`)
	parameterChange := s.openProposal(members[2], "--parameters next.json")
	s.runOnEach("roster approve %s "+parameterChange, members[:half]...)
	s.runOnEach("roster approve %s "+replacement, members...)
	s.waitForApplication(members[1], replacement)
	s.waitForStatus("the handover", func(status node.Status) bool { return status.RosterEpoch == 1 && status.MayStop() }, replaced)
	s.killProcesses(replaced)
	members = append(members[1:], "successor")
	s.waitForStatus("the successor's votes", isReady, "successor")
	logStep("a member is replaced")
	s.runOnEach("roster approve %s "+parameterChange, members[half-1:][:2*len(members)/3+1-(half-1)]...)
	s.waitForApplication(members[0], parameterChange)
	s.requireText(s.runCommand("roster show %s", members[0]), `"absence_period_ns": 14000000000`)
	logStep("a parameter is changed")

	moved := members[1]
	s.killProcesses(moved)
	s.writeConfig(moved, port+2)
	s.startProcesses("node %s", moved)
	s.waitForStatus("the start at the new address", func(node.Status) bool { return true }, moved)
	s.runCommand("roster move %s %s:%d", moved, devnet.LoopbackHost, port+2)
	s.waitForStatus("the votes of the moved member", isReady, moved)
	logStep("a member has moved")

	absentCount := max(1, len(members)/10)
	absent := members[:absentCount]
	members = members[absentCount:]
	s.killProcesses(absent...)
	s.waitUntil("the removal of the absent members", func() error {
		for _, match := range absentPattern.FindAllStringSubmatch(s.runCommand("roster proposals %s", members[0]), -1) {
			// A member that starves on a busy machine may be proposed too, and its operator would object.
			if !slices.ContainsFunc(strings.Split(match[2], ", "), func(name string) bool { return !slices.Contains(absent, name) }) {
				s.runOnEach("roster approve %s "+match[1], members...)
			}
		}
		if status, err := s.readStatus(members[0]); err != nil || len(status.Members) > len(members) {
			return fmt.Errorf("the roster has %d members; error %w", len(status.Members), err)
		}
		return nil
	})
	logStep(fmt.Sprintf("%d absent members are removed", absentCount))

	// A tenth of the operators stage nothing until the others have switched.
	late, prompt := members[:absentCount], members[absentCount:]
	s.runCommand("upgrade propose %s %s", prompt[0], nextExecutable)
	s.runOnEach("upgrade stage %s "+nextExecutable, prompt...)
	logStep("the upgrade is approved")
	upgraded.waitForStatus("the next format", isInNextFormat, prompt[0])
	logStep("a block has the next format")
	upgraded.waitForStatus("the next format", isInNextFormat, prompt...)
	s.runOnEach("upgrade stage %s "+nextExecutable, late...)
	upgraded.waitForStatus("the next format", isInNextFormat, late...)
	logStep("the network is upgraded")

	stopLoad()
	var counts map[client.Status]int
	s.waitUntil("every payment's confirmation", func() error {
		if counts = p.countByStatus(); len(counts) != 1 || counts[client.StatusConfirmed] == 0 {
			return fmt.Errorf("payments are %v", counts)
		}
		return nil
	})
	for _, wallet := range wallets {
		upgraded.requireBalance(wallet, p.balances[wallet])
	}
	upgraded.runCommand("export chain whole.chain --key auditor.key")
	upgraded.runCommand("verify whole.chain")
	logStep(fmt.Sprintf("payments are %v, and the balances and the exported chain agree", counts))
}
