package client

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/client/outbox"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// The outbox group of a carried payment is paymentGroupFlag and the payer's account; that of a query is
// queryGroupFlag and the record's number.
const (
	paymentGroupFlag outbox.Group = 1 << 62
	queryGroupFlag   outbox.Group = 1 << 63
)

// carriedRecord is a Carried whose Status is not StatusUnconfirmed.
type carriedRecord struct {
	Carried
	Number uint64      `json:"number"`
	Code   requestCode `json:"code"`
	// ScanHeight is that of the latest header at Carry.
	ScanHeight uint64 `json:"scan_height,omitempty"`
	// SendCount is outbox.Item.SendCount. It is stored once the code is overdue.
	SendCount int `json:"send_count,omitempty"`
}

// carriedCode is a carriedRecord with its volatile state.
type carriedCode struct {
	carriedRecord
	// committed is the code as the Store has it.
	committed Carried
	isOverdue bool
}

// codeCarrier holds the codes of other accounts, from their scan until they are pruned.
type codeCarrier struct {
	config    *Config
	genesis   *chain.Genesis
	wallClock wallClock
	link      headerSource
	batch     *recordBatch
	callbacks *callbackQueue
	book      *orderbook.Book
	outbox    *outbox.Outbox
	deadlines *deadlineQueue
	balance   *balanceTracker
	incoming  *incomingList

	codes      []*carriedCode // by number
	nextNumber uint64
	changed    []*carriedCode
	// removedSaleHeight is the result of GetRemovedSaleHeight.
	removedSaleHeight uint64
}

func (c *carriedCode) takeSnapshot() Carried {
	snapshot := c.committed
	if c.isOverdue {
		snapshot.Status = snapshot.Status.markOverdue()
	}
	return snapshot
}

func (c *carriedCode) isOpen() bool { return !c.Status.IsFinal() }

func (c *carriedCode) getGroup() outbox.Group {
	if c.IsQuery {
		return queryGroupFlag | outbox.Group(c.Number)
	}
	return paymentGroupFlag | outbox.Group(c.Sender.GetIndex())
}

func (c *carriedCode) buildItem() outbox.Item {
	item := outbox.Item{Group: c.getGroup(), ID: c.Number, Data: c.Code.Data}
	if item.Group&queryGroupFlag == 0 {
		item = outbox.NewTransactionItem(item.Group, item.ID, item.Data, ledger.PackingComplete)
	}
	item.HasViewKey, item.SendCount = c.Code.HasViewKey, c.SendCount
	return item
}

// stageSendCounts lets the next session continue the turns and the backoff of the overdue codes among items.
func (c *codeCarrier) stageSendCounts(items []outbox.Item) {
	for _, code := range c.listOpen(items[0].Group) {
		index := slices.IndexFunc(items, func(item outbox.Item) bool { return item.ID == code.Number })
		if index >= 0 && code.isOverdue {
			code.SendCount = items[index].SendCount
			c.stageCarried(code)
		}
	}
}

// minUnansweredSends is the number of sendings that give a paid code its chance of a receipt code.
const minUnansweredSends = 3

// settleFromIncoming confirms each overdue code of a sale whose payment the wallet's received history holds. The
// payer's history may be too long to read, or closed to a replaced key. Such a code gets no ReceiptCode.
func (c *codeCarrier) settleFromIncoming(packet uint64) {
	for _, code := range c.codes {
		// Only the sale's own tag keeps a forged code from claiming another payment.
		if !code.isOpen() || code.SendCount < minUnansweredSends || code.SaleID == "" || code.Tag != DeriveSaleTag(code.SaleID) {
			continue
		}
		index := slices.IndexFunc(c.incoming.payments, func(payment IncomingPayment) bool { return payment.Tag == code.Tag && code.Matches(payment) })
		if index >= 0 {
			payment := c.incoming.payments[index]
			code.Status, code.Time, code.ProofHeight = StatusConfirmed, payment.Time, payment.Height
			c.outbox.Resolve(code.getGroup(), code.Number, packet)
			c.markCarried(code)
			c.dateCarried(code)
		}
	}
}

func (c *codeCarrier) stageCarried(code *carriedCode) {
	c.batch.stage(formatRecordKey(carriedPrefix, code.Number), encodeRecord(&code.carriedRecord))
}

func (c *codeCarrier) countOpen() (count int) {
	for _, code := range c.codes {
		if code.isOpen() {
			count++
		}
	}
	return count
}

func (c *codeCarrier) findByID(id string) *carriedCode {
	if index := slices.IndexFunc(c.codes, func(code *carriedCode) bool { return code.ID == id }); index >= 0 {
		return c.codes[index]
	}
	return nil
}

func (c *codeCarrier) listOpen(group outbox.Group) []*carriedCode {
	return slices.DeleteFunc(slices.Clone(c.codes), func(code *carriedCode) bool {
		return !code.isOpen() || code.getGroup() != group
	})
}

func (c *codeCarrier) loadCarried(key string, data []byte) error {
	loaded := new(carriedCode)
	if err := decodeRecord(key, data, &loaded.carriedRecord); err != nil {
		return err
	}
	loaded.Code.isQuery = loaded.IsQuery
	described, err := loaded.Code.describe()
	if err != nil || described.Sender != loaded.Sender || loaded.Number < c.nextNumber {
		return fmt.Errorf("%w: record %q has an invalid code or number", ErrStoreCorrupt, key)
	}
	loaded.Sequence = described.Sequence // Version 0.2.0 did not store it.
	loaded.committed = loaded.Carried
	c.indexCarried(loaded, c.wallClock().Sub(loaded.CreatedAt))
	return nil
}

// addCode stages code, and reports whether an earlier scan of it is confirmed.
func (c *codeCarrier) addCode(code requestCode, saleID string) (target *carriedCode, wasPaid bool, err error) {
	described, _ := code.describe()
	target = c.findByID(described.ID)
	if target != nil && target.IsQuery && target.Status.IsFinal() {
		c.removeCarried(target) // Equal queries have equal codes, and the owner expects a new reply.
		target = nil
	}
	if target != nil && saleID != "" && target.SaleID != "" && !strings.EqualFold(target.SaleID, saleID) {
		return nil, false, fmt.Errorf("%w: its transaction is carried for another sale", ErrWrongSale)
	}
	wasPaid = target != nil && target.Status == StatusConfirmed
	if target == nil {
		if c.countOpen() >= maxOpenCarried {
			return nil, false, fmt.Errorf("%w: %d carried codes are open", ErrQueueFull, maxOpenCarried)
		}
		described.Status, described.CreatedAt = StatusSent, c.wallClock.readTime()
		header, _ := c.link.GetLatestHeader()
		record := carriedRecord{Carried: described, Number: c.nextNumber, Code: code}
		record.ScanHeight = max(header.Height, c.balance.Proven.Height)
		target = &carriedCode{carriedRecord: record}
		c.indexCarried(target, 0)
		c.markCarried(target)
	}
	if saleID != "" && target.SaleID == "" {
		target.SaleID = saleID
		c.markCarried(target)
	}
	// The ID does not include the whole signature, so a damaged code must not shadow the genuine one.
	if !target.Status.IsFinal() && !bytes.Equal(target.Code.Data, code.Data) {
		target.Code, target.SendCount = code, 0
		c.markCarried(target)
		c.outbox.Put(target.buildItem())
	}
	return target, wasPaid, nil
}

// indexCarried adds a code that was scanned age ago.
func (c *codeCarrier) indexCarried(added *carriedCode, age time.Duration) {
	c.codes, c.nextNumber = append(c.codes, added), added.Number+1
	if !added.isOpen() {
		return
	}
	c.outbox.Put(added.buildItem())
	c.deadlines.addDeadline(age, func() {
		added.isOverdue = true
		if added.committed.Status == StatusSent && slices.Contains(c.codes, added) {
			queueCallback(c.callbacks, c.config.OnCarriedUpdate, added.takeSnapshot())
		}
	})
}

// markCarried adds a code to the next commit. It must follow the change.
func (c *codeCarrier) markCarried(changed *carriedCode) {
	c.stageCarried(changed)
	if !slices.Contains(c.changed, changed) {
		c.changed = append(c.changed, changed)
	}
}

// publishCarried follows a successful commit.
func (c *codeCarrier) publishCarried() {
	for _, changed := range c.changed {
		changed.committed = changed.Carried
		queueCallback(c.callbacks, c.config.OnCarriedUpdate, changed.takeSnapshot())
	}
	c.changed = nil
}

func (c *codeCarrier) removeCarried(removed *carriedCode) {
	c.codes = slices.DeleteFunc(c.codes, func(code *carriedCode) bool { return code == removed })
	c.batch.stage(formatRecordKey(carriedPrefix, removed.Number), nil)
	if removed.SaleID != "" && removed.Status == StatusConfirmed {
		c.batch.stageAccount()
		c.removedSaleHeight = max(c.removedSaleHeight, removed.ProofHeight)
	}
}

// finishCarried records an outcome that the reply to packet proved, and prunes the oldest other final code.
func (c *codeCarrier) finishCarried(packet uint64, header certifiedHeader, code *carriedCode, status Status) {
	prunable := slices.DeleteFunc(slices.Clone(c.codes), func(other *carriedCode) bool {
		return other.isOpen() || c.config.KeepSaleCodes && other.SaleID != ""
	})
	if len(prunable) >= c.config.HistoryLimit {
		c.removeCarried(prunable[0])
	}
	code.Status, code.Time = status, c.genesis.GetSlotStart(header.proof.Header.Slot)
	code.ProofHeight = header.proof.Header.Height
	c.outbox.Resolve(code.getGroup(), code.Number, packet)
	c.markCarried(code)
	c.dateCarried(code)
}

// dateCarried sets AlreadyPaid if the wallet's incoming payments prove that code had executed before it was scanned.
func (c *codeCarrier) dateCarried(code *carriedCode) {
	if code.AlreadyPaid || code.Status != StatusConfirmed || code.Recipient != AccountFromIndex(c.book.Number) {
		return
	}
	index := slices.IndexFunc(c.incoming.payments, code.Matches)
	isRead := c.incoming.ReadHeight >= code.ProofHeight && len(c.incoming.payments) >= c.config.HistoryLimit
	if index < 0 && isRead && c.incoming.payments[0].Index < c.incoming.ReadCount {
		index = c.config.HistoryLimit - 1 // The code's payment precedes the latest ones.
	}
	if index >= 0 && c.incoming.payments[index].Height <= code.ScanHeight {
		code.AlreadyPaid, code.Time, code.ProofHeight = true, c.incoming.payments[index].Time, c.incoming.payments[index].Height
		c.markCarried(code)
	}
}

func (c *codeCarrier) listCarried() (snapshots []Carried) {
	for _, entry := range c.codes {
		snapshots = append(snapshots, entry.takeSnapshot())
	}
	return slices.DeleteFunc(snapshots, func(snapshot Carried) bool { return snapshot.ID == "" })
}

// hasPaidSale reports whether code has added an entry to the wallet's received history.
func (c *codeCarrier) hasPaidSale(code *carriedCode) bool {
	return code.Status == StatusConfirmed && code.SaleID != "" && !code.AlreadyPaid && code.Sender != code.Recipient &&
		code.Recipient == AccountFromIndex(c.book.Number)
}

// isUnreadSale reports whether code has paid a sale after the last reading of the received history.
func (c *codeCarrier) isUnreadSale(code *carriedCode) bool {
	return c.hasPaidSale(code) && code.ProofHeight > c.incoming.ReadHeight
}

func (c *codeCarrier) computeRetention() Retention {
	if c.config.GetRetention == nil {
		return Retention{}
	}
	return c.config.GetRetention(c.listCarried())
}
