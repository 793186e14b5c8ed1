package wallet

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/ledger"
)

// commandLine is one pay or pay-list command.
type commandLine struct {
	outputs          []ledger.Output
	isList, isRepeat bool
	id               string
}

// commandModel is a user who types any commands, and runs earlier ones again. Unlike listModel, it has no notion of
// the user's intent. The oracle is the guide's rule: a command without --id pays no row that the ledger has credited
// in the last hour, and one with --id credits an account at most once.
type commandModel struct {
	listModel
	lines      []commandLine
	keys       []string
	creditedAt map[ledger.Output]time.Time
	isCredited map[string]bool // by ID and account
}

// commandOperationCount makes more payments than the default history holds.
const commandOperationCount = 150

// buildCommandOrder returns what cmd/mixledger sends for line.
func (m *commandModel) buildCommandOrder(line commandLine) Order {
	return Order{
		Key: cmp.Or(line.id, m.drawKey()), Outputs: line.outputs, IsList: line.isList, IsRepeat: line.isRepeat,
		HasRandomKey: line.id == "" && !line.isList, MayBeRerun: line.id == "" && line.isList,
	}
}

func (m *commandModel) drawLine() commandLine {
	line := commandLine{isList: m.random.IntN(3) > 0}
	for _, index := range m.random.Perm(3)[:1+m.random.IntN(3)] {
		line.outputs = append(line.outputs, ledger.Output{Recipient: uint32(1 + index), Amount: 10 + m.random.Uint64N(2)})
	}
	if line.isList {
		line.isRepeat = m.random.IntN(3) > 0
	} else {
		line.outputs = line.outputs[:1]
	}
	if m.random.IntN(4) == 0 {
		line.id = m.drawKey()
	}
	m.lines = append(m.lines, line)
	return line
}

// runOrder pays order, and calls checkCredit for each row that the ledger credits.
func (m *commandModel) runOrder(order Order, checkCredit func(ledger.Output)) {
	balances := make(map[uint32]uint64)
	for _, row := range order.Outputs {
		balances[row.Recipient] = m.readBalance(row.Recipient)
	}
	_, err := m.payer.executeCommand(Command{Action: ActionPay, Order: order})
	m.logStep(time.Now().Format(time.TimeOnly), fmt.Sprintf("%+v", order), err)
	if err != nil {
		return
	}
	m.keys = append(m.keys, order.Key)
	switch m.random.IntN(8) {
	case 0:
		must(m.payer.Cancel(order.Key))
	case 1:
		m.reopenPayer(must(m.config.Store.Load()))
	}
	m.waitWhileInProgress(m.payer, order.Key)
	for _, row := range order.Outputs {
		if m.readBalance(row.Recipient) != balances[row.Recipient] {
			checkCredit(row)
			m.creditedAt[row] = time.Now()
		}
	}
}

func (m *commandModel) runLine(line commandLine) {
	startTime := time.Now()
	m.runOrder(m.buildCommandOrder(line), func(row ledger.Output) {
		const proofDelay = time.Minute // between the wallet's outcome and creditedAt
		if line.id == "" && startTime.Sub(m.creditedAt[row]) < repeatWindow-proofDelay {
			m.reportViolation("%v is paid twice within an hour", row)
		}
		key := fmt.Sprint(line.id, " ", row.Recipient)
		if line.id != "" && m.isCredited[key] {
			m.reportViolation("the ID %s pays %v twice", line.id, row)
		}
		m.isCredited[key] = true
	})
}

func (m *commandModel) runCommand() {
	switch operation := m.random.IntN(20); {
	case operation < 5 || len(m.keys) == 0:
		m.runLine(m.drawLine())
	case operation < 12:
		m.runLine(pickElement(m.randomRun, m.lines))
	case operation < 14:
		if order, err := m.payer.PrepareRetry(pickElement(m.randomRun, m.keys), ""); err == nil {
			order.IsRepeat = m.random.IntN(2) == 0
			m.runOrder(order, func(ledger.Output) {})
		}
	case operation < 16:
		order := m.buildOrder(slices.Clone(pickElement(m.randomRun, m.lines).outputs))
		order.Corrects = pickElement(m.randomRun, m.keys)
		if order, _, err := m.payer.PrepareCorrection(order); err == nil {
			m.runOrder(order, func(ledger.Output) {})
		}
	case operation < 19:
		m.setBalance(pickElement(m.randomRun, []uint64{0, 15, 1000, 1000}))
	default:
		records := must(m.config.Store.Load())
		m.network.Require(m.payer.Client.Close())
		time.Sleep(repeatWindow * 2 / 3)
		m.reopenPayer(records)
	}
}

func TestRandomCommands(t *testing.T) {
	runSeeds(t, func(run *randomRun) {
		model := &commandModel{creditedAt: map[ledger.Output]time.Time{}, isCredited: map[string]bool{}}
		model.listModel = listModel{randomRun: run, config: buildPhoneConfig(run.network, 0)}
		model.config.HistoryLimit = pickElement(run, []int{1, 3, client.DefaultHistoryLimit})
		model.payer = openSession(run.T, model.config, false)
		model.bank = openSession(run.T, buildPhoneConfig(run.network, bankAccount), false)
		model.setBalance(25)
		for range run.selectOperationCount(commandOperationCount) {
			model.runCommand()
		}
	})
}
