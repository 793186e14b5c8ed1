package api

import (
	"errors"
	"fmt"
	"strings"
)

// One rule covers whatever a response cannot prove, such as that a transaction has not executed: it counts only if
// every listed validator states it itself, at the verified height. Otherwise the caller gets ErrIncomplete.

// ErrIncomplete comes with a result that is true as far as it goes, but may lack what a silent validator knows.
var ErrIncomplete = errors.New("one of the other validators may have omitted something")

// IgnoreIncomplete is for callers whose next step is safe with an incomplete result, because the ledger checks it.
func IgnoreIncomplete(err error) error {
	if errors.Is(err, ErrIncomplete) {
		return nil
	}
	return err
}

// AskEachValidator calls ask once per validator, until it reports isDone. The calls of c within ask go to that
// validator alone. If one is unavailable and ask never reports isDone, the error is ErrIncomplete.
func (c *Client) AskEachValidator(ask func() (isDone bool, err error)) error {
	firstIndex, wasPinned := c.addressIndex, c.isPinned
	defer func() { c.addressIndex, c.isPinned = firstIndex, wasPinned }()
	c.isPinned = len(c.addresses) > 1
	var silent []string
	for offset := range c.addresses {
		c.addressIndex = (firstIndex + offset) % len(c.addresses)
		isDone, err := ask()
		if c.isPinned && errors.Is(err, ErrUnavailable) {
			silent = append(silent, c.addresses[c.addressIndex])
		} else if err != nil || isDone {
			return err
		}
	}
	if len(silent) == len(c.addresses) {
		// This finds a unanimous refusal, and the timeout that a slow link needs.
		c.isPinned = false
		if isDone, err := ask(); err != nil || isDone {
			return err
		}
	}
	if len(silent) > 0 {
		return fmt.Errorf("%s did not answer, and %w", strings.Join(silent, ", "), ErrIncomplete)
	}
	return nil
}
