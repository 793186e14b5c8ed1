package walletweb

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet"
)

// This model has a user who owes people money, forgets what is paid, and makes slips. Its oracles read the ledger:
//
//   - No debt is paid twice, unless the user has said yes to a question that showed its recipient or a gap.
//   - Yes on a review moves no more than the review's total.
//   - Every status agrees with the ledger.
//   - At the end, the user can pay every debt that is left.
//
// Each debt has amounts of its own, so a row of the ledger names its debt. random_entries_test.go has the two interfaces.

var (
	debtFirstSeed = flag.Uint64("debt-first-seed", 0, "first seed of TestRandomDebts")
	debtSeedCount = flag.Uint64("debt-seed-count", 12, "number of seeds of TestRandomDebts")
)

const (
	debtOperationCount = 16
	recipientCount     = 6
	mistypedRecipient  = 500_000
	// amountStep separates the amounts of two debts. An edit raises an amount by less.
	amountStep = 100
)

type debt struct {
	recipient uint32
	amount    uint64
	// allowedCount is the number of payments that the ledger may make.
	allowedCount         int
	isMistyped, isEdited bool
	// singleKey is the ID of the debt's single payment, or empty. firstSingleAt is set once the user has entered one.
	singleKey     string
	firstSingleAt time.Time
	hasKeylessRun bool
}

func (d *debt) getOutput() ledger.Output {
	if d.isMistyped {
		return ledger.Output{Recipient: mistypedRecipient + d.recipient, Amount: d.amount}
	}
	return ledger.Output{Recipient: d.recipient, Amount: d.amount}
}

type debtList struct {
	name  string
	debts []*debt
}

type debtModel struct {
	t       *testing.T
	network *phonenet.Network
	random  *rand.Rand
	config  client.Config
	page    *testPage
	backups []client.Config
	debts   []*debt // by amount / amountStep - 1
	lists   []*debtList
	steps   []string
}

func TestRandomDebts(t *testing.T) {
	for seed := *debtFirstSeed; seed < *debtFirstSeed+*debtSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			phonenet.Run(t, 1, phonenet.UseShortDelays, func(t *testing.T, n *phonenet.Network) {
				m := &debtModel{t: t, network: n, random: rand.New(rand.NewPCG(seed, 0))}
				t.Cleanup(func() {
					if t.Failed() {
						t.Log("steps:\n" + strings.Join(m.steps, "\n"))
					}
				})
				m.config = client.Config{Network: must(client.NewNetwork(n.GenesisFile)), HistoryLimit: pickElement(m, []int{0, 3})}
				m.config.Listen = func(receive func(netip.AddrPort, []byte)) (client.Socket, error) {
					return n.OpenSocket(phonenet.Lossless, receive), nil
				}
				m.openNewPhone(phonenet.GetAccountSeed(0), true)
				for range debtOperationCount {
					m.runOperation()
					m.checkLedger()
				}
				m.payRemainingDebts()
			})
		})
	}
}

func pickElement[T any](m *debtModel, values []T) T { return values[m.random.IntN(len(values))] }

func (m *debtModel) drawChance(percent int) bool { return m.random.IntN(100) < percent }

func (m *debtModel) logStep(format string, arguments ...any) {
	m.steps = append(m.steps, time.Now().Format(time.TimeOnly)+" "+fmt.Sprintf(format, arguments...))
}

func (m *debtModel) openWallet(config client.Config) {
	if m.page != nil {
		must(0, m.page.session.Close())
	}
	m.config, m.page = config, openPage(m.t, config)
	m.network.WaitUntil("the wallet is ready", time.Hour, func() bool {
		health := m.page.session.Client.GetHealth()
		return health.Ready || health.IsReplaced
	})
}

func (m *debtModel) openNewPhone(seed [32]byte, isSeedGenerated bool) {
	config, credentials := m.config, client.NewCredentials()
	credentials.AccountSeed, credentials.Enrolled, credentials.Restored, credentials.IsSeedGenerated = seed, true, true, isSeedGenerated
	credentials.Token = must(phonenet.GetIssuer().IssueUnblinded(credentials.GetDevicePublicKey()))
	config.Credentials, config.Store = credentials, new(client.MemoryStore)
	m.openWallet(config)
}

func (m *debtModel) restoreFromPhrase() {
	m.logStep("restore from the phrase")
	m.openNewPhone(m.config.Credentials.AccountSeed, false)
}

func (m *debtModel) addDebt(recipient uint32) *debt {
	added := &debt{recipient: recipient, amount: uint64(len(m.debts)+1) * amountStep, allowedCount: 1}
	m.debts = append(m.debts, added)
	return added
}

func (m *debtModel) runOperation() {
	switch choice := m.random.IntN(100); {
	case choice < 18 || len(m.lists) == 0:
		list := &debtList{name: fmt.Sprint("week-", len(m.lists))}
		for _, index := range m.random.Perm(recipientCount)[:1+m.random.IntN(3)] {
			list.debts = append(list.debts, m.addDebt(uint32(1+index)))
			m.debts[len(m.debts)-1].isMistyped = m.drawChance(20)
		}
		m.lists = append(m.lists, list)
		m.payList(list)
	case choice < 50:
		list := pickElement(m, m.lists)
		m.editList(list)
		m.payList(list)
	case choice < 57:
		m.paySingly(m.addDebt(uint32(1 + m.random.IntN(recipientCount))))
	case choice < 70:
		m.paySingly(pickElement(m, m.debts))
	case choice < 79:
		m.restoreFromPhrase()
	case choice < 83:
		m.logStep("replace the key")
		seed := m.config.Credentials.AccountSeed
		seed[0]++
		m.network.ReplaceKey(0, seed)
		m.backups = nil
		m.openNewPhone(seed, true)
	case choice < 89:
		m.makeBackup()
	case choice < 95 && len(m.backups) > 0:
		index := m.random.IntN(len(m.backups))
		m.logStep("open backup %d", index)
		backup := m.backups[index]
		m.backups = slices.Delete(m.backups, index, index+1)
		m.openWallet(backup)
	default:
		m.logStep("restart after a pause")
		must(0, m.page.session.Close())
		time.Sleep(pickElement(m, []time.Duration{time.Second, 70 * time.Minute}))
		m.openWallet(m.config)
	}
}

func (m *debtModel) makeBackup() {
	m.logStep("make backup %d", len(m.backups))
	backup := m.config
	backup.Store = new(client.MemoryStore)
	must(0, backup.Store.Commit(must(m.config.Store.Load())))
	m.backups = append(m.backups, backup)
}

// editList makes the changes that a file gets between two runs.
func (m *debtModel) editList(list *debtList) {
	m.random.Shuffle(len(list.debts), func(a, b int) { list.debts[a], list.debts[b] = list.debts[b], list.debts[a] })
	for _, row := range list.debts {
		row.isMistyped = row.isMistyped && m.drawChance(40)
		// The wallet compares a single payment only with an equal amount.
		if row.firstSingleAt.IsZero() && m.drawChance(7) {
			row.amount, row.isEdited = row.amount+1, true
		}
	}
	recipient := uint32(1 + m.random.IntN(recipientCount))
	isListed := slices.ContainsFunc(list.debts, func(row *debt) bool { return row.recipient == recipient })
	if len(list.debts) < 4 && !isListed && m.drawChance(25) {
		list.debts = append(list.debts, m.addDebt(recipient))
	} else if len(list.debts) > 1 && m.drawChance(15) {
		list.debts = list.debts[1:]
	}
}

func (m *debtModel) payList(list *debtList) {
	attempt := entry{debts: list.debts, isList: true, name: list.name}
	switch choice := m.random.IntN(10); {
	case choice < 3:
		attempt.name = fmt.Sprint(list.name, "-copy-", len(m.steps))
	case choice < 5:
		attempt.name = "" // Every file has the same name.
	case choice < 6:
		attempt.name = pickElement(m, m.lists).name
	}
	m.enterAndSettle(attempt)
}

// paySingly makes none of the repeats that docs/client.md calls two debts: under another ID, or without one after an hour.
func (m *debtModel) paySingly(owed *debt) {
	if owed.isEdited {
		return
	}
	if owed.firstSingleAt.IsZero() {
		if owed.firstSingleAt = time.Now(); m.drawChance(50) {
			owed.singleKey = fmt.Sprint("invoice-", owed.amount)
		}
	}
	attempt := entry{debts: []*debt{owed}}
	switch isRecent := time.Since(owed.firstSingleAt) < client.RepeatWindow/2; {
	case owed.singleKey != "" && !owed.hasKeylessRun && (!isRecent || m.drawChance(70)):
		attempt.name = owed.singleKey
	case isRecent:
		owed.hasKeylessRun = true
	default:
		return
	}
	owed.isMistyped = false
	m.enterAndSettle(attempt)
}

// enterAndSettle enters attempt, perhaps with a mishap before its outcome, and checks the statuses.
func (m *debtModel) enterAndSettle(attempt entry) {
	if m.page.session.Client.GetHealth().IsReplaced {
		m.restoreFromPhrase()
	}
	spentBefore := m.sumPaid()
	reviewedTotal, isReviewed := m.enterPayment(attempt)
	time.Sleep(time.Duration(m.random.IntN(15)) * time.Second)
	switch choice := m.random.IntN(100); {
	case choice < 10:
		m.restoreFromPhrase()
	case choice < 15:
		m.logStep("restart")
		m.openWallet(m.config)
	case choice < 20:
		m.makeBackup()
	case choice < 27:
		m.logStep("cancel")
		for _, payment := range m.page.session.Client.ListPayments() {
			_, _ = m.page.session.Cancel(payment.Key) // A replaced wallet refuses.
		}
	}
	m.waitForOutcomes()
	if moved := m.sumPaid() - spentBefore; isReviewed && moved > reviewedTotal {
		m.t.Fatalf("the review showed %d, and %d has moved", reviewedTotal, moved)
	}
}

func (m *debtModel) waitForOutcomes() {
	m.network.WaitUntil("every payment is final", 4*time.Hour, func() bool {
		health := m.page.session.Client.GetHealth()
		return health.QueuedRows == 0 || health.IsReplaced
	})
	time.Sleep(2 * phonenet.SlotLength) // The last packet of a lost phone executes.
}

// visitRows calls visit for each executed row of the account.
func (m *debtModel) visitRows(visit func(transactionID string, output ledger.Output, isPaid bool)) {
	for _, transaction := range m.network.ListExecuted(0) {
		for index, output := range transaction.Outputs {
			visit(transaction.ID.String(), output, transaction.Outcomes[index] == ledger.OutcomeConfirmed)
		}
	}
}

func (m *debtModel) countPayments() map[*debt]int {
	counts := make(map[*debt]int)
	m.visitRows(func(_ string, output ledger.Output, isPaid bool) {
		if isPaid {
			counts[m.debts[output.Amount/amountStep-1]]++
		}
	})
	return counts
}

func (m *debtModel) sumPaid() (total uint64) {
	m.visitRows(func(_ string, output ledger.Output, isPaid bool) {
		if isPaid {
			total += output.Amount
		}
	})
	return total
}

func (m *debtModel) checkLedger() {
	m.waitForOutcomes()
	for owed, count := range m.countPayments() {
		if count > owed.allowedCount {
			m.t.Fatalf("the debt %v is paid %d times, expected at most %d", owed.getOutput(), count, owed.allowedCount)
		}
	}
	payers := make(map[ledger.Output][]string)
	m.visitRows(func(transactionID string, output ledger.Output, isPaid bool) {
		if isPaid {
			payers[output] = append(payers[output], transactionID)
		}
	})
	for _, payment := range m.page.session.Client.ListPayments() {
		for _, row := range payment.Rows {
			paidBy := payers[ledger.Output{Recipient: row.Recipient.GetIndex(), Amount: row.Amount}]
			if row.Status == client.StatusConfirmed && len(paidBy) == 0 || wallet.IsUnpaid(row) && slices.Contains(paidBy, row.TransactionID) {
				m.t.Fatalf("payment %q has the row %+v, which the ledger has paid in %q", payment.Key, row, paidBy)
			}
		}
	}
}

func (m *debtModel) payRemainingDebts() {
	m.restoreFromPhrase()
	counts := m.countPayments()
	attempt := entry{isList: true, name: "remainder", isTruthful: true}
	for _, owed := range m.debts {
		if owed.isMistyped = false; counts[owed] == 0 {
			attempt.debts = append(attempt.debts, owed)
		}
	}
	if len(attempt.debts) > 0 {
		m.enterByCommand(attempt)
	}
	if m.checkLedger(); len(m.countPayments()) != len(m.debts) {
		m.t.Fatalf("%d of %d debts are paid", len(m.countPayments()), len(m.debts))
	}
}
