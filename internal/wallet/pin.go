package wallet

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/ledger/amount"
)

// The PIN guards the page of a running wallet against whoever holds the phone. It encrypts nothing: a reader of the
// decrypted store has the account key too. The limit on attempts is a count and not a delay, since that person can also
// set the clock.
const (
	minPINLength, maxPINLength = 4, 12
	// MaxPINAttempts is the number of consecutive wrong PINs after which only the recovery phrase sets a new one.
	MaxPINAttempts = 10
)

var errPINBlocked = NewError(KindWrongPIN, "error.pin_blocked")

// pinRecord is the zero value in a wallet without a PIN.
type pinRecord struct {
	Salt         string `json:"salt"`
	Digest       []byte `json:"digest"`
	FailureCount int    `json:"failure_count"`
}

// normalizePIN lets the digits of any keyboard match.
func normalizePIN(pin string) string { return amount.NormalizeDigits(pin) }

func computePINDigest(salt, pin string) []byte {
	digest := sha256.Sum256([]byte(salt + normalizePIN(pin)))
	return digest[:]
}

// NewPIN is a PIN as the user has typed it twice.
type NewPIN struct{ First, Second string }

func (p NewPIN) buildRecord() (pinRecord, error) {
	pin := normalizePIN(p.First)
	if !amount.IsDigits(pin) || len(pin) < minPINLength || len(pin) > maxPINLength {
		return pinRecord{}, NewError(KindInvalidArgument, "error.pin_format", minPINLength, maxPINLength)
	}
	if pin != normalizePIN(p.Second) {
		return pinRecord{}, NewError(KindInvalidArgument, "error.pins_differ")
	}
	salt := rand.Text()
	return pinRecord{Salt: salt, Digest: computePINDigest(salt, pin)}, nil
}

// HasPIN reports whether CheckPIN can fail.
func (s *Settings) HasPIN() bool { return s.getStored().PIN.Digest != nil }

// IsPINBlocked reports whether CheckPIN refuses even the right PIN.
func (s *Settings) IsPINBlocked() bool { return s.getStored().PIN.FailureCount >= MaxPINAttempts }

// CheckPIN returns nil if pin is right, or the wallet has none. It stores the attempt before it compares, so that
// neither a crash nor a full disk gives a free one.
func (s *Settings) CheckPIN(pin string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	record := s.stored.PIN
	saveFailureCount := func(count int) error {
		return s.updateLocked(map[string][]byte{}, func(stored *storedSettings) { stored.PIN.FailureCount = count })
	}
	switch {
	case record.Digest == nil:
		return nil
	case record.FailureCount >= MaxPINAttempts:
		return errPINBlocked
	case normalizePIN(pin) == "":
		return NewError(KindWrongPIN, "error.no_pin")
	}
	if err := saveFailureCount(record.FailureCount + 1); err != nil {
		return err
	}
	if subtle.ConstantTimeCompare(computePINDigest(record.Salt, pin), record.Digest) == 1 {
		return saveFailureCount(0)
	}
	if remainingCount := MaxPINAttempts - s.stored.PIN.FailureCount; remainingCount > 0 {
		return NewError(KindWrongPIN, "error.wrong_pin", remainingCount)
	}
	return errPINBlocked
}

// ChangePIN replaces the PIN if current is right.
func (s *Settings) ChangePIN(current string, next NewPIN) error {
	return s.replacePIN(next, func() error { return s.CheckPIN(current) })
}

// ResetPIN replaces a forgotten or blocked PIN if phrase is the wallet's recovery phrase.
func (w *Wallet) ResetPIN(phrase string, next NewPIN) error {
	return w.Settings.replacePIN(next, func() error {
		restored, err := client.RestoreCredentials(phrase)
		if err == nil && subtle.ConstantTimeCompare(restored.AccountSeed[:], w.Credentials.AccountSeed[:]) != 1 {
			err = NewError(KindWrongPIN, "error.other_phrase")
		}
		return err
	})
}

func (s *Settings) replacePIN(next NewPIN, authorize func() error) error {
	record, err := next.buildRecord()
	if err == nil {
		err = authorize()
	}
	if err != nil {
		return err
	}
	return s.updateStored(func(stored *storedSettings) { stored.PIN = record })
}
