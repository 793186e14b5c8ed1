package wallet

import (
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/ledger"
)

// commandLine is one pay or pay-list command.
type commandLine struct {
	outputs          []ledger.Output
	isList, isRepeat bool
	id, file         string
}

// commandModel is a user who types any commands, and runs earlier ones again. Unlike listModel, it has no notion of
// the user's intent. The oracle is the guide's rule: pay without --id pays no row that the ledger has credited in the
// last hour, and an ID or a file's name credits an account at most once.
type commandModel struct {
	listModel
	lines      []commandLine
	creditedAt map[ledger.Output]time.Time
	isCredited map[string]bool // by key and account
}

// commandOperationCount makes more payments than the default history holds.
const commandOperationCount = 150

// buildCommandOrder returns what cmd/mixledger sends for line.
func (m *commandModel) buildCommandOrder(line commandLine) Order {
	order := Order{Key: line.id, Outputs: line.outputs, IsList: line.isList, IsRepeat: line.isRepeat, IsRetry: true}
	if line.id == "" && line.isList {
		order.NameListAfterFile(line.file)
	} else if line.id == "" {
		order.Key, order.IsKeyNew, order.MayBeRerun, order.IsRetry = m.drawKey(), true, true, false
	}
	return order
}

func (m *commandModel) drawLine() commandLine {
	line := commandLine{isList: m.random.IntN(3) > 0, file: fmt.Sprint(m.random.IntN(8), ".csv")}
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

func (m *commandModel) checkOrder(order Order) {
	startTime := time.Now()
	credited, _, _ := m.runOrder(order) // A refusal credits nothing.
	for _, row := range credited {
		const proofDelay = time.Minute // between the wallet's outcome and creditedAt
		if order.MayBeRerun && startTime.Sub(m.creditedAt[row]) < client.RepeatWindow-proofDelay {
			m.reportViolation("%v is paid twice within an hour", row)
		}
		key := fmt.Sprint(order.Key, " ", row.Recipient)
		if m.isCredited[key] {
			m.reportViolation("the ID %s pays %v twice", order.Key, row)
		}
		m.isCredited[key], m.creditedAt[row] = true, time.Now()
	}
}

func (m *commandModel) runCommand() {
	switch operation := m.random.IntN(20); {
	case operation < 5 || len(m.lines) == 0:
		m.checkOrder(m.buildCommandOrder(m.drawLine()))
	case operation < 12:
		m.checkOrder(m.buildCommandOrder(pickElement(m.randomRun, m.lines)))
	case operation < 14:
		if order, err := m.payer.PrepareRetry(pickElement(m.randomRun, m.payer.Client.ListPayments()).Key, nil); err == nil {
			order.PaysCancelled = m.random.IntN(2) == 0
			m.checkOrder(order)
		}
	case operation < 16:
		edited := pickElement(m.randomRun, m.lines)
		edited.outputs = m.drawLine().outputs
		if edited.isList {
			m.checkOrder(m.buildCommandOrder(edited))
		}
	case operation < 19:
		m.setBalance(pickElement(m.randomRun, []uint64{0, 15, 1000, 1000}))
	default:
		m.payer.reopenAfter(client.RepeatWindow * 2 / 3)
	}
}

func TestRandomCommands(t *testing.T) {
	runSeeds(t, func(run *randomRun) {
		model := &commandModel{creditedAt: map[ledger.Output]time.Time{}, isCredited: map[string]bool{}}
		model.listModel = newListModel(run, 1, 3, client.DefaultHistoryLimit)
		for range run.selectOperationCount(commandOperationCount) {
			model.runCommand()
		}
	})
}
