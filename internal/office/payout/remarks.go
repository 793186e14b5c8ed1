package payout

// A listed phrase anywhere in a cell may cancel its row. A false match costs a refusal and a missed one a wrong payment,
// so a phrase is ignored only where its context is known to be harmless (journal/bug-cancelled-rows.md).

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// cancellationPhrases omits the statuses of a report, such as "rejected", whose rows may be paid again. A space in a
// phrase matches any separator, or none.
var cancellationPhrases = strings.Split(foldRemark("cancelled,canceled,cancel,voided,void,do not pay,don't pay,not to pay,not to be paid,not be paid,"+
	"no payment,stop payment,on hold,withdrawn,removed,deleted,delete,duplicate,suspended,excluded,ineligible,not eligible,deceased,"+
	"annulée,annulé,ne pas payer,anulado,anulada,cancelado,cancelada,no pagar,não pagar,ملغى,ملغية,ملغي,ملغاة,لا يدفع,"+
	"отменено,отменён,скасовано,iptal,imefutwa"), ",")

const (
	// relativeWords name a person other than the recipient, and documentWords a thing other than the payment.
	relativeWords = `(?:husband|wife|spouse|father|mother|parents?|son|daughter|child|brother|sister)`
	documentWords = `card`
	negationWords = `(?:non-|(?:no|non|not|not a|never|no longer)[ _])`
)

var (
	cancellationWords  = strings.ReplaceAll(strings.Join(cancellationPhrases, "|"), " ", `[\s_\p{Pd}]*`)
	cancellation       = regexp.MustCompile(`(` + cancellationWords + `)(?:\PL|$)`)
	cancellationHeader = regexp.MustCompile(`(?i)^(?:is )?(?:` + cancellationWords + `) ?(?:\?|\(.*)?$`)
	// negation matches a harmless value in a column with a cancellationHeader.
	negation = regexp.MustCompile(`(?i)^(?:no?|non|none|unique|nao|false|faux|0(?:[.,]0+)?|\p{Pd}|n/?a|لا|нет|ні|hay[ıi]r|hapana|` + negationWords + `(?:` + cancellationWords + `))$`)

	// caseBoundary matches the start of a word in "PaymentCancelled".
	caseBoundary = regexp.MustCompile(`(\p{Ll})(\p{Lu})`)

	// These match the text before and after a phrase.
	negationPrefix = regexp.MustCompile(`\b` + negationWords + `$`)
	relativePrefix = regexp.MustCompile(`\b` + relativeWords + `(?::| is| was| are)? \(?$`)
	relativeSuffix = regexp.MustCompile(`^ ` + relativeWords + `\b`)
	documentPrefix = regexp.MustCompile(`\b` + documentWords + ` $`)
	documentSuffix = regexp.MustCompile(`^ ` + documentWords + `\b`)
)

// apostrophes holds the characters that keyboards and autocorrection produce for one.
const apostrophes = "'`´‘’‛ʼʻʹ′"

// foldRemark removes from text what differs between spellings of one phrase: letter case, accents, vowel marks, invisible
// characters and Arabic elongation. An apostrophe becomes a space.
func foldRemark(text string) string {
	const arabicTatweel = 'ـ'
	var folded strings.Builder
	folded.Grow(len(text))
	for _, character := range norm.NFKD.String(text) {
		switch {
		case character > unicode.MaxASCII && (character == arabicTatweel || unicode.In(character, unicode.Mn, unicode.Cf)):
			continue
		case strings.ContainsRune(apostrophes, character):
			character = ' '
		}
		folded.WriteRune(unicode.ToLower(character))
	}
	return folded.String()
}

func mayCancel(remark string) bool {
	text := foldRemark(remark)
	// The search for each phrase's last word takes a small fraction of the expression's time.
	hasLastWord := func(phrase string) bool { return strings.Contains(text, phrase[strings.LastIndexByte(phrase, ' ')+1:]) }
	if !slices.ContainsFunc(cancellationPhrases, hasLastWord) {
		return false
	}
	return hasCancellation(text) || hasCancellation(foldRemark(caseBoundary.ReplaceAllString(remark, "$1 $2")))
}

// hasCancellation takes a result of foldRemark.
func hasCancellation(text string) bool {
	return slices.ContainsFunc(cancellation.FindAllStringSubmatchIndex(text, -1), func(match []int) bool {
		start, end := match[2], match[3]
		return !isPhraseHarmless(text[max(0, start-maxContextSize):start], text[start:end], getContext(text, end))
	})
}

// isPhraseHarmless reports whether phrase ends a longer word, is negated, or describes a relative or a card.
func isPhraseHarmless(before, phrase, after string) bool {
	switch previous, _ := utf8.DecodeLastRuneInString(before); {
	case unicode.IsLetter(previous) && !unicode.Is(unicode.Arabic, previous): // Arabic attaches "and" and "the" to a word.
		return true
	case strings.ContainsAny(phrase, " _-") && phrase != "on hold": // an instruction, as in "no do not pay"
		return false
	case phrase == "deceased" && (relativePrefix.MatchString(before) || relativeSuffix.MatchString(after)):
		return true
	}
	return negationPrefix.MatchString(before) || documentPrefix.MatchString(before) || documentSuffix.MatchString(after)
}
