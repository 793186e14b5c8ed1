package client

import (
	"crypto/ed25519"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/client/outbox"
	"github.com/bilvana/mixledger/internal/ledger"
)

// viewKeyRecord is the stored part of a viewKeyCache.
type viewKeyRecord struct {
	// ViewKey is the account key followed by its verified view key, or empty.
	ViewKey []byte `json:"view_key,omitempty"`
	// ViewKeyHeight is at most that of the latest statement that had ViewKey.
	ViewKeyHeight uint64 `json:"view_key_height,omitempty"`
}

// viewKeyCache holds the key that opens the ledger's answers for the account, and knows when to ask for a new one.
type viewKeyCache struct {
	key   ed25519.PrivateKey
	batch *recordBatch

	viewKeyRecord
	// current is zero if unknown. It is unverified unless ViewKey holds it.
	current ledger.ViewKey
	// isCurrent is the HasViewKey of queries and codes, and hasViewKey that of submissions.
	isCurrent  bool
	hasViewKey outbox.Lagged[bool]
}

// loadViewKey adopts record, unless it is that of a replaced account key.
func (v *viewKeyCache) loadViewKey(record viewKeyRecord) {
	v.viewKeyRecord = record
	viewKey, found := strings.CutPrefix(string(record.ViewKey), string(v.key[ed25519.SeedSize:]))
	if found && len(viewKey) == len(ledger.ViewKey{}) {
		v.setViewKey(ledger.ViewKey([]byte(viewKey)), 0)
	} else {
		v.ViewKey = nil
	}
}

func (v *viewKeyCache) setViewKey(viewKey ledger.ViewKey, packet uint64) {
	v.current, v.isCurrent = viewKey, true
	v.hasViewKey.Set(true, packet)
}

// requestViewKey makes later requests ask for the view key, which the ledger may have rotated. The old key still opens
// the answers to earlier requests, in case the one that it did not open was damaged.
func (v *viewKeyCache) requestViewKey(packet uint64) {
	if v.ViewKey != nil {
		v.batch.stageAccount()
		v.ViewKey = nil
	}
	if v.isCurrent {
		v.isCurrent = false
		v.hasViewKey.Set(false, packet)
	}
}

// openAnswer decrypts the answer to a query.
func (v *viewKeyCache) openAnswer(packet uint64, data []byte) (*ledger.Answer, error) {
	answer, err := ledger.OpenAnswerWithViewKey(v.key, v.current, data)
	switch {
	case err != nil:
		v.requestViewKey(packet)
	case v.ViewKey == nil && answer.Statement == nil:
		v.setViewKey(answer.ViewKey, packet)
	}
	return answer, err
}

// adoptViewKey takes the view key of a verified statement. The caller stages the account.
func (v *viewKeyCache) adoptViewKey(packet uint64, statement *ledger.Statement) {
	if v.ViewKey == nil {
		v.ViewKey, v.ViewKeyHeight = slices.Concat(statement.Key[:], statement.ViewKey[:]), 0
		v.setViewKey(statement.ViewKey, packet)
	}
	if statement.ViewKey == v.current {
		v.ViewKeyHeight = max(v.ViewKeyHeight, statement.Height)
	}
}
