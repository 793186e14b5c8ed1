package client

import (
	"math"
	"strings"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/orderbook"
)

// Releases 0.1.0 and 0.2.0 stored records of version 1: accounts as indexes, reasons in English, and orders without
// tags. In the structs below, a field hides the embedded one with the same JSON name.

const (
	copiedKeyV1     = "copied"
	stampFileNameV1 = "wallet.stamp"
)

type accountRecordV1 struct {
	accountRecord
	Balance struct {
		Balance
		Account uint32 `json:"account"`
	} `json:"balance"`
	RestoredAt          ledger.Checkpoint `json:"restored_at"`
	IsHistoryIncomplete bool              `json:"history_incomplete"`
}

type orderV1 struct {
	orderbook.Order
	Rows []struct {
		orderbook.Row
		Reason string `json:"reason"`
	} `json:"rows"`
	IsRepeat  bool `json:"repeat"`
	NeedsCode bool `json:"needs_code"`
}

type transactionV1 struct {
	orderbook.Transaction
	Cancel ledger.Transaction `json:"cancel"`
}

type carriedRecordV1 struct {
	carriedRecord
	Sender    uint32 `json:"sender"`
	Recipient uint32 `json:"recipient"`
	Reason    string `json:"reason"`
}

type incomingPaymentV1 struct {
	IncomingPayment
	Sender uint32 `json:"sender"`
}

// converterV1 holds what the conversion of other records needs of the account.
type converterV1 struct {
	account accountRecord
	// hasForeign is set if the account's base has passed entries of another copy, which may have paid a queued row.
	hasForeign bool
}

// convertRecordsV1 returns the changes that bring records to the present version.
func convertRecordsV1(records map[string][]byte) (changes map[string][]byte, err error) {
	isVersion1 := func(key string) bool { return len(records[key]) > 0 && records[key][0] == 1 }
	var converter converterV1
	changes = make(map[string][]byte)
	if isVersion1(accountKey) {
		if err := converter.convertAccount(records); err != nil {
			return nil, err
		}
		changes[accountKey] = encodeRecord(converter.account)
	}
	for key, data := range records {
		if !isVersion1(key) {
			continue
		}
		if key == copiedKeyV1 || key == scanKey {
			changes[key] = nil
		} else if converted, err := converter.convertRecord(key, data); err != nil {
			return nil, err
		} else if converted != nil {
			changes[key] = encodeRecord(converted)
		}
	}
	return changes, nil
}

func (c *converterV1) convertAccount(records map[string][]byte) error {
	var old accountRecordV1
	if err := decodeRecord(accountKey, records[accountKey], &old); err != nil {
		return err
	}
	account := old.accountRecord
	account.Balance, account.NeedsCheck = old.Balance.Balance, true
	if account.ProvenCount < account.Base.Count { // 0.1.0 lacks these fields.
		c.hasForeign = account.Base.Count > estimateOwnTransactionsV1(records)
		count := account.Base.Count
		account.ProvenCount, account.BaseSequenceEnd, account.BalanceSentCount = count, count, count
	}
	account.NextSequence = max(account.NextSequence, account.BaseSequenceEnd)
	var others []ledger.SentEntry
	_ = decodeRecord(othersKey, records[othersKey], &others) // Loading reports a damaged record.
	c.account, c.hasForeign = account, c.hasForeign || len(others) > 0 || old.RestoredAt.Count > 0 || old.IsHistoryIncomplete
	if c.hasForeign {
		c.account.ForeignEnd = account.Base.Count
	}
	return nil
}

// estimateOwnTransactionsV1 counts the executed transactions of a store of 0.1.0, which does not record a restore. It
// takes a pruned payment for one transaction, so a pruned list of several makes the others count as foreign.
func estimateOwnTransactionsV1(records map[string][]byte) (count uint64) {
	ids := map[string]bool{}
	for key, data := range records {
		var order orderV1
		if strings.HasPrefix(key, usedKeyPrefix) {
			count++
		} else if strings.HasPrefix(key, paymentPrefix) {
			_ = decodeRecord(key, data, &order) // convertRecord reports a damaged record.
		}
		cancelledCount := 0
		for _, row := range order.Rows {
			if row.Status == orderbook.StatusCancelled {
				cancelledCount++
			} else if row.Status.IsFinal() {
				ids[row.TransactionID] = true
			}
		}
		count += uint64((cancelledCount + rowsPerPacket - 1) / rowsPerPacket)
	}
	return count + uint64(len(ids))
}

// convertRecord returns nil if the record's JSON has not changed.
func (c *converterV1) convertRecord(key string, data []byte) (any, error) {
	switch {
	case strings.HasPrefix(key, paymentPrefix):
		var old orderV1
		err := decodeRecord(key, data, &old)
		return c.convertOrder(old), err
	case strings.HasPrefix(key, transactionPrefix):
		var old transactionV1
		err := decodeRecord(key, data, &old)
		if old.Cancel != nil {
			old.Signed, old.Superseded = old.Cancel, append(old.Superseded, old.Signed)
		}
		return old.Transaction, err
	case strings.HasPrefix(key, carriedPrefix):
		var old carriedRecordV1
		err := decodeRecord(key, data, &old)
		return convertCarriedV1(old), err
	case strings.HasPrefix(key, usedKeyPrefix):
		var record usedKeyRecord
		err := decodeRecord(key, data, &record.Number)
		return record, err
	case key == incomingKey:
		var old []incomingPaymentV1
		err := decodeRecord(key, data, &old)
		incoming := make([]IncomingPayment, len(old))
		for index, entry := range old {
			incoming[index] = entry.IncomingPayment
			incoming[index].Kind, incoming[index].Sender = classifyReceived(ledger.ReceivedEntry{Sender: entry.Sender})
		}
		return incoming, err
	}
	return nil, nil
}

func (c *converterV1) convertOrder(old orderV1) orderbook.Order {
	order := old.Order
	for _, row := range old.Rows {
		row.Outcome = parseOutcomeV1(row.Reason)
		order.Rows = append(order.Rows, row.Row)
	}
	order.IsCarried, order.IsUntagged = order.Code != "" || old.NeedsCode, true
	order.NeedsStart = len(order.Rows) > 1
	order.IsLimitFixed = c.hasForeign && !old.IsRepeat
	if !order.IsLimitFixed {
		order.Limit = c.account.NextSequence + ledger.WindowSize
	}
	return order
}

func convertCarriedV1(old carriedRecordV1) carriedRecord {
	record := old.carriedRecord
	record.Code.isQuery = record.IsQuery
	described, _ := record.Code.describe()
	record.Sender, record.Output, record.IsPayout = described.Sender, described.Output, described.IsPayout
	_, record.Reason = convertOutcome(parseOutcomeV1(old.Reason))
	if record.Status == StatusCancelled {
		record.Reason = ReasonCodeVoid
	}
	return record
}

// parseOutcomeV1 returns a rejection without a meaning for a text whose wording has changed.
func parseOutcomeV1(reason string) ledger.Outcome {
	if reason == "" {
		return ledger.OutcomeConfirmed
	}
	outcome := ledger.OutcomeInsufficientFunds
	for outcome < math.MaxUint8 && outcome.String() != reason {
		outcome++
	}
	return outcome
}
