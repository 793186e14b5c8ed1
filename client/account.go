package client

import (
	"fmt"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
)

// Account identifies an account. Values are comparable, and the zero value is no account. In JSON it is a string
// with the number that people see.
type Account struct{ indexPlusOne uint32 }

// ParseAccount reads the number that people see, in any script. It returns ErrInvalidAccount if the check digits
// do not match.
func ParseAccount(text string) (Account, error) {
	index, err := identifier.ParseAccount(text)
	if err != nil {
		return Account{}, fmt.Errorf("%w: %w", ErrInvalidAccount, err)
	}
	return AccountFromIndex(index), nil
}

// AccountFromIndex returns the account at a position of the ledger, counted from 0. That is not the number that
// people see; use ParseAccount for it.
func AccountFromIndex(index uint32) Account { return Account{index + 1} }

// GetIndex inverts AccountFromIndex.
func (a Account) GetIndex() uint32 { return a.indexPlusOne - 1 }

// IsZero reports whether a is no account.
func (a Account) IsZero() bool { return a.indexPlusOne == 0 }

// String returns the number that people see, or nothing for the zero value.
func (a Account) String() string {
	if a.IsZero() {
		return ""
	}
	return ledger.FormatAccount(a.GetIndex())
}

// MarshalText implements encoding.TextMarshaler.
func (a Account) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Account) UnmarshalText(text []byte) (err error) {
	*a = Account{}
	if len(text) > 0 {
		*a, err = ParseAccount(string(text))
	}
	return err
}

// DerivePayoutID returns Order.PayoutID for the approved payout with name, ignoring letter case and spacing.
func DerivePayoutID(name string) []byte {
	id := identifier.DerivePayoutID(name)
	return id[:]
}

func convertOutput(output ledger.Output) Output {
	return Output{AccountFromIndex(output.Recipient), output.Amount}
}
