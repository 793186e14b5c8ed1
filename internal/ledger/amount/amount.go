// Package amount converts between money as people write it and integer minor units. No value passes through a float.
package amount

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"github.com/bilvana/mixledger/internal/chain"
)

// Currency describes how minor units are written.
type Currency struct {
	Code     string `json:"code"`     // optional; it or its symbol is accepted before or after a number
	Decimals int    `json:"decimals"` // number of minor-unit digits
}

// GetCurrency returns the currency of a network.
func GetCurrency(genesis *chain.Genesis) Currency {
	return Currency{Code: genesis.Currency.Code, Decimals: int(genesis.Currency.Decimals)}
}

// Separator is a decimal separator.
type Separator byte

// The decimal separators. With Unknown, Parse accepts only text that has one possible value.
const (
	Unknown Separator = 0
	Point   Separator = '.'
	Comma   Separator = ','
)

// ParseSeparator returns the separator named "point" or "comma", or Unknown.
func ParseSeparator(name string) Separator {
	return map[string]Separator{"point": Point, "comma": Comma}[name]
}

// ErrAmbiguous marks text such as "1,250", whose value depends on the decimal separator.
var ErrAmbiguous = errors.New("is ambiguous")

// Format writes minor units with a decimal point and no grouping.
func (c Currency) Format(minorUnits uint64) string {
	digits := strconv.FormatUint(minorUnits, 10)
	if c.Decimals == 0 {
		return digits
	}
	digits = strings.Repeat("0", max(0, c.Decimals+1-len(digits))) + digits
	return digits[:len(digits)-c.Decimals] + "." + digits[len(digits)-c.Decimals:]
}

// FormatWithCode is Format followed by the currency code, if there is one.
func (c Currency) FormatWithCode(minorUnits uint64) string {
	return strings.TrimSpace(c.Format(minorUnits) + " " + c.Code)
}

// lineAndTabCharacters is the white space that separates values, and never groups digits.
const lineAndTabCharacters = "\t\n\v\f\r\u0085\u2028\u2029"

// Parse returns the positive number of minor units that text denotes. It rounds only binary floating-point error.
func (c Currency) Parse(text string, separator Separator) (uint64, error) {
	number := c.normalizeNumber(text)
	if separator == Unknown {
		separator = detectSeparator(number)
	}
	whole, fraction, ok := splitNumber(number, max(separator, Comma))
	switch {
	case number == "":
		return 0, errors.New("amount is empty")
	case strings.Contains(number, " ") && strings.ContainsAny(strings.TrimSpace(text), lineAndTabCharacters):
		return 0, fmt.Errorf("amount %q has several lines or a tab, so it may be two numbers", text)
	case !ok && IsDateOrTime(number):
		return 0, fmt.Errorf("amount %q is a date or time", text)
	case strings.ContainsAny(number, "-−("):
		return 0, fmt.Errorf("amount %q is negative or not a number", text)
	case !ok && (strings.Contains(number, "E+") || strings.Contains(number, "e+")):
		return 0, fmt.Errorf("amount %q is in scientific notation, which may have lost digits; write it in full", text)
	case !ok && c.Code != "" && hasKnownUnit(number):
		return 0, fmt.Errorf("amount %q is not a number in the network's currency, %s", text, c.Code)
	case !ok && separator != Unknown:
		return 0, fmt.Errorf("amount %q is not a number with the decimal separator %q", text, rune(separator))
	case !ok:
		return 0, fmt.Errorf("amount %q is not a number", text)
	case separator == Unknown && strings.ContainsAny(number, ".,"):
		return 0, fmt.Errorf("amount %q %w: the separator can mark thousands or 3 decimals", text, ErrAmbiguous)
	}
	fraction, roundsUp := c.removeBinaryError(whole, strings.TrimRight(fraction, "0"))
	if len(fraction) > c.Decimals {
		return 0, fmt.Errorf("amount %q has %d decimals; the currency has %d", text, len(fraction), c.Decimals)
	}
	value, err := strconv.ParseUint("0"+whole+fraction+strings.Repeat("0", c.Decimals-len(fraction)), 10, 63)
	if err != nil {
		return 0, fmt.Errorf("amount %q is too large", text)
	}
	if roundsUp {
		value++
	}
	if value == 0 {
		return 0, fmt.Errorf("amount %q is zero", text)
	}
	return value, nil
}

func hasKnownUnit(text string) bool {
	_, unit := SplitUnit(text)
	return IsUnit(unit)
}

// DetectSeparator returns the only decimal separator under which text is a number, or Unknown.
func (c Currency) DetectSeparator(text string) Separator {
	return detectSeparator(c.normalizeNumber(text))
}

func detectSeparator(number string) Separator {
	_, _, isPoint := splitNumber(number, Point)
	_, _, isComma := splitNumber(number, Comma)
	switch {
	case isPoint == isComma:
		return Unknown
	case isPoint:
		return Point
	default:
		return Comma
	}
}

const (
	arabicDecimalSeparator   = "٫"
	arabicThousandsSeparator = '٬'
)

// normalizeNumber removes the currency's code or symbol and a plus sign, and maps every unambiguous group separator to
// a space.
func (c Currency) normalizeNumber(text string) string {
	if isPlainNumber(text) {
		return text
	}
	text = NormalizeDigits(text)
	if number, unit := SplitUnit(text); unit != "" && c.HasUnit(unit) {
		text = number
	}
	text = strings.Map(func(character rune) rune {
		if character == '\'' || character == '’' || character == arabicThousandsSeparator {
			return ' '
		}
		return character
	}, text)
	return strings.TrimPrefix(strings.TrimSpace(text), "+")
}

func isPlainNumber(text string) bool {
	whole, fraction, _ := strings.Cut(text, ".")
	return IsDigits(whole) && IsDigits(fraction)
}

// dateOrTime matches the numeric forms of a date or a time of day.
var dateOrTime = regexp.MustCompile(`^(\d{1,4}[-/.]\d{1,2}[-/.](\d{1,2}|\d{4})|\d{1,2}[/:]\d\d?|\d{1,2}-\pL{3})($|[ T:-])`)

// IsDateOrTime reports whether text starts with a date or a time of day.
func IsDateOrTime(text string) bool { return dateOrTime.MatchString(NormalizeDigits(text)) }

// CountDecimals returns the number of digits that text has after separator, with its trailing zeros.
func (c Currency) CountDecimals(text string, separator Separator) int {
	_, fraction, _ := splitNumber(c.normalizeNumber(text), separator)
	return len(fraction)
}

// removeBinaryError returns fraction with c.Decimals digits, and whether to add one minor unit, if the number is the
// result of floating-point arithmetic on whole minor units: 100-91.10 gives 8.90000000000001. No person types that
// many digits, and the change is below a ten-thousandth of a minor unit.
func (c Currency) removeBinaryError(whole, fraction string) (_ string, roundsUp bool) {
	const minDigitCount = 12
	if len(fraction) > c.Decimals && len(whole)+len(fraction) >= minDigitCount {
		if excess := fraction[c.Decimals:]; strings.HasPrefix(excess, "0000") || strings.HasPrefix(excess, "9999") {
			return fraction[:c.Decimals], excess[0] == '9'
		}
	}
	return fraction, false
}

// NormalizeDigits maps the decimal digits of every script to ASCII and every kind of space to ' ', removes invisible
// formatting characters such as direction marks, and trims the result.
func NormalizeDigits(text string) string {
	return strings.TrimSpace(strings.Map(func(character rune) rune {
		switch {
		case character >= ' ' && character <= unicode.MaxASCII:
			return character
		case unicode.IsSpace(character):
			return ' '
		case unicode.Is(unicode.Cf, character):
			return -1
		case unicode.IsDigit(character):
			// Unicode allocates digits in runs of ten that start at zero, and some runs are adjacent.
			first := character
			for unicode.IsDigit(first - 1) {
				first--
			}
			return '0' + (character-first)%10
		case character == '،': // the Arabic comma, which Arabic keyboards have in place of ','
			return ','
		case character == '．' || character == '，':
			return character - '．' + '.'
		}
		return character
	}, text))
}

// splitNumber returns the digits before and after separator, and whether number is well formed under it.
func splitNumber(number string, separator Separator) (whole, fraction string, ok bool) {
	decimalMark, groupMark := ".", ","
	if separator == Comma {
		decimalMark, groupMark = groupMark, decimalMark
	}
	if strings.Contains(number, arabicDecimalSeparator) {
		decimalMark = arabicDecimalSeparator
	}
	whole, fraction, _ = strings.Cut(number, decimalMark)
	if !IsDigits(fraction) || whole+fraction == "" {
		return "", "", false
	}
	if IsDigits(whole) {
		return whole, fraction, true
	}
	if strings.Contains(whole, " ") {
		groupMark = " "
	}
	groups := strings.Split(whole, groupMark)
	for index, group := range groups {
		minSize := 2 // Inner groups have two digits in the Indian system.
		switch index {
		case 0:
			minSize = 1
		case len(groups) - 1:
			minSize = 3
		}
		if !IsDigits(group) || len(group) < minSize || len(group) > 3 {
			return "", "", false
		}
	}
	return strings.Join(groups, ""), fraction, whole[0] != '0'
}

// IsDigits reports whether text holds only ASCII digits. It is true for empty text.
func IsDigits(text string) bool {
	for index := range len(text) {
		if text[index] < '0' || text[index] > '9' {
			return false
		}
	}
	return true
}

// ParseTyped is Parse for one amount that a person typed. A point followed by exactly the currency's decimals is a
// decimal point, as in the output of Format.
func (c Currency) ParseTyped(text string) (uint64, error) {
	value, err := c.Parse(text, Unknown)
	if !errors.Is(err, ErrAmbiguous) {
		return value, err
	}
	if c.Decimals == 3 && strings.Contains(c.normalizeNumber(text), ".") {
		return c.Parse(text, Point)
	}
	return 0, fmt.Errorf("%w; write the amount without a thousands separator, with at most %d decimals", err, c.Decimals)
}
