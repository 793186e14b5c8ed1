package main

import (
	"errors"
	"os"
	"testing"

	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/office/console/records"
)

// Every backup holds a copy of the key file.
func TestKnownIssueOldPassphraseAndKeyFileOpenLaterRecords(t *testing.T) {
	const keyPath, oldPassphrase, newPassphrase = "records/records.key", "the old passphrase", "the new passphrase"
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	openRecords := func(passphrase string) error {
		store, err := records.Open("records", passphrase)
		if err != nil {
			return err
		}
		return store.Close()
	}
	t.Chdir(t.TempDir())
	t.Setenv(passphraseVariable, "")
	requireNoError(errors.Join(os.Unsetenv(passphraseVariable), openRecords(oldPassphrase)))
	oldKeyFile, err := os.ReadFile(keyPath)
	requireNoError(err)
	_, err = captureCommandLine(t, oldPassphrase+"\n"+newPassphrase+"\n", "key encrypt "+keyPath)
	requireNoError(errors.Join(err, openRecords(newPassphrase), os.WriteFile(keyPath, oldKeyFile, 0o600)))
	var violation error
	if openRecords(oldPassphrase) == nil {
		violation = errors.New("the old passphrase and the old key file open the current records")
	}
	knownissue.ExpectFailure(t, violation)
}
