package payout

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/bilvana/mixledger/internal/ledger/amount"
)

const (
	currencyWords = `currency|ccy|curr?\.?|devise|monnaie|moneda|moeda|währung|valuta|валюта|(?:ال)?عملة|para birimi`
	// maxMentionTextSize bounds the text of one row that is searched for currencies.
	maxMentionTextSize = 8192
)

var (
	currencyHeader = regexp.MustCompile(`currency|^(` + currencyWords + `)$`)
	// currencyField matches "Currency: VALUE" and "Amounts in VALUE". VALUE is a currency even if it is not a known one.
	currencyField = regexp.MustCompile(`(?i)^(?:(?:payout |payment |transfer )?(?:` + currencyWords + `)\s*[:=](?:\s*in\s)?|(?:all )?amounts?(?: are)?(?: \pL+ed| paid| given| shown)? in[\s:])[\s:(]*([^:(),;\d]+)`)
	// properNameHeader matches the header of a column whose values, such as "Lira", name a location or a person.
	properNameHeader = regexp.MustCompile(`^(?:(?:district|region|town|city|village|camp|location)(?: name)?|(?:first |last |family |sur)?name)$`)
	// notation matches the VALUE of "Amount in words".
	notation = regexp.MustCompile(`(?i)^(?:words|letters|figures|numbers|full|total)\b`)
	// signOff matches "Amounts approved by", which a person's name follows.
	signOff = regexp.MustCompile(`(?i)^(?:all )?amounts? \pL+ by\b`)
	// declaration matches a text whose subject is the list's amounts, and not a budget or an exchange rate.
	declaration = regexp.MustCompile(`(?i)^(?:` + currencyWords + `|(?:all )?amounts?)(?:\PL|$)`)

	unitCandidate = regexp.MustCompile(`[\pL\pM\p{Sc}]+(?:\.\pL\.?(?:\PL|$))?`)
	unitMarker    = regexp.MustCompile(`(?i)(?:^|\PL)(?:in|en|em|` + currencyWords + `)[\s:=_]+$`)
	// nameContinuation matches the rest of a proper name, as in "SOS Children's Villages" or "TOP-UP".
	nameContinuation = regexp.MustCompile(`^(?: \p{Lu}|-\pL)`)
	// wordLikeCodes are currency codes that are also words or names.
	wordLikeCodes = strings.Fields("ALL BAM BOB COP CUP GEL MAD MOP PEN RON RUB SOS TOP TRY")
)

// listMentions returns every currency code, symbol and name in text, which has other words too. A false match costs a
// refusal and a missed one a wrong payment, so a spelling is ignored only where its context makes it a word.
func listMentions(text string, network amount.Currency) (units []string) {
	const maxMarkerSize, maxSymbolSize = 32, 4
	text = amount.NormalizeDigits(text[:min(len(text), maxMentionTextSize)])
	for _, span := range unitCandidate.FindAllStringIndex(text, -1) {
		word := strings.TrimRight(text[span[0]:span[1]], " )],:;")
		before, after, code := text[max(0, span[0]-maxMarkerSize):span[0]], text[span[0]+len(word):], strings.ToUpper(word)
		if !amount.IsSpelling(word) && !network.HasUnit(word) {
			continue
		}
		hasMarker, startsName, size := unitMarker.MatchString(before), nameContinuation.MatchString(after), utf8.RuneCountInString(word)
		var isMention bool
		switch isWordLike := slices.Contains(wordLikeCodes, code); {
		case isWordLike && word == code:
			isMention = hasMarker || !startsName || strings.EqualFold(after, " amount")
		case isWordLike:
			isMention = declaration.MatchString(text) && strings.Trim(after, ").") == ""
		case amount.IsUnit(word), amount.IsCode(code), word == network.Code, size > maxSymbolSize:
			isMention = true
		default:
			isMention = !startsName && (hasMarker || size > 2 || size == 2 && (word == code && after == "" || strings.HasSuffix(before, "(")))
		}
		if !isMention {
			continue
		}
		if word = addCountry(before, word, after); !slices.Contains(units, word) {
			units = append(units, word)
		}
	}
	if match := currencyField.FindStringSubmatch(text); match != nil {
		value := strings.TrimSpace(match[1])
		if isKnown := len(units) > 0 && strings.HasPrefix(value, units[0]); !isKnown && value != "" && !notation.MatchString(value) {
			return slices.Insert(units, 0, value)
		}
	}
	return units
}

// addCountry extends name by the adjacent words of before and after that say whose currency it is.
func addCountry(before, name, after string) string {
	for _, word := range slices.Backward(strings.Fields(before)) {
		if word = word[strings.LastIndexAny(word, "([:,-/")+1:]; word == "" || !amount.IsQualifiedName(word+" "+name) {
			break
		}
		name = word + " " + name
	}
	for word := range strings.FieldsSeq(after) {
		if word = strings.TrimRight(word, ")],:;."); word == "" || !amount.IsQualifiedName(name+" "+word) {
			break
		}
		name += " " + word
	}
	return name
}
