package wallet

import (
	"errors"
	"io/fs"
	"strings"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/wallet/locale"
)

// ErrorKind is a stable name for the cause of an error.
type ErrorKind string

// The kinds of this package's own errors. clientErrors has those of the client library.
const (
	KindInvalidAccount  ErrorKind = "invalid_account"
	KindInvalidAmount   ErrorKind = "invalid_amount"
	KindInvalidRequest  ErrorKind = "invalid_request"
	KindInvalidList     ErrorKind = "invalid_list"
	KindInvalidCode     ErrorKind = "invalid_code"
	KindInvalidArgument ErrorKind = "invalid_argument"
	KindOwnAccount      ErrorKind = "own_account"
	KindRepeatedList    ErrorKind = "repeated_list"
	KindRepeatedPayment ErrorKind = "repeated_payment"
	KindOtherListName   ErrorKind = "other_list_name"
	KindNameInUse       ErrorKind = "name_in_use"
	KindCancelledRows   ErrorKind = "cancelled_rows"
	KindHeldRows        ErrorKind = "held_rows"
	KindPaidSince       ErrorKind = "paid_since"
	KindPlanChanged     ErrorKind = "plan_changed"
	KindForgottenKey    ErrorKind = "key_may_be_forgotten"
	KindForgottenOldKey ErrorKind = "old_key_may_be_forgotten"
	KindReadingHistory  ErrorKind = "reading_history"
	KindNotSynchronized ErrorKind = "not_synchronized"
	KindNotConnected    ErrorKind = "not_connected"
	KindWrongSale       ErrorKind = "wrong_sale"
	KindTooManySales    ErrorKind = "too_many_sales"
	KindSaleFinished    ErrorKind = "sale_finished"
	KindNoArrival       ErrorKind = "no_arrival"
	KindUnknownSale     ErrorKind = "unknown_sale"
	KindSaleClosed      ErrorKind = "sale_closed"
	KindNothingToRetry  ErrorKind = "nothing_to_retry"
	KindNotEnrolled     ErrorKind = "not_enrolled"
	KindWalletExists    ErrorKind = "wallet_exists"
	KindWalletCorrupt   ErrorKind = "wallet_corrupt"
	KindNoWallet        ErrorKind = "no_wallet"
	KindInvalidGenesis  ErrorKind = "invalid_genesis"
	KindInvalidProof    ErrorKind = "invalid_proof"
	KindNoReceipt       ErrorKind = "no_receipt"
	KindWrongPIN        ErrorKind = "wrong_pin"
	KindOther           ErrorKind = "other"
)

type kindError struct {
	error
	kind ErrorKind
}

func (e kindError) Unwrap() error { return e.error }

// WithKind returns err with the same message and the given kind, or nil for nil.
func WithKind(kind ErrorKind, err error) error {
	if err == nil {
		return nil
	}
	return kindError{err, kind}
}

// messageError is an error whose text is in the catalogues.
type messageError struct {
	key       string
	arguments []any
}

func (e *messageError) Error() string { return locale.English.Format(e.key, e.arguments...) }

// NewError returns an error of the given kind, with the catalogues' message for key.
func NewError(kind ErrorKind, key string, arguments ...any) error {
	return WithKind(kind, &messageError{key, arguments})
}

// clientErrors gives the library's errors a kind. Where the user can act, the message "error." and the kind replaces
// their text.
var clientErrors = []struct {
	sentinel error
	kind     ErrorKind
}{
	{client.ErrWrongPassphrase, "wrong_passphrase"},
	{client.ErrStoreInUse, "wallet_in_use"},
	{client.ErrStoreExists, KindWalletExists},
	{client.ErrStoreCorrupt, KindWalletCorrupt},
	{client.ErrStorage, "storage_failed"},
	{client.ErrFork, "ledger_forked"},
	{client.ErrReplaced, "replaced"},
	{client.ErrWrongAccount, "wrong_account"},
	{client.ErrClosed, "wallet_closed"},
	{client.ErrInvalidPhrase, "invalid_phrase"},
	{client.ErrInvalidPayment, "invalid_payment"},
	{client.ErrQueueFull, "queue_full"},
	{client.ErrKeyReused, "key_reused"},
	{client.ErrAlreadyFinal, "already_final"},
	{client.ErrUnknownPayment, "unknown_payment"},
	{client.ErrNoReceipt, KindNoReceipt},
	{client.ErrPaymentOpen, "payment_open"},
	{client.ErrRepeatsLatestList, KindRepeatedList},
	{client.ErrMayBePaid, KindPaidSince},
	{client.ErrPlanChanged, KindPlanChanged},
	{client.ErrNoLatestList, "no_latest_list"},
	{client.ErrReadingHistory, KindReadingHistory},
	{client.ErrOldKeyMayBeForgotten, KindForgottenOldKey},
	{client.ErrKeyMayBeForgotten, KindForgottenKey},
	{client.ErrWrongNetwork, "wrong_network"},
	{client.ErrUpdateNeeded, "update_needed"},
	{client.ErrWrongSale, KindWrongSale},
	{client.ErrInvalidProof, KindInvalidProof},
	{client.ErrInvalidCode, KindInvalidCode},
	{client.ErrNotSynchronized, KindNotSynchronized},
	{fs.ErrNotExist, KindNoWallet},
}

// GetErrorKind returns the kind of err.
func GetErrorKind(err error) ErrorKind {
	if tagged, ok := errors.AsType[kindError](err); ok {
		return tagged.kind
	}
	if _, ok := errors.AsType[*client.OtherKeyError](err); ok {
		return KindOtherListName
	}
	for _, entry := range clientErrors {
		if errors.Is(err, entry.sentinel) {
			return entry.kind
		}
	}
	return KindOther
}

// translateError returns the message of err, and whether the catalogues have one.
func translateError(catalogue *locale.Catalogue, err error) (message string, found bool) {
	if translatable, ok := errors.AsType[*messageError](err); ok {
		return catalogue.Format(translatable.key, translatable.arguments...), true
	}
	if other, ok := errors.AsType[*client.OtherKeyError](err); ok {
		return catalogue.Format("error.other_list_name", QuoteText(other.Key)), true
	}
	switch {
	case errors.Is(err, client.ErrReplaced):
		return catalogue.Format("hint.replaced"), true
	case errors.Is(err, client.ErrUpdateNeeded):
		return catalogue.Format("connection.update_needed"), true
	case errors.Is(err, client.ErrPaidEarlier):
		return catalogue.Format("error.paid_earlier"), true
	case errors.Is(err, client.ErrPruned):
		return catalogue.Format("error.pruned"), true
	case errors.Is(err, client.ErrUnpaidEarlier):
		return catalogue.Format("error.unpaid_earlier"), true
	}
	for _, entry := range clientErrors {
		if key := "error." + string(entry.kind); errors.Is(err, entry.sentinel) && catalogue.Has(key) {
			return catalogue.Format(key), true
		}
	}
	return strings.TrimPrefix(err.Error(), "client: "), false
}

// FormatError returns err's message for a user, in English.
func FormatError(err error) string {
	message, _ := translateError(locale.English, err)
	return message
}

// DescribeError returns err's message for the page. An error of a parser or of the system has a message for its kind,
// and its own lines in English as details.
func DescribeError(catalogue *locale.Catalogue, err error) (message string, details []string) {
	message, found := translateError(catalogue, err)
	if found {
		return message, nil
	}
	kind := GetErrorKind(err)
	key := "hint." + string(kind)
	if !catalogue.Has(key) {
		key = "hint.other"
	}
	if catalogue != locale.English && (kind == KindInvalidAccount || kind == KindInvalidAmount) {
		return catalogue.Format(key), nil // The message says all that a buyer can act on.
	}
	return catalogue.Format(key), strings.Split(message, "\n")
}
