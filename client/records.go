package client

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/wallet/orderbook"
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
	latestListKey     = "latest-list"
	scanKey           = "scan"
	turnKey           = "turn"
	directoryKey      = "directory"
	paymentPrefix     = "payment/"      // + payment number
	carriedPrefix     = "carried/"      // + carried number
	carriedScanPrefix = "carried-scan/" // + outbox group
	transactionPrefix = "transaction/"  // + sequence number
	receiptPrefix     = "receipt/"      // + transaction id
	usedKeyPrefix     = "used/"         // + hash of an idempotency key
)

type accountRecord struct {
	orderbook.Account
	accountState
}

// accountState is what the wallet stores about its account beside the book's part.
type accountState struct {
	// NetworkID binds the Store to one network.
	NetworkID string `json:"network"`
	// NeedsScan makes the wallet query the end of its sent history, from which a scan can start.
	NeedsScan bool         `json:"needs_scan,omitempty"`
	Reading   readingState `json:"reading,omitzero"`
	// NeedsLatestList is set while the account may have a later list than the wallet's own.
	NeedsLatestList bool `json:"needs_latest_list,omitempty"`
	// PrunedOldNumber is the highest number of a payment that an earlier release has pruned.
	PrunedOldNumber uint64 `json:"pruned_old_number,omitempty"`
	// OnlineAt is the wall clock at the latest packet of a connected phone. It is stored while an order has unsent rows.
	OnlineAt time.Time `json:"online_at,omitzero"`
	// OnlineRemainder is the online time that orderbook.Account.OnlineCount does not count yet, less than a slot.
	OnlineRemainder time.Duration `json:"online_remainder_ns,omitempty"`
	// OnlineHeight is the verified height at OnlineAt, or 0 if it is unknown.
	OnlineHeight uint64 `json:"online_height,omitempty"`
	// OnlineNetworkTime is the entry's clock at OnlineAt, or zero if it is unknown.
	OnlineNetworkTime time.Time `json:"online_network_time,omitzero"`
	// ConnectedAt is the wall clock at the latest connected packet or prompt first session, or zero. Open never replaces it.
	ConnectedAt time.Time `json:"connected_at,omitzero"`
	// ConnectedNetworkTime is the entry's clock at ConnectedAt.
	ConnectedNetworkTime time.Time `json:"connected_network_time,omitzero"`
	// ClockLag is how far the wall clock was behind the entry's at the last connection. It is negative for a fast clock.
	ClockLag time.Duration `json:"clock_lag_ns,omitempty"`
	// Unacknowledged holds the sequence numbers of the open transactions that no entry has acknowledged since the link was last lost.
	Unacknowledged []uint64 `json:"unacknowledged,omitempty"`
	// CommitTime is a decaying maximum of the durations of the Store's commits.
	CommitTime time.Duration `json:"commit_ns,omitempty"`

	Balance Balance `json:"balance"`
	// BalanceSentCount is the length of the sent history at Balance.Height.
	BalanceSentCount uint64 `json:"balance_sent_count,omitempty"`
	// DebitLog is nil only in the record of an earlier release.
	DebitLog *debitLog `json:"debit_log,omitempty"`
	// ViewKey is the account key followed by its verified view key, or empty.
	ViewKey []byte `json:"view_key,omitempty"`
	// ViewKeyHeight is at most that of the latest statement that had ViewKey.
	ViewKeyHeight uint64 `json:"view_key_height,omitempty"`
	// IncomingCount and IncomingHeight are those of the statement at Balance.IncomingTime.
	IncomingCount  uint64 `json:"incoming_count,omitempty"`
	IncomingHeight uint64 `json:"incoming_height,omitempty"`
	// IncomingAccumulator is that of the received history at IncomingCount. Earlier releases left it zero.
	IncomingAccumulator chain.Hash `json:"incoming_accumulator,omitzero"`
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
