// Package identifier turns what a person types, in any script, into the ledger's account numbers and payout IDs.
// The wallet and the office share it, so that both derive the same value from the same text.
package identifier

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
)

// groupedDigits matches a whole number with thousands separators.
var groupedDigits = regexp.MustCompile(`^\d{1,3}([.,'٬ ]\d{3})+$`)

// RemoveGrouping returns digits without thousands separators, or unchanged if it is no grouped whole number.
func RemoveGrouping(digits string) string {
	if amount.IsDigits(digits) || !groupedDigits.MatchString(digits) {
		return digits
	}
	return strings.NewReplacer(",", "", ".", "", "'", "", "٬", "", " ", "").Replace(digits)
}

// ParseAccount reads an account number typed in any script.
func ParseAccount(text string) (uint32, error) {
	// A leading apostrophe marks text in a spreadsheet, and ".0" comes from an export that treats the column as numbers.
	digits := strings.TrimPrefix(amount.NormalizeDigits(text), "'")
	if index := strings.LastIndexAny(digits, ".,"); index >= 0 && slices.Contains([]string{"0", "00"}, digits[index+1:]) {
		digits = digits[:index]
	}
	if digits == "" {
		return 0, errors.New("account is empty")
	}
	if strings.Contains(digits, "E+") {
		return 0, fmt.Errorf("account %q is in scientific notation, which may have lost digits; format the column as text", digits)
	}
	account, err := ledger.ParseAccount(RemoveGrouping(digits))
	if err != nil {
		return 0, fmt.Errorf("%q: %w", strings.TrimSpace(text), err)
	}
	return account, nil
}
