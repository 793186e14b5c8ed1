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

// cancellationPhrases omits the statuses of a report, such as "rejected", whose rows may be paid again.
var cancellationPhrases = strings.Split("cancelled,canceled,cancel,voided,void,do not pay,don't pay,don’t pay,dont pay,not to pay,not to be paid,not be paid,"+
	"no payment,stop payment,on hold,withdrawn,removed,deleted,delete,duplicate,suspended,excluded,ineligible,not eligible,deceased,"+
	"annulée,annulé,annule,ne pas payer,anulado,anulada,cancelado,cancelada,no pagar,não pagar,ملغى,ملغية,ملغي,ملغاة,لا يدفع,"+
	"отменено,отменен,отменён,скасовано,iptal,imefutwa", ",")

const (
	// relativeWords name a person other than the recipient, and documentWords a thing other than the payment.
	relativeWords = `(?:husband|wife|spouse|father|mother|parents?|son|daughter|child|brother|sister)`
	documentWords = `card`
	negationWords = `(?:non-|(?:no|non|not|not a|never|no longer) )`
)

var (
	cancellationWords  = strings.ReplaceAll(strings.Join(cancellationPhrases, "|"), " ", `[\s_-]+`)
	cancellation       = regexp.MustCompile(`(` + cancellationWords + `)(?:\PL|$)`)
	cancellationHeader = regexp.MustCompile(`(?i)^(?:is )?(?:` + cancellationWords + `) ?(?:\?|\(.*)?$`)
	// negation matches a harmless value in a column with a cancellationHeader.
	negation = regexp.MustCompile(`(?i)^(?:no?|non|none|unique|não|false|0(?:[.,]0+)?|-|–|n/?a|لا|нет|ні|hayır|hapana|` + negationWords + `(?:` + cancellationWords + `))$`)

	// These match the text before and after a phrase.
	negationPrefix = regexp.MustCompile(`\b` + negationWords + `$`)
	relativePrefix = regexp.MustCompile(`\b` + relativeWords + `(?::| is| was| are)? \(?$`)
	relativeSuffix = regexp.MustCompile(`^ ` + relativeWords + `\b`)
	documentPrefix = regexp.MustCompile(`\b` + documentWords + ` $`)
	documentSuffix = regexp.MustCompile(`^ ` + documentWords + `\b`)
)

func mayCancel(remark string) bool {
	text := strings.ToLower(norm.NFKC.String(remark))
	// The search for each phrase's last word takes a small fraction of the expression's time.
	hasLastWord := func(phrase string) bool { return strings.Contains(text, phrase[strings.LastIndexByte(phrase, ' ')+1:]) }
	if !slices.ContainsFunc(cancellationPhrases, hasLastWord) {
		return false
	}
	return slices.ContainsFunc(cancellation.FindAllStringSubmatchIndex(text, -1), func(match []int) bool {
		start, end := match[2], match[3]
		return !isPhraseHarmless(text[max(0, start-maxContextSize):start], text[start:end], getContext(text, end))
	})
}

// isPhraseHarmless reports whether phrase ends a longer word, is negated, or describes a relative or a card.
func isPhraseHarmless(before, phrase, after string) bool {
	switch previous, _ := utf8.DecodeLastRuneInString(before); {
	case unicode.IsLetter(previous):
		return true
	case strings.ContainsAny(phrase, " _-") && phrase != "on hold": // an instruction, as in "no do not pay"
		return false
	case phrase == "deceased" && (relativePrefix.MatchString(before) || relativeSuffix.MatchString(after)):
		return true
	}
	return negationPrefix.MatchString(before) || documentPrefix.MatchString(before) || documentSuffix.MatchString(after)
}
