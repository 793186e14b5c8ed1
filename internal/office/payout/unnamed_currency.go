package payout

// A title can refer to a currency without its name, in more ways than a pattern can list. So every word for currency
// counts as a foreign one, unless it is a part of a whole phrase that is known to select the network's or none.

import (
	"regexp"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/internal/ledger/amount"
)

// In a result of maskTerms, these replace each byte of a currency and of a country.
const (
	currencyMask = "\x01"
	countryMask  = "\x02"
)

const (
	maskedCurrency = currencyMask + `+`
	maskedCountry  = countryMask + `+`
	// neutralSentences select no currency, or that of the network's country.
	neutralSentences = `(?:all )?(?:(?:rows|amounts|payments) )?(?:are )?(?:paid )?(?:in )?(?:the )?` +
		`(?:(?:network|` + maskedCurrency + `|` + maskedCountry + `(?:['’]s)?) currency(?: only)?|(?:` + currencyWords + `) (?:of|d[eoau]) ` + maskedCountry + `)|` +
		`(?:^(?:paid )?|(?:all (?:(?:rows|amounts|payments) )?|(?:rows|amounts|payments) )(?:are )?(?:paid )?)(?:in )?(?:the )?(?:same|one) currency(?: only)?|` +
		`no currency conversion(?: applies)?|currency conversion does not apply|(?:(?:transfert|paiement)s? )?(?:en )?monnaie électronique`
)

var (
	// currencyNoun matches a word for currency, in its one group that is not empty.
	currencyNoun = regexp.MustCompile(`(?i)(currenc(?:y|ies)|währung|валют|para birim)|\pL[ _|\p{Pd}]+(curr)\b|` +
		`(?:^|\PL)([clf]cy|(?:devise|monnaie|moneda|moeda)s?|valuta|و?(?:ب?ال|لل|ب)?(?:عملة|عملات))(?:\PL|$)`)
	// exemptPhrase matches a word for currency that only the network's follows in its clause, an empty field, or one of
	// neutralSentences at the end of the text, where nothing can qualify it.
	exemptPhrase = regexp.MustCompile(`(?i)(?:` + currencyWords + `)(?: code| locale?| name| type| unit| used| of payment| de paiement| de pago| ?[/(] ?(?:` + currencyWords + `)\)?)?` +
		`(?: ?[:=(][, |]*| is )` + maskedCurrency + `(?: \(` + maskedCurrency + `\))? ?(?:[),;.|]|$| +(?:date|location|round|week)\b)|` +
		`(?:^|, )(?:payout |payment |transfer )?(?:` + currencyWords + `)(?: code)?(?: ?:$|[ ,–-]+` + maskedCurrency + `(?:, |$))|^(?:` + currencyWords + `)$|` +
		`(?:^|\||[,;.:] | [–-] )(?:` + neutralSentences + `)\.?$`)
	// fieldStart matches the text before the word for currency in a currencyField that starts a cell or a sentence, or follows a number.
	fieldStart = regexp.MustCompile(`(?i)(?:^|[,;.] | [–-] |\d[ |]+)(?:payout |payment |transfer )?$`)
	// leadingWords and trailingWords match the context that a problem quotes.
	leadingWords, trailingWords = regexp.MustCompile(`(?:[\pL'’]+[ _|-]){0,2}\pL*$`), regexp.MustCompile(`^\pL*(?: \pL+){0,2}`)
)

// maskTerms fills each term of text with the byte that selectMask returns for it, unless that is "". Offsets are preserved.
func maskTerms(text string, terms []amount.Term, selectMask func(amount.Term) string) string {
	masked := []byte(text)
	for _, term := range terms {
		copy(masked[term.Start:], strings.Repeat(selectMask(term), term.End-term.Start))
	}
	return string(masked)
}

// findUnnamedCurrency returns the words of text that may refer to a currency other than network, or "".
func findUnnamedCurrency(text string, network amount.Currency) string {
	text = amount.NormalizeDigits(strings.ReplaceAll(text[:min(len(text), maxMentionTextSize)], "\n", "|"))
	if network.Code == "" || !currencyNoun.MatchString(text) {
		return ""
	}
	exemptSpans := exemptPhrase.FindAllStringIndex(maskTerms(text, network.SplitTerms(text), func(term amount.Term) string {
		switch {
		case term.Kind == amount.TermQualifier && slices.Contains(term.Codes, network.Code):
			return countryMask
		case term.IsCurrency() && slices.Equal(term.Codes, []string{network.Code}):
			return currencyMask
		}
		return ""
	}), -1)
	for _, match := range currencyNoun.FindAllStringSubmatchIndex(text, -1) {
		group := slices.DeleteFunc(match[2:], func(offset int) bool { return offset < 0 })
		start, end := group[0], group[1]
		before := text[max(0, start-maxContextSize):start]
		isOwnField := fieldStart.MatchString(before) && network.HasUnit(findDeclaredLabel(text[start:min(len(text), start+maxCellSize)], network))
		if !isOwnField && !slices.ContainsFunc(exemptSpans, func(span []int) bool { return span[0] <= start && end <= span[1] }) {
			return strings.ReplaceAll(leadingWords.FindString(before)+text[start:end]+trailingWords.FindString(getContext(text, end)), "|", " ")
		}
	}
	return ""
}
