//go:build e2e && linux

package upgrade_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/node"
)

// longListRowCount fills a format 1 transaction beyond the size of a format 2 request.
const longListRowCount = 200

// payments records what the wallets have accepted, and the balances that follow if each executes once.
type payments struct {
	*site
	accounts       map[string]string
	unknownAccount uint32 // the last one that a list has named
	listFlags      string

	mutex    sync.Mutex
	ids      map[string][]string // by wallet
	balances map[string]uint64
}

func (p *payments) recordPayment(payer, recipient, id string, amount uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.ids[payer] = append(p.ids[payer], id)
	p.balances[payer] -= amount
	p.balances[recipient] += amount
}

// queuePayment pays cents, which is below 100, and does not wait for the outcome.
func (p *payments) queuePayment(payer, recipient, id string, cents uint64) error {
	_, err := p.tryCommand("wallet pay %s 0.%02d --id %s --wallet %s --wait 0", p.accounts[recipient], cents, id, payer)
	if err != nil && p.readPayment(payer, id).Key != id { // The exit status is not 0 without a final outcome.
		return err
	}
	p.recordPayment(payer, recipient, id, cents)
	return nil
}

// queueLongList pays 1.50 in the last row of a list whose other accounts do not exist.
func (p *payments) queueLongList(payer, recipient, id string) {
	list := "account,amount\n"
	for range longListRowCount - 1 {
		p.unknownAccount++
		list += ledger.FormatAccount(p.unknownAccount) + ",0.01\n"
	}
	p.writeFile("long.csv", list+p.accounts[recipient]+",1.50\n")
	_, _ = p.tryCommand("wallet pay-list long.csv --id %s --wallet %s --wait 0 %s", id, payer, p.listFlags) // countByStatus shows a refusal.
	p.recordPayment(payer, recipient, id, 1_50)
}

func (p *payments) readPayment(wallet, id string) (payment client.Payment) {
	output, _ := p.buildCommand("wallet status %s --wallet %s --json", id, wallet).Output()
	_ = json.Unmarshal(output, &payment) // A failure leaves the zero value, which no caller accepts.
	return payment
}

// waitUntilSigned returns once one of wallets has a payment with a signed row and no outcome.
func (p *payments) waitUntilSigned(wallets ...string) {
	p.t.Helper()
	p.waitUntil("a signed payment without an outcome", func() error {
		for _, wallet := range wallets {
			p.mutex.Lock()
			ids := p.ids[wallet]
			p.mutex.Unlock()
			for _, id := range slices.Backward(ids) {
				payment := p.readPayment(wallet, id)
				if payment.Status.IsFinal() {
					break
				}
				if slices.ContainsFunc(payment.Rows, func(row client.Row) bool { return row.TransactionID != "" }) {
					return nil
				}
			}
		}
		return fmt.Errorf("the wallets %q have none", wallets)
	})
}

// startLoad has each wallet pay the next one several times a slot, until stop is called.
func (p *payments) startLoad(wallets ...string) (stop func()) {
	var group sync.WaitGroup
	done := make(chan struct{})
	for index, payer := range wallets {
		group.Go(func() {
			for number, ticks := uint64(0), time.Tick(700*time.Millisecond); ; number++ {
				if err := p.queuePayment(payer, wallets[(index+1)%len(wallets)], fmt.Sprint("load-", number), 1+(number*7+uint64(index))%99); err != nil {
					p.t.Error(err)
				}
				select {
				case <-done:
					return
				case <-ticks:
				}
			}
		})
	}
	stop = sync.OnceFunc(func() { close(done); group.Wait() })
	p.t.Cleanup(stop)
	return stop
}

func (p *payments) countByStatus() map[client.Status]int {
	counts := make(map[client.Status]int)
	p.mutex.Lock()
	idsByWallet := maps.Clone(p.ids)
	p.mutex.Unlock()
	var readers sync.WaitGroup
	for wallet, ids := range idsByWallet {
		readers.Go(func() {
			for _, id := range ids {
				status := p.readPayment(wallet, id).Status
				p.mutex.Lock()
				counts[status]++
				p.mutex.Unlock()
			}
		})
	}
	readers.Wait()
	return counts
}

// failNextBlockWrite limits each validator's file size to that of its block log. The validators then certify one
// more block, show it to the phones, and exit because none of them can save it.
func (s *site) failNextBlockWrite() {
	setPaused := func(isPaused bool) {
		for _, name := range validatorNames {
			s.requireNoError(s.processes[name].SetPaused(isPaused))
		}
	}
	s.waitUntil("equal block logs", func() error {
		setPaused(true)
		defer setPaused(false)
		var sizes []uint64
		for _, name := range validatorNames {
			info, err := os.Stat(s.getPath(name + "/data/blocks-00000000000000000000.log"))
			s.requireNoError(err)
			sizes = append(sizes, uint64(info.Size()))
		}
		if slices.Min(sizes) != slices.Max(sizes) {
			return fmt.Errorf("block logs have the sizes %v", sizes)
		}
		for _, name := range validatorNames {
			s.requireNoError(unix.Prlimit(s.processes[name].GetID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: sizes[0], Max: sizes[0]}, nil))
		}
		return nil
	})
	s.waitUntil("two validators to exit", func() error {
		runningCount := 0
		for _, name := range validatorNames {
			if !s.processes[name].HasExited() {
				runningCount++
			}
		}
		if runningCount > 2 {
			return errors.New("a quorum is still running")
		}
		return nil
	})
	s.killProcesses(validatorNames...)
}

func TestEndToEndUpgradeUnderLoad(t *testing.T) { runForEachRelease(t, upgradeUnderLoad) }

func upgradeUnderLoad(t *testing.T, s *site, old release) {
	s.startNetwork(old.parameters)
	wallets := []string{"ada", "ben", "cem", "dia"}
	p := &payments{site: s, accounts: s.enrolWallets(wallets...), unknownAccount: 1000, ids: make(map[string][]string), balances: make(map[string]uint64)}
	for _, wallet := range wallets {
		p.balances[wallet] = 1000_00
	}

	// What must survive: a receipt, a half-paid payout, a half-approved proposal, a roster change and an export.
	s.runCommand("wallet pay %s 12.50 --id early --wallet dia", p.accounts["ada"])
	p.recordPayment("dia", "ada", "early", 12_50)
	s.runCommand("wallet receipt early old.receipt --wallet dia")
	s.writeFile("half.csv", fmt.Sprintf("account,amount\n%s,10\n", p.accounts["ben"]))
	s.writeFile("week.csv", fmt.Sprintf("account,amount\n%s,10\n%s,20\n", p.accounts["ben"], p.accounts["cem"]))
	s.runCommand("payout approve week.csv --name week --payer %s --proposal week.proposal --key first.key --yes", p.accounts["dia"])
	s.executeProposal("week.proposal")
	s.runCommand("wallet pay-list half.csv --payout week --id half --wallet dia")
	p.recordPayment("dia", "ben", "half", 10_00)
	s.runCommand("office issue %s 5 --proposal open.proposal --key first.key --yes", p.accounts["cem"])
	s.changeRosterByFiles("--stake d=11")
	s.runCommand("export chain old.chain --key auditor.key")

	const minConfirmedCount = 6
	stopLoad := p.startLoad(wallets[:3]...)
	height := s.waitForStatus("a block", isReady, "a").Height
	s.waitForStatus("blocks under load", func(status node.Status) bool { return status.Height > height+3 }, "a")
	s.waitUntil("confirmations under load", func() error {
		if counts := p.countByStatus(); counts[client.StatusConfirmed] < minConfirmedCount {
			return fmt.Errorf("payments are %v", counts)
		}
		return nil
	})
	// From format 2 on, a wallet signs only while it has a session, and the list needs several packets. The wallet is
	// paused with its list signed, so that the list cannot finish before the validators stop.
	needsSession := old.format >= chain.Format2
	if old.format >= chain.Format3 {
		p.listFlags = "--repeat"
	}
	if needsSession {
		p.queueLongList("dia", "ada", "signed")
		p.waitUntilSigned("dia")
		s.requireNoError(s.processes["dia"].SetPaused(true))
	}
	s.failNextBlockWrite()
	// The last block may have confirmed every signed payment of the load. Each wallet's next packet signs further ones.
	p.waitUntilSigned(wallets[:3]...)
	stopLoad()
	if needsSession {
		s.requireNoError(s.processes["dia"].SetPaused(false))
	} else {
		p.queueLongList("dia", "ada", "signed")
	}
	p.waitUntilSigned("dia")
	t.Logf("payments before the upgrade: %v", p.countByStatus())
	// A wallet signs one such list per slot, so the last one is still queued when the wallet is killed.
	listCount := 0
	s.waitUntil("a queued list", func() error {
		for range 4 {
			listCount++
			p.queueLongList("dia", "ben", fmt.Sprint("list-", listCount))
		}
		if status := p.readPayment("dia", fmt.Sprint("list-", listCount)).Status; status != client.StatusQueued {
			return fmt.Errorf("list %d has the status %q", listCount, status)
		}
		return nil
	})
	s.killProcesses(wallets...)

	// The procedure of docs/operator.md. Operator d takes no part and comes back later.
	s.installRelease(getCurrentExecutable)
	s.startProcesses("node %s", "a", "b", "c")
	s.startWallets(wallets...)
	s.waitForStatus("the catch-up", func(status node.Status) bool { return status.Replica.CaughtUp }, "a", "b", "c")
	description := s.runCommand("restart show a")
	s.requireText(s.runCommand("status a"), "waiting for the upgrade")
	s.requireText(description, fmt.Sprintf("-> %d", chain.CurrentFormat))
	s.approveRestart("a", "c")
	s.killProcesses("c")
	if old.format < chain.Format3 { // Later releases know the restart rounds.
		s.installRelease(old.getExecutable)
		s.requireRefusal("signing state has format", "node c")
		s.installRelease(getCurrentExecutable)
	}
	s.startProcesses("node %s", "c")
	if !old.hasOriginFiles() { // The statement that a copy is current ends with the process.
		s.approveRestart("c")
	}
	s.approveRestart("b")
	s.startProcesses("node %s", "d")
	s.waitForStatus("the current format", isUpgraded, validatorNames...)
	var savedHeight uint64
	_, _ = fmt.Sscanf(description, "last saved block: %d", &savedHeight)
	// The block that was certified and not saved precedes the restart block.
	s.requireText(s.runCommand("restart show a"), fmt.Sprintf("latest completed restart: block %d\n", savedHeight+2))

	s.waitUntil("every payment's confirmation", func() error {
		// On a slow machine the load outgrows a wallet's history. The balances below cover the payments that have left it.
		counts, prunableCount := p.countByStatus(), 0
		for _, ids := range p.ids {
			prunableCount += max(0, len(ids)-client.DefaultHistoryLimit)
		}
		if counts[""] <= prunableCount {
			delete(counts, "")
		}
		if len(counts) != 1 || counts[client.StatusConfirmed] == 0 {
			return fmt.Errorf("payments are %v", counts)
		}
		return nil
	})
	s.runCommand("wallet pay %s 12.50 --id early --wallet dia", p.accounts["ada"])
	s.requireRefusal("--repeat", "wallet pay-list week.csv --payout week --id week --wallet dia") // The latest list has paid ben.
	s.requireText(s.runCommand("wallet pay-list week.csv --payout week --id week --repeat --wallet dia"), "1 of 2 rows paid now")
	p.recordPayment("dia", "cem", "week", 20_00)
	if old.format < chain.Format4 { // The proposal opens, and must be made again.
		s.requireRefusal("make a new one", "office approve open.proposal --key second.key --yes")
		s.runCommand("office issue %s 5 --proposal renewed.proposal --key first.key --yes", p.accounts["cem"])
		s.executeProposal("renewed.proposal")
	} else {
		s.executeProposal("open.proposal")
	}
	p.balances["cem"] += 5_00
	s.runCommand("wallet pay %s 3 --id late --wallet ada", p.accounts["dia"])
	p.recordPayment("ada", "dia", "late", 3_00)
	for _, wallet := range wallets {
		s.requireBalance(wallet, p.balances[wallet])
	}

	s.runCommand("wallet receipt early early.receipt --wallet dia")
	s.runCommand("wallet receipt late late.receipt --wallet ada")
	s.runCommand("verify old.chain")
	for _, file := range []string{"old.chain", "new.chain"} {
		s.runCommand("export chain %s --key auditor.key", file)
	}
	for _, file := range []string{"old.receipt", "early.receipt", "late.receipt", "old.chain", "new.chain"} {
		s.runCommand("verify %s", file)
	}
	s.requireText(s.runCommand("export supply --chain old.chain"), "4005.00")

	// A validator replays both formats from its own log, and one with an empty disk fetches them.
	s.killProcesses("c")
	snapshots, err := filepath.Glob(s.getPath("c/data/snapshot-*"))
	s.requireNoError(err)
	for _, path := range snapshots {
		s.requireNoError(os.Remove(path))
	}
	s.startProcesses("node %s", "c")
	s.waitForStatus("the replay", isReady, "c")
	s.wipeValidators("d")
	s.waitForStatus("the whole chain", func(status node.Status) bool { return status.Ready && !status.Replica.Backfilling }, "d")
	s.runCommand("storage verify d/data")
}

func TestEndToEndLocalNetworkOfAReleaseContinues(t *testing.T) {
	runForEachRelease(t, func(_ *testing.T, s *site, old release) { s.continueLocalNetwork(old.getExecutable) })
}

func TestEndToEndLocalNetworkContinuesThroughEveryRelease(t *testing.T) {
	t.Parallel()
	var executables []func() (string, error)
	for _, old := range append(slices.Clone(releases), stagedRelease) {
		executables = append(executables, old.getExecutable)
	}
	newSite(t, executables[0]).continueLocalNetwork(executables...)
}

// continueLocalNetwork makes one payment with each of the earlier executables, and one with the current one.
func (s *site) continueLocalNetwork(earlier ...func() (string, error)) {
	s.environment = []string{"MIXLEDGER_PASSPHRASE=localnet", "MIXLEDGER_WALLET=local/wallet-1"}
	expected := chain.GetDefaultParameters("")
	for index, getExecutable := range append(earlier, getCurrentExecutable) {
		s.installRelease(getExecutable)
		s.startProcesses("localnet --validators 4 --wallets 2 --directory %s", "local")
		s.waitUntil("the local network", func() error {
			if log, _ := os.ReadFile(s.getPath("local.log")); strings.Count(string(log), "validators are ready") <= index {
				return errors.New(string(log))
			}
			return nil
		})
		s.startProcess("wallet", "wallet run")
		s.waitUntil("a payment", func() error {
			_, err := s.tryCommand("wallet pay %s 1 --id payment-%d", ledger.FormatAccount(1), index)
			return err
		})
		if index == len(earlier) {
			s.requireBalance("local/wallet-1", 100_000_000-uint64(index+1)*1_00)
			for number := range index + 1 {
				s.runCommand("wallet receipt payment-%d %[1]d.receipt", number)
				s.runCommand("verify %d.receipt --genesis local/wallet-1/genesis.json", number)
			}
		}
		// Format 1 takes today's defaults at the restart, and a later one keeps its parameters.
		roster := s.runCommand("roster show local/validator-000")
		if _, parameters, found := strings.Cut(roster, " with the parameters "); found && index < len(earlier) && !strings.Contains(roster, "format 1 ") {
			expected = chain.Parameters{}
			s.requireNoError(json.NewDecoder(strings.NewReader(parameters)).Decode(&expected))
		}
		if index == len(earlier) {
			encoded, err := json.MarshalIndent(expected, "", "  ")
			s.requireNoError(err)
			s.requireText(roster, fmt.Sprintf("format %d with the parameters %s", chain.CurrentFormat, encoded))
		}
		s.killProcesses("wallet")
		s.processes["local"].Stop(stepTimeout)
	}
}
