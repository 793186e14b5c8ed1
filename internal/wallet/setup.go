package wallet

import (
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/base/textcode"
	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/enrolment"
)

const minPassphraseLength = 8

// CheckNewPassphrase returns an error unless passphrase is long enough for a new wallet or key file.
func CheckNewPassphrase(passphrase string) error {
	if utf8.RuneCountInString(passphrase) < minPassphraseLength {
		return NewError(KindInvalidArgument, "error.short_passphrase", minPassphraseLength)
	}
	return nil
}

// Step is what a Process needs from its user next.
type Step string

// The steps, in the order in which a new user takes them.
const (
	StepCreate Step = "create" // Process.Create
	StepUnlock Step = "unlock" // Process.Unlock
	StepPhrase Step = "phrase" // Process.ConfirmPhrase
	StepEnrol  Step = "enrol"  // Process.AcceptOfficeCode
	StepReady  Step = "ready"  // The process has a Session.
)

// Choices are the arguments of Process.Create.
type Choices struct {
	// Credentials are those of a recovery phrase, or nil for new ones.
	Credentials *client.Credentials
	Mode        Mode
	Language    string
	PIN         NewPIN
	// Passphrase is ignored if the process has ProcessConfig.Passphrase.
	Passphrase string
}

// ListPhraseQuestions returns the numbers, from 1, of the words that ConfirmPhrase compares. They include the last, so
// that an incomplete copy fails.
func ListPhraseQuestions() []int { return []int{4, 11, 18} }

// confirmPhrase stores that the user has a copy of the phrase, if answers holds its words for ListPhraseQuestions.
func (w *Wallet) confirmPhrase(answers []string) error {
	words := strings.Fields(w.Credentials.GetRecoveryPhrase())
	for index, number := range ListPhraseQuestions() {
		if index >= len(answers) || !strings.EqualFold(strings.TrimSpace(answers[index]), words[number-1]) {
			return NewError(KindInvalidArgument, "error.wrong_word", number)
		}
	}
	return w.Settings.updateStored(func(stored *storedSettings) { stored.IsPhraseUnconfirmed = false })
}

// OfficeCodeKind says which of the registrar's codes a text holds.
type OfficeCodeKind string

// The kinds of the registrar's codes, by their prefixes.
const (
	OfficeInvitation OfficeCodeKind = "INVITATION1:"
	OfficeGrant      OfficeCodeKind = "GRANT1:"
	OfficeRosters    OfficeCodeKind = "ROSTERS1:"
)

// FindOfficeCode returns the kind of the registrar's code in text, also of a damaged one, or nothing.
func FindOfficeCode(text string) OfficeCodeKind {
	for _, kind := range []OfficeCodeKind{OfficeGrant, OfficeInvitation, OfficeRosters} {
		if len(textcode.FindAll(text, string(kind))) > 0 {
			return kind
		}
	}
	return ""
}

// readInvitationExpiry returns the unverified end of the invitation's period, or the zero time.
func readInvitationExpiry(invitation string) (expiry time.Time) {
	if certificate, err := enrolment.DecodeInvitation(invitation); err == nil {
		expiry, _ = token.ReadExpiry(certificate[:token.CertificateSize]) // It checks only the size.
	}
	return expiry
}

// CheckInvitation returns an error unless invitation belongs to the network of genesisData, and its period ends after now.
func CheckInvitation(genesisData []byte, invitation string, now time.Time) error {
	network, err := client.NewNetwork(genesisData)
	if err == nil {
		_, err = new(client.NewCredentials()).BeginEnrolment(network, invitation)
	}
	if expiry := readInvitationExpiry(invitation); err == nil && !expiry.After(now) {
		return fmt.Errorf("%w: the invitation's period ended at %s", client.ErrInvalidCode, expiry.UTC().Format(time.RFC3339))
	}
	return err
}

// answerBundledInvitation starts an enrolment or a renewal without a scan, if invitation is current and later than the token.
func (w *Wallet) answerBundledInvitation(invitation string) error {
	expiry := readInvitationExpiry(invitation)
	if w.Settings.GetEnrolmentRequest() != "" || !expiry.After(time.Now()) || !expiry.After(w.Credentials.GetTokenExpiry()) {
		return nil
	}
	_, err := w.BeginEnrolment(invitation)
	return err
}
