package client

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/bilvana/mixledger/client/orderbook"
)

// A record is a format version byte followed by JSON. The Store provides integrity. records_v1.go and
// records_v2.go convert the records whose JSON differed in earlier versions.
const recordFormatVersion = 3

// Keys and key prefixes of the records in a Store.
const (
	credentialsKey    = "credentials"
	accountKey        = "account"
	incomingKey       = "incoming"
	clockKey          = "clock"
	latestListKey     = "latest-list" // only of release 0.5.0
	scanKey           = "scan"
	turnKey           = "turn"
	directoryKey      = "directory"
	paymentPrefix     = "payment/"      // + payment number
	carriedPrefix     = "carried/"      // + carried number
	carriedScanPrefix = "carried-scan/" // + outbox group
	transactionPrefix = "transaction/"  // + sequence number
	paidPrefix        = "paid/"         // + payment number, or 1 + entry index and the output index
	receiptPrefix     = "receipt/"      // + transaction id
	usedKeyPrefix     = "used/"         // + hash of an idempotency key
)

// accountRecord joins what the components of the wallet store about the account into one flat JSON object.
type accountRecord struct {
	orderbook.Account
	// NetworkID binds the Store to one network.
	NetworkID string `json:"network"`
	// NeedsScan is sentScanner.needsScan.
	NeedsScan bool `json:"needs_scan,omitempty"`
	paidLogRecord
	// PrunedOldNumber is paymentHistory.prunedOldNumber.
	PrunedOldNumber uint64 `json:"pruned_old_number,omitempty"`
	onlineRecord
	// CommitTime is wallet.commitTime.
	CommitTime time.Duration `json:"commit_ns,omitempty"`
	balanceRecord
	viewKeyRecord
	incomingRecord
	// RemovedSaleHeight is the result of GetRemovedSaleHeight.
	RemovedSaleHeight uint64 `json:"removed_sale_height,omitempty"`
}

// usedKeyRecord is what remains of a payment that has left the history.
type usedKeyRecord struct {
	Number uint64 `json:"number"`
	prunedOutcome
}

// prunedOutcome is what Pay needs to answer the key of such a payment. It is zero if an earlier release pruned it.
type prunedOutcome struct {
	// Digest is that of the rows and the payout.
	Digest string `json:"digest,omitempty"`
	// Status is StatusConfirmed if every row was paid, StatusRejected if none was, and otherwise empty.
	Status Status `json:"status,omitempty"`
	// IsProven marks a StatusRejected that follows from orderbook.Row.IsProvenUnpaid. Release 0.5.0 also stored that status
	// for a key that another wallet had paid with other rows.
	IsProven bool `json:"proven,omitempty"`
	// SuccessorID is the order ID of the later attempt that has taken the payment's rows under another key, or nil.
	SuccessorID []byte `json:"successor,omitempty"`
}

func formatRecordKey(prefix string, number uint64) string {
	return fmt.Sprintf("%s%016x", prefix, number)
}

func encodeRecord(record any) []byte {
	encoded, err := json.Marshal(record)
	if err != nil {
		panic(err) // Record types hold only strings, integers, bytes and clamped times.
	}
	return append([]byte{recordFormatVersion}, encoded...)
}

func decodeRecord(key string, data []byte, record any) error {
	if len(data) == 0 || data[0] < 1 || data[0] > recordFormatVersion {
		return fmt.Errorf("%w: record %q does not have format version 1 to %d",
			ErrStoreCorrupt, key, recordFormatVersion)
	}
	if err := json.Unmarshal(data[1:], record); err != nil {
		return fmt.Errorf("%w: record %q: %w", ErrStoreCorrupt, key, err)
	}
	return nil
}

// recordBatch accumulates the changes of the next commit.
type recordBatch struct {
	changes          map[string][]byte
	isAccountChanged bool
}

// stage adds a record to the next commit. A nil value deletes the record.
func (b *recordBatch) stage(key string, value []byte) {
	if b.changes == nil {
		b.changes = make(map[string][]byte)
	}
	b.changes[key] = value
}

// stageAccount adds the accountRecord to the next commit.
func (b *recordBatch) stageAccount() { b.isAccountChanged = true }
