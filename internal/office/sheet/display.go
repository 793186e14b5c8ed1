package sheet

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// FormatText returns the cell's value as text for a file that is returned to its author. Dates are in ISO 8601.
func (c Cell) FormatText() (string, error) {
	switch {
	case c.display != "" && c.Kind == Number:
		return fillTemplate(c.display, c.Value), nil
	case c.display != "":
		return c.display, nil
	case c.Kind == Invalid:
		return "", fmt.Errorf("the cell is %s; type its value", c.Value)
	case c.Label != "":
		return c.Value + " " + c.Label, nil
	}
	return c.Value, nil
}

// The placeholders of a template. XML text cannot contain them.
const paddedDigit, optionalDigit = "\x01", "\x02"

// parseIntegerTemplate returns the literals and placeholders of a format such as "HH-"0000, which shows an identifier.
// It returns "" for the format of a quantity: one with decimals, grouping, a fraction, an exponent or a currency.
func parseIntegerTemplate(tokens []string) string {
	var template strings.Builder
	for _, token := range tokens {
		switch lower := strings.ToLower(token); {
		case slices.Contains([]string{".", ",", "?", "@", "e+", "e-"}, lower), currencyInFormat.MatchString(token):
			return ""
		case token == "0":
			template.WriteString(paddedDigit)
		case token == "#", lower == "general", lower == "standard":
			template.WriteString(optionalDigit)
		case token[0] == '"':
			template.WriteString(strings.Trim(token, `"`))
		case token[0] != '[' && token[0] != '_' && token[0] != '*':
			template.WriteString(strings.TrimPrefix(token, `\`))
		}
	}
	if template.Len() == 1 || !strings.ContainsAny(template.String(), paddedDigit+optionalDigit) {
		return ""
	}
	return template.String()
}

// fillTemplate assigns digits to the placeholders from the right. The first placeholder takes all that remain.
func fillTemplate(template, digits string) string {
	var parts []string
	firstIndex := strings.IndexAny(template, paddedDigit+optionalDigit)
	for index := len(template) - 1; index >= 0; index-- {
		switch part := template[index : index+1]; {
		case part != paddedDigit && part != optionalDigit:
			parts = append(parts, part)
		case digits != "" && index == firstIndex:
			parts = append(parts, digits)
		case digits != "":
			parts, digits = append(parts, digits[len(digits)-1:]), digits[:len(digits)-1]
		case part == paddedDigit:
			parts = append(parts, "0")
		}
	}
	slices.Reverse(parts)
	return strings.Join(parts, "")
}

// formatSerial returns the date or percentage that a stored number denotes. A number that is neither stays as stored.
func (w *workbook) formatSerial(text, problem string) string {
	const secondsPerDay, maxSerial, firstSerialOfMarch1900 = 86400, 2958465, 61
	value, err := strconv.ParseFloat(text, 64)
	if err == nil && problem == percentageProblem {
		return strconv.FormatFloat(100*value, 'g', significantDigits, 64) + "%"
	}
	if isDate := err == nil && value >= 0 && value <= maxSerial; !isDate {
		return text
	}
	epoch := time.Date(1899, time.December, 30, 0, 0, 0, 0, time.UTC)
	if w.hasEpoch1904 {
		epoch = time.Date(1904, time.January, 1, 0, 0, 0, 0, time.UTC)
	} else if value < firstSerialOfMarch1900 { // The format counts a 29 February 1900.
		epoch = epoch.AddDate(0, 0, 1)
	}
	instant := time.Unix(epoch.Unix()+int64(math.Round(value*secondsPerDay)), 0).UTC()
	if value < 1 {
		return instant.Format(time.TimeOnly)
	}
	return strings.TrimSuffix(instant.Format(time.DateTime), " 00:00:00")
}
