//go:build ignore

// This program writes currencies.tsv and LICENSE. Its argument is a node_modules directory:
//
//	npm install --prefix DIRECTORY cldr-core@48.2.0 cldr-numbers-full@48.2.0 cldr-localenames-full@48.2.0 windows-locale@2.0.0
//	go run generate.go DIRECTORY/node_modules
package main

import (
	"encoding/json"
	"fmt"
	"log"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/language"
)

// minEndDate includes the currencies that were withdrawn recently, which lists still name.
const minEndDate = "2022"

var (
	isNounLast = map[string]bool{"en": true, "ru": true, "tr": true, "uk": true, "ar": false, "es": false, "fr": false, "pt": false, "sw": false}
	// leadingAdjectives precede the noun in a language that otherwise starts with it.
	leadingAdjectives = strings.Fields("nouveau nouveaux nuevo nuevos novo novos convertible")
	// ordinaryWords are too frequent in another meaning to denote a currency.
	ordinaryWords = strings.Fields("or oro ouro sons sum sums yeni вони так")

	table = map[string][]string{} // by the first two fields of a line
)

func requireNoError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func readFile(path string) []byte {
	data, err := os.ReadFile(filepath.Join(os.Args[1], path))
	requireNoError(err)
	return data
}

func readJSON[T any](path string) (value T) {
	requireNoError(json.Unmarshal(readFile(path), &value))
	return value
}

func addValue(kind, key, value string) {
	table[kind+"\t"+key] = append(table[kind+"\t"+key], strings.ToLower(value))
}

// readRegionCurrencies returns the codes of each region: those that it issues, or else those that it uses.
func readRegionCurrencies() map[string][]string {
	type supplement struct {
		CurrencyData struct {
			Region map[string][]map[string]map[string]string
		}
	}
	codesByRegion := map[string][]string{}
	for region, periods := range readJSON[struct{ Supplemental supplement }]("cldr-core/supplemental/currencyData.json").Supplemental.CurrencyData.Region {
		var issued, used []string
		for _, period := range periods {
			for code, terms := range period {
				if terms["_tender"] == "false" || terms["_to"] != "" && terms["_to"] < minEndDate {
					continue
				}
				if used = append(used, code); strings.HasPrefix(code, region) && terms["_to"] == "" || len(issued) > 0 && strings.HasPrefix(code, region) {
					issued = append(issued, code)
				}
			}
		}
		if codesByRegion[region] = used; len(issued) > 0 {
			codesByRegion[region] = issued
		}
	}
	return codesByRegion
}

// splitName separates a name such as "Liberian dollars" into its noun and the other words.
func splitName(locale, name string) (noun string, qualifiers []string) {
	name, issuer, _ := strings.Cut(name, " (")
	if locale == "fr" && strings.HasSuffix(name, " CFA") {
		qualifiers = append(qualifiers, strings.TrimSuffix(issuer, ")"))
	}
	words, index := strings.Fields(name), 0
	if slices.Contains(leadingAdjectives, strings.ToLower(words[0])) {
		qualifiers, words = append(qualifiers, words[0]), words[1:]
	} else if isNounLast[locale] {
		index = len(words) - 1
		// In Cyrillic a country's name follows the noun, and an adjective precedes it.
		if next := slices.IndexFunc(words[1:], func(word string) bool { return unicode.IsUpper([]rune(word)[0]) }); next >= 0 && (locale == "ru" || locale == "uk") {
			index = next
		}
	}
	return words[index], append(qualifiers, strings.Join(words[:index], " "), strings.Join(words[index+1:], " "))
}

func addNames(locale string, codesByRegion map[string][]string) {
	type localeData struct {
		Main map[string]struct {
			Numbers            struct{ Currencies map[string]map[string]string }
			LocaleDisplayNames struct{ Territories map[string]string }
		}
	}
	currencies := readJSON[localeData]("cldr-numbers-full/main/" + locale + "/currencies.json").Main[locale].Numbers.Currencies
	for key, regionName := range readJSON[localeData]("cldr-localenames-full/main/" + locale + "/territories.json").Main[locale].LocaleDisplayNames.Territories {
		region, _, _ := strings.Cut(key, "-")
		regionName, _, _ = strings.Cut(regionName, " (")
		for _, code := range codesByRegion[region] {
			addValue("qualifier", code, regionName)
		}
	}
	nounKind := "noun"
	if locale == "en" {
		nounKind = "english"
	}
	for _, code := range slices.Concat(slices.Collect(maps.Values(codesByRegion))...) {
		for field, name := range currencies[code] {
			if !strings.HasPrefix(field, "displayName") {
				continue
			}
			noun, qualifiers := splitName(locale, name)
			if !slices.Contains(ordinaryWords, strings.ToLower(noun)) {
				addValue(nounKind, code, noun)
			}
			for _, qualifier := range slices.DeleteFunc(qualifiers, func(qualifier string) bool { return qualifier == "" }) {
				addValue("qualifier", code, qualifier)
			}
		}
	}
}

func main() {
	codesByRegion := readRegionCurrencies()
	for locale := range isNounLast {
		addNames(locale, codesByRegion)
	}
	for region, codes := range codesByRegion {
		for _, code := range codes {
			addValue("locale", code, region)
		}
	}
	const transientLocaleID = 0x1000 // Windows gives it to every locale without an ID.
	for tag, locale := range readJSON[map[string]struct{ ID int }]("windows-locale/index.json") {
		if region, confidence := language.Make(tag).Region(); confidence == language.Exact && locale.ID != transientLocaleID {
			for _, code := range codesByRegion[region.String()] {
				addValue("locale", code, fmt.Sprintf("%#x", locale.ID))
			}
		}
	}
	var output strings.Builder
	for _, key := range slices.Sorted(maps.Keys(table)) {
		slices.Sort(table[key])
		fmt.Fprintf(&output, "%s\t%s\n", key, strings.Join(slices.Compact(table[key]), "\t"))
	}
	requireNoError(os.WriteFile("currencies.tsv", []byte(output.String()), 0o644))
	requireNoError(os.WriteFile("LICENSE", slices.Concat([]byte("currencies.tsv derives from the Unicode CLDR:\n\n"), readFile("cldr-core/LICENSE"),
		[]byte("\nIts locale IDs derive from the package windows-locale:\n\n"), readFile("windows-locale/LICENSE")), 0o644))
}
