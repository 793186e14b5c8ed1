package client

import (
	"encoding/json"
	"fmt"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// A record is a format version byte followed by JSON. The Store provides integrity.
const recordFormatVersion = 1

// Keys and key prefixes of the records in a Store.
const (
	credentialsKey    = "credentials"
	accountKey        = "account"
	incomingKey       = "incoming"
	clockKey          = "clock"
	foreignKey        = "foreign"
	scanKey           = "scan"
	turnKey           = "turn"
	copiedKey         = "copied" // present until a copied Store has checked the account
	directoryKey      = "directory"
	paymentPrefix     = "payment/"      // + payment number
	carriedPrefix     = "carried/"      // + carried number
	carriedScanPrefix = "carried-scan/" // + outbox group
	transactionPrefix = "transaction/"  // + sequence number
	receiptPrefix     = "receipt/"      // + transaction id
	usedKeyPrefix     = "used/"         // + hash of an idempotency key
	listPrefix        = "list/"         // + hash of a list's rows
)

// accountRecord is the wallet's proven view of its account.
type accountRecord struct {
	// NetworkID and Number bind the Store to one account of one network.
	NetworkID string `json:"network"`
	Number    uint32 `json:"number"`
	// Synchronized is false until a restored wallet has learned Number and Base.
	Synchronized bool `json:"synchronized"`
	// Base is the position in the sent history up to which the wallet has accounted for every entry.
	Base ledger.Checkpoint `json:"base"`
	// BaseSequenceEnd is 1 + the highest sequence number before Base.
	BaseSequenceEnd uint64 `json:"base_sequence_end,omitempty"`
	// Settled holds the wallet's own entries after Base.
	Settled []settledEntry `json:"settled,omitempty"`
	// ProvenCount is the greatest length of the sent history in any proof.
	ProvenCount uint64 `json:"proven_count,omitempty"`
	// UnknownCount is a sent count up to which the history has entries of another copy or phone.
	UnknownCount uint64 `json:"unknown_count,omitempty"`
	// NeedsScan makes the wallet query the end of its sent history, from which a scan can start.
	NeedsScan    bool   `json:"needs_scan,omitempty"`
	NextSequence uint64 `json:"next_sequence,omitempty"`
	// NeedsFence is set from the first check of a copied or restored wallet until its Fence is proven to have executed.
	NeedsFence bool         `json:"needs_fence,omitempty"`
	Fence      *fenceRecord `json:"fence,omitempty"`
	// RestoredAt is the end of the part of the sent history that a restored wallet has yet to read.
	RestoredAt ledger.Checkpoint `json:"restored_at,omitzero"`
	// RestoreQueryCount counts the queries for the page before RestoredAt, whose blocks the exits may lack.
	RestoreQueryCount int `json:"restore_query_count,omitempty"`
	// IsHistoryIncomplete means that another copy has entries that the wallet did not read or keep.
	IsHistoryIncomplete bool `json:"history_incomplete,omitempty"`
	// HoldsSinglePayments is set when the wallet finds entries of an earlier copy that hide their rows, and
	// cleared when the user resolves a held single payment by paying it.
	HoldsSinglePayments bool `json:"holds_single_payments,omitempty"`

	Balance Balance `json:"balance"`
	// BalanceSentCount is the length of the sent history in the statement that Balance comes from.
	BalanceSentCount uint64 `json:"balance_sent_count,omitempty"`
	// ViewKey is the account key followed by its verified view key, or empty.
	ViewKey []byte `json:"view_key,omitempty"`
}

// settledEntry is an opaque entry of the sent history, at Index.
type settledEntry struct {
	Index    uint64     `json:"index"`
	Sequence uint64     `json:"sequence"`
	Digest   chain.Hash `json:"digest"`
}

// paymentRecord is a Payment in which no Status is StatusUnconfirmed.
type paymentRecord struct {
	Payment
	// Number orders the payments of a wallet.
	Number uint64 `json:"number"`
	// IsRepeat is Order.IsRepeat, and is also set by ResolveHeld.
	IsRepeat bool `json:"repeat,omitempty"`
	// NeedsCode marks an order of SignCode that was held before it was signed.
	NeedsCode bool `json:"needs_code,omitempty"`
	// CodeID is the transaction ID in Code.
	CodeID string `json:"code_id,omitempty"`
	// FirstOutputs holds, by transaction ID, the index of the payment's first output, unless that is 0.
	FirstOutputs map[string]int `json:"first_outputs,omitempty"`
}

// rowSpan names consecutive rows of one payment.
type rowSpan struct {
	Payment  uint64 `json:"payment"`
	FirstRow int    `json:"first"`
	RowCount int    `json:"count"`
}

// transactionRecord is a signed transaction without a proven outcome.
type transactionRecord struct {
	Sequence uint64             `json:"sequence"`
	Signed   ledger.Transaction `json:"signed"`
	// Cancel competes with Signed for Sequence, and is sent in its stead.
	Cancel ledger.Transaction `json:"cancel,omitempty"`
	// Superseded holds the earlier values of Signed and Cancel, from before the account's key was replaced.
	Superseded []ledger.Transaction `json:"superseded,omitempty"`
	// IsUnchecked marks a transaction that was signed while the wallet might be an older copy.
	IsUnchecked bool `json:"unchecked,omitempty"`
	// Spans lists the rows that are the outputs of Signed, in order.
	Spans []rowSpan `json:"spans"`
}

// listVersions returns everything that the wallet has signed for Sequence.
func (t *transactionRecord) listVersions() []ledger.Transaction {
	versions := append([]ledger.Transaction{t.Signed}, t.Superseded...)
	if t.Cancel != nil {
		versions = append(versions, t.Cancel)
	}
	return versions
}

func (t *transactionRecord) countRows() (count int) {
	for _, span := range t.Spans {
		count += span.RowCount
	}
	return count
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
	if len(data) == 0 || data[0] != recordFormatVersion {
		return fmt.Errorf("%w: record %q does not have format version %d", ErrStoreCorrupt, key, recordFormatVersion)
	}
	if err := json.Unmarshal(data[1:], record); err != nil {
		return fmt.Errorf("%w: record %q: %w", ErrStoreCorrupt, key, err)
	}
	return nil
}
