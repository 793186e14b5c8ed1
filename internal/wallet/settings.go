package wallet

import (
	"encoding/json"
	"fmt"
	"sync"

	"github.com/bilvana/mixledger/client"
)

// settingsRecord is the key of storedSettings in the wallet's encrypted store.
const settingsRecord = "wallet/settings"

// Mode is the way in which a wallet hides its user.
type Mode string

// The modes. The zero value of a wallet that has never chosen is ModeConnected.
const (
	// ModeConnected sends cover traffic all day, and queries the account only while the user looks.
	ModeConnected Mode = "connected"
	// ModeBackground is ModeConnected with queries at random times, which let the wallet notify its user of new money.
	// It is not the default, because each query shows the guard exit that the account's phone is online. Choose it where
	// prompt notice matters more than that (journal/wallet-setup.md).
	ModeBackground Mode = "background"
	// ModeCodes opens no network socket. Another phone carries every payment and query as a code.
	ModeCodes Mode = "codes"
)

// ParseMode returns the mode that text names.
func ParseMode(text string) (Mode, error) {
	if mode := Mode(text); mode == ModeConnected || mode == ModeBackground || mode == ModeCodes {
		return mode, nil
	}
	return "", NewError(KindInvalidArgument, "error.no_mode")
}

// ErrCodesOnly refuses what needs a connection in ModeCodes.
var ErrCodesOnly = NewError(KindNotConnected, "error.codes_only")

// storedSettings is what the user has chosen, and how far the setup has come.
type storedSettings struct {
	Mode     Mode      `json:"mode,omitempty"`
	Language string    `json:"language,omitempty"` // of the page; empty follows the browser
	PIN      pinRecord `json:"pin,omitzero"`
	// IsPhraseUnconfirmed is set from the creation on the page until the user has repeated words of the phrase.
	IsPhraseUnconfirmed bool `json:"phrase_unconfirmed,omitempty"`
	// EnrolmentRequest is the request code that awaits its grant.
	EnrolmentRequest string `json:"enrolment_request,omitempty"`
}

// Settings is a wallet's storedSettings. It is safe for concurrent use.
type Settings struct {
	mutex  sync.Mutex
	store  client.Store
	stored storedSettings
}

func loadSettings(store client.Store) (*Settings, error) {
	records, err := store.Load()
	if err != nil {
		return nil, err
	}
	settings := &Settings{store: store}
	// Version 0.4.0 and earlier kept the language in stateRecord, under the same name.
	for _, key := range []string{settingsRecord, stateRecord} {
		if record := records[key]; record != nil {
			if err := json.Unmarshal(record, &settings.stored); err != nil {
				return nil, fmt.Errorf("%w: record %s: %w", client.ErrStoreCorrupt, key, err)
			}
			break
		}
	}
	return settings, nil
}

func (s *Settings) getStored() storedSettings {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.stored
}

func (s *Settings) updateStored(update func(*storedSettings)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.updateLocked(map[string][]byte{}, update)
}

// updateLocked commits the settings after update atomically with records.
func (s *Settings) updateLocked(records map[string][]byte, update func(*storedSettings)) (err error) {
	next := s.stored
	update(&next)
	if records[settingsRecord], err = json.Marshal(next); err == nil {
		err = s.store.Commit(records)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", client.ErrStorage, err)
	}
	s.stored = next
	return nil
}

// saveEnrolment commits credentials atomically with their pending request code, which may be empty.
func (s *Settings) saveEnrolment(credentials client.Credentials, request string) error {
	var staged client.MemoryStore
	if err := client.SaveCredentials(&staged, credentials); err != nil {
		return err
	}
	records, err := staged.Load()
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.updateLocked(records, func(stored *storedSettings) { stored.EnrolmentRequest = request })
}

// GetMode returns the stored mode.
func (s *Settings) GetMode() Mode {
	if mode := s.getStored().Mode; mode != "" {
		return mode
	}
	return ModeConnected
}

// SaveMode stores mode, which applies from the next session on.
func (s *Settings) SaveMode(mode Mode) error {
	return s.updateStored(func(stored *storedSettings) { stored.Mode = mode })
}

// GetLanguage returns the tag of the language that the user chose for the page, or nothing.
func (s *Settings) GetLanguage() string { return s.getStored().Language }

// SaveLanguage stores the result of GetLanguage.
func (s *Settings) SaveLanguage(tag string) error {
	return s.updateStored(func(stored *storedSettings) { stored.Language = tag })
}

// GetEnrolmentRequest returns the request code that awaits its grant, or nothing.
func (s *Settings) GetEnrolmentRequest() string { return s.getStored().EnrolmentRequest }
