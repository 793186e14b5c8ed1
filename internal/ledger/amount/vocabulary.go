package amount

import (
	_ "embed"
	"slices"
	"strings"
	"sync"
	"unicode"

	"golang.org/x/text/currency"
	"golang.org/x/text/language"
	"golang.org/x/text/message"
	"golang.org/x/text/unicode/norm"
)

// currencyTable holds what x/text lacks of the CLDR. Each line is a kind, a code and values; cldr/generate.go writes it.
//
//go:embed cldr/currencies.tsv
var currencyTable string

// extraSymbols and extraNames map what the published data lacks to the codes that it can denote.
var (
	extraSymbols = map[string]string{
		"؋ af afs": "AFN", "um": "MRU", "le": "SLE", "bs": "VES", "zig": "ZWG", "us$ $us usd$ $usd u.s.d": "USD", "nis": "ILS", "sosh": "SOS", "$ z$": "ZWL", "xts": "XTS",
		"shs /=": "KES SOS TZS UGX", "kshs": "KES", "ushs": "UGX", "tshs": "TZS", "cfa fcfa": "XAF XOF", "tl": "TRY", "грн": "UAH",
		"s/": "PEN", "bz$": "BZD", "j$": "JMD", "tt$": "TTD", "₨": "INR LKR MUR NPR PKR SCR", "rs": "INR LKR NPR PKR", "/-": "BDT INR KES LKR NPR PKR SOS TZS UGX",
	}
	extraNames = map[string]string{
		"lira liras ليرة": "LBP SYP TRY", "rial rials riyal riyals": "IRR OMR QAR SAR YER", "usdollar usdollars": "USD", "sterling": "GBP", "يورو": "EUR",
	}
	extraQualifiers = map[string]string{"american américain américains usa": "USD", "zim": "ZWL", "uae": "AED"}
	// extraLocales holds the locale IDs that only LibreOffice has.
	extraLocales = map[string]string{
		"0x65a": "HTG", "0x8009": "NAD", "0x8016": "AOA", "0x8041": "TZS", "0x8409": "GHS", "0x8809": "MWK", "0x9009": "GMD", "0x9809": "BWP", "0x9c09": "MUR",
		"0xa009": "ZMW", "0xa409": "LKR", "0xa809": "NGN", "0xac09": "KES", "0xb009": "DKK", "0xb409": "ILS", "0x800c 0x840c 0x880c 0x8c0c": "XOF",
	}
	// localSymbols denote a currency only in a number format with one of its locales. Elsewhere many are ordinary letters.
	localSymbols = map[string]string{
		"f": "XAF XOF", "g": "HTG", "s": "KES SOS", "ssh": "SOS", "n": "NGN", "b": "PAB", "br": "ETB", "bs.s": "VES", "د.ا": "JOD", "रु रू": "INR NPR", "﷼": "IRR",
	}
)

// codeIndex maps a key to the codes of the currencies that it can denote.
type codeIndex map[string][]string

func (i codeIndex) addCode(key, code string) {
	if key != "" && !slices.Contains(i[key], code) {
		i[key] = append(i[key], code)
	}
}

func (i codeIndex) addEntries(entries map[string]string, normalize func(string) string) {
	for keys, codes := range entries {
		for key := range strings.FieldsSeq(keys) {
			for code := range strings.FieldsSeq(codes) {
				i.addCode(normalize(key), code)
			}
		}
	}
}

// vocabulary holds the spellings of every current currency.
type vocabulary struct {
	symbols, localSymbols codeIndex // by normalizeSymbol; symbols includes the codes
	// These are by normalizeName. A name is a noun such as "dollars", and a qualifier a country or its adjective.
	names, englishNames, qualifiers codeIndex
	locales                         codeIndex // by a region or a Windows locale ID such as 0x409, in lower case
}

var getVocabulary = sync.OnceValue(func() *vocabulary {
	v := &vocabulary{codeIndex{}, codeIndex{}, codeIndex{}, codeIndex{}, codeIndex{}, codeIndex{}}
	for query := currency.Query(); query.Next(); {
		unit := query.Unit()
		local, _ := language.Compose(query.Region()) // A region alone is a valid tag.
		base, _ := local.Base()
		for _, base := range []language.Base{base, language.MustParseBase("en")} {
			tag, _ := language.Compose(base, query.Region())
			printer := message.NewPrinter(tag)
			for _, symbol := range []string{unit.String(), printer.Sprint(currency.Symbol(unit)), printer.Sprint(currency.NarrowSymbol(unit))} {
				v.symbols.addCode(normalizeSymbol(symbol), unit.String())
			}
		}
	}
	for line := range strings.Lines(currencyTable) {
		fields := strings.Split(strings.TrimSpace(line), "\t")
		v.addValues(fields[0], fields[1], fields[2:])
	}
	v.symbols.addEntries(extraSymbols, normalizeSymbol)
	v.localSymbols.addEntries(localSymbols, normalizeSymbol)
	v.locales.addEntries(extraLocales, strings.ToLower)
	v.names.addEntries(extraNames, normalizeName)
	v.englishNames.addEntries(extraNames, normalizeName)
	v.qualifiers.addEntries(extraQualifiers, normalizeName)
	return v
})

func (v *vocabulary) addValues(kind, code string, values []string) {
	v.symbols.addCode(normalizeSymbol(code), code)
	for _, value := range values {
		switch kind {
		case "locale":
			v.locales.addCode(value, code)
		case "qualifier":
			v.qualifiers.addCode(normalizeName(value), code)
		case "english":
			v.englishNames.addCode(normalizeName(value), code)
			fallthrough
		case "noun":
			v.names.addCode(normalizeName(value), code)
		}
	}
}

func normalizeSymbol(symbol string) string {
	return strings.ToLower(strings.Trim(strings.ReplaceAll(NormalizeDigits(symbol), " ", ""), "."))
}

// normalizeName returns the letters of name in lower case, without accents and Arabic articles.
func normalizeName(name string) string {
	var letters strings.Builder
	for word := range strings.FieldsSeq(name) {
		for _, character := range norm.NFD.String(strings.ToLower(strings.TrimPrefix(strings.TrimPrefix(word, "بال"), "ال"))) {
			if unicode.IsLetter(character) || unicode.IsDigit(character) || isCurrencySign(character) {
				letters.WriteRune(character)
			}
		}
	}
	return letters.String()
}
