package mobile

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/wallet"
)

var (
	errNotStarted     = wallet.WithKind("not_started", errors.New("wallet is not started"))
	errAlreadyStarted = wallet.WithKind("already_started", errors.New("wallet is already started"))
	errClosed         = fmt.Errorf("%w; unlock the wallet again", client.ErrClosed)

	kindPrefix = regexp.MustCompile(`\[([a-z_]+)\] `)
)

// ClassifyError returns the stable kind of an error from this package, given its message, since only messages cross
// the language boundary. docs/mobile.md lists the kinds; any other message gives "other".
func ClassifyError(message string) string {
	if match := kindPrefix.FindStringSubmatch(message); match != nil {
		return match[1]
	}
	return string(wallet.KindOther)
}

// exportError starts err's message with its kind, ahead of any text of the user's that the message quotes.
func exportError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("[%s] %w", wallet.GetErrorKind(err), err)
}

func exportResult[T any](value T, err error) (T, error) {
	if err != nil {
		var zero T
		return zero, exportError(err)
	}
	return value, nil
}

func encodeResult[T any](value T, err error) (string, error) {
	if err != nil {
		return "", exportError(err)
	}
	encoded, err := json.Marshal(value)
	return exportResult(string(encoded), err)
}

func newArgumentError(kind wallet.ErrorKind, format string, arguments ...any) error {
	return exportError(wallet.WithKind(kind, fmt.Errorf(format, arguments...)))
}
