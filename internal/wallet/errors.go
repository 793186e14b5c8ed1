package wallet

import (
	"errors"
	"io/fs"
	"strings"

	"github.com/bilvana/mixledger/client"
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

// clientErrors gives the library's errors a kind and, where the user can act, plain words.
var clientErrors = []struct {
	sentinel error
	kind     ErrorKind
	message  string
}{
	{client.ErrWrongPassphrase, "wrong_passphrase", ""},
	{client.ErrStoreInUse, "wallet_in_use", ""},
	{client.ErrStoreExists, KindWalletExists, ""},
	{client.ErrStoreCorrupt, KindWalletCorrupt, ""},
	{client.ErrStorage, "storage_failed", ""},
	{client.ErrClosed, "wallet_closed", ""},
	{client.ErrInvalidPhrase, "invalid_phrase", ""},
	{client.ErrInvalidPayment, "invalid_payment", ""},
	{client.ErrQueueFull, "queue_full", ""},
	{client.ErrKeyReused, "key_reused", "this ID or sale already belongs to a different payment, so nothing was paid now"},
	{client.ErrAlreadyFinal, "already_final", "this payment was made before and has left the history; it is not paid again"},
	{client.ErrUnknownPayment, "unknown_payment", "this wallet has no such payment"},
	{client.ErrNoReceipt, KindNoReceipt, ""},
	{client.ErrNotHeld, "not_held", ""},
	{client.ErrWrongNetwork, "wrong_network", "this code belongs to another network"},
	{client.ErrWrongSale, "wrong_sale", "this code is not for this sale; ask the buyer to scan your request again"},
	{client.ErrInvalidProof, KindInvalidProof, "this receipt proves nothing: its proof does not verify"},
	{client.ErrInvalidCode, KindInvalidCode, "this code is damaged or incomplete; scan or copy it again"},
	{client.ErrNotSynchronized, "not_synchronized", "this wallet must connect and check its balance once before it can pay without signal"},
	{fs.ErrNotExist, KindNoWallet, ""},
}

// GetErrorKind returns the kind of err.
func GetErrorKind(err error) ErrorKind {
	if tagged, ok := errors.AsType[kindError](err); ok {
		return tagged.kind
	}
	for _, entry := range clientErrors {
		if errors.Is(err, entry.sentinel) {
			return entry.kind
		}
	}
	return KindOther
}

// FormatError returns err's message for a user.
func FormatError(err error) string {
	for _, entry := range clientErrors {
		if entry.message != "" && errors.Is(err, entry.sentinel) {
			return entry.message
		}
	}
	return strings.TrimPrefix(err.Error(), "client: ")
}
