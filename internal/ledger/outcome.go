package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
)

// Outcome is the final result of one row. Every value but OutcomeConfirmed is a
// rejection, and a rejected row changes nothing.
type Outcome uint8

// Outcomes. String gives the meaning of each.
const (
	OutcomeConfirmed Outcome = iota
	OutcomeInsufficientFunds
	OutcomeUnknownAccount
	OutcomeRecipientFrozen
	OutcomeSenderFrozen
	OutcomeAlreadyPaid
	OutcomeNotApproved
	OutcomeNotPayer
	OutcomePayoutClosed
	OutcomeAmountConflict
	OutcomeDuplicateKey
	OutcomeInvalidKey
	OutcomeKeyMismatch
	OutcomeLimitExceeded
	OutcomeNeedsPayout
	_ // outcomeEscape
	OutcomeUnknownPayout
	OutcomeExpired
	OutcomeRetiredKey
	OutcomeApproverNeeded
	OutcomeApprovalChanged
	OutcomeNotPaid
	OutcomeRoleHeld
	OutcomeRoleNotHeld
	OutcomeTooFewApprovers
	OutcomeListNeedsPayout
	OutcomeRepeatsEarlier
	OutcomeFrozenLater
	OutcomePaidOtherAmount
	OutcomeSuperseded
	OutcomeUnknownBlock
	OutcomeRevokedPayer
	OutcomeRolesChanged
	OutcomeMayRepeat
)

// OutcomeReferenceSettled rejects a redemption because of UnsignedTransaction.Reference.
const OutcomeReferenceSettled Outcome = 39

// Outcomes of an OrderPart or a Part. No row with one of them moves money.
const (
	// OutcomeCancelled means that this transaction or an earlier one cancelled the part.
	OutcomeCancelled Outcome = 40 + iota
	// OutcomePaidBefore means that an earlier transaction paid this row of the part.
	OutcomePaidBefore
	// OutcomeRejectedBefore means that an earlier transaction had this row of the part rejected.
	OutcomeRejectedBefore
	// OutcomeStaleCheck, in formats 3 and 4, refuses every row of a transaction that fails its Check, or that lacks the
	// OrderID under which one of its parts has executed. From format 6 on it refuses every row of one that begins a list
	// of own money below a used sequence number. It leaves no record.
	OutcomeStaleCheck
	// OutcomeOrderConflict refuses a row whose order has paid another amount or recipient. It leaves no record.
	OutcomeOrderConflict
	// OutcomeForgotten refuses a row because of UnsignedTransaction.Since. It leaves no record.
	OutcomeForgotten
)

var outcomeReasons = [...]string{
	OutcomeConfirmed:         "confirmed",
	OutcomeCancelled:         "cancelled by the payer",
	OutcomePaidBefore:        "this order was already paid",
	OutcomeRejectedBefore:    "this order was already rejected",
	OutcomeStaleCheck:        "the account made a conflicting payment that the signer did not know",
	OutcomeOrderConflict:     "this order was already paid with another amount or recipient",
	OutcomeForgotten:         "the ledger may have forgotten whether another wallet of this account paid this order",
	OutcomeInsufficientFunds: "insufficient funds",
	OutcomeUnknownAccount:    "unknown account",
	OutcomeRecipientFrozen:   "recipient's account is frozen",
	OutcomeSenderFrozen:      "sender's account is frozen",
	OutcomeAlreadyPaid:       "already paid in this payout",
	OutcomeNotApproved:       "recipient and amount are not approved for this payout",
	OutcomeNotPayer:          "sender is not an approved payer of this payout",
	OutcomePayoutClosed:      "payout is closed",
	OutcomeAmountConflict:    "recipient is already approved with a different amount",
	OutcomeDuplicateKey:      "key already belongs to an account",
	OutcomeInvalidKey:        "key is not a valid public key",
	OutcomeKeyMismatch:       "account's current key differs from the approved one",
	OutcomeLimitExceeded:     "a ledger limit would be exceeded",
	OutcomeNeedsPayout:       "this recipient and amount belong to an approved payout; pay them only under a payout's name",
	OutcomeUnknownPayout:     "no payout with this name is approved",
	OutcomeExpired:           "the proposal has expired",
	OutcomeRetiredKey:        "key was replaced or revoked and can never be used again",
	OutcomeApproverNeeded:    "only an approver can lift an approver's freeze, or freeze an account of the office",
	OutcomeApprovalChanged:   "the payout has an approval that this one did not take into account",
	OutcomeNotPaid:           "the payout did not pay this amount to this account, or the row is reversed already",
	OutcomeRoleHeld:          "key already has this role",
	OutcomeRoleNotHeld:       "key does not have this role",
	OutcomeTooFewApprovers:   "fewer than two approvers would remain",
	OutcomeListNeedsPayout:   "this account has been the payer of a payout, so it pays a list only under a payout's name",
	OutcomeRepeatsEarlier:    "it repeats an earlier approval, which its approvers did not acknowledge",
	OutcomeFrozenLater:       "the account was frozen after this unfreeze was signed",
	OutcomePaidOtherAmount:   "the payout has already paid this account another amount",
	OutcomeSuperseded:        "a conflicting instruction executed after the last block that its signers saw",
	OutcomeUnknownBlock:      "it names a block that did not exist yet",
	OutcomeRevokedPayer:      "it would return money to an account that a revoked payer can spend from",
	OutcomeRolesChanged:      "a key has lost a role, possibly after this was signed; sign it again, with --api or --known-block",
	OutcomeReferenceSettled:  "this shop's reference was settled before",
	OutcomeMayRepeat:         "it may repeat one of version 0.2.0 or earlier, whose amount the ledger did not keep",
}

// IsFirstExecution reports whether the row's own transaction paid or rejected it.
func (o Outcome) IsFirstExecution() bool { return o < OutcomeCancelled || o > OutcomeForgotten }

// String returns the reason in English.
func (o Outcome) String() string {
	if int(o) >= len(outcomeReasons) || outcomeReasons[o] == "" {
		return fmt.Sprintf("outcome %d", uint8(o))
	}
	return outcomeReasons[o]
}

const (
	outcomeBits = 4
	// MaxSummarySize exceeds the summary of any transaction in a phone's packet. A run takes at most two bytes per row.
	MaxSummarySize = 320
	// digestMarker starts a summary that was replaced by its hash.
	digestMarker = 1<<outcomeBits - 1
	// outcomeEscape, in a run that stores its full length, means that the outcome follows in one byte.
	// An account transaction has such an outcome only for all its rows at once, or for at most MaxTaggedRows.
	outcomeEscape = 1<<outcomeBits - 1
)

// OutcomeSummary is the run-length encoding of a transaction's outcomes. It is
// empty if every row is confirmed.
type OutcomeSummary []byte

// SummarizeOutcomes inverts OutcomeSummary.Expand.
func SummarizeOutcomes(outcomes []Outcome) OutcomeSummary {
	if !slices.ContainsFunc(outcomes, func(outcome Outcome) bool { return outcome != OutcomeConfirmed }) {
		return nil
	}
	var summary []byte
	for start, end := 0, 0; start < len(outcomes); start = end {
		for end < len(outcomes) && outcomes[end] == outcomes[start] {
			end++
		}
		if outcome := outcomes[start]; outcome < outcomeEscape {
			summary = binary.AppendUvarint(summary, uint64(end-start-1)<<outcomeBits|uint64(outcome))
		} else {
			summary = append(binary.AppendUvarint(summary, uint64(end-start)<<outcomeBits|outcomeEscape), byte(outcome))
		}
	}
	return summary
}

// LimitSize returns the form that the sent chain commits to: the summary, or
// its hash if it is longer than MaxSummarySize.
func (o OutcomeSummary) LimitSize() OutcomeSummary {
	if len(o) <= MaxSummarySize {
		return o
	}
	digest := sha256.Sum256(o)
	return append([]byte{digestMarker}, digest[:]...)
}

// HasConfirmedRow reports whether any outcome is OutcomeConfirmed. o must be a result of SummarizeOutcomes.
func (o OutcomeSummary) HasConfirmedRow() bool {
	for reader := wire.NewReader(o); reader.Len() > 0 && reader.Err() == nil; {
		switch Outcome(reader.Uvarint() % (1 << outcomeBits)) {
		case OutcomeConfirmed:
			return true
		case outcomeEscape:
			reader.Uint8()
		}
	}
	return len(o) == 0
}

// countRows returns the number of rows that o describes, if it is a result of SummarizeOutcomes and not empty.
func (o OutcomeSummary) countRows() (count int) {
	for reader := wire.NewReader(o); reader.Len() > 0 && reader.Err() == nil; {
		run := reader.Bounded(MaxRows<<outcomeBits | outcomeEscape)
		if count += int(run>>outcomeBits) + 1; run%(1<<outcomeBits) == outcomeEscape {
			count--
			reader.Uint8()
		}
	}
	return count
}

// Expand returns one outcome per row. It fails for a transaction of more than
// 320 rows whose summary was replaced by a hash; DecodeBlock has those outcomes.
func (o OutcomeSummary) Expand(rowCount int) ([]Outcome, error) {
	if rowCount < 1 || rowCount > MaxRows {
		return nil, fmt.Errorf("ledger: rowCount is %d, expected 1 to %d", rowCount, MaxRows)
	}
	outcomes := make([]Outcome, rowCount)
	if len(o) == 0 {
		return outcomes, nil
	}
	if o[0] == digestMarker {
		return nil, errors.New("ledger: outcome summary is a hash; read the outcomes from the block")
	}
	reader := wire.NewReader(o)
	for index := 0; index < rowCount && reader.Err() == nil; {
		run := reader.Uvarint()
		length, outcome := run>>outcomeBits+1, Outcome(run%(1<<outcomeBits))
		if outcome == outcomeEscape {
			length, outcome = length-1, Outcome(reader.Uint8())
		}
		if length == 0 || length > uint64(rowCount-index) {
			reader.Fail("run at row index %d has length %d", index, length)
			break
		}
		for range length {
			outcomes[index] = outcome
			index++
		}
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("ledger: expand outcomes of %d rows: %w", rowCount, err)
	}
	return outcomes, nil
}
