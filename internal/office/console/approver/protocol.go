package approver

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office"
)

// An approver's computer calls the console with JSON over HTTP:
//
//	GET  /approvals                Inbox
//	GET  /approvals/ID             Task
//	POST /approvals/ID             the packed proposal, with the caller's approval last; returns a Status
//	POST /approvals/ID/decline     the reason, as text
//	POST /approvals/ID/bank        returns the packed proposal of a settlement that has both approvals
//	POST /approvals/ID/download    a DownloadNotice, once the bank's file is built
//	POST /approvals/settlements    a SettlementCopy that has executed, and that the console lacks
//
// Each call has the header "Authorization: Approver KEY TIME SIGNATURE". Calls and responses have VersionHeader.

const (
	// MaxMessageSize exceeds a correction of payout.MaxRowCount rows.
	MaxMessageSize = 256 << 20

	// VersionHeader holds Version.
	VersionHeader = "Mixledger-Inbox-Version"
	// Version identifies these calls. Release 0.5.0 has none, and records a download in another call.
	Version = "2"

	authorizationFormat = "Approver %x %d %x"
	maxClockDifference  = 5 * time.Minute
)

var errOtherVersion = errors.New("the inbox and the console are of different releases; update the older one")

// Entry describes a request in the console's words, which nobody signs.
type Entry struct {
	ID            int64  `json:"id"`
	Time          int64  `json:"time"`
	Title         string `json:"title"`
	Author        string `json:"author"`
	FirstApprover string `json:"first_approver"`
}

// Inbox lists the requests that lack a signature.
type Inbox struct {
	// Name is the caller's.
	Name    string  `json:"name"`
	Entries []Entry `json:"entries"`
	// Settlements lists the latest settlements that have a bank file, and all whose file nobody has downloaded.
	Settlements []Settlement `json:"settlements"`
	// CopyIDs holds the result of FormatCopyID for each SettlementCopy that the console does not need.
	CopyIDs []string `json:"copy_ids"`
}

// Settlement is a request whose bank file can be downloaded.
type Settlement struct {
	Entry
	Downloads []Download `json:"downloads"`
	// RestoredAt, if not 0, is the time of a restore, which may have lost a download.
	RestoredAt int64 `json:"restored_at"`
}

// Download is one that has given an approver the bank's file.
type Download struct {
	UserName string `json:"user_name"`
	Time     int64  `json:"time"`
}

// DownloadNotice asks the console to record a download.
type DownloadNotice struct {
	// ShownCount, if not nil, is the number of earlier downloads that the approver has seen.
	ShownCount *int `json:"shown_count"`
}

// SettlementCopy is what an approver's computer keeps of a settlement.
type SettlementCopy struct {
	Entry
	// Proposal is packed, and its last approval is that approver's.
	Proposal []byte `json:"proposal"`
}

// Status is the state of a request in the console's words.
type Status struct {
	IsWaiting bool   `json:"is_waiting"`
	Text      string `json:"text"`
}

// Task is what the console asks an approver to sign.
type Task struct {
	Entry
	// The fields after Status are empty unless the request is waiting.
	Status Status `json:"status"`
	// Proposal is the packed proposal, once it has the first approval.
	Proposal []byte `json:"proposal,omitempty"`
	// Action is set otherwise. It lacks what the first approver reads from the ledger: the approval that a correction
	// replaces, the refund of a reversal, and the current key of an account.
	Action       office.Action `json:"-"`
	IsCorrection bool          `json:"is_correction"`
	// Warnings names the shops of a settlement whose bank accounts are new, or that had a redemption outside the records.
	// They are the console's own statement.
	Warnings []string `json:"warnings,omitempty"`
}

// encodedTask is the JSON of a Task, with its action in the packed form.
type encodedTask struct {
	*taskFields
	PackedAction []byte `json:"action"`
}

// taskFields is Task without its methods.
type taskFields Task

// MarshalJSON implements json.Marshaler.
func (t Task) MarshalJSON() ([]byte, error) {
	packed, err := t.Action.MarshalBinary()
	if err != nil {
		return nil, err
	}
	return json.Marshal(encodedTask{(*taskFields)(&t), packed})
}

// UnmarshalJSON implements json.Unmarshaler.
func (t *Task) UnmarshalJSON(data []byte) error {
	encoded := encodedTask{taskFields: (*taskFields)(t)}
	if err := json.Unmarshal(data, &encoded); err != nil {
		return err
	}
	return t.Action.UnmarshalBinary(encoded.PackedAction)
}

// IsCompletion reports whether signed is what an approver's computer makes of the Task.Action requested.
func IsCompletion(requested, signed office.Action) bool {
	switch {
	case requested.Kind == ledger.KindReplaceKey && len(signed.Keys) == 2:
		requested.Keys = slices.Concat(signed.Keys[:1], requested.Keys)
	case requested.Kind == ledger.KindReversePayout:
		requested.Outputs = signed.Outputs
	case signed.Replaces != nil:
		requested.Account = signed.Account
	}
	return requested.Kind == signed.Kind && requested.Equal(signed)
}

// computeCallDigest has its own domain, so that the signature of a call is never that of a transaction.
func computeCallDigest(chainID chain.Hash, request *http.Request, seconds int64) []byte {
	digest := chain.ComputeHash("console call", fmt.Appendf(chainID[:], "%d %s %s", seconds, request.Method, request.URL.Path))
	return digest[:]
}

// SignCall adds the Authorization header of key to request.
func SignCall(chainID chain.Hash, key ed25519.PrivateKey, request *http.Request) {
	now := time.Now().Unix()
	request.Header.Set(VersionHeader, Version)
	request.Header.Set("Authorization", fmt.Sprintf(authorizationFormat, key.Public(), now, ed25519.Sign(key, computeCallDigest(chainID, request, now))))
}

// VerifyCall returns the key that has signed request.
func VerifyCall(chainID chain.Hash, request *http.Request) (chain.Key, error) {
	if request.Header.Get(VersionHeader) != Version {
		return chain.Key{}, errOtherVersion
	}
	var key, signature []byte
	var seconds int64
	_, err := fmt.Sscanf(request.Header.Get("Authorization"), authorizationFormat, &key, &seconds, &signature)
	if err != nil || len(key) != ed25519.PublicKeySize || !ed25519.Verify(key, computeCallDigest(chainID, request, seconds), signature) {
		return chain.Key{}, errors.New("the call is not signed for this console's network")
	}
	if difference := time.Since(time.Unix(seconds, 0)).Abs(); difference > maxClockDifference {
		return chain.Key{}, fmt.Errorf("the clocks of the approver's computer and the console differ by %v, expected at most %v", difference.Round(time.Second), maxClockDifference)
	}
	return chain.Key(key), nil
}
