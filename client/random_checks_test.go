package client

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
)

// checkLiveness ends the faults and runs one device at a time, because copies share a device key and so a session.
func (m *walletModel) checkLiveness() {
	m.offlineUntil, m.losePacketsUntil, m.haltUntil = time.Time{}, time.Time{}, time.Time{}
	m.n.Update(func() { m.loseRepliesUntil = time.Time{} })
	for _, device := range m.devices {
		if m.runLocked(func() { device.store.failCountdown = 0 }); device != m.current {
			m.closeDevice(device)
		}
	}
	m.waitForFinalStatuses(m.current)
	for _, device := range m.devices {
		if !device.isRetired && device != m.current {
			m.waitForFinalStatuses(device)
		}
	}
}

// waitForFinalStatuses gives each open code and delayed payment of device a user action, and closes device afterwards.
func (m *walletModel) waitForFinalStatuses(device *modelDevice) {
	m.ensureOpen(device)
	defer m.closeDevice(device)
	for start := time.Now(); ; m.advanceTime(slotLength) {
		var open []string
		isReplaced := device.GetHealth().IsReplaced
		if isReplaced && !m.hasForeignEntry(device) {
			m.runLocked(func() {
				m.findings["replaced-without-cause"] = fmt.Sprintf("device %d signed every executed transaction", device.id)
			})
		}
		for index, payment := range device.ListPayments() {
			if payment.Status.IsFinal() || isReplaced {
				continue
			}
			open = append(open, fmt.Sprintf("device %d: %s is %s, cancel requested %v", device.id, payment.Key, payment.Status, payment.CancelRequested))
			switch {
			case payment.LeavesAt.IsZero() && (payment.Code == "" && !payment.NeedsCode || payment.IsSentDirectly || payment.CancelRequested):
			case index%2 == 0 || !payment.LeavesAt.IsZero():
				m.runLocked(func() { m.logf("  device %d SendDirectly %s", device.id, payment.Key) })
				_, _ = device.SendDirectly(payment.Key)
			default:
				m.runLocked(func() { m.logf("  device %d Cancel %s", device.id, payment.Key) })
				_, _ = device.Cancel(payment.Key)
			}
		}
		executed, timeout := m.n.ListExecuted(0), livenessTimeout
		if len(open) == 0 && m.mode == modeAged {
			// A seller pages back through the entries that drop-records adds after its code, about 7 in two packets.
			timeout += time.Duration(2*len(executed)/5) * slotLength
		}
		for _, carried := range m.seller.ListCarried() {
			isExecuted := slices.ContainsFunc(executed, func(t ledger.ExecutedTransaction) bool { return t.ID.String() == carried.ID })
			// TestKnownIssueCodeOfAnotherKeyGetsNoOutcome covers a code whose key was replaced before it executed.
			if !carried.Status.IsFinal() && (isExecuted || !m.hasReplacedKey(carried.ID)) {
				open = append(open, fmt.Sprintf("seller: code %s is %s", carried.ID, carried.Status))
			}
		}
		if len(open) == 0 {
			return
		}
		if time.Since(start) > timeout {
			m.runLocked(func() {
				m.findings["liveness/"+strings.Trim(strings.Fields(open[0])[0], ":")] = strings.Join(open, "; ")
			})
			return
		}
	}
}

// hasForeignEntry reports whether the account has executed a transaction that device did not sign.
func (m *walletModel) hasForeignEntry(device *modelDevice) bool {
	executed := m.n.ListExecuted(0)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return (len(m.devices) > 1 || m.mode == modeAged) && slices.ContainsFunc(executed, func(transaction ledger.ExecutedTransaction) bool {
		signing := m.signings[transaction.ID.String()]
		return signing == nil || signing.device != device
	})
}

func (m *walletModel) hasReplacedKey(transactionID string) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if device := m.querySigners[transactionID]; device != nil {
		return device.accountSeed != m.accountSeed
	}
	signing := m.signings[transactionID]
	return signing != nil && signing.device.accountSeed != m.accountSeed
}

func (m *walletModel) findOrder(key string) *modelOrder {
	return m.orders[slices.IndexFunc(m.orders, func(order *modelOrder) bool { return order.Key == key })]
}

// ensureOpen reopens a device that is closed or whose store has failed.
func (m *walletModel) ensureOpen(device *modelDevice) {
	if !device.isOpen || readWallet(device.testPhone, func(w *wallet) bool { return w.hasFailed() }) {
		m.openDevice(device)
	}
}

// rowExecution is a row's outcome in one transaction.
type rowExecution struct {
	sequence uint64
	outcome  ledger.Outcome
	deviceID int // of the first signer
}

// explainsReason reports whether device may report reason without a transaction of its own. Only the execution of
// another device counts as an earlier one.
func (e rowExecution) explainsReason(device *modelDevice, reason Reason) bool {
	status, own := convertOutcome(e.outcome)
	return reason == own || e.outcome.IsFirstExecution() && e.deviceID != device.id &&
		reason == map[Status]Reason{StatusConfirmed: ReasonAlreadyPaid, StatusRejected: ReasonAlreadyRejected}[status]
}

// checkSafety delivers every transaction that any device has stored, and then compares all reports with the ledger.
func (m *walletModel) checkSafety() {
	for _, device := range m.devices {
		m.closeDevice(device)
	}
	for _, id := range slices.Sorted(maps.Keys(m.signings)) {
		if batch, err := m.n.State.Check(m.signings[id].signed); err == nil {
			m.n.Update(func() { m.n.Pool.Add(batch) })
		}
	}
	m.logf("every stored transaction is delivered")
	m.advanceTime(2 * slotLength)
	executions, outcomes := map[rowID][]rowExecution{}, map[string]ledger.Outcome{}
	for _, transaction := range m.n.ListExecuted(0) {
		signing := m.signings[transaction.ID.String()]
		if len(transaction.Outputs) == 0 {
			continue
		} else if signing == nil {
			m.findings["unstored-transaction"] = fmt.Sprint("sequence ", transaction.Sequence)
			continue
		}
		m.logf("ledger: sequence %d, %d rows from %v, device %d", transaction.Sequence, len(signing.rows), signing.rows[0], signing.device.id)
		for offset, id := range signing.rows {
			outcomes[fmt.Sprint(transaction.ID, " ", id)] = transaction.Outcomes[offset]
			executions[id] = append(executions[id], rowExecution{transaction.Sequence, transaction.Outcomes[offset], signing.device.id})
		}
	}
	paidCounts := map[rowID]int{}
	for id, rowExecutions := range executions {
		for _, execution := range rowExecutions {
			if execution.outcome == ledger.OutcomeConfirmed {
				paidCounts[id]++
			}
		}
		if paidCounts[id] > 1 {
			m.findings["double-payment"] = fmt.Sprintf("row %v executed as %v", id, rowExecutions)
		}
	}
	for _, final := range m.finals {
		description := fmt.Sprintf("device %d reported row %v as %s, and it executed as %v", final.device.id, final.id, final.row.Status, executions[final.id])
		outcome, hasExecuted := outcomes[fmt.Sprint(final.row.TransactionID, " ", final.id)]
		switch _, reason := convertOutcome(outcome); {
		case final.row.Reason == ReasonWalletReplaced: // It claims only that this device's transactions never pay the row.
			isOwnPayment := func(e rowExecution) bool {
				return e.outcome == ledger.OutcomeConfirmed && e.deviceID == final.device.id
			}
			if slices.ContainsFunc(executions[final.id], isOwnPayment) {
				m.findings["false-dismissed"] = description
			}
		case final.row.TransactionID == "" && !slices.ContainsFunc(executions[final.id], func(e rowExecution) bool { return e.explainsReason(final.device, final.row.Reason) }),
			final.row.TransactionID != "" && (!hasExecuted || reason != final.row.Reason):
			m.findings["false-outcome"] = description
		case (final.row.Status == StatusConfirmed) != (paidCounts[final.id] > 0):
			m.findings["false-"+string(final.row.Status)] = description
		}
	}
	m.checkSeller(outcomes)
}

// checkSeller takes the outcomes by transaction ID and row.
func (m *walletModel) checkSeller(outcomes map[string]ledger.Outcome) {
	for _, carried := range m.seller.ListCarried() {
		if carried.IsQuery || !carried.Status.IsFinal() {
			continue
		}
		id, expected := m.signings[carried.ID].rows[0], StatusCancelled
		if outcome, found := outcomes[fmt.Sprint(carried.ID, " ", id)]; found {
			expected, _ = convertOutcome(outcome)
		}
		order := m.findOrder(id.key)
		if expected != carried.Status || carried.Output != order.Outputs[0] || carried.SaleID != "" && carried.SaleID != order.sale.ID {
			m.findings["false-seller-status"] = fmt.Sprintf("the seller shows %s for %v, and the ledger has %s", carried.Status, id, expected)
		}
	}
}
