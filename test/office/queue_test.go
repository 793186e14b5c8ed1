//go:build e2e

package office_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/wallet/locale"
)

// speaker is a phone whose user reads one language.
type speaker struct {
	*phone
	catalogue *locale.Catalogue
}

func startSpeaker(t *testing.T, url, tag string) speaker {
	s := speaker{startPhone(t, url), locale.Select(tag)}
	s.tapTwice("[name=language][value=" + tag + "]")
	s.waitForMessage("home", "model_translated")
	return s
}

// waitForMessage is waitForText for catalogue keys. An Arabic page must have no Latin word but the listed ones.
func (s speaker) waitForMessage(screenshotName string, keys ...string) {
	s.t.Helper()
	var messages []string
	for _, key := range keys {
		messages = append(messages, s.catalogue.Format(key))
	}
	text := s.waitForText(s.catalogue.Tag+"-"+screenshotName, messages...)
	text = strings.NewReplacer("XTS", "", "English", "", "Français", "").Replace(text)
	if words := regexp.MustCompile(`[A-Za-z]+`).FindAllString(text, -1); s.catalogue.IsRightToLeft && words != nil {
		s.t.Errorf("%s has the untranslated words %q", screenshotName, words)
	}
}

// requireLeftToRight checks that the characters of an element are drawn in the order of their text.
func (p *phone) requireLeftToRight(selector string) {
	p.t.Helper()
	isOrdered := p.waitForValue(`(text => {
		const range = new Range();
		const positions = [...text.data].map((_, index) => (range.setStart(text, index), range.setEnd(text, index + 1), range.getBoundingClientRect()))
			.filter(box => box.width > 0).map(box => box.x);
		return String(positions.every((x, index) => index === 0 || x > positions[index - 1]));
	})(document.querySelector("` + selector + `").firstChild)`)
	if isOrdered != "true" {
		p.t.Errorf("the characters of %s are reordered", selector)
	}
}

func (s speaker) confirmRequest(shop *phone) {
	s.t.Helper()
	s.pointCameraAt(shop)
	s.tapTwice("#pay")
	s.waitForMessage("review", "review.question")
	s.requireLeftToRight(".figure")
	s.tapTwice("#confirm")
	s.waitForMessage("code", "payment.show")
}

// An Arabic seller serves a queue: two buyers scan one request, and the first returns with the spent code.
func TestEndToEndQueueInArabicAndFrench(t *testing.T) {
	t.Parallel()
	m := startNetwork(t, 3, 5, getFastParameters())
	var speakers []speaker
	for account, user := range []struct{ name, flags, tag string }{{"shop", "", "ar"}, {"amal", "--offline", "ar"}, {"luc", "--offline", "fr"}} {
		m.createFundedWallet(user.name, uint32(account))
		_, url := m.startWallet(user.name + " " + user.flags)
		speakers = append(speakers, startSpeaker(t, url, user.tag))
	}
	shop, amal, luc := speakers[0], speakers[1], speakers[2]
	enterAmount := func(amount string) {
		shop.typeText("amount", amount)
		shop.waitForMessage("amount", "request.show")
		shop.tapTwice("#next")
	}

	shop.tapTwice("#sell")
	enterAmount("١٢،٥،٠")
	shop.waitForText("ar-amount-mistyped", shop.catalogue.Format("hint.invalid_amount"))
	enterAmount("٩٠٠٫٥٠")
	shop.waitForMessage("request", "sale.show")
	amal.confirmRequest(shop.phone)
	luc.confirmRequest(shop.phone)
	luc.tapTwice("#ask-send")
	luc.waitForMessage("no-signal", "payment.no_signal")
	luc.waitForValue(`(scrollTo(0, 0), "scrolled")`)

	shop.tapTwice("#home")
	shop.waitForMessage("open-sale", "history.open", "status.not_paid_yet")
	shop.tapTwice("#open a")
	shop.pointCameraAt(amal.phone)
	shop.tapTwice("#scan-payment")
	shop.waitForMessage("paid", "sale.paid")
	shop.requireLeftToRight(".figure")

	shop.tapTwice("#new-sale")
	enterAmount("١٢٥٠")
	shop.pointCameraAt(luc.phone)
	shop.tapTwice("#scan-payment")
	shop.waitForMessage("other-code", "other.title")
	shop.tapTwice("#take")
	shop.waitForMessage("further-buyer", "further.title")
	shop.tapTwice("#take")
	shop.waitForMessage("other-sale", "status.other_sale")
	luc.pointCameraAt(shop.phone)
	luc.tapTwice("#scan-receipt")
	luc.waitForMessage("paid", "detail.confirmed")

	shop.tapTwice("#back-to-sale")
	shop.pointCameraAt(amal.phone)
	shop.tapTwice("#scan-payment")
	shop.waitForMessage("spent-code", "status.already_paid", "today")
	shop.tapTwice("#home")
	shop.waitForText("ar-balance", "2\u00a0801.00 XTS")
	shop.requireLeftToRight("#balance")
	shop.tapTwice("#history")
	shop.waitForMessage("history", "history.sales")
	shop.requireLeftToRight("#incoming li > b")
}
