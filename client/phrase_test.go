package client

import (
	"errors"
	"strings"
	"testing"
)

func TestRecoveryPhrase(t *testing.T) {
	credentials := Credentials{AccountSeed: [32]byte{0x7f, 0x00, 0x00, 0x01}}
	phrase := credentials.GetRecoveryPhrase()
	if !strings.HasPrefix(phrase, "lusab babad babab") {
		t.Errorf("phrase is %q", phrase)
	}
	restored, err := RestoreCredentials(" 1. " + strings.ToUpper(strings.ReplaceAll(phrase, " ", ",\n")))
	if err != nil || restored.AccountSeed != credentials.AccountSeed || !restored.Restored {
		t.Errorf("restored credentials differ; error %v", err)
	}
	for damaged, expected := range map[string]string{
		phrase[6:]:                  "17 words",
		"lusab bebad" + phrase[11:]: "word 2 is misspelled",
		"babad lusab" + phrase[11:]: "checksum",
	} {
		if _, err := RestoreCredentials(damaged); !errors.Is(err, ErrInvalidPhrase) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}
