package client

import (
	"math"
	"strings"

	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/internal/ledger"
)

// Releases 0.1.0 and 0.2.0 stored records of version 1: accounts as indexes, reasons in English, and orders without
// tags. In the structs below, a field hides the embedded one with the same JSON name.

const (
	copiedKeyV1 = "copied"
	othersKeyV1 = "foreign"
)

type accountRecordV1 struct {
	accountRecordV2
	Balance struct {
		Balance
		Account uint32 `json:"account"`
	} `json:"balance"`
	RestoredAt          ledger.Checkpoint `json:"restored_at"`
	IsHistoryIncomplete bool              `json:"history_incomplete"`
}

type orderV1 struct {
	orderV2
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
	account accountRecordV2
	// hasForeign is set if the account's base has passed entries of another copy, which may have paid a queued row.
	hasForeign bool
}

// convertRecordsV1 returns the changes that bring records to version 2.
func convertRecordsV1(records map[string][]byte) (changes map[string][]byte, err error) {
	isVersion1 := func(key string) bool { return len(records[key]) > 0 && records[key][0] == 1 }
	var converter converterV1
	changes = make(map[string][]byte)
	if isVersion1(accountKey) {
		if err := converter.convertAccount(records); err != nil {
			return nil, err
		}
		changes[accountKey] = encodeRecordV2(converter.account)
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
			changes[key] = encodeRecordV2(converted)
		}
	}
	return changes, nil
}

func encodeRecordV2(record any) []byte { return append([]byte{2}, encodeRecord(record)[1:]...) }

func (c *converterV1) convertAccount(records map[string][]byte) error {
	var old accountRecordV1
	if err := decodeRecord(accountKey, records[accountKey], &old); err != nil {
		return err
	}
	account := old.accountRecordV2
	account.Proven = old.Balance.Balance
	if account.ProvenCount < account.Base.Count { // 0.1.0 lacks these fields.
		c.hasForeign = account.Base.Count > countOwnTransactionsV1(records)
		count := account.Base.Count
		account.ProvenCount, account.BaseSequenceEnd, account.BalanceSentCount = count, count, count
	}
	account.NextSequence = max(account.NextSequence, account.BaseSequenceEnd)
	var others []ledger.SentEntry
	_ = decodeRecord(othersKeyV1, records[othersKeyV1], &others) // The record is deleted.
	c.account, c.hasForeign = account, c.hasForeign || len(others) > 0 || old.RestoredAt.Count > 0 || old.IsHistoryIncomplete
	if c.hasForeign {
		c.account.ForeignEnd = account.Base.Count
	}
	return nil
}

// countOwnTransactionsV1 counts the executed transactions that a store of 0.1.0 still names. It does not record a
// restore, so any other counts as unknown.
func countOwnTransactionsV1(records map[string][]byte) uint64 {
	ids := map[string]bool{}
	for key, data := range records {
		var order orderV1
		if strings.HasPrefix(key, paymentPrefix) {
			_ = decodeRecord(key, data, &order) // convertRecord reports a damaged record.
		}
		for _, row := range order.Rows {
			if row.Status == orderbook.StatusConfirmed || row.Status == orderbook.StatusRejected {
				ids[row.TransactionID] = true
			}
		}
	}
	return uint64(len(ids))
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

func (c *converterV1) convertOrder(old orderV1) orderV2 {
	order := old.orderV2
	for _, row := range old.Rows {
		row.Outcome = parseOutcomeV1(row.Reason)
		order.Rows = append(order.Rows, row.Row)
	}
	order.IsCarried, order.IsLimitFixed = order.Code != "" || old.NeedsCode, c.hasForeign && !old.IsRepeat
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
