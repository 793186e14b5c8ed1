package walletweb

import (
	"fmt"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/wallet"
)

// requireNoPhrase loads the current address again, as Back does, and fails if that page or any draft holds words.
func (p *testPage) requireNoPhrase(words string) {
	p.t.Helper()
	if p.openPath(p.path); p.hasText(words) || strings.Contains(fmt.Sprint(p.drafts.drafts), words) {
		p.t.Fatalf("%s or a draft holds the recovery phrase:\n%s", p.path, p.body)
	}
}

func TestRefusedPhraseIsShownOnlyOnce(t *testing.T) {
	phone, phrase := enrolPhone(t, wallet.ModeConnected)
	phone.submitForm("pin", map[string]string{"phrase": phrase, "new_pin": "1111", "new_pin_again": "2222"}, nil, phrase)
	phone.requireNoPhrase(phrase)

	phone.submitForm("wipe", map[string]string{"pin": testPIN}, nil, "Erased")
	phone.submitForm("restore", map[string]string{"phrase": phrase[6:]}, nil, phrase[6:])
	phone.requireNoPhrase(phrase[6:])
}

func TestAbandonedRestoreCannotBeContinuedWithBack(t *testing.T) {
	phone, phrase := enrolPhone(t, wallet.ModeConnected)
	phone.submitForm("wipe", map[string]string{"pin": testPIN}, nil, "Erased")
	phone.submitForm("restore", map[string]string{"phrase": phrase}, nil, "How to stay hidden")
	creationPath := strings.Replace(phone.path, "choose?", "create?mode=codes&", 1)
	phone.openPath("")
	phone.openPath(creationPath)
	phone.submitForm("create", buildPINFields("1111"), nil, "that page was old", "Make a new wallet")
}
