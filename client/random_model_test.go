package client

import (
	"crypto/ed25519"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/internal/ledger"
)

type modelOrder struct {
	Order
	isCode bool
	sale   Sale
}

type modelDevice struct {
	*testPhone
	id                int
	store             *observedStore
	isOpen, isRetired bool
	accountSeed       [32]byte
}

type modelBackup struct {
	records     map[string][]byte
	credentials Credentials
}

type modelCode struct {
	text  string
	order *modelOrder
}

type rowID struct {
	key   string
	index int
}

// signingEvent is the state of the first device that stored a transaction.
type signingEvent struct {
	device *modelDevice
	signed ledger.Transaction
	rows   []rowID
}

type finalEvent struct {
	device *modelDevice
	id     rowID
	row    Row
}

// observedStore reports each durable commit, and fails the commit at which failCountdown reaches zero.
type observedStore struct {
	MemoryStore
	model            *walletModel
	device           *modelDevice
	failCountdown    int
	appliesOnFailure bool
}

func (s *observedStore) Commit(changes map[string][]byte) (err error) {
	s.model.mutex.Lock()
	defer s.model.mutex.Unlock()
	if s.failCountdown--; s.failCountdown == 0 {
		if err = errInjected; !s.appliesOnFailure {
			return err
		}
	}
	_ = s.MemoryStore.Commit(changes)
	records, _ := s.Load()
	s.model.observeCommit(s.device, records, changes)
	return err
}

type walletModel struct {
	n           *testNetwork
	mode        copyMode
	seed        uint64
	devices     []*modelDevice
	current     *modelDevice
	seller      *testPhone
	backups     []modelBackup
	orders      []*modelOrder
	codes       []modelCode
	accountSeed [32]byte
	clockError  atomic.Int64 // of every device, as a time.Duration
	// Faults last until these times. The network's mutex guards loseRepliesUntil.
	offlineUntil, losePacketsUntil, loseRepliesUntil, haltUntil time.Time

	mutex        sync.Mutex
	signings     map[string]*signingEvent // by transaction ID
	querySigners map[string]*modelDevice  // by Carried.ID
	finals       map[string]finalEvent    // by device and row
	// findings maps a class to an example.
	findings map[string]string
	trace    []string
}

func (m *walletModel) logf(format string, arguments ...any) {
	m.trace = append(m.trace, fmt.Sprintf("%6.1fs ", time.Since(m.n.Chain.Genesis.Time).Seconds())+fmt.Sprintf(format, arguments...))
}

func (m *walletModel) runLocked(change func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change()
}

func (m *walletModel) observeCommit(device *modelDevice, records, changes map[string][]byte) {
	for _, key := range slices.Sorted(maps.Keys(changes)) {
		var transaction orderbook.Transaction
		if !strings.HasPrefix(key, transactionPrefix) || decodeRecord(key, changes[key], &transaction) != nil {
			continue
		}
		id := transaction.Signed.ComputeID().String()
		if m.signings[id] != nil {
			continue
		}
		event := &signingEvent{device: device, signed: transaction.Signed}
		for _, span := range transaction.Spans {
			var owner orderbook.Order
			_ = decodeRecord(key, records[formatRecordKey(paymentPrefix, span.Order)], &owner)
			for offset := range span.RowCount {
				event.rows = append(event.rows, rowID{owner.Key, span.FirstRow + offset})
			}
		}
		m.signings[id] = event
		m.logf("    device %d signs sequence %d: %d rows from %v", device.id, transaction.Sequence, len(event.rows), event.rows[0])
	}
}

func (m *walletModel) observePayment(device *modelDevice, payment Payment) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index, row := range payment.Rows {
		id := rowID{payment.Key, index}
		finalKey := fmt.Sprint(device.id, id)
		if row.Reason == ReasonKeyMayBeForgotten { // It says nothing about the money, and Pay may enter the row again.
			continue
		}
		if earlier, found := m.finals[finalKey]; found && earlier.row.Status != row.Status {
			m.findings["final-status-changed"] = fmt.Sprintf("row %v changed from %s to %s", id, earlier.row.Status, row.Status)
		} else if !found && row.Status.IsFinal() {
			m.finals[finalKey] = finalEvent{device, id, row}
			if index == 0 {
				m.logf("    device %d reports %v %s", device.id, id, row.Status)
			}
		}
	}
}

// addDevice makes a device with records the current one. credentials is nil for a new device key.
func (m *walletModel) addDevice(records map[string][]byte, credentials *Credentials) *modelDevice {
	if m.current != nil && m.mode != modeConcurrent {
		m.closeDevice(m.current)
		m.current.isRetired = true
	}
	link := []string{lossless, lossless, "3g", "2g"}[m.seed/6%4]
	device := &modelDevice{testPhone: m.n.newPhone(0, link), id: len(m.devices), accountSeed: m.accountSeed}
	device.store = &observedStore{model: m, device: device}
	device.store.records = maps.Clone(records)
	device.config.Store, device.config.HistoryLimit = device.store, []int{1000, 1000, 5}[m.seed/24%3]
	device.config.OnUpdate = func(payment Payment) { m.observePayment(device, payment) }
	device.config.WallClock = func() time.Time { return time.Now().Add(time.Duration(m.clockError.Load())) }
	if device.config.Credentials.AccountSeed = m.accountSeed; credentials != nil {
		device.config.Credentials = *credentials
	}
	m.devices, m.current = append(m.devices, device), device
	return device
}

func (m *walletModel) closeDevice(device *modelDevice) {
	if device.isOpen {
		_ = device.Close()
	}
	device.Client, device.isOpen = nil, false
}

func (m *walletModel) openDevice(device *modelDevice) {
	m.closeDevice(device)
	m.runLocked(func() { device.store.failCountdown = 0 })
	device.start()
	device.isOpen = true
}

// advanceTime applies the faults once per second.
func (m *walletModel) advanceTime(duration time.Duration) {
	for end := time.Now().Add(duration); ; time.Sleep(time.Second) {
		synctest.Wait()
		now := time.Now()
		m.n.Update(func() {
			m.n.IsHalted, m.n.Validators[0].IsCensoring = now.Before(m.haltUntil), now.Before(m.losePacketsUntil)
			for _, device := range m.devices {
				if device.socket != nil {
					device.socket.IsOffline = now.Before(m.offlineUntil)
				}
			}
		})
		if !now.Before(end) {
			return
		}
	}
}

// selectRecent prefers the last elements of values.
func selectRecent[T any](values []T, selector int) (value T, found bool) {
	if len(values) == 0 {
		return value, false
	}
	count := min(len(values), []int{1, 2, 4, 1000}[selector%4])
	return values[len(values)-1-selector/4%count], true
}

// addOrder creates an order. Some rows are rejected, and some orders have the outputs of an earlier one.
func (m *walletModel) addOrder(rowCount, selector int) *modelOrder {
	order := &modelOrder{Order: Order{Key: fmt.Sprint("order-", len(m.orders)), IsRepeat: true}}
	for index := range rowCount {
		output := newOutput(uint32(10+index), uint64(1+len(m.orders)))
		switch (selector + index) % 23 {
		case 0:
			output.Recipient = AccountFromIndex(largeAccountCount)
		case 1:
			output.Amount += openingBalance
		case 2, 3:
			output.Amount = 1
		}
		order.Outputs = append(order.Outputs, output)
	}
	m.orders = append(m.orders, order)
	return order
}

func (m *walletModel) recordResult(action string, order *modelOrder, payment Payment, err error) {
	m.runLocked(func() {
		m.logf("  device %d %s %s (%d rows): %s %v", m.current.id, action, order.Key, len(order.Outputs), payment.Status, err)
	})
	if err != nil {
		return
	}
	if payment.Code != "" && !slices.ContainsFunc(m.codes, func(code modelCode) bool { return code.text == payment.Code }) {
		m.codes = append(m.codes, modelCode{payment.Code, order})
	}
	m.observePayment(m.current, payment)
}

func (m *walletModel) submitOrder(order *modelOrder) {
	action, submit := "Pay", m.current.Pay
	if order.isCode {
		action, submit = "SignCode", func(converted Order) (Payment, error) { return m.current.SignCode(converted, order.sale.ID) }
	}
	payment, err := submit(order.Order)
	m.recordResult(action, order, payment, err)
}

func (m *walletModel) selectOpenOrder(selector int, accept func(Payment) bool) (*modelOrder, bool) {
	return selectRecent(slices.DeleteFunc(slices.Clone(m.orders), func(order *modelOrder) bool {
		payment, err := m.current.GetPayment(order.Key)
		return err != nil || payment.Status.IsFinal() || !accept(payment)
	}), selector)
}

// replaceKey retires every device and backup, and starts a device with a new account key.
func (m *walletModel) replaceKey() {
	for _, device := range m.devices {
		m.closeDevice(device)
		device.isRetired = true
	}
	m.haltUntil, m.accountSeed = time.Time{}, generateSecret()
	m.advanceTime(0)
	m.n.ReplaceKey(0, m.accountSeed)
	device := m.addDevice(nil, nil)
	device.config.Credentials.Restored, device.config.Credentials.IsSeedGenerated = true, true
	m.backups = []modelBackup{{credentials: device.config.Credentials}}
	m.openDevice(device)
}

func (m *walletModel) carryCode(code modelCode, selector int) {
	sale := code.order.sale
	if other, _ := selectRecent(m.orders, selector); selector%5 == 0 && other.sale.ID != "" {
		sale = other.sale
	}
	var err error
	if sale.ID == "" {
		_, err = m.seller.Carry(code.text)
	} else {
		_, err = m.seller.CarryForSale(sale, code.text)
	}
	m.runLocked(func() { m.logf("  seller carries %s: %v", code.order.Key, err) })
}

func (m *walletModel) applyOperation(operation randomOperation) {
	first, second, device := operation.first, operation.second, m.current
	m.ensureOpen(device)
	faultEnd := time.Now().Add(time.Duration(5+first%60) * time.Second)
	switch operation.kind {
	case "pay":
		m.submitOrder(m.addOrder(1, first))
	case "pay-burst":
		for index := range 6 + second%4 {
			m.submitOrder(m.addOrder(1, first+index))
		}
	case "pay-list":
		m.submitOrder(m.addOrder([]int{2, 3, 5, 200}[second%4], first))
	case "sell", "sign-code":
		order := m.addOrder(1, first)
		if order.isCode = true; operation.kind == "sell" {
			var err error
			order.sale, err = m.seller.NewSale(order.Outputs[0].Amount)
			m.n.Require(err)
			order.Outputs[0].Recipient = order.sale.Recipient
		}
		m.submitOrder(order)
	case "code-burst":
		// The larger burst exceeds the ledger's window, and about half of its codes are carried at once.
		for index := range []int{4, 12, 12, 70}[second%4] {
			order := m.addOrder(1, first+index)
			order.isCode = true
			m.submitOrder(order)
			if code, found := selectRecent(m.codes, 0); found && code.order == order && (first>>(index%8))&1 == 1 {
				m.carryCode(code, 1)
			}
		}
	case "repeat":
		if order, found := selectRecent(m.orders, first); found {
			// An order without a sale can be repeated by the other method.
			if second%4 == 0 && order.sale.ID == "" && len(order.Outputs) == 1 {
				order.isCode = !order.isCode
			}
			m.submitOrder(order)
		}
	case "carry":
		if code, found := selectRecent(m.codes, first); found {
			m.carryCode(code, second)
		}
	case "carry-balance":
		sign := []func() (string, error){device.SignBalanceCode, device.SignHistoryCode}[second%2]
		if code, err := sign(); err == nil {
			carried, _ := m.seller.Carry(code)
			m.runLocked(func() { m.querySigners[carried.ID] = device })
		}
	case "accept-receipt":
		if carried, found := selectRecent(slices.DeleteFunc(m.seller.ListCarried(), func(c Carried) bool { return c.ReceiptCode == "" }), first); found {
			payment, err := device.AcceptReceiptCode(carried.ReceiptCode)
			m.runLocked(func() { m.logf("  device %d accepts a receipt: %s %s %v", device.id, payment.Key, payment.Status, err) })
			if payment.Key != "" {
				m.recordResult("has", m.findOrder(payment.Key), payment, err)
			}
		}
	case "send-directly":
		if order, found := m.selectOpenOrder(first, func(payment Payment) bool { return payment.Code != "" }); found {
			payment, err := device.SendDirectly(order.Key)
			m.recordResult("SendDirectly", order, payment, err)
		}
	case "cancel":
		if order, found := m.selectOpenOrder(first, func(Payment) bool { return true }); found {
			payment, err := device.Cancel(order.Key)
			m.recordResult("Cancel", order, payment, err)
			if second%4 == 0 {
				code, _ := device.SignCancelCode(order.Key)
				_, _ = m.seller.Carry(code)
			}
		}
	case "take-over":
		_ = device.TakeOver()
	case "balance":
		_ = device.RequestBalance()
	case "close":
		m.closeDevice(device)
	case "reopen":
		m.openDevice(device)
	case "reopen-seller":
		m.seller.start()
	case "crash":
		m.runLocked(func() { device.store.failCountdown, device.store.appliesOnFailure = 1+first%4, second%2 == 0 })
	case "offline":
		m.offlineUntil = faultEnd
	case "lose-packets":
		m.losePacketsUntil = faultEnd
	case "lose-replies":
		m.n.Update(func() { m.loseRepliesUntil = faultEnd })
	case "halt":
		m.haltUntil = faultEnd
	case "wait":
		m.advanceTime(time.Duration(20+first%40) * time.Second)
	case "backup":
		records, _ := device.store.Load()
		m.backups = append(m.backups, modelBackup{records, device.config.Credentials})
	case "restore-copy", "restore-snapshot":
		backup, _ := selectRecent(m.backups, first)
		restored := m.addDevice(backup.records, &backup.credentials)
		m.runLocked(func() { m.logf("  device %d starts", restored.id) })
		m.openDevice(restored)
	case "restore-phrase":
		restored := m.addDevice(nil, nil)
		credentials := &restored.config.Credentials
		credentials.Restored, credentials.Enrolled = true, second%2 == 0
		m.openDevice(restored)
	case "replace-key":
		m.replaceKey()
	case "drop-records":
		m.haltUntil = time.Time{}
		for range 2 * ledger.RememberedCount / ledger.WindowSize {
			var account ledger.Account
			m.advanceTime(slotLength)
			m.n.Update(func() { account, _ = m.n.State.GetAccount(0) })
			var cancels []ledger.Transaction
			for offset := range uint64(ledger.WindowSize) {
				contents := ledger.UnsignedTransaction{Kind: ledger.KindCancel, Sequence: account.Sequences.End + offset}
				signed, err := contents.Sign(m.n.Chain.Genesis.ID(), ed25519.NewKeyFromSeed(m.accountSeed[:]))
				m.n.Require(err)
				cancels = append(cancels, signed)
			}
			m.n.execute(cancels...)
		}
	case "set-clock":
		m.clockError.Store(int64([]time.Duration{0, 2 * time.Hour, -2 * time.Hour, -9000 * time.Hour}[first%4]))
	case "switch-device":
		usable := slices.DeleteFunc(slices.Clone(m.devices), func(other *modelDevice) bool { return other.isRetired })
		if m.current, _ = selectRecent(usable, first|3); second%2 == 0 {
			m.closeDevice(device)
		}
	}
}
