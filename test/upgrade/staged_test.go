//go:build e2e && linux

package upgrade_test

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/node"
)

var (
	stagedValidatorCount = flag.Int("staged-validators", 10, "validators in the staged upgrade, a multiple of 10")
	usesDefaultSlots     = flag.Bool("default-slots", false, "run the staged upgrade with slots of 10 s, and limit each payment to a minute")

	getNextExecutable = sync.OnceValues(func() (string, error) {
		return buildExecutable("next", `export GOFLAGS="$GOFLAGS -tags=nextformat -ldflags=-X=main.version=9.0.0"`)
	})
)

func isInNextFormat(status node.Status) bool {
	return status.Ready && status.Format == chain.CurrentFormat+1
}

// startTimedLoad has each wallet pay the next one, each time after its previous confirmation. stop returns the longest wait.
func (p *payments) startTimedLoad(wallets ...string) (stop func() time.Duration) {
	var group sync.WaitGroup
	done, longestWaits := make(chan struct{}), make([]time.Duration, len(wallets))
	for index, payer := range wallets {
		recipient, walletSite := wallets[(index+1)%len(wallets)], *p.site
		group.Go(func() {
			for number := 0; !p.t.Failed(); number++ {
				id, start := fmt.Sprint("timed-", number), time.Now()
				if _, err := walletSite.tryCommand("wallet pay %s 0.07 --id %s --wallet %s --wait %v", p.accounts[recipient], id, payer, stepTimeout); err != nil {
					p.t.Error(err)
				}
				p.recordPayment(payer, recipient, id, 7)
				longestWaits[index] = max(longestWaits[index], time.Since(start))
				select {
				case <-done:
					return
				default:
				}
			}
		})
	}
	stop = sync.OnceValue(func() time.Duration { close(done); group.Wait(); return slices.Max(longestWaits) })
	p.t.Cleanup(func() { stop() })
	return stop
}

func TestEndToEndStagedUpgrade(t *testing.T) {
	runStagedUpgrade(t, getCurrentExecutable, getNextExecutable, "9.0.0", chain.CurrentFormat+1)
}

func TestEndToEndStagedUpgradeOfTheLatestRelease(t *testing.T) {
	runStagedUpgrade(t, stagedRelease.getExecutable, getCurrentExecutable, "development", chain.CurrentFormat)
}

// runStagedUpgrade always starts a validator with the installed, old program, as its service does.
func runStagedUpgrade(t *testing.T, getOld, getNext func() (string, error), version string, format chain.Format) {
	t.Parallel()
	s, parameters := newSite(t, getOld), stagedRelease.parameters
	next, err := getNext()
	s.requireNoError(err)
	isInFormat := func(status node.Status) bool { return status.Ready && status.Format == format }
	if *usesDefaultSlots {
		parameters = "{}"
	}
	var names []string
	for index := range *stagedValidatorCount {
		names = append(names, fmt.Sprint("v", index))
	}
	// The operators of a tenth do nothing. One more validator is down at the switch, and two crash during it.
	unstaged, staging := names[:len(names)/10], names[len(names)/10:]
	down, crashesBefore, crashesAfter, survivors := staging[0], staging[1], staging[2], staging[3:]
	s.startNamedNetwork(parameters, names)

	var wallets []string
	for index := range len(names) / 3 {
		wallets = append(wallets, fmt.Sprint("wallet", index))
	}
	p := &payments{site: s, accounts: s.enrolWallets(wallets...), ids: make(map[string][]string), balances: make(map[string]uint64)}
	for _, wallet := range wallets {
		p.balances[wallet] = 1000_00
	}
	upgraded := *s // It runs the next release's commands.
	upgraded.executable, p.site = next, &upgraded
	s.killProcesses(wallets...)
	upgraded.startWallets(wallets...)
	upgraded.requireBalance(wallets[0], 1000_00)
	stopLoad := p.startTimedLoad(wallets...)

	s.writeFile("other-platform", "not a program")
	s.requireRefusal("the same format", "upgrade propose %s %s", down, s.executable)
	s.requireText(s.runCommand("upgrade propose %s other-platform %s", down, next), "proposal 1 is open: upgrade to version "+version)
	s.requireRefusal("no binary of version "+version+" is staged", "roster approve %s 1", down)
	s.requireRefusal("no open proposal names", "upgrade stage %s %s", down, s.executable)
	s.requireRefusal("does not run on this", "upgrade stage %s other-platform", down)
	s.runCommand("upgrade stage %s %s", down, next)
	s.killProcesses(down)
	var group sync.WaitGroup
	for _, name := range staging[1:] {
		group.Go(func() {
			// A validator that lags can switch before it has saved the block with its approval.
			if _, err := s.tryCommand("upgrade stage %s %s", name, next); err != nil && !strings.Contains(err.Error(), "the binary is staged, but") {
				t.Error(err)
			}
		})
	}
	group.Wait()
	s.waitForStatus("the last block of the format", func(status node.Status) bool { return status.Upgrade != nil }, unstaged...)
	s.killProcesses(crashesBefore)
	s.waitUntil("the activation", func() error {
		if paths, _ := filepath.Glob(s.getPath(crashesAfter + "/releases/format-*")); len(paths) == 0 {
			return errors.New("no binary is active")
		}
		return nil
	})
	s.killProcesses(crashesAfter)
	s.startProcesses("node %s", crashesBefore, crashesAfter)
	upgraded.waitForStatus("the next format", isInFormat, staging[1:]...)
	for _, name := range survivors {
		if path, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", s.processes[name].GetID())); err != nil || filepath.Base(filepath.Dir(path)) != "releases" {
			t.Fatalf("the first process of %s runs %q; error %v", name, path, err)
		}
	}
	longestWait := stopLoad()
	t.Logf("longest payment: %v", longestWait)
	if *usesDefaultSlots && longestWait >= time.Minute {
		t.Errorf("a payment took %v, expected under a minute", longestWait)
	}
	for _, wallet := range wallets {
		upgraded.requireBalance(wallet, p.balances[wallet])
	}

	s.requireRefusal("runs version "+version, "status %s", survivors[0])
	s.startProcesses("node %s", down)
	for _, name := range unstaged {
		s.requireText(s.runCommand("status %s", name), "upgrade required: the network has switched to version "+version)
		s.requireText(s.runCommand("upgrade stage %s %s", name, next), "has already switched")
	}
	upgraded.waitForStatus("the late members", isInFormat, names...)
	s.killProcesses(survivors[0])
	s.startProcesses("node %s", survivors[0])
	upgraded.waitForStatus("a reboot", isInFormat, survivors[0])
	upgraded.runCommand("export chain whole.chain --key auditor.key")
	upgraded.runCommand("verify whole.chain")
}
