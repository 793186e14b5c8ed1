package amount

import (
	"slices"
	"strings"
	"sync"
	"unicode"

	"golang.org/x/text/currency"
	"golang.org/x/text/language"
	"golang.org/x/text/message"
)

// getSymbols returns the symbols of each current currency by its ISO 4217 code, after normalizeSymbol.
var getSymbols = sync.OnceValue(func() map[string][]string {
	// The tables of x/text lack these codes and signs.
	symbols := map[string][]string{
		"AFN": {"؋"}, "IRR": {"﷼"}, "MRU": {}, "SLE": {}, "VED": {}, "VES": {}, "XCG": {}, "XTS": {}, "ZWG": {}, "ZWL": {"$"},
	}
	for query := currency.Query(); query.Next(); {
		unit := query.Unit()
		local, _ := language.Compose(query.Region()) // A region alone is a valid tag.
		base, _ := local.Base()
		native, _ := language.Compose(base, query.Region())
		english, _ := language.Compose(language.English, query.Region())
		for _, tag := range []language.Tag{native, english, language.English} {
			for _, symbol := range []any{currency.Symbol(unit), currency.NarrowSymbol(unit)} {
				if text := normalizeSymbol(message.NewPrinter(tag).Sprint(symbol)); !slices.Contains(symbols[unit.String()], text) {
					symbols[unit.String()] = append(symbols[unit.String()], text)
				}
			}
		}
	}
	return symbols
})

func normalizeSymbol(symbol string) string {
	return strings.ToLower(strings.Trim(strings.ReplaceAll(NormalizeDigits(symbol), " ", ""), "."))
}

// HasUnit reports whether text is the code of c or one of its symbols, in any letter case.
func (c Currency) HasUnit(text string) bool {
	symbol := normalizeSymbol(text)
	return symbol == normalizeSymbol(c.Code) || slices.Contains(getSymbols()[strings.ToUpper(c.Code)], symbol)
}

// IsCode reports whether text is the ISO 4217 code of a current currency, in upper case.
func IsCode(text string) bool { return len(text) == len("USD") && getSymbols()[text] != nil }

func isCurrencySign(character rune) bool { return unicode.Is(unicode.Sc, character) }

func isUnitCharacter(character rune) bool {
	return unicode.IsLetter(character) || isCurrencySign(character)
}

// IsUnit reports whether text is a currency code in upper case, or a short symbol with a currency sign.
func IsUnit(text string) bool {
	const maxSymbolSize = 6
	return IsCode(text) || len(text) <= maxSymbolSize && strings.ContainsFunc(text, isCurrencySign) && !strings.ContainsFunc(text, unicode.IsDigit)
}

// SplitUnit separates text into its number and the letters or currency signs before or after it.
func SplitUnit(text string) (number, unit string) {
	text = NormalizeDigits(text)
	first, last := strings.IndexAny(text, "0123456789"), strings.LastIndexAny(text, "0123456789")
	switch {
	case first < 0:
	case strings.ContainsFunc(text[:first], isUnitCharacter) && !strings.ContainsAny(text[:first], "-−("):
		// The point in Rs.50 ends an abbreviation, and the one in $.50 starts the decimals. After a letter it can be
		// either, so it stays in the unit only if the number has its own separator or a space follows.
		end := len(strings.TrimRight(text[:first], ".,+"))
		if isAbbreviation := strings.HasSuffix(text[:first], ".") && strings.LastIndexFunc(text[:end], unicode.IsLetter) >= 0; isAbbreviation && !strings.HasSuffix(text[:end], " ") {
			if end = first; !strings.ContainsAny(text[first:], ".,") {
				return text, ""
			}
		}
		return text[end:], strings.TrimSpace(text[:end])
	case strings.ContainsFunc(text[last+1:], isUnitCharacter) && !strings.ContainsAny(text[last+1:], "-−)"):
		return text[:last+1], strings.TrimSpace(text[last+1:])
	}
	return text, ""
}
