package payout

// A label must be understood completely. Titles and footers are free text, in which a currency can only be recognised.

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/bilvana/mixledger/internal/ledger/amount"
)

const (
	currencyWords    = `currency|ccy|curr?\.?|devise|monnaie|moneda|moeda|währung|valuta|валюта|(?:ال)?عملة|para birimi`
	monthWords       = `jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?|sep(?:t|tember)?|oct(?:ober)?|(?:nov|dec)(?:ember)?`
	frenchMonthWords = `janvier|février|mars|avril|mai|juin|juillet|août|septembre|octobre|novembre|décembre`
	// periodWords start a date.
	periodWords = `(?:` + monthWords + `|week|month|quarter|round|cycle|q[1-4]|20\d\d)\b`
	// scaleWords make an amount a multiple or a fraction of the currency.
	scaleWords = `cents?|centimes|centavos|céntimos|pence|fils|piast(?:er|re)s|kobo|paisa|paise|(?:minor|smallest) units?|` +
		`tens|hundreds|thousands?|millions?|lakhs?|milliers|millones|'?000'?s?|x ?10+|k`
	// unitLabel and inLabel precede a multiplier, and groupedNumber captures one with any separators.
	unitLabel     = `(?:units?|unités?|unidade?s?)(?: of measure| of| de)?[ _:=,(]*`
	inLabel       = `(?:in|en|em)[ _:(]+`
	groupedNumber = `((?:\d+(?:[,.'’/ ] ?\d+)*|ten|(?:one |a )?(?:hundred|thousand|million))(?: ?(?:` + scaleWords + `|mn?|['’]?s))?)(?: of| de)?`
	// powerOfTen captures a multiplier that any punctuation may surround. numberEnd follows the last digit of a number.
	powerOfTen  = `(1[0,.'’ ]*0(?: ?(?:` + scaleWords + `)|['’]?s)?|0[.,]0*1)`
	punctuation = `[\s\pZ\pP=|]*`
	numberEnd   = `(?:$|[^\pL\d,.'’]|[,.'’](?:\D|$))`
	// maxMentionTextSize bounds the text of one row that is searched for currencies.
	maxMentionTextSize = 8192
	// maxSurroundingTextSize bounds the text of all title and footer rows.
	maxSurroundingTextSize = 32768
	// maxContextSize bounds the text on either side of a word that decides its meaning.
	maxContextSize = 64
)

var (
	currencyHeader = regexp.MustCompile(`currency|^(` + currencyWords + `)$`)
	labelHeader    = regexp.MustCompile(`^(?:(?:payout|payment|transfer) )?(?:` + currencyWords + `)(?: code| name)?$`)
	// currencyField matches "Currency:" and "Amounts in". A label follows, which is a currency even if it is not a known one.
	currencyField = regexp.MustCompile(`(?i)^(?:(?:payout |payment |transfer )?(?:` + currencyWords + `)\s*[:=,](?:[\s,]*in\s)?|(?:all )?amounts?(?: are)?(?: \pL+ed| paid| given| shown)? in[\s:,])[\s:,]*`)
	// otherSubject matches what follows "Amounts in" and is a notation, a method or a date.
	otherSubject = regexp.MustCompile(`(?i)^(?:(?:words|letters|figures|numbers|full|total|cash|this|these|(?:[1-9]|two|three) \pL+)\b|` + periodWords + `)`)
	// labelEnd matches the start of the next statement after a label.
	labelEnd = regexp.MustCompile(`(?i)[;|]|(?:,[\pL ]+|\s\pL+):|[\s(](?:(?:for|at|per|as|unless|only|each|rounded|before|after|(?:and )?(?:in|ex)clud(?:es?|ing))\b|` + periodWords + `)`)
	// scale matches a word for a multiple or a fraction, and scaleMarker the text before it that applies it to the amounts.
	scale       = regexp.MustCompile(`(?i)^(?:` + scaleWords + `)(?:[^\pL\d]|$)`)
	scaleMarker = regexp.MustCompile(`(?i)(?:(?:^|\PL)(?:in|en|em|amounts?|units?:)[\s_]+|\()['’]?$`)
	// scaleLink matches the text between a scale and its currency, as in "thousands of dollars".
	scaleLink = regexp.MustCompile(`(?i)^\.?(?: (of|de|d['’]))? ?$`)
	// phraseStart matches the text before a word that no number can precede.
	phraseStart = regexp.MustCompile(`(?:^|[,;:]\s|\s[–-]\s)$`)
	// multiplier matches, in a result of maskTerms, a number that may scale the amounts, in its one group that is not
	// empty: any beside a currency after "Unit" or "in", a power of ten also across punctuation, and 1000 or more without a currency.
	multiplier = regexp.MustCompile(`(?i)(?:^|\PL)(?:` +
		unitLabel + `(?:` + groupedNumber + `,?[ _]*` + maskedCurrency + `|` + maskedCurrency + ` ?` + groupedNumber + `)|` +
		inLabel + `(?:` + groupedNumber + `[ _]*` + maskedCurrency + `|` + maskedCurrency + `(?:\.? *` + powerOfTen + numberEnd + `| *\(` + powerOfTen + `\)))|` +
		unitLabel + punctuation + maskedCurrency + punctuation + powerOfTen + numberEnd + `|` +
		`(?:` + unitLabel + `|` + inLabel + `)` + punctuation + `(?:` + powerOfTen + punctuation + maskedCurrency + `|` +
		`(1[0,.'’ ]*000)['’]?s?(?:[)\];]|/[=-]|[,.] |\.?$| \pL+[. ]` + maskedCurrency + `))|` +
		unitLabel + `[a-z]{1,2}\.? ?(1[0,.'’ ]*000)$)`) // an unlisted symbol, as in "Unit: Tk. 1000"
	// otherNumber matches, in a result of maskTerms, a date, a year or the number of a department.
	otherNumber = regexp.MustCompile(`(?i)\b(?:\d\d?[/.-]\d\d?[/.-](?:20)?[2-9]\d|[0-3]?\d (?:` + monthWords + `|` + frenchMonthWords + `)|20[2-9]\d)\b|` +
		`\b(?:business|housing) unit[ :,]+\d+(?:$|[,;] )|\bunits?(?::?,)? \d?[1-9],? ` + maskedCurrency)
	// totalFigure matches a whole text such as "Total in USD 1,000", and captures it without the figure.
	totalFigure = regexp.MustCompile(`(?i)^((?:grand )?total(?: amount)? in (?:[\pL\p{Sc}]+ |\p{Sc}))[1-9][\d,. ]*$`)
	// numberOne matches the only multiplier that is no scale.
	numberOne = regexp.MustCompile(`^1(?:[.,]00?)?$`)
	// frenchMarch matches a date whose month also spells millions of ARS.
	frenchMarch = regexp.MustCompile(`^MARS 20\d\d\b`)
	// properNameHeader matches the header of a column whose values, such as "Lira", name a location or a person.
	properNameHeader = regexp.MustCompile(`^(?:(?:district|region|town|city|village|camp|location)(?: name)?|(?:first |last |family |sur)?name)$`)
	// signOff matches "Amounts approved by", which a person's name follows.
	signOff = regexp.MustCompile(`(?i)^(?:all )?amounts? \pL+ by\b`)
	// declaration matches a text whose subject is the list's amounts, and not a budget or an exchange rate.
	declaration = regexp.MustCompile(`(?i)^(?:` + currencyWords + `|(?:all )?amounts?)(?:\PL|$)`)

	unitMarker = regexp.MustCompile(`(?i)(?:^|\PL)(?:in|en|em|` + currencyWords + `)[\s:=_,]+$`)
	// clauseStart and clauseEnd match the text around a word that stands alone, or after a number.
	clauseStart, clauseEnd = regexp.MustCompile(`[(\[,\d–-] ?$`), regexp.MustCompile(`^ ?(?:[)\],;:.]|$)`)
	// personMarker matches the text on either side of a word of a person's name.
	personMarker = regexp.MustCompile(`\b(?i:by|par|por|name|sign\pL*)[:\s,]+(?:\p{Lu}[\pL.]*,? )*$`)
	// nameContinuation matches the rest of a proper name, as in "SOS Children's Villages" or "TOP-UP".
	nameContinuation = regexp.MustCompile(`^(?: \p{Lu}|-\pL)`)
	// wordLikeCodes are currency codes that are also words or names.
	wordLikeCodes = strings.Fields("ALL BAM BOB COP CUP GEL MAD MOP PEN RON RUB SOS TOP TRY")
	// wordLikeName matches the English names of currencies that are also words, or names of people or locations.
	wordLikeName = regexp.MustCompile(`(?i)^(?:afghani|balboa|bol[ií]var|col[oó]n|c[oó]rdoba|corona|dong|dram|florin|franco|gold|guarani|kina|kuna|kwanza|lari|leone|leva|libra|livre|mark|pula|rand|real|soles|tala)s?$`)
)

// listMentions returns every currency that text names. A false match costs a refusal and a missed one a wrong payment,
// so a spelling is ignored only where its context makes it a word.
func listMentions(text string, network amount.Currency) (units []string) {
	text = amount.NormalizeDigits(text[:min(len(text), maxMentionTextSize)])
	terms := network.SplitTerms(text)
	if label := findDeclaredLabel(text, network); label != "" {
		units = append(units, label)
	}
	isListed := make(map[string]bool)
	qualifiers := slices.DeleteFunc(slices.Clone(terms), func(term amount.Term) bool { return term.Kind != amount.TermQualifier })
	for _, term := range terms {
		spelling := text[term.Start:term.End]
		if !term.IsCurrency() || isListed[spelling] || !isMention(text, term, network) {
			continue
		}
		units, isListed[spelling] = append(units, spelling), true
		// A country anywhere in the text says whose dollars or shillings they are.
		for _, other := range qualifiers {
			if len(term.Codes) > 1 && len(term.ListSharedCodes(other)) > 0 {
				units = append(units, spelling+" ("+text[other.Start:other.End]+")")
			}
		}
	}
	return removeDuplicates(units)
}

func removeDuplicates(texts []string) (distinct []string) {
	for _, text := range texts {
		if !slices.Contains(distinct, text) {
			distinct = append(distinct, text)
		}
	}
	return distinct
}

func getContext(text string, start int) string {
	return text[start:min(len(text), start+maxContextSize)]
}

// isMention reports whether term, which spells a currency, means it in text.
func isMention(text string, term amount.Term, network amount.Currency) bool {
	const maxSymbolSize = 4
	word := text[term.Start:term.End]
	before, after, code := text[max(0, term.Start-maxContextSize):term.Start], getContext(text, term.End), strings.ToUpper(word)
	hasMarker, startsName, size := unitMarker.MatchString(before), nameContinuation.MatchString(after), utf8.RuneCountInString(word)
	switch isWordLike := slices.Contains(wordLikeCodes, code); {
	case isWordLike && word == code:
		return hasMarker || !startsName || strings.EqualFold(after, " amount")
	case isWordLike:
		return declaration.MatchString(text) && strings.Trim(after, ").") == ""
	case amount.IsUnit(word), amount.IsCode(code), word == network.Code:
		return true
	case size == 1:
		return hasMarker && !startsName
	case personMarker.MatchString(before) && !strings.Contains(word, " ") && word != strings.ToLower(word):
		return false
	case term.Kind == amount.TermHomonym, wordLikeName.MatchString(word):
		return hasMarker && !startsName || clauseStart.MatchString(before) && clauseEnd.MatchString(after)
	case term.Kind == amount.TermName, size > maxSymbolSize:
		return true
	}
	return !startsName && (hasMarker || size > 2 || size == 2 && (word == code && after == "" || strings.TrimRight(before, "(0123456789") != before))
}

// findDeclaredLabel returns what follows "Currency:" or "Amounts in" at the start of text, or "". Punctuation ends a
// label only after a spelling that one currency alone has, since "Dollars, Liberia" continues.
func findDeclaredLabel(text string, network amount.Currency) string {
	prefix := currencyField.FindString(text)
	label := text[len(prefix):]
	if prefix == "" || otherSubject.MatchString(label) {
		return ""
	}
	if span := labelEnd.FindStringIndex(label); span != nil {
		label = label[:span[0]]
	}
	terms := network.SplitTerms(label)
	for index := 1; index < len(terms); index++ {
		last := terms[index-1]
		// Brackets qualify the label, unless they hold a figure such as an exchange rate.
		gap := strings.TrimSpace(label[last.End:terms[index].Start])
		if last.IsCurrency() && len(last.Codes) == 1 && gap != "" && (gap != "(" || strings.ContainsAny(label[last.End:], "123456789")) {
			return label[:last.End]
		}
	}
	if len(terms) == 0 && !strings.Contains(label, "/") {
		return ""
	}
	return strings.TrimRight(label, " ,(-–")
}

// findScale returns the words of text that put the amounts in cents or thousands, or "".
func findScale(text string, network amount.Currency) string {
	text = amount.NormalizeDigits(text[:min(len(text), maxMentionTextSize)])
	terms := network.SplitTerms(text)
	if phrase := findMultiplier(text, terms, network); phrase != "" {
		return phrase
	}
	var previous amount.Term
	for index, term := range terms {
		if word := text[term.Start:term.End]; amount.IsCode(word[1:]) && word[1:] == network.Code && strings.ContainsAny(word[:1], "kKmM") &&
			!slices.Contains(wordLikeCodes, network.Code) && !frenchMarch.MatchString(getContext(text, term.Start)) {
			return word // such as "KUSD"
		}
		if match := scale.FindString(getContext(text, term.Start)); match != "" {
			isAfterCurrency := (previous.Kind == amount.TermQualifier || previous.IsCurrency() && isMention(text, previous, network)) &&
				strings.Trim(text[previous.End:term.Start], " _-–,('’") == ""
			// In "Shillings thousand five hundred" and "Block (K)" the word is no unit.
			isAlone := clauseEnd.MatchString(getContext(text, term.End))
			switch word := strings.ToLower(text[term.Start:term.End]); {
			case isAfterCurrency && (isAlone || previous.IsCurrency() && word != "thousand" && word != "k"):
				return strings.TrimSpace(text[previous.Start : term.Start+len(match)])
			case word != "k" && scaleMarker.MatchString(text[max(0, term.Start-maxContextSize):term.Start]):
				return strings.TrimRight(match, " )],;:.")
			case word != "k" && (term.Start == 0 || !amount.IsDigits(word)): // An unquoted 50,000 is two cells.
				if end := findScaledCurrency(text, terms[index:], network); end > 0 {
					return text[term.Start:end]
				}
			}
		}
		previous = term
	}
	return ""
}

// findMultiplier returns the first match of multiplier in text whose number is not 1, or "".
func findMultiplier(text string, terms []amount.Term, network amount.Currency) string {
	masked := maskTerms(text, terms, func(term amount.Term) string {
		if term.IsCurrency() && (slices.Contains(term.Codes, network.Code) || isMention(text, term, network)) {
			return currencyMask
		}
		return ""
	})
	masked = otherNumber.ReplaceAllStringFunc(masked, func(match string) string { return strings.Repeat("z", len(match)-1) + ";" })
	for _, match := range multiplier.FindAllStringSubmatchIndex(masked, -1) {
		if group := slices.DeleteFunc(match[2:], func(offset int) bool { return offset < 0 }); !numberOne.MatchString(text[group[0]:group[1]]) {
			return strings.Trim(text[match[0]:match[1]], " ([),;.")
		}
	}
	return ""
}

// findScaledCurrency returns the end of the currency that terms[0], a scale, precedes in text, or 0. In "two thousand
// dollars" and "deux millions de francs" the scale is a part of a number.
func findScaledCurrency(text string, terms []amount.Term, network amount.Currency) int {
	const maxTermCount = 3
	first := terms[0]
	for _, term := range terms[1:min(len(terms), maxTermCount)] {
		link := scaleLink.FindStringSubmatch(text[first.End:term.Start])
		if link != nil && term.IsCurrency() && isMention(text, term, network) &&
			(strings.EqualFold(link[1], "of") || phraseStart.MatchString(text[max(0, first.Start-maxContextSize):first.Start])) {
			return term.End
		}
	}
	return 0
}

// bracketedText matches a part of a header such as "Amount (USD)".
var bracketedText = regexp.MustCompile(`[(\[]([^()\[\]]+)`)

// listHeaderUnits returns the currencies in the name of the amount column. Brackets around one make a label.
func listHeaderUnits(name string, network amount.Currency) []string {
	units := listMentions(name, network)
	if unit := findScale(name, network); unit != "" {
		units = append(units, unit)
	}
	for _, match := range bracketedText.FindAllStringSubmatch(name, -1) {
		if len(listMentions("("+match[1]+")", network)) > 0 {
			units = append(units, findDeclaredLabel(amount.NormalizeDigits("currency: "+match[1]), network))
		}
	}
	return removeDuplicates(slices.DeleteFunc(units, func(unit string) bool { return unit == "" }))
}
