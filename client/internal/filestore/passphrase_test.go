package filestore

import (
	"errors"
	"testing"
)

func TestPassphraseOpensInEveryNormalForm(t *testing.T) {
	const composed, decomposed, mixed = "caf\u00e9 \u0622 \ufb01", "cafe\u0301 \u0627\u0653 \ufb01", "caf\u00e9 \u0627\u0653 \ufb01"
	derivation := KeyDerivation{MemoryKiB: 64, Passes: 1}
	dataKey := generateRandomBytes(32)
	// Release 0.1.0 derived the key from the bytes as typed.
	for stored, typedForms := range map[string][]string{
		composed: {composed, decomposed, mixed}, decomposed: {composed, decomposed, mixed}, mixed: {mixed},
		listPassphraseForms(mixed)[0]: {composed, decomposed, mixed, "caf\u00e9 \u0622 fi"},
	} {
		keyFile := encryptDataKey(dataKey, stored, derivation)
		for _, typed := range typedForms {
			if _, err := decryptDataKey(keyFile, typed); err != nil {
				t.Errorf("stored under %+q, typed as %+q: %v", stored, typed, err)
			}
		}
		if _, err := decryptDataKey(keyFile, "cafe \u0627 fi"); !errors.Is(err, ErrWrongPassphrase) {
			t.Errorf("a passphrase without its accents gave %v", err)
		}
	}
	directory := t.TempDir()
	store, err := Create(directory, mixed, func(*Store) error { return nil })
	requireNoError(t, err)
	requireNoError(t, store.Close())
	store, err = Open(directory, decomposed)
	requireNoError(t, err)
	requireNoError(t, store.Close())
}
