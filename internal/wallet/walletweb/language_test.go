package walletweb

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/locale"
)

func readSources(patterns ...string) (text string) {
	for _, pattern := range patterns {
		for _, path := range must(filepath.Glob(pattern)) {
			if !strings.HasSuffix(path, "_test.go") {
				text += string(must(os.ReadFile(path)))
			}
		}
	}
	return text
}

func TestCatalogueHasExactlyTheKeysInUse(t *testing.T) {
	source := readSources("*.go", "../*.go", "templates/*.html")
	keyPattern := regexp.MustCompile(`(?:\bT |(?:translate|addSentence|newPageError|atalogue\.Format)\(|NewError\(\w+, )"([\w.]*\w)"|"(status\.\w+)"`)
	for _, match := range keyPattern.FindAllStringSubmatch(source, -1) {
		if key := match[1] + match[2]; !locale.English.Has(key) {
			t.Errorf("the catalogue lacks %s", key)
		}
	}
	for _, match := range regexp.MustCompile(`SelectWaitKey[ (]"([\w.]+)"`).FindAllStringSubmatch(source, -1) {
		if !locale.English.Has(match[1]) || !locale.English.Has(match[1]+"_closed") {
			t.Errorf("the catalogue lacks %s or its counterpart for closed hours", match[1])
		}
		source += `"` + match[1] + `_closed"`
	}
	for _, reason := range client.ListReasons() {
		if !locale.English.Has("reason." + string(reason)) {
			t.Errorf("the catalogue lacks the reason %s", reason)
		}
	}
	// The code appends a status, a reason or an error's kind to these prefixes.
	computedPattern := regexp.MustCompile(`^(detail|reason|error|hint|incoming)\.`)
	for key := range locale.English.Messages {
		if !strings.Contains(source, `"`+key+`"`) && !computedPattern.MatchString(key) {
			t.Errorf("nothing uses %s", key)
		}
	}
}

func TestTemplatesHaveNoTextOfTheirOwn(t *testing.T) {
	actionPattern, tagPattern := regexp.MustCompile(`(?s)\{\{.*?\}\}`), regexp.MustCompile(`(?s)<.*?>`)
	for _, path := range must(fs.Glob(assets, "templates/*.html")) {
		markup := actionPattern.ReplaceAllString(string(must(assets.ReadFile(path))), "")
		words := regexp.MustCompile(`\pL+`).FindAllString(tagPattern.ReplaceAllString(markup, ""), -1)
		words = append(words, regexp.MustCompile(`(?:alt|aria-label|title)="[^"]+"`).FindAllString(markup, -1)...)
		if len(words) > 0 {
			t.Errorf("%s has the text %q", path, words)
		}
	}
}

func TestLanguageFollowsTheBrowserUntilTheUserChooses(t *testing.T) {
	config := buildOfflineConfig()
	page := openPage(t, config)
	page.language = "fr-FR,fr;q=0.9"
	page.openPath("", `lang="fr" dir="ltr"`, "Encaisser", "modèle de langage")
	page.submitForm("language", map[string]string{"language": "ar"}, nil, `lang="ar" dir="rtl"`, "ترجمة آلية")
	must(0, page.session.Client.Close())

	page = openPage(t, config)
	page.reviewPayment("١٠٠١٠٦", "١", locale.Select("ar").Format("hint.invalid_account"))
	page.reviewPayment("١٠٠١٠٥", "١٬٢٥٠٫٥٠", "\u20681\u00a0250.50 XTS\u2069", ledger.FormatAccount(1))
}
