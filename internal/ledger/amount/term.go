package amount

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// TermKind says what a part of a text can mean.
type TermKind uint8

// The kinds of a Term.
const (
	TermOther     TermKind = iota // a number, or a word that is unrelated to currencies
	TermQualifier                 // a country or its adjective
	TermSymbol                    // a code or a symbol
	TermName                      // such as "ariary", "dollars" or "Liberian dollars"
	TermHomonym                   // a short or translated name, which may be an ordinary word in the text's language
)

// Term is one word of a text, or several that belong together.
type Term struct {
	Kind       TermKind
	Start, End int      // byte offsets
	Codes      []string // of the currencies that it can denote
}

// IsCurrency reports whether the term alone can name a currency.
func (t Term) IsCurrency() bool { return t.Kind >= TermSymbol }

// ListSharedCodes returns the codes that both terms can denote.
func (t Term) ListSharedCodes(other Term) []string {
	return slices.DeleteFunc(slices.Clone(t.Codes), func(code string) bool { return !slices.Contains(other.Codes, code) })
}

// wordPattern matches a number, or a word with its currency signs and the points of an abbreviation.
var wordPattern = regexp.MustCompile(`\d+|[\pL\pM\p{Sc}]+(?:(?:\.\pL\pM*){1,3}\.?)?`)

// findWords returns the offsets of the words of text. In "Rs.fifty" the point separates two.
func findWords(text string) (spans [][2]int) {
	for offset := 0; ; {
		span := wordPattern.FindStringIndex(text[offset:])
		if span == nil {
			return spans
		}
		start, end := offset+span[0], offset+span[1]
		if next, _ := utf8.DecodeRuneInString(text[end:]); isUnitCharacter(next) && strings.Contains(text[start:end], ".") {
			end = start + strings.IndexByte(text[start:end], '.')
		}
		spans, offset = append(spans, [2]int{start, end}), end
	}
}

// SplitTerms divides text, a result of NormalizeDigits, into the longest phrases that the vocabulary has. A currency
// and an adjacent qualifier of it are one term. The code of c counts as a currency also if it is not a published one.
func (c Currency) SplitTerms(text string) (terms []Term) {
	const maxPhraseWordCount = 6
	words := findWords(text)
	names := make([]string, len(words))
	for index, word := range words {
		names[index] = normalizeName(text[word[0]:word[1]])
	}
	for len(words) > 0 {
		wordCount := min(len(words), maxPhraseWordCount)
		var term Term
		for ; ; wordCount-- {
			term = c.classifyPhrase(text[words[0][0]:words[wordCount-1][1]], names[:wordCount])
			if term.Kind != TermOther || wordCount == 1 {
				break
			}
		}
		term.Start, term.End, words, names = words[0][0], words[wordCount-1][1], words[wordCount:], names[wordCount:]
		if last := len(terms) - 1; last >= 0 && strings.Trim(text[terms[last].End:term.Start], " -") == "" {
			previous := terms[last]
			if shared := term.ListSharedCodes(previous); len(shared) > 0 && (term.Kind == TermQualifier) != (previous.Kind == TermQualifier) {
				terms, term = terms[:last], Term{Kind: TermName, Start: previous.Start, End: term.End, Codes: shared}
			}
		}
		terms = append(terms, term)
	}
	return terms
}

// classifyPhrase takes in names each word of phrase after normalizeName.
func (c Currency) classifyPhrase(phrase string, names []string) Term {
	// A translated name is distinctive if as many currencies as minSharingCount have it.
	const minDistinctiveSize, minSharingCount = 4, 4
	v, symbol, name, wordCount := getVocabulary(), "", strings.Join(names, ""), len(names)
	if wordCount <= 2 {
		symbol = normalizeSymbol(phrase)
	}
	switch {
	case v.symbols[symbol] != nil && v.englishNames[name] == nil && (wordCount == 1 || len(symbol) > len("USD")): // as in "F CFA"
		return Term{Kind: TermSymbol, Codes: v.symbols[symbol]}
	case strings.EqualFold(phrase, c.Code):
		return Term{Kind: TermSymbol, Codes: []string{strings.ToUpper(c.Code)}}
	case wordCount == 1 && v.names[name] != nil:
		term := Term{Kind: TermHomonym, Codes: v.names[name]}
		if utf8.RuneCountInString(name) >= minDistinctiveSize && v.englishNames[name] != nil || len(v.names[name]) >= minSharingCount {
			term.Kind = TermName
		}
		return term
	case v.qualifiers[name] != nil:
		return Term{Kind: TermQualifier, Codes: v.qualifiers[name]}
	case wordCount == 1 && strings.ContainsFunc(phrase, isCurrencySign):
		return Term{Kind: TermSymbol} // of an unknown currency
	}
	return Term{}
}
