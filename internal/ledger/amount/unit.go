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

// getUnitTable maps each current ISO 4217 code to its lower-case spellings: the code, and its symbols in English and
// in the regions that use it.
var getUnitTable = sync.OnceValue(func() map[string][]string {
	// These are missing from the CLDR release in x/text.
	table := map[string][]string{
		"AFN": {"؋", "af", "afs"}, "MRU": {"um"}, "SLE": {"le"}, "VES": {"bs"}, "ZWG": {"zig"}, "USD": {"us$", "$us"}, "XTS": nil,
		"ZWL": {"$", "z$"},
	}
	for code := range table {
		table[code] = append(table[code], normalizeUnit(code))
	}
	for query := currency.Query(); query.Next(); {
		unit := query.Unit()
		local, _ := language.Compose(query.Region()) // A region alone is a valid tag.
		base, _ := local.Base()
		for _, base := range []language.Base{base, language.MustParseBase("en")} {
			tag, _ := language.Compose(base, query.Region())
			printer := message.NewPrinter(tag)
			for _, spelling := range []string{unit.String(), printer.Sprint(currency.Symbol(unit)), printer.Sprint(currency.NarrowSymbol(unit))} {
				if spelling = normalizeUnit(spelling); !slices.Contains(table[unit.String()], spelling) {
					table[unit.String()] = append(table[unit.String()], spelling)
				}
			}
		}
	}
	for names, codes := range commonNames {
		for code := range strings.FieldsSeq(codes) {
			table[code] = append(table[code], strings.Fields(names)...)
		}
	}
	return table
})

// commonNames maps names and informal symbols, which x/text lacks, to the codes that they can denote.
var commonNames = map[string]string{
	"dollar dollars dólares دولار": "USD AUD BBD BSD BZD CAD FJD GYD HKD JMD LRD NAD NZD SBD SGD SRD TTD TWD XCD ZWL", "usdollar usdollars": "USD", "euro euros يورو": "EUR",
	"shilling shillings shilingi shs /= شلن": "KES SOS TZS UGX", "kshs": "KES", "ushs": "UGX", "tshs": "TZS",
	"franc francs": "BIF CDF CHF DJF GNF KMF RWF XAF XOF", "cfa fcfa": "XAF XOF",
	"pound pounds جنيه": "EGP GBP LBP SDG SSP SYP", "lira liras ليرة": "LBP SYP TRY", "tl": "TRY",
	"dinar dinars دينار": "BHD DZD IQD JOD KWD LYD RSD TND", "dirham dirhams درهم": "AED MAD",
	"rial rials riyal riyals ريال": "IRR OMR QAR SAR YER", "rupee rupees rs": "INR LKR NPR PKR",
	"peso pesos": "ARS CLP COP CUP DOP MXN PHP", "afghanis": "AFN", "birr": "ETB", "naira": "NGN", "taka": "BDT",
	"kwacha": "MWK ZMW", "kyat kyats": "MMK", "gourdes": "HTG", "hryvnia грн": "UAH", "cedi cedis": "GHS", "leones": "SLE SLL",
	"/-": "BDT INR KES LKR NPR PKR SOS TZS UGX",
}

// countryWords holds, for the codes that share a name, the words that tell them apart. One of minStemSize bytes or
// more also matches with any ending.
var countryWords = map[string]string{
	"USD": "us u.s usa united states americ améric estadounid أمريك امريك", "AUD": "australi", "BBD": "barbad", "BSD": "baham",
	"BZD": "beliz", "CAD": "canad", "FJD": "fiji", "GYD": "guyan", "HKD": "hong kong", "JMD": "jamaic", "LRD": "liberi libéri",
	"NAD": "namibi", "NZD": "nz new zealand", "SBD": "solomon islands", "SGD": "singap", "SRD": "surinam", "TTD": "trinidad tobago",
	"TWD": "new taiwan", "XCD": "east caribbean", "ZWL": "zim zimbabw",
	"KES": "kenya kényan كيني", "SOS": "somali صومال", "TZS": "tanzani", "UGX": "ugand ougand",
	"BIF": "burund", "CDF": "congo", "CHF": "swiss suisse", "DJF": "djibout", "GNF": "guine guiné", "KMF": "comor", "RWF": "rwand",
	"XAF": "central african", "XOF": "west african",
	"EGP": "egypt مصري", "GBP": "uk british sterling", "LBP": "leban لبنان", "SDG": "sudan سودان", "SSP": "south sudan جنوب سودان",
	"SYP": "syria سوري", "TRY": "turk türk تركي",
	"BHD": "bahrain بحرين", "DZD": "algeri algéri جزائر", "IQD": "iraq irak عراق", "JOD": "jordan أردن اردن", "KWD": "kuwait كويت",
	"LYD": "liby ليبي", "RSD": "serb", "TND": "tunis تونس", "AED": "uae emirat إمارات", "MAD": "morocc maroc مغرب",
	"IRR": "iran إيران", "OMR": "oman عمان", "QAR": "qatar قطر", "SAR": "saudi سعود", "YER": "yemen يمني",
	"INR": "india", "LKR": "sri lanka", "NPR": "nepal", "PKR": "pakistan",
	"ARS": "argentin", "CLP": "chile", "COP": "colombi", "CUP": "cuba", "DOP": "dominican", "MXN": "mexic", "PHP": "philippin filipin",
	"MWK": "malawi", "ZMW": "zambia",
}

// listQualifiedCodes returns the codes that text denotes if it is a shared name with a country, as "Liberian dollars" is.
func listQualifiedCodes(text string) (codes []string) {
	const minStemSize, maxTextSize = 4, 80
	if len(text) > maxTextSize || !strings.Contains(text, " ") {
		return nil
	}
	words := strings.Fields(text)
	for index, name := range words {
		candidates := getCodeTable()[normalizeUnit(name)]
		for _, code := range candidates {
			isOtherWord := func(word string) bool {
				word = normalizeUnit(word)
				return !slices.ContainsFunc(strings.Fields(countryWords[code]), func(stem string) bool {
					return word == stem || len(stem) >= minStemSize && strings.HasPrefix(word, stem)
				})
			}
			if len(candidates) > 1 && !slices.ContainsFunc(slices.Concat(words[:index], words[index+1:]), isOtherWord) {
				codes = append(codes, code)
			}
		}
	}
	if slices.Contains(codes, "SDG") { // Its words are a part of those of SSP.
		return []string{"SDG"}
	}
	return codes
}

// getCodeTable maps each spelling to the codes that it can denote.
var getCodeTable = sync.OnceValue(func() map[string][]string {
	table := make(map[string][]string)
	for code, spellings := range getUnitTable() {
		for _, spelling := range spellings {
			table[spelling] = append(table[spelling], code)
		}
	}
	return table
})

// IsSpelling reports whether text is a code, symbol or name of any currency, in any letter case.
func IsSpelling(text string) bool { return IsUnit(text) || listCodes(text) != nil }

// IsQualifiedName reports whether text is a name or symbol that several currencies share, with the country of one.
func IsQualifiedName(text string) bool { return listQualifiedCodes(text) != nil }

func listCodes(spelling string) []string {
	if codes := getCodeTable()[normalizeUnit(spelling)]; codes != nil {
		return codes
	}
	return listQualifiedCodes(spelling)
}

// CanBeOneCurrency reports whether some currency has both spellings, as the Colombian peso has "$" and "COP".
func CanBeOneCurrency(first, second string) bool {
	return slices.ContainsFunc(listCodes(first), func(code string) bool { return Currency{Code: code}.HasUnit(second) })
}

func normalizeUnit(unit string) string {
	return strings.ToLower(strings.Trim(strings.ReplaceAll(NormalizeDigits(unit), " ", ""), "."))
}

// IsCode reports whether text is the ISO 4217 code of a current currency, in upper case.
func IsCode(text string) bool { return len(text) == len("USD") && getUnitTable()[text] != nil }

func isCurrencySign(character rune) bool { return unicode.Is(unicode.Sc, character) }

// IsUnit reports whether text is a currency code in upper case, or a short symbol with a currency sign.
func IsUnit(text string) bool {
	const maxSymbolSize = 6
	return IsCode(text) || len(text) <= maxSymbolSize && strings.ContainsFunc(text, isCurrencySign) && !strings.ContainsFunc(text, unicode.IsDigit)
}

// HasUnit reports whether unit is the code, a symbol or a name of c.
func (c Currency) HasUnit(unit string) bool {
	return strings.EqualFold(unit, c.Code) || slices.Contains(listCodes(unit), strings.ToUpper(c.Code))
}

// SplitUnit separates text into its number and the letters or currency signs before or after it.
func SplitUnit(text string) (number, unit string) {
	text = NormalizeDigits(text)
	isUnitCharacter := func(character rune) bool { return unicode.IsLetter(character) || isCurrencySign(character) }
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
