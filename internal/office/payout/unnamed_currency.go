package payout

// A title can refer to a currency without its name. A word for currency alone is no evidence: "No currency conversion
// applies" is a clean title.

import (
	"regexp"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/internal/ledger/amount"
)

// wordSeparator matches white space or a hyphen between two words.
const wordSeparator = `(?:[\s\pZ]+|\p{Pd})`

var (
	// relativeCurrency matches a reference to a currency by its country's relation to the reader.
	relativeCurrency = regexp.MustCompile(`(?i)\b(?:local|national|domestic|foreign)` + wordSeparator + `curr(?:ency|encies)?\b|\bin [LF]CY\b|` +
		`\b(?:monnaie|devise|moneda|moeda)s?` + wordSeparator + `(?:(?:loc|na[tc]ion)a(?:le?s?|is)|[ée]trang[èe]res?|extranjeras?|estrangeiras?|du pays)\b|` +
		`(?:местн|национальн|иностранн|місцев|національн|іноземн)\pL+` + wordSeparator + `валют\pL|عملة` + wordSeparator + `(?:ال)?(?:محلية|[أا]جنبية)`)
	// describedCurrency matches "in Somaliland currency". Its description is foreign unless it is known not to be.
	describedCurrency = regexp.MustCompile(`(?i)\bin` + wordSeparator + `((?:\pL+` + wordSeparator + `){1,2})currenc(?:y|ies)\b`)
	// neutralDescription matches, from the start of a describedCurrency, a phrase that selects no other currency.
	neutralDescription = regexp.MustCompile(`(?i)^in (?:(?:the |a )?(?:same|one|single|network) currency|the currency (?:rate|exchange|conversion|market))`)
	// comparison matches the text after "the same currency" that can select another one.
	comparison = regexp.MustCompile(`(?i)^ (?:as|of|that|used)\b`)
	// currencySuffix and currencyPrefix match the text after and before a country that refers to its currency.
	currencySuffix = regexp.MustCompile(`(?i)^(?:['’]s?)?` + wordSeparator + `(?:(?:own|official) )?currenc(?:y|ies)\b`)
	currencyPrefix = regexp.MustCompile(`(?i)\b(?:currency of (?:the )?|(?:monnaie|devise|moneda|moeda) (?:d[eu] (?:la )?|d[oa] |del )?)$`)
	// exchangeRate matches "1 USD = 130".
	exchangeRate = regexp.MustCompile(`\d[^=]{0,12}=\D{0,12}\d`)
)

// findUnnamedCurrency returns the words of text that may refer to a currency other than network, or "". If text also
// names a currency, as in "local currency (USD)", that name decides, unless it is a part of an exchange rate.
func findUnnamedCurrency(text string, network amount.Currency, namesCurrency bool) string {
	if text = amount.NormalizeDigits(text); namesCurrency && !exchangeRate.MatchString(text) {
		return ""
	}
	if phrase := relativeCurrency.FindString(text); phrase != "" {
		return phrase
	}
	for _, term := range network.SplitTerms(text) {
		if term.Kind != amount.TermQualifier || slices.Contains(term.Codes, network.Code) {
			continue
		}
		prefix, suffix := currencyPrefix.FindString(text[max(0, term.Start-maxContextSize):term.Start]), currencySuffix.FindString(getContext(text, term.End))
		if prefix+suffix != "" {
			return prefix + text[term.Start:term.End] + suffix
		}
	}
	for _, span := range describedCurrency.FindAllStringSubmatchIndex(text, -1) {
		neutral := neutralDescription.FindString(getContext(text, span[0]))
		terms := network.SplitTerms(strings.TrimPrefix(strings.ToLower(text[span[2]:span[3]]), "the "))
		isOwn := len(terms) == 1 && slices.Contains(terms[0].Codes, network.Code)
		if !isOwn && (neutral == "" || comparison.MatchString(getContext(text, span[0]+len(neutral)))) {
			return text[span[0]:span[1]]
		}
	}
	return ""
}
