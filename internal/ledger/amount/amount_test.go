package amount

import (
	"errors"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

var testCurrency = Currency{Code: "XTS", Decimals: 2}

func TestParseAcceptsCommonNotations(t *testing.T) {
	for text, expected := range map[string]uint64{
		"12": 1200, "12.5": 1250, "12,50": 1250, " 12.50 ": 1250, "+.5": 50, "0,05": 5, "0.500": 50, "12.5000": 1250,
		"1,234.50": 123450, "1.234,50": 123450, "1 234,50": 123450, "1\u202f234": 123400, "1'234.50": 123450,
		"1,234,567": 123456700, "1.234.567": 123456700, "1,23,456.00": 12345600, "XTS 7": 700, "7xts": 700,
		"١٬٢٣٤٫٥٠": 123450, "۱۲": 1200, "१२.५": 1250, "１２．５": 1250, "\u200f12": 1200, "𝟙𝟚": 1200,
		"9999999999999.99": 999999999999999, "١٢،٥٠": 1250, "8.90000000000001": 890, "8.899999999999991": 890, "0.9999999999999": 100,
	} {
		if actual, err := testCurrency.Parse(text, Unknown); err != nil || actual != expected {
			t.Errorf("Parse(%q) = %d, %v; expected %d", text, actual, err, expected)
		}
	}
}

func TestParseNamesTheReasonForRefusal(t *testing.T) {
	for text, expected := range map[string]string{
		"": "empty", "0": "zero", "0,00": "zero", "-5": "negative", "(5)": "negative", "5-": "negative", ".": "not a number",
		"1.2345": "4 decimals", "0,125": "3 decimals", "1234.567": "3 decimals", "1,234": "ambiguous", "1.000": "ambiguous",
		"1.2E+5": "scientific", "12 50": "not a number", "1,23,4": "not a number", "USD 5": "not a number", "1.2.3": "date", "12:30": "date", "2027-05-12": "date", "12-May": "date",
		"8.900001": "6 decimals", "33.3333333333333": "13 decimals", "$5": "network's currency",
		"99999999999999999999": "too large", "NaN": "not a number", "0x10": "not a number", "1_000": "not a number",
	} {
		if value, err := testCurrency.Parse(text, Unknown); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Parse(%q) = %d, %v; expected an error with %q", text, value, err, expected)
		}
	}
}

func TestSeparatorResolvesAmbiguity(t *testing.T) {
	if value, err := testCurrency.Parse("1,234", Point); err != nil || value != 123400 {
		t.Errorf("thousands = %d, %v; expected 123400", value, err)
	}
	for text, separator := range map[string]Separator{"1,234": Comma, "12,50": Point, "12.50": Comma} {
		if value, err := testCurrency.Parse(text, separator); err == nil {
			t.Errorf("Parse(%q, %q) = %d; expected an error", text, separator, value)
		}
	}
	if _, err := testCurrency.ParseTyped("1.000"); !errors.Is(err, ErrAmbiguous) {
		t.Errorf("ParseTyped(1.000) returned %v; expected ErrAmbiguous", err)
	}
}

func TestFormatRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		currency := Currency{Code: "XTS", Decimals: rapid.IntRange(0, 6).Draw(t, "decimals")}
		value := rapid.Uint64Range(1, 1<<63-1).Draw(t, "value")
		if parsed, err := currency.ParseTyped(currency.FormatWithCode(value)); err != nil || parsed != value {
			t.Fatalf("%s parsed as %d, %v", currency.FormatWithCode(value), parsed, err)
		}
	})
}

// Text that parses without a known separator must have no other value under either separator.
func FuzzParse(f *testing.F) {
	for _, seed := range []string{"1,234.50", "1.234", "١٬٢٣٤٫٥٠", "1 234,5"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		value, err := testCurrency.Parse(text, Unknown)
		for _, separator := range []Separator{Point, Comma} {
			if other, otherError := testCurrency.Parse(text, separator); err == nil && otherError == nil && other != value {
				t.Fatalf("%q is %d, but %d with separator %q", text, value, other, separator)
			}
		}
	})
}

func TestParseAcceptsOnlyTheCurrencysOwnSymbols(t *testing.T) {
	for fields, expected := range map[[2]string]uint64{
		{"USD", "$50.00"}: 5000, {"USD", "US$ 1,250.50"}: 125050, {"USD", "50 $"}: 5000, {"USD", "$.50"}: 50, {"EUR", "12,50\u00a0€"}: 1250,
		{"KES", "KSh 20"}: 2000, {"AFN", "؋70"}: 7000, {"NGN", "₦5"}: 500, {"PKR", "Rs. 50"}: 5000, {"PKR", "Rs.50.25"}: 5025,
		{"PKR", "Rs.50"}: 0, {"USD", "€50"}: 0, {"AFN", "$50"}: 0, {"USD", "-$50"}: 0, {"USD", "($50)"}: 0, {"USD", "$50k"}: 0, {"USD", "CA$50"}: 0,
	} {
		if actual, err := (Currency{Code: fields[0], Decimals: 2}).Parse(fields[1], Unknown); actual != expected {
			t.Errorf("%q in %s = %d, %v; expected %d", fields[1], fields[0], actual, err, expected)
		}
	}
}

func TestPointInASymbolIsNoDecimalPoint(t *testing.T) {
	for text, expected := range map[string]uint64{"12,500 د.ت": 0, "د.ت 12,500": 0, "12,500 TND.": 0, "12.500 د.ت": 12500, "12,5 د.ت": 12500} {
		if actual, err := (Currency{Code: "TND", Decimals: 3}).ParseTyped(text); actual != expected || errors.Is(err, ErrAmbiguous) != (expected == 0) {
			t.Errorf("ParseTyped(%q) = %d, %v; expected %d", text, actual, err, expected)
		}
	}
}
