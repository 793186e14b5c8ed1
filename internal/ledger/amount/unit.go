package amount

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/text/language"
)

// labelPunctuation has no meaning between the words of a label.
const labelPunctuation = " ()[]-–/'\"‘’“”«».,:_"

// listCodes returns the codes that label can denote. Every word of it must be understood, and fit that currency:
// "Dollars (Liberia)" is LRD, and "USD cents" is none.
func (c Currency) listCodes(label string) []string {
	const maxLabelSize = 128
	if len(label) > maxLabelSize {
		return nil
	}
	if codes := getVocabulary().symbols[normalizeSymbol(label)]; codes != nil {
		return codes
	}
	label = NormalizeDigits(label)
	terms := c.SplitTerms(label)
	if !slices.ContainsFunc(terms, Term.IsCurrency) {
		return nil
	}
	whole := Term{Codes: terms[0].Codes}
	for _, term := range append(terms, Term{Start: len(label), Codes: whole.Codes}) {
		if gap := label[whole.End:term.Start]; strings.Trim(gap, labelPunctuation) != "" {
			return nil
		}
		whole.Codes, whole.End = whole.ListSharedCodes(term), term.End
	}
	return whole.Codes
}

// HasUnit reports whether all of label denotes c, by its code, symbols and names.
func (c Currency) HasUnit(label string) bool {
	return strings.EqualFold(label, c.Code) || slices.Contains(c.listCodes(label), strings.ToUpper(c.Code))
}

// IsSpelling reports whether all of text denotes some currency, in any letter case.
func IsSpelling(text string) bool { return IsUnit(text) || len(Currency{}.listCodes(text)) > 0 }

// CanBeOneCurrency reports whether some currency has both spellings, as the Colombian peso has "$" and "COP".
func CanBeOneCurrency(first, second string) bool {
	return slices.ContainsFunc(Currency{}.listCodes(first), func(code string) bool { return Currency{Code: code}.HasUnit(second) })
}

// QualifySymbol adds to a symbol that several currencies share the code that it denotes in locale, as in "$ DOP".
// locale is a language tag or a hexadecimal Windows locale ID. With an unknown one the result denotes no currency.
func QualifySymbol(symbol, locale string) string {
	const languageIDMask = 0xffff // The higher bits select a calendar and digits.
	if locale == "" {
		return symbol
	}
	var local Term
	if id, err := strconv.ParseUint(locale, 16, 32); err == nil {
		local.Codes = getVocabulary().locales[fmt.Sprintf("%#x", id&languageIDMask)]
	} else if region, confidence := language.Make(locale).Region(); confidence == language.Exact {
		local.Codes = getVocabulary().locales[strings.ToLower(region.String())]
	}
	if shared := local.ListSharedCodes(Term{Codes: getVocabulary().localSymbols[normalizeSymbol(symbol)]}); len(shared) > 0 {
		return shared[0]
	}
	term := Term{Codes: Currency{}.listCodes(symbol)}
	if len(term.Codes) < 2 {
		return symbol
	}
	if local.Codes == nil {
		return symbol + " of the unknown locale " + locale
	}
	if shared := local.ListSharedCodes(term); len(shared) > 0 {
		return symbol + " " + shared[0]
	}
	return symbol
}

// IsCode reports whether text is the ISO 4217 code of a current currency, in upper case.
func IsCode(text string) bool {
	return len(text) == len("USD") && slices.Contains(getVocabulary().symbols[strings.ToLower(text)], text)
}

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
