package client

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/client/internal/filestore"
	"github.com/bilvana/mixledger/client/orderbook"
)

// Releases 0.3.0 and 0.4.0 stored records of version 2. Any number of their wallets could pay, and a retry or
// correction was a payment with a key of its own.

// obsoletePrefixesV2 start the keys of what those wallets read or kept in order to compare orders.
var obsoletePrefixesV2 = []string{"foreign", "recipients/", "list/"}

type accountRecordV2 struct {
	accountRecord
	ForeignEnd uint64 `json:"foreign_end,omitempty"`
}

type orderV2 struct {
	orderbook.Order
	List *struct {
		Key string `json:"key"`
	} `json:"list,omitempty"`
	// FirstOutputs holds, by transaction ID, the index of the order's first output, unless that is 0.
	FirstOutputs map[string]int `json:"first_outputs,omitempty"`
	// IsLimitFixed or ComparisonEnd is set unless the wallet knew that no entry of another copy had paid the order.
	IsLimitFixed  bool   `json:"limit_fixed,omitempty"`
	ComparisonEnd uint64 `json:"comparison_end,omitempty"`
}

// upgradeRecords returns the changes that bring records to the present version.
func upgradeRecords(records map[string][]byte, accountKey ed25519.PrivateKey) (map[string][]byte, error) {
	changes, err := convertRecordsV1(records)
	if err != nil {
		return nil, err
	}
	records = maps.Clone(records)
	filestore.ApplyChanges(records, changes)
	return changes, convertRecordsV2(records, changes, accountKey)
}

func isOldRecord(data []byte) bool { return len(data) > 0 && data[0] < recordFormatVersion }

// convertRecordsV2 adds to changes.
func convertRecordsV2(records, changes map[string][]byte, key ed25519.PrivateKey) error {
	var old accountRecordV2
	if isOldRecord(records[accountKey]) {
		if err := decodeRecord(accountKey, records[accountKey], &old); err != nil {
			return err
		}
	}
	account, listKeys := old.accountRecord, map[string]string{}
	for _, name := range slices.Sorted(maps.Keys(records)) {
		isObsolete := slices.ContainsFunc(obsoletePrefixesV2, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
		switch data := records[name]; {
		case !isOldRecord(data):
		case isObsolete:
			changes[name] = nil
		case strings.HasPrefix(name, usedKeyPrefix):
			var used usedKeyRecord
			_ = decodeRecord(name, data, &used) // Loading reports a damaged record.
			account.PrunedOldNumber = max(account.PrunedOldNumber, used.Number)
		case strings.HasPrefix(name, paymentPrefix):
			var stored orderV2
			if err := decodeRecord(name, data, &stored); err != nil {
				return err
			}
			changes[name] = encodeRecord(stored.convert(key, old.ForeignEnd, listKeys))
		}
	}
	if !isOldRecord(records[accountKey]) {
		return nil
	}
	account.IsUpgrading, account.Reading = account.Synchronized, readingState{}
	account.UnknownEnd, account.ForgottenEnd, account.UnknownHeight = old.ForeignEnd, old.ForeignEnd, math.MaxUint64
	if account.BalanceSentCount >= old.ForeignEnd && account.Proven.Height > 0 {
		account.UnknownHeight = account.Proven.Height
	}
	changes[accountKey] = encodeRecord(account)
	return nil
}

// convert needs the listKeys of all earlier orders, and adds that of this one.
func (o *orderV2) convert(accountKey ed25519.PrivateKey, foreignEnd uint64, listKeys map[string]string) orderbook.Order {
	order := o.Order
	order.ID, order.ListKey = orderbook.DeriveOrderID(accountKey, order.Key), o.findListKey(listKeys)
	order.IsList, listKeys[order.Key] = len(order.Rows) > 1 || o.List != nil, order.ListKey
	if !o.IsLimitFixed && o.ComparisonEnd == 0 {
		order.Since = foreignEnd
	}
	if order.ListKey != order.Key {
		order.OutcomeEnd = 1 // A retry must not pass for the beginning of its list.
	}
	outputIndexes := maps.Clone(o.FirstOutputs)
	if outputIndexes == nil {
		outputIndexes = map[string]int{}
	}
	for index, fresh := range orderbook.NewRows(order.ListOutputs()) {
		row := &order.Rows[index]
		row.Offset, row.OutputIndex = fresh.Offset, outputIndexes[row.TransactionID]
		outputIndexes[row.TransactionID]++
		if row.Status != orderbook.StatusQueued && row.Status != orderbook.StatusSent {
			order.OutcomeEnd = 1
		}
	}
	return order
}

// findListKey returns the key of the list's first payment. Version 0.3.0 stored no link, and derived the key of a retry
// or correction from that of the payment which it amends.
func (o *orderV2) findListKey(listKeys map[string]string) string {
	if o.List != nil {
		return o.List.Key
	}
	for _, prefix := range []string{"retry-", "correction-"} {
		if suffix, found := strings.CutPrefix(o.Key, prefix); found {
			for earlierKey, listKey := range listKeys {
				if digest := sha256.Sum256([]byte(earlierKey)); strings.HasPrefix(suffix, hex.EncodeToString(digest[:8])) {
					return listKey
				}
			}
		}
	}
	return o.Key
}
