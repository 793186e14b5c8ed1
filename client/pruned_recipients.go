package client

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/orderbook"
)

// With Config.KeepRepeatablePayments the wallet remembers which accounts its pruned lists may have paid, without the
// amounts. Each account is stored at most twice, so the records do not grow with the number of lists.

// recipientsRecord holds the accounts that a pruned list was the first to pay, with or without a payout.
type recipientsRecord struct {
	CreatedAt time.Time `json:"created_at"`
	IsPayout  bool      `json:"payout,omitempty"`
	Accounts  []uint32  `json:"accounts"`
}

type prunedRecipient struct {
	account  uint32
	isPayout bool
}

// CountPrunedRecipients returns the number of rows of order whose account a list may have paid that has left the history,
// and the creation time of one such list. It ignores lists under a payout if order has one, and needs
// Config.KeepRepeatablePayments.
func (c *Client) CountPrunedRecipients(order Order) (rowCount int, createdAt time.Time) {
	c.wallet.mutex.Lock()
	defer c.wallet.unlock()
	recipients := c.wallet.history.prunedRecipients
	for _, output := range order.Outputs {
		listTime, found := recipients[prunedRecipient{output.Recipient.GetIndex(), false}]
		if !found && len(order.PayoutID) == 0 {
			listTime, found = recipients[prunedRecipient{output.Recipient.GetIndex(), true}]
		}
		if found {
			rowCount, createdAt = rowCount+1, slices.MaxFunc([]time.Time{createdAt, listTime}, time.Time.Compare)
		}
	}
	return rowCount, createdAt
}

func mayBePaid(row orderbook.Row) bool {
	return row.Status == orderbook.StatusConfirmed || row.Status == orderbook.StatusDismissed ||
		row.Outcome == ledger.OutcomeAlreadyPaid || row.Outcome == ledger.OutcomePaidOtherAmount
}

func (w *wallet) stagePrunedRecipients(order *orderbook.Order) {
	if !w.config.KeepRepeatablePayments || !isList(order) {
		return
	}
	record := recipientsRecord{CreatedAt: order.CreatedAt, IsPayout: len(order.PayoutID) > 0}
	for _, row := range order.Rows {
		if _, found := w.history.prunedRecipients[prunedRecipient{row.Recipient, record.IsPayout}]; !found && mayBePaid(row) {
			record.Accounts = append(record.Accounts, row.Recipient)
		}
	}
	if len(record.Accounts) > 0 {
		w.history.addPrunedRecipients(record)
		w.stage(formatRecordKey(recipientsPrefix, order.Number), encodeRecord(record))
	}
}

func (h *paymentHistory) addPrunedRecipients(record recipientsRecord) {
	if h.prunedRecipients == nil {
		h.prunedRecipients = make(map[prunedRecipient]time.Time)
	}
	for _, account := range record.Accounts {
		h.prunedRecipients[prunedRecipient{account, record.IsPayout}] = record.CreatedAt
	}
}
