package locale

import (
	"maps"
	"regexp"
	"slices"
	"testing"
)

func listPlaceholders(message string) []string {
	return slices.Sorted(slices.Values(regexp.MustCompile(`\{[^}]*\}`).FindAllString(message, -1)))
}

func TestEveryCatalogueHasEveryMessage(t *testing.T) {
	arabicLetter := regexp.MustCompile(`\p{Arabic}`)
	for _, catalogue := range Catalogues {
		for key := range maps.Keys(catalogue.Messages) {
			if !English.Has(key) {
				t.Errorf("%s has the unknown key %s", catalogue.Tag, key)
			}
		}
		for key, source := range English.Messages {
			message := catalogue.Messages[key]
			isTranslated := catalogue.Tag != "ar" || arabicLetter.MatchString(message)
			if message == "" || !isTranslated || !slices.Equal(listPlaceholders(message), listPlaceholders(source)) {
				t.Errorf("%s has %q for %s, which is %q", catalogue.Tag, message, key, source)
			}
		}
	}
}

func TestSelectPrefersTheStoredLanguage(t *testing.T) {
	for preferences, expected := range map[[2]string]string{
		{"", ""}: "en", {"", "sw"}: "en", {"", "ar-SD,en;q=0.5"}: "ar", {"", "de,fr-TD;q=0.8"}: "fr", {"en", "ar"}: "en", {"<", "fr"}: "fr",
	} {
		if actual := Select(preferences[:]...).Tag; actual != expected {
			t.Errorf("Select(%q) = %s, expected %s", preferences, actual, expected)
		}
	}
}

func TestArgumentsAreIsolatedAndNotExpanded(t *testing.T) {
	if actual := Select("ar").Format("pager", "{1}", 2, 3); actual != "من \u2068{1}\u2069 إلى \u20682\u2069 من أصل \u20683\u2069" {
		t.Errorf("message = %q", actual)
	}
}

func TestGroupDigits(t *testing.T) {
	for number, expected := range map[string]string{
		"0.00": "0.00", "999.9999 XTS": "999.9999 XTS", "1000": "1\u00a0000", "123456789.50 XTS": "123\u00a0456\u00a0789.50 XTS",
	} {
		if actual := GroupDigits(number); actual != expected {
			t.Errorf("GroupDigits(%q) = %q, expected %q", number, actual, expected)
		}
	}
}
