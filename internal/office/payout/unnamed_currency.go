package payout

// A title can refer to a currency without its name. A word for currency alone is no evidence: "No currency conversion
// applies" is a clean title.

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/internal/ledger/amount"
)

// wordSeparator matches white space or a hyphen between two words.
const wordSeparator = `(?:[\s\pZ]+|\p{Pd})`

var (
	// relativeCurrency matches a reference to a currency by its country's relation to the reader.
	relativeCurrency = regexp.MustCompile(`(?i)\b(?:local|national|domestic|foreign|host(?: country)?)` + wordSeparator + `curr(?:ency|encies)?\b|\bin [LF]CY\b|` +
		`\b(?:monnaie|devise|moneda|moeda)s?` + wordSeparator + `(?:(?:loc|na[tc]ion)a(?:le?s?|is)|[ée]trang[èe]res?|extranjeras?|estrangeiras?|du pays)\b|` +
		`(?:местн|национальн|иностранн|місцев|національн|іноземн)\pL+` + wordSeparator + `валют\pL|عملة` + wordSeparator + `(?:ال)?(?:محلية|[أا]جنبية)`)
	// describedCurrency matches "in Somaliland currency". Its description is foreign unless it is known not to be.
	describedCurrency = regexp.MustCompile(`(?i)\bin` + wordSeparator + `((?:\pL+` + wordSeparator + `){1,2})currenc(?:y|ies)\b`)
	// neutralDescription matches, from the start of a describedCurrency, a phrase that selects no other currency.
	neutralDescription = regexp.MustCompile(`(?i)^in (?:(?:(?:the |a )?(?:same|one|network)|a single|one single|single) currency|the currency (?:rate|exchange|conversion|market))`)
	// comparison matches the text after "the same currency" that can select another one.
	comparison = regexp.MustCompile(`(?i)^(?: (?:as|of|that|which|we|used)\b| ?[(:=]|(?:,| \p{Pd}) (?:the )?(?:local|national|domestic|foreign)\b)`)
	// currencySuffix and currencyPrefix match the text after and before a country that refers to its currency.
	currencySuffix = regexp.MustCompile(`(?i)^(?:['’]s?)?` + wordSeparator + `(?:(?:own|official) )?currenc(?:y|ies)\b`)
	currencyPrefix = regexp.MustCompile(`(?i)\b(?:currency of (?:the )?|(?:monnaie|devise|moneda|moeda) (?:d[eu] (?:la )?|d[oa] |del )?)$`)
	// currencyHeading matches a line that starts a new statement, as in "Somalia\nCurrency conversion does not apply".
	currencyHeading = regexp.MustCompile(`\n\s*(Currency \pL)`)
	// nameAfter and nameBefore match the name that a phrase has in "local currency (USD)" and "USD is the local currency".
	nameAfter  = regexp.MustCompile(`^[\s,]*(?:[(:=\p{Pd}]|is )?[\s,]*([^\d(),;:=]+?) ?(?:[),;]|\. |\.?$)`)
	nameBefore = regexp.MustCompile(`([^\s\d,;:(]+) (?:\(|is )(?:the )?$`)
	// paymentStatement matches the name in "Paid in USD" at the start of a statement.
	paymentStatement = regexp.MustCompile(`(?i)(?:^|[,;:.] )(?:all )?(?:(?:paid|payments?|payouts?|amounts?|figures|values|rows|transfers?)(?: are| is)?(?: paid| made)? in|` +
		`(?:montants|paiements?|pagos?|montos) en|(?:` + currencyWords + `) ?:,?) ([^\d(),;:=]+?) ?(?:[(),;]|\. |\.?$)`)
)

// findUnnamedCurrency returns the words of text that may refer to a currency other than network, or "". The name of
// network overrides them only if it is attached to them or to the amounts, and not as a budget or an exchange rate.
func findUnnamedCurrency(text string, network amount.Currency) string {
	if network.Code == "" {
		return ""
	}
	lines, text := amount.NormalizeDigits(currencyHeading.ReplaceAllString(text, ". $1")), amount.NormalizeDigits(text)
	isOwnName := func(match []string) bool { return match != nil && network.HasUnit(match[1]) }
	if slices.ContainsFunc(paymentStatement.FindAllStringSubmatch(text, -1), isOwnName) {
		return ""
	}
	findUnnamed := func(text string, spans [][]int) string {
		for _, span := range spans {
			before, after := text[max(0, span[0]-maxContextSize):span[0]], getContext(text, span[1])
			if !isOwnName(nameAfter.FindStringSubmatch(after)) && !isOwnName(nameBefore.FindStringSubmatch(before)) {
				return text[span[0]:span[1]]
			}
		}
		return ""
	}
	return cmp.Or(findUnnamed(text, relativeCurrency.FindAllStringIndex(text, -1)),
		findUnnamed(lines, listCountryCurrencies(lines, network)), findUnnamed(text, listDescribedCurrencies(text, network)))
}

// listCountryCurrencies returns the spans of text, such as "Kenyan currency", whose country does not use network.
func listCountryCurrencies(text string, network amount.Currency) (spans [][]int) {
	for _, term := range network.SplitTerms(text) {
		if term.Kind != amount.TermQualifier || slices.Contains(term.Codes, network.Code) {
			continue
		}
		prefix, suffix := currencyPrefix.FindString(text[max(0, term.Start-maxContextSize):term.Start]), currencySuffix.FindString(getContext(text, term.End))
		if prefix+suffix != "" {
			spans = append(spans, []int{term.Start - len(prefix), term.End + len(suffix)})
		}
	}
	return spans
}

// listDescribedCurrencies returns the spans of each describedCurrency in text that is neither neutral nor network.
func listDescribedCurrencies(text string, network amount.Currency) [][]int {
	return slices.DeleteFunc(describedCurrency.FindAllStringSubmatchIndex(text, -1), func(span []int) bool {
		neutral := neutralDescription.FindString(getContext(text, span[0]))
		terms := network.SplitTerms(strings.TrimPrefix(strings.ToLower(text[span[2]:span[3]]), "the "))
		isOwn := len(terms) == 1 && slices.Contains(terms[0].Codes, network.Code)
		return isOwn || neutral != "" && !comparison.MatchString(getContext(text, span[1]))
	})
}
